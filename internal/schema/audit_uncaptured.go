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
	Suspend(lacksRoleChanges bool)
	Resume()
}

// recordUncapturedCommit takes an entry of ClassUncaptured or ClassCaptured, whose OID is the transaction's ID.
func (r *reconciler) recordUncapturedCommit(ctx context.Context, e *description.Entry) error {
	var commit struct {
		Scope capture.Scope
		// IsComplete is set if the capture includes every earlier commit.
		IsComplete bool
	}
	if err := description.DecodeJSON(e.Definition.Encode(), &commit); err != nil || r.options.Snapshots == nil {
		return err
	}
	if e.Class == description.ClassUncaptured {
		r.options.Snapshots.Suspend(commit.Scope == capture.ScopeAccess)
	}
	isCaptured, err := pgclient.QueryValue[bool](ctx, r.conn, `UPDATE slipstream.audit_state SET uncaptured_xids = (
		SELECT CASE WHEN $1 THEN uncaptured_xids || commit WHEN $4 OR uncaptured_xids @> commit THEN uncaptured_xids - $2::text ELSE uncaptured_xids END
		FROM jsonb_build_object($2::text, $3::bigint) commit)
		RETURNING uncaptured_xids = '{}'`, e.Class == description.ClassUncaptured, commit.Scope, e.OID, commit.IsComplete)
	if isCaptured {
		r.options.Snapshots.Resume()
	}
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
