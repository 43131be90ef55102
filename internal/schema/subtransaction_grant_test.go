package schema

import "testing"

func TestGrantInSubtransactionCopiesNoMaterializedView(t *testing.T) {
	t.Parallel()
	p := startPair(t, rewriteFixture)
	for _, sql := range []string{
		"BEGIN; SAVEPOINT s; GRANT SELECT ON m TO PUBLIC; COMMIT",
		"BEGIN; SAVEPOINT s; GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC; COMMIT",
		"DO $$ BEGIN REVOKE SELECT ON m FROM PUBLIC; EXCEPTION WHEN undefined_table THEN END $$",
	} {
		p.checkCopiedTables(sql)
		p.checkCopiedTables("ALTER MATERIALIZED VIEW m SET (fillfactor = 70)")
		p.execWithoutTriggers("REFRESH MATERIALIZED VIEW m")
		p.checkCopiedTables(sql, "m")
	}
}
