package main

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"time"

	"github.com/spf13/cobra"

	"slipstream/internal/lab/bench"
)

func newClientsCommand() *cobra.Command {
	var options bench.ClientOptions
	var warmUp, duration time.Duration
	command := &cobra.Command{
		Use:   "clients --dsn DSN [flags]",
		Short: "Read at a fixed rate through existing routers, check every answer, and print the latencies as JSON",
		Long:  "Reads skewed customers at a fixed rate. Run it on as many machines as the rate needs, beside bench --cluster, which supplies the tables and the writes.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := bench.RunClients(command.Context(), options, warmUp, duration)
			if err != nil {
				return err
			}
			if err := json.NewEncoder(command.OutOrStdout()).Encode(result); err != nil || result.WrongAnswerCount == 0 {
				return err
			}
			return fmt.Errorf("%d answers were wrong", result.WrongAnswerCount)
		},
	}
	flags := command.Flags()
	flags.StringArrayVar(&options.DSNs, "dsn", nil, "DSN of a router or a replica; the clients are divided among them (repeatable)")
	flags.IntVar(&options.ClientCount, "clients", 1000, "number of connections")
	flags.TextVar(&options.Sources, "source-addresses", netip.Prefix{},
		"local addresses from which the clients connect, from this one to the end of its `network`, such as 127.0.2.0/23")
	flags.Float64Var(&options.Rate, "rate", 10_000, "offered reads per second of all clients together")
	flags.DurationVar(&options.Timeout, "timeout", 5*time.Second, "time after which a read fails and its client connects again")
	flags.DurationVar(&warmUp, "warm-up", 5*time.Second, "reading before the measured time")
	flags.DurationVar(&duration, "duration", 30*time.Second, "measured time")
	return command
}
