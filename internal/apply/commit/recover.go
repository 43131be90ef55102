package commit

import (
	"context"
	"errors"
	"slices"
)

// ErrLocked means that a prepared transaction holds the lock of an early insert.
var ErrLocked = errors.New("a prepared transaction locks a row of an undecided commit")

// Recovery configures Recover.
type Recovery struct {
	// Writer and Reader are distinct sessions without a transaction. ApplyPending writes on Writer.
	Writer, Reader Session
	ApplyPending   ApplyFunc
	// KeepableGroups are sets of prepared transactions that the caller could include in a later decision, each only as a whole.
	KeepableGroups [][]PreparedID
	// BeforePending, if set, runs when no prepared transaction but the kept ones holds a lock, whether or not changes are pending.
	// It can migrate the store, or remove the cause of an earlier failure of the pending changes.
	BeforePending func(ctx context.Context) error
}

// Recover leaves the store's committed state exactly at its latest decision, and returns the transactions that stay prepared.
// No earlier session may still run in the store. After a failure or a crash, it can be called again.
func Recover(ctx context.Context, recovery Recovery) (kept []PreparedID, _ error) {
	session := recovery.Writer
	decision, err := recovery.Reader.ReadDecision(ctx)
	if err != nil {
		return nil, err
	}
	prepared, err := session.ListPrepared(ctx)
	if err != nil {
		return nil, err
	}
	undecided := subtractIDs(prepared, decision.PreparedIDs)
	for _, group := range recovery.KeepableGroups {
		// Pending changes may need the locks of a transaction whose abort the log has yet to send.
		if decision.Pending == nil && len(subtractIDs(group, undecided)) == 0 {
			kept = append(kept, group...)
		}
	}
	if err := commitPrepared(ctx, []Session{session}, subtractIDs(prepared, undecided)); err != nil {
		return nil, err
	}
	undoUndecided := func(ids []PreparedID) error {
		if err := RollBackPrepared(ctx, session, ids); err != nil {
			return err
		}
		return session.UndoEarlyInserts(ctx, decision.Position, len(kept) == 0)
	}
	if err = undoUndecided(subtractIDs(undecided, kept)); errors.Is(err, ErrLocked) {
		undecided, kept = kept, nil
		err = undoUndecided(undecided)
	}
	if err == nil && recovery.BeforePending != nil {
		err = recovery.BeforePending(ctx)
	}
	if err != nil {
		return nil, err
	}
	return kept, commitPending(ctx, session, decision.Pending, recovery.ApplyPending)
}

// RollBackPrepared rolls back prepared transactions that no decision lists.
func RollBackPrepared(ctx context.Context, session Session, ids []PreparedID) error {
	for _, id := range ids {
		if err := session.RollBackPrepared(ctx, id); err != nil {
			return err
		}
	}
	return nil
}

func subtractIDs(ids, removed []PreparedID) []PreparedID {
	return slices.DeleteFunc(slices.Clone(ids), func(id PreparedID) bool { return slices.Contains(removed, id) })
}
