package replica

import (
	"errors"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/schema"
)

func TestRecurringFailureOfRenumberingRequiresASeed(t *testing.T) {
	for code, expectedAttempt := range map[string]int{pgerrcode.RaiseException: 1, pgerrcode.OutOfMemory: maxSetUpAttempts, pgerrcode.DiskFull: 0} {
		s, seedAttempt := &supervisor{}, 0
		for attempt := 1; attempt <= 2*maxSetUpAttempts && seedAttempt == 0; attempt++ {
			if errors.Is(s.classifyRenumberingFailure(&pgconn.PgError{Severity: "ERROR", Code: code}), schema.ErrCannotRenumber) {
				seedAttempt = attempt
			}
		}
		if seedAttempt != expectedAttempt {
			t.Errorf("SQLSTATE %s requires a seed at attempt %d, expected %d", code, seedAttempt, expectedAttempt)
		}
	}
}
