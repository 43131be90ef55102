package integrity

import (
	"fmt"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestKnownIssueZeroedPageIsReadAsEmpty(t *testing.T) {
	t.Parallel()
	f := newGuardFixture(t, startGuardedServer(t))
	path := f.getFilePath("big")
	f.server.Stop()
	f.require(zeroPage(path, 1))
	f.startServer()
	f.require(f.guard.CheckRelations(t.Context(), f.conn))
	var checkErr error
	if rowCount := pgtest.QueryValue[int](t, f.conn, "SELECT count(ctid) FROM big"); rowCount != 10000 {
		checkErr = fmt.Errorf("the table has %d rows, expected 10000", rowCount)
	}
	testsupport.ExpectKnownIssue(t, "A damaged disk gives wrong answers until it is detected", `has \d+ rows`, checkErr)
	f.expectResult(f.scrubStore(), true)
}
