package pgoutput

import (
	"context"
	"errors"
	"sync"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary"
)

func TestConfirmAcknowledgesNoSynchronousCommit(t *testing.T) {
	t.Parallel()
	h := newHarness(t, itemsDDL)
	setStandbyNames := func(names string) {
		h.exec("ALTER SYSTEM SET synchronous_standby_names = '" + names + "'")
		h.exec("SELECT pg_reload_conf()")
		pgtest.WaitUntil(t, "the setting is loaded", func() bool { return pgtest.QueryValue[string](t, h.conn, "SHOW synchronous_standby_names") == names })
		// The postmaster has signaled every process before it accepts a connection. The checkpointer enables the waits.
		pgtest.Exec(t, h.server.Open(t), "CHECKPOINT")
	}
	const waiterCountSQL = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
	h.start()
	h.catchUp()
	h.confirmAll()
	writer := h.server.Open(t)
	setStandbyNames("*")
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	writers.Go(func() { _, _ = writer.Exec(ctx, "SET synchronous_commit = on; INSERT INTO items VALUES (1)") })
	pgtest.WaitUntil(t, "the commit waits", func() bool { return pgtest.QueryValue[int](t, h.conn, waiterCountSQL) == 1 })
	position, err := change.ParsePosition(pgtest.QueryValue[string](t, h.conn, "SELECT pg_current_wal_flush_lsn()::text"))
	h.requireNoError(err)
	h.source.Confirm(position)
	if err := h.waitForExit(); !errors.Is(err, primary.ErrSynchronousStandby) {
		t.Fatalf("Run returned %v, expected primary.ErrSynchronousStandby", err)
	}
	if pgtest.QueryValue[int](t, h.conn, waiterCountSQL) != 1 {
		t.Error("the source has acknowledged the commit")
	}
}
