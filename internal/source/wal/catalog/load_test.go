package catalog

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary"
	"slipstream/internal/testsupport"
)

func TestServerEndsAbandonedLoad(t *testing.T) {
	t.Parallel()
	pgtest.RequireWALDecoder(t)
	server := pgtest.StartPrimary(t, nil)
	conn, err := primary.Connect(t.Context(), server.TCPDSN())
	testsupport.RequireNoError(t, err)
	defer primary.Close(conn)
	_, _, err = Load(t.Context(), conn)
	testsupport.RequireNoError(t, err)
	if timeout := pgtest.QueryValue[string](t, conn, "SHOW idle_in_transaction_session_timeout"); timeout != "30s" {
		t.Fatalf("the transaction has idle_in_transaction_session_timeout = %s, expected 30s", timeout)
	}

	_, _ = conn.Exec(t.Context(), "SET LOCAL idle_in_transaction_session_timeout = 1") // The timeout can precede the response.
	observer := server.Open(t)
	pgtest.WaitUntil(t, "the session has ended", func() bool {
		return pgtest.QueryValue[bool](t, observer, "SELECT count(*) = 0 FROM pg_stat_activity WHERE pid = $1", conn.PgConn().PID())
	})
	if _, err := conn.Exec(t.Context(), "COMMIT"); !primary.IsUnavailable(err) {
		t.Errorf("COMMIT returned %v, expected an error after which the relay tries again", err)
	}
}
