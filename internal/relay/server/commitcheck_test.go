package server

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary/setup"
	"slipstream/internal/schema/capture"
	"slipstream/internal/schema/description"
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

// The catalogs after each case are those that TRUNCATE or VACUUM FULL alone would leave.
func TestCommitsBeforeTheLastWriterOfANewFileAreMarked(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, map[string]string{"autovacuum": "off"})
	conn := server.Open(t)
	pgtest.Exec(t, conn, "CREATE TABLE note (id serial PRIMARY KEY); CREATE UNLOGGED TABLE scratch (id int PRIMARY KEY)")
	testsupport.RequireNoError(t, setup.Setup(t.Context(), server.TCPDSN()))
	poller := newCatalogPoller(Config{PrimaryDSN: server.TCPDSN(), Logger: slog.New(slog.DiscardHandler)})
	defer poller.secretsSession.Close()
	checker := newCommitChecker(poller, filepath.Join(t.TempDir(), roleHashFileName))
	const (
		insert = "INSERT INTO note DEFAULT VALUES;"
		write  = "UPDATE pg_class SET relrowsecurity = true WHERE relname = 'note';"
		undo   = "UPDATE pg_class SET relrowsecurity = false WHERE relname = 'note';"
		// probe checks the commits since the previous one.
		probe = "probe"
	)
	for _, testCase := range []struct {
		// pgoutput shows the transactions that end with insert.
		transactions []string
		expected     string
	}{
		{[]string{"TRUNCATE note;" + insert, insert}, "none none"},
		{[]string{insert, "TRUNCATE scratch"}, "none"},
		{[]string{write + insert, insert, undo, "TRUNCATE note;" + insert, insert}, "mark none end none"},
		{[]string{"TRUNCATE note;" + write + insert, undo + "TRUNCATE note;" + insert}, "mark end"},
		{[]string{"TRUNCATE note;" + write + insert, undo, probe, insert, probe, insert}, "mark none end"},
		{[]string{write + insert, undo, "VACUUM FULL note", probe, insert, "TRUNCATE note;" + insert}, "mark mark end"},
	} {
		var results []string
		// The first TRUNCATE and a query that exceeds its timeout cause an audit.
		pgtest.WaitUntil(t, "a case causes no audit", func() bool {
			checker.startLog(t.Context())
			results = nil
			auditCount := poller.countCommits()
			var xids []uint32
			for _, sql := range append(testCase.transactions, probe) {
				switch {
				case sql == probe:
					for _, xid := range xids {
						results = append(results, checkFileMark(t, checker, xid))
					}
					xids = nil
				case strings.HasSuffix(sql, insert):
					pgtest.Exec(t, conn, "BEGIN;"+sql)
					xids = append(xids, pgtest.QueryValue[uint32](t, conn, "SELECT pg_current_xact_id()::xid"))
					pgtest.Exec(t, conn, "COMMIT")
				default:
					pgtest.Exec(t, conn, sql)
				}
			}
			return poller.countCommits() == auditCount
		})
		if actual := strings.Join(results, " "); actual != testCase.expected {
			t.Errorf("the commits of %q got %q, expected %q", testCase.transactions, actual, testCase.expected)
		}
	}
}

func TestFileCheckEndsAMarkOnlyIfItsCatalogIsKnown(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, map[string]string{"autovacuum": "off"})
	conn, writer := server.Open(t), server.Open(t)
	pgtest.Exec(t, conn, "CREATE TABLE note (id serial PRIMARY KEY)")
	testsupport.RequireNoError(t, setup.Setup(t.Context(), server.TCPDSN()))
	_, err := capture.ProbeCatalogs(t.Context(), conn)
	testsupport.RequireNoError(t, err)
	writeCheck := func() *capture.FileCheck {
		check, err := capture.WriteFileCheck(t.Context(), conn)
		testsupport.RequireNoError(t, err)
		return check
	}

	pgtest.Exec(t, writer, "UPDATE pg_class SET relrowsecurity = true WHERE relname = 'note'")
	if writeCheck() != nil {
		t.Error("a check has succeeded with another content of pg_class")
	}
	pgtest.Exec(t, writer, "UPDATE pg_class SET relrowsecurity = false WHERE relname = 'note'; TRUNCATE note")
	pgtest.Exec(t, writer, "BEGIN")
	invisibleXID := pgtest.QueryValue[uint32](t, writer, "SELECT pg_current_xact_id()::xid")
	check := writeCheck()
	if check == nil {
		t.Fatal("a check has failed with the probed content of pg_class")
	}
	pgtest.Exec(t, writer, "COMMIT")
	for _, followsInvisibleCommit := range []bool{false, true} {
		files := fileWriters{probes: []probedWriters{{xids: []uint32{1}}}, isMarked: true, isMarkCurrent: true, check: check}
		if followsInvisibleCommit && files.needsCheck(invisibleXID) {
			files.checkCommit(invisibleXID)
		}
		if hasEnded := files.needsCheck(check.XID) && files.checkCommit(check.XID) != nil; hasEnded == followsInvisibleCommit {
			t.Errorf("hasEnded is %t with followsInvisibleCommit %t", hasEnded, followsInvisibleCommit)
		}
	}

	// This deferred trigger writes the row between the two reads.
	pgtest.Exec(t, writer, `SET session_replication_role = replica;
		CREATE FUNCTION write_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE pg_class SET relname = relname WHERE relname = 'note'; RETURN NULL; END $$;
		CREATE CONSTRAINT TRIGGER write_row AFTER INSERT ON slipstream.schema_change INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION write_row();
		ALTER TABLE slipstream.schema_change ENABLE ALWAYS TRIGGER write_row`)
	_, err = capture.ProbeCatalogs(t.Context(), conn)
	if testsupport.RequireNoError(t, err); writeCheck() != nil {
		t.Error("a check has succeeded although the row of note was written during its commit")
	}
}

func checkFileMark(t *testing.T, checker *commitChecker, xid uint32) string {
	t.Helper()
	if !checker.NeedsCheck(xid) {
		return "none"
	}
	payload, err := checker.CheckCommit(t.Context(), xid)
	testsupport.RequireNoError(t, err)
	return map[string]string{"": "none", string(description.EncodeFileMark(xid)): "mark", string(description.EncodeFileMarkEnd()): "end"}[string(payload)]
}
