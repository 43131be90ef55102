package seed

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary"
	"slipstream/internal/testsupport"
)

func TestResumedSeedDropsTheTemporaryTablesOfACrash(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", nil)
	result, conn := f.runSeed(t)
	pgtest.Exec(t, conn, "SET default_transaction_read_only = off")
	pgtest.Exec(t, conn, "CREATE TEMPORARY TABLE orphan (content text); CHECKPOINT")
	pgtest.Exec(t, conn, flushWALSQL)
	f.store.Kill()
	testsupport.RequireNoError(t, f.store.Start(t.Context()))
	conn, err := connectStore(t.Context(), f.config, result.Database)
	testsupport.RequireNoError(t, err)
	defer primary.Close(conn)
	const countSQL = "SELECT count(*) FROM pg_class WHERE relname = 'orphan'"
	earlierCount := pgtest.QueryValue[int](t, conn, countSQL)
	testsupport.RequireNoError(t, restoreFiles(t.Context(), conn, f.config.DataDirectory))
	if count := pgtest.QueryValue[int](t, conn, countSQL); earlierCount != 1 || count != 0 {
		t.Errorf("the store had %d temporary tables after the crash and has %d, expected 1 and 0", earlierCount, count)
	}
}
