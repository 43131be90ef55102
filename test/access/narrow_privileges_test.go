package access

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
)

func TestNarrowPrivilegesFollowOwnersAndMemberships(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{Fixture: `CREATE ROLE root SUPERUSER; CREATE ROLE alice LOGIN PASSWORD 'secret' IN ROLE pg_write_all_data; CREATE ROLE bob;
		CREATE TABLE item (id int PRIMARY KEY); ALTER TABLE item OWNER TO bob; GRANT SELECT (ctid) ON item TO bob`})
	for range 3 {
		c.exec("REASSIGN OWNED BY bob TO alice")
		c.checkBoth("", "SELECT has_column_privilege('bob', 'item', 'ctid', 'SELECT')", "f")
		c.exec("REASSIGN OWNED BY alice TO bob")
		c.checkBoth("", "SELECT has_column_privilege('alice', 'item', 'ctid', 'SELECT')", "f")
	}
	if c.query(c.PrimaryDSN, "SELECT to_regclass('pg_parameter_acl')") != "" {
		for _, step := range []struct{ change, expected string }{
			{"GRANT SET ON PARAMETER track_functions TO pg_write_all_data; GRANT ALL ON PARAMETER track_io_timing TO root", "t|f"},
			{"GRANT root TO alice", "t|t"},
			{"REVOKE SET ON PARAMETER track_functions FROM pg_write_all_data", "f|t"},
			{"REVOKE root FROM alice", "f|f"},
		} {
			c.exec(step.change)
			c.checkBoth(formatLogin("alice"), "SELECT has_parameter_privilege(unnest('{track_functions,track_io_timing}'::text[]), 'SET')", step.expected)
		}
	}
	c.checkSeedCount(1)
}
