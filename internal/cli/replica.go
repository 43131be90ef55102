package cli

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"slipstream/internal/apply"
	"slipstream/internal/change"
	"slipstream/internal/configerror"
	"slipstream/internal/gateway"
	"slipstream/internal/replica"
	"slipstream/internal/scheduling"
	"slipstream/internal/seed"
)

// maxConnectionLimit bounds --max-connections. Each session is a process of the store.
const maxConnectionLimit = 20_000

func newReplicaCommand() *cobra.Command {
	config := replica.Config{ParallelRows: apply.DefaultParallelChanges, ParallelBatchRows: apply.DefaultParallelBatchChanges, MaxConnections: gateway.DefaultMaxConnections}
	command := &cobra.Command{
		Use: "replica --relay ADDR[,ADDR] --primary DSN --data-dir DIR", GroupID: nodeGroup, Args: cobra.NoArgs,
		Short: "Run a replica: apply a relay's changes, and serve reads",
		Long:  "Runs a replica. When its data directory is empty or out of date, it seeds itself from a peer or from the primary.",
	}
	flags := command.Flags()
	primary, log := addPrimaryFlags(flags), addLogFlags(flags)
	flags.StringSliceVar(&config.RelayAddresses, "relay", nil, "`addresses` of the relays, any of which can serve")
	flags.StringVar(&config.RelaySecurity.TLSCAFile, "relay-tls-ca", "", "PEM `file` with the authorities that sign the relays' certificates")
	flags.StringVar(&config.RelaySecurity.TokenFile, "relay-token-file", "", "`file` with the relays' token")
	flags.StringVar(&config.DataDirectory, "data-dir", "", "`directory` for the store and for spilled changes")
	flags.StringVar(&config.PostgresBinDirectory, "pg-bin", "", "`directory` with PostgreSQL's server programs (default: those of the store, or for a new one the primary's major version)")
	flags.StringVar(&config.ListenAddress, "listen", gateway.DefaultListenAddress, "`address` for PostgreSQL clients")
	flags.StringVar(&config.AdminAddress, "admin-listen", "127.0.0.1:7433", adminListenUsage)
	flags.StringVar(&config.AdminTokenFile, "admin-token-file", "", "`file` with the secret that verify, resync, indexes and default-staleness must send; without it they work only for this account and root, on this machine")
	flags.StringVar(&config.RouterTokenFile, "router-token-file", "", "`file` with the secret of the routers; without it none is accepted")
	flags.DurationVar(&config.DrainDelay, "drain-delay", time.Second, "time at shutdown for which /readyz fails while clients are still admitted; set it above the load balancer's check interval")
	flags.StringVar(&config.TLSCertFile, "tls-cert", "", "PEM `file` with the certificate for PostgreSQL clients")
	flags.StringVar(&config.TLSKeyFile, "tls-key", "", "PEM `file` with the private key of --tls-cert")
	flags.StringVar(&config.HBAFile, "hba-file", "", "`file` in the format of pg_hba.conf that applies to this replica's clients (default: the primary's rules)")
	flags.StringVar(&config.ReaderPasswordFile, "reader-password-file", "", "`file` with the password of the role slipstream_reader, which can read every table")
	flags.Var((*countValue)(&config.MaxWorkers), "max-workers", "maximum number of store connections that apply large transactions (default 256)")
	flags.Var((*countValue)(&config.WorkersPerTransaction), "workers-per-transaction", "workers that share one large transaction (default: 2 to 16, by the number of cores)")
	flags.DurationVar(&config.MaxSchemaWork, "max-schema-work", apply.DefaultMaxSchemaWork, "expected duration of schema changes above which only their own tables wait for them")
	flags.DurationVar(&config.ReaderGraceTime, "reader-grace-time", change.DefaultGraceTime, "time for which a schema change waits for the readers of its tables before it ends them; new readers of those tables wait meanwhile")
	flags.Var((*countValue)(&config.ParallelRows), "parallel-rows", "row changes after which a transaction is divided among several workers, if it has not outpaced its first one earlier")
	flags.Var((*countValue)(&config.ParallelBatchRows), "parallel-batch-rows", "row changes from which a batch of small transactions is divided among several connections; fewer trade CPU time for lag")
	flags.DurationVar(&config.SegmentInterval, "segment-interval", apply.DefaultSegmentInterval, "time of applying an open transaction (a sixth from 12 million row changes on) after which its work is saved against a crash, at the cost of a delay if it then writes a saved row again; 0 turns that off")
	flags.Var((*countValue)(&config.SegmentRows), "segment-rows", "row changes of an open transaction after which its work is also saved; 0 leaves that to --segment-interval")
	flags.Var((*sizeValue)(&config.QueueBytes), "queue-bytes", "memory for the changes of open transactions, beyond which they spill to disk (default 32 MiB)")
	flags.Var((*countValue)(&config.MaxConnections), "max-connections", "maximum number of sessions; superusers of the primary get 3 more")
	flags.DurationVar(&config.MaxSnapshotAge, "max-snapshot-age", gateway.DefaultMaxSnapshotAge, "age at which a client's transaction is ended")
	flags.DurationVar(&config.CopySnapshotAge, "copy-snapshot-age", seed.DefaultMaxSnapshotAge, "time after which a seed, a table copy or verify continues on a new snapshot of its source, so that vacuum can proceed there")
	flags.Var((*sizeValue)(&config.CopyRangeBytes), "copy-range-bytes", "part of a table that a seed, a table copy or verify reads under one lock (default 16 MiB)")
	flags.BoolVar(&config.DisableCPUPinning, "no-cpu-pinning", false, "never pin busy sessions and their backends to CPUs, which makes point queries slower")
	flags.Var((*mapValue)(&config.StoreSettings), "store-setting", "PostgreSQL parameter of the store (repeatable)")
	addMediumFlags(flags, &config.Medium)
	addChoiceFlag(flags, &config.SeedMethod, "seed-method", []string{replica.SeedAuto, replica.SeedLogical, replica.SeedPrimary},
		"auto clones a peer's files if it can; logical always copies rows and builds the indexes; primary does so only from the primary")
	flags.StringSliceVar(&config.Schema.IncludeTables, "include-table", nil, "replicate only the tables that match these `patterns`: table or schema.table, with * as a wildcard")
	flags.StringSliceVar(&config.Schema.ExcludeTables, "exclude-table", nil, "do not replicate the tables that match these `patterns`")
	var indexOptions replica.IndexOptions
	addIndexFlags(flags, &indexOptions)

	command.RunE = func(*cobra.Command, []string) (err error) {
		if err := errors.Join(requireSettings(command, "relay", "data-dir"), checkAddresses("relay", config.RelayAddresses),
			checkAddresses("listen", []string{config.ListenAddress}), checkAddresses("admin-listen", []string{config.AdminAddress})); err != nil {
			return err
		}
		if config.CopySnapshotAge <= 0 {
			return newUsageError("--copy-snapshot-age is %s, but must be positive", config.CopySnapshotAge)
		}
		if config.ReaderGraceTime <= 0 {
			return newUsageError("--reader-grace-time is %s, but must be positive", config.ReaderGraceTime)
		}
		if config.MaxSnapshotAge < 0 || config.DrainDelay < 0 {
			return newUsageError("--max-snapshot-age is %s and --drain-delay is %s, but neither may be negative", config.MaxSnapshotAge, config.DrainDelay)
		}
		config.Logger = log.newLogger(command)
		primary.logger = config.Logger
		if config.MaxConnections < 1 || config.MaxConnections > maxConnectionLimit {
			return newUsageError("--max-connections is %d, expected 1 to %d", config.MaxConnections, maxConnectionLimit)
		}
		if config.PrimaryDSN, err = primary.readDSN(); err != nil {
			return err
		}
		if config.Schema.ReloadIndexes, err = followIndexOptions(command, indexOptions, config.Logger); err != nil {
			return configerror.Wrap(err)
		}
		configureRuntime()
		relaxTimers()
		scheduling.UseShortSlicesInProcess()
		config.Logger.Info("starting a replica", "version", getVersion(), "data_dir", config.DataDirectory)
		return replica.Run(command.Context(), config)
	}
	return command
}
