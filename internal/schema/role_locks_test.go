package schema

import (
	"context"
	"sync"
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func TestCaptureWaitsForRoleCatalogWithoutHoldingAnother(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, "CREATE ROLE team; CREATE ROLE app")
	captureConn := p.primaryServer.Open(t)
	p.exec("BEGIN; GRANT team TO app")
	var captures sync.WaitGroup
	defer captures.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	captures.Go(func() {
		for ctx.Err() == nil {
			if _, err := captureConn.Exec(t.Context(), "SELECT slipstream.capture_commits_with_locks('access', '{2}')"); err != nil {
				t.Error(err)
				return
			}
		}
	})
	var heldCount int
	pgtest.WaitUntil(t, "the capture waits for pg_auth_members", func() bool {
		heldCount = pgtest.QueryValue[int](t, p.primary, `SELECT CASE WHEN bool_or(NOT granted) THEN count(*) FILTER (WHERE granted) ELSE -1 END
			FROM pg_locks WHERE locktype = 'relation' AND mode = 'ShareLock' AND database = 0`)
		return heldCount >= 0
	})
	if heldCount != 0 {
		t.Errorf("the capture holds %d catalog locks while it waits, expected 0", heldCount)
	}
}
