package main

import (
	"errors"
	"os"
	"runtime"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"slipstream/internal/lab/bench"
	"slipstream/internal/lab/demo"
	"slipstream/internal/postgres"
)

func newDemoCommand() *cobra.Command {
	var disk unix.Statfs_t
	diskErr := unix.Statfs(bench.GetTemporaryDirectory(), &disk)
	options, optionsErr := demo.NewOptions(demo.Machine{
		CPUCount: runtime.GOMAXPROCS(0), MemoryBytes: postgres.GetMemoryBytes(), FreeDiskBytes: int64(disk.Bavail) * disk.Bsize,
	})
	_, terminalErr := unix.IoctlGetTermios(int(os.Stdout.Fd()), unix.TCGETS)
	display := demo.Display{IsTerminal: terminalErr == nil}
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run bookings and a rebill on a cluster sized to this machine, and show the replicas live",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.Executable, err = findExecutable(options.Executable)
			if err := errors.Join(err, diskErr, optionsErr); err != nil {
				return err
			}
			display.Output = command.OutOrStdout()
			return demo.Run(command.Context(), options, display)
		},
	}
	addScaleFlags(command.Flags(), &options)
	command.Flags().BoolVar(&display.Hold, "hold", false, "keep the cluster running after the report, until interrupted")
	return command
}
