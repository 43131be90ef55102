package store

import (
	"syscall"
	"testing"

	"slipstream/internal/apply"
	"slipstream/internal/postgres/pgtest"
)

func TestSuspensionIdentifiesOneStop(t *testing.T) {
	f := newFixture(t)
	store, id := f.openStore(), apply.SessionID(f.conn.PgConn().PID())
	waitForCause := func(expected string) (suspension apply.Suspension) {
		pgtest.WaitUntil(t, "the suspension's cause is '"+expected+"' and stays so", func() bool {
			previous := suspension
			suspension, _ = store.ReadSuspension(id)
			return suspension.Cause == expected && suspension == previous
		})
		return suspension
	}
	var stops []apply.Suspension
	for range 2 {
		waitForCause("")
		f.require(syscall.Kill(int(id), syscall.SIGSTOP))
		stops = append(stops, waitForCause("stopped by a signal"))
		if count := store.ResumeStopped(); count != 1 {
			t.Fatalf("ResumeStopped() = %d; expected 1", count)
		}
		pgtest.Exec(t, f.conn, "SELECT")
	}
	if stops[0] == stops[1] {
		t.Errorf("two stops are both %+v", stops[0])
	}
	pgtest.HangProcess(t, int(id))
	waitForCause("stopped by a tracer")
}

func TestMeasureCheckpointObservesTheCheckpointer(t *testing.T) {
	f := newFixture(t)
	expected := pgtest.QueryValue[int](t, f.conn, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'")
	if pid := f.server.FindBackgroundProcess("checkpointer"); pid != expected {
		t.Fatalf("the checkpointer is process %d; expected %d", pid, expected)
	}
	store := f.openStore()
	before := store.MeasureCheckpoint().Progress
	pgtest.WaitUntil(t, "checkpoints count as progress", func() bool {
		pgtest.Exec(t, f.conn, "INSERT INTO item SELECT generate_series(1, 100000)")
		f.require(store.RunCheckpoint(t.Context()))
		return store.MeasureCheckpoint().Progress != before
	})
}
