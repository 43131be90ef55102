package schema

import (
	"slices"
	"testing"
)

func TestOversizedSettingsRefuseOnlyTheirRoles(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE ROLE large LOGIN; CREATE ROLE small LOGIN")
	setText := func(object, byteCount string) {
		p.run("SELECT FROM set_config('app.text', repeat('a', " + byteCount + "), true); ALTER " + object + " SET app.text FROM CURRENT")
	}
	checkRefusedRoles := func(expected ...string) {
		t.Helper()
		actual := p.queryLines(p.store, `SELECT rolname FROM slipstream.rejected_setting JOIN pg_roles ON oid = role_oid
			WHERE rolname IN ('large', 'small') AND reason ~ 'at most 2 MiB'`)
		if !slices.Equal(actual, expected) {
			t.Errorf("refused roles are %q, expected %q", actual, expected)
		}
	}
	setText("ROLE small", "100000")
	setText("ROLE large", "3000000")
	checkRefusedRoles("large")
	if p.getPrimaryVersion() < 18 {
		p.run(`DO $$ BEGIN EXECUTE format('ALTER ROLE large PASSWORD ''SCRAM-SHA-256$4096:%s$%2$s:%2$s''', repeat('a', 3000000), repeat('A', 43) || '='); END $$`)
	}
	p.run("ALTER ROLE large RESET ALL")
	checkRefusedRoles()
	setText("ROLE ALL", "3000000")
	checkRefusedRoles("large", "small")
	p.checkSmallPayloads()
}
