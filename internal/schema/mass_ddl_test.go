package schema

import (
	"bytes"
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func TestConsecutiveCreationsAndDropsAreReconciledTogether(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TABLE item (id int PRIMARY KEY, price int);
		CREATE TABLE parent (id int PRIMARY KEY, note text) PARTITION BY LIST (id); CREATE TABLE other_child PARTITION OF parent DEFAULT`)
	p.must(p.replay())
	for _, template := range []string{
		"CREATE TABLE child_# PARTITION OF parent FOR VALUES IN (#); CREATE INDEX ON child_# (note)",
		"CREATE TABLE table_# (id serial PRIMARY KEY, code text UNIQUE, old_row child_#); CREATE VIEW view_# AS SELECT id FROM table_# GROUP BY id",
		"CREATE INDEX by_price ON item (price); CREATE INDEX kept_# ON item (id) WHERE price = #; DROP INDEX by_price",
		"DROP VIEW view_#; DROP TABLE table_#; DROP TABLE child_#",
	} {
		if count := p.runJoinedLoop(template); count > 10 {
			t.Errorf("40 times %s increased the catalog version by %d", template, count)
		}
		p.checkMatch()
	}

	t.Log("a view can need the key of a table of the same run")
	p.runJoinedLoop("CREATE TABLE table_# (id int PRIMARY KEY, code text); CREATE VIEW view_# AS SELECT code FROM table_# GROUP BY id")
	p.checkSameResult("TABLE view_40")
	t.Log("a new partition of a new parent, and a later column")
	p.runJoinedLoop(`CREATE TABLE root_# (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE default_# PARTITION OF root_# DEFAULT;
		CREATE TABLE leaf_# PARTITION OF root_# FOR VALUES IN (1); ALTER TABLE root_# ADD price int DEFAULT 1`)
	p.checkMatch()
	p.checkNoObjectFailed()
}

func TestLoopOfCommandsLeavesBoundedWork(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE item (id int PRIMARY KEY, price int); CREATE TABLE indexed (id int PRIMARY KEY)")
	p.must(p.replay())
	p.runJoinedLoop("CREATE INDEX by_price ON item (price); COMMENT ON TABLE item IS '#'; DROP INDEX by_price")
	if count := pgtest.QueryValue[int](t, p.store, "SELECT count(*) FROM pg_class WHERE starts_with(relname, $1)", retiredIndexPrefix); count > 10 {
		t.Errorf("the loop has left %d retired indexes", count)
	}

	pgtest.Exec(t, p.store, "BEGIN; SELECT slipstream.guard_change('public.item'::regclass), slipstream.install_guard('public.item'::regclass, 1)")
	const stateSQL = `SELECT concat(oid, ' ', pg_stat_get_xact_tuples_inserted('pg_namespace'::regclass)) FROM pg_statistic_ext
		WHERE stxrelid = 'public.item'::regclass AND starts_with(stxname, 'slipstream_change_')`
	expected := pgtest.QueryValue[string](t, p.store, stateSQL)
	pgtest.Exec(t, p.store, "SELECT slipstream.guard_change('public.item'::regclass), slipstream.install_guard('public.indexed'::regclass, 1)")
	if actual := pgtest.QueryValue[string](t, p.store, stateSQL); actual != expected {
		t.Errorf("the change guard's OID and the number of invalidations are %s; expected %s", actual, expected)
	}
	pgtest.Exec(t, p.store, "ROLLBACK")

	const indexCount = 10
	p.payloads = nil
	p.exec(repeatSQL(indexCount, "CREATE UNIQUE INDEX unique_# ON indexed (id)"))
	p.must(p.replayLog())
	if count := bytes.Count(bytes.Join(p.payloads, nil), []byte(`"name": "unique_`)); count != indexCount {
		t.Errorf("%d commands described %d unique indexes", indexCount, count)
	}
	p.run(`CREATE UNIQUE INDEX first_key ON indexed (id); CREATE UNIQUE INDEX second_key ON indexed (id); CREATE UNIQUE INDEX third_key ON indexed (id);
		ALTER TABLE indexed ADD UNIQUE USING INDEX first_key;
		ALTER TABLE indexed REPLICA IDENTITY USING INDEX second_key; ALTER TABLE indexed REPLICA IDENTITY USING INDEX third_key`)
	p.checkMatch()
}
