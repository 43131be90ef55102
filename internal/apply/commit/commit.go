// Package commit makes the work of several sessions one atomic commit of the store, and recovers it after a crash.
//
// One transaction records a Decision. Everything before that commit can be undone, and everything after it can be completed:
//
//	work                   before the decision             after it
//	the deciding session   rolls back by itself            has committed
//	prepared transactions  Recover rolls them back         committed by Commit, or by Recover
//	pending changes        have not begun                  applied by Commit, or by Recover
//	early inserts          Recover deletes them            stay
//
// A decision is complete before the next one is recorded, so only the latest needs recovery. Its commit does not wait
// for the disk. The commit of a prepared transaction does, and follows it in the WAL, so none outlives its decision.
package commit

import (
	"context"
	"iter"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/crashpoint"
)

// PreparedID names a prepared transaction. It is unique for the life of a store.
type PreparedID string

// Blocks is a sequence of encoded changes, in pieces that the receiver must not modify. It can be iterated repeatedly.
type Blocks = iter.Seq2[[]byte, error]

// Decision is the record of one commit.
type Decision struct {
	History  change.History
	Position change.Position
	// CommitTime is that of the commit at Position.
	CommitTime change.CommitTime
	// PreparedIDs are the transactions of other sessions that belong to the commit.
	PreparedIDs []PreparedID
	// Pending, unless it is nil, has changes that follow those of the prepared transactions and may need their locks.
	Pending Blocks
}

// EarlyInsert is rows that are committed before the decision at Position.
type EarlyInsert struct {
	Table       *rowset.Table
	Rows        []rowset.Row
	IsRecurring bool
	Position    change.Position
}

// GetOperation returns the insert of the rows.
func (i EarlyInsert) GetOperation() rowset.Operation {
	return rowset.Operation{Table: i.Table, Kind: rowset.Insert, Rows: i.Rows, IsRecurring: i.IsRecurring}
}

// Session is a connection to the store with at most one transaction.
type Session interface {
	// CommitInserts inserts rows, and commits them together with a record of their keys.
	CommitInserts(ctx context.Context, inserts []EarlyInsert) error
	// Prepare ends the transaction as a prepared one. It returns when that and every earlier commit are durable.
	Prepare(ctx context.Context) (PreparedID, error)
	// CommitDecision commits the transaction together with the record of decision.
	CommitDecision(ctx context.Context, decision Decision) error
	// CommitPrepared and RollBackPrepared end a prepared transaction of any session. This one must have no transaction.
	CommitPrepared(ctx context.Context, id PreparedID) error
	RollBackPrepared(ctx context.Context, id PreparedID) error
	// CommitPending commits the transaction, which has applied the pending changes, together with the removal of their record.
	CommitPending(ctx context.Context) error

	// ReadDecision returns the latest decision, without Pending once that is committed. An iteration of Pending uses the session.
	ReadDecision(ctx context.Context) (Decision, error)
	ListPrepared(ctx context.Context) ([]PreparedID, error)
	// UndoEarlyInserts deletes the early inserts whose Position is after decided.
	// Unless mayWait is set, it has no effect and returns ErrLocked if one of their rows is locked.
	UndoEarlyInserts(ctx context.Context, decided change.Position, mayWait bool) error
}

// ApplyFunc applies changes in their order, in the transaction of the session that goes on to commit them.
type ApplyFunc func(ctx context.Context, changes Blocks) error

// Commit records decision in the transaction of sessions[0] and completes it. applyPending writes on that session too.
// The other sessions have no transaction. They share the commits of the prepared transactions, which then share a flush.
func Commit[S Session](ctx context.Context, sessions []S, decision Decision, applyPending ApplyFunc) error {
	if len(decision.PreparedIDs) == 0 && decision.Pending == nil {
		return sessions[0].CommitDecision(ctx, decision)
	}
	crashpoint.Pass(crashpoint.AfterPrepare)
	if err := sessions[0].CommitDecision(ctx, decision); err != nil {
		return err
	}
	crashpoint.Pass(crashpoint.AfterDecision)
	if err := commitPrepared(ctx, sessions, decision.PreparedIDs); err != nil {
		return err
	}
	return commitPending(ctx, sessions[0], decision.Pending, applyPending)
}

func commitPrepared[S Session](ctx context.Context, sessions []S, ids []PreparedID) error {
	var group errgroup.Group
	var startedCount atomic.Int64
	for _, session := range sessions[:min(len(sessions), len(ids))] {
		group.Go(func() error {
			for count := startedCount.Add(1); count <= int64(len(ids)); count = startedCount.Add(1) {
				if err := session.CommitPrepared(ctx, ids[count-1]); err != nil {
					return err
				}
				crashpoint.Pass(crashpoint.AfterCommitPrepared)
			}
			return nil
		})
	}
	return group.Wait()
}

func commitPending(ctx context.Context, session Session, pending Blocks, apply ApplyFunc) error {
	if pending == nil {
		return nil
	}
	if err := apply(ctx, pending); err != nil {
		return err
	}
	crashpoint.Pass(crashpoint.BeforePendingCommit)
	return session.CommitPending(ctx)
}
