package schema

import "testing"

const addMissingValueSQL = "ALTER TABLE t DROP a, ADD a int DEFAULT 5; ALTER TABLE t ALTER a DROP DEFAULT; GRANT UPDATE (a) ON t TO PUBLIC"

func TestCommandTellsAConversionOfAMissingValueFromCluster(t *testing.T) {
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
		p.checkCopiedTables(addMissingValueSQL)
		p.exec("VACUUM FULL t")
		p.checkCopiedTables(sql)
		p.checkCopiedTables(addMissingValueSQL)
		p.checkCopiedTables("CLUSTER t USING t_pkey;" + sql)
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
		p.checkCopiedTables(addMissingValueSQL)
		p.exec("VACUUM FULL t")
		checkOpenCommand(endSQL)
		p.checkCopiedTables(addMissingValueSQL)
		p.execWithoutTriggers(conversionSQL)
		checkOpenCommand(endSQL, "t")
	}
	p.checkCopiedTables(addMissingValueSQL)
	p.checkCopiedTables("ALTER TABLE t ADD note text")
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

	p.downgradeColumnStorage()
	p.checkCopiedTables("REASSIGN OWNED BY second TO first")
}

// downgradeColumnStorage imitates release 76adb19, which stored fewer fields, and kept the file that preceded VACUUM FULL.
func (p *pair) downgradeColumnStorage() {
	_, err := p.store.Exec(p.t.Context(), `UPDATE slipstream.object SET definition = jsonb_set(definition, '{storage}',
		(definition -> 'storage') - '{options,cmin,toast,default}'::text[] || '{"file": 1}') WHERE class = 'column' AND definition ? 'storage'`)
	p.must(err)
}
