package router

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestRequiredAuthenticationOnPrimary(t *testing.T) {
	t.Parallel()
	f := startFleet(t, clustertest.Options{RoutesWrites: true, ReplicaCount: 1, Fixture: writeFixture, ConfigureNode: func(config *cluster.NodeConfig) {
		if config.Role == cluster.RoleRouter {
			config.PrimaryDSN = strings.Replace(config.PrimaryDSN, "sslmode=disable", "sslmode=prefer&channel_binding=require&require_auth=!md5", 1)
		}
	}}, "--connect-timeout", "3s")
	const write = "UPDATE counter SET value = 0"
	expectRefusal := func(parameters ...string) {
		t.Helper()
		c := f.connect(t, parameters...)
		if c.expect(write, "!57P03 I"); !strings.Contains(c.lastError, "channel_binding") {
			t.Errorf("the error does not name the option: %s", c.lastError)
		}
	}
	f.useOnly(t, 0)
	expectRefusal()

	f.ExecPrimary(t, "SET password_encryption = md5; CREATE ROLE legacy LOGIN PASSWORD 'secret'")
	f.enableTLSOnPrimary(t)
	c := f.connect(t)
	pgtest.WaitUntil(t, "the router writes with channel binding", func() bool { return c.query(write) == "I" })
	pgtest.WaitUntil(t, "the replica has the new host rules", func() bool {
		conn, err := pgconn.Connect(t.Context(), f.getDSN("user=legacy"))
		return err == nil && conn.Close(t.Context()) == nil
	})
	expectRefusal("user=legacy")
}
