package main

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"slipstream/internal/lab/bench"
)

func newBenchCommand() *cobra.Command {
	var description strings.Builder
	description.WriteString("Measure a scenario, check every answer, and print a report and a summary line.\nA flag overrides the scenario's value. The defaults shown are those of the scenario " + bench.DefaultScenario + ".\n\nScenarios:\n")
	for _, scenario := range bench.Scenarios {
		fmt.Fprintf(&description, "  %-19s %s\n", scenario.Name, scenario.Description)
	}
	command := &cobra.Command{
		Use:   "bench [SCENARIO] [flags]",
		Short: "Measure lag, throughput and resources, beside PostgreSQL's own replicas",
		Long:  description.String(),
		// The scenario determines the flags' defaults, so RunE parses them.
		DisableFlagParsing: true,
		RunE: func(command *cobra.Command, arguments []string) error {
			if slices.Contains(arguments, "--help") || slices.Contains(arguments, "-h") {
				return command.Help()
			}
			options, jobs, err := parseBenchArguments(arguments)
			if err != nil {
				return err
			}
			if options.OutputDirectory == "" {
				options.OutputDirectory = filepath.Join("results", options.Scenario+time.Now().UTC().Format("-20060102-150405"))
			}
			if options.Scenario == bench.JobScenario || !jobs.isEmpty() {
				return runJobs(command, options, jobs)
			}
			_, err = runBench(command, options)
			return err
		},
	}
	defaults, _ := bench.NewOptions(bench.DefaultScenario) // Fails only for an unknown name.
	command.Flags().SortFlags = false
	addBenchFlags(command.Flags(), &defaults)
	new(jobSelection).addFlags(command.Flags())
	return command
}

// parseBenchArguments parses twice: to find the scenario, and then on top of its options.
func parseBenchArguments(arguments []string) (options bench.Options, jobs jobSelection, err error) {
	scenario := bench.DefaultScenario
	for range 2 {
		if options, err = bench.NewOptions(scenario); err != nil {
			return options, jobs, err
		}
		flags := pflag.NewFlagSet("bench", pflag.ContinueOnError)
		addBenchFlags(flags, &options)
		jobs.addFlags(flags)
		if err := flags.Parse(arguments); err != nil {
			return options, jobs, err
		}
		if flags.NArg() > 1 {
			return options, jobs, fmt.Errorf("expected at most one scenario, but got %q", flags.Args())
		} else if flags.NArg() == 1 {
			scenario = flags.Arg(0)
		}
		if options.ManifestPath != "" && !flags.Changed("peers") {
			options.Peers = nil
		}
	}
	return options, jobs, nil
}

// addScaleFlags adds the flags that bench and demo share.
func addScaleFlags(flags *pflag.FlagSet, o *bench.Options) {
	flags.IntVar(&o.ReplicaCount, "replicas", o.ReplicaCount, "number of Slipstream replicas")
	flags.Float64Var(&o.BookingRate, "rate", o.BookingRate, "offered bookings per second")
	flags.Int64Var(&o.Dataset.ShipmentCount, "rows", o.Dataset.ShipmentCount, "number of shipments, all of which a round of rebills updates")
	flags.DurationVar(&o.Duration, "duration", o.Duration, "minimum measured time")
	flags.StringVar(&o.Source, "source", o.Source, "the relays' source: auto, wal or pgoutput")
	flags.StringVar((*string)(&o.StoreMedium), "store-medium", string(o.StoreMedium), "where the stores keep their files: disk, memory, or auto for memory if there are at least three and they fit")
	flags.StringVar(&o.PostgresBinDirectory, "pg-bin", "", "directory of the PostgreSQL programs (default: the newest installed)")
	flags.IntVar(&o.BasePort, "base-port", 0, "first port of a range of loopback ports: one for the primary, then two for each relay, replica and router, then one for each other server (default: free ports)")
	flags.StringVar(&o.Executable, "slipstream", "", "the slipstream program (default: beside this one, or on PATH)")
	flags.StringVar(&o.Directory, "data-dir", "", "empty directory for the nodes' data, which is kept (default: a temporary one, which is removed)")
}

func addBenchFlags(flags *pflag.FlagSet, o *bench.Options) {
	addScaleFlags(flags, o)
	flags.StringVar(&o.OutputDirectory, "output", "", "directory for result.json, report.txt, lag.svg and the logs (default results/SCENARIO-TIME)")
	flags.Uint64Var(&o.Seed, "seed", 0, "seed of the data and the keys (default: a new one)")
	flags.IntVar(&o.RelayCount, "relays", o.RelayCount, "number of relays")
	flags.StringSliceVar(&o.Peers, "peers", o.Peers, "other systems to run on the same primary: logical, standby, standby-feedback")
	flags.IntVar(&o.PeerReplicaCount, "peer-replicas", o.PeerReplicaCount, "number of replicas of each peer")
	flags.StringVar(&o.ManifestPath, "cluster", "", "drive the existing deployment in this cluster.json; writes to the schema freight of its primary")
	flags.StringArrayVar(&o.ExternalTargets, "target", nil, "with --cluster, another replica to measure, as SYSTEM=DSN (repeatable)")

	flags.IntVar(&o.Dataset.CustomerCount, "customers", o.Dataset.CustomerCount, "number of customers")
	flags.Float64Var(&o.ZipfExponent, "zipf-exponent", o.ZipfExponent, "skew of the customers that bookings update")
	flags.BoolVar(&o.PriorRebill, "prior-rebill", o.PriorRebill, "rebill and vacuum once before the replicas attach, as on a primary with a history of rebills")
	flags.BoolVar(&o.Dataset.UUIDKeys, "uuid-keys", o.Dataset.UUIDKeys, "use random uuid primary keys")
	flags.BoolVar(&o.Dataset.Orders, "orders", o.Dataset.Orders, "add an order of 15 wide rows to each booking")
	flags.IntVar(&o.Dataset.PartitionCount, "partitions", o.Dataset.PartitionCount, "hash partitions of the bookings, and of the events")
	flags.IntVar(&o.Dataset.DocumentBytes, "document-bytes", o.Dataset.DocumentBytes, "size of an incompressible value in each row")
	flags.Int64Var(&o.BacklogCount, "backlog", o.BacklogCount, "bookings in the backlog of the scenario drain")
	flags.IntVar(&o.RebillCount, "rebills", o.RebillCount, "concurrent rebills per round; 0 for none")
	flags.IntVar(&o.AbortCount, "aborted-rebills", o.AbortCount, "how many of them roll back")
	flags.IntVar(&o.RoundCount, "rounds", o.RoundCount, "consecutive rounds of rebills")
	flags.BoolVar(&o.RebillSavepoint, "rebill-savepoint", o.RebillSavepoint, "roll back a savepoint in each rebill")
	flags.BoolVar(&o.RebillContention, "rebill-contention", o.RebillContention, "let rebills write customers that bookings also write")

	flags.IntVar(&o.ClientCount, "clients", o.ClientCount, "clients per replica")
	flags.IntVar(&o.DashboardCount, "dashboards", o.DashboardCount, "how many of them aggregate all shipments")
	flags.DurationVar(&o.QueryInterval, "query-interval", o.QueryInterval, "time between one client's point or range queries")
	flags.DurationVar(&o.DashboardInterval, "dashboard-interval", o.DashboardInterval, "time between one dashboard's queries")
	flags.Float64Var(&o.ReadRate, "read-rate", o.ReadRate, "offered reads per second in the scenario router-faults")
	flags.IntVar(&o.IdleClientCount, "idle-clients", o.IdleClientCount, "idle clients in the scenario router-cost")
	flags.BoolVar(&o.LongReader, "long-reader", o.LongReader, "hold one snapshot on the first replica of each system throughout")
	flags.StringVar(&o.Kill, "kill", o.Kill, "SIGKILL a node at 80% of the rebill and restart it after 1 s: replica, relay, store, or memory for a replica with its files in memory")

	flags.DurationVar(&o.WarmUp, "warm-up", o.WarmUp, "load before the measured time")
	flags.DurationVar(&o.Margin, "margin", o.Margin, "measured time before and after each round of rebills")
	flags.DurationVar(&o.ProbeInterval, "probe-interval", o.ProbeInterval, "mean time between a replica's lag probes")
	flags.DurationVar(&o.CatchUpTimeout, "catch-up-timeout", o.CatchUpTimeout, "how long a replica may take to catch up")
	flags.DurationVar(&o.ProfileDuration, "profile", 0, "save CPU profiles of this length from the first relay and replica, starting with the rebill")
	flags.StringToStringVar(&o.PrimarySettings, "primary-setting", nil, "server parameter of the primary, as NAME=VALUE (repeatable)")
	flags.StringToStringVar(&o.StoreSettings, "store-setting", nil, "server parameter of the stores and the peers, as NAME=VALUE (repeatable)")
	flags.StringArrayVar(&o.RelayArguments, "relay-arg", nil, "further argument for each relay (repeatable)")
	flags.StringArrayVar(&o.ReplicaArguments, "replica-arg", nil, "further argument for each replica, such as --replica-arg=--max-workers=8 (repeatable)")
}

func runBench(command *cobra.Command, options bench.Options) (_ *bench.Result, err error) {
	if options.ManifestPath == "" {
		if options.Executable, err = findExecutable(options.Executable); err != nil {
			return nil, err
		}
	}
	logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	result, err := bench.Run(command.Context(), options, bench.Observer{Logger: logger, OnProgress: func(progress bench.Progress) { logProgress(logger, progress) }})
	if result == nil {
		return nil, err
	}
	output := command.OutOrStdout()
	result.WriteReport(output)
	fmt.Fprintf(output, "Files are in %s.\n%s\n", options.OutputDirectory, result.FormatSummary())
	if err == nil && len(result.Failures) > 0 {
		err = fmt.Errorf("%d checks failed", len(result.Failures))
	}
	return result, err
}

// logProgress logs each system's largest current lag every five seconds.
func logProgress(logger *slog.Logger, progress bench.Progress) {
	elapsed := progress.Elapsed.Round(time.Second)
	if elapsed%(5*time.Second) != 0 {
		return
	}
	lags := map[string]time.Duration{}
	for _, replica := range progress.Replicas {
		lags[replica.System] = max(lags[replica.System], replica.Lag.Round(time.Millisecond))
	}
	attributes := []any{"elapsed", elapsed, "bookings_per_s", int(progress.BookingRate), "lag", lags}
	if progress.RebillFraction >= 0 {
		attributes = append(attributes, "rebill_percent", int(100*progress.RebillFraction))
	}
	logger.Info("progress", attributes...)
}
