package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/apply"
	"slipstream/internal/postgres/pgtest"
)

func TestLockWaitIsListedAndInterrupted(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	pgtest.Exec(t, f.conn, "INSERT INTO item VALUES (7)")
	sessions := f.writeParts(ctx, 2)
	holder, waiter := sessions[0], sessions[1]
	const deleteSQL = "DELETE FROM public.item WHERE part = 7"
	f.require(holder.runCommand(ctx, deleteSQL))
	result := make(chan error)
	go func() { result <- waiter.runCommand(ctx, deleteSQL) }()
	pgtest.WaitUntil(t, "the wait is listed", func() bool {
		waits, err := holder.store.ListLockWaits(ctx)
		f.require(err)
		return slices.Equal(waits, []apply.LockWait{{Waiter: waiter.ID(), Holder: holder.ID()}})
	})
	f.require(holder.store.Interrupt(ctx, waiter.ID()))
	var serverErr *pgconn.PgError
	if err := <-result; !errors.As(err, &serverErr) || serverErr.Code != "57014" || waiter.IsBroken() {
		t.Errorf("error = %v; expected a cancelled statement on a usable connection", err)
	}
}
