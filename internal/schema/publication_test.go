package schema

import (
	"errors"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/capture"
	"slipstream/internal/schema/tablestate"
)

// skipGuardSQL lets a transaction alter the objects of set-up unnoticed, so that a later command fails to be captured.
const skipGuardSQL = "SET LOCAL slipstream.is_own_command = on;"

// A command on a cast does not lock the tables that use its type, so a relay can publish or unpublish them before it commits.
func TestEligibilityChangeOverlapsRelayPoll(t *testing.T) {
	t.Parallel()
	const createCast, dropCast = "CREATE CAST (e AS text) WITH INOUT AS IMPLICIT", "DROP CAST (e AS text)"
	p := startPair(t, "CREATE TYPE e AS ENUM ('a'); CREATE TABLE t (k e PRIMARY KEY); INSERT INTO t VALUES ('a')")
	user := p.primaryServer.Open(t)
	runAroundPoll := func(sql string) {
		pgtest.Exec(t, user, "BEGIN;"+sql)
		p.must(p.replay())
		pgtest.Exec(t, user, "COMMIT")
		p.must(p.replayLog())
	}
	checkReplicated := func() {
		t.Helper()
		p.must(p.replay())
		p.copyTables()
		if table := p.getTable("t"); table.State != tablestate.Ready {
			t.Fatalf("table t is %s (%s), expected %s", table.State, table.Reason, tablestate.Ready)
		}
		p.checkMatch()
	}

	p.exec(createCast)
	p.exec(dropCast)
	checkReplicated()

	p.exec(createCast)
	runAroundPoll(dropCast)
	checkReplicated()

	p.run(createCast)
	p.exec(dropCast)
	runAroundPoll(createCast)
	p.checkRefused("TABLE t", "makes = ambiguous")

	// Neither transaction sees that the other removes the second reason.
	p.run("CREATE CAST (e AS name) WITH INOUT AS IMPLICIT")
	pgtest.Exec(t, user, "BEGIN;"+dropCast)
	p.run("DROP CAST (e AS name)")
	pgtest.Exec(t, user, "COMMIT")
	checkReplicated()
}

func TestUserObjectsInSchemaSlipstreamAreKeptAndNotReplicated(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
	p.exec("ALTER TABLE t SET SCHEMA slipstream; ALTER TABLE slipstream.t DROP CONSTRAINT t_pkey; UPDATE slipstream.t SET id = 2")
	if err := p.replay(); !errors.Is(err, errSystemSchemaMove) {
		t.Errorf("replay: %v, expected errSystemSchemaMove", err)
	}
	p.exec("CREATE FUNCTION slipstream.f() RETURNS int RETURN 1; DROP TABLE slipstream.installation")
	p.exec(capture.InstallSQL())
	if sum := pgtest.QueryValue[int](t, p.primary, "SELECT id + slipstream.f() FROM slipstream.t"); sum != 3 {
		t.Errorf("the sum is %d after a repair, expected 3", sum)
	}
}
