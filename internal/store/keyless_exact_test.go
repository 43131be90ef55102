package store

import (
	"context"
	"errors"
	"sync"
	"testing"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/tablestate"
)

// newKeylessDelete creates the table public.keyless with rowCount rows of storedValue, and returns a delete of as many with deletedValue.
func (f lookupFixture) newKeylessDelete(storedValue string, deletedValue []byte, rowCount int) []rowset.Operation {
	pgtest.Exec(f.t, f.conn, "DROP TABLE IF EXISTS keyless; CREATE TABLE keyless AS SELECT "+storedValue+" AS value WITH NO DATA")
	_, err := f.conn.Exec(f.t.Context(), "INSERT INTO keyless SELECT "+storedValue+" FROM generate_series(1, $1)", rowCount)
	f.require(err)
	catalog, described := rowset.Catalog{}, tablestate.Table{
		ID: 1, StoreOID: pgtest.QueryValue[uint32](f.t, f.conn, "SELECT to_regclass('keyless')::oid"), Schema: "public", Name: "keyless", Columns: []string{"value"},
	}
	f.require(f.writer.defineTables(f.t.Context(), []tablestate.Table{described}, filledRowIndex, catalog))
	row := rowset.Row{Values: change.Tuple{}.AppendData(deletedValue), Count: rowCount}
	return []rowset.Operation{{Table: catalog[1], Kind: rowset.Delete, Rows: []rowset.Row{row}}}
}

// A worker that runs ahead of a commit, or follows a segment, does not see the row that it has to delete.
func TestKeylessDeleteTakesNoRowWithEqualText(t *testing.T) {
	f := newLookupFixture(t)
	for storedValue, deletedValue := range map[string][]byte{
		"'<a/>'::xml":            []byte(`<?xml version="1.0"?><a/>`),
		"'(a & b) & c'::tsquery": pgtest.QueryValue[[]byte](t, f.conn, "SELECT tsquerysend('a & (b & c)')"),
	} {
		err := f.writer.Apply(t.Context(), f.newKeylessDelete(storedValue, deletedValue, 1))
		if !errors.Is(err, rowset.ErrMismatch) {
			t.Errorf("the delete of another value than %s returned %v, expected %v", storedValue, err, rowset.ErrMismatch)
		}
		f.require(f.writer.RollBack(t.Context()))
	}
}

// A rollback leaves xmax set, and a vacuum can clear it between two scans of one statement.
func TestKeylessDeleteFindsRowsWhoseXmaxIsCleared(t *testing.T) {
	f := newLookupFixture(t)
	operations := f.newKeylessDelete("1", []byte{0, 0, 0, 1}, 20_000)
	ctx, cancel := context.WithCancel(t.Context())
	var vacuums sync.WaitGroup
	defer vacuums.Wait()
	defer cancel()
	vacuums.Go(func() {
		for ctx.Err() == nil {
			if _, err := f.conn.Exec(t.Context(), "VACUUM FREEZE keyless"); err != nil {
				t.Error(err)
				return
			}
		}
	})
	for range 30 {
		f.writer.beginRowWork()
		f.writer.addArrayStatement(&operations[0], byKey, nil)
		f.require(f.writer.pipeline.runStatements())
		f.require(f.writer.RollBack(t.Context()))
	}
}
