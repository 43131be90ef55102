package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/apply"
	"slipstream/internal/postgres/pgtest"
)

const deleteLockedRowSQL = "DELETE FROM public.item WHERE part = 7"

// lockRow returns a session that has run deleteLockedRowSQL in an open transaction, and another session.
func (f *fixture) lockRow(t *testing.T) (holder, waiter *session) {
	pgtest.Exec(t, f.conn, "INSERT INTO item VALUES (7)")
	sessions := f.writeParts(t.Context(), 2)
	f.require(sessions[0].runCommand(t.Context(), deleteLockedRowSQL))
	return sessions[0], sessions[1]
}

func TestLockWaitIsListedAndInterrupted(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	holder, waiter := f.lockRow(t)
	result := make(chan error)
	go func() { result <- waiter.runCommand(ctx, deleteLockedRowSQL) }()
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
