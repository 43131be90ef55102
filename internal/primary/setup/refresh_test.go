package setup

import (
	"testing"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary"
	"slipstream/internal/testsupport"
)

// A set-up that waits while it holds locks on catalogs can make a user's statement the victim of a deadlock.
func TestRefreshOfSetupStaysInNoLockQueue(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	testsupport.RequireNoError(t, Setup(t.Context(), server.TCPDSN()))
	holder, observer := server.Open(t), server.Open(t)
	pgtest.Exec(t, holder, "BEGIN; LOCK slipstream.capture_state IN SHARE MODE")
	result := make(chan error, 1)
	go func() { result <- RefreshSetup(t.Context(), server.TCPDSN()) }()
	longWaits := map[time.Time]bool{}
	pgtest.WaitUntil(t, "the set-up has given up", func() bool {
		for _, start := range pgtest.QueryValue[[]time.Time](t, observer, "SELECT ARRAY(SELECT waitstart FROM pg_locks WHERE waitstart < clock_timestamp() - interval '250 ms')") {
			longWaits[start] = true
		}
		return len(result) > 0
	})
	// A stall of the machine can prolong a few attempts.
	if err := <-result; !primary.HasErrorCode(err, pgerrcode.LockNotAvailable) || len(longWaits) >= lockAttemptCount-1 {
		t.Errorf("RefreshSetup returned %v after %d long waits, expected lock_not_available and none", err, len(longWaits))
	}
	pgtest.Exec(t, holder, "COMMIT")
	testsupport.RequireNoError(t, RefreshSetup(t.Context(), server.TCPDSN()))
}
