package access

import (
	"fmt"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/testsupport"
)

// Graphical clients join catalogs of unreplicated objects when they describe an ordinary table.
func TestDescriptionOfATableBesideUnreplicatedObjects(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{Fixture: `CREATE TABLE item (id int PRIMARY KEY); CREATE ROLE alice LOGIN PASSWORD 'secret';
		CREATE FUNCTION log_command() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
		CREATE EVENT TRIGGER audit ON ddl_command_end EXECUTE FUNCTION log_command();
		CREATE FOREIGN DATA WRAPPER files; CREATE SERVER archive FOREIGN DATA WRAPPER files; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO alice`})
	c.exec("CREATE SUBSCRIPTION imported CONNECTION 'dbname=unused' PUBLICATION exported WITH (connect = false, slot_name = NONE)")
	for _, login := range []string{"", formatLogin("alice")} {
		c.checkReplica(login, "SELECT evtname FROM pg_event_trigger", refusedRead)
		c.checkReplica(login, "SELECT subname FROM pg_subscription", refusedRead)
		c.checkBoth(login, "SELECT relname, (SELECT count(*) FROM pg_seclabels WHERE objoid = c.oid) FROM pg_class c WHERE relname = 'item'", "item|0")
	}
	for _, sql := range []string{
		"SELECT relname, srvname FROM pg_class c LEFT JOIN pg_foreign_table ON ftrelid = c.oid LEFT JOIN pg_foreign_server s ON s.oid = ftserver WHERE relname = 'item'",
		"SELECT nspname, defaclacl FROM pg_namespace n LEFT JOIN pg_default_acl ON defaclnamespace = n.oid WHERE nspname = 'public'",
	} {
		var checkErr error
		if expected, actual := c.query(c.PrimaryDSN, sql), c.query(c.replicaDSN, sql); actual != expected {
			checkErr = fmt.Errorf("%s: got %q, expected %q", sql, actual, expected)
		}
		testsupport.ExpectKnownIssue(t, "A catalog that lacks an object fails every query that joins it", `got "55000.*are not replicated`, checkErr)
	}
}
