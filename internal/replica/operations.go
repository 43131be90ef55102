package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/apply"
	"slipstream/internal/change"
	"slipstream/internal/gateway"
	"slipstream/internal/notify"
	"slipstream/internal/operator"
	"slipstream/internal/primary"
	"slipstream/internal/relay"
	"slipstream/internal/replica/tablesync"
	"slipstream/internal/schema"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/seed/scan"
	"slipstream/internal/store"
	"slipstream/internal/verify"
)

const (
	resyncPollPeriod = 100 * time.Millisecond
	// Apply waits during each attempt to request a copy, and continues for resyncRetryDelay after one.
	maxResyncAttempts = 10
	resyncRetryDelay  = time.Second
)

// newOperatorHandlers returns the admin endpoints that act on the replica.
func (n *node) newOperatorHandlers() map[string]http.Handler {
	token := n.adminToken.Load
	return map[string]http.Handler{
		"POST " + operator.VerifyPath:    operator.NewHandler(token, n.verifyTables),
		"POST " + operator.ResyncPath:    operator.NewHandler(token, n.resyncTables),
		"POST " + operator.StalenessPath: operator.NewHandler(token, n.overrideStaleness),
		"POST " + operator.IndexesPath:   operator.NewHandler(token, n.reportIndexes),
	}
}

func (n *node) reportIndexes(ctx context.Context, _ struct{}) (operator.IndexesResponse, error) {
	_, conn, err := n.connectApplyingStore(ctx)
	if err != nil {
		return operator.IndexesResponse{}, err
	}
	defer primary.Close(conn)
	return schema.ReportIndexes(ctx, conn, n.indexMonitor.GetOptions().ExcludeIndexes)
}

func (n *node) overrideStaleness(_ context.Context, request operator.Staleness) (response operator.Staleness, err error) {
	maxStaleness := gateway.DefaultMaxStaleness
	if request.MaxStaleness != "" {
		if maxStaleness, err = gateway.ParseMaxStaleness(request.MaxStaleness); err != nil {
			return response, fmt.Errorf("%w: %w", operator.ErrInvalidRequest, err)
		}
	}
	n.gateway.SetDefaultMaxStaleness(maxStaleness)
	n.logger.Warn("an operator has set the default of slipstream.max_staleness", "value", gateway.FormatMaxStaleness(maxStaleness))
	return operator.Staleness{MaxStaleness: n.formatStalenessOverride()}, nil
}

// formatStalenessOverride returns "" unless an operator has changed the default.
func (n *node) formatStalenessOverride() string {
	if maxStaleness := n.gateway.DefaultMaxStaleness(); maxStaleness != gateway.DefaultMaxStaleness {
		return gateway.FormatMaxStaleness(maxStaleness)
	}
	return ""
}

// connectApplyingStore returns the running engine and a new connection to its database.
func (n *node) connectApplyingStore(ctx context.Context) (*apply.Engine, *pgx.Conn, error) {
	engine := n.engine.Load()
	if engine == nil {
		return nil, nil, n.describeState()
	}
	conn, err := n.connectDatabase(ctx)
	return engine, conn, err
}

// selectTables returns the tables that names stand for, or all if there are no names. A
// partitioned table stands for its leaf partitions.
func selectTables(ctx context.Context, conn *pgx.Conn, names []string) (selected []tablestate.Table, err error) {
	tables, err := tablestate.LoadTables(ctx, conn)
	if err != nil || len(names) == 0 {
		return tables, err
	}
	isTracked := map[uint32]bool{}
	for _, table := range tables {
		isTracked[table.StoreOID] = true
	}
	var storeOIDs []uint32
	for _, name := range names {
		var matches []string
		var oids []uint32
		var encodedName string
		if err := conn.QueryRow(ctx, "SELECT convert_from($1, 'UTF8')", []byte(name)).Scan(&encodedName); err != nil {
			return nil, fmt.Errorf("%w: table name %q: %w", operator.ErrInvalidRequest, name, err)
		}
		// A name is taken literally and, failing that, as SQL would: PUBLIC.Item is public.item.
		if err := conn.QueryRow(ctx, `
			WITH candidate AS (
				SELECT c.oid, nspname || '.' || relname AS name, $1 IN (relname::text, nspname || '.' || relname) AS is_literal
				FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
				WHERE relkind IN ('r', 'p', 'm', 'f') AND c.oid >= 16384 AND nspname <> 'slipstream'
				  AND ARRAY[$1, lower($1), replace($1, '"', '')] && ARRAY[relname::text, nspname || '.' || relname]),
			best AS (SELECT * FROM candidate WHERE is_literal = (SELECT bool_or(is_literal) FROM candidate))
			SELECT ARRAY(SELECT name FROM best ORDER BY 1), ARRAY(SELECT oid FROM pg_class
				WHERE relkind <> 'p' AND oid IN (SELECT oid FROM best UNION SELECT relid::oid FROM best, pg_partition_tree(oid)))`,
			encodedName).Scan(&matches, &oids); err != nil {
			return nil, fmt.Errorf("look up table %q: %w", name, err)
		}
		switch {
		case len(matches) == 0:
			return nil, fmt.Errorf("%w: the replica has no table %q", operator.ErrInvalidRequest, name)
		case len(matches) > 1:
			return nil, fmt.Errorf("%w: %q can be any of %s", operator.ErrInvalidRequest, name, strings.Join(matches, ", "))
		case len(oids) == 0:
			return nil, fmt.Errorf("%w: table %s has no partitions", operator.ErrInvalidRequest, matches[0])
		case slices.ContainsFunc(oids, func(oid uint32) bool { return !isTracked[oid] }):
			return nil, fmt.Errorf("the store has a table %s, or a partition of it, that replicates no table of the primary", matches[0])
		}
		storeOIDs = append(storeOIDs, oids...)
	}
	return slices.DeleteFunc(tables, func(table tablestate.Table) bool { return !slices.Contains(storeOIDs, table.StoreOID) }), nil
}

func (n *node) verifyTables(ctx context.Context, request operator.TablesRequest) (response operator.VerifyResponse, err error) {
	if !n.verifyMutex.TryLock() {
		return response, errors.New("another verification is running on this replica")
	}
	defer n.verifyMutex.Unlock()
	_, conn, err := n.connectApplyingStore(ctx)
	if err != nil {
		return response, err
	}
	tables, err := selectTables(ctx, conn, request.Tables)
	primary.Close(conn)
	if err != nil {
		return response, err
	}
	return verify.Run(ctx, verify.Config{
		LocateSnapshot: n.newFollowingRelayConfig("verify").LocateSnapshot,
		PrimaryDSN:     n.config.PrimaryDSN, Tables: tables, IsPartial: len(request.Tables) > 0, OverriddenSettings: n.config.Schema.OverriddenSettings,
		MaxSnapshotAge: n.config.CopySnapshotAge, RangeBytes: n.config.CopyRangeBytes, CheckRun: n.historyTracker.checkRun,
		Subscribe: func(history change.History, after change.Position) verify.Subscription {
			return relay.Subscribe(n.newFollowingRelayConfig("verify"), history, after)
		},
		OpenStore: func(ctx context.Context, minimum change.Position) (*scan.Snapshot, error) {
			return scan.OpenStore(ctx, n.connectDatabase, func(export func(change.Position)) error {
				engine := n.engine.Load() // Apply can have restarted while the primary's snapshot was taken.
				if engine == nil {
					return n.describeState()
				}
				if err := tablesync.WaitUntilCommitted(ctx, engine, minimum, tablesync.PositionTimeout); err != nil {
					return err
				}
				return tablesync.RunBetweenCommits(engine, func(position change.Position) error { export(position); return nil })
			})
		},
	})
}

// resyncTables returns when the tables can be read again. The copy continues if ctx ends before that.
func (n *node) resyncTables(ctx context.Context, request operator.TablesRequest) (response operator.ResyncResponse, err error) {
	if len(request.Tables) == 0 {
		return response, fmt.Errorf("%w: no table is named", operator.ErrInvalidRequest)
	}
	engine, conn, err := n.connectApplyingStore(ctx)
	if err != nil {
		return response, err
	}
	defer primary.Close(conn)
	tables, err := n.recordResync(ctx, engine, conn, request.Tables)
	// The terminated maintenance can start again before the request has its locks.
	for attempt := 1; attempt < maxResyncAttempts && isLockTimeout(err) && notify.Sleep(ctx, resyncRetryDelay); attempt++ {
		tables, err = n.recordResync(ctx, engine, conn, request.Tables)
	}
	if err != nil {
		return response, err
	}
	response.Tables = tablestate.FormatNames(tables)
	n.logger.Info("an operator has requested a table copy", "tables", response.Tables)

	for ; ; time.Sleep(resyncPollPeriod) {
		present, err := tablestate.LoadTables(ctx, conn)
		if err != nil {
			return response, fmt.Errorf("the copy was requested, but its end was not observed: %w", err)
		}
		if isComplete, err := checkCopies(tables, present); err != nil {
			return response, err
		} else if isComplete {
			// The handover's snapshot is published before the engine serves another request. An older image would bring back the old rows.
			// Apply can have started again meanwhile.
			if engine = n.engine.Load(); engine != nil && tablesync.RunBetweenCommits(engine, func(change.Position) error { return nil }) == nil &&
				!n.medium.IsImageRequired() {
				return response, nil
			}
		}
	}
}

// recordResync requests the copies of the tables with these names, or changes nothing.
func (n *node) recordResync(ctx context.Context, engine *apply.Engine, conn *pgx.Conn, names []string) (tables []tablestate.Table, err error) {
	err = tablesync.RunBetweenCommits(engine, func(change.Position) error {
		defer n.medium.RequireImage() // The log does not have the request.
		return tablesync.ChangeTableStates(ctx, conn, func() (err error) {
			if tables, err = selectTables(ctx, conn, names); err != nil {
				return err
			}
			if err := store.TerminateMaintenance(ctx, conn, tables); err != nil {
				return err
			}
			return requestCopies(ctx, conn, tables, n.config.Schema)
		})
	})
	return tables, err
}

func isLockTimeout(err error) bool {
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	return isServerError && serverError.Code == pgerrcode.LockNotAvailable
}

// checkCopies reports whether all requested tables are ready. It fails for one that has been dropped or refused instead.
func checkCopies(requested, present []tablestate.Table) (isComplete bool, err error) {
	isComplete = true
	for _, table := range requested {
		index, exists := slices.BinarySearchFunc(present, table.ID, func(other tablestate.Table, id change.TableID) int { return cmp.Compare(other.ID, id) })
		switch {
		case !exists:
			return false, fmt.Errorf("table %s was dropped during its copy", table.FormatName())
		case present[index].State == tablestate.Unreplicated:
			return false, fmt.Errorf("table %s was not copied: %s", table.FormatName(), present[index].Reason)
		}
		isComplete = isComplete && present[index].State == tablestate.Ready
	}
	return isComplete, nil
}

func requestCopies(ctx context.Context, conn *pgx.Conn, tables []tablestate.Table, options schema.Options) error {
	var ids []change.TableID
	for _, table := range tables {
		if table.State == tablestate.Unreplicated {
			if refusal, err := schema.ReconsiderTable(ctx, conn, table.ID, options); err != nil {
				return fmt.Errorf("check whether table %s can be copied: %w", table.FormatName(), err)
			} else if refusal != "" {
				return fmt.Errorf("%w: table %s is not replicated: %s", operator.ErrInvalidRequest, table.FormatName(), refusal)
			}
		}
		ids = append(ids, table.ID)
	}
	if _, err := tablestate.RequestCopies(ctx, conn, tablestate.CopyRequest{Cause: tablestate.CauseResync}, ids...); err != nil {
		return err
	}
	return schema.FollowReferenceSystems(ctx, conn)
}
