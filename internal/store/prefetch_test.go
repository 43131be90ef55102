package store

import (
	"fmt"
	"testing"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/watchdog"
)

// A row lock stands in for the disk.
func TestPrefetchLooksUpEachKeyOfAWaitingWriterOnce(t *testing.T) {
	const rowCount = 1001
	f, ctx := newFixture(t), t.Context()
	pgtest.Exec(t, f.conn, fmt.Sprintf("CREATE TABLE account (id text PRIMARY KEY, value text); INSERT INTO account SELECT generate_series(1, %d), ''", rowCount))
	writer := f.writeParts(ctx, 1)[0]
	pool := writer.store.prefetcher
	pool.isWaitingForRead = func(watchdog.ProcessID) bool { return true }
	operation := rowset.Operation{Table: f.defineAccountTable(writer).newTable(1), Kind: rowset.Delete}
	for id := 1; id <= rowCount; id++ {
		operation.Rows = append(operation.Rows, rowset.Row{Key: change.Tuple{}.AppendData(fmt.Append(nil, id))})
	}
	blocker := f.server.Open(t)
	pgtest.Exec(t, blocker, "BEGIN; SELECT FROM account LIMIT 1 FOR UPDATE")
	result := make(chan error, 1)
	go func() { result <- writer.Apply(ctx, []rowset.Operation{operation}) }()
	pgtest.WaitUntil(t, "the prefetch sessions have worked", func() bool {
		return pgtest.QueryValue[bool](t, f.conn, "SELECT count(*) > 1 FROM pg_stat_activity WHERE application_name LIKE '%-prefetch'") && len(pool.idle) == MaxPrefetchSessions
	})
	pool.closeSessions() // They report their statistics.
	pgtest.WaitUntil(t, "each row has been fetched", func() bool {
		return pgtest.QueryValue[int](t, f.conn, "SELECT idx_tup_fetch FROM pg_stat_user_tables WHERE relname = 'account'") == rowCount
	})
	pgtest.Exec(t, blocker, "ROLLBACK")
	f.require(<-result)
}
