// Command slipstream-lab runs scripted load, benchmarks and fault tests against real Slipstream processes.
package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "slipstream-lab:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "slipstream-lab",
		Short:         "Scripted load, benchmarks and fault tests for Slipstream",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.CompletionOptions.DisableDefaultCmd = true
	root.AddCommand(newDemoCommand(), newBenchCommand(), newClientsCommand(), newTraceCommand(), newChaosCommand())
	return root
}

// findExecutable returns path if it is set, and otherwise the slipstream program beside this one or on PATH.
func findExecutable(path string) (string, error) {
	if path != "" {
		return exec.LookPath(path)
	}
	if self, err := os.Executable(); err == nil {
		if sibling, err := exec.LookPath(filepath.Join(filepath.Dir(self), "slipstream")); err == nil {
			return sibling, nil
		}
	}
	path, err := exec.LookPath("slipstream")
	if err != nil {
		return "", fmt.Errorf("no slipstream program beside this one or on PATH: run make build, or set --slipstream: %w", err)
	}
	return path, nil
}
