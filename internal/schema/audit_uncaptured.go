package schema

import (
	"context"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/capture"
	"slipstream/internal/schema/description"
)

// A commit is undescribed if it has changed a catalog and no event trigger has reported that. The WAL source adds a payload of
// ClassUncaptured to it, and the relay then calls capture.RecordCommits. From that payload to the one of ClassCaptured, the store is in no
// state of the primary.

// SnapshotControl keeps readers from seeing the store while it lacks the changes of an uncaptured commit, and from using additions on older snapshots.
type SnapshotControl interface {
	RecordVisibilityChanges([]change.VisibilityChange)
	// BeginPlanEpoch precedes the commit of a change whose effect the planner derives from the reader's snapshot.
	BeginPlanEpoch()
	GetPlanEpochs() (oldest, latest uint64)
	Suspend(lacksRoleChanges bool)
	Resume()
}

// captureEvent is an entry of ClassUncaptured or ClassCaptured.
type captureEvent struct {
	Scope capture.Scope
	// IsComplete is set if the capture includes every earlier commit.
	IsComplete   bool
	isUncaptured bool
	xid          uint32
}

func decodeCaptureEvent(e *description.Entry) (captureEvent, error) {
	event := captureEvent{isUncaptured: e.Class == description.ClassUncaptured, xid: e.OID}
	err := description.DecodeJSON(e.Definition.Encode(), &event)
	return event, err
}

// apply updates an auditState.UncapturedXIDs, and suspends or resumes snapshots.
func (c captureEvent) apply(uncapturedXIDs map[capture.Scope]uint32, snapshots SnapshotControl) {
	if c.isUncaptured {
		uncapturedXIDs[c.Scope] = c.xid
		if c.Scope == capture.ScopeObjects { // Its capture follows the writers that the other mark awaits.
			delete(uncapturedXIDs, capture.ScopeFiles)
		}
		snapshots.Suspend(c.Scope == capture.ScopeAccess)
	} else if c.IsComplete || uncapturedXIDs[c.Scope] == c.xid {
		delete(uncapturedXIDs, c.Scope)
	}
	if len(uncapturedXIDs) == 0 {
		snapshots.Resume()
	}
}

// recordUncapturedCommit takes an entry of ClassUncaptured or ClassCaptured, whose OID is the transaction's ID.
func (r *reconciler) recordUncapturedCommit(ctx context.Context, e *description.Entry) error {
	event, err := decodeCaptureEvent(e)
	if err != nil || r.options.Snapshots == nil {
		return err
	}
	uncapturedXIDs, err := pgclient.QueryValue[map[capture.Scope]uint32](ctx, r.conn, "SELECT uncaptured_xids FROM slipstream.audit_state FOR UPDATE")
	if err != nil {
		return err
	}
	event.apply(uncapturedXIDs, r.options.Snapshots)
	_, err = r.conn.Exec(ctx, "UPDATE slipstream.audit_state SET uncaptured_xids = $1", uncapturedXIDs)
	return err
}

// RestoreSuspension suspends or resumes snapshots, as the last schema change that the store has committed did.
func RestoreSuspension(ctx context.Context, store *pgx.Conn, snapshots SnapshotControl) error {
	state, err := readAuditState(ctx, store)
	if err != nil {
		return err
	}
	if len(state.UncapturedXIDs) > 0 {
		_, lacksRoleChanges := state.UncapturedXIDs[capture.ScopeAccess]
		snapshots.Suspend(lacksRoleChanges)
	} else {
		snapshots.Resume()
	}
	return nil
}
