package scan

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/testsupport"
)

func TestRestrictedQuery(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	pgtest.Exec(t, server.Open(t), `CREATE ROLE tenant; CREATE ROLE administrator LOGIN IN ROLE tenant;
		REVOKE TEMPORARY ON DATABASE postgres FROM PUBLIC; GRANT CREATE ON DATABASE postgres TO administrator;
		CREATE SCHEMA app AUTHORIZATION tenant; CREATE TABLE app.privileged (id int);
		CREATE FUNCTION get_zero() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN ASSERT current_user <> 'administrator'; RETURN 0; END $$;
		CREATE TABLE app.item (id int); INSERT INTO app.item VALUES (1); CREATE INDEX ON app.item ((id + get_zero())); ALTER TABLE app.item OWNER TO tenant`)
	describeTable := func(t *testing.T, role, name string) (*Reader, *Table) {
		connect := func(ctx context.Context) (*pgx.Conn, error) { return pgx.Connect(ctx, server.TCPDSN()+"&user="+role) }
		snapshot, err := OpenStore(t.Context(), connect, func(export func(change.Position)) error { export(0); return nil })
		testsupport.RequireNoError(t, err)
		t.Cleanup(snapshot.Close)
		snapshot.isPrimary = true
		reader, err := snapshot.OpenReader(t.Context())
		testsupport.RequireNoError(t, err)
		t.Cleanup(reader.Close)
		table, err := reader.Describe(t.Context(), tablestate.Table{Schema: "app", Name: name, Columns: []string{"id"}}, DefaultRangeBytes)
		testsupport.RequireNoError(t, err)
		return reader, table
	}
	t.Run("needs no TEMPORARY", func(t *testing.T) {
		reader, table := describeTable(t, "administrator", "item")
		for selectList, expected := range map[string]string{"id + 1": "2\n", "": "\n", "NULL::int": "\\N\n"} {
			var output strings.Builder
			if err := reader.CopyRange(t.Context(), table, table.Ranges[0], selectList, false, &output); err != nil || output.String() != expected {
				t.Errorf("the select list %q gives %q and the error %v, expected %q", selectList, output.String(), err, expected)
			}
		}
	})
	t.Run("detects a name that resolves to another table", func(t *testing.T) {
		reader, table := describeTable(t, "postgres", "privileged")
		reader.mutex.Lock()
		defer reader.mutex.Unlock()
		if _, err := reader.prepareRestrictedQuery(t.Context(), table, "TABLE app.item"); !errors.Is(err, ErrTableChanged) {
			t.Errorf("got the error %v, expected ErrTableChanged", err)
		}
	})
}
