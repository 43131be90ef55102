package store

import (
	"fmt"
	"slices"
	"testing"

	"slipstream/internal/apply"
	"slipstream/internal/apply/commit"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/postgres/pgtest"
)

func (f *fixture) prepareSegments(count int) (ids []commit.PreparedID) {
	for _, writer := range f.writeParts(f.t.Context(), count) {
		id, err := writer.Prepare(f.t.Context())
		f.require(err)
		ids = append(ids, id)
	}
	return ids
}

// TestRecoveryAfterEachStepOfSegmentedCommit commits the segments of an incarnation that ended with a crash.
func TestRecoveryAfterEachStepOfSegmentedCommit(t *testing.T) {
	t.Parallel()
	for stepCount := range 4 {
		for _, crashesServer := range []bool{false, true} {
			t.Run(fmt.Sprintf("steps=%d,crash=%t", stepCount, crashesServer), func(t *testing.T) {
				f, ctx := newFixture(t), t.Context()
				ids := f.prepareSegments(3)[:2]
				f.crashServer()
				committer, err := f.openKeeping(ids, ids).Connect(ctx)
				f.require(err)
				decision := nextDecision
				decision.PreparedIDs = ids
				steps := []func() error{
					func() error { return committer.CommitDecision(ctx, decision) },
					func() error { return committer.CommitPrepared(ctx, ids[0]) },
					func() error { return committer.CommitPrepared(ctx, ids[1]) },
				}
				for _, step := range steps[:stepCount] {
					f.require(step())
				}
				if crashesServer {
					f.crashServer()
				}
				// A crash may lose the decision as long as no segment has committed.
				isCommitted := pgtest.QueryValue[string](t, f.conn, "SELECT slipstream.position()::text") == nextDecision.Position.String()
				if isOptional := crashesServer && stepCount == 1; isCommitted != (stepCount > 0) && !isOptional {
					t.Errorf("committed = %t", isCommitted)
				}
				if isCommitted {
					f.openKeeping(ids, nil)
				} else {
					f.openKeeping(ids, ids)
				}
				f.expectAtomicRecovery(2)
			})
		}
	}
}

func TestWaitForSegmentIsListedAndEndsWithItsRollback(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	holder, waiter := f.lockRow(t)
	id, err := holder.Prepare(ctx)
	f.require(err)
	result := make(chan error)
	go func() { result <- waiter.runCommand(ctx, deleteLockedRowSQL) }()
	pgtest.WaitUntil(t, "the wait is listed", func() bool {
		waits, err := holder.store.ListLockWaits(ctx)
		f.require(err)
		return slices.Equal(waits, []apply.LockWait{{Waiter: waiter.ID(), Holder: apply.PreparedHolder}})
	})
	f.require(holder.RollBackPrepared(ctx, id))
	f.require(<-result)
}

func TestRecoveryRollsBackSegmentThatLocksAnUndecidedInsert(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, nil)
	f, ctx := &fixture{t: t, server: server, conn: server.Open(t)}, t.Context()
	seeded := seedTable(f, "CREATE TABLE item (name text, id text, PRIMARY KEY (name, id))")
	for _, isLocked := range []bool{false, true} {
		writer, err := f.openStore().Connect(ctx)
		f.require(err)
		catalog, err := writer.LoadCatalog(ctx, nil)
		f.require(err)
		insert := newEarlyInsert(catalog[seeded.ID], 0, 2, nextDecision.Position)
		f.require(writer.CommitInserts(ctx, []commit.EarlyInsert{insert}))
		if isLocked {
			f.require(writer.Apply(ctx, []rowset.Operation{{Table: insert.Table, Kind: rowset.Delete, Rows: insert.Rows[:1]}}))
		}
		id, err := writer.Prepare(ctx)
		f.require(err)
		if ids := []commit.PreparedID{id}; isLocked {
			f.openKeeping(ids, nil)
		} else {
			f.openKeeping(ids, ids)
		}
		if count := pgtest.QueryValue[int](t, f.conn, "SELECT count(*) FROM public.item"); count != 0 {
			t.Errorf("locked: %t: %d undecided rows remain", isLocked, count)
		}
	}
}
