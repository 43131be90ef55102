package main

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"slipstream/internal/lab/trace"
)

func newTraceCommand() *cobra.Command {
	var adminURLs []string
	var sampleInterval time.Duration
	command := &cobra.Command{
		Use:   "trace [--replica URL] [flags]",
		Short: "Print where this machine and its replicas spend their time, as one line of JSON a second",
		Long:  "Samples the machine's CPUs and network, and what each replica's apply waits for, until it is interrupted. Run it on each machine of a benchmark.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if sampleInterval <= 0 {
				return fmt.Errorf("--interval must be positive, not %s", sampleInterval)
			}
			encoder := json.NewEncoder(command.OutOrStdout())
			return trace.Run(command.Context(), adminURLs, sampleInterval, func(record trace.Record) error { return encoder.Encode(record) })
		},
	}
	command.Flags().StringSliceVar(&adminURLs, "replica", nil, "admin URLs of replicas on this machine")
	command.Flags().DurationVar(&sampleInterval, "interval", 10*time.Millisecond, "time between two samples of a replica, and so the resolution of its delays")
	return command
}
