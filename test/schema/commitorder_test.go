package schema

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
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
