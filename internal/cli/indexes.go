package cli

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"slipstream/internal/admin"
	"slipstream/internal/operator"
	"slipstream/internal/replica"
	"slipstream/internal/textfile"
)

const replicaIndexFlag, excludeIndexFlag = "replica-index", "exclude-index"

// minConfigurationAge keeps a running replica from following a file that is being written. An empty or partial one can be valid.
const minConfigurationAge = 500 * time.Millisecond

func addIndexFlags(flags *pflag.FlagSet, options *replica.IndexOptions) {
	const reloadUsage = "; a change in the --config file needs no restart"
	flags.StringArrayVar(&options.ReplicaIndexes, replicaIndexFlag, nil, "CREATE INDEX `statement` for an index that only this replica has (repeatable)"+reloadUsage)
	flags.StringSliceVar(&options.ExcludeIndexes, excludeIndexFlag, nil, "omit the primary's indexes that match these `patterns`: index or schema.index, with * as a wildcard"+reloadUsage)
}

// followIndexOptions returns a function for the present values of the flags of addIndexFlags, which were initial at the start.
func followIndexOptions(command *cobra.Command, initial replica.IndexOptions, logger *slog.Logger) (func() replica.IndexOptions, error) {
	path, _ := command.Flags().GetString(configFlag)
	if file, err := os.Stat(path); err != nil || !file.Mode().IsRegular() { // A pipe can be read only once.
		return func() replica.IndexOptions { return initial }, initial.Validate()
	}
	var previous *replica.IndexOptions
	reloader, err := textfile.NewReloader(logger, func() (options replica.IndexOptions, err error) {
		settings, err := readConfigurationFile(command, path)
		if file, statErr := os.Stat(path); previous != nil && statErr == nil && time.Since(file.ModTime()).Abs() < minConfigurationAge {
			return *previous, nil
		} else if err != nil {
			return options, err
		}
		flags := pflag.NewFlagSet("", pflag.ContinueOnError)
		addIndexFlags(flags, &options)
		for name, values := range map[string]struct{ present, initial *[]string }{
			replicaIndexFlag: {&options.ReplicaIndexes, &initial.ReplicaIndexes}, excludeIndexFlag: {&options.ExcludeIndexes, &initial.ExcludeIndexes},
		} {
			if command.Flags().Lookup(name).Annotations[overridesFileAnnotation] != nil {
				delete(settings, name)
				*values.present = *values.initial
			}
		}
		if err = applySettings(flags, settings); err == nil {
			err = options.Validate()
		}
		if err == nil {
			previous = &options
		}
		return options, err
	})
	return reloader.Load, err
}

func newIndexesCommand() *cobra.Command {
	return replicaAction[operator.IndexesResponse]{
		defaultTimeout: time.Minute, print: printIndexReport,
		run: func(ctx context.Context, client replicaClient, _ []string) (response operator.IndexesResponse, err error) {
			err = client.post(ctx, operator.IndexesPath, struct{}{}, &response)
			return response, err
		},
	}.newCommand(&cobra.Command{
		Use: "indexes {--admin-url URL | --data-dir DIR}", Args: cobra.NoArgs,
		Short: "List the indexes that replicas maintain but their readers do not use",
		Long: `Lists each replica's unused indexes, which its --exclude-index can omit, and those that are excluded or missing.
With --json it lists all indexes. A reader's scan can take 10 seconds to be counted.`,
	})
}

func printIndexReport(output io.Writer, report operator.IndexesResponse) bool {
	notes := map[admin.IndexState]string{
		admin.IndexUnused: "", admin.IndexExcluded: "", admin.IndexMissing: "; see 'slipstream status'",
		admin.IndexUncertain: "; it begins with the table's key, so its scans may all be apply's",
	}
	var details strings.Builder
	var unusedCount, unusedBytes int64
	for _, index := range report.Indexes {
		note, isListed := notes[index.State]
		if index.State == admin.IndexRequired && index.MatchesPattern {
			note, isListed = "; --exclude-index does not apply, because "+index.Reason, true
		}
		if index.State == admin.IndexUnused {
			unusedCount, unusedBytes = unusedCount+1, unusedBytes+index.Bytes
		}
		if isListed {
			fmt.Fprintf(&details, "  %-9s %8s  %s%s\n", index.State, formatBytes(index.Bytes), index.Name, note)
		}
	}
	fmt.Fprintf(output, "%d of %d indexes (%s) have had no scan since %s\n%s", unusedCount, len(report.Indexes), formatBytes(unusedBytes),
		report.Since.UTC().Format(time.DateTime+" MST"), details.String())
	for _, pattern := range report.UnmatchedPatterns {
		fmt.Fprintf(output, "  the --exclude-index pattern %q matches no index\n", pattern)
	}
	if slices.ContainsFunc(report.Indexes, func(index admin.IndexUsage) bool { return index.State == admin.IndexUnused && !index.IsReplicaOnly }) {
		fmt.Fprintln(output, "  next action: if that period covers all your queries, add the unused ones to exclude-index in this replica's --config file")
	}
	return true
}
