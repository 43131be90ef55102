// Package seed fills a replica's store from a snapshot with a known position: a peer replica's
// published snapshot if there is a peer, and otherwise one of the primary.
package seed

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/primary"
	"slipstream/internal/schema"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/seed/scan"
)

// maxPeerFailures is the number of copies from peers that may fail before a seed prefers the primary.
const maxPeerFailures = 2

// maxRefusalCheckCount is the number of attempts of a seed that schema.CheckRefusals can end. Frequent DDL would otherwise end all.
const maxRefusalCheckCount = 2

// TableStatistics describes a table on the server that it is copied from.
type TableStatistics = scan.Statistics

// Config is the input of Run and BeginTableCopy.
type Config struct {
	PrimaryDSN string
	// ListPeers, if set, returns the gateway addresses of the replicas that serve reads at present.
	ListPeers func(context.Context) []string
	// MinimumPosition is the earliest position from which the replica can follow the log.
	MinimumPosition change.Position
	Schema          schema.Options
	// ConnectStore connects to a database of the store as its superuser.
	ConnectStore func(ctx context.Context, database string) (*pgx.Conn, error)
	// FilterByLog is required by BeginTableCopy.
	FilterByLog scan.LogFilter
	// LocateSnapshot, if set, spares the wait for the primary's open write transactions.
	LocateSnapshot scan.Locator
	// AdmitSnapshot, if set, is called by Run before it copies a snapshot. Its error ends the seed.
	AdmitSnapshot func(*scan.Snapshot) error
	// PrepareTable, if set, is called for each table while it is empty, one call at a time.
	PrepareTable func(ctx context.Context, store *pgx.Conn, table tablestate.Table, statistics TableStatistics) error
	// Progress and Logger are optional.
	Progress *Progress
	Logger   *slog.Logger
}

func (c *Config) setDefaults() {
	if c.Progress == nil {
		c.Progress = &Progress{}
	}
	if c.Logger == nil {
		c.Logger = slog.Default()
	}
}

// Result says which state of the primary the store holds.
type Result struct {
	Database string
	History  change.History
	Position change.Position
	// CommitTime is zero unless a peer has supplied it.
	CommitTime change.CommitTime
	// DescriptionEnd is the result of schema.ReadDescriptionEnd. It is 0 for a peer, whose gateway refuses to deparse a later definition.
	DescriptionEnd change.Position
}

// Run creates the primary's database on a freshly initialized store, with its schema, rows, indexes
// and statistics. A table that the primary truncates or alters meanwhile is left in the state
// schema.TableCopying. Commits are asynchronous: the caller makes the result durable.
func Run(ctx context.Context, config Config) (Result, error) {
	config.setDefaults()
	opener := sourceOpener{
		openPrimary: func(ctx context.Context) (*source, error) {
			snapshot, err := scan.OpenPrimary(ctx, config.PrimaryDSN, config.LocateSnapshot, config.Progress.setPhase)
			return &source{snapshot: snapshot}, err
		},
		openPeer: func(ctx context.Context, address string) (*source, error) {
			snapshot, err := openSeedPeer(ctx, config, address)
			return &source{snapshot: snapshot}, err
		},
	}
	for peerFailureCount, primaryFailureCount := 0, 0; ; {
		opened, err := opener.openFirst(ctx, config, peerFailureCount >= maxPeerFailures)
		if err != nil {
			return Result{}, err
		}
		result, err := seedFrom(ctx, config, opened.name, opened.snapshot, primaryFailureCount < maxRefusalCheckCount)
		switch {
		case err == nil || ctx.Err() != nil:
			return result, err
		case errors.Is(err, schema.ErrFatalScript) && config.Schema.FatalScripts != nil:
		case opened.name != primarySourceName && peerFailureCount < 2*maxPeerFailures:
			peerFailureCount++
		case !errors.Is(err, scan.ErrTypeChanged) && !errors.Is(err, schema.ErrConcurrentDDL):
			return result, err
		default:
			primaryFailureCount++
		}
		config.Logger.Warn("repeating the seed", "source", opened.name, "reason", err)
	}
}

const majorVersionSQL = "SELECT pg_catalog.current_setting('server_version_num')::integer / 10000"

// openSeedPeer takes the snapshot of a peer that can also supply definitions.
func openSeedPeer(ctx context.Context, config Config, address string) (*scan.Snapshot, error) {
	var storeVersion int
	if err := useStore(ctx, config, schema.MaintenanceDatabase, func(store *pgx.Conn) error { return store.QueryRow(ctx, majorVersionSQL).Scan(&storeVersion) }); err != nil {
		return nil, err
	}
	snapshot, err := scan.OpenPeer(ctx, config.PrimaryDSN, address, config.MinimumPosition)
	if err != nil {
		return nil, err
	}
	if err := snapshot.RunMonitored(ctx, func(ctx context.Context) error {
		return snapshot.QueryCatalog(ctx, func(peer *pgx.Conn) error { return checkPeerVersion(ctx, peer, storeVersion) })
	}); err != nil {
		snapshot.Close()
		return nil, err
	}
	return snapshot, nil
}

// checkPeerVersion rejects a peer of a later major version, which deparses definitions with syntax that the store lacks.
func checkPeerVersion(ctx context.Context, peer *pgx.Conn, storeVersion int) error {
	var peerVersion int
	if err := peer.QueryRow(ctx, majorVersionSQL).Scan(&peerVersion); err != nil || peerVersion <= storeVersion {
		return err
	}
	return fmt.Errorf("its PostgreSQL %d is newer than this replica's %d", peerVersion, storeVersion)
}

// seedFrom closes snapshot.
func seedFrom(ctx context.Context, config Config, sourceName string, snapshot *scan.Snapshot, checksRefusals bool) (Result, error) {
	started := time.Now()
	defer snapshot.Close()
	if config.AdmitSnapshot != nil {
		if err := config.AdmitSnapshot(snapshot); err != nil {
			return Result{}, err
		}
	}
	config.Logger.Info("seeding", "source", sourceName, "position", snapshot.Position)

	config.Progress.setPhase(phaseSchema)
	var database schema.Database
	var plan schema.SeedPlan
	var descriptionEnd change.Position
	if err := snapshot.RunMonitored(ctx, func(ctx context.Context) (err error) {
		if database, err = createDatabase(ctx, config, snapshot); err != nil {
			return err
		}
		if err := useStore(ctx, config, database.Name, func(store *pgx.Conn) (err error) {
			return snapshot.QueryCatalog(ctx, func(source *pgx.Conn) error {
				plan, err = schema.CreateObjects(ctx, source, store, config.Schema)
				return err
			})
		}); err != nil || sourceName != primarySourceName {
			return err
		}
		return snapshot.QueryCatalog(ctx, func(source *pgx.Conn) error {
			if descriptionEnd, err = schema.ReadDescriptionEnd(ctx, source); err != nil || descriptionEnd == 0 || !checksRefusals {
				return err
			}
			return useStore(ctx, config, database.Name, func(store *pgx.Conn) error { return schema.CheckRefusals(ctx, source, store) })
		})
	}); err != nil {
		return Result{}, fmt.Errorf("create the schema from the %s: %w", sourceName, err)
	}

	var tables []tablestate.Table
	for _, table := range plan.Tables {
		if table.State == tablestate.Ready {
			tables = append(tables, table)
		}
	}
	loader := &loader{config: config, database: database.Name, snapshot: snapshot, isFromPrimary: sourceName == primarySourceName,
		indexStatements: plan.IndexStatements, extensionTables: plan.ExtensionTables}
	changed, err := loader.load(ctx, tables)
	if err != nil {
		return Result{}, fmt.Errorf("copy from the %s: %w", sourceName, err)
	}
	if err := useStore(ctx, config, database.Name, func(store *pgx.Conn) error {
		return finishSeed(ctx, config, store, changed)
	}); err != nil {
		return Result{}, err
	}
	config.Progress.setPhase(phaseComplete)
	progress := config.Progress.Get()
	config.Logger.Info("seeded", "source", sourceName, "tables", len(tables), "rows", progress.CopiedRows,
		"bytes", progress.CopiedBytes, "duration", time.Since(started).Round(time.Millisecond))
	return Result{Database: database.Name, History: snapshot.History, Position: snapshot.Position, CommitTime: snapshot.CommitTime, DescriptionEnd: descriptionEnd}, nil
}

func createDatabase(ctx context.Context, config Config, snapshot *scan.Snapshot) (database schema.Database, err error) {
	if err := snapshot.QueryCatalog(ctx, func(source *pgx.Conn) error {
		database, err = schema.ReadDatabase(ctx, source)
		return err
	}); err != nil {
		return schema.Database{}, err
	}
	return database, useStore(ctx, config, schema.MaintenanceDatabase, func(store *pgx.Conn) error { return database.Create(ctx, store) })
}

func finishSeed(ctx context.Context, config Config, store *pgx.Conn, changed []tablestate.Table) error {
	if err := schema.FinishSeed(ctx, store, config.Schema); err != nil {
		return fmt.Errorf("finish the schema: %w", err)
	}
	if err := analyzeParents(ctx, store); err != nil {
		return fmt.Errorf("analyze the partitioned tables: %w", err)
	}
	for _, table := range changed {
		config.Logger.Info("the table changed during the seed and will be copied again", "schema", table.Schema, "table", table.Name)
		if err := tablestate.RequestCopy(ctx, store, table.ID, tablestate.CauseChangedDuringSeed, ""); err != nil {
			return err
		}
	}
	return nil
}

// analyzeParents collects the statistics of whole partition and inheritance trees. Autovacuum never does.
func analyzeParents(ctx context.Context, store *pgx.Conn) error {
	rows, _ := store.Query(ctx, `SELECT oid::regclass::text FROM pg_class WHERE relhassubclass AND relkind IN ('r', 'p') AND NOT relispartition`)
	names, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil || len(names) == 0 {
		return err
	}
	for _, name := range names {
		if _, err := store.Exec(ctx, schema.AnalyzeCommand+" "+name); schema.IgnoreRowFailure(err) != nil {
			return err
		}
	}
	// ANALYZE recurses to partitions. Empty ones stay without statistics, as in finishTable.
	_, err = store.Exec(ctx, `UPDATE pg_class SET reltuples = -1
		WHERE relkind = 'r' AND relpages = 0 AND reltuples = 0 AND (relispartition OR relhassubclass OR oid IN (SELECT inhrelid FROM pg_inherits))`)
	return err
}

// storeSettingsSQL makes a session fire no trigger, and build indexes in parallel.
const storeSettingsSQL = scan.FormatSettingsSQL + `
SET session_replication_role = replica; SET synchronous_commit = off;
SET maintenance_work_mem = '256MB'; SET max_parallel_maintenance_workers = 4`

func connectStore(ctx context.Context, config Config, database string) (*pgx.Conn, error) {
	store, err := config.ConnectStore(ctx, database)
	if err != nil {
		return nil, fmt.Errorf("connect to database %q of the store: %w", database, err)
	}
	if _, err := store.Exec(ctx, storeSettingsSQL); err != nil {
		primary.Close(store)
		return nil, fmt.Errorf("configure a store session: %w", err)
	}
	return store, nil
}

func useStore(ctx context.Context, config Config, database string, use func(*pgx.Conn) error) error {
	store, err := connectStore(ctx, config, database)
	if err != nil {
		return err
	}
	defer primary.Close(store)
	return use(store)
}
