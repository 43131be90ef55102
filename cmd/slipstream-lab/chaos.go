package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"slipstream/internal/cluster"
	"slipstream/internal/lab/bench"
	"slipstream/internal/lab/chaos"
	"slipstream/internal/lab/checker"
	"slipstream/internal/storefiles"
)

func newChaosCommand() *cobra.Command {
	var options chaos.Options
	command := &cobra.Command{
		Use:   "chaos",
		Short: "Run a cluster under load and faults, and check every promise",
		Long: "Runs a primary, relays and replicas under load, injects a seeded schedule of faults, records what clients\n" +
			"send and receive, and checks that record against promises P1 to P5.\n\nFault kinds:\n  " + strings.Join(chaos.ListFaultKinds(), "\n  "),
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			completeChaosOptions(command, &options)
			if options.Executable, err = findExecutable(options.Executable); err != nil {
				return err
			}
			if !command.Flags().Changed("tmpfs") && options.Freight == nil {
				if options.Tmpfs = chaos.CanMountTmpfs(); !options.Tmpfs {
					options.Logger.Warn("this user cannot mount a tmpfs, so the run has no full-disk faults")
				}
			}
			report, err := chaos.Run(command.Context(), options)
			if err = errors.Join(err, printChaosReport(command, report)); err != nil {
				return fmt.Errorf("the run with --seed %d failed, and its history and logs are in %s: %w", options.Seed, options.OutputDirectory, err)
			}
			return nil
		},
	}
	addChaosLoadFlags(command, &options)
	flags := command.Flags()
	flags.IntVar(&options.FaultCount, "faults", 50, "number of faults; about 30% get a follow-up fault during their recovery")
	flags.StringSliceVar(&options.Kinds, "kinds", nil, "fault kinds as glob patterns, such as 'relay-*' (default all)")
	flags.DurationVar(&options.MaxFaultDuration, "max-fault-duration", 15*time.Second, "longest pause, partition or downtime")
	flags.DurationVar(&options.MaxDuration, "max-duration", 0, "time under load after which no further round of faults begins (default no limit)")
	flags.DurationVar(&options.WarmUp, "warm-up", 10*time.Second, "time under load before the first fault")
	flags.IntVar(&options.RelayCount, "relays", 2, "number of relays")
	flags.IntVar(&options.FollowingRelayCount, "following-relays", 0, "how many of the relays follow the others; every second replica lists only those")
	flags.BoolVar(&options.HasStandby, "standby", false, "give the primary a physical standby, which adds switchovers, failovers and restores")
	flags.StringVar(&options.PreviousExecutable, "upgrade-from", "", "the slipstream program of the previous release, which the nodes run until they are upgraded under load")
	flags.IntVar(&options.ReplicaCount, "replicas", 4, "number of replicas")
	flags.IntVar(&options.RouterCount, "routers", 0, "number of routers, which adds their faults and the promises R1 and R2")
	flags.IntVar(&options.WritingRouterCount, "writing-routers", 0, "number of those routers that have --primary, and clients that write")
	flags.StringVar(&options.Source, "source", "auto", "the relays' source: auto, wal or pgoutput")
	flags.IntVar(&options.BasePort, "base-port", 0, "first of consecutive loopback ports (default free ports)")
	flags.StringVar(&options.PostgresBinDirectory, "pg-bin", "", "directory of PostgreSQL's programs")
	flags.StringVar(&options.Executable, "slipstream", "", "the slipstream program (default the one beside this program)")
	flags.BoolVar(&options.Tmpfs, "tmpfs", false, "put each node on a tmpfs, which full-disk faults need (default if permitted, except with --full-load)")
	flags.StringVar((*string)(&options.StoreMedium), "store-medium", string(storefiles.Disk), "where the stores keep their files: disk, or memory, which adds faults that lose them")
	flags.StringToStringVar(&options.PrimarySettings, "primary-setting", nil, "server parameter of the primary, as NAME=VALUE (repeatable)")
	flags.StringToStringVar(&options.StoreSettings, "store-setting", nil, "server parameter of the stores, as NAME=VALUE (repeatable)")
	command.AddCommand(newChaosObserveCommand(), newChaosCheckCommand())
	return command
}

func newChaosObserveCommand() *cobra.Command {
	var options chaos.Options
	var duration time.Duration
	command := &cobra.Command{
		Use:   "observe MANIFEST",
		Short: "Load and record a deployment whose faults are injected from outside",
		Long: "MANIFEST has the format of cluster.json; only the dsn and admin_url fields are used. The command creates its\n" +
			"tables and a slot in the primary's database, so use an empty one. Check the result with `chaos check`.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			manifest, err := cluster.ReadManifest(arguments[0])
			if err != nil {
				return err
			}
			completeChaosOptions(command, &options)
			return chaos.Observe(command.Context(), options, manifest, duration)
		},
	}
	addChaosLoadFlags(command, &options)
	command.Flags().DurationVar(&duration, "duration", 5*time.Minute, "duration of the load")
	return command
}

func newChaosCheckCommand() *cobra.Command {
	var faultPath string
	command := &cobra.Command{
		Use:   "check DIRECTORY",
		Short: "Check a recorded history",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var faults []chaos.ExternalFault
			if faultPath != "" {
				file, err := os.Open(faultPath)
				if err != nil {
					return err
				}
				defer file.Close()
				if faults, err = chaos.ReadExternalFaults(file); err != nil {
					return fmt.Errorf("read %s: %w", faultPath, err)
				}
			}
			report, err := chaos.CheckDirectory(arguments[0], faults)
			return errors.Join(err, printChaosReport(command, report))
		},
	}
	command.Flags().StringVar(&faultPath, "fault-file", "",
		`faults injected from outside, as JSON lines with Unix times: {"kind": "power-loss", "node": "relay-0", "start": 1.0, "end": 2.5}`)
	return command
}

func addChaosLoadFlags(command *cobra.Command, options *chaos.Options) {
	flags := command.Flags()
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the schedule and the workload (default random)")
	flags.Float64Var(&options.Load, "load", 1, "factor on the rate of writes and reads")
	flags.StringVar(&options.OutputDirectory, "output-dir", "", "directory for the history, the report and the logs (default results/chaos-TIME)")
	flags.DurationVar(&options.RecoveryTimeout, "recovery-timeout", chaos.DefaultRecoveryTimeout,
		"raise to continue after a late recovery, which remains a violation")
	flags.Int64Var(&options.JobRowCount, "job-rows", chaos.DefaultJobRowCount, "rows of each bulk job with DDL; 0 omits the jobs")
	flags.StringVar(&options.JobPattern, "jobs", "", "kinds of job as a glob pattern, such as '*-during-load'; the report lists them (default all)")
	flags.BoolVar(&options.HasMigrations, "migrations", false, "add migrations as Rails, Django and pg_partman run them, and dashboard queries of their tables")
	flags.DurationVar(&options.JobPause, "job-pause", 2*time.Second, "time between two bulk jobs")
	flags.BoolVar(&options.OmitRewrites, "omit-rewrites", false, "omit the DDL after which replicas copy a table again")
	flags.BoolVar(&options.Overloaded, "overloaded", false, "the load exceeds the deployment's capacity: do not wait for recoveries, and report delays without judging them")

	defaults, _ := bench.NewOptions(bench.DefaultScenario) // Fails only for an unknown name.
	freight := chaos.FreightOptions{
		Dataset: defaults.Dataset, ZipfExponent: defaults.ZipfExponent, DashboardCount: defaults.DashboardCount,
		QueryInterval: defaults.QueryInterval, DashboardInterval: defaults.DashboardInterval,
	}
	isFullLoad := flags.Bool("full-load", false, "add the benchmark's bookings, rebills and clients, and give the nodes their default settings")
	flags.Float64Var(&freight.BookingRate, "rate", defaults.BookingRate, "with --full-load, offered bookings per second")
	flags.Int64Var(&freight.Dataset.ShipmentCount, "rows", defaults.Dataset.ShipmentCount, "with --full-load, number of shipments, all of which a rebill updates")
	flags.IntVar(&freight.ClientCount, "clients", defaults.ClientCount, "with --full-load, further clients per replica")
	flags.DurationVar(&freight.RebillPause, "rebill-pause", 2*defaults.Margin, "with --full-load, time before each rebill")
	command.PreRunE = func(*cobra.Command, []string) error {
		if *isFullLoad {
			options.Freight = &freight
		} else if slices.ContainsFunc([]string{"rate", "rows", "clients", "rebill-pause"}, flags.Changed) {
			return errors.New("--rate, --rows, --clients and --rebill-pause need --full-load")
		}
		return nil
	}
}

func completeChaosOptions(command *cobra.Command, options *chaos.Options) {
	if !command.Flags().Changed("seed") {
		options.Seed = uint64(rand.Uint32())
	}
	options.OutputDirectory = cmp.Or(options.OutputDirectory, filepath.Join("results", time.Now().Format("chaos-20060102-150405")))
	options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	options.Logger.Info("starting", "seed", options.Seed, "output_directory", options.OutputDirectory)
}

// printChaosReport prints report, if there is one, and returns an error if it has violations.
func printChaosReport(command *cobra.Command, report *checker.Report) error {
	if report == nil {
		return nil
	}
	report.Print(command.OutOrStdout())
	if count := len(report.Violations); count > 0 {
		return fmt.Errorf("the history has %d violations", count)
	}
	return nil
}
