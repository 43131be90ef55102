package router

import (
	"fmt"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/testsupport"
)

func compareResponse(actual, expected string) error {
	if actual != expected {
		return fmt.Errorf("got %q, expected %q", actual, expected)
	}
	return nil
}

func TestLimitsOfRouterWithPrimary(t *testing.T) {
	t.Parallel()
	startFleet(t, clustertest.Options{RoutesWrites: true, ReplicaCount: 1, Fixture: writeFixture + `
		CREATE VIEW described AS SELECT relname FROM pg_class WHERE relname = 'item';
		CREATE TABLE visit (id int PRIMARY KEY, address inet DEFAULT inet_client_addr());
		CREATE TABLE booking (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY);
		GRANT ALL ON described, visit, booking TO app`}, "--outage-staleness", "10min").runInOrder(t,
		namedTest{"OIDs", testOIDsInReadOnlyTransaction},
		namedTest{"addresses", testAddressInDefault},
		namedTest{"identity columns", testPreparedInsertWithIdentity},
		namedTest{"other writes", testWriteBesideRouter},
		namedTest{"outage", testCatalogReadsDuringOutage},
	)
}

func testOIDsInReadOnlyTransaction(t *testing.T, f *fleet) {
	c := f.connect(t)
	oid := strings.Fields(c.query("SELECT 'item'::regclass::oid"))[0]
	c.expect("SELECT "+oid+"::regclass", "item I")
	c.expect("BEGIN READ ONLY", "T")
	testsupport.ExpectKnownIssue(t, "A READ ONLY transaction has a replica's OIDs", `got "\d+ T"`,
		compareResponse(c.query("SELECT "+oid+"::regclass"), "item T"))
}

func testAddressInDefault(t *testing.T, f *fleet) {
	testsupport.ExpectKnownIssue(t, "Triggers and defaults get the router's address", `got "127.0.0.1 I"`,
		compareResponse(f.connectFrom(t, 3).query("INSERT INTO visit VALUES (1) RETURNING host(address)"), "127.0.0.3 I"))
}

func testPreparedInsertWithIdentity(t *testing.T, f *fleet) {
	c := f.connect(t)
	c.expect("BEGIN READ ONLY", "T")
	testsupport.ExpectKnownIssue(t, "A replica cannot prepare an INSERT into a table with an identity column", `got "!25006 E"`,
		compareResponse(c.query("PREPARE add AS INSERT INTO booking DEFAULT VALUES"), "T"))
}

func testWriteBesideRouter(t *testing.T, f *fleet) {
	c := f.connect(t)
	c.expect("SELECT value FROM counter", "0 I")
	f.relayLinks[0].cut()
	defer f.relayLinks[0].heal()
	f.ExecPrimary(t, "SET ROLE app; UPDATE counter SET value = 1; RESET ROLE")
	testsupport.ExpectKnownIssue(t, "A read can miss a write through another router", `got "0 I"|got "slipstream.outage_staleness=\w+ 0 I"`,
		compareResponse(c.query("SELECT value FROM counter"), "1 I"))
}

// testCatalogReadsDuringOutage stops the primary.
func testCatalogReadsDuringOutage(t *testing.T, f *fleet) {
	c := f.connect(t)
	c.expect("SET slipstream.max_staleness = off; UPDATE counter SET value = 2", "I")
	c.expect(onReplica+" FROM described", "f I")
	c.expect(onReplica, "t I")
	f.Primary.Stop()
	c.expect(onReplica+", relname FROM described", "t item I")
	c.expect("SELECT FROM missing", "!42P01 I")
	c.expect("SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *", " I")
	c.expect("DISCARD ALL", "I")
}
