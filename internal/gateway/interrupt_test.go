package gateway

import (
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// The session's mutex suspends enforceInterruption for longer than its timeout, as a pause of the process does.
func TestInterruptedSessionSurvivesAPauseOfTheGateway(t *testing.T) {
	t.Parallel()
	const timeout = 3 * time.Second
	r := startReplica(t, func(config *Config) { config.interruptTimeout = timeout })
	client := r.connect(longWaitKeywords)
	client.expect("BEGIN; "+readCounter, "1 T")
	interrupted := r.server.findSession(client.conn.PID())
	current := interrupted.block.Load()

	interrupted.mutex.Lock()
	current.Interrupt(errBlockingLock)
	time.Sleep(timeout + time.Second)
	interrupted.mutex.Unlock()

	pgtest.WaitUntil(t, "the interrupted block or its session has ended", func() bool {
		return interrupted.block.Load() != current || interrupted.termination.Load() != nil
	})
	client.expect(readCounter, "!40001 E")
	client.expect("ROLLBACK; "+readCounter, "1 I")
}

// A cancel request would wait in the postmaster's queue, and hit whichever statement runs when that resumes.
func TestInterruptionNeedsNoPostmaster(t *testing.T) {
	t.Parallel()
	r := startReplica(t, func(config *Config) { config.interruptTimeout = testTimeout })
	client := r.connect(longWaitKeywords)
	client.expect("BEGIN; "+readCounter, "1 T")
	client.send(&pgproto3.Query{String: "SELECT pg_sleep(600)"})
	r.waitUntilRunning(client)
	testsupport.RequireNoError(t, syscall.Kill(r.store.PID(), syscall.SIGSTOP))
	defer func() { _ = syscall.Kill(r.store.PID(), syscall.SIGCONT) }()
	r.server.findSession(client.conn.PID()).block.Load().Interrupt(errBlockingLock)
	client.expectResponse("the interrupted query", "!40001 E")

	client.expect("ROLLBACK", "I")
	client.send(&pgproto3.Query{String: "SELECT value FROM counter, pg_sleep(1)"})
	testsupport.RequireNoError(t, syscall.Kill(r.store.PID(), syscall.SIGCONT))
	client.expectResponse("a later query", "1 I")
}
