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

// TestRewrittenRowsOfSegmentsSurviveCrashes writes prepared rows of each kind of table again, and kills the replica after the decision.
func TestRewrittenRowsOfSegmentsSurviveCrashes(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Source: "wal", ReplicaArguments: []string{"--segment-rows=8000", "--workers-per-transaction=4"}, Fixture: `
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
		fewRewritesSQL = `UPDATE item SET version = -version WHERE id % 500 = 0; UPDATE item SET id = -id WHERE abs(id) % 1000 = 1;
			INSERT INTO item VALUES (7, 0, 'again'); UPDATE price SET amount = amount * 1.0; DELETE FROM note WHERE id < 10; UPDATE note SET id = id + 1;`
	)
	replica := c.Replicas[0]
	countLogLines := func(text string) int {
		log, err := os.ReadFile(replica.LogPath())
		requireNoError(t, err)
		return strings.Count(string(log), text)
	}
	environment := replica.Environment
	for round, point := range []crashpoint.Point{crashpoint.AfterDecision, crashpoint.AfterCommitPrepared + ":2", crashpoint.BeforeDeferredCommit + ":2"} {
		requireNoError(t, replica.Stop())
		replica.Environment = append(slices.Clone(environment), "SLIPSTREAM_CRASH_POINT="+string(point))
		requireNoError(t, replica.Start())
		c.AwaitReady(t)
		pgtest.Exec(t, c.ConnectPrimary(t), firstWritesSQL+fewRewritesSQL+"COMMIT")
		pgtest.WaitUntil(t, "the replica has reached its crash point", func() bool { return !replica.IsRunning() })
		replica.Environment = environment
		requireNoError(t, replica.Start())
		c.CompareTables(t)
		// The store's shutdown may lose the decision as long as no segment has committed.
		if count := countLogLines("applying the deferred changes"); count < round {
			t.Errorf("%s: %d starts have applied deferred changes; expected at least %d", point, count, round)
		}
	}

	writer := c.ConnectPrimary(t)
	pgtest.Exec(t, writer, firstWritesSQL+fewRewritesSQL+"UPDATE item SET version = version * 2")
	pgtest.WaitUntil(t, "a worker reopens its segments", func() bool { return countLogLines("reopening prepared work") > 0 })
	pgtest.Exec(t, writer, "COMMIT")
	c.CompareTables(t)
	if conflictCount, seedCount := countLogLines("after a conflict"), countLogLines("has to seed"); conflictCount != 0 || seedCount != 1 {
		t.Errorf("%d conflicts and %d seeds; expected only the first seed", conflictCount, seedCount)
	}
	if count := pgtest.QueryValue[int](t, c.ConnectStore(t, 0), "SELECT (SELECT count(*) FROM slipstream.deferred) + count(*) FROM pg_prepared_xacts"); count != 0 {
		t.Errorf("%d deferred records and prepared transactions remain; expected none", count)
	}
}
