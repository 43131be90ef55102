package schema

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/testsupport"
)

// The tests share their installation of PostgreSQL, so a view in place of pg_config names a directory of zones that no session loads.
func TestUnsentRowsNeedSessionsThatFollowTheLibraryUpdate(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, nil)
	writer := server.Open(t)
	directory := pgtest.QueryValue[string](t, writer, "SELECT current_setting('data_directory') || '/pg_snapshots'")
	replaceZone := func(conn *pgx.Conn, name string) {
		pgtest.Exec(t, conn, fmt.Sprintf("COPY (SELECT) TO '%s/%s'; SELECT pg_sleep_until((pg_stat_file('%[1]s/%[2]s')).change + interval '1 s')", directory, name))
	}
	pgtest.Exec(t, writer, fmt.Sprintf(`CREATE SCHEMA slipstream; CREATE TABLE slipstream.progress AS SELECT pg_lsn '0/1' AS position, 1::bigint AS commit_time;
		CREATE VIEW slipstream.pg_config AS SELECT 'CONFIGURE' AS name, $$'--with-system-tzdata=%s'$$ AS setting;
		CREATE ROLE unprivileged LOGIN; GRANT ALL ON SCHEMA slipstream TO unprivileged; GRANT ALL ON slipstream.pg_config TO unprivileged`, directory))
	replaceZone(writer, "Portugal")
	replaceZone(writer, "Singapore")
	role := "NONE"
	comparer := NewRowComparer(func(ctx context.Context) (*pgx.Conn, error) {
		conn := server.Open(t)
		_, err := conn.Exec(ctx, "SET search_path = slipstream, pg_catalog; SET application_name = slipstream; SET ROLE "+role)
		return conn, err
	})
	store := server.Open(t)
	pgtest.Exec(t, store, "SET application_name = slipstream")
	check := func() error {
		return comparer.CompareUnsentRows(t.Context(), store, &tablestate.RowCheck{DigestSQL: "timezone('Portugal', moment)"}, nil)
	}
	checkResult := func(description string, expected error) {
		t.Helper()
		if err := check(); !errors.Is(err, expected) {
			t.Fatalf("%s: the result is %v, expected %v", description, err, expected)
		}
	}
	checkResult("beside an older writer", errUpdatedLibrary)
	pgtest.Exec(t, store, "SELECT pg_terminate_backend($1, 60000)", writer.PgConn().PID())
	checkResult("before the end of that writer is applied", errEarlierRows)
	pgtest.Exec(t, store, "UPDATE slipstream.progress SET position = pg_current_wal_insert_lsn()")
	checkResult("afterwards", nil)
	replaceZone(store, "Singapore")
	checkResult("after the update of another zone", nil)
	replaceZone(store, "Portugal")
	checkResult("in a session that precedes the update", errUpdatedLibrary)

	role = "unprivileged"
	pgtest.Exec(t, store, "SELECT pg_terminate_backend($1, 60000)", comparer.primary.PgConn().PID())
	if err := check(); !pgclient.IsDefinitionFailure(err) {
		t.Errorf("without privileges the result is %v, expected a failure of the table", err)
	}
	pgtest.Exec(t, store, `GRANT pg_read_server_files, pg_read_all_stats TO unprivileged;
		GRANT EXECUTE ON FUNCTION pg_stat_file(text, boolean), pg_ls_dir(text, boolean, boolean) TO unprivileged;
		UPDATE slipstream.progress SET position = 'FFFF/0'`)
	checkResult("with the documented privileges", nil)
}

// A prepared transaction keeps the values of the files that its session had, also after a restart.
func TestUnsentRowsFollowATransactionThatWasPreparedBeforeARestart(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, nil)
	conn := server.Open(t)
	directory := pgtest.QueryValue[string](t, conn, "SELECT current_setting('data_directory') || '/pg_commit_ts'")
	pgtest.Exec(t, conn, fmt.Sprintf(`CREATE SCHEMA slipstream; CREATE TABLE slipstream.progress AS SELECT pg_lsn '0/1' AS position, 1::bigint AS commit_time;
		CREATE VIEW slipstream.pg_config AS SELECT 'CONFIGURE' AS name, $$'--with-system-tzdata=%s'$$ AS setting`, directory))
	pgtest.Exec(t, conn, "BEGIN; CREATE TABLE event (); PREPARE TRANSACTION 'early'")
	pgtest.Exec(t, conn, fmt.Sprintf("COPY (SELECT) TO '%s/Portugal'; SELECT pg_sleep_until((pg_stat_file('%[1]s/Portugal')).change + interval '1 s')", directory))
	restart := func(settings map[string]string) {
		testsupport.RequireNoError(t, errors.Join(server.OverrideSettings(settings), server.Start(t.Context())))
		conn = server.Open(t)
		// The store has a commit that follows the restart.
		pgtest.Exec(t, conn, `UPDATE slipstream.progress SET position = pg_current_wal_insert_lsn(),
			commit_time = extract(epoch FROM now() - '2000-01-01 UTC') * 1e6`)
	}
	checkFirstRow := func(description string, expected error) {
		t.Helper()
		comparer := NewRowComparer(func(ctx context.Context) (*pgx.Conn, error) {
			primary := server.Open(t)
			_, err := primary.Exec(ctx, "SET search_path = slipstream, pg_catalog")
			return primary, err
		})
		if err := comparer.CompareUnsentRows(t.Context(), conn, &tablestate.RowCheck{DigestSQL: "timezone('Portugal', moment)"}, nil); !errors.Is(err, expected) {
			t.Errorf("%s: the result is %v, expected %v", description, err, expected)
		}
	}
	restart(nil)
	checkFirstRow("while the transaction is prepared", errUpdatedLibrary)
	pgtest.Exec(t, conn, "COMMIT PREPARED 'early'")
	checkFirstRow("before its commit is applied", errEarlierRows)
	restart(map[string]string{"max_prepared_transactions": "0"})
	checkFirstRow("on a primary without prepared transactions", nil)
}
