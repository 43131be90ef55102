package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"slipstream/internal/admin"
	"slipstream/internal/storefiles"
)

// addMediumFlags adds a replica's flags for the medium of its store.
func addMediumFlags(flags *pflag.FlagSet, config *storefiles.Config) {
	addChoiceFlag(flags, (*string)(&config.Kind), "store-medium", storefiles.KindNames, "where the store keeps its files (auto is disk; in memory, a base image and a change log on disk make them durable)")
	flags.StringVar(&config.MemoryDirectory, "store-memory-dir", storefiles.DefaultMemoryDirectory, "`directory` on a tmpfs for a store in memory")
	flags.Var((*sizeValue)(&config.LimitBytes), "store-memory-limit", "size before which a store in memory moves to disk (default: half of the memory, at most 16 GiB)")
}

// newReclaimCommand returns the command of the process that accompanies a store in memory.
func newReclaimCommand() *cobra.Command {
	command := &cobra.Command{
		Use: storefiles.ReclaimCommand + " DIR", Hidden: true, Args: cobra.ExactArgs(1),
		Short: "Delete a store's files in memory after standard input has ended, unless its replica returns",
	}
	delay := command.Flags().Duration("delay", storefiles.ReclaimDelay, "time for which the files wait for the replica")
	markCommandLineOnly(command.Flags(), "delay")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		return storefiles.ReclaimAfterExit(command.Context(), command.InOrStdin(), arguments[0], *delay)
	}
	return command
}

// newImageCommand returns the command of the process that compresses a base image.
func newImageCommand() *cobra.Command {
	return &cobra.Command{
		Use: storefiles.ImageCommand, Hidden: true, Args: cobra.NoArgs, Short: "Store the blocks of a base image that standard input lists",
		RunE: func(command *cobra.Command, _ []string) error {
			return storefiles.ServeImageJob(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	}
}

func formatMedium(status admin.MediumStatus) string {
	if status.LimitBytes == 0 {
		return cmp.Or(status.Kind, string(storefiles.Disk))
	}
	return fmt.Sprintf("%s (%s of %s)", status.Kind, formatBytes(status.FileBytes), formatBytes(status.LimitBytes))
}

func listMediumNotes(status admin.MediumStatus) (notes []string) {
	if status.Reason != "" {
		notes = append(notes, "the store has left memory: "+status.Reason)
	}
	if status.Error != "" {
		notes = append(notes, "a write of the base image or the change log failed and is repeated: "+status.Error)
	}
	return notes
}
