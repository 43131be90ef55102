package tablesync

import (
	"io"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/schema/tablestate"
)

func TestOnlyUnexplainedFailuresChangeTheSource(t *testing.T) {
	t.Parallel()
	conflict := &pgconn.PgError{Code: pgerrcode.SerializationFailure}
	var choice sourceChoice
	for index, attempt := range []struct {
		revision       int64
		prefersPrimary bool
		failure        error
	}{
		{1, false, conflict}, {1, false, errCopyOutdated}, {2, false, errCopyOutdated},
		{3, false, io.EOF}, {4, true, io.EOF}, // Frequent DDL does not hide a failing peer.
		{5, false, errCopyOutdated}, {5, false, errCopyOutdated}, {5, false, errCopyOutdated}, {5, true, errCopyOutdated}, {5, false, io.EOF},
	} {
		if actual := choice.beginAttempt([]tablestate.Table{{ID: 1, Revision: attempt.revision}}); actual != attempt.prefersPrimary {
			t.Errorf("attempt %d has prefersPrimary %t, expected %t", index, actual, attempt.prefersPrimary)
		}
		choice.recordFailure(attempt.failure)
	}
}
