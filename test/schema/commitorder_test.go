package schema

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/notify"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary/setup"
)

const (
	acceptStale   = "SET slipstream.max_staleness = 'off'"
	countSalaries = "SELECT count(*) FROM salary"
)

func TestCommitAfterADisabledEventTriggerStaysInvisible(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Source: "pgoutput", Fixture: payrollFixture})
	c.ExecPrimary(t, "UPDATE salary SET id = 0") // The relay can suspect a role change at the first commit.
	c.WaitUntilCaughtUp(t)
	c.ExecPrimary(t, `DO $$ BEGIN EXECUTE (SELECT string_agg(format('ALTER EVENT TRIGGER %I DISABLE', evtname), ';') FROM pg_event_trigger); END $$;
		REVOKE ALL ON salary FROM payroll; INSERT INTO salary VALUES (1)`)
	pgtest.WaitUntil(t, "the replica denies the read", func() bool {
		result := queryAsAlice(t, c.Replicas[0].DSN(), acceptStale, countSalaries)
		if result == "2" {
			t.Fatal("alice has read the row that committed with her revocation")
		}
		return result == "SQLSTATE 42501"
	})
}

func TestRowsFollowTheAuditOnPgoutput(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Source: "pgoutput", Fixture: payrollFixture})
	blocker := c.ConnectPrimary(t)
	waitForAudits := func() {
		c.WaitUntilCaughtUp(t) // The relay has marked the earlier commits, so its next heartbeat follows their audit.
		c.WaitUntilCaughtUp(t)
	}
	for range 3 {
		waitForAudits()
		c.ExecPrimary(t, "GRANT SELECT ON salary TO payroll; DELETE FROM salary WHERE id = 1")
		waitForAudits()
		suspectedCount := c.GetRelayStatus(t, 0).UndescribedCommits
		pgtest.Exec(t, blocker, "BEGIN; SELECT FROM slipstream.capture_state FOR UPDATE") // It delays the audit.
		c.ExecPrimary(t, "UPDATE pg_class SET relacl = NULL WHERE relname = 'salary'; INSERT INTO salary VALUES (1)")
		readSalaries := func() string {
			result := queryAsAlice(t, c.Replicas[0].DSN(), acceptStale, countSalaries)
			if result == "2" {
				t.Fatal("alice has read the row that committed with her revocation")
			}
			return result
		}
		pgtest.WaitUntil(t, "the relay suspects the commit", func() bool {
			readSalaries()
			return c.GetRelayStatus(t, 0).UndescribedCommits > suspectedCount
		})
		pgtest.Exec(t, blocker, "ROLLBACK")
		pgtest.WaitUntil(t, "the replica denies the read", func() bool { return readSalaries() == "SQLSTATE 42501" })
	}
}

// checkNoLeak reads the salaries until the replica denies that, and fails if it has shown the row that alice must never see.
func checkNoLeak(t *testing.T, c *clustertest.Cluster, sql string) {
	t.Helper()
	pgtest.WaitUntil(t, "the replica denies the read", func() bool {
		result := queryAsAlice(t, c.Replicas[0].DSN(), acceptStale, sql)
		if result == "2" {
			t.Fatal("alice has read the row that committed with her revocation")
		}
		return result == "SQLSTATE 42501"
	})
}

// repeatOnPrimary commits a statement after each interval, until the returned function is called.
func repeatOnPrimary(t *testing.T, c *clustertest.Cluster, interval time.Duration, formatSQL func(iteration int) string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	conn := c.ConnectPrimary(t)
	var loop sync.WaitGroup
	loop.Go(func() {
		for iteration := 0; notify.Sleep(ctx, interval); iteration++ {
			if _, err := conn.Exec(t.Context(), formatSQL(iteration)); err != nil {
				t.Error(err)
				return
			}
		}
	})
	return func() {
		cancel()
		loop.Wait()
	}
}

func TestReplicaPublishesDuringDDLThatOutpacesTheAudits(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Source: "pgoutput", Fixture: payrollFixture})
	// Each capture then takes as long as in a large schema.
	const captureSQL = "IF scope = 'access' THEN"
	before, after, isFound := strings.Cut(setup.SetupSQL(), captureSQL)
	if !isFound {
		t.Fatalf("the script of set-up lacks %q", captureSQL)
	}
	c.ExecPrimary(t, before+"PERFORM pg_sleep(0.25);"+captureSQL+after)
	defer repeatOnPrimary(t, c, 80*time.Millisecond, func(iteration int) string { return fmt.Sprintf("COMMENT ON TABLE salary IS '%d'", iteration) })()
	markCount := c.GetRelayStatus(t, 0).UndescribedCommits
	pgtest.WaitUntil(t, "the series has begun", func() bool { return c.GetRelayStatus(t, 0).UndescribedCommits > markCount+2 })
	for range 2 {
		c.WaitUntilCaughtUp(t)
	}
}

func TestMembershipAwaitsTheAuditOfItsTransaction(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Source: "pgoutput", Fixture: payrollFixture + `
		REVOKE payroll FROM alice; CREATE ROLE accounting; ALTER TABLE salary OWNER TO accounting`})
	const auditSQL = "SELECT pg_current_snapshot(), slipstream.add_unreported_relations("
	before, after, isFound := strings.Cut(setup.SetupSQL(), auditSQL)
	if !isFound {
		t.Fatalf("the script of set-up lacks %q", auditSQL)
	}
	// Audits do not end while the revocation is in effect.
	c.ExecPrimary(t, before+`WHILE (SELECT relacl IS NULL FROM pg_class WHERE relname = 'salary') LOOP PERFORM pg_sleep(0.05); END LOOP;`+auditSQL+after)
	c.WaitUntilCaughtUp(t)
	markCount := c.GetRelayStatus(t, 0).UndescribedCommits
	c.ExecPrimary(t, "UPDATE pg_class SET relacl = NULL WHERE relname = 'salary'; GRANT payroll TO alice")
	const isMemberSQL = "SELECT pg_has_role('alice', 'payroll', 'USAGE')"
	store := c.ConnectStore(t, 0)
	pgtest.WaitUntil(t, "the store has the membership", func() bool { return pgtest.QueryValue[bool](t, store, isMemberSQL) })
	if c.GetRelayStatus(t, 0).UndescribedCommits == markCount {
		t.Error("the capture of the membership has no mark")
	}
	if queryAsAlice(t, c.Replicas[0].DSN(), acceptStale, countSalaries) == "1" {
		t.Error("alice has read a table that she could never read on the primary")
	}
	c.ExecPrimary(t, "GRANT SELECT ON salary TO payroll; COMMIT; SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
	c.WaitUntilCaughtUp(t)
	if count := queryAsAlice(t, c.Replicas[0].DSN(), acceptStale, countSalaries); count != "1" {
		t.Errorf("alice has read %s after the grant, expected 1", count)
	}
}

func TestRowsFollowTheAuditBesideATruncateLoop(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Source: "pgoutput", Fixture: payrollFixture + "CREATE TABLE staging (id int PRIMARY KEY)"})
	defer repeatOnPrimary(t, c, 10*time.Millisecond, func(int) string { return "TRUNCATE staging; INSERT INTO staging VALUES (1)" })()
	for range 4 {
		c.ExecPrimary(t, "GRANT SELECT ON salary TO payroll; DELETE FROM salary WHERE id = 1")
		c.WaitUntilCaughtUp(t)
		c.ExecPrimary(t, "UPDATE pg_class SET relacl = NULL WHERE relname = 'salary'; INSERT INTO salary VALUES (1)")
		checkNoLeak(t, c, countSalaries)
	}
}

// pgoutput shows neither a subtransaction's ID nor VACUUM FULL, so no logged commit is the writer that a probe reports.
func TestReplicaPublishesBesideALoopOfUnloggedFileWriters(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Source: "pgoutput", Fixture: "CREATE TABLE staging (id int PRIMARY KEY)"})
	// Each probe then has a writer, however the machine schedules the loop.
	const probeSQL = "    RETURN concat_ws(' ', slipstream.probe_relation_rows()"
	before, after, isFound := strings.Cut(setup.SetupSQL(), probeSQL)
	if !isFound {
		t.Fatalf("the script of set-up lacks %q", probeSQL)
	}
	c.ExecPrimary(t, before+"PERFORM pg_sleep(0.1);"+probeSQL+after)
	defer repeatOnPrimary(t, c, 20*time.Millisecond, func(iteration int) string {
		return fmt.Sprintf("BEGIN; SAVEPOINT batch; TRUNCATE staging; INSERT INTO staging VALUES (%d); COMMIT", iteration)
	})()
	for range 3 {
		c.WaitUntilCaughtUp(t)
	}
}

func TestSchemaChangeWithoutRowsFollowsTheAudit(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Source: "pgoutput", Fixture: payrollFixture + `INSERT INTO salary VALUES (1);
		CREATE VIEW own_salary AS SELECT id FROM salary WHERE id = 0; GRANT SELECT ON own_salary TO payroll`})
	c.ExecPrimary(t, "UPDATE salary SET id = id") // The relay marks the first commit of a connection.
	c.WaitUntilCaughtUp(t)
	c.WaitUntilCaughtUp(t)
	blocker := c.ConnectPrimary(t)
	pgtest.Exec(t, blocker, "BEGIN; SELECT FROM slipstream.capture_state FOR UPDATE") // It delays the audit.
	markCount := c.GetRelayStatus(t, 0).UndescribedCommits
	c.ExecPrimary(t, `CREATE OR REPLACE VIEW own_salary AS SELECT id FROM salary;
		UPDATE pg_class SET relacl = NULL WHERE relname = 'own_salary'`)
	const countSQL = "SELECT count(*) FROM own_salary"
	pgtest.WaitUntil(t, "the relay marks the commit", func() bool {
		if queryAsAlice(t, c.Replicas[0].DSN(), acceptStale, countSQL) == "2" {
			t.Fatal("alice has read the view that committed with her revocation")
		}
		return c.GetRelayStatus(t, 0).UndescribedCommits > markCount
	})
	pgtest.Exec(t, blocker, "ROLLBACK")
	checkNoLeak(t, c, countSQL)
}
