package cli

import (
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"slipstream/internal/medium"
)

const reclaimCommandName = "reclaim-store"

// addMediumFlags adds a replica's flags for the medium of its store.
func addMediumFlags(flags *pflag.FlagSet, config *medium.Config) {
	addChoiceFlag(flags, (*string)(&config.Kind), "store-medium", medium.KindNames, "where the store keeps its files (auto is disk; in memory, a base image and a change log on disk make them durable)")
	flags.StringVar(&config.MemoryDirectory, "store-memory-dir", medium.DefaultMemoryDirectory, "`directory` on a tmpfs for a store in memory")
	flags.Var((*sizeValue)(&config.LimitBytes), "store-memory-limit", "size before which a store in memory moves to disk (default: half of the memory, at most 16 GiB)")
	if executable, err := os.Executable(); err == nil {
		config.ReclaimCommand = []string{executable, reclaimCommandName}
	}
}

// newReclaimCommand returns the command of the process that accompanies a store in memory.
func newReclaimCommand() *cobra.Command {
	command := &cobra.Command{
		Use: reclaimCommandName + " DIR", Hidden: true, Args: cobra.ExactArgs(1),
		Short: "Delete a store's files in memory after standard input has ended, unless its replica returns",
	}
	delay := command.Flags().Duration("delay", medium.ReclaimDelay, "time for which the files wait for the replica")
	markCommandLineOnly(command.Flags(), "delay")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		return medium.ReclaimAfterExit(command.Context(), command.InOrStdin(), arguments[0], *delay)
	}
	return command
}
