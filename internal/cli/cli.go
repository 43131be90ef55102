// Package cli implements the commands of the slipstream program.
package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"slipstream/internal/configerror"
)

// The exit statuses of the program.
const (
	exitSuccess = 0
	// exitFailure is also the status of a check that ran and found a problem.
	exitFailure = 1
	exitUsage   = 2
)

// version is set by the release build. Without it, the version names the commit that Go has stamped.
var version string

// errReported ends a command whose output has already described the failure.
var errReported = errors.New("failure was reported")

// usageError is a mistake in the arguments, the environment or the configuration file.
type usageError struct{ error }

func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

// Run runs the command that arguments name and returns the exit status. environment holds
// NAME=value entries. A node shuts down cleanly when ctx ends.
func Run(ctx context.Context, arguments, environment []string, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	hasStarted := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		err := loadSettings(command, environment)
		hasStarted = err == nil
		return err
	}
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	if errors.Is(err, errReported) {
		return exitFailure
	}
	fmt.Fprintf(stderr, "%s: %v\n", command.CommandPath(), err)
	if isJSON, _ := command.Flags().GetBool(jsonFlag); isJSON {
		_ = printJSON(command, map[string]string{"error": err.Error()})
	}
	if _, isUsage := errors.AsType[usageError](err); isUsage || !hasStarted || errors.Is(err, configerror.ErrInvalid) {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
		return exitUsage
	}
	return exitFailure
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "slipstream",
		Short: "Read replicas for PostgreSQL that stay fresh through bulk transactions",
		Long: `Slipstream runs read replicas of a stock PostgreSQL primary.

Every flag can also be set by an environment variable (--data-dir is SLIPSTREAM_DATA_DIR) or
in the TOML file that --config names (data-dir = "..."). Flags take precedence, then variables.`,
		Version:           fmt.Sprintf("%s (%s %s/%s)", getVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH),
		SilenceErrors:     true,
		SilenceUsage:      true,
		CompletionOptions: cobra.CompletionOptions{HiddenDefaultCmd: true},
	}
	root.SetVersionTemplate("slipstream {{.Version}}\n")
	root.PersistentFlags().String(configFlag, "", "TOML `file` with settings, whose keys are the flags' names")
	root.SetFlagErrorFunc(explainFlagError)
	root.AddGroup(&cobra.Group{ID: nodeGroup, Title: "Nodes:"}, &cobra.Group{ID: operatorGroup, Title: "Operator commands:"})
	root.AddCommand(newRelayCommand(), newReplicaCommand(), newRouterCommand(), newClusterCommand(), newPreflightCommand(), newTeardownCommand(),
		newStatusCommand(), newForgetCommand(), newVerifyCommand(), newResyncCommand(), newStalenessCommand(), newIndexesCommand(),
		newReclaimCommand(), newImageCommand())
	return root
}

const (
	nodeGroup     = "node"
	operatorGroup = "operator"
	jsonFlag      = "json"
)

func getVersion() string {
	if version != "" {
		return version
	}
	if info, isKnown := debug.ReadBuildInfo(); isKnown {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return fmt.Sprintf("devel-%.12s", setting.Value)
			}
		}
	}
	return "devel"
}

// newOperatorCommand completes a command that prints its result as text or, with --json, as JSON.
func newOperatorCommand(command *cobra.Command) *cobra.Command {
	command.GroupID = operatorGroup
	command.Flags().Bool(jsonFlag, false, "print the result as JSON")
	return command
}

// printResult prints result as JSON if --json is set, and otherwise calls printText.
func printResult(command *cobra.Command, result any, printText func(io.Writer)) error {
	if isJSON, _ := command.Flags().GetBool(jsonFlag); isJSON {
		return printJSON(command, result)
	}
	printText(command.OutOrStdout())
	return nil
}

// printJSON prints one line, so that the output of --watch is a stream of JSON lines.
func printJSON(command *cobra.Command, result any) error {
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetEscapeHTML(false)
	return encoder.Encode(result)
}
