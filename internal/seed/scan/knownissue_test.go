package scan

import (
	"context"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/testsupport"
)

func TestKnownIssueStatisticsObjectOvertakesTheCheckForUserCode(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	superuser := server.Open(t)
	pgtest.Exec(t, superuser, `CREATE ROLE tenant; CREATE ROLE administrator LOGIN IN ROLE tenant; CREATE TABLE item (id int); ALTER TABLE item OWNER TO tenant;
		CREATE FUNCTION get_zero() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN ASSERT current_user <> 'administrator', 'ran as administrator'; RETURN 0; END $$;
		CREATE FUNCTION reject() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN IF session_user = 'administrator' THEN RAISE 'rejected'; END IF; END $$;
		CREATE EVENT TRIGGER reject ON ddl_command_start EXECUTE FUNCTION reject()`)
	connect := func(ctx context.Context) (*pgx.Conn, error) {
		return pgx.Connect(ctx, server.TCPDSN()+"&user=administrator")
	}
	snapshot, err := OpenStore(t.Context(), connect, func(export func(change.Position)) error { export(0); return nil })
	testsupport.RequireNoError(t, err)
	defer snapshot.Close()
	snapshot.isPrimary = true
	reader, err := snapshot.OpenReader(t.Context())
	testsupport.RequireNoError(t, err)
	defer reader.Close()
	table, err := reader.Describe(t.Context(), tablestate.Table{Schema: "public", Name: "item", Columns: []string{"id"}}, DefaultRangeBytes)
	testsupport.RequireNoError(t, err)

	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	// The join with a catalog takes a new lock, at which the session learns of the statistics object.
	query, err := reader.prepareRestrictedQuery(t.Context(), table, "SELECT id FROM pg_catalog.pg_ts_template, public.item")
	testsupport.RequireNoError(t, err)
	pgtest.Exec(t, superuser, "CREATE STATISTICS late ON (id + get_zero()) FROM item")
	_, err = reader.conn.Exec(t.Context(), query)
	testsupport.ExpectKnownIssue(t, "An owner's code can run as Slipstream's role if that may run no DDL", "ran as administrator", err)
}
