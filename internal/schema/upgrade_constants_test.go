package schema

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
)

// runWithRegroupedConstants has the primary describe the objects of sql as earlier releases did: a tsquery has no parentheses and no binding.
func (p *pair) runWithRegroupedConstants(sql string) {
	p.t.Helper()
	definition := pgtest.QueryValue[string](p.t, p.primary, "SELECT pg_get_functiondef('slipstream.may_have_right_nested_tsquery'::regproc)")
	p.execWithoutTriggers("CREATE OR REPLACE FUNCTION slipstream.may_have_right_nested_tsquery(tree text) RETURNS boolean RETURN false")
	p.run(sql)
	p.execWithoutTriggers(definition)
}

func TestTableWithARegroupedConstantOfAnEarlierReleaseSurvivesDDL(t *testing.T) {
	t.Parallel()
	p := startPair(t, "")
	p.runWithRegroupedConstants(`
		CREATE TABLE document (id int PRIMARY KEY, body tsvector, is_match bool GENERATED ALWAYS AS (body @@ 'a & (b & c)') STORED,
			label varchar(9) GENERATED ALWAYS AS ((body @@ 'a | (b | c)')::text) STORED);
		CREATE INDEX matches ON document (id) WHERE body @@ 'a & (b & c)'; CREATE POLICY matches ON document USING (body @@ 'a & (b & c)');
		CREATE VIEW matching AS SELECT id FROM document WHERE body @@ 'a & (b & c)';
		CREATE TABLE archive (id int, body tsvector, is_match bool GENERATED ALWAYS AS (body @@ 'a & (b & c)') STORED) PARTITION BY LIST ((body @@ 'a & (b & c)'));
		CREATE TABLE archived_match PARTITION OF archive (PRIMARY KEY (id)) FOR VALUES IN (true);
		INSERT INTO document VALUES (1, 'a b c'), (2, 'a'); INSERT INTO archive VALUES (1, 'a b c')`)
	checkTables := func() {
		p.copyTables()
		p.checkSameResult("SELECT d::text FROM document d UNION ALL SELECT a::text FROM archive a UNION ALL SELECT m::text FROM matching m ORDER BY 1")
		p.checkNoObjectFailed()
	}
	for _, sql := range []string{
		"ALTER TABLE document RENAME is_match TO is_flagged",
		"ALTER TABLE document ALTER is_flagged SET NOT NULL, ALTER label SET STATISTICS 10; INSERT INTO document VALUES (3, 'a b c d')",
		"ALTER TABLE document ALTER label TYPE varchar(20)",
		"ALTER INDEX matches RENAME TO flagged; ALTER POLICY matches ON document RENAME TO flagged; ALTER VIEW matching RENAME id TO number",
		"ALTER TABLE archive ADD note text; ALTER TABLE archive RENAME is_match TO is_flagged; ALTER TABLE archive RENAME TO old; ALTER TABLE old RENAME TO archive",
		"CREATE TABLE archived_rest PARTITION OF archive (PRIMARY KEY (id)) DEFAULT; INSERT INTO archive VALUES (2, 'a')",
	} {
		t.Log(sql)
		p.run(sql)
		checkTables()
	}
	p.checkOnEverySeed(checkTables)
}

func TestNewExpressionOfAnExistingColumnHasItsConstantsCompared(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE rule (id int PRIMARY KEY, query tsquery, is_listed bool GENERATED ALWAYS AS (query = 'a') STORED)")
	const expression = "(query = ANY ('{a & (b & c)}'))"
	if p.getPrimaryVersion() >= 17 {
		p.run("ALTER TABLE rule ALTER is_listed SET EXPRESSION AS " + expression)
	} else {
		p.run("ALTER TABLE rule DROP is_listed, ADD is_listed bool GENERATED ALWAYS AS " + expression + " STORED")
	}
	p.checkRefused("TABLE rule", "of a tsquery")
}
