package apply

import (
	"fmt"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/crashpoint"
	"slipstream/internal/postgres/pgtest"
)

const (
	// A keyless table shows each row that is applied twice.
	resumedFixture = `CREATE TABLE events (id int, body text); ALTER TABLE events REPLICA IDENTITY FULL;
		INSERT INTO items SELECT id FROM generate_series(1, 1000) id`
	resumedBackfill = `BEGIN; ALTER TABLE events ADD size int; SAVEPOINT s; INSERT INTO events SELECT id FROM generate_series(1, 9000) id; ROLLBACK TO s;
		INSERT INTO events SELECT id, repeat('x', 100), 1 FROM generate_series(1, 100000) id; DELETE FROM events WHERE id % 1000 = 0; COMMIT`
	resumeMessage = "resuming a catch-up from the relay's log"
)

// resumesCatchUp returns a case in which the replica is killed at point, in the catch-up with a backfill.
func resumesCatchUp(name string, point crashpoint.Point, expectedMessage string) testCase {
	return testCase{name, resumedFixture, func(s *scenario) {
		messageCount := s.countLogLines(expectedMessage)
		s.requireNoError(s.cluster.Replicas[0].Stop())
		s.crashReplica(point, func() { s.exec(resumedBackfill, "INSERT INTO events VALUES (0); UPDATE items SET body = 'later'") })
		s.compareTables()
		pgtest.WaitUntil(s.T, "the log has the message "+expectedMessage, func() bool { return s.countLogLines(expectedMessage) > messageCount })
		if count := pgtest.QueryValue[int](s.T, s.cluster.ConnectStore(s.T, 0), "SELECT count(*) FROM slipstream.catch_up"); count != 0 {
			s.Errorf("slipstream.catch_up has %d rows; expected none", count)
		}
	}}
}

func TestCatchUpResumes(t *testing.T) {
	runCases(t, amcheckOptions, []testCase{
		resumesCatchUp("after_piece", crashpoint.AfterBacklogPiece, resumeMessage),
		resumesCatchUp("after_decision", crashpoint.AfterDecision, resumeMessage),
		resumesCatchUp("before_ready", crashpoint.BeforeTableReady, catchUpMessage),
		{"compatible_changes", resumedFixture, func(s *scenario) {
			s.requireNoError(s.cluster.Replicas[0].Stop())
			s.crashReplica(crashpoint.BeforeCatchUp, func() {
				s.exec("ALTER TABLE items ADD size int; INSERT INTO items SELECT id, 'x', 1 FROM generate_series(1001, 50000) id",
					"ALTER TABLE items RENAME size TO length; ALTER TABLE items ADD width int DEFAULT 7", "UPDATE items SET width = 8 WHERE id % 1000 = 0")
			})
		}},
		copiesInstead("other_changes", "slipstream.position()", "their digest is"),
		copiesInstead("trimmed_log", "'0/100'::pg_lsn", change.ErrGap.Error()),
	})
}

// copiesInstead returns a case in which a catch-up's record has another position than its commit. The log
// then lacks it or has other changes there, as it can after its retention or a change of the relay's source.
func copiesInstead(name, positionSQL, expectedMessage string) testCase {
	return testCase{name, resumedFixture, func(s *scenario) {
		s.mayCopyTables = true
		store := s.cluster.ConnectStore(s.T, 0)
		pgtest.Exec(s.T, store, fmt.Sprintf(`
			CREATE OR REPLACE FUNCTION slipstream.move_record() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.position = '%s'; RETURN NEW; END $$;
			CREATE OR REPLACE TRIGGER move_record BEFORE INSERT ON slipstream.catch_up FOR EACH ROW WHEN (NEW.selection IS NOT NULL) EXECUTE FUNCTION slipstream.move_record();
			ALTER TABLE slipstream.catch_up ENABLE ALWAYS TRIGGER move_record`, pgtest.QueryValue[string](s.T, store, "SELECT "+positionSQL+"::text")))
		s.requireNoError(s.cluster.Replicas[0].Stop())
		s.crashReplica(crashpoint.BeforeCatchUp, func() { s.exec(resumedBackfill) })
		if s.compareTables(); s.countLogLines(expectedMessage) != 1 {
			s.Errorf("the log has %q %d times; expected once", expectedMessage, s.countLogLines(expectedMessage))
		}
	}}
}

// resumesTransaction returns a case in which the replica is killed once it has saved a part of an open transaction, which then runs endSQL.
func resumesTransaction(name, endSQL string) testCase {
	return testCase{name, resumedFixture, func(s *scenario) {
		const message = "resumed an open transaction after a restart"
		messageCount := s.countLogLines(message)
		var continueTransaction func(string)
		s.requireNoError(s.cluster.Replicas[0].Stop())
		s.crashReplica(crashpoint.AfterManifest, func() {
			continueTransaction = s.begin("INSERT INTO events SELECT generate_series(1, 1000); SAVEPOINT s;" + updateItems(1, 1000, "first") + pad + pad + pad)
		})
		pgtest.WaitUntil(s.T, "the log has the message "+message, func() bool { return s.countLogLines(message) > messageCount })
		continueTransaction(endSQL)
		s.compareTables()
		store := s.cluster.ConnectStore(s.T, 0)
		pgtest.WaitUntil(s.T, "no prepared transaction remains", func() bool {
			return pgtest.QueryValue[int](s.T, store, "SELECT count(*) FROM pg_prepared_xacts") == 0
		})
	}}
}

func TestOpenTransactionResumes(t *testing.T) {
	runCases(t, clustertest.Options{ReplicaArguments: []string{"--segment-rows=5000"}}, []testCase{
		resumesTransaction("commit", "INSERT INTO events VALUES (1); COMMIT"),
		resumesTransaction("second_pass", "DELETE FROM events WHERE id % 2 = 0; UPDATE items SET body = 'second'; COMMIT"),
		resumesTransaction("savepoint", "ROLLBACK TO s; COMMIT"),
	})
}
