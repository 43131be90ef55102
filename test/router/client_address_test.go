package router

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

const addressFixture = `
	CREATE TABLE host_secret AS SELECT ('127.0.0.' || n)::inet AS address, 'secret' || n AS secret FROM generate_series(1, 9) n;
	ALTER TABLE host_secret ENABLE ROW LEVEL SECURITY;
	CREATE POLICY own_host ON host_secret USING (address = inet_client_addr());
	CREATE VIEW own_address AS SELECT host(inet_client_addr());
	GRANT SELECT ON host_secret, own_address TO PUBLIC;
	CREATE FUNCTION get_constant_address() RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN host(inet_client_addr()); END';
	CREATE FUNCTION get_address_after_error() RETURNS text LANGUAGE plpgsql STABLE
		AS 'BEGIN RETURN length(host(inet_client_addr())) / 0; EXCEPTION WHEN division_by_zero THEN RETURN (TABLE own_address); END';
	CREATE FUNCTION get_activity_address() RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT host(client_addr) FROM pg_stat_activity WHERE pid = pg_backend_pid()';
	CREATE FUNCTION get_bound_address() RETURNS text IMMUTABLE RETURN (SELECT host(client_addr) FROM pg_stat_activity WHERE pid = pg_backend_pid());
	CREATE FUNCTION get_tenant() RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RETURN current_setting('app.tenant'); END$$;
	CREATE FUNCTION get_bound_tenant() RETURNS text IMMUTABLE RETURN current_setting('app.tenant');
	CREATE FUNCTION get_bound_role() RETURNS text IMMUTABLE RETURN current_user;
	CREATE FUNCTION get_role() RETURNS text LANGUAGE plpgsql STABLE AS 'BEGIN RETURN get_bound_role(); END';
	CREATE TABLE tenant_secret AS SELECT n::text AS tenant, 'secret' || n AS secret FROM generate_series(1, 2) n;
	ALTER TABLE tenant_secret ENABLE ROW LEVEL SECURITY;
	CREATE POLICY own_tenant ON tenant_secret USING (tenant = get_tenant());
	GRANT SELECT ON tenant_secret TO PUBLIC;
	CREATE FUNCTION get_midnight() RETURNS int LANGUAGE plpgsql STABLE AS $$BEGIN RETURN extract(epoch FROM '1970-01-02'::timestamptz); END$$;
	CREATE FUNCTION get_midnight_by_clause() RETURNS int LANGUAGE plpgsql STABLE SET timezone = 9 AS 'BEGIN RETURN get_midnight(); END';
	CREATE FUNCTION get_midnight_by_call() RETURNS int LANGUAGE plpgsql AS $$DECLARE zone text := current_setting('TimeZone'); result int; BEGIN
		PERFORM set_config('TimeZone', '9', false); result := get_midnight(); PERFORM set_config('TimeZone', zone, false); RETURN result; END$$;`

func TestClientAddresses(t *testing.T) {
	t.Parallel()
	f := startFleet(t, clustertest.Options{Fixture: addressFixture, ConfigureNode: func(config *cluster.NodeConfig) {
		if config.Role == cluster.RoleReplica && config.Index == 1 {
			const rules = "host all all 127.0.0.7/32 reject\nhost all all 127.0.0.8/32 md5\nhost all all all scram-sha-256\n"
			config.Arguments = append(slices.Clone(config.Arguments), "--hba-file", testsupport.WriteFile(t, "pg_hba.conf", rules))
		}
	}}, "--pool-size", "1")
	f.loadHostRules(t, "")
	f.runInOrder(t, namedTest{"shared connection", testAddressFollowsClient}, namedTest{"immutable functions", testPlanHasNoSettingOfOtherClient},
		namedTest{"constants of functions", testFunctionHasNoConstantOfOtherClient}, namedTest{"other host rules", testHostRulesOfSharedConnection},
		namedTest{"changed host rules", testChangedHostRules})
}

// loadHostRules returns when replica 0 applies rules, and admits the addresses that they do not match.
func (f *fleet) loadHostRules(t *testing.T, rules string) {
	t.Helper()
	marker := fmt.Sprint("marker", len(rules))
	content := "local all all trust\nhost all " + marker + " all reject\n" + rules + "host all,replication all all scram-sha-256\n"
	testsupport.RequireNoError(t, os.WriteFile(filepath.Join(f.Primary.DataDirectory(), "pg_hba.conf"), []byte(content), 0o600))
	f.ExecPrimary(t, "SELECT pg_reload_conf()")
	config, err := pgconn.ParseConfig(f.Replicas[0].DSN())
	testsupport.RequireNoError(t, err)
	config.User = marker
	pgtest.WaitUntil(t, "the replica has the host rules", func() bool {
		_, err := pgconn.ConnectConfig(t.Context(), config)
		return err != nil && strings.Contains(err.Error(), "pg_hba.conf rejects")
	})
}

// connectFrom is connect from the address 127.0.0.hostNumber.
func (f *fleet) connectFrom(t *testing.T, hostNumber byte) *client {
	t.Helper()
	config, err := pgconn.ParseConfig(f.getDSN())
	testsupport.RequireNoError(t, err)
	config.DialFunc = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, hostNumber)}}).DialContext
	conn, err := pgconn.ConnectConfig(t.Context(), config)
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { _ = conn.Conn().Close() })
	return &client{t: t, conn: conn}
}

func testAddressFollowsClient(t *testing.T, f *fleet) {
	clients := []*client{f.connectFrom(t, 3), f.connectFrom(t, 4), f.connectFrom(t, 4)}
	pgtest.WaitUntil(t, "clients at different addresses share a backend", func() bool {
		processID := clients[0].query("SELECT pg_backend_pid()")
		return !strings.HasPrefix(processID, "!") && clients[1].query("SELECT pg_backend_pid()") == processID
	})
	for index, test := range []struct{ sql, expected string }{
		{"SELECT inet_client_port()", "PORT"},
		{"SELECT host(inet_client_addr())", "127.0.0.HOST"},
		{"SELECT secret FROM host_secret", "secretHOST"},
		{"TABLE own_address", "127.0.0.HOST"},
		{"SELECT get_constant_address()", "127.0.0.HOST"},
		{"SELECT get_activity_address()", "127.0.0.HOST"},
		{"SELECT get_bound_address()", "127.0.0.HOST"},
		{"SELECT get_address_after_error()", "127.0.0.HOST"},
		{"SELECT host(client_addr), client_port FROM pg_stat_activity WHERE pid = pg_backend_pid()", "127.0.0.HOST PORT"},
	} {
		name := fmt.Sprint("statement", index)
		for _, c := range clients {
			c.prepare(name, test.sql)
		}
		for _, c := range slices.Repeat(clients, 2) {
			local := c.conn.Conn().LocalAddr().(*net.TCPAddr)
			expected := strings.NewReplacer("HOST", fmt.Sprint(local.IP.To4()[3]), "PORT", fmt.Sprint(local.Port)).Replace(test.expected) + " I"
			c.expectExecution(name, expected)
			c.expect(test.sql, expected)
		}
	}
	// The plan of a failed statement's function stays cached too.
	clients[0].expect("SELECT length(host(inet_client_addr())) / 0", "!22012 I")
	clients[1].expect("SELECT secret FROM host_secret", "secret4 I")
	// Dynamic SQL makes the connection private, so it comes last.
	clients[0].expect("SELECT query_to_xml('TABLE host_secret', false, true, '')::text ~ 'secret3'", "t I")
}

// The planner replaces the call of an immutable function with its result.
func testPlanHasNoSettingOfOtherClient(t *testing.T, f *fleet) {
	first, second := f.connect(t), f.connect(t)
	first.expect("SET app.tenant = 1", "I")
	second.expect("SET app.tenant = 2", "I")
	for index, sql := range []string{"SELECT secret FROM tenant_secret", "SELECT 'secret' || get_bound_tenant()"} {
		name := fmt.Sprint("statement", index)
		first.prepare(name, sql)
		second.prepare(name, sql)
		first.expectExecution(name, "secret1 I")
		second.expectExecution(name, "secret2 I")
	}
	first.expect("SET ROLE auditor", "I")
	first.expect("SELECT get_role()", "auditor I")
	second.expect("SELECT get_role()", "app I")
}

// PL/pgSQL parses a constant at its first use in a backend.
func testFunctionHasNoConstantOfOtherClient(t *testing.T, f *fleet) {
	const sql = "SELECT get_midnight()"
	east, west := f.connect(t), f.connect(t)
	east.query("SET TIME ZONE 9")
	west.query("SET TIME ZONE -1")
	east.expect(sql, "54000 I")
	west.expect(sql, "90000 I")
	east.expect(sql, "54000 I")
	east.query("SET TIME ZONE -1")
	west.expect(sql, "90000 I")
	east.query("BEGIN; SET TIME ZONE 9; DISCARD PLANS; " + sql + "; ROLLBACK")
	west.expect(sql, "90000 I")
	for _, caller := range []string{"SELECT get_midnight_by_clause()", "SELECT get_midnight_by_call()"} {
		east.expect("BEGIN; DISCARD PLANS; "+caller+"; COMMIT", "54000 I")
		west.expect(sql, "90000 I")
	}
}

// Replica 1 has other rules than the one that has authenticated the clients. A connection of another address must not bypass them.
func testHostRulesOfSharedConnection(t *testing.T, f *fleet) {
	admitted, rejected, withOtherMethod := f.connectFrom(t, 6), f.connectFrom(t, 7), f.connectFrom(t, 8)
	f.useOnly(t, 1)
	processID := admitted.query("SELECT pg_backend_pid()")
	if withOtherMethod.query("SELECT pg_backend_pid()") == processID {
		t.Error("a client has got a connection that has logged in with another authentication method")
	}
	withOtherMethod.expect("TABLE own_address", "127.0.0.8 I")
	admitted.expect("TABLE own_address", "127.0.0.6 I")
	rejected.expect("TABLE own_address", "!28000 closed")
	admitted.expect("TABLE own_address", "127.0.0.6 I")
}

func testChangedHostRules(t *testing.T, f *fleet) {
	rejected, admitted := f.connectFrom(t, 5), f.connectFrom(t, 6)
	admitted.expect("BEGIN", "T") // An idle connection could expire.
	f.loadHostRules(t, "host all all 127.0.0.5/32 reject\n")
	admitted.expect("COMMIT", "I")
	rejected.expect("TABLE own_address", "127.0.0.5 I") // The connection is older than the rule.
	f.useOnly(t, 1)
	f.useOnly(t, 0)
	admitted.expect("TABLE own_address", "127.0.0.6 I")
	rejected.expect("TABLE own_address", "!28000 closed")
}
