// Package pgtest starts real PostgreSQL servers for tests.
package pgtest

import (
	"context"
	"errors"
	"maps"
	"os"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/loopback"
	"slipstream/internal/postgres"
	"slipstream/internal/postgres/serverlog"
	"slipstream/internal/testsupport"
)

// Database is the database that a Server's methods use.
const Database = "postgres"

// Server is a running server that is removed when its test ends.
type Server struct {
	*postgres.Server
}

// Start starts a server with small memory settings that trusts every connection, on a Unix
// socket and on a free loopback port. The settings override the defaults. With hot_standby = off it recovers as a store does,
// and with serverlog.FixedSettings it has a Log.
func Start(t testing.TB, settings map[string]string, initdbArguments ...string) *Server {
	t.Helper()
	return startServer(t, settings, initdbArguments, func(server *postgres.Server) error {
		if len(initdbArguments) > 0 {
			return server.Initialize(t.Context())
		}
		return initializeFromTemplate(t.Context(), server)
	})
}

func startServer(t testing.TB, settings map[string]string, initdbArguments []string, initialize func(*postgres.Server) error) *Server {
	t.Helper()
	testsupport.SkipIfShort(t)
	installation, err := postgres.Find("")
	if err != nil {
		t.Fatal(err)
	}
	config := postgres.Config{
		Installation: installation, Directory: t.TempDir(), Port: FindFreePort(t), HostAuthentication: "trust",
		Settings:        map[string]string{"shared_buffers": "64MB", "fsync": "off", "max_prepared_transactions": "100", "max_connections": "200"},
		InitdbArguments: initdbArguments, RecoversByPromotion: settings["hot_standby"] == "off",
		CapturesLog: settings["log_line_prefix"] == serverlog.FixedSettings["log_line_prefix"],
	}
	maps.Copy(config.Settings, settings)
	server, err := postgres.Open(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		server.Kill()
		_ = server.Close()
		if log, _ := os.ReadFile(server.LogPath()); t.Failed() {
			t.Logf("end of the PostgreSQL log:\n%s", log[max(0, len(log)-3000):])
		}
	})
	if err := initialize(server); err != nil {
		t.Fatal(err)
	}
	if err := server.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	return &Server{server}
}

// StartPrimary starts a server with the settings that a relay requires.
func StartPrimary(t testing.TB, settings map[string]string, initdbArguments ...string) *Server {
	t.Helper()
	return Start(t, getPrimarySettings(settings), initdbArguments...)
}

func getPrimarySettings(settings map[string]string) map[string]string {
	merged := map[string]string{"wal_level": "logical", "max_slot_wal_keep_size": "4GB"}
	maps.Copy(merged, settings)
	return merged
}

// FindFreePort returns an unused loopback port, which no other test or cluster chooses until the test ends.
func FindFreePort(t testing.TB) int {
	t.Helper()
	var ports loopback.PortAllocator
	t.Cleanup(ports.Release)
	port, err := ports.Allocate()
	if err != nil {
		t.Fatal(err)
	}
	return port
}

// TCPDSN returns a connection URL for the superuser on the loopback port.
func (s *Server) TCPDSN() string {
	return FormatDSN(s.Port())
}

// Open returns a superuser connection that is closed when the test ends.
func (s *Server) Open(t testing.TB) *pgx.Conn {
	t.Helper()
	conn, err := s.Connect(t.Context(), Database, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

// Exec runs SQL, which may hold several statements if it has no arguments.
func Exec(t testing.TB, conn *pgx.Conn, sql string, arguments ...any) {
	t.Helper()
	if _, err := conn.Exec(t.Context(), sql, arguments...); err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
}

// QueryValue returns the single value of a query.
func QueryValue[T any](t testing.TB, conn *pgx.Conn, sql string, arguments ...any) T {
	t.Helper()
	var value T
	if err := conn.QueryRow(t.Context(), sql, arguments...).Scan(&value); err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
	return value
}

// WaitUntil polls condition until it holds, and fails the test after two minutes.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// GetSQLState returns the SQLSTATE of a server's error, or "" for nil and any other error.
func GetSQLState(err error) string {
	if serverError, ok := errors.AsType[*pgconn.PgError](err); ok {
		return serverError.Code
	}
	return ""
}
