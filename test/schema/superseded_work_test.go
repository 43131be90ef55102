package schema

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestSupersededCommandsAreNotReconciled(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: `CREATE TABLE item (id serial PRIMARY KEY); INSERT INTO item SELECT generate_series(1, 41);
		CREATE MATERIALIZED VIEW summary AS SELECT count(*), current_setting('test.number', true) AS number FROM item;
		CREATE TABLE padding (id serial PRIMARY KEY, body text)`})
	store, reader := c.ConnectStore(t, 0), connectReplica(t, c)
	// paddingSQL makes a transaction a stream.
	const paddingSQL = "INSERT INTO padding (body) SELECT repeat('x', 500) FROM generate_series(1, 5000);"
	for _, body := range []string{
		"CREATE TABLE staging AS SELECT generate_series(1, 20); DROP TABLE staging",
		"CREATE TABLE staging (id serial PRIMARY KEY, note text); INSERT INTO staging SELECT generate_series(1, 20); CREATE INDEX ON staging (note); DROP TABLE staging",
		"PERFORM set_config('test.number', number::text, true); REFRESH MATERIALIZED VIEW summary",
	} {
		const versionSQL = "SELECT version FROM slipstream.catalog_version"
		earlierVersion := pgtest.QueryValue[int](t, store, versionSQL)
		c.ExecPrimary(t, paddingSQL+"DO $$ BEGIN FOR number IN 1 .. 40 LOOP "+body+"; END LOOP; END $$")
		c.WaitUntilCaughtUp(t)
		if count := pgtest.QueryValue[int](t, store, versionSQL) - earlierVersion; count > 20 {
			t.Errorf("40 times %s took %d reconciliations", body, count)
		}
	}
	waitForReplica(t, reader, "SELECT number IS NOT DISTINCT FROM '40' FROM summary")

	t.Log("a drop or a load that is rolled back supersedes nothing")
	c.ExecPrimary(t, "BEGIN;"+paddingSQL+`CREATE TABLE kept (id int PRIMARY KEY); INSERT INTO kept VALUES (1), (2);
		CREATE TABLE dropped (id int PRIMARY KEY); INSERT INTO dropped VALUES (1); DROP TABLE dropped;
		ALTER TABLE item ALTER id TYPE bigint; DELETE FROM item WHERE id = 1; ALTER TABLE item ALTER id TYPE int; REFRESH MATERIALIZED VIEW summary;
		SAVEPOINT undone; DROP TABLE kept; DELETE FROM item; REFRESH MATERIALIZED VIEW summary;`+paddingSQL+"ROLLBACK TO undone; COMMIT")
	waitForReplica(t, reader, "SELECT count = 40 FROM summary")
	c.CompareTables(t)
	c.ExecPrimary(t, "CREATE TABLE staging (id int PRIMARY KEY); DROP TABLE staging, kept")
	waitForReplica(t, reader, "SELECT to_regclass('kept') IS NULL")
	if status := c.GetReplicaStatus(t, 0); status.SeedCount != 1 {
		t.Errorf("the replica has seeded again: %s", status.SeedReason)
	}
}

func TestTruncateEndsACopy(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{RefusesKeylessTables: true, Fixture: `CREATE TABLE small AS SELECT 0 AS id, '' AS note; CREATE INDEX small_note ON small (note);
		CREATE TABLE large AS TABLE small; CREATE INDEX large_note ON large (note)`})
	store, reader := c.ConnectStore(t, 0), connectReplica(t, c)
	// No copy finishes while this session has the lock.
	const waitSQL = "PERFORM pg_advisory_xact_lock_shared(1) WHERE NEW.id = 0"
	pgtest.Exec(t, store, "SELECT pg_advisory_lock(1);"+formatInsertTrigger("small", waitSQL)+formatInsertTrigger("large", waitSQL))
	pgtest.Exec(t, reader, "SET slipstream.wait_timeout = '100ms'")
	for table, rowCount := range map[string]string{"small": "3", "large": "30000"} {
		c.ExecPrimary(t, "ALTER TABLE "+table+" ADD PRIMARY KEY (id)")
		waitForReplica(t, store, "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'advisory' AND query ~ '"+table+"'")
		c.ExecPrimary(t, "INSERT INTO "+table+" VALUES (1); TRUNCATE "+table+"; INSERT INTO "+table+" SELECT generate_series(1, "+rowCount+"), repeat('x', 100)")
		c.ExecPrimary(t, "UPDATE "+table+" SET note = 'updated' WHERE id = 2")
		waitForReplica(t, reader, "SELECT count(*) = "+rowCount+" AND to_regclass('"+table+"_note') IS NOT NULL FROM "+table)
	}
	pgtest.Exec(t, store, "SELECT pg_advisory_unlock(1)")
	c.CompareTables(t)
	if status := c.GetReplicaStatus(t, 0); status.SeedCount != 1 {
		t.Errorf("the replica has seeded again: %s", status.SeedReason)
	}
}
