package gateway

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func TestFailedTransactionOutlastsTransactionTimeout(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	if pgtest.QueryValue[bool](t, r.admin, "SELECT current_setting('transaction_timeout', true) IS NULL") {
		return
	}
	// On a slow machine the timeout can precede the error.
	pgtest.WaitUntil(t, "a failed transaction outlasts a later one", func() bool {
		failed, later := r.connect(longWaitKeywords), r.connect(longWaitKeywords)
		failed.query("SET transaction_timeout = 300; COMMIT; BEGIN; SELECT 1 / 0")
		later.query("SET transaction_timeout = 600; SELECT pg_sleep(3600)")
		return failed.query("ROLLBACK") == "I"
	})
}
