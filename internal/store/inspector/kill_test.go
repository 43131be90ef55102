package inspector

import (
	"testing"
	"time"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/watchdog"
)

func TestKillCausesNoSuspension(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, nil)
	inspector, id := New(server.Server), watchdog.ProcessID(server.Open(t).PgConn().PID())
	pgtest.HangProcess(t, server.PID()) // The tracer withholds the exit status, so the children stay stopped for longer.
	killed := make(chan struct{})
	go func() {
		defer close(killed)
		server.Kill()
	}()
	defer func() { <-killed }()
	for {
		if suspension, _ := inspector.ReadSuspension(id); suspension.Cause != "" {
			t.Fatalf("ReadSuspension() = %+v during Kill; expected none", suspension)
		}
		select {
		case <-killed:
			return
		case <-time.After(time.Millisecond):
		}
	}
}
