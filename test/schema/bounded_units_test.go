package schema

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/storefiles"
	"slipstream/internal/testsupport"
)

func TestFirstBatchOfABacklogIsSmall(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: "CREATE TABLE item (id serial PRIMARY KEY)", StoreMedium: storefiles.Disk})
	testsupport.RequireNoError(t, c.Replicas[0].Stop())
	c.ExecPrimary(t, `DO $$ BEGIN FOR number IN 1 .. 100 LOOP
		SET LOCAL synchronous_commit = off; INSERT INTO item SELECT FROM generate_series(1, 50); COMMIT; END LOOP; END $$`)
	testsupport.RequireNoError(t, c.Replicas[0].Start())
	c.AwaitReady(t)
	c.CompareTables(t)
	if count := pgtest.QueryValue[int](t, c.ConnectStore(t, 0), "SELECT count(*) FROM public.item WHERE xmin = (SELECT xmin FROM public.item WHERE id = 1)"); count > 320 {
		t.Errorf("one batch has written %d rows whose cost was unknown; expected at most 320", count)
	}
}

func TestJoinedAdditionsMatchThePrimary(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: `CREATE TYPE mood AS ENUM ('last'); CREATE TABLE wide (id int PRIMARY KEY, a int, b int, mood mood);
		CREATE TABLE parent (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE child PARTITION OF parent DEFAULT;
		INSERT INTO wide VALUES (1, 2, 3); INSERT INTO parent VALUES (1)`})
	for _, template := range []string{
		"ALTER TABLE wide ADD column_# int DEFAULT #", "ALTER TABLE parent ADD column_# text DEFAULT '#'",
		"CREATE INDEX ON wide (a) WHERE column_# > 0", "ALTER TYPE mood ADD VALUE '#' BEFORE 'last'",
	} {
		c.ExecPrimary(t, "DO $$ BEGIN FOR number IN 1 .. 40 LOOP EXECUTE replace($sql$"+template+"$sql$, '#', number::text); END LOOP; END $$")
		c.WaitUntilCaughtUp(t)
	}
	c.ExecPrimary(t, `ALTER TABLE wide ADD c int DEFAULT 4; ALTER TABLE wide ADD d int DEFAULT 5; ALTER TABLE wide ALTER c SET DEFAULT 6;
		ALTER TABLE wide RENAME a TO e; ALTER TABLE wide RENAME b TO a; ALTER TABLE wide ADD b int; ALTER TABLE wide ADD f int;
		INSERT INTO wide (id, b, mood) VALUES (2, 7, '3'); ALTER TABLE wide ADD g int DEFAULT 8; CREATE INDEX ON wide (g);
		ALTER TABLE parent ADD h int DEFAULT 9; ALTER TABLE parent DETACH PARTITION child; ALTER TABLE parent ADD i int`)
	c.CompareTables(t)
	const summarySQL = `SELECT concat(enum_range(NULL::mood), ARRAY(SELECT to_json(wide) FROM wide ORDER BY id), ARRAY(SELECT to_json(child) FROM child))`
	if actual, expected := pgtest.QueryValue[string](t, connectReplica(t, c), summarySQL), pgtest.QueryValue[string](t, c.ConnectPrimary(t), summarySQL); actual != expected {
		t.Errorf("the replica has %s; expected %s", actual, expected)
	}
}
