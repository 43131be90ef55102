package replica

import (
	"context"
	"reflect"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/apply"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/schema"
)

// definitionGuard detects that the engine has changed what the names in a copy's SQL, or the enum
// labels in its rows, stand for.
type definitionGuard struct {
	// mutex serializes the checks of sessions that commit at the same time.
	mutex      sync.Mutex
	conn       *pgx.Conn
	tables     []schema.Table
	enumLabels map[uint32]string
}

// newDefinitionGuard guards those of noted whose definition has not changed since they were loaded.
func newDefinitionGuard(ctx context.Context, conn *pgx.Conn, noted []schema.Table) (guard *definitionGuard, err error) {
	guard = &definitionGuard{conn: conn, tables: noted}
	if guard.enumLabels, err = readEnumLabels(ctx, conn); err != nil {
		return nil, err
	}
	guard.tables, err = guard.listUnchangedTables(ctx)
	return guard, err
}

func (g *definitionGuard) listUnchangedTables(ctx context.Context) ([]schema.Table, error) {
	present, err := schema.LoadTables(ctx, g.conn)
	return slices.DeleteFunc(present, func(table schema.Table) bool {
		return !slices.ContainsFunc(g.tables, func(noted schema.Table) bool { return noted.ID == table.ID && reflect.DeepEqual(noted, table) })
	}), err
}

// check returns errCopyOutdated if a definition has changed.
func (g *definitionGuard) check(ctx context.Context) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	unchanged, err := g.listUnchangedTables(ctx)
	if err != nil {
		return err
	}
	if len(unchanged) < len(g.tables) {
		return errCopyOutdated
	}
	labels, err := readEnumLabels(ctx, g.conn)
	for oid, label := range labels {
		if noted, wasNoted := g.enumLabels[oid]; wasNoted && noted != label {
			return errCopyOutdated
		}
		g.enumLabels[oid] = label
	}
	return err
}

func readEnumLabels(ctx context.Context, conn *pgx.Conn) (map[uint32]string, error) {
	labels := map[uint32]string{}
	var oid uint32
	var label string
	rows, _ := conn.Query(ctx, "SELECT oid, enumlabel::text FROM pg_enum") // ForEachRow returns the error.
	_, err := pgx.ForEachRow(rows, []any{&oid, &label}, func() error {
		labels[oid] = label
		return nil
	})
	return labels, err
}

// guardedStore commits nothing after a schema change of the main engine has outdated its SQL. A
// statement that a rename has sent to another table ran after that rename's commit, which has
// increased the Revision that the guard compares.
type guardedStore struct {
	apply.Store
	guard *definitionGuard
	// guardCtx outlasts the engine, whose end must not close the guard's connection.
	guardCtx context.Context
}

func (s guardedStore) Connect(ctx context.Context) (apply.Session, error) {
	session, err := s.Store.Connect(ctx)
	if err != nil {
		return nil, err
	}
	return guardedSession{session, s}, nil
}

type guardedSession struct {
	apply.Session
	store guardedStore
}

func (s guardedSession) Commit(ctx context.Context, decision apply.Decision, segments ...apply.SegmentID) error {
	if err := s.store.guard.check(s.store.guardCtx); err != nil {
		return err
	}
	return s.Session.Commit(ctx, decision, segments...)
}

// CommitInserts commits through the guard. An auxiliary store records neither a decision nor keys to undo.
func (s guardedSession) CommitInserts(ctx context.Context, inserts []apply.EarlyInsert) error {
	operations := make([]rowset.Operation, len(inserts))
	for index, insert := range inserts {
		operations[index] = rowset.Operation{Table: insert.Table, Kind: rowset.Insert, Rows: insert.Rows}
	}
	if err := s.Apply(ctx, operations); err != nil {
		return err
	}
	return s.Commit(ctx, apply.Decision{})
}
