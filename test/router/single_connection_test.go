package router

import (
	"errors"
	"fmt"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

const indirectStateFixture = `
	CREATE ROLE object_owner ROLE app;
	CREATE FUNCTION reseed() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM setseed(0.5); RETURN NULL; END';
	CREATE TABLE sample (id int PRIMARY KEY) PARTITION BY LIST (id);
	CREATE TABLE sample_rest PARTITION OF sample DEFAULT;
	CREATE TRIGGER reseed AFTER INSERT ON sample_rest FOR EACH ROW EXECUTE FUNCTION reseed();
	CREATE TABLE experiment AS SELECT 1 AS id;
	ALTER TABLE experiment ADD PRIMARY KEY (id);
	CREATE TABLE trial (id int PRIMARY KEY REFERENCES experiment ON DELETE CASCADE);
	INSERT INTO trial VALUES (1);
	CREATE TRIGGER reseed AFTER DELETE ON trial FOR EACH ROW EXECUTE FUNCTION reseed();
	CREATE TABLE category (id int PRIMARY KEY);
	ALTER TABLE trial ADD category_id int REFERENCES category;
	GRANT ALL ON sample, experiment, category TO app;`

// TestStateWithOneConnection has one connection to each server, so each client takes it from the previous one.
func TestStateWithOneConnection(t *testing.T) {
	t.Parallel()
	startFleet(t, clustertest.Options{RoutesWrites: true, ReplicaCount: 1, Fixture: writeFixture + indirectStateFixture},
		"--pool-size", "1", "--primary-pool-size", "1").runInOrder(t,
		namedTest{"empty value", testEmptyValueOverridesConfiguration},
		namedTest{"role none", testRoleNoneOverridesDefault},
		namedTest{"indirect triggers", testIndirectTriggerPins},
		namedTest{"revoked catalog", testWriterWithoutCatalogPrivilege},
		namedTest{"host rules", testHostRuleForWriter},
		namedTest{"operator", testSeedBehindOperator},
	)
}

// expectOnNewBackends checks the select list columns after other clients have taken both of the client's connections.
func (f *fleet) expectOnNewBackends(t *testing.T, c *client, columns, expected string) {
	t.Helper()
	for range 2 {
		f.takePrimarySlot(t)
		c.expectOnReplica(columns, expected)
		c.expect(onPrimary("SELECT "+columns), expected+" I")
	}
}

func testEmptyValueOverridesConfiguration(t *testing.T, f *fleet) {
	const column = "concat('<', current_setting('app.scope', true), '>')"
	f.connect(t).expect(onReplica, "t I") // Its pool is older than the default.
	primary := f.ConnectPrimary(t)
	for _, sql := range []string{"SET app.scope = ''", "ALTER SYSTEM SET app.scope = 'all'", "SELECT pg_reload_conf()"} {
		_, err := primary.Exec(t.Context(), sql)
		testsupport.RequireNoError(t, err)
	}
	pgtest.WaitUntil(t, "the replica has the configured value", func() bool {
		probe := f.connect(t)
		defer probe.disconnect()
		return probe.query(onReplica+", "+column) == "t <all> I"
	})
	for _, command := range []string{"SET app.scope = ''", onPrimary("SET app.scope = ''")} {
		c := f.connect(t)
		c.expect(command, "I")
		f.expectOnNewBackends(t, c, column, "<>")
	}
}

func testRoleNoneOverridesDefault(t *testing.T, f *fleet) {
	for _, test := range []struct{ command, options string }{
		{"ALTER ROLE app SET role = object_owner", ""},
		{"ALTER ROLE app RESET role", "-c role=object_owner"},
	} {
		f.ExecPrimary(t, test.command)
		f.WaitUntilCaughtUp(t)
		c := f.connect(t, "options="+test.options)
		c.expect("SET ROLE NONE", "I")
		f.expectOnNewBackends(t, c, "current_user", "app")
		c.expect("RESET ROLE", "I")
		f.expectOnNewBackends(t, c, "current_user", "object_owner")
	}
}

func testIndirectTriggerPins(t *testing.T, f *fleet) {
	for command, expected := range map[string]string{
		"INSERT INTO sample VALUES (1)": "f I",
		"DELETE FROM experiment":        "f I",
		"DELETE FROM category":          "t I",
	} {
		c := f.connect(t)
		c.expect(command, "I")
		if response := c.query(onReplica); response != expected {
			t.Errorf("after %s: got %q, expected %q", command, response, expected)
		}
		c.disconnect()
	}
}

func testWriterWithoutCatalogPrivilege(t *testing.T, f *fleet) {
	f.ExecPrimary(t, "REVOKE SELECT ON pg_proc FROM PUBLIC")
	defer f.ExecPrimary(t, "GRANT SELECT ON pg_proc TO PUBLIC")
	c := f.connect(t)
	c.expect("UPDATE counter SET value = 0", "I")
	var err error
	if response := c.query(onReplica); response != "t I" {
		err = fmt.Errorf("got %s", response)
	}
	testsupport.ExpectKnownIssue(t, "A revoked catalog privilege pins each writer", "got f I", err)
}

func testHostRuleForWriter(t *testing.T, f *fleet) {
	c := f.connectFrom(t, 5)
	f.loadHostRules(t, "host all all 127.0.0.5/32 reject\n")
	f.takePrimarySlot(t)
	var err error
	if c.query("UPDATE counter SET value = 0") == "I" {
		err = errors.New("the write has succeeded")
	}
	testsupport.ExpectKnownIssue(t, "New host rules do not end a session that only writes", "has succeeded", err)
}

// testSeedBehindOperator is the last subtest, because its operator moves other reads to the primary.
func testSeedBehindOperator(t *testing.T, f *fleet) {
	f.ExecPrimary(t, `CREATE FUNCTION apply_seed(seed float8) RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM setseed(seed); RETURN 1; END';
		CREATE OPERATOR ### (FUNCTION = apply_seed, RIGHTARG = float8)`)
	f.WaitUntilCaughtUp(t)
	const metric = `primary_pins_total{cause="random_seed"}`
	c, pinCount, exportCount := f.connect(t), f.getMetric(t, metric), f.getMetric(t, "exports_total")
	c.expect(onPrimary("SELECT ### 0.5"), "1 I")
	pgtest.WaitUntil(t, "the router exports the session's state", func() bool { return f.getMetric(t, "exports_total") > exportCount })
	c.expect(onPrimary("SELECT 1"), "1 I") // It follows the end of the export.
	var err error
	if f.getMetric(t, metric) == pinCount {
		err = errors.New("the session is not pinned")
	}
	testsupport.ExpectKnownIssue(t, "A routed session can lose state that no query shows", "not pinned", err)
}
