package server

import (
	"context"
	"log/slog"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary/setup"
	"slipstream/internal/testsupport"
)

func TestRepeatedSetupOutlastsThePollThatStartsIt(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn, blocker := server.Open(t), server.Open(t)
	testsupport.RequireNoError(t, setup.Setup(t.Context(), server.TCPDSN()))
	pgtest.Exec(t, conn, "GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA slipstream TO PUBLIC")
	const setupLockKey = "8317138479132275309"
	pgtest.Exec(t, blocker, "SELECT pg_advisory_lock("+setupLockKey+")")

	guard := &captureMonitor{primaryDSN: server.TCPDSN(), logger: slog.New(slog.NewTextHandler(t.Output(), nil))}
	t.Cleanup(guard.setups.Wait)
	pollCtx, endPoll := context.WithCancel(t.Context())
	defer endPoll()
	pollConn, result := server.Open(t), make(chan error, 1)
	go func() { result <- guard.checkObjects(pollCtx, t.Context(), pollConn, true) }()
	pgtest.WaitUntil(t, "the set-up waits for its lock", func() bool {
		return pgtest.QueryValue[bool](t, conn, "SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted)")
	})
	endPoll()
	testsupport.RequireNoError(t, <-result)
	pgtest.Exec(t, blocker, "SELECT pg_advisory_unlock_all()")
	guard.setups.Wait()
	if pgtest.QueryValue[bool](t, conn, "SELECT has_function_privilege('public', 'slipstream.require_capture_role()', 'EXECUTE')") {
		t.Error("the set-up has not revoked the privileges")
	}
}
