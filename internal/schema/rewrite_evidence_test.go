package schema

import (
	"strings"
	"testing"
)

const addMissingValueSQL = "ALTER TABLE t DROP a, ADD a int DEFAULT 5; ALTER TABLE t ALTER a DROP DEFAULT; GRANT UPDATE (a) ON t TO PUBLIC"

// runOnWALSource runs check while the primary's slots show that every relay uses the WAL source.
func (p *pair) runOnWALSource(check func()) {
	p.exec("SELECT pg_create_physical_replication_slot('slipstream_wal')")
	check()
	p.exec("SELECT pg_drop_replication_slot('slipstream_wal')")
}

func TestCommandFindsAConversionOfAMissingValue(t *testing.T) {
	t.Parallel()
	p := startPair(t, rewriteFixture+"; CREATE ROLE other")
	checkConversion := func(sql string) {
		p.checkCopiedTables(addMissingValueSQL)
		p.execWithoutTriggers(conversionSQL)
		p.checkCopiedTables(sql, "t")
	}
	for _, sql := range []string{"ALTER TABLE t ALTER a SET NOT NULL", "GRANT SELECT (a) ON t TO PUBLIC", "ALTER TABLE t ALTER a SET DEFAULT 0, SET (fillfactor = 90)"} {
		checkConversion(sql)
		p.checkCopiedTables(addMissingValueSQL)
		p.checkCopiedTables("SET LOCAL slipstream.is_scan = on;"+conversionSQL+"; SET LOCAL slipstream.is_scan = off;"+sql, "t")
		p.runOnWALSource(func() {
			p.checkCopiedTables(addMissingValueSQL)
			p.exec("VACUUM FULL t")
			p.checkCopiedTables(sql)
			p.checkCopiedTables(addMissingValueSQL)
			p.checkCopiedTables("CLUSTER t USING t_pkey;" + sql)
		})
	}
	checkConversion("ALTER TABLE t OWNER TO other")
}

func TestAuditDuringOpenCommandTellsAConversionFromVacuumFull(t *testing.T) {
	t.Parallel()
	p := startPair(t, rewriteFixture)
	migration := *p
	migration.primary = p.primaryServer.Open(t)
	checkOpenCommand := func(endSQL string, expected ...string) {
		migration.exec("BEGIN; ALTER TABLE t ALTER a SET STATISTICS 5")
		p.exec("SELECT slipstream.audit_catalogs()")
		migration.exec(endSQL)
		p.checkCopiedTables("SELECT -- after "+endSQL, expected...)
	}
	for _, endSQL := range []string{"COMMIT", "ROLLBACK"} {
		p.runOnWALSource(func() {
			p.checkCopiedTables(addMissingValueSQL)
			p.exec("VACUUM FULL t")
			checkOpenCommand(endSQL)
		})
		p.checkCopiedTables(addMissingValueSQL)
		p.execWithoutTriggers(conversionSQL)
		checkOpenCommand(endSQL, "t")
	}
	p.runOnWALSource(func() {
		p.checkCopiedTables(addMissingValueSQL)
		p.checkCopiedTables("ALTER TABLE t ADD note text")
		p.exec("VACUUM FULL t")
		checkOpenCommand("COMMIT")
	})
	p.checkCopiedTables(addMissingValueSQL) // The table now has a TOAST table, which shows a conversion on either source.
	p.exec("VACUUM FULL t")
	checkOpenCommand("COMMIT")
}

func TestReassignOwnedAfterVacuumFullCausesNoCopy(t *testing.T) {
	t.Parallel()
	p := startPair(t, rewriteFixture+`; CREATE ROLE first; CREATE ROLE second;
		ALTER TABLE t ADD note text, OWNER TO first; GRANT SELECT (a) ON t TO PUBLIC`)
	p.run("SELECT")
	p.exec("VACUUM FULL t")
	p.checkCopiedTables("REASSIGN OWNED BY first TO second")
}

// downgradeColumnStorage imitates release 76adb19, which stored fewer fields, and kept the file that preceded VACUUM FULL.
func (p *pair) downgradeColumnStorage() {
	_, err := p.store.Exec(p.t.Context(), `UPDATE slipstream.object SET definition = jsonb_set(definition, '{storage}',
		(definition -> 'storage') - '{options,address,toast,default}'::text[] || '{"file": 1}') WHERE class = 'column' AND definition ? 'storage'`)
	p.must(err)
}

func TestCommandsAfterVacuumFullOfAMissingValueCauseNoCopyOnTheWALSource(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TABLE parent (id int PRIMARY KEY, a int) PARTITION BY LIST (id); CREATE ROLE other;
		CREATE SCHEMA archive; CREATE TABLE t (id int PRIMARY KEY, a int); INSERT INTO t VALUES (1, 1)`)
	const detachSQL = "ALTER TABLE parent DETACH PARTITION t"
	for _, commands := range [][]string{
		{detachSQL},
		{detachSQL + " CONCURRENTLY"},
		{"ALTER TABLE t OWNER TO other", "ALTER TABLE t OWNER TO CURRENT_USER", detachSQL},
		{"ALTER TABLE t SET SCHEMA archive", "ALTER TABLE archive.t SET SCHEMA public", detachSQL},
		{"BEGIN ISOLATION LEVEL SERIALIZABLE; DO $$ BEGIN " + detachSQL + "; END $$; COMMIT"},
		{"REINDEX TABLE t", "GRANT SELECT ON t TO other", "ALTER TABLE parent ALTER a SET STATISTICS 5", detachSQL},
		{"REVOKE SELECT ON ALL TABLES IN SCHEMA public FROM other", "REINDEX TABLE t", "SELECT slipstream.audit_catalogs()", detachSQL},
	} {
		checkCommands := func(rewrite func(), expected ...string) {
			p.checkCopiedTables(`ALTER TABLE parent ATTACH PARTITION t FOR VALUES IN (1);
				ALTER TABLE parent DROP a, ADD a int DEFAULT 5; ALTER TABLE parent ALTER a DROP DEFAULT`)
			rewrite()
			for _, sql := range commands {
				p.exec(sql)
			}
			p.checkCopiedTables("SELECT -- after "+strings.Join(commands, "; "), expected...)
		}
		convert := func() { p.execWithoutTriggers("ALTER TABLE parent ALTER a TYPE int USING a + 1") }
		p.runOnWALSource(func() { checkCommands(func() { p.exec("VACUUM FULL parent") }) })
		checkCommands(convert, "t")
		checkCommands(func() { convert(); p.exec("VACUUM FULL parent") }, "t")
		checkCommands(func() { p.exec("VACUUM FULL parent"); convert() }, "t")
	}
	p.checkMatch()
}

func TestAuditFindsAConversionAfterVacuumFullAndAGrantOfItsTransaction(t *testing.T) {
	t.Parallel()
	p := startPair(t, rewriteFixture)
	p.checkCopiedTables(addMissingValueSQL)
	p.exec("VACUUM FULL t")
	p.exec("BEGIN; GRANT SELECT ON t TO PUBLIC")
	p.execWithoutTriggers(conversionSQL)
	p.checkCopiedTables("COMMIT", "t")
}
