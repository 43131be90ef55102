package schema

import (
	"bytes"
	"os"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestCopyContinuesAcrossCompatibleChanges(t *testing.T) {
	t.Parallel()
	// Each table has two block ranges.
	c := clustertest.Start(t, clustertest.Options{RefusesKeylessTables: true, Fixture: `CREATE ROLE new_owner; CREATE SCHEMA archive;
		CREATE TABLE keyed (id int, dropped int, a text, b text, doubled int GENERATED ALWAYS AS (id * 2) STORED) WITH (fillfactor = 10);
		ALTER TABLE keyed DROP dropped; INSERT INTO keyed SELECT id, repeat('a', 500), 'b' FROM generate_series(1, 2200) id;
		CREATE TABLE keyless WITH (fillfactor = 10) AS TABLE keyed;
		CREATE TABLE zoned (id int, local timestamp GENERATED ALWAYS AS (to_timestamp(id) AT TIME ZONE 'UTC') STORED, a text, b text) WITH (fillfactor = 10);
		INSERT INTO zoned (id, a, b) SELECT id, a, b FROM keyed`})
	store, reader := c.ConnectStore(t, 0), connectReplica(t, c)
	pgtest.Exec(t, reader, "SET slipstream.wait_timeout = '100ms'")
	countCopies := func() int {
		log, err := os.ReadFile(c.Replicas[0].LogPath())
		testsupport.RequireNoError(t, err)
		return bytes.Count(log, []byte("copying tables"))
	}
	for table, identity := range map[string]string{"keyed": "ADD PRIMARY KEY (id)", "zoned": "ADD CONSTRAINT zoned_key PRIMARY KEY (id)", "keyless": "REPLICA IDENTITY FULL"} {
		pgtest.Exec(t, store, "SELECT pg_advisory_lock(1);"+formatInsertTrigger(table, "PERFORM pg_advisory_xact_lock_shared(1) WHERE NEW.id = 1100"))
		c.ExecPrimary(t, "ALTER TABLE "+table+" RENAME TO item; ALTER TABLE item "+identity)
		waitForReplica(t, store, "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'advisory'")
		expected := countCopies()
		// The copy waits at the last row of a range, so it has no lock on the primary.
		c.ExecPrimary(t, `UPDATE item SET b = 'first layout' WHERE id = 1; DELETE FROM item WHERE id = 2; INSERT INTO item VALUES (-1);
			ALTER TABLE item ADD created timestamptz NOT NULL DEFAULT now(), ADD note text DEFAULT '', ADD tags int[] DEFAULT '{1,NULL}', ADD price numeric;
			ALTER TABLE item ALTER price SET DEFAULT 7, ALTER note SET DEFAULT 'later', ALTER created DROP NOT NULL;
			UPDATE item SET note = 'second layout' WHERE id IN (1, 3); INSERT INTO item VALUES (-2);
			ALTER TABLE item RENAME a TO c; ALTER TABLE item RENAME b TO a; ALTER TABLE item RENAME c TO b;
			UPDATE item SET a = 'third layout', id = -id WHERE id = 4;
			ALTER TABLE item OWNER TO new_owner; ALTER TABLE item RENAME TO `+table+"; ALTER TABLE "+table+" SET SCHEMA archive")
		waitForReplica(t, store, "SELECT to_regclass('archive."+table+"') IS NOT NULL")
		c.ExecPrimary(t, "UPDATE archive."+table+" SET price = 1 WHERE id IN (1, 5)")
		pgtest.Exec(t, store, "SELECT pg_advisory_unlock(1)")
		waitForReplica(t, reader, "SELECT count(*) = 2201 FROM archive."+table)
		if actual := countCopies(); actual != expected {
			t.Errorf("the replica has begun %d copies after the changes of %s; expected %d", actual, table, expected)
		}
	}
	c.CompareTables(t)
	if status := c.GetReplicaStatus(t, 0); status.SeedCount != 1 {
		t.Errorf("the replica has seeded again: %s", status.SeedReason)
	}
}
