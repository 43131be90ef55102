package access

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestReplicaFollowsPrivilegesOnTypes(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: `CREATE ROLE tenant; CREATE TYPE mood AS ENUM ('glad'); REVOKE USAGE ON TYPE mood FROM PUBLIC;
		CREATE DOMAIN amount AS int; CREATE TABLE item (id int PRIMARY KEY); GRANT SELECT (tableoid) ON item TO tenant`})
	reader := c.ConnectReplicaWithLongWait(t, 0)
	for _, step := range []struct {
		change, typeName string
		expected         bool
	}{
		{"SELECT", "mood", false},
		{"GRANT USAGE ON TYPE mood TO tenant", "mood[]", true},
		{"REVOKE USAGE ON DOMAIN amount FROM PUBLIC", "amount", false},
		{"DROP DOMAIN amount; CREATE DOMAIN amount AS int", "amount", true},
		{"REVOKE USAGE ON TYPE item, money FROM PUBLIC", "money", false},
		{"ALTER TABLE item RENAME TO article", "article", false},
		{"ALTER DEFAULT PRIVILEGES REVOKE USAGE ON TYPES FROM PUBLIC; CREATE TYPE pair AS (x int)", "pair", false},
	} {
		c.ExecPrimary(t, step.change)
		c.WaitUntilCaughtUp(t)
		if actual := pgtest.QueryValue[bool](t, reader, "SELECT has_type_privilege('tenant', $1::text, 'USAGE')", step.typeName); actual != step.expected {
			t.Errorf("after %s, USAGE on %s is %t, expected %t", step.change, step.typeName, actual, step.expected)
		}
	}
	if !pgtest.QueryValue[bool](t, reader, "SELECT has_column_privilege('tenant', 'article', 'tableoid', 'SELECT')") {
		t.Error("role tenant lacks the granted SELECT on column tableoid")
	}
}
