package gateway

import (
	"context"
	"sync"
	"testing"

	"slipstream/internal/postgres/pgtest"
)

// Maintenance and the deferred queue commit during an export. Stores before PostgreSQL 16 compare each query's snapshot with the lease's.
func TestLeaseDescribesTheSnapshotThatItExports(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	writer, importer := r.store.Open(t), r.store.Open(t)
	ctx, stop := context.WithCancel(t.Context())
	var writing sync.WaitGroup
	writing.Go(func() {
		for ctx.Err() == nil && writer.PgConn().Exec(t.Context(), "DO 'BEGIN FOR n IN 1..1000 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END'").Close() == nil {
		}
	})
	defer writing.Wait()
	defer stop()
	for range 300 {
		r.publish()
		lease := r.publisher.TryAcquire(noRequirement, &block{})
		pgtest.Exec(t, importer, "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '"+lease.SnapshotID()+"'")
		imported := pgtest.QueryValue[string](t, importer, "SELECT slipstream.get_store_snapshot()::text")
		pgtest.Exec(t, importer, "ROLLBACK")
		if lease.Release(); imported != lease.Visibility() {
			t.Fatalf("the imported snapshot is %s, expected %s", imported, lease.Visibility())
		}
	}
}
