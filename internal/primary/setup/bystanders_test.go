package setup

import (
	"fmt"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/capture"
	"slipstream/internal/testsupport"
)

func TestTeardownAndRepairJoinNoLockQueueBehindADump(t *testing.T) {
	f := newIdentityFixture(t, "")
	dump := f.server.Open(t)
	tables := pgtest.QueryValue[string](t, f.conn, "SELECT string_agg('slipstream.' || tablename, ', ') FROM pg_tables WHERE schemaname = 'slipstream'")
	pgtest.Exec(t, dump, "BEGIN; LOCK "+tables+" IN ACCESS SHARE MODE")
	// A wait in the queue ends with "canceling statement due to lock timeout".
	if _, err := Teardown(t.Context(), f.server.TCPDSN()); !strings.Contains(fmt.Sprint(err), "nothing was removed: ERROR: a dump has locked") {
		t.Errorf("Teardown returned %v, expected it to name the dump", err)
	}
	pgtest.Exec(t, f.conn, "ALTER FUNCTION slipstream.hash_text VOLATILE")
	if _, err := f.server.Open(t).Exec(t.Context(), SetupSQL()); !strings.Contains(fmt.Sprint(err), "a dump has locked") {
		t.Errorf("the repair returned %v, expected it to name the dump", err)
	}
	pgtest.Exec(t, dump, "COMMIT")
	_, err := Teardown(t.Context(), f.server.TCPDSN())
	testsupport.RequireNoError(t, err)
}

func TestGrantSucceedsBesideTeardown(t *testing.T) {
	f := newIdentityFixture(t, "DO $$ BEGIN FOR n IN 1..40 LOOP EXECUTE format('CREATE TABLE event_%s (id int)', n); END LOOP; END $$")
	var isFinished atomic.Bool
	var group errgroup.Group
	granter := f.server.Open(t)
	group.Go(func() (err error) {
		for err == nil && !isFinished.Load() {
			_, err = granter.Exec(t.Context(), "GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC")
		}
		return err
	})
	_, err := Teardown(t.Context(), f.server.TCPDSN())
	isFinished.Store(true)
	testsupport.RequireNoError(t, group.Wait())
	if strings.Contains(fmt.Sprint(err), "run teardown again") { // On a slow machine, a GRANT can outlast all attempts.
		_, err = Teardown(t.Context(), f.server.TCPDSN())
	}
	testsupport.RequireNoError(t, err)
	if count := pgtest.QueryValue[int](t, f.conn, "SELECT (SELECT count(*) FROM pg_class WHERE relreplident = 'f') + (SELECT count(*) FROM pg_event_trigger)"); count != 0 {
		t.Errorf("%d identities and event triggers remain, expected none", count)
	}
}

func TestKnownIssueGrantFailsBesideRepeatedTeardown(t *testing.T) {
	f := newIdentityFixture(t, "CREATE TABLE t (a int)")
	teardown, granter := f.server.Open(t), f.server.Open(t)
	pgtest.Exec(t, teardown, capture.DeactivateSQL())
	pgtest.Exec(t, teardown, "BEGIN")
	testsupport.RequireNoError(t, capture.ResetReplicaIdentity(t.Context(), teardown, pgtest.QueryValue[uint32](t, f.conn, "SELECT 't'::regclass::oid")))
	var group errgroup.Group
	group.Go(func() error {
		_, err := granter.Exec(t.Context(), "GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC")
		return err
	})
	pgtest.WaitUntil(t, "the GRANT waits", func() bool {
		return pgtest.QueryValue[bool](t, f.conn, "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted)")
	})
	pgtest.Exec(t, teardown, "COMMIT")
	testsupport.ExpectKnownIssue(t, "A few statements fail on the primary", "tuple concurrently updated", group.Wait())
}

func TestKnownIssueOwnObjectsReachPublicationsAndDumps(t *testing.T) {
	f := newIdentityFixture(t, "")
	const issue = "Publications and dumps include Slipstream's objects"
	pgtest.Exec(t, f.conn, "CREATE PUBLICATION everything FOR ALL TABLES")
	var err error
	if tables := pgtest.QueryValue[[]string](t, f.conn, "SELECT ARRAY(SELECT tablename::text FROM pg_publication_tables WHERE pubname = 'everything')"); len(tables) > 0 {
		err = fmt.Errorf("a subscriber needs the tables %v", tables)
	}
	testsupport.ExpectKnownIssue(t, issue, "heartbeat", err)

	pgtest.Exec(t, f.conn, "CREATE DATABASE other")
	dump, err := exec.CommandContext(t.Context(), f.server.Installation().GetProgramPath("pg_dump"), "--exclude-schema=slipstream", f.server.TCPDSN()).Output()
	testsupport.RequireNoError(t, err)
	restore := exec.CommandContext(t.Context(), f.server.Installation().GetProgramPath("psql"), "-Xq", "--set=ON_ERROR_STOP=1", f.server.TCPDSN()+"&dbname=other")
	restore.Stdin = strings.NewReader(string(dump))
	output, err := restore.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, output)
	}
	testsupport.ExpectKnownIssue(t, issue, `schema "slipstream" does not exist`, err)
}
