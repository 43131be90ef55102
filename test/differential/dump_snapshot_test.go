package differential

import (
	"strings"
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func TestDumpChecksCoverTheDumpsSnapshot(t *testing.T) {
	t.Parallel()
	e := startEpisode(t, "", 0)
	e.execSince(14, dumpableSchemaSQL+"; CREATE INDEX by_id ON plain (id) WITH (fillfactor = 70); CREATE TABLE tuned (id int PRIMARY KEY) WITH (fillfactor = 50)")
	e.addRelay()
	e.addReplica()
	for _, step := range []struct{ change, expectedReason string }{
		{"SELECT", ""}, {"ALTER INDEX by_id SET (fillfactor = 60)", "storage parameters of index"},
		{"ALTER INDEX by_id RESET (fillfactor)", "storage parameters of index"}, {"DROP INDEX by_id", ""},
	} {
		e.execSince(14, step.change)
		e.waitForServers()
		if message := e.compareDumps("--table=plain"); !strings.Contains(message, step.expectedReason) || step.expectedReason == "" && message != "" {
			t.Errorf("after %s, pg_dump gave %q, expected %q", step.change, message, step.expectedReason)
		}
	}

	exporter := e.cluster.ConnectReplicaWithLongWait(t, 0)
	dumpBefore := func(change, table string) (output string, isSuccess bool) {
		pgtest.Exec(t, exporter, "BEGIN; SET LOCAL slipstream.max_staleness = 0")
		defer pgtest.Exec(t, exporter, "ROLLBACK")
		snapshotID := pgtest.QueryValue[string](t, exporter, "SELECT pg_export_snapshot()")
		e.execSince(14, change)
		return e.runDump(e.newReader(e.cluster.Replicas[0].DSN(), "postgres"), "--table="+table, "--snapshot="+snapshotID)
	}
	// Only a capture of the roles removes a dropped type from the described privileges. That is no change of the schema.
	e.execSince(14, "CREATE TYPE secret AS ENUM (); REVOKE USAGE ON TYPE secret FROM PUBLIC")
	e.waitForServers()
	e.execSince(14, "DROP TYPE secret")
	if message, isSuccess := dumpBefore("CREATE ROLE unrelated", "plain"); !isSuccess {
		t.Errorf("a dump beside a new role gave %q", message)
	}
	// The primary no longer reports the storage parameter that it has reset since the snapshot.
	message, isSuccess := dumpBefore("ALTER TABLE tuned RESET (fillfactor); COMMENT ON TABLE tuned IS 'Untuned'", "tuned")
	if isSuccess || !strings.Contains(message, "has changed since the dump's snapshot") {
		t.Errorf("a dump of an outdated snapshot gave %q", message)
	}

	// Another program's query that starts like that of pg_dump leaves the guards on.
	pgtest.Exec(t, exporter, "BEGIN")
	_, err := exporter.PgConn().Exec(t.Context(), "SELECT n.tableoid, n.oid, n.nspname, n.nspowner FROM pg_namespace n").ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	if _, err := exporter.Exec(t.Context(), "TABLE pg_db_role_setting"); pgtest.GetSQLState(err) != refusalSQLState {
		t.Errorf("a guarded catalog gave the error %v, expected a refusal", err)
	}
}
