package gateway

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestDeadlockWithApplyIsCounted(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.exec("CREATE TABLE other (); GRANT SELECT ON other TO reader")
	r.publish()
	client, apply := r.connect(), r.store.Open(t)
	client.expect("BEGIN; TABLE counter", "1 T")
	locking := apply.PgConn().Exec(t.Context(), "BEGIN; SET LOCAL deadlock_timeout = '1h'; LOCK other, counter; COMMIT")
	pgtest.WaitUntil(t, "apply waits for the reader", func() bool {
		return pgtest.QueryValue[bool](t, r.admin, "SELECT $1::int = ANY (pg_blocking_pids($2))", client.conn.PID(), apply.PgConn().PID())
	})
	client.expect("TABLE other", "!40001 E")
	client.expect("ROLLBACK", "I")
	testsupport.RequireNoError(t, locking.Close())
	if count := r.server.GetDeadlockCount(); count != 1 {
		t.Errorf("the deadlock count is %d, expected 1", count)
	}
}
