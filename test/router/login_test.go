package router

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/admin"
	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

const loginFixture = `
	CREATE ROLE plain LOGIN PASSWORD 'secret';
	CREATE ROLE trusted LOGIN PASSWORD 'secret';
	CREATE ROLE rotated LOGIN PASSWORD 'secret';
	CREATE ROLE limited LOGIN PASSWORD 'secret' CONNECTION LIMIT 1;
	CREATE ROLE disabled PASSWORD 'secret';
	SET password_encryption = md5;
	CREATE ROLE legacy LOGIN PASSWORD 'secret';`

// The router reaches the replicas from 127.0.0.1 and with TLS, so only its client's address and encryption can cause these refusals.
const hostRules = `
	host      all all    127.0.0.2/32 reject
	hostnossl all plain  all          reject
	host      all all    all          md5
`

func TestLoginsThroughRouter(t *testing.T) {
	t.Parallel()
	writeCertificate := func() (certificatePath string, arguments []string) {
		certificate, key := testsupport.NewCertificate(t)
		certificatePath = testsupport.WriteFile(t, "certificate", certificate)
		return certificatePath, []string{"--tls-cert", certificatePath, "--tls-key", testsupport.WriteFile(t, "key", key)}
	}
	replicaCertificate, replicaArguments := writeCertificate()
	routerCertificate, routerArguments := writeCertificate()
	f := startFleet(t, clustertest.Options{Fixture: loginFixture, ConfigureNode: func(config *cluster.NodeConfig) {
		if config.Role == cluster.RoleReplica {
			rules := []string{"host all trusted all trust\n", ""}[config.Index] + hostRules
			config.Arguments = append(slices.Clone(replicaArguments), "--hba-file", testsupport.WriteFile(t, "pg_hba.conf", rules))
		}
	}}, append(routerArguments, "--replica-tls-ca", replicaCertificate, "--max-clients", "8")...)
	encrypted := []string{"sslmode=verify-full", "sslrootcert=" + routerCertificate}

	f.runInOrder(t, namedTest{"refusals", func(t *testing.T, f *fleet) {
		f.expectLoginError(t, "28P01", "password=wrong")
		f.expectLoginError(t, "28P01", "user=legacy", "password=wrong")
		f.expectLoginError(t, "28P01", "user=unknown")
		f.expectLoginError(t, "28000", "user=disabled")
		f.expectLoginError(t, "28000", "user=plain")
		f.expectLoginError(t, "3D000", "dbname=unknown")
		f.expectLoginError(t, "22023", "options=-c slipstream.max_staleness=soon")
		f.expectLoginError(t, "0A000", "replication=database")
	}}, namedTest{"each method on another replica", func(t *testing.T, f *fleet) {
		clients := map[string]*client{"app": f.connect(t), "legacy": f.connect(t, "user=legacy"),
			"plain": f.connect(t, append(encrypted, "user=plain", "channel_binding=require")...)}
		// Each replica has its own verifier for this role.
		clients["slipstream_reader"] = f.connect(t, "user=slipstream_reader", "password="+f.readSecret(t, "reader.password"))
		f.useOnly(t, 1)
		for role, c := range clients {
			usesTLS := map[bool]string{true: " t I", false: " f I"}[role == "plain"]
			c.expect("SET slipstream.max_staleness = off; SELECT session_user, ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()", role+usesTLS)
		}
	}}, namedTest{"trust on one replica", func(t *testing.T, f *fleet) {
		c := f.connect(t, "user=trusted", "password=wrong")
		f.useOnly(t, 1)
		c.expect("SHOW role", "!28P01 closed")
	}}, namedTest{"fault during the exchange", testFaultDuringAuthentication},
		namedTest{"client address", testClientAddress}, namedTest{"limits", testConnectionLimits},
		namedTest{"password change", testPasswordChangeAndRevocation}, namedTest{"token", testWrongToken})
}

func (f *fleet) readSecret(t *testing.T, name string) string {
	secret, err := os.ReadFile(filepath.Join(f.Directory, "control", name))
	testsupport.RequireNoError(t, err)
	return strings.TrimSpace(string(secret))
}

// TestFullReplica has a router whose pool is larger than the replicas' limit.
func TestFullReplica(t *testing.T) {
	t.Parallel()
	f := startFleet(t, clustertest.Options{ReplicaArguments: []string{"--max-connections", "2"}})
	f.useOnly(t, 0)
	store := f.ConnectStore(t, 0)
	pgtest.WaitUntil(t, "the sessions of the readiness checks have ended", func() bool {
		return pgtest.QueryValue[bool](t, store, "SELECT count(*) = 0 FROM pg_stat_activity WHERE usename = 'postgres'")
	})
	first, second := f.connect(t), f.connect(t)
	first.expect("BEGIN", "T")
	second.expect("BEGIN", "T")
	f.expectLoginError(t, "53300")
	clustertest.Connect(t, f.Replicas[0].DSN()) // A superuser gets a reserved session.

	first.expect("COMMIT", "I")
	second.expect("COMMIT", "I")
	// The router replaces one of its idle connections, and then shares the others.
	for _, c := range []*client{f.connect(t), f.connect(t), first, second} {
		c.expect("SELECT 1", "1 I")
	}
}

// interceptedConn calls beforeWrite before each write.
type interceptedConn struct {
	net.Conn
	beforeWrite func()
}

func (c interceptedConn) Write(data []byte) (int, error) {
	c.beforeWrite()
	return c.Conn.Write(data)
}

// testFaultDuringAuthentication changes the replica before each of the client's messages.
func testFaultDuringAuthentication(t *testing.T, f *fleet) {
	for _, role := range []string{"app", "legacy"} {
		config, err := pgx.ParseConfig(f.getDSN("user=" + role))
		testsupport.RequireNoError(t, err)
		replica, isConnected := 0, false
		config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := (&net.Dialer{}).DialContext(ctx, network, address)
			return interceptedConn{conn, func() {
				if replica = 1 - replica; !isConnected {
					f.useOnly(t, replica)
				}
			}}, err
		}
		conn, err := pgx.ConnectConfig(t.Context(), config)
		testsupport.RequireNoError(t, err)
		isConnected = true
		testsupport.RequireNoError(t, conn.Close(t.Context()))
	}
}

func testClientAddress(t *testing.T, f *fleet) {
	connectFrom := func(address string) (*pgx.Conn, error) {
		config, err := pgx.ParseConfig(f.getDSN())
		testsupport.RequireNoError(t, err)
		config.DialFunc = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(address)}}).DialContext
		return pgx.ConnectConfig(t.Context(), config)
	}
	var conns []*pgx.Conn
	addresses := []string{"127.0.0.3", "127.0.0.4"}
	for _, address := range addresses {
		conn, err := connectFrom(address)
		testsupport.RequireNoError(t, err)
		defer conn.Close(context.Background())
		conns = append(conns, conn)
	}
	for index, conn := range conns {
		if actual := pgtest.QueryValue[string](t, conn, "SELECT host(inet_client_addr())"); actual != addresses[index] {
			t.Errorf("the client at %s has the address %s", addresses[index], actual)
		}
	}
	if _, err := connectFrom("127.0.0.2"); pgtest.GetSQLState(err) != "28000" {
		t.Errorf("a client at a rejected address got %v", err)
	}
}

func testConnectionLimits(t *testing.T, f *fleet) {
	waitForClients := func(count int64) {
		pgtest.WaitUntil(t, "earlier clients have left", func() bool { return f.GetRouterStatus(t, 0).Clients == count })
	}
	waitForClients(0)
	limited := f.connect(t, "user=limited")
	f.expectLoginError(t, "53300", "user=limited")
	testsupport.RequireNoError(t, limited.conn.Close(t.Context()))
	store := f.ConnectStore(t, 0)
	pgtest.WaitUntil(t, "the router has closed the role's connection", func() bool {
		return pgtest.QueryValue[bool](t, store, "SELECT count(*) = 0 FROM pg_stat_activity WHERE usename = 'limited'")
	})
	waitForClients(0)
	for range 8 {
		f.connect(t)
	}
	f.expectLoginError(t, "53300")
}

func testPasswordChangeAndRevocation(t *testing.T, f *fleet) {
	pgtest.WaitUntil(t, "earlier clients have left", func() bool { return f.GetRouterStatus(t, 0).Clients == 0 })
	earlier := f.connect(t, "user=rotated")
	f.ExecPrimary(t, "ALTER ROLE rotated PASSWORD 'other'")
	f.WaitUntilCaughtUp(t)
	f.expectLoginError(t, "28P01", "user=rotated")
	later := f.connect(t, "user=rotated", "password=other")
	earlier.expect("SHOW role", "none I")
	f.ExecPrimary(t, "ALTER ROLE rotated NOLOGIN")
	pgtest.WaitUntil(t, "the revocation ends the session", func() bool { return later.query("SHOW role") == "!28000 closed" })
}

func testWrongToken(t *testing.T, f *fleet) {
	router, err := f.AddRouter()
	testsupport.RequireNoError(t, err)
	router.Kill()
	router.Arguments = append(router.Arguments, "--token-file", testsupport.WriteFile(t, "token", "a token that no replica has"),
		"--connect-timeout", "100ms")
	testsupport.RequireNoError(t, router.Start())
	pgtest.WaitUntil(t, "the status names the token", func() bool {
		status := f.GetRouterStatus(t, 1)
		return status.State == admin.RouterUnavailable && strings.Contains(status.Reason, "does not accept this router's token")
	})
	if _, err := pgx.Connect(t.Context(), router.DSN()); pgtest.GetSQLState(err) != "57P03" {
		t.Errorf("a login through a router with a wrong token got %v", err)
	}

	// A client cannot pose as a router with a guess, and the router passes on none of its protocol options.
	formatHello := func(token string) string {
		return `{"purpose": "authenticate", "token": "` + token + `", "client": {"address": "127.0.0.9"}}`
	}
	config, err := pgx.ParseConfig(f.Replicas[0].DSN())
	testsupport.RequireNoError(t, err)
	config.RuntimeParams["_pq_.slipstream_router_1"] = formatHello("")
	if _, err := pgx.ConnectConfig(t.Context(), config); pgtest.GetSQLState(err) != "08004" {
		t.Errorf("a forwarded address without the token got %v", err)
	}
	f.connect(t, "_pq_.slipstream_router_1="+formatHello(f.readSecret(t, "router-token"))).
		expect("SELECT host(inet_client_addr())", "127.0.0.1 I")
}
