package schema

import (
	"errors"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/description"
)

const temporaryColumnsSQL = `DO $$ BEGIN FOR i IN 1..20 LOOP
		EXECUTE format('CREATE TEMP TABLE scratch_%s (%s)', i, (SELECT string_agg('c' || n || ' int', ',') FROM generate_series(1, 1000) n));
	END LOOP; END $$`

func TestAuditLooksUpNoColumnOfATemporaryTable(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, "")
	p.exec(temporaryColumnsSQL)
	const scanCountSQL = "SELECT pg_stat_get_xact_numscans('pg_class_oid_index'::regclass) + pg_stat_get_xact_numscans('pg_class'::regclass)"
	p.exec("BEGIN")
	initialCount := pgtest.QueryValue[int64](t, p.primary, scanCountSQL)
	p.exec("SELECT slipstream.audit_catalogs()")
	if scanCount := pgtest.QueryValue[int64](t, p.primary, scanCountSQL) - initialCount; scanCount > 10000 {
		t.Errorf("the audit scanned pg_class %d times for 20000 temporary columns, expected at most 10000", scanCount)
	}
}

func TestCommandAfterClusterCausesNoCopy(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
	for _, step := range []struct {
		exec          func(string)
		sql           string
		expectedCount int
	}{
		{p.exec, "CLUSTER t USING t_pkey; GRANT SELECT ON t TO PUBLIC", 0},
		{p.exec, "CLUSTER t USING t_pkey; REVOKE SELECT ON t FROM PUBLIC", 0},
		{p.execWithoutTriggers, "ALTER TABLE t ALTER a TYPE int USING a * 2; GRANT SELECT ON t TO PUBLIC", 1},
	} {
		p.run("ALTER TABLE t DROP IF EXISTS a, ADD a int DEFAULT 5")
		step.exec(step.sql)
		p.run("SELECT")
		if copied := p.copyTables(); len(copied) != step.expectedCount {
			t.Errorf("%s: copied %q, expected %d tables", step.sql, copied, step.expectedCount)
		}
		p.checkMatch()
	}
}

func TestAuditFindsAReplacedAggregate(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE FUNCTION add(int, int) RETURNS int RETURN $1 + $2; CREATE AGGREGATE total(int) (sfunc = add, stype = int, initcond = 0)")
	p.run("CREATE OR REPLACE AGGREGATE total(int) (sfunc = add, stype = int, initcond = 1)")
	p.run("ALTER FUNCTION add RENAME TO add_integers; GRANT EXECUTE ON FUNCTION total TO PUBLIC")
	p.checkSameResult("SELECT total(5)::text")
	p.execWithoutTriggers("CREATE OR REPLACE AGGREGATE total(int) (sfunc = int4mul, stype = int, initcond = 1)")
	if err := p.replay(); !errors.Is(err, description.ErrReseed) {
		t.Errorf("replay returned %v, expected ErrReseed", err)
	}
}
