package schema

import (
	"errors"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/description"
)

func TestDescriptionIsFoundDuringAConcurrentUpdate(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE INDEX by_n ON t (n)")
	key := description.ObjectKey{Class: description.ClassIndex, OID: pgtest.QueryValue[uint32](t, p.primary, "SELECT 'by_n'::regclass::oid")}
	builder, err := p.connectApply(t.Context())
	p.must(err)
	defer builder.Close(t.Context())
	pgtest.Exec(t, builder, "BEGIN; UPDATE slipstream.object SET error = 'the build failed' WHERE class = 'index'")
	var index *object
	result, processID := make(chan error, 1), p.store.PgConn().PID()
	go func() {
		var err error
		index, err = newReconciler(p.store, p.options).find(t.Context(), key)
		result <- err
	}()
	pgtest.WaitUntil(t, "the lookup waits for the update", func() bool {
		return pgtest.QueryValue[bool](t, builder, "SELECT pg_backend_pid() = ANY (pg_blocking_pids($1))", int32(processID))
	})
	_, err = builder.Exec(t.Context(), "COMMIT")
	if p.must(errors.Join(err, <-result)); index == nil || index.failure != "the build failed" {
		t.Errorf("find returned %+v, expected the updated description", index)
	}
}
