package schema

import (
	"slices"
	"testing"
)

func TestPrivilegesOfOneBuiltinObjectRewriteNoOther(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE ROLE app; CREATE ROLE guest")
	p.run("REVOKE SELECT ON pg_cast FROM PUBLIC; GRANT SELECT (castfunc) ON pg_cast TO app; REVOKE EXECUTE ON FUNCTION initcap FROM PUBLIC")
	const versionsSQL = `SELECT xmin::text FROM pg_class WHERE relname = 'pg_cast' UNION ALL SELECT xmin::text FROM pg_attribute WHERE attname = 'castfunc'
		UNION ALL SELECT xmin::text FROM pg_proc WHERE proname = 'initcap'`
	expected := p.queryLines(p.store, versionsSQL)
	const createRangeSQL = "CREATE TYPE span AS RANGE (SUBTYPE = int)"
	for _, change := range []string{
		"REVOKE EXECUTE ON FUNCTION md5(text) FROM PUBLIC", "REVOKE EXECUTE ON FUNCTION md5(bytea) FROM PUBLIC", "GRANT EXECUTE ON FUNCTION md5(text) TO app",
		"GRANT EXECUTE ON FUNCTION md5(bytea) TO PUBLIC", "REVOKE SELECT ON pg_am FROM PUBLIC; GRANT SELECT (amname) ON pg_am TO app",
		"ALTER ROLE app RENAME TO swapped; ALTER ROLE guest RENAME TO app; ALTER ROLE swapped RENAME TO guest", "REVOKE SELECT (amname) ON pg_am FROM guest",
		"GRANT SELECT ON pg_am TO PUBLIC", "ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC; " + createRangeSQL,
		"DROP TYPE span; " + createRangeSQL, // The new constructors have the same entries as the dropped ones.
	} {
		p.run(change)
		p.checkSameResult(`SELECT concat(role_name, has_table_privilege(role_name, 'pg_am', 'SELECT'), has_column_privilege(role_name, 'pg_am', 'amname', 'SELECT'),
			ARRAY(SELECT has_function_privilege(role_name, oid, 'EXECUTE') FROM pg_proc WHERE proname IN ('md5', 'initcap', 'span') ORDER BY proname, proargtypes))
			FROM unnest('{app,guest}'::name[]) role_name`)
		if actual := p.queryLines(p.store, versionsSQL); !slices.Equal(actual, expected) {
			t.Errorf("after %s, the other objects' rows have the xmin %v, expected %v", change, actual, expected)
		}
	}
}
