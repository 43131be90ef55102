package schema

import (
	"testing"

	"slipstream/internal/testsupport"
)

func TestKnownIssueRenamedDatabaseCausesSeed(t *testing.T) {
	t.Parallel()
	p := startPair(t, "")
	p.exec("UPDATE pg_database SET datname = 'frächt' WHERE datname = current_database()") // ALTER DATABASE needs all sessions to end.
	testsupport.ExpectKnownIssue(t, "Needless seeds", ErrReseed.Error(), p.replay())
}
