package primary

import (
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
)

func TestPositionWaitsForTheCommitsThatAwaitAStandby(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, map[string]string{"synchronous_standby_names": "absent", "synchronous_commit": "local"})
	conn, writer := server.Open(t), server.Open(t)
	pgtest.Exec(t, conn, "CHECKPOINT") // The checkpointer enables the waits.
	var gate commitGate
	expectAdmitted := func(flushed, expected change.Position) {
		t.Helper()
		if admitted, err := gate.admitPosition(t.Context(), conn, flushed); err != nil || admitted != expected {
			t.Errorf("admitPosition(%s) returned %s, %v; expected %s", flushed, admitted, err, expected)
		}
	}
	expectAdmitted(1, 1)
	commit := writer.PgConn().Exec(t.Context(), "SET synchronous_commit = on; CREATE TABLE item ()")
	pgtest.WaitUntil(t, "the commit waits", func() bool {
		return pgtest.QueryValue[bool](t, conn, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep')")
	})
	expectAdmitted(2, 1)
	expectAdmitted(3, 0)
	pgtest.Exec(t, conn, "SELECT pg_cancel_backend($1)", writer.PgConn().PID())
	if err := commit.Close(); err != nil {
		t.Fatal(err)
	}
	expectAdmitted(4, 4)
}
