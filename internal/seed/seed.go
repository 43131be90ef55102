package seed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/datadir"
	"slipstream/internal/primary"
	"slipstream/internal/schema"
	"slipstream/internal/schema/migration"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/seed/scan"
)

// maxPeerFailures is the number of copies from peers that may fail before a seed prefers the primary.
const maxPeerFailures = 2

// DefaultMaxSnapshotAge is that of Config.MaxSnapshotAge.
const DefaultMaxSnapshotAge = 5 * time.Minute

// maxRecordInterval bounds the work that a crash costs a seed.
const maxRecordInterval = 4 * time.Second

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
	// OmitsFinishing makes a TableCopy leave indexes, statistics and freezing to the store's background work.
	OmitsFinishing bool
	// LocateSnapshot, if set, spares the wait for the primary's open write transactions.
	LocateSnapshot scan.Locator
	// AdmitSnapshot, if set, is called by Run before it copies a snapshot. Its error ends the seed.
	AdmitSnapshot func(*scan.Snapshot) error
	// VisitChanges is relay.ClientConfig.VisitChanges. Without it, all rows come from one snapshot.
	VisitChanges func(ctx context.Context, history change.History, after, through change.Position, visit func(*change.Change) error) error
	// MaxSnapshotAge is the time of copying after which a new snapshot is taken.
	MaxSnapshotAge time.Duration
	// RangeBytes is the amount of a table that one query reads.
	RangeBytes int64
	// SaveState, if set with VisitChanges, makes Run resumable. It returns once the log is known to continue the latest
	// snapshot of AdmitSnapshot and the State of the previous call, and state is durable.
	SaveState func(ctx context.Context, state State) error
	// DataDirectory is the store's, and is required by Run.
	DataDirectory string
	// MeasureFreeSpace, if set, returns the bytes that the store can still write.
	MeasureFreeSpace func() int64
	// Resume, if set, is the last argument of SaveState. The store has been started again since, and has not been used.
	Resume *State
	// PrepareTable, if set, is called for each table before its rows are written, one call at a time.
	PrepareTable func(ctx context.Context, store *pgx.Conn, table tablestate.Table, statistics TableStatistics) error
	// Progress and Logger are optional.
	Progress *Progress
	Logger   *slog.Logger

	// maxSortWorkers, if set, replaces the constant.
	maxSortWorkers int
}

func (c *Config) setDefaults() {
	c.MaxSnapshotAge = cmp.Or(c.MaxSnapshotAge, DefaultMaxSnapshotAge)
	c.RangeBytes = cmp.Or(c.RangeBytes, scan.DefaultRangeBytes)
	if c.Progress == nil {
		c.Progress = &Progress{}
	}
	if c.Logger == nil {
		c.Logger = slog.Default()
	}
}

func (c *Config) getRecordInterval() time.Duration { return min(c.MaxSnapshotAge, maxRecordInterval) }

// Result says which state of the primary the store holds.
type Result struct {
	Database string
	History  change.History
	Position change.Position
	// CommitTime is zero unless a peer has supplied it.
	CommitTime change.CommitTime
	// DescriptionEnd is the first position that may be published. It is not before the result of schema.ReadDescriptionEnd, which is 0
	// for a peer, whose gateway refuses to deparse a later definition. It follows each result of ListJoinPositions.
	DescriptionEnd change.Position
	// IsFromPeer is set if a peer has supplied any snapshot.
	IsFromPeer bool
}

// State is what a seed needs to resume, beside its store.
type State struct {
	Database datadir.RawString `json:"database"`
	// Position, CommitTime and DescriptionEnd are those of the snapshot that has supplied the definitions.
	Position       change.Position   `json:"position"`
	CommitTime     change.CommitTime `json:"commit_time"`
	DescriptionEnd change.Position   `json:"description_end"`
	// History and LatestPosition are those of the latest snapshot.
	History         change.History                         `json:"history"`
	LatestPosition  change.Position                        `json:"latest_position"`
	IndexStatements map[change.TableID][]datadir.RawString `json:"index_statements"`
	ExtensionTables []change.TableID                       `json:"extension_tables"`
	// PeerFailureCount is the number of peers' snapshots that have failed.
	PeerFailureCount int `json:"peer_failure_count"`
	// HasPeerSnapshot is set once a peer has supplied a snapshot. Release 4bb018a has only the CommitTime of the first.
	HasPeerSnapshot bool `json:"has_peer_snapshot"`
}

// IsFromPeer reports whether the store can have definitions or rows of a peer.
func (s State) IsFromPeer() bool { return s.CommitTime != 0 || s.HasPeerSnapshot }

// PeerError is a failure of a resumable seed that was reading a peer. The caller increments State.PeerFailureCount.
type PeerError struct{ error }

func (e PeerError) Unwrap() error { return e.error }

// seeder is the state of one call of Run.
type seeder struct {
	config Config
	state  State
	// isResumable is set once SaveState has been called.
	isResumable bool
	// source is the latest one, and nil while the next one is being opened.
	source *source
}

// Run creates the primary's database on a freshly initialized store, with its schema, rows, indexes
// and statistics. A table that the primary truncates or alters meanwhile is left in the state
// tablestate.Copying. Commits are asynchronous: the caller makes the result durable.
func Run(ctx context.Context, config Config) (Result, error) {
	config.setDefaults()
	s := &seeder{config: config}
	if config.Resume != nil {
		s.state, s.isResumable = *config.Resume, true
		if err := s.useStore(ctx, func(store *pgx.Conn) error {
			if err := migration.MigrateStore(ctx, store); err != nil {
				return err
			}
			if err := restoreFiles(ctx, store, config.DataDirectory); err != nil {
				return err
			}
			return repairShortFiles(ctx, store, config.Logger)
		}); err != nil {
			return Result{}, err
		}
	}
	for primaryFailureCount := 0; ; {
		opened, err := s.openSource(ctx, config.Progress)
		if err != nil {
			return Result{}, err
		}
		result, err := s.seedFrom(ctx, opened, primaryFailureCount < maxRefusalCheckCount)
		switch isFromPeer := s.source != nil && s.source.name != primarySourceName; {
		case err == nil || ctx.Err() != nil:
			result.IsFromPeer = isFromPeer || s.state.IsFromPeer()
			return result, err
		case s.isResumable && isFromPeer:
			return result, PeerError{err}
		case s.isResumable: // Only a new start of the store lets restoreFiles remove the unrecorded rows.
			return result, err
		case errors.Is(err, schema.ErrFatalScript) && config.Schema.FatalScripts != nil:
		case isFromPeer && s.state.PeerFailureCount < 2*maxPeerFailures:
			s.state.PeerFailureCount++
		case !errors.Is(err, scan.ErrTypeChanged) && !errors.Is(err, schema.ErrConcurrentDDL):
			return result, err
		default:
			primaryFailureCount++
		}
		config.Logger.Warn("repeating the seed", "source", opened.name, "reason", err)
	}
}

func (s *seeder) useStore(ctx context.Context, use func(*pgx.Conn) error) error {
	return useStore(ctx, s.config, string(s.state.Database), use)
}

// openSource reports its waits to progress.
func (s *seeder) openSource(ctx context.Context, progress *Progress) (_ *source, err error) {
	config := s.config
	config.Progress, s.source = progress, nil
	if s.isResumable {
		config.MinimumPosition = max(config.MinimumPosition, s.state.LatestPosition)
		if err := s.useStore(ctx, func(store *pgx.Conn) error {
			records, err := loadRecords(ctx, store)
			config = preferSource(config, records)
			return err
		}); err != nil {
			return nil, err
		}
	}
	s.source, err = sourceOpener{
		openPrimary: func(ctx context.Context) (*source, error) {
			snapshot, err := scan.OpenPrimary(ctx, config.PrimaryDSN, config.LocateSnapshot, config.Progress.setPhase)
			return &source{snapshot: snapshot}, err
		},
		openPeer: func(ctx context.Context, address string) (*source, error) {
			snapshot, err := openSeedPeer(ctx, config, address)
			return &source{snapshot: snapshot}, err
		},
	}.openFirst(ctx, config, s.state.PeerFailureCount >= maxPeerFailures)
	return s.source, err
}

// admitSource precedes the first read of s.source.
func (s *seeder) admitSource(ctx context.Context) (err error) {
	opened := s.source
	if s.config.AdmitSnapshot != nil {
		err = s.config.AdmitSnapshot(opened.snapshot)
	}
	if err != nil || !s.isResumable {
		return err
	} else if opened.snapshot.Position < s.state.LatestPosition {
		return fmt.Errorf("the snapshot of the %s at %s precedes the seed's earlier one at %s", opened.name, opened.snapshot.Position, s.state.LatestPosition)
	}
	s.config.Logger.Info("continuing the seed on a later snapshot", "source", opened.name, "position", opened.snapshot.Position)
	if opened.name != primarySourceName {
		opened.tableOIDs, err = listPeerTables(ctx, opened.snapshot)
		return err
	}
	tables, err := s.listTables(ctx)
	opened.tableOIDs = mapPrimaryOIDs(listIDs(tables))
	return err
}

// listTables returns those that the seed fills.
func (s *seeder) listTables(ctx context.Context) (tables []tablestate.Table, err error) {
	err = s.useStore(ctx, func(store *pgx.Conn) error {
		tables, err = tablestate.LoadTables(ctx, store)
		return err
	})
	return slices.DeleteFunc(tables, func(table tablestate.Table) bool { return table.State != tablestate.Ready }), err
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

// seedFrom closes the source, and the later ones that it opens.
func (s *seeder) seedFrom(ctx context.Context, opened *source, checksRefusals bool) (Result, error) {
	started, config := time.Now(), s.config
	defer opened.close()
	if err := s.admitSource(ctx); err != nil {
		return Result{}, err
	}
	if !s.isResumable {
		config.Logger.Info("seeding", "source", opened.name, "position", opened.snapshot.Position)
		if err := s.createSchema(ctx, opened, checksRefusals); err != nil {
			return Result{}, fmt.Errorf("create the schema from the %s: %w", opened.name, err)
		}
	}
	tables, err := s.listTables(ctx)
	if err != nil {
		return Result{}, err
	}
	loader := s.newLoader()
	loaded, err := loader.load(ctx, tables)
	if err != nil {
		return Result{}, fmt.Errorf("copy from the %s: %w", loader.source.name, err)
	}
	result := Result{Database: string(s.state.Database), History: loader.snapshot.History, Position: s.state.Position, CommitTime: s.state.CommitTime, DescriptionEnd: s.state.DescriptionEnd}
	if err := s.useStore(ctx, func(store *pgx.Conn) error {
		if err := finishSeed(ctx, config, store, loaded.changed); err != nil {
			return err
		}
		latest, err := deferLaterTables(ctx, store, result.Position)
		if latest != 0 {
			result.DescriptionEnd = max(result.DescriptionEnd, latest+1)
		}
		return err
	}); err != nil {
		return Result{}, err
	}
	config.Progress.setPhase(phaseComplete)
	progress := config.Progress.Get()
	config.Logger.Info("seeded", "source", loader.source.name, "tables", len(tables), "rows", progress.CopiedRows,
		"bytes", progress.CopiedBytes, "duration", time.Since(started).Round(time.Millisecond))
	return result, nil
}

// createSchema replaces s.state.
func (s *seeder) createSchema(ctx context.Context, opened *source, checksRefusals bool) error {
	config, snapshot := s.config, opened.snapshot
	config.Progress.setPhase(phaseSchema)
	s.state = State{Position: snapshot.Position, CommitTime: snapshot.CommitTime, IndexStatements: map[change.TableID][]datadir.RawString{}, PeerFailureCount: s.state.PeerFailureCount}
	return snapshot.RunMonitored(ctx, func(ctx context.Context) error {
		database, err := createDatabase(ctx, config, snapshot)
		if s.state.Database = datadir.RawString(database.Name); err != nil {
			return err
		}
		if err := s.useStore(ctx, func(store *pgx.Conn) error {
			return snapshot.QueryCatalog(ctx, func(source *pgx.Conn) error {
				plan, err := schema.CreateObjects(ctx, source, store, config.Schema)
				s.state.ExtensionTables = plan.ExtensionTables
				for id, statements := range plan.IndexStatements {
					s.state.IndexStatements[id] = convertStrings[datadir.RawString](statements)
				}
				return err
			})
		}); err != nil || opened.name != primarySourceName {
			return err
		}
		return snapshot.QueryCatalog(ctx, func(source *pgx.Conn) (err error) {
			if s.state.DescriptionEnd, err = schema.ReadDescriptionEnd(ctx, source); err != nil || s.state.DescriptionEnd == 0 || !checksRefusals {
				return err
			}
			return s.useStore(ctx, func(store *pgx.Conn) error { return schema.CheckRefusals(ctx, source, store) })
		})
	})
}

func convertStrings[To, From ~string](texts []From) (converted []To) {
	for _, text := range texts {
		converted = append(converted, To(text))
	}
	return converted
}

func (s *seeder) newLoader() *loader {
	loader := newLoader(s.config, string(s.state.Database), s.source)
	loader.isLaterSnapshot, loader.extensionTables, loader.indexStatements = s.isResumable, s.state.ExtensionTables, map[change.TableID][]string{}
	for id, statements := range s.state.IndexStatements {
		loader.indexStatements[id] = convertStrings[string](statements)
	}
	if s.config.SaveState == nil || s.config.VisitChanges == nil {
		return loader
	}
	loader.recorder = &recorder{
		interval: s.config.getRecordInterval(), useStore: s.useStore, snapshot: loader.snapshot, isUsed: s.isResumable, pending: map[change.TableID]copyRecord{},
		pieceEnds: make(chan struct{}, 1),
		saveState: func(ctx context.Context, snapshot *scan.Snapshot) error {
			s.state.History, s.state.LatestPosition, s.isResumable = snapshot.History, snapshot.Position, true
			if isPeer := snapshot.PrimaryStartTime.IsZero(); isPeer {
				s.state.HasPeerSnapshot = true
			}
			return s.config.SaveState(ctx, s.state)
		},
	}
	loader.openLaterSource = func(ctx context.Context) (*source, error) {
		opened, err := s.openSource(ctx, &Progress{})
		if err != nil {
			return nil, err
		} else if err := s.admitSource(ctx); err != nil {
			opened.close()
			return nil, err
		}
		return opened, nil
	}
	return loader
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

// storeSettingsSQL makes a session fire no trigger.
const storeSettingsSQL = scan.FormatSettingsSQL + `
SET session_replication_role = replica; SET synchronous_commit = off;`

func connectStore(ctx context.Context, config Config, database string) (*pgx.Conn, error) {
	store, err := config.ConnectStore(ctx, database)
	if err != nil {
		return nil, fmt.Errorf("connect to database %q of the store: %w", database, err)
	}
	if _, err := store.Exec(ctx, storeSettingsSQL+config.formatIndexSettings()); err != nil {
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
