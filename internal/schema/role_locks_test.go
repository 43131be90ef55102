package schema

import (
	"context"
	"sync"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/capture"
	"slipstream/internal/testsupport"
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

func TestRolesAreUnknownWhileRevokeAwaitsStandby(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, map[string]string{"synchronous_standby_names": "absent", "synchronous_commit": "local"})
	conn := server.Open(t)
	pgtest.Exec(t, conn, "CREATE ROLE team; CREATE ROLE app IN ROLE team; CREATE TABLE note (id int)")
	var commits sync.WaitGroup
	defer commits.Wait()
	defer pgtest.Exec(t, conn, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
	for index, statement := range []string{"INSERT INTO note VALUES (1)", "REVOKE team FROM app", "INSERT INTO note VALUES (2)"} {
		writer := server.Open(t)
		pgtest.Exec(t, writer, "BEGIN; SET LOCAL synchronous_commit = on; "+statement)
		xid := pgtest.QueryValue[uint32](t, writer, "SELECT pg_current_xact_id()::xid")
		commits.Go(func() { _, _ = writer.Exec(t.Context(), "COMMIT") })
		pgtest.WaitUntil(t, "the commit waits for the standby", func() bool {
			return pgtest.QueryValue[int](t, conn, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'") == index+1
		})
		snapshot, err := capture.ReadRoleSnapshot(t.Context(), conn, xid)
		testsupport.RequireNoError(t, err)
		if isUnknown, expected := snapshot.Hash == "", index > 0; isUnknown != expected {
			t.Errorf("after %s: isUnknown is %t, expected %t", statement, isUnknown, expected)
		}
	}
}
