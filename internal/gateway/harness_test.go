package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/change"
	"slipstream/internal/postgres"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/snapshot"
)

const testTimeout = 2 * time.Minute

// The table counter has the value 1 in the first published snapshot. Role reader owns it, so that
// only the gateway stands between a client and a write. Its password is "secret", hashed with 2
// iterations: the default 4,096 would dominate the tests under the race detector.
const storeSQL = `
	CREATE SCHEMA slipstream;
	GRANT USAGE ON SCHEMA slipstream TO PUBLIC;
	CREATE TABLE slipstream.progress AS SELECT '0/0'::pg_lsn AS position, 42::numeric AS system_id, 3::bigint AS timeline;
	GRANT SELECT ON slipstream.progress TO PUBLIC;
	CREATE TABLE slipstream.table_state (store_oid oid, is_leaf boolean, state text);
	CREATE FUNCTION slipstream.position() RETURNS pg_lsn LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT position FROM slipstream.progress';
	CREATE TABLE slipstream.rejected_setting (role_oid oid, name text, reason text);
	CREATE FUNCTION slipstream.get_login_policy(oid) RETURNS jsonb RETURN jsonb '{}';
	CREATE FUNCTION slipstream.has_large_objects() RETURNS boolean RETURN false;
	CREATE FUNCTION slipstream.get_store_snapshot() RETURNS pg_snapshot LANGUAGE internal STABLE AS 'pg_current_snapshot';
	CREATE FUNCTION slipstream.is_function_denied(oid) RETURNS boolean RETURN false;
	CREATE TABLE slipstream.object (class text, definition jsonb, error text, store_oid oid);
	CREATE TABLE slipstream.member_placeholder (class text, oid oid, store_oid oid);
	CREATE FUNCTION slipstream.list_missing_objects() RETURNS TABLE (catalog text, name text) LANGUAGE sql AS 'SELECT NULL, NULL LIMIT 0';
	CREATE TABLE slipstream.retained_partition ();
	CREATE FUNCTION slipstream.has_retained_partition() RETURNS boolean RETURN false;
	CREATE ROLE slipstream_superusers;
	CREATE ROLE reader LOGIN PASSWORD 'SCRAM-SHA-256$2:c2FsdA==$SnxhxXDCQbuqMnEpX3/EsZ7dsd6jgzGoNPK2vbRMZZU=:qjRX9Ss6SGg2FykjagSKvuG5G9ZLdPlVDr/iFQlxt7A=';
	GRANT CREATE ON SCHEMA public TO reader;
	SET ROLE reader;
	CREATE TABLE counter AS SELECT 1 AS value;
	RESET ROLE;`

// testReplica is a gateway in front of a real store. The test plays the leader and the relay.
type testReplica struct {
	t         testing.TB
	store     *pgtest.Server
	admin     *pgx.Conn
	publisher *snapshot.Publisher
	server    *Server
	stop      context.CancelFunc
	stopped   chan struct{}

	// position is the last commit. While isPartitioned is clear, heartbeats confirm it.
	position      atomic.Uint64
	isPartitioned atomic.Bool
	storeError    atomic.Pointer[error]
	// urgentRequestCount counts the heartbeats that a reader has waited for.
	urgentRequestCount atomic.Int64
}

func startReplica(t testing.TB, configure ...func(*Config)) *testReplica {
	t.Helper()
	r := &testReplica{t: t, stopped: make(chan struct{})}
	r.store = acquireStore(t)
	r.admin = r.store.Open(t)
	r.exec(storeSQL + InstallSQL() + InstallSQL())

	logger := slog.New(slog.DiscardHandler)
	r.publisher = snapshot.NewPublisher(snapshot.Config{
		Connect: func(ctx context.Context) (*pgconn.PgConn, error) {
			return pgconn.Connect(ctx, r.store.DSN(pgtest.Database))
		},
		RequestHeartbeat: func(token uint64, isUrgent bool) {
			if isUrgent {
				r.urgentRequestCount.Add(1)
			}
			if !r.isPartitioned.Load() {
				r.publisher.ConfirmFresh(token, change.Position(r.position.Load()))
			}
		},
		CatalogVersionQuery: "SELECT position FROM slipstream.progress",
		Logger:              logger,
	})
	config := Config{ListenAddress: "127.0.0.1:0", Publisher: r.publisher, Logger: logger, Store: func() (StoreAddress, error) {
		if err := r.storeError.Load(); err != nil {
			return StoreAddress{}, *err
		}
		return StoreAddress{SocketPath: r.store.SocketPath(), Database: pgtest.Database, Superuser: "postgres"}, nil
	}}
	config.StoreLog = r.store.Log()
	config.ParallelWorkers = &postgres.ParallelWorkerFinder{Server: r.store.Server}
	for _, change := range configure {
		change(&config)
	}
	var err error
	if r.server, err = Listen(config); err != nil {
		t.Fatal(err)
	}
	if strings.HasPrefix(t.Name(), "TestOnLoops/") {
		r.server.loops.PinsEverySession = true
	}
	publisherCtx, stopPublisher := context.WithCancel(context.Background())
	serverCtx, stopServer := context.WithCancel(context.Background())
	r.stop = stopServer
	var group sync.WaitGroup
	group.Go(func() { _ = r.publisher.Run(publisherCtx) })
	group.Go(func() {
		_ = r.server.Serve(serverCtx)
		close(r.stopped)
		stopPublisher()
	})
	t.Cleanup(func() {
		stopServer()
		group.Wait()
	})
	r.publish()
	pgtest.WaitUntil(t, "the first heartbeat", func() bool { return r.publisher.GetStatus().StalenessKnown })
	return r
}

// exec commits SQL in the store without publishing it.
func (r *testReplica) exec(sql string) {
	r.t.Helper()
	pgtest.Exec(r.t, r.admin, sql)
}

// publish commits the next position and publishes it.
func (r *testReplica) publish() {
	r.t.Helper()
	position := change.Position(r.position.Add(1))
	r.exec(fmt.Sprintf("UPDATE slipstream.progress SET position = '%s'", position))
	if err := r.publisher.Publish(context.Background(), position); err != nil {
		r.t.Error(err)
	}
}

func (r *testReplica) restartStore() {
	r.t.Helper()
	r.store.Kill()
	if err := r.store.Start(context.Background()); err != nil {
		r.t.Fatal(err)
	}
	r.admin = r.store.Open(r.t)
}

// becomeStale stops heartbeats and waits until the default staleness is exceeded.
func (r *testReplica) becomeStale() {
	r.isPartitioned.Store(true)
	pgtest.WaitUntil(r.t, "the snapshot is stale", func() bool { return r.publisher.GetStatus().Staleness > DefaultMaxStaleness })
}

// getDSN returns a connection string for role reader. Later keywords override earlier ones.
func (r *testReplica) getDSN(keywords ...string) string {
	host, port, _ := net.SplitHostPort(r.server.Address())
	return fmt.Sprintf("host=%s port=%s dbname=%s user=reader password=secret sslmode=disable %s", host, port, pgtest.Database, strings.Join(keywords, " "))
}

func (r *testReplica) expectLoginError(expectedCode string, keywords ...string) (message string) {
	r.t.Helper()
	conn, err := pgconn.Connect(context.Background(), r.getDSN(keywords...))
	if err == nil {
		_ = conn.Close(context.Background())
	}
	pgError, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || pgError.Code != expectedCode {
		r.t.Fatalf("login with %q: got %v, expected SQLSTATE %s", keywords, err, expectedCode)
	}
	return pgError.Message
}

// waitUntilRunning waits until a backend of the store is executing pg_sleep.
func (r *testReplica) waitUntilRunning(client *testClient) {
	r.t.Helper()
	pgtest.WaitUntil(r.t, "the query is running", func() bool {
		return pgtest.QueryValue[bool](r.t, r.admin, "SELECT count(*) = 1 FROM pg_stat_activity WHERE pid = $1 AND wait_event = 'PgSleep'", client.conn.PID())
	})
}

// testClient exchanges raw protocol messages.
type testClient struct {
	t    testing.TB
	conn *pgconn.PgConn
	// lastError is the last ErrorResponse.
	lastError pgproto3.ErrorResponse
}

func (r *testReplica) connect(keywords ...string) *testClient {
	r.t.Helper()
	return connectClient(r.t, r.getDSN(keywords...))
}

func connectClient(t testing.TB, dsn string) *testClient {
	t.Helper()
	conn, err := pgconn.Connect(context.Background(), dsn)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Conn().Close() })
	return &testClient{t: t, conn: conn}
}

func (c *testClient) send(messages ...pgproto3.FrontendMessage) {
	for _, message := range messages {
		c.conn.Frontend().Send(message)
	}
	_ = c.conn.Frontend().Flush() // receive reports a closed connection.
}

// receive returns a transcript of the responses through ReadyForQuery or the end of the connection.
// A row is its values, an error is "!" and its SQLSTATE, and ReadyForQuery is its status.
// With isComplete it also lists command tags and the other messages.
func (c *testClient) receive(isComplete bool) string {
	_ = c.conn.Conn().SetReadDeadline(time.Now().Add(testTimeout))
	var transcript []string
	for {
		message, err := c.conn.Frontend().Receive()
		if errors.Is(err, io.ErrUnexpectedEOF) || err != nil && strings.Contains(err.Error(), "reset by peer") {
			return strings.Join(append(transcript, "closed"), " ")
		} else if err != nil {
			return strings.Join(append(transcript, err.Error()), " ")
		}
		switch message := message.(type) {
		case *pgproto3.ReadyForQuery:
			return strings.Join(append(transcript, string(message.TxStatus)), " ")
		case *pgproto3.ErrorResponse:
			c.lastError = *message
			transcript = append(transcript, "!"+message.Code)
		case *pgproto3.DataRow:
			for _, value := range message.Values {
				transcript = append(transcript, string(value))
			}
		case *pgproto3.CopyData:
			transcript = append(transcript, strings.TrimSpace(string(message.Data)))
		case *pgproto3.ParameterStatus, *pgproto3.NoticeResponse:
		case *pgproto3.CommandComplete:
			if isComplete {
				transcript = append(transcript, "["+string(message.CommandTag)+"]")
			}
		default:
			if isComplete {
				transcript = append(transcript, strings.TrimPrefix(fmt.Sprintf("%T", message), "*pgproto3."))
			}
		}
	}
}

func (c *testClient) query(sql string) string {
	c.send(&pgproto3.Query{String: sql})
	return c.receive(false)
}

// expect runs a simple query and compares its transcript with the expected alternatives.
func (c *testClient) expect(sql string, expected ...string) {
	c.t.Helper()
	c.send(&pgproto3.Query{String: sql})
	c.expectResponse(sql, expected...)
}

func (c *testClient) expectResponse(description string, expected ...string) {
	c.t.Helper()
	if actual := c.receive(false); !slices.Contains(expected, actual) {
		c.t.Errorf("%.200s: got %.200q, expected one of %q (last error: %s)", description, actual, expected, c.lastError.Message)
	}
}

// expectPipeline runs statements through the extended protocol with a single Sync.
func (c *testClient) expectPipeline(statements []string, expected ...string) {
	c.t.Helper()
	var messages []pgproto3.FrontendMessage
	for _, sql := range statements {
		messages = append(messages, makeExtendedQuery(sql)...)
	}
	c.send(append(messages, &pgproto3.Sync{})...)
	c.expectResponse(fmt.Sprintf("pipeline %q", statements), expected...)
}

func (c *testClient) expectWithArguments(sql string, arguments []string, expected string) {
	c.t.Helper()
	c.send(append(makeExtendedQuery(sql, arguments...), &pgproto3.Sync{})...)
	c.expectResponse(fmt.Sprintf("%s with %.200q", sql, arguments), expected)
}

func makeExtendedQuery(sql string, arguments ...string) []pgproto3.FrontendMessage {
	bind := &pgproto3.Bind{}
	for _, argument := range arguments {
		bind.Parameters = append(bind.Parameters, []byte(argument))
	}
	return []pgproto3.FrontendMessage{&pgproto3.Parse{Query: sql}, bind, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{}}
}

var globalScope = change.BarrierScope{IsGlobal: true}
