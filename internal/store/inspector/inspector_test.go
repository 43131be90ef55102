package inspector

import (
	"syscall"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/watchdog"
)

func TestSuspensionIdentifiesOneStop(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, nil)
	conn := server.Open(t)
	inspector, id := New(server.Server), watchdog.ProcessID(conn.PgConn().PID())
	waitForCause := func(expected string) (suspension watchdog.Suspension) {
		pgtest.WaitUntil(t, "the suspension's cause is '"+expected+"' and stays so", func() bool {
			previous := suspension
			suspension, _ = inspector.ReadSuspension(id)
			return suspension.Cause == expected && suspension == previous
		})
		return suspension
	}
	var stops []watchdog.Suspension
	for range 2 {
		waitForCause("")
		if err := syscall.Kill(int(id), syscall.SIGSTOP); err != nil {
			t.Fatal(err)
		}
		stops = append(stops, waitForCause("stopped by a signal"))
		if count := inspector.ResumeStopped(); count != 1 {
			t.Fatalf("ResumeStopped() = %d; expected 1", count)
		}
		pgtest.Exec(t, conn, "SELECT")
	}
	if stops[0] == stops[1] {
		t.Errorf("two stops are both %+v", stops[0])
	}
	pgtest.HangProcess(t, int(id))
	waitForCause("stopped by a tracer")
}

func TestMeasureCheckpointObservesTheCheckpointer(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, nil)
	conn := server.Open(t)
	expected := pgtest.QueryValue[int](t, conn, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'")
	if pid := server.FindBackgroundProcess("checkpointer"); pid != expected {
		t.Fatalf("the checkpointer is process %d; expected %d", pid, expected)
	}
	inspector := New(server.Server)
	pgtest.Exec(t, conn, "CREATE TABLE item (id int)")
	before := inspector.MeasureCheckpoint().Progress
	pgtest.WaitUntil(t, "checkpoints count as progress", func() bool {
		pgtest.Exec(t, conn, "INSERT INTO item SELECT generate_series(1, 100000)")
		pgtest.Exec(t, conn, "CHECKPOINT")
		return inspector.MeasureCheckpoint().Progress != before
	})
}
