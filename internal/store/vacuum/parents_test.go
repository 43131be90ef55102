package vacuum

import (
	"context"
	"sync"
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func TestAnalyzeParentsKeepsIndexFlag(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, map[string]string{"autovacuum": "on", "autovacuum_naptime": "1d"})
	conn, analyzer := server.Open(t), server.Open(t)
	pgtest.Exec(t, conn, `CREATE TABLE booking (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE rest PARTITION OF booking DEFAULT;
		INSERT INTO booking VALUES (1); ANALYZE rest; UPDATE pg_index SET indislive = false WHERE indrelid = 'booking'::regclass`)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { _ = AnalyzeParents(ctx, analyzer) })
	pgtest.WaitUntil(t, "the parent is analyzed", func() bool {
		return pgtest.QueryValue[bool](t, conn, "SELECT reltuples = 1 FROM pg_class WHERE relname = 'booking'")
	})
	if !pgtest.QueryValue[bool](t, conn, "SELECT relhasindex FROM pg_class WHERE relname = 'booking'") {
		t.Error("relhasindex of the partitioned table is false")
	}
}
