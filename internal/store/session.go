package store

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/apply"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/schema"
)

const (
	// positionOID is the type pg_lsn.
	positionOID = 3220
	// maxDeletedTableBytes is the size up to which a truncation runs as a DELETE, which readers
	// on older snapshots survive.
	maxDeletedTableBytes = 1 << 20
)

var (
	beginStatement          = &statement{sql: "BEGIN", description: "BEGIN"}
	commitStatement         = &statement{sql: "COMMIT", description: "COMMIT"}
	progressStatement       = &statement{sql: insertProgressSQL, parameterTypes: slices.Repeat([]uint32{pgtype.TextOID}, 6), description: "record the position"}
	rowPlannerStatement     = newPlannerStatement(rowPlannerSettings)
	catalogPlannerStatement = newPlannerStatement(newPlannerSettings("on", "auto"))
)

// rowPlannerSettings are a session's defaults. The plans of row changes are cached, so they must not depend
// on the present size of a table: each is an index lookup per row. Catalog queries need the ordinary planner.
var rowPlannerSettings = newPlannerSettings("off", "force_generic_plan")

func newPlannerSettings(isEnabled, cacheMode string) map[string]string {
	return map[string]string{
		"enable_seqscan": isEnabled, "enable_bitmapscan": isEnabled, "enable_hashjoin": isEnabled, "enable_mergejoin": isEnabled,
		"enable_memoize": isEnabled, "enable_nestloop": "on", "plan_cache_mode": cacheMode,
	}
}

// newPlannerStatement returns a statement that applies settings until the end of the transaction.
func newPlannerStatement(settings map[string]string) *statement {
	var calls []string
	for name, value := range settings {
		calls = append(calls, fmt.Sprintf("set_config('%s', '%s', true)", name, value))
	}
	return &statement{description: "configure the planner", sql: "SELECT " + strings.Join(calls, ", ")}
}

// session implements apply.Session.
type session struct {
	store    *Store
	conn     *pgx.Conn
	pipeline *pipeline
	undoKeys change.Tuple
	// hasCatalogPlanner is set while catalogPlannerStatement may be in effect.
	hasCatalogPlanner bool
	// changedTables are those whose definitions the session may have changed since its last LoadCatalog.
	changedTables   []change.TableID
	appliedRowCount int
	// isDeferred is set on the session of the deferred queue.
	isDeferred bool
	// duplicateGroups are those of the present transaction, by a hash of their table and value.
	duplicateGroups map[uint64]*duplicateGroup
}

func (s *session) ID() apply.SessionID { return apply.SessionID(s.conn.PgConn().PID()) }

func (s *session) IsBroken() bool { return s.pipeline.isBroken || s.conn.IsClosed() }

func (s *session) isInTransaction() bool { return s.conn.PgConn().TxStatus() != 'I' }

// addBegin queues a BEGIN unless a transaction is open.
func (s *session) addBegin() {
	if !s.isInTransaction() {
		s.duplicateGroups = nil
		s.pipeline.addStatement(beginStatement, anyRowCount, nil)
	}
}

func (s *session) runCommand(ctx context.Context, sql string) error {
	if err := s.conn.PgConn().Exec(ctx, sql).Close(); err != nil {
		return fmt.Errorf("%s: %w", sql, err)
	}
	return nil
}

func (s *session) runInTransaction(ctx context.Context, sql string) error {
	if !s.isInTransaction() {
		sql, s.duplicateGroups = "BEGIN; "+sql, nil
	}
	return s.runCommand(ctx, sql)
}

func (s *session) Apply(ctx context.Context, operations []rowset.Operation) error {
	if len(operations) == 0 {
		return nil
	}
	if err := checkModifiers(operations); err != nil {
		return err
	}
	s.prefaultWALBuffers(operations)
	defer s.store.prefetcher.startJob(s.ID(), operations)()
	// Rows that an update by address misses are updated last. Only around a Move does the order matter.
	isOrdered := slices.ContainsFunc(operations, func(operation rowset.Operation) bool { return operation.Kind == rowset.Move })
	var addressed []addressedUpdate
	var unverified []*unverifiedRows
	startTime := time.Now()
	s.beginRowWork()
	if err := s.checkRoundTrips(operations); err != nil {
		return err
	}
	for index := range operations {
		operation := &operations[index]
		if canListDuplicates(operation) {
			if err := s.deleteDuplicates(operation); err != nil {
				return err
			}
			continue
		}
		unverified = s.addRowCheck(unverified, operation)
		s.addWithCompression(operation, func() {
			switch {
			case hasGeneratedValues(operation):
				unverified = append(unverified, s.addComparedWrite(operation))
			case operation.Kind == rowset.Insert:
				s.addInsert(operation)
			case operation.Kind == rowset.Update && (s.canScanKeys(operation) || !operation.IsRecurring && s.hasAdjacentKeys(operation)):
				s.addAdjacentUpdate(operation)
			case operation.Kind == rowset.Delete && s.canScanKeys(operation):
				s.addArrayStatement(operation, byKeyScan, nil)
			case operation.Kind == rowset.Update && operation.IsRecurring && !isOrdered:
				addressed = append(addressed, s.addRecurringUpdate(operation)...)
			default:
				s.addArrayStatement(operation, byKey, nil)
			}
		})
	}
	for {
		// An update through the index misses no row without an error, so this runs at most twice.
		if err := s.pipeline.runStatements(); err != nil {
			return err
		}
		if addressed = s.finishAddressedUpdates(addressed); len(addressed) == 0 {
			rowset.RecordDuration(operations, time.Since(startTime))
			return s.verifyRows(ctx, unverified)
		}
	}
}

// beginRowWork queues what row changes need first: a transaction, and rowPlannerSettings.
func (s *session) beginRowWork() {
	s.addBegin()
	if s.hasCatalogPlanner {
		s.pipeline.addStatement(rowPlannerStatement, anyRowCount, nil)
		s.hasCatalogPlanner = false
	}
}

// beginCatalogWork opens a transaction, if necessary, with the ordinary planner.
func (s *session) beginCatalogWork() error {
	s.addBegin()
	s.pipeline.addStatement(catalogPlannerStatement, anyRowCount, nil)
	s.hasCatalogPlanner = true
	return s.pipeline.runStatements()
}

func (s *session) Truncate(ctx context.Context, table *rowset.Table, barrier change.Barrier) error {
	if err := s.beginCatalogWork(); err != nil {
		return err
	}
	definition := table.Definition.(*tableDefinition)
	var size int64
	if err := s.conn.QueryRow(ctx, "SELECT pg_table_size($1::oid)", definition.storeOID).Scan(&size); err != nil {
		return err
	}
	if size <= maxDeletedTableBytes {
		return s.runCommand(ctx, "DELETE FROM ONLY "+table.Name)
	}
	if err := barrier(ctx, change.BarrierScope{}); err != nil {
		return err
	}
	return s.runCommand(ctx, fmt.Sprintf("SELECT slipstream.check_reference_systems(%d); SELECT slipstream.truncate_table(%[1]d); SELECT slipstream.guard_change(%[1]d)", definition.storeOID))
}

func (s *session) ChangeSchema(ctx context.Context, payload []byte, barrier change.Barrier) error {
	return s.ApplySchemaChanges(ctx, [][]byte{payload}, barrier)
}

// ApplySchemaChanges implements apply.SchemaChangeJoiner.
func (s *session) ApplySchemaChanges(ctx context.Context, payloads [][]byte, barrier change.Barrier) error {
	if s.store.isAuxiliary() {
		return nil
	}
	if err := s.beginCatalogWork(); err != nil {
		return err
	}
	s.store.runningSchemaChanges.Store(&payloads)
	defer s.store.runningSchemaChanges.Store(nil)
	ids, err := schema.ApplyAll(ctx, s.conn, payloads, s.getSchemaOptions(), barrier)
	s.changedTables = append(s.changedTables, ids...)
	return err
}

// EndTruncatedCopy implements apply.CopyTruncator.
func (s *session) EndTruncatedCopy(ctx context.Context, table change.TableID, barrier change.Barrier) (hasEnded bool, _ error) {
	if s.store.isAuxiliary() {
		return false, nil
	}
	if err := s.beginCatalogWork(); err != nil {
		return false, err
	}
	ids, err := schema.EndTruncatedCopy(ctx, s.conn, table, s.store.config.Schema, barrier)
	s.changedTables = append(s.changedTables, ids...)
	return len(ids) > 0, err
}

func (s *session) SetSavepoint(ctx context.Context, number int) error {
	return s.runInTransaction(ctx, fmt.Sprintf("SAVEPOINT chunk_%d", number))
}

func (s *session) RollBackToSavepoint(ctx context.Context, number int) error {
	return s.runCommand(ctx, fmt.Sprintf("ROLLBACK TO chunk_%d", number))
}

func (s *session) RollBack(ctx context.Context) error {
	return s.runCommand(ctx, "ROLLBACK")
}

// commitTransaction runs the queued statements and commits, in one round trip unless Config.BeforeCommit is set.
func (s *session) commitTransaction() error {
	if beforeCommit := s.store.config.BeforeCommit; beforeCommit != nil {
		if err := s.pipeline.runStatements(); err != nil {
			return err
		}
		if err := beforeCommit(); err != nil {
			return err
		}
	}
	s.pipeline.addStatement(commitStatement, anyRowCount, nil)
	return s.pipeline.runStatements()
}
