package router

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestDeferredTableFallsBackToThePrimary(t *testing.T) {
	t.Parallel()
	f := startFleet(t, clustertest.Options{RoutesWrites: true, ReplicaCount: 1, Fixture: writeFixture + "; ALTER TABLE counter OWNER TO app",
		ReplicaArguments: []string{"--max-schema-work=1ns"}}, "--primary-fallback", "1")
	f.useOnly(t, 0)
	store := f.ConnectStore(t, 0)
	// The queue's session cannot commit while slipstream.test_hold has a row.
	pgtest.Exec(t, store, `CREATE TABLE slipstream.test_hold AS SELECT;
		CREATE FUNCTION slipstream.wait_for_release() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			WHILE EXISTS (TABLE slipstream.test_hold) LOOP PERFORM count(*), pg_sleep(0.01) FROM generate_series(1, 20000); END LOOP;
			RETURN NULL;
		END $$;
		CREATE TRIGGER hold BEFORE DELETE ON slipstream.deferred_change EXECUTE FUNCTION slipstream.wait_for_release();
		ALTER TABLE slipstream.deferred_change ENABLE ALWAYS TRIGGER hold`)
	reader := f.connect(t, "options=-c slipstream.max_staleness=1h -c slipstream.wait_timeout=0")
	reader.expect("ALTER TABLE counter ADD added int DEFAULT 7", "I")
	pgtest.WaitUntil(t, "the replica answers for another table", func() bool { return reader.query(onReplica+", count(*) FROM event") == "t 0 I" })
	reader.expect(onReplica+", added FROM counter", "f 7 I")
	pgtest.Exec(t, store, "DELETE FROM slipstream.test_hold")
	pgtest.WaitUntil(t, "the reads return to the replica", func() bool { return reader.query(onReplica+", added FROM counter") == "t 7 I" })
}
