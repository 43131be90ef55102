package primary

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestOnlyOwnStalledSendersAreTerminated(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	observer := server.Open(t)
	startUnreadCopy := func(applicationName string) *pgx.Conn {
		conn, err := server.Connect(t.Context(), pgtest.Database, map[string]string{"application_name": applicationName})
		testsupport.RequireNoError(t, err)
		t.Cleanup(func() { _ = conn.Close(context.Background()) })
		conn.PgConn().Frontend().Send(&pgproto3.Query{String: "COPY (SELECT repeat('x', 1000) FROM generate_series(1, 100000)) TO STDOUT"})
		testsupport.RequireNoError(t, conn.PgConn().Frontend().Flush())
		return conn
	}
	isBlocked := func(conn *pgx.Conn) bool {
		return pgtest.QueryValue[bool](t, observer, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE pid = $1 AND wait_event = 'ClientWrite')", conn.PgConn().PID())
	}
	own, foreign := startUnreadCopy(ApplicationName), startUnreadCopy("pg_dump")
	pgtest.WaitUntil(t, "both copies are blocked", func() bool { return isBlocked(own) && isBlocked(foreign) })

	var monitor StalledSenderMonitor
	for range 3 {
		testsupport.RequireNoError(t, monitor.TerminateStalled(t.Context(), observer, time.Hour))
	}
	if !isBlocked(own) {
		t.Error("the session has ended before the timeout")
	}
	pgtest.WaitUntil(t, "the stalled session has ended", func() bool {
		testsupport.RequireNoError(t, monitor.TerminateStalled(t.Context(), observer, 0))
		return !isBlocked(own)
	})
	if !isBlocked(foreign) {
		t.Error("the session of another application has ended")
	}
}
