package server

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary/setup"
	"slipstream/internal/testsupport"
)

func TestCommitIsCheckedOnlyOnceItIsVisible(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, map[string]string{"synchronous_standby_names": "absent", "synchronous_commit": "local", "autovacuum": "off"})
	conn, writer := server.Open(t), server.Open(t)
	pgtest.Exec(t, conn, `CREATE TABLE note (id serial PRIMARY KEY); CREATE TYPE mood AS ENUM ('sad');
		CREATE ROLE team; CREATE ROLE app IN ROLE team; GRANT SELECT, UPDATE ON note TO team`)
	testsupport.RequireNoError(t, setup.Setup(t.Context(), server.TCPDSN()))
	poller := newCatalogPoller(Config{PrimaryDSN: server.TCPDSN(), Logger: slog.New(slog.DiscardHandler)})
	defer poller.secretsSession.Close()
	checker := newCommitChecker(poller, filepath.Join(t.TempDir(), roleHashFileName))
	const disableTriggersSQL = "SELECT set_config(name, 'off', true) FROM pg_settings WHERE name = 'event_triggers';"
	for sql, expected := range map[string]bool{
		"SELECT": false, "TRUNCATE note": false, "ANALYZE note": false, "SELECT lo_from_bytea(0, 'a')": false,
		disableTriggersSQL + "ALTER TABLE note ALTER id TYPE int USING -id": true, disableTriggersSQL + "REVOKE SELECT ON note FROM team": true,
		"UPDATE pg_class SET relrowsecurity = true WHERE relname = 'note'": true, "UPDATE pg_enum SET enumlabel = 'glad'": true,
		"REVOKE team FROM app": true,
	} {
		// A query that exceeds its timeout causes a mark, so an unexpected mark is tried again.
		pgtest.WaitUntil(t, "only a catalog write is marked, after "+sql, func() bool {
			checker.startLog(t.Context())
			pgtest.Exec(t, writer, "BEGIN; SET LOCAL synchronous_commit = on;"+sql+"; INSERT INTO note DEFAULT VALUES")
			xid := pgtest.QueryValue[uint32](t, writer, "SELECT pg_current_xact_id()::xid")
			commit := writer.PgConn().Exec(t.Context(), "COMMIT")
			const waitingSQL = " FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
			pgtest.WaitUntil(t, "the commit waits for the standby", func() bool {
				return pgtest.QueryValue[int](t, conn, "SELECT count(*)"+waitingSQL) == 1
			})
			ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
			defer cancel()
			if mark, err := checker.CheckCommit(ctx, xid); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("%s: the check of the invisible commit returned %q and %v, expected a timeout", sql, mark, err)
			}
			pgtest.Exec(t, conn, "SELECT pg_cancel_backend(pid)"+waitingSQL)
			testsupport.RequireNoError(t, commit.Close())
			mark, err := checker.CheckCommit(t.Context(), xid)
			if err != nil || expected && mark == nil {
				t.Fatalf("%s: the check returned %q and %v, expected a mark", sql, mark, err)
			}
			return (mark != nil) == expected
		})
	}
}

// The row commits under a revocation. Both transactions leave the catalogs that TRUNCATE alone would leave.
func TestTruncateHidesAnUndoneWriteToItsTable(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, map[string]string{"autovacuum": "off"})
	conn := server.Open(t)
	pgtest.Exec(t, conn, "CREATE TABLE note (id serial PRIMARY KEY)")
	testsupport.RequireNoError(t, setup.Setup(t.Context(), server.TCPDSN()))
	poller := newCatalogPoller(Config{PrimaryDSN: server.TCPDSN(), Logger: slog.New(slog.DiscardHandler)})
	defer poller.secretsSession.Close()
	checker := newCommitChecker(poller, filepath.Join(t.TempDir(), roleHashFileName))
	var checkErr error
	for attempt := 0; attempt < 10 && checkErr == nil; attempt++ { // The first TRUNCATE and a query that exceeds its timeout cause a mark.
		checker.startLog(t.Context())
		pgtest.Exec(t, conn, "BEGIN; UPDATE pg_class SET relrowsecurity = true WHERE relname = 'note'; INSERT INTO note DEFAULT VALUES")
		xid := pgtest.QueryValue[uint32](t, conn, "SELECT pg_current_xact_id()::xid")
		pgtest.Exec(t, conn, "COMMIT; UPDATE pg_class SET relrowsecurity = false WHERE relname = 'note'; TRUNCATE note")
		mark, err := checker.CheckCommit(t.Context(), xid)
		if testsupport.RequireNoError(t, err); mark == nil {
			checkErr = errors.New("the commit has no mark")
		}
	}
	testsupport.ExpectKnownIssue(t, "An undone catalog write beside a TRUNCATE on pgoutput", "no mark", checkErr)
}
