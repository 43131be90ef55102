package router

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

// TestBackendsStartFromTheLogin has one connection to each server, so a client of another pool closes the previous one's.
func TestBackendsStartFromTheLogin(t *testing.T) {
	t.Parallel()
	startFleet(t, clustertest.Options{RoutesWrites: true, ReplicaCount: 1, Fixture: writeFixture}, "--pool-size", "1", "--primary-pool-size", "1").runInOrder(t,
		namedTest{"defaults", testSessionKeepsLoginDefaults},
		namedTest{"read-only default", testNewSessionGetsReadOnlyDefault},
		namedTest{"password", testNewPasswordAppliesAtOnce},
		namedTest{"login trigger", testLoginTriggerAppliesOnBothServers},
	)
}

func testSessionKeepsLoginDefaults(t *testing.T, f *fleet) {
	const columns = "current_setting('search_path'), current_setting('lock_timeout'), current_setting('work_mem'), current_setting('app.region')"
	expectOnBoth := func(c *client, expected string) {
		t.Helper()
		c.expectOnReplica(columns, expected)
		c.expect(onPrimary("SELECT "+columns), expected+" I")
	}
	f.ExecPrimary(t, "ALTER ROLE app SET search_path = blue, public; ALTER ROLE app SET work_mem = '5MB'; ALTER ROLE app SET app.region = 'a b'")
	earlier := f.connect(t)
	f.ExecPrimary(t, "ALTER ROLE app SET search_path = green; ALTER ROLE app RESET work_mem; ALTER ROLE app SET lock_timeout = '7s'")
	later, stating := f.connect(t), f.connect(t, "options=-c lock_timeout=8s")
	for range 2 {
		expectOnBoth(later, "green 7s 4MB a b")
		expectOnBoth(earlier, "blue, public 0 5MB a b")
	}
	earlier.queryValue("SET search_path = other; RESET search_path; SET app.region = ''")
	f.ExecPrimary(t, "ALTER ROLE app RESET search_path; ALTER ROLE app RESET lock_timeout; ALTER ROLE app RESET app.region")
	expectOnBoth(stating, "green 8s 4MB a b")
	expectOnBoth(earlier, "blue, public 0 5MB ")
}

func testNewSessionGetsReadOnlyDefault(t *testing.T, f *fleet) {
	f.connect(t).expect("UPDATE counter SET value = 0", "I")
	f.ExecPrimary(t, "ALTER ROLE app SET default_transaction_read_only = on")
	f.connect(t).expect("UPDATE counter SET value = 0", "!25006 default_transaction_read_only=on I")
	f.ExecPrimary(t, "ALTER ROLE app RESET default_transaction_read_only")
}

func testNewPasswordAppliesAtOnce(t *testing.T, f *fleet) {
	for range 5 {
		f.ExecPrimary(t, "ALTER ROLE app PASSWORD 'other'")
		f.expectLoginError(t, "28P01")
		f.ExecPrimary(t, "ALTER ROLE app PASSWORD 'secret'")
		f.connect(t).disconnect()
	}
}

func testLoginTriggerAppliesOnBothServers(t *testing.T, f *fleet) {
	if pgtest.QueryValue[int](t, f.ConnectPrimary(t), "SELECT current_setting('server_version_num')::int") < 170000 {
		t.Skip("login triggers need PostgreSQL 17")
	}
	const columns = "current_setting('app.tenant', true), current_setting('app.changed', true), current_setting('work_mem')"
	f.ExecPrimary(t, `CREATE FUNCTION assign_tenant() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN
		IF session_user = 'app' THEN
			SET app.tenant = 'north';
			SET app.changed = 'initial';
			IF NOT pg_is_in_recovery() THEN SET work_mem = '9MB'; END IF;
		END IF; END$$;
		CREATE EVENT TRIGGER assign_tenant ON login EXECUTE FUNCTION assign_tenant()`)
	f.WaitUntilCaughtUp(t)
	c := f.connect(t)
	c.expect("SET app.changed = 'own'; "+onReplica, "t I")
	for range 2 {
		c.expect(onPrimary("SELECT "+columns), "north own 9MB I")
		c.expectOnReplica(columns, "north own 9MB")
		f.takePrimarySlot(t)
	}
	c.expect("RESET app.tenant; RESET work_mem", "I")
	c.expect(onPrimary("SELECT "+columns), " own 4MB I")
}
