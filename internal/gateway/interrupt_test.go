package gateway

import (
	"testing"
	"time"

	"slipstream/internal/postgres/pgtest"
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
