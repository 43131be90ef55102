package schema

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestReadersOfAllAlteredTablesEndAfterOneGraceTime(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: `CREATE TABLE first (id int PRIMARY KEY); CREATE TABLE widened (LIKE first INCLUDING ALL);
		CREATE TABLE renamed (LIKE first INCLUDING ALL); CREATE TABLE dropped (LIKE first INCLUDING ALL); CREATE TABLE granted (LIKE first INCLUDING ALL)`})
	store, unaffected := c.ConnectStore(t, 0), connectReplica(t, c)
	// After its first ALTER TABLE, apply waits until the readers of the later tables have ended. It requests no lock meanwhile.
	pgtest.Exec(t, store, `CREATE FUNCTION slipstream.wait_for_readers() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
			WHILE EXISTS (SELECT FROM pg_locks JOIN pg_class c ON c.oid = relation WHERE relname IN ('widened', 'renamed', 'dropped') AND pid <> pg_backend_pid() AND granted) LOOP
				PERFORM pg_sleep(0.01);
			END LOOP;
		END $$;
		CREATE EVENT TRIGGER wait_for_readers ON ddl_command_end WHEN TAG IN ('ALTER TABLE') EXECUTE FUNCTION slipstream.wait_for_readers();
		ALTER EVENT TRIGGER wait_for_readers ENABLE ALWAYS`)
	for _, table := range []string{"first", "widened", "renamed", "dropped"} {
		pgtest.Exec(t, connectReplica(t, c), "BEGIN; TABLE "+table)
	}
	pgtest.Exec(t, unaffected, "BEGIN; TABLE granted")
	c.ExecPrimary(t, `ALTER TABLE first ADD note text; ALTER TABLE widened ADD note text; ALTER TABLE renamed RENAME TO moved; DROP TABLE dropped;
		GRANT SELECT, SELECT (id) ON granted TO PUBLIC; COMMENT ON TABLE granted IS 'granted'; ALTER TABLE granted SET (fillfactor = 90); CREATE INDEX ON granted (id)`)
	c.WaitUntilCaughtUp(t)
	pgtest.Exec(t, unaffected, "TABLE granted")
	checkUndisturbed(t, c)
}
