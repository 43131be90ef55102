package gateway

import (
	"context"
	"errors"
	"io"
	"net"
	"os/exec"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/pgwire"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestAuthentication(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.exec(`CREATE ROLE no_login PASSWORD 'secret'; CREATE ROLE no_password LOGIN; ALTER ROLE postgres PASSWORD 'secret';
		CREATE ROLE expired LOGIN PASSWORD 'secret' VALID UNTIL '2000-01-01'; CREATE ROLE limited LOGIN PASSWORD 'secret' CONNECTION LIMIT 0;
		SET password_encryption = md5; CREATE ROLE legacy LOGIN PASSWORD 'secret'`)
	r.connect().expect("SELECT session_user", "reader I")
	r.connect("user=legacy").expect("SELECT session_user", "legacy I")
	r.connect("max_protocol_version=3.2").expect("SELECT session_user", "reader I")
	for _, keywords := range []string{
		"password=wrong", "user=legacy password=wrong", "user=missing", "user=no_password", "user=no_password password=''", "user=expired", "user=postgres",
	} {
		r.expectLoginError("28P01", keywords)
	}
	r.expectLoginError("28000", "user=no_login")
	r.expectLoginError("53300", "user=limited")
	r.expectLoginError("3D000", "dbname=template1")
	r.expectLoginError("0A000", "replication=database")
	r.expectLoginError("42704", "options='-c no_such_setting=1'")
	r.connect().expect("SELECT * FROM pg_authid", "!42501 I")
}

func TestRevocationEndsOpenSessions(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.exec("REVOKE CONNECT ON DATABASE postgres FROM PUBLIC; GRANT CONNECT ON DATABASE postgres TO reader")
	unaffected := r.connect()
	for name, revocation := range map[string]string{
		"a": "ALTER ROLE a NOLOGIN", "b": "ALTER ROLE b VALID UNTIL '2000-01-01'", "c": "REVOKE reader FROM c", "d": "DROP ROLE d",
	} {
		r.exec("CREATE ROLE " + name + " LOGIN PASSWORD 'secret' IN ROLE reader")
		idle, running := r.connect("user="+name), r.connect("user="+name)
		running.send(&pgproto3.Query{String: "SELECT pg_sleep(600)"})
		r.waitUntilRunning(running)
		r.exec(revocation)
		idle.expectResponse(revocation, "!28000 closed")
		running.expectResponse(revocation, "!28000 closed")
		pgtest.WaitUntil(t, "the backend has exited", func() bool {
			return pgtest.QueryValue[bool](t, r.admin, "SELECT count(*) = 0 FROM pg_stat_activity WHERE pid = $1", running.conn.PID())
		})
	}
	r.expectLoginError("42501", "user=c")
	unaffected.expect(readCounter, "1 I")
}

// remoteConn reports the address of another host.
type remoteConn struct{ *net.TCPConn }

func (remoteConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }

func TestTLSWithChannelBinding(t *testing.T) {
	t.Parallel()
	certificate, key := testsupport.NewCertificate(t)
	certificateFile, keyFile := testsupport.WriteFile(t, "server.crt", certificate), testsupport.WriteFile(t, "server.key", key)
	r := startReplica(t, func(config *Config) { config.TLSCertFile, config.TLSKeyFile = certificateFile, keyFile })
	keywords := "sslmode=verify-full sslrootcert=" + certificateFile

	psql := exec.Command(r.store.Installation().GetProgramPath("psql"), "-XAtc", readCounter, r.getDSN(keywords, "channel_binding=require target_session_attrs=standby"))
	if output, err := psql.CombinedOutput(); err != nil || string(output) != "1\n" {
		t.Errorf("psql: got %q, %v", output, err)
	}
	r.expectLoginError("28P01", keywords, "password=wrong")

	remoteServer, remoteClient := testsupport.OpenTCPPair(t)
	go r.server.serveConnection(t.Context(), remoteConn{remoteServer})
	startup, _ := (&pgproto3.StartupMessage{ProtocolVersion: pgwire.ProtocolVersion, Parameters: map[string]string{"user": "reader"}}).Encode(nil)
	_, _ = remoteClient.Write(startup)
	if response, _ := io.ReadAll(remoteClient); !strings.Contains(string(response), "requires TLS") {
		t.Errorf("client on another host without TLS: got %q", response)
	}

	// Waking an idle session uses a read deadline, which must not damage the TLS stream.
	client := r.connect(keywords)
	client.expect("SELECT ssl, version FROM pg_stat_ssl WHERE pid = pg_backend_pid()", "t TLSv1.3 I")
	client.expect("BEGIN; "+readCounter, "1 T")
	if err := r.publisher.BeginBarrier(context.Background(), globalScope); err != nil {
		t.Fatal(err)
	}
	r.publish()
	client.expect("COMMIT", "!40001 I")
	client.expect(readCounter, "1 I")
}

func TestLooksLikeAHotStandby(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	client := r.connect("target_session_attrs=standby")
	for _, name := range []string{"in_hot_standby", "default_transaction_read_only"} {
		if actual := client.conn.ParameterStatus(name); actual != "on" {
			t.Errorf("parameter status %s = %q, expected on", name, actual)
		}
	}
	client.expect("SHOW in_hot_standby; SHOW transaction_read_only; SHOW transaction_isolation", "on on repeatable read I")
	client.expect("SELECT pg_is_in_recovery(), pg_last_wal_replay_lsn()", "t 0/1 I")
	if pgtest.QueryValue[bool](t, r.admin, "SELECT pg_is_in_recovery()") {
		t.Error("pg_is_in_recovery() is true for the store's superuser")
	}
}

func TestCancelRequest(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	client := r.connect()
	client.send(&pgproto3.Query{String: "SELECT pg_sleep(600)"})
	r.waitUntilRunning(client)
	r.server.cancelStatement(client.conn.PID(), []byte("bad key"))
	r.waitUntilRunning(client)
	if err := client.conn.CancelRequest(context.Background()); err != nil {
		t.Fatal(err)
	}
	client.expectResponse("canceled query", "!57014 I")

	client.expect("SET slipstream.min_lsn = 'F/0'; SET slipstream.wait_timeout = '1h'", "I")
	client.send(&pgproto3.Query{String: readCounter})
	waiting := r.server.findSession(client.conn.PID())
	pgtest.WaitUntil(t, "the read waits for a snapshot", func() bool {
		waiting.mutex.Lock()
		defer waiting.mutex.Unlock()
		return waiting.cancelWait != nil
	})
	if err := client.conn.CancelRequest(context.Background()); err != nil {
		t.Fatal(err)
	}
	client.expectResponse("canceled wait", "!57014 I")

	// The request arrives before the wait has begun.
	client.send(&pgproto3.Parse{Query: "SHOW work_mem"}, &pgproto3.Flush{})
	if _, err := client.conn.ReceiveMessage(t.Context()); err != nil {
		t.Fatal(err)
	}
	r.server.cancelStatement(client.conn.PID(), client.conn.SecretKey())
	client.expectPipeline([]string{readCounter}, "!57014 I")
	client.expect("RESET ALL; "+readCounter, "1 I")
}

// A seed restarts the store and gives every role another OID.
func TestSeedEndsSessionsWithARetryableError(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	const createRole = "CREATE ROLE seeded LOGIN PASSWORD 'secret' IN ROLE reader"
	r.exec(createRole)
	idle := r.connect("user=seeded")
	r.publisher.Withdraw("seeding")
	r.storeError.Store(new(errors.New("seeding")))
	r.restartStore()
	r.exec("DROP ROLE seeded; " + createRole)
	r.storeError.Store(nil)
	r.publish()
	idle.expectResponse("a session from before the seed", "!57P01 closed")
	r.connect("user=seeded").expect(readCounter, "1 I")
}

func TestWithdrawalAndStoreRestart(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	idle, open := r.connect(), r.connect()
	open.expect("BEGIN; "+readCounter, "1 T")
	r.publisher.Withdraw("the replica diverged")
	open.expect(readCounter, "!40001 E")
	idle.expect("SET slipstream.max_staleness = off; "+readCounter, "!72000 I")
	for _, message := range []string{idle.lastError.Message, open.lastError.Message, r.expectLoginError("57P03")} {
		if !strings.Contains(message, "the replica diverged") {
			t.Errorf("message %q lacks the reason", message)
		}
	}
	r.storeError.Store(new(errors.New("seeding")))
	if message := r.expectLoginError("57P03"); !strings.Contains(message, "seeding") {
		t.Errorf("message %q lacks the reason", message)
	}

	r.restartStore()
	r.storeError.Store(nil)
	r.publish()
	idle.expect(readCounter, "!57P01 closed")
	r.connect().expect(readCounter, "1 I")
}

func TestShutdownDrainsTransactions(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	idle, open := r.connect(), r.connect()
	open.expect("BEGIN; "+readCounter, "1 T")
	r.stop()
	idle.expectResponse("idle session", "!57P01 closed")
	open.expect(readCounter+"; COMMIT", "1 I")
	open.expectResponse("session after its transaction", "!57P01 closed")
	<-r.stopped
}

func TestLimits(t *testing.T) {
	t.Parallel()
	r := startReplica(t, func(config *Config) { config.MaxConnections, config.ListenAddress = 1, ":0" })
	if !strings.HasPrefix(r.server.Address(), "127.0.0.1:") {
		t.Errorf("an empty host listens on %s, expected loopback", r.server.Address())
	}
	client := r.connect()
	r.expectLoginError("53300")

	large := strings.Repeat("x", maxMessageSize/2)
	for range 2 * largeMessageBudget / len(large) {
		client.expectWithArguments("SELECT length($1::text)", []string{large}, "8388608 I")
	}
	if actual := client.query("SELECT '" + large + "'"); actual != large+" I" {
		t.Errorf("large row: got %d bytes", len(actual))
	}
	client.expect("SELECT '"+large[:1<<20]+"'::int", "!22P02 I")
	client.send(&pgproto3.Parse{Name: commandStatement}, &pgproto3.Sync{})
	client.expectResponse("reserved name", "!42939 I")

	padded := "BEGIN /*" + large[:maxRegistrySize/2] + "*/"
	client.send(&pgproto3.Parse{Name: "first", Query: padded}, &pgproto3.Parse{Name: "second", Query: padded}, &pgproto3.Sync{})
	client.expectResponse("statements beyond the session's memory", "!54000 I")
	client.send(&pgproto3.Close{ObjectType: 'S', Name: "first"}, &pgproto3.Parse{Name: "second", Query: padded}, &pgproto3.Sync{})
	client.expectResponse("statement after a Close", "I")

	// Both refusals need only the header.
	_, _ = client.conn.Conn().Write([]byte("Q\x7f\xff\xff\xff"))
	client.expectResponse("oversized query", "!08P01 closed")
	conn, err := net.Dial("tcp", r.server.Address())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_, _ = conn.Write([]byte("\x00\x10\x00\x00"))
	if response, _ := io.ReadAll(conn); !strings.Contains(string(response), "08P01") {
		t.Errorf("oversized startup message: got %q", response)
	}
}
