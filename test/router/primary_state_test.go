package router

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

const primaryStateFixture = `
	CREATE EXTENSION pg_trgm;
	ALTER ROLE app SET app.region = 'north';
	CREATE FUNCTION evaluate(sql text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; END';
	CREATE FUNCTION assign_formatted(name text) RETURNS void LANGUAGE plpgsql AS
		$$BEGIN EXECUTE format('SELECT set_config(''%s'', ''x'', false)', name); END$$;
	CREATE VIEW seeding AS SELECT setseed(0.5)::text;
	CREATE VIEW assigning AS SELECT assign('view');
	CREATE VIEW outer_view AS TABLE assigning;
	CREATE FUNCTION assign_atomically(name text) RETURNS text RETURN set_config(name, 'x', false);
	CREATE TABLE defaulted (id text PRIMARY KEY DEFAULT assign('default'));
	CREATE TABLE audited (id int PRIMARY KEY);
	CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
		IF NEW.id::text = 'set' THEN RAISE EXCEPTION 'Set quantity'; END IF;
		EXECUTE 'UPDATE ' || 'counter' || ' SET ' || 'value = 0';
		SET lock_timeout = '7s';
		RETURN NEW; END$$;
	CREATE TRIGGER audit AFTER INSERT ON audited FOR EACH ROW EXECUTE FUNCTION audit();
	CREATE FUNCTION unused_trigger() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN EXECUTE 'SET ' || NEW.name || ' = 1'; END$$;
	GRANT ALL ON seeding, assigning, outer_view, defaulted, audited TO app;`

// TestStateOnPrimary has one connection to the primary, so each client's write takes the slot of the previous client.
func TestStateOnPrimary(t *testing.T) {
	t.Parallel()
	startFleet(t, clustertest.Options{RoutesWrites: true, ReplicaCount: 1, Fixture: writeFixture + primaryStateFixture},
		"--primary-pool-size", "1").runInOrder(t,
		namedTest{"exclusive backends", testPrimaryBackendServesOneSession},
		namedTest{"local buffers", testSettingThatUsedBackendRefuses},
		namedTest{"settings", testSettingsSurviveTheirBackend},
		namedTest{"hidden names", testReadFindsHiddenAssignment},
		namedTest{"hidden state", testHiddenStatePins},
		namedTest{"configured placeholder", testConfiguredPlaceholderFollowsReload},
		namedTest{"locked definitions", testExportBesideLockedDefinition},
		namedTest{"failed export", testFailedExportIsCounted},
		namedTest{"sequences", testSequenceReadersShareThePool},
		namedTest{"invalid freshness setting", testInvalidFreshnessSettingOnPrimary},
		namedTest{"revocations", testRevocationEndsWriter},
	)
}

// onPrimary returns sql in a transaction, which runs on the primary.
func onPrimary(sql string) string { return "BEGIN; " + sql + "; COMMIT" }

func testPrimaryBackendServesOneSession(t *testing.T, f *fleet) {
	first, second := f.connect(t), f.connect(t)
	backend := first.query(onPrimary("SELECT pg_backend_pid()"))
	first.expect(onReplica, "t I")
	first.expect(onPrimary("SELECT pg_backend_pid()"), backend)
	if other := second.query(onPrimary("SELECT pg_backend_pid()")); other == backend || strings.Contains(other, "!") {
		t.Errorf("the second client got %q, and the first one %q", other, backend)
	}
}

func testSettingThatUsedBackendRefuses(t *testing.T, f *fleet) {
	first, second := f.connect(t), f.connect(t)
	first.expect(onPrimary("CREATE TEMP TABLE staged ON COMMIT DROP AS SELECT 1"), "I")
	for _, c := range []*client{first, second} {
		c.expect("SET temp_buffers = '32MB'; "+onReplica, "t I")
		c.expect(onPrimary("SHOW temp_buffers"), "32MB I")
	}
}

// takePrimarySlot closes the other clients' backend. It waits for as long as one is pinned.
func (f *fleet) takePrimarySlot(t *testing.T) {
	t.Helper()
	other := f.connect(t)
	other.expect(onPrimary("SELECT 1"), "1 I")
	other.disconnect()
}

func (c *client) disconnect() { _ = c.conn.Conn().Close() }

// expectOnReplica fails if the client is pinned to the primary. expected has the values of the select list columns.
func (c *client) expectOnReplica(columns, expected string) {
	c.t.Helper()
	c.expect(onReplica+", "+columns, "t "+expected+" I")
}

func testSettingsSurviveTheirBackend(t *testing.T, f *fleet) {
	longName := strings.Repeat("a", 40) + "." + strings.Repeat("b", 40)
	for _, test := range []struct{ command, columns, expected string }{
		{"SET session.user_id = 1", "current_setting('session.' || 'user_id')", "1"},
		{"SET " + longName + " = 1", "current_setting('" + longName + "')", "1"},
		{"INSERT INTO audited VALUES (1)", "current_setting('lock_timeout')", "7s"},
		{"SELECT evaluate('SET app.argument = 1')", "current_setting('app.argument')", "1"},
		{"SET LOCAL pg_trgm.similarity_threshold = 0.9", "'abcd' % 'abcde'", "t"},
		{"SELECT show_limit(); SET pg_trgm.similarity_threshold = 0.57142856", "'abcd' % 'abcde'", "t"},
		{"SELECT show_limit(); SET pg_trgm.similarity_threshold = 0.57142865", "'abcd' % 'abcde'", "f"},
	} {
		c := f.connect(t)
		if response := c.query(onPrimary(test.command)); strings.Contains(response, "!") {
			t.Fatalf("%s: %s", test.command, c.lastError)
		}
		c.expectOnReplica(test.columns, test.expected)
		f.takePrimarySlot(t)
		c.expect(onPrimary("SELECT "+test.columns), test.expected+" I")
		c.disconnect()
	}

	bound := f.connect(t)
	bound.prepare("assign", "SELECT set_config($1, $2, false)")
	bound.expect("BEGIN", "T")
	bound.send(&pgproto3.Bind{PreparedStatement: "assign", Parameters: [][]byte{[]byte("app.bound"), []byte("x")}}, &pgproto3.Execute{}, &pgproto3.Sync{})
	bound.expectResponse("set_config with parameters", "x T")
	bound.send(&pgproto3.Parse{Query: "SELECT FROM evaluate($1)"}, &pgproto3.Bind{Parameters: [][]byte{[]byte("SET app.evaluated = y")}},
		&pgproto3.Execute{}, &pgproto3.Sync{})
	bound.expectResponse("SQL as a parameter", "parsed T")
	bound.expect("COMMIT", "I")
	f.takePrimarySlot(t)
	bound.expectOnReplica("current_setting('app.bound'), current_setting('app.evaluated')", "x y")
}

func testReadFindsHiddenAssignment(t *testing.T, f *fleet) {
	c := f.connect(t)
	c.expect(onPrimary("SELECT FROM evaluate(reverse('1 = desrever.ppa TES'))"), "I")
	c.expect(onReplica, "t I")
	c.expectOnReplica("current_setting('app.reversed', true)", "1")

	c.expect(onPrimary("SELECT FROM evaluate(reverse('1 = tsol.ppa TES'))"), "I")
	f.takePrimarySlot(t)
	var err error
	if response := c.query("SELECT current_setting('app.lost', true)"); response != "1 I" {
		err = fmt.Errorf("got %s", response)
	}
	testsupport.ExpectKnownIssue(t, "A routed session can lose state that no query shows", "got NULL I", err)
}

func testHiddenStatePins(t *testing.T, f *fleet) {
	for _, test := range []struct{ command, cause string }{
		{"TABLE seeding", "random_seed"},
		{"SELECT assign_formatted('app.formatted')", "unknown_setting_name"},
		{"SELECT assign_atomically('app.atomic')", "unknown_setting_name"},
		{"TABLE outer_view", "unknown_setting_name"},
		{"INSERT INTO defaulted DEFAULT VALUES", "unknown_setting_name"},
		{"SELECT set_limit((1 / 3.0)::real)", "rounded_setting"},
		{"LISTEN news", "listen"},
	} {
		metric := fmt.Sprintf("primary_pins_total{cause=%q}", test.cause)
		c, count := f.connect(t), f.getMetric(t, metric)
		c.query(onPrimary(test.command))
		c.expect(onReplica, "f I")
		if actual := f.getMetric(t, metric); actual != count+1 {
			t.Errorf("%s: %s has changed from %d to %d", test.command, metric, count, actual)
		}
		c.disconnect()
	}
}

func testConfiguredPlaceholderFollowsReload(t *testing.T, f *fleet) {
	const read = "SELECT current_setting('app.configured', true)"
	primary := f.ConnectPrimary(t)
	configure := func(value string) {
		for _, sql := range []string{"SET app.configured = ''", "ALTER SYSTEM SET app.configured = " + value, "SELECT pg_reload_conf()"} {
			_, err := primary.Exec(t.Context(), sql)
			testsupport.RequireNoError(t, err)
		}
	}
	c := f.connect(t)
	for _, value := range []string{"first", "second"} {
		configure(value)
		pgtest.WaitUntil(t, "the session has the configured value", func() bool { return c.query(onPrimary(read)) == value+" I" })
		c.expect(onReplica, "t I")
		f.takePrimarySlot(t)
	}
}

func testExportBesideLockedDefinition(t *testing.T, f *fleet) {
	f.ExecPrimary(t, `CREATE TABLE locked (id int PRIMARY KEY);
		CREATE FUNCTION count_locked() RETURNS bigint RETURN (SELECT count(*) FROM locked);
		CREATE VIEW locked_view AS SELECT set_config('app.locked', id::text, false) FROM locked`)
	f.WaitUntilCaughtUp(t)
	_, err := f.ConnectPrimary(t).Exec(t.Context(), "BEGIN; LOCK locked")
	testsupport.RequireNoError(t, err)
	c := f.connect(t)
	c.expect("UPDATE counter SET value = 0", "I")
	c.expect(onReplica, "t I")
}

func testFailedExportIsCounted(t *testing.T, f *fleet) {
	f.ExecPrimary(t, "REVOKE EXECUTE ON FUNCTION pg_lock_status FROM PUBLIC")
	c := f.connect(t)
	c.expect("UPDATE counter SET value = 0", "I")
	c.expect(onReplica, "f I")
	if count := f.getMetric(t, `primary_pins_total{cause="failed_export"}`); count != 1 {
		t.Errorf("the router has counted %d pins", count)
	}
	f.ExecPrimary(t, "GRANT EXECUTE ON FUNCTION pg_lock_status TO PUBLIC")
	pgtest.WaitUntil(t, "the session reads from a replica again", func() bool { return c.query(onReplica) == "t I" })
}

func testInvalidFreshnessSettingOnPrimary(t *testing.T, f *fleet) {
	c := f.connect(t)
	var err error
	if response := c.query(onPrimary("SET slipstream.max_stalenes = 0")); response == "I" {
		err = errors.New("the assignment has succeeded")
		c.expect(onReplica, "f I")
	}
	testsupport.ExpectKnownIssue(t, "The primary accepts an invalid freshness setting", "has succeeded", err)
}

func testRevocationEndsWriter(t *testing.T, f *fleet) {
	for index, command := range []string{"ALTER ROLE %s NOLOGIN", "ALTER ROLE %s VALID UNTIL '2000-01-01'", "DROP ROLE %s"} {
		role := fmt.Sprint("revoked", index)
		f.ExecPrimary(t, "CREATE ROLE "+role+" LOGIN PASSWORD 'secret'")
		f.WaitUntilCaughtUp(t)
		c := f.connect(t, "user="+role)
		response := c.query(onPrimary("SELECT 1"))
		f.ExecPrimary(t, fmt.Sprintf(command, role))
		pgtest.WaitUntil(t, "the session ends", func() bool {
			response = c.query(onPrimary("SELECT 1"))
			return response != "1 I"
		})
		if response != "!28000 closed" {
			t.Errorf("%s: got %q (last error: %s)", command, response, c.lastError)
		}
	}
}
