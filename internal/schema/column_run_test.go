package schema

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func TestConsecutiveColumnPropertyChangesAreReconciledTogether(t *testing.T) {
	t.Parallel()
	for name, setupSQL := range map[string]string{
		"partition":   "CREATE TABLE parent (id int PRIMARY KEY, price int) PARTITION BY LIST (id); CREATE TABLE child PARTITION OF parent DEFAULT",
		"inheritance": "CREATE TABLE parent (id int PRIMARY KEY, price int); CREATE TABLE child (PRIMARY KEY (id)) INHERITS (parent)",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startPair(t, setupSQL)
			p.run("INSERT INTO child VALUES (1, 1)")
			for _, template := range []string{
				"ALTER TABLE parent ADD column_# int NOT NULL DEFAULT #; ALTER TABLE parent ALTER column_# DROP DEFAULT",
				"ALTER TABLE parent ALTER column_# SET DEFAULT abs(-#); ALTER TABLE parent ALTER column_# DROP NOT NULL",
				"ALTER TABLE parent ALTER column_# SET STATISTICS #; ALTER TABLE parent ALTER column_# SET NOT NULL",
				"ALTER TABLE parent ALTER price DROP DEFAULT; ALTER TABLE parent ALTER price SET DEFAULT #",
			} {
				p.exec(repeatSQL(5, template))
				if count := p.applyJoinedPayloads(); count < 1 || count > 2 {
					t.Errorf("5 times %s increased the catalog version by %d; expected 1 or 2", template, count)
				}
				p.checkMatch()
				p.checkSameResult("SELECT parent::text FROM parent")
			}
			p.checkNoObjectFailed()
		})
	}
}

func TestCatalogReadCountOfACommandIsIndependentOfPartitionCount(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE parent (id int PRIMARY KEY, price int) PARTITION BY LIST (id); CREATE TABLE child PARTITION OF parent DEFAULT")
	countCatalogReads := func() int {
		const countSQL = "SELECT coalesce(pg_stat_get_xact_function_calls('slipstream.evaluate_call'::regproc), 0)"
		pgtest.Exec(t, p.primary, "BEGIN; SET LOCAL track_functions = 'pl'")
		defer pgtest.Exec(t, p.primary, "ROLLBACK")
		earlierCount := pgtest.QueryValue[int](t, p.primary, countSQL)
		pgtest.Exec(t, p.primary, "ALTER TABLE parent ALTER price SET DEFAULT 1")
		return pgtest.QueryValue[int](t, p.primary, countSQL) - earlierCount
	}
	expected := countCatalogReads()
	p.exec(repeatSQL(10, "CREATE TABLE child_# PARTITION OF parent FOR VALUES IN (#)"))
	if actual := countCatalogReads(); actual != expected || actual == 0 {
		t.Errorf("evaluate_call ran %d times with 11 partitions, and %d times with one", actual, expected)
	}
}

func TestConversionWithoutTriggersBetweenColumnPropertyChangesIsFound(t *testing.T) {
	t.Parallel()
	p := startPair(t, rewriteFixture)
	p.must(p.replay())
	p.exec("BEGIN; ALTER TABLE t ALTER a SET DEFAULT 1")
	p.execWithoutTriggers("SAVEPOINT s;" + conversionSQL + "; RELEASE s")
	p.exec("ALTER TABLE t ALTER a SET DEFAULT 2; COMMIT")
	p.applyJoinedPayloads()
	p.checkCopiedTables("SELECT", "t")
}
