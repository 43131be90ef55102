package server

import (
	"log/slog"
	"path/filepath"
	"strings"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary/setup"
	"slipstream/internal/schema/capture"
	"slipstream/internal/testsupport"
)

func TestCatalogWriteThatAwaitsAStandbyIsMarked(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, map[string]string{"synchronous_standby_names": "absent", "synchronous_commit": "local", "autovacuum": "off"})
	conn, writer := server.Open(t), server.Open(t)
	pgtest.Exec(t, conn, "CREATE TABLE note (id serial PRIMARY KEY); CREATE TYPE mood AS ENUM ('sad')")
	testsupport.RequireNoError(t, setup.Setup(t.Context(), server.TCPDSN()))
	poller := newCatalogPoller(Config{PrimaryDSN: server.TCPDSN(), Logger: slog.New(slog.DiscardHandler)})
	defer poller.secretsSession.Close()
	const conversionSQL = "ALTER TABLE note ALTER id TYPE int USING -id"
	const disableTriggersSQL = "SELECT set_config(name, 'off', true) FROM pg_settings WHERE name = 'event_triggers';"
	for sql, expected := range map[string]bool{
		conversionSQL: false, disableTriggersSQL + conversionSQL: server.Installation().MajorVersion >= 17,
		"SELECT": false, "TRUNCATE note": false, "ANALYZE note": false, "SELECT lo_from_bytea(0, 'a')": false, "CREATE TEMP TABLE scratch () ON COMMIT DROP": false,
		"UPDATE pg_class SET relacl = NULL WHERE relname = 'note'": true, "UPDATE pg_enum SET enumlabel = 'glad'": true,
	} {
		pgtest.Exec(t, writer, "BEGIN; SET LOCAL synchronous_commit = on;"+sql+"; INSERT INTO note DEFAULT VALUES")
		xid := pgtest.QueryValue[uint32](t, writer, "SELECT pg_current_xact_id()::xid")
		commit := writer.PgConn().Exec(t.Context(), "COMMIT")
		pgtest.WaitUntil(t, "the commit waits for the standby", func() bool {
			return pgtest.QueryValue[bool](t, conn, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep')")
		})
		// A query that exceeds its timeout causes a mark, so an unexpected mark is tried again.
		pgtest.WaitUntil(t, "only a catalog write is marked, after "+sql, func() bool {
			checker := newRoleChecker(poller, filepath.Join(t.TempDir(), roleHashFileName))
			checker.startLog(t.Context())
			isMarked := checker.CheckCommit(t.Context(), xid) != nil
			if expected && !isMarked {
				t.Fatalf("%s: the commit was not marked", sql)
			}
			return isMarked == expected
		})
		if expected {
			err := poller.captureCommits(t.Context(), conn, capture.ScopeObjects, nil)
			if err == nil || !strings.Contains(err.Error(), "waits for a synchronous standby") {
				t.Errorf("%s: the capture returned %v, expected a failure until the commit is visible", sql, err)
			}
		}
		pgtest.Exec(t, conn, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
		testsupport.RequireNoError(t, commit.Close())
	}
}
