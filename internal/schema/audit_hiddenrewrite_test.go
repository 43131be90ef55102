package schema

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

const (
	rewriteFixture = `CREATE TABLE t (id int PRIMARY KEY, a int); INSERT INTO t VALUES (1, 1); CREATE MATERIALIZED VIEW m AS SELECT random()`
	conversionSQL  = "ALTER TABLE t ALTER a TYPE int USING a + 1"
)

func (p *pair) checkCopiedTables(sql string, expected ...string) {
	p.t.Helper()
	p.run(sql)
	if copied := p.copyTables(); !slices.Equal(copied, expected) {
		p.t.Errorf("%s: copied %q, expected %q", sql, copied, expected)
	}
}

func TestAuditFindsAConversionBeforeAnotherCommand(t *testing.T) {
	t.Parallel()
	p := startPair(t, rewriteFixture)
	for _, sql := range []string{
		"VACUUM FULL t", "REINDEX TABLE t", "CLUSTER t USING t_pkey", "ALTER TABLE t ALTER a SET STATISTICS 5", "GRANT SELECT (a) ON t TO PUBLIC",
		"BEGIN; SAVEPOINT s; GRANT SELECT (a) ON t TO PUBLIC; REINDEX TABLE t; COMMIT",
		"BEGIN ISOLATION LEVEL REPEATABLE READ; ALTER TABLE t RENAME a TO b; ALTER TABLE t RENAME b TO a; COMMIT",
		"DO $$ BEGIN ALTER TABLE t ALTER a SET DEFAULT 1; END $$",
	} {
		p.execWithoutTriggers(conversionSQL)
		p.checkCopiedTables(sql, "t")
		p.exec("VACUUM FULL t")
		p.checkCopiedTables(sql)
	}
	for _, sql := range []string{"ALTER MATERIALIZED VIEW m SET (fillfactor = 70)", "GRANT SELECT ON m TO PUBLIC"} {
		p.execWithoutTriggers("REFRESH MATERIALIZED VIEW m")
		p.checkCopiedTables(sql, "m")
		p.checkCopiedTables(sql)
	}

	blocker := *p
	blocker.primary = p.primaryServer.Open(t)
	blocker.exec("BEGIN")
	blocker.execWithoutTriggers(conversionSQL)
	waiting := p.primary.PgConn().Exec(t.Context(), "ALTER TABLE t ALTER a SET STATISTICS 6")
	pgtest.WaitUntil(t, "the second command waits", func() bool {
		return pgtest.QueryValue[bool](t, blocker.primary, "SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 't'::regclass AND NOT granted)")
	})
	blocker.exec("COMMIT")
	p.must(waiting.Close())
	p.checkCopiedTables("SELECT", "t")
}

func TestAuditFindsAConversionOfAMissingValue(t *testing.T) {
	t.Parallel()
	p := startPair(t, rewriteFixture)
	const addColumnSQL, dropDefaultSQL = "ALTER TABLE t DROP a, ADD a int DEFAULT 5;", "ALTER TABLE t ALTER a DROP DEFAULT;"
	checkConversion := func(setupSQL string, copiedAfterVacuum ...string) error {
		p.checkCopiedTables(setupSQL)
		p.exec("VACUUM FULL t")
		p.checkCopiedTables("ALTER TABLE t ALTER a SET STATISTICS 5", copiedAfterVacuum...)
		p.checkCopiedTables(setupSQL)
		p.execWithoutTriggers(conversionSQL + "; ALTER TABLE t ALTER a SET STATISTICS 5")
		if p.run("SELECT"); len(p.copyTables()) == 0 {
			return errors.New("table t was not copied")
		}
		return nil
	}
	p.must(checkConversion(addColumnSQL))
	p.must(checkConversion(addColumnSQL+dropDefaultSQL, "t"))
	checkConversionBeforeVacuum := func(earlierSQL string) error {
		p.checkCopiedTables(addColumnSQL + dropDefaultSQL)
		p.checkCopiedTables("VACUUM FULL t", "t")
		p.checkCopiedTables("VACUUM FULL t")
		p.checkCopiedTables(addColumnSQL + dropDefaultSQL)
		p.exec("SET LOCAL slipstream.is_scan = on;" + earlierSQL + conversionSQL) // Unlike execWithoutTriggers, the setting uses no command ID.
		if p.run("VACUUM FULL t"); len(p.copyTables()) == 0 {
			return errors.New("table t was not copied")
		}
		return nil
	}
	p.must(checkConversionBeforeVacuum(""))
	p.must(checkConversionBeforeVacuum("CLUSTER t USING t_pkey;"))
	p.must(checkConversionBeforeVacuum("INSERT INTO t VALUES (2, 1); INSERT INTO t VALUES (3, 1); INSERT INTO t VALUES (4, 1); INSERT INTO t VALUES (5, 1);"))
	// These statements give the conversion the command ID that VACUUM FULL has.
	p.must(checkConversionBeforeVacuum(strings.Repeat("UPDATE t SET id = id;", 6)))
	checkRepeatedVacuum := func() error {
		p.checkCopiedTables(addColumnSQL + dropDefaultSQL)
		p.exec("VACUUM FULL t")
		if p.run("VACUUM FULL t"); len(p.copyTables()) > 0 {
			return errors.New("the unchanged table t was copied")
		}
		return nil
	}
	testsupport.ExpectKnownIssue(t, "Copies that wait or repeat", "unchanged table t was copied", checkRepeatedVacuum())
	p.run("ALTER TABLE t ADD note text")
	p.must(checkConversion(addColumnSQL + dropDefaultSQL))
	p.must(checkRepeatedVacuum())
}

func TestAuditFindsAConversionBeforeAnotherUntriggeredCommand(t *testing.T) {
	t.Parallel()
	p := startPair(t, rewriteFixture+"; CREATE ROLE first; CREATE ROLE second; ALTER TABLE t OWNER TO first; GRANT SELECT (a) ON t TO PUBLIC")
	for _, sql := range []string{"REASSIGN OWNED BY first TO second", "GRANT UPDATE (a) ON t TO PUBLIC", "ALTER TABLE t ALTER a SET STATISTICS 5"} {
		p.execWithoutTriggers(conversionSQL)
		p.execWithoutTriggers(sql)
		p.checkCopiedTables("SELECT -- after "+sql, "t")
	}
	p.checkCopiedTables("VACUUM FULL t")
	p.checkCopiedTables("REASSIGN OWNED BY second TO first")
}

func TestOpenMigrationKeepsNoLockOnCatalogs(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, rewriteFixture)
	p.exec("BEGIN; ALTER TABLE t ALTER a SET STATISTICS 5")
	const hasLockSQL = "SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'pg_class'::regclass AND pid = $1)"
	if pgtest.QueryValue[bool](t, p.primaryServer.Open(t), hasLockSQL, int(p.primary.PgConn().PID())) {
		t.Error("the open transaction has a lock on pg_class")
	}
}

func TestAuditFindsAConversionAfterACommandOfItsTransaction(t *testing.T) {
	t.Parallel()
	p := startPair(t, rewriteFixture)
	for _, sql := range []string{"ALTER TABLE t ALTER a SET DEFAULT 1", "ALTER TABLE t DROP a, ADD a int", "ALTER TABLE t DROP a, ADD a int DEFAULT 5"} {
		p.exec("BEGIN; " + sql)
		p.execWithoutTriggers(conversionSQL)
		p.checkCopiedTables("COMMIT", "t")
		p.checkCopiedTables(sql + "; CLUSTER t USING t_pkey; GRANT SELECT ON t TO PUBLIC")
		p.exec(sql + "; CLUSTER t USING t_pkey")
		p.checkCopiedTables("BEGIN; ALTER TABLE t ALTER id SET STATISTICS 5; ALTER TABLE t ALTER a SET STATISTICS 5; ROLLBACK")
	}
}

func TestAuditFindsAConversionBeforeADetach(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TABLE t (id int PRIMARY KEY, a int) PARTITION BY LIST (id);
		CREATE TABLE part (id int PRIMARY KEY, a int); INSERT INTO part VALUES (1, 1)`)
	const attachSQL, detachSQL = "ALTER TABLE t ATTACH PARTITION part FOR VALUES IN (1)", "ALTER TABLE t DETACH PARTITION part"
	for _, sql := range []string{
		detachSQL, detachSQL + " CONCURRENTLY", "BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT s; " + detachSQL + "; COMMIT",
		"DO $$ BEGIN EXECUTE 'ALTER TABLE t DE' || 'TACH PARTITION part'; END $$",
	} {
		p.checkCopiedTables(attachSQL)
		p.execWithoutTriggers(conversionSQL)
		p.checkCopiedTables(sql, "part")

		p.checkCopiedTables(attachSQL)
		p.exec("VACUUM FULL part")
		p.exec(sql)
		p.checkCopiedTables("VACUUM FULL part")
	}
	p.checkCopiedTables(attachSQL + "; CLUSTER part USING part_pkey; " + detachSQL + "; CLUSTER part")

	p.checkCopiedTables(attachSQL)
	p.execWithoutTriggers(detachSQL)
	p.checkCopiedTables("SELECT -- after an untriggered detach")
	p.checkCopiedTables(attachSQL)
	p.execWithoutTriggers(conversionSQL + "; " + detachSQL + "; DROP TABLE t")
	p.checkCopiedTables("SELECT -- after an untriggered conversion and detach", "part")
	p.checkMatch()
}

func TestAuditFindsAConversionOfAColumnThatAnEarlierReleaseDescribed(t *testing.T) {
	t.Parallel()
	p := startPair(t, rewriteFixture+`; CREATE ROLE first; CREATE ROLE second; ALTER TABLE t OWNER TO first; GRANT SELECT (a) ON t TO PUBLIC;
		CREATE TABLE parent (LIKE t INCLUDING ALL) PARTITION BY LIST (id); ALTER TABLE parent ATTACH PARTITION t DEFAULT`)
	for _, sql := range []string{"REASSIGN OWNED BY first TO second", "ALTER TABLE parent DETACH PARTITION t"} {
		p.run("SELECT")
		p.downgradeColumnStorage()
		p.execWithoutTriggers("ALTER TABLE parent ALTER a TYPE int USING a + 1;" + sql)
		p.checkCopiedTables("SELECT -- after "+sql, "t")
	}

	// Release d656498 described no storage. Earlier audits have seen the column's row, so a command needs none.
	p.run("SELECT")
	pgtest.Exec(t, p.store, "UPDATE slipstream.object SET definition = definition - 'storage' WHERE class = 'column'")
	p.checkCopiedTables("ALTER TABLE t ALTER a SET STATISTICS 5")
}

func TestAuditFindsAConversionBeforeAThirdCommand(t *testing.T) {
	t.Parallel()
	p := startPair(t, rewriteFixture+"; CREATE ROLE first; CREATE ROLE second; ALTER TABLE t OWNER TO first")
	// A step with the prefix "!" fires no event trigger.
	const conversion, statisticsSQL = "!" + conversionSQL, "ALTER TABLE t ALTER a SET STATISTICS 5"
	const addMissingSQL = "ALTER TABLE t DROP a, ADD a int DEFAULT 5; ALTER TABLE t ALTER a DROP DEFAULT; GRANT SELECT (a) ON t TO PUBLIC"
	for _, testCase := range []struct {
		setupSQL string
		steps    []string
	}{
		{"SELECT", []string{"BEGIN", statisticsSQL, conversion, statisticsSQL, "COMMIT"}},
		{"SELECT", []string{"BEGIN", statisticsSQL, conversion, "COMMIT", statisticsSQL}},
		{"SELECT", []string{"BEGIN", statisticsSQL, conversion, "COMMIT", "BEGIN;" + statisticsSQL + "; ROLLBACK"}},
		{"SELECT", []string{"BEGIN; SAVEPOINT s", statisticsSQL, "RELEASE s", conversion, "COMMIT"}},
		{"SELECT", []string{conversion, "!" + statisticsSQL, statisticsSQL}},
		{addMissingSQL, []string{"!" + conversionSQL + "; ALTER TABLE t ALTER a SET DEFAULT 0; ALTER TABLE t ALTER a DROP DEFAULT"}},
		{addMissingSQL, []string{"!" + conversionSQL + "; REASSIGN OWNED BY first TO second"}},
		{addMissingSQL, []string{conversion, "!ALTER TABLE t SET (fillfactor = 80); ALTER TABLE t ALTER a DROP NOT NULL, ALTER a RESET (n_distinct)"}},
	} {
		p.checkCopiedTables(testCase.setupSQL)
		for _, step := range testCase.steps {
			sql, isUntriggered := strings.CutPrefix(step, "!")
			choose(isUntriggered, p.execWithoutTriggers, p.exec)(sql)
		}
		p.checkCopiedTables("SELECT -- after "+strings.Join(testCase.steps, "; "), "t")
	}
}

// The snapshot of such a command lacks the row version that the command replaces.
func TestCommandOnAnOlderSnapshotFindsAConversion(t *testing.T) {
	t.Parallel()
	p := startPair(t, rewriteFixture+"; CREATE UNIQUE INDEX ON m (random)")
	other := *p
	other.primary = p.primaryServer.Open(t)
	const statisticsSQL = "ALTER TABLE t ALTER a SET STATISTICS 5"
	checkCommand := func(sql string, runOther func(), expected ...string) {
		p.exec("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
		runOther()
		p.checkCopiedTables(sql+"; COMMIT", expected...)
	}
	p.checkCopiedTables("SELECT")
	checkCommand(statisticsSQL, func() { other.exec("TRUNCATE t; INSERT INTO t VALUES (1, 1);" + statisticsSQL) })
	p.execWithoutTriggers(conversionSQL)
	checkCommand(statisticsSQL, func() { other.execWithoutTriggers(statisticsSQL) }, "t")
	p.execWithoutTriggers(conversionSQL)
	checkCommand(statisticsSQL, func() { other.execWithoutTriggers(conversionSQL) }, "t")
	p.checkCopiedTables("ALTER TABLE t DROP a, ADD a int DEFAULT 5; ALTER TABLE t ALTER a DROP DEFAULT")
	checkCommand(statisticsSQL, func() { other.execWithoutTriggers(conversionSQL) }, "t")
	checkCommand("ALTER MATERIALIZED VIEW m SET (fillfactor = 70)", func() { other.execWithoutTriggers("REFRESH MATERIALIZED VIEW CONCURRENTLY m") }, "m")
}

// The capture of REASSIGN OWNED changes the column's description, so a replica ignores an audit whose snapshot lacks that capture.
func TestAuditBesideACaptureOfOwnersFindsAConversion(t *testing.T) {
	t.Parallel()
	p := startPair(t, rewriteFixture+"; CREATE ROLE first; CREATE ROLE second; ALTER TABLE t OWNER TO first; GRANT SELECT (a) ON t TO first")
	p.run("UPDATE pg_proc SET proconfig = proconfig || '{lock_timeout=0}' WHERE proname = 'audit_catalogs'")
	p.execWithoutTriggers(conversionSQL + "; REASSIGN OWNED BY first TO second")
	p.exec("BEGIN; SELECT slipstream.capture_access(true)")
	audit := p.primaryServer.Open(t).PgConn().Exec(t.Context(), "SELECT slipstream.audit_catalogs()")
	pgtest.WaitUntil(t, "the audit waits", func() bool {
		return pgtest.QueryValue[bool](t, p.primary, "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted)")
	})
	p.exec("COMMIT")
	p.must(audit.Close())
	p.checkCopiedTables("SELECT", "t")
}
