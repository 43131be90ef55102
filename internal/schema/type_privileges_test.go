package schema

import (
	"slices"
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func TestPrivilegesOfOneTypeRewriteNoOtherType(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE ROLE app; CREATE ROLE guest; ALTER DEFAULT PRIVILEGES GRANT USAGE ON TYPES TO app")
	p.run("CREATE TYPE usable AS ENUM (); CREATE TYPE restricted AS ENUM (); REVOKE USAGE ON TYPE restricted FROM PUBLIC")
	const versionsSQL = "SELECT xmin::text FROM pg_type WHERE typname IN ('usable', 'restricted') ORDER BY oid"
	expected := p.queryLines(p.store, versionsSQL)
	for _, change := range []string{
		"ALTER DEFAULT PRIVILEGES REVOKE USAGE ON TYPES FROM PUBLIC; CREATE TYPE added AS ENUM ()", "DROP TYPE added; CREATE TYPE added AS ENUM ()",
		"REVOKE USAGE ON TYPE added FROM app", "GRANT USAGE ON TYPE added TO PUBLIC",
	} {
		p.run(change)
		p.checkSameResult(`SELECT concat(typname, has_type_privilege('app', oid, 'USAGE'), has_type_privilege('guest', oid, 'USAGE'))
			FROM pg_type WHERE typname IN ('usable', 'restricted', 'added') ORDER BY typname`)
		if actual := p.queryLines(p.store, versionsSQL); !slices.Equal(actual, expected) {
			t.Errorf("after %s, the other types' rows have the xmin %v, expected %v", change, actual, expected)
		}
	}
	if pgtest.QueryValue[bool](t, p.store, "SELECT definition::text ~ 'usable' FROM slipstream.object WHERE class = 'builtinPrivileges'") {
		t.Error("the description lists type usable, on which PUBLIC has USAGE")
	}
}
