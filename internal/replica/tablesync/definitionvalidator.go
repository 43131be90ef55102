package tablesync

import (
	"context"
	"errors"
	"maps"
	"reflect"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/schema"
	"slipstream/internal/schema/tablestate"
)

// definitionValidator detects that the engine has changed what the names in a copy's SQL, or the enum
// labels in its rows, stand for.
type definitionValidator struct {
	// mutex serializes the checks of sessions that commit at the same time.
	mutex      sync.Mutex
	conn       *pgx.Conn
	tables     []tablestate.Table
	enumLabels map[uint32]string
	// checkHistory, if set, is a further check.
	checkHistory func() error
}

// newDefinitionGuard guards those of noted whose definition has not changed since they were loaded.
func newDefinitionGuard(ctx context.Context, conn *pgx.Conn, noted []tablestate.Table) (guard *definitionValidator, err error) {
	guard = &definitionValidator{conn: conn, tables: noted}
	if guard.enumLabels, err = readEnumLabels(ctx, conn); err != nil {
		return nil, err
	}
	guard.tables, err = guard.listUnchangedTables(ctx)
	return guard, err
}

// acceptRevisions guards the tables' present definitions if they have had only compatible changes, and returns those with earlier layouts.
func (g *definitionValidator) acceptRevisions(ctx context.Context) (map[change.TableID]schema.RevisedTable, error) {
	revisedTables := map[change.TableID]schema.RevisedTable{}
	for index, noted := range g.tables {
		revised, err := schema.LoadRevisedTable(ctx, g.conn, noted)
		if errors.Is(err, tablestate.ErrOutdatedCopy) {
			return nil, errCopyOutdated
		} else if err != nil {
			return nil, err
		}
		if g.tables[index] = revised.Table; len(revised.EarlierLayouts) > 0 {
			revisedTables[noted.ID] = revised
		}
	}
	return revisedTables, nil
}

func (g *definitionValidator) listTableIDs() (ids []change.TableID) {
	for _, table := range g.tables {
		ids = append(ids, table.ID)
	}
	return ids
}

func (g *definitionValidator) listUnchangedTables(ctx context.Context) ([]tablestate.Table, error) {
	noted := make(map[change.TableID]tablestate.Table, len(g.tables))
	for _, table := range g.tables {
		noted[table.ID] = table
	}
	present, err := tablestate.LoadTablesByID(ctx, g.conn, slices.Collect(maps.Keys(noted)))
	return slices.DeleteFunc(present, func(table tablestate.Table) bool { return !reflect.DeepEqual(noted[table.ID], table) }), err
}

// check returns errCopyOutdated if a definition has changed.
func (g *definitionValidator) check(ctx context.Context) error {
	if g.checkHistory != nil {
		if err := g.checkHistory(); err != nil {
			return err
		}
	}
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
