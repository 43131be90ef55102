package schema

import (
	"errors"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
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

func TestKnownIssueRowsPrecedeTheAuditOnPgoutput(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Source: "pgoutput", Fixture: payrollFixture})
	blocker := c.ConnectPrimary(t)
	var err error
	// The relay can suspect a role change at a commit, which then stays invisible.
	for attempt := 0; attempt < 10 && err == nil; attempt++ {
		c.ExecPrimary(t, "UPDATE pg_class SET relacl = '{payroll=r/postgres}' WHERE relname = 'salary'; DELETE FROM salary WHERE id = 1")
		c.WaitUntilCaughtUp(t)
		suspectedCount := c.GetRelayStatus(t, 0).UndescribedCommits
		pgtest.Exec(t, blocker, "BEGIN; SELECT FROM slipstream.capture_state FOR UPDATE") // It delays the audit.
		c.ExecPrimary(t, "UPDATE pg_class SET relacl = NULL WHERE relname = 'salary'; INSERT INTO salary VALUES (1)")
		pgtest.WaitUntil(t, "the commit is visible or suspected", func() bool {
			if queryAsAlice(t, c.Replicas[0].DSN(), acceptStale, countSalaries) == "2" {
				err = errors.New("alice has read 2 rows")
			}
			return err != nil || c.GetRelayStatus(t, 0).UndescribedCommits > suspectedCount
		})
		pgtest.Exec(t, blocker, "ROLLBACK")
	}
	testsupport.ExpectKnownIssue(t, "On pgoutput, rows can precede a catalog change that fired no event trigger", "read 2 rows", err)
}
