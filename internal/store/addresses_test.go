package store

import (
	"errors"
	"fmt"
	"testing"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/migration"
	"slipstream/internal/schema/tablestate"
)

// newMigratedFixture returns a store that has the functions which statements with raw arrays call. The migration drops the schema public.
func newMigratedFixture(t *testing.T) *fixture {
	f := newFixture(t)
	pgtest.Exec(t, f.conn, "DROP TABLE item")
	f.require(migration.MigrateStore(t.Context(), f.conn))
	pgtest.Exec(t, f.conn, "CREATE SCHEMA IF NOT EXISTS public; CREATE TABLE item (part int)")
	return f
}

// defineAccountTable returns the definition of a table account (id PRIMARY KEY, value).
func (f *fixture) defineAccountTable(writer *session) *tableDefinition {
	described := tablestate.Table{
		StoreOID: pgtest.QueryValue[uint32](f.t, f.conn, "SELECT 'account'::regclass::oid"),
		Schema:   "public", Name: "account", Columns: []string{"id", "value"}, KeyColumns: []string{"id"},
	}
	columns, err := writer.loadColumns(f.t.Context(), []tablestate.Table{described})
	f.require(err)
	definition, err := newTableDefinition(described, columns[described.StoreOID])
	f.require(err)
	return definition
}

func TestUpdateByAddressSurvivesOutdatedAddresses(t *testing.T) {
	const rowCount = 5000 // The responses exceed the socket's buffer.
	f, ctx := newMigratedFixture(t), t.Context()
	pgtest.Exec(t, f.conn, fmt.Sprintf("CREATE TABLE account (id text PRIMARY KEY, value text); INSERT INTO account SELECT generate_series(1, %d), ''", rowCount))
	writer := f.writeParts(ctx, 1)[0]
	definition := f.defineAccountTable(writer)
	updateAll := func(round int) error {
		operation := rowset.Operation{Table: definition.newTable(1), Kind: rowset.Update, IsRecurring: true}
		for id := 1; id <= rowCount; id++ {
			key := change.Tuple{}.AppendData(fmt.Append(nil, id))
			operation.Rows = append(operation.Rows, rowset.Row{Key: key, Values: append(change.Tuple{}, key...).AppendData(fmt.Append(nil, id, round))})
		}
		if err := writer.Apply(ctx, []rowset.Operation{operation}); err != nil {
			return err
		}
		return writer.runCommand(ctx, "COMMIT")
	}
	for round, disturbance := range []string{
		"", "", "UPDATE account SET value = '' WHERE id LIKE '%3'", "VACUUM FULL account",
		// Other rows take the known addresses.
		"CREATE TEMP TABLE saved AS TABLE account; TRUNCATE account; INSERT INTO account SELECT * FROM saved ORDER BY md5(id)",
	} {
		pgtest.Exec(t, f.conn, disturbance)
		f.require(updateAll(round))
		if count := pgtest.QueryValue[int](t, f.conn, "SELECT count(*) FROM account WHERE value = id || ' ' || $1::int", round); count != rowCount {
			t.Fatalf("after %q, %d of %d rows have their new value", disturbance, count, rowCount)
		}
	}
	stored := pgtest.QueryValue[string](t, f.conn, "SELECT ctid::text FROM account WHERE id = '7'")
	if address := writer.store.addresses.getAddresses(1, []rowset.Row{{Key: change.Tuple{}.AppendData([]byte("7"))}})[0]; fmt.Sprintf("(%d,%d)", address>>16, uint16(address)) != stored {
		t.Errorf("cached address %#x; expected %s", address, stored)
	}
	pgtest.Exec(t, f.conn, "DELETE FROM account WHERE id = '7'")
	if err := updateAll(9); !errors.Is(err, rowset.ErrMismatch) {
		t.Errorf("update of a missing row: error = %v", err)
	}
}
