package replica_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/crashpoint"
	"slipstream/internal/postgres/pgtest"
)

// TestPendingChangesSurviveCrashes writes rows of each kind of table twice, around schema changes, and kills the replica at each step of the commit.
func TestPendingChangesSurviveCrashes(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Source: "wal", ReplicaArguments: []string{"--parallel-rows=8000", "--workers-per-transaction=4"}, Fixture: `
		CREATE TABLE item (id int PRIMARY KEY, version int, document text);
		ALTER TABLE item ALTER document SET STORAGE EXTERNAL;
		CREATE TABLE price (amount numeric PRIMARY KEY, version int);
		CREATE TABLE note (id int);
		ALTER TABLE note REPLICA IDENTITY FULL;
		INSERT INTO item SELECT id, 0, repeat('x', CASE WHEN id % 1000 = 0 THEN 5000 ELSE 100 END) FROM generate_series(1, 30000) id;
		INSERT INTO price VALUES (1, 0)`})
	const (
		firstWritesSQL = `BEGIN; UPDATE price SET version = version + 1; INSERT INTO note SELECT id % 100 FROM generate_series(1, 300) id;
			DELETE FROM item WHERE id = 7; UPDATE item SET version = version + 1;`
		laterWritesSQL = `UPDATE item SET version = -version WHERE id % 500 = 0; UPDATE item SET id = -id WHERE abs(id) % 1000 < 2;
			INSERT INTO item VALUES (7, 0, 'again'); UPDATE price SET amount = amount * 1.0; DELETE FROM note WHERE id < 10; UPDATE note SET id = id + 1;
			UPDATE item SET id = -id WHERE abs(id) % 2000 = 0; TRUNCATE note; INSERT INTO note VALUES (1);
			ALTER TABLE item DROP IF EXISTS added, ADD added int DEFAULT 5; UPDATE item SET added = version WHERE id % 700 = 0; COMMIT`
	)
	replica := c.Replicas[0]
	countLogLines := func(text string) int {
		log, err := os.ReadFile(replica.LogPath())
		requireNoError(t, err)
		return strings.Count(string(log), text)
	}
	environment := replica.Environment
	for _, point := range []crashpoint.Point{
		crashpoint.BeforePrepare + ":2", crashpoint.AfterPrepare, crashpoint.AfterDecision, crashpoint.AfterCommitPrepared + ":2", crashpoint.BeforePendingCommit,
	} {
		requireNoError(t, replica.Stop())
		replica.Environment = append(slices.Clone(environment), "SLIPSTREAM_CRASH_POINT="+string(point))
		requireNoError(t, replica.Start())
		c.AwaitReady(t)
		pgtest.Exec(t, c.ConnectPrimary(t), firstWritesSQL+laterWritesSQL)
		pgtest.WaitUntil(t, "the replica has reached its crash point", func() bool { return !replica.IsRunning() })
		replica.Environment = environment
		requireNoError(t, replica.Start())
		c.CompareTables(t)
	}
	// The store's shutdown may lose the decision as long as no prepared transaction has committed.
	if count := countLogLines("applying the pending changes"); count < 2 {
		t.Errorf("%d starts have applied pending changes; expected at least 2", count)
	}
	if serialCount, seedCount := countLogLines("on one session"), countLogLines("has to seed"); serialCount != 0 || seedCount != 1 {
		t.Errorf("%d transactions were applied serially and the replica seeded %d times; expected only the first seed", serialCount, seedCount)
	}
	if count := pgtest.QueryValue[int](t, c.ConnectStore(t, 0), "SELECT (SELECT count(*) FROM slipstream.pending) + count(*) FROM pg_prepared_xacts"); count != 0 {
		t.Errorf("%d pending records and prepared transactions remain; expected none", count)
	}
}
