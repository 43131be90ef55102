package replica

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/store"
	"slipstream/internal/store/inspector"
	"slipstream/internal/testsupport"
	"slipstream/internal/watchdog"
)

func TestFutexWaitIsAHangOnlyWhileTheStoreIsIdle(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, nil)
	conn := server.Open(t)
	// ALTER SYSTEM opens this file while it holds a lightweight lock.
	path := filepath.Join(server.DataDirectory(), "postgresql.auto.conf")
	testsupport.RequireNoError(t, os.RemoveAll(path))
	testsupport.RequireNoError(t, syscall.Mkfifo(path, 0))
	testsupport.RequireNoError(t, os.Chmod(path, 0o666))
	startQuery := func(role, sql string) watchdog.ProcessID {
		config := conn.Config()
		if config.User != role {
			pgtest.Exec(t, conn, "CREATE ROLE "+role+" LOGIN SUPERUSER")
		}
		config.User = role
		session, err := pgx.ConnectConfig(t.Context(), config)
		testsupport.RequireNoError(t, err)
		t.Cleanup(func() { _ = session.PgConn().Conn().Close() })
		session.PgConn().Frontend().SendQuery(&pgproto3.Query{String: sql})
		testsupport.RequireNoError(t, session.PgConn().Frontend().Flush())
		return watchdog.ProcessID(session.PgConn().PID())
	}
	startQuery("holder", "ALTER SYSTEM RESET work_mem")
	writer, err := os.OpenFile(path, os.O_WRONLY, 0) // Returns once the holder has opened the FIFO, which it then reads until Close.
	testsupport.RequireNoError(t, err)
	defer func() { _, _ = os.Remove(path), writer.Close() }()
	waiter, busy := startQuery(store.Superuser, "ALTER SYSTEM RESET work_mem"), startQuery("busy", "DO $$ BEGIN LOOP END LOOP; END $$")
	pgtest.WaitUntil(t, "one session waits for the lock and another runs", func() bool {
		return pgtest.QueryValue[bool](t, conn,
			"SELECT count(*) = 2 FROM pg_stat_activity WHERE pid = $1 AND wait_event = 'AutoFile' OR pid = $2 AND state = 'active'", int(waiter), int(busy))
	})
	monitor, processes := sleepMonitor{}, inspector.New(server.Server)
	for range 3 * maxSleepPeriods {
		if monitor.findHungProcess(processes) == waiter {
			t.Error("the waiter counts as hung while a possible holder runs")
		}
	}
	pgtest.Exec(t, conn, "SELECT pg_terminate_backend($1)", int(busy))
	pgtest.WaitUntil(t, "the waiter counts as hung", func() bool { return monitor.findHungProcess(processes) == waiter })
}
