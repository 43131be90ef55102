package primary

import (
	"context"
	"strings"
	"testing"
	"time"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestPreflightNeedsNoTableLock(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn := server.Open(t)
	pgtest.Exec(t, conn, "CREATE TABLE item (id int PRIMARY KEY)")
	testsupport.RequireNoError(t, Setup(t.Context(), server.TCPDSN()))
	pgtest.Exec(t, conn, "BEGIN; LOCK item")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := Preflight(ctx, server.TCPDSN())
	testsupport.RequireNoError(t, err)
}

func TestPreflightCountsTheSlotsOfRunningRelays(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, map[string]string{"max_replication_slots": "2"})
	conn := server.Open(t)
	for _, slot := range []string{"slipstream_a", "slipstream_b"} {
		position := pgtest.QueryValue[string](t, conn, "SELECT lsn::text FROM pg_create_physical_replication_slot($1, true)", slot)
		sender, err := ConnectReplication(t.Context(), server.TCPDSN(), false)
		testsupport.RequireNoError(t, err)
		t.Cleanup(func() { _ = sender.Conn().Close() })
		sender.Exec(context.Background(), "START_REPLICATION SLOT "+slot+" "+position)
	}
	pgtest.WaitUntil(t, "both slots are active", func() bool {
		return pgtest.QueryValue[bool](t, conn, "SELECT bool_and(active) FROM pg_replication_slots")
	})
	report, err := Preflight(t.Context(), server.TCPDSN())
	if err != nil || report.Err() == nil || !strings.Contains(report.Err().Error(), "all are in use") {
		t.Errorf("Preflight returned %+v, %v; expected a lack of slots", report, err)
	}
}
