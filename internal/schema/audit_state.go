package schema

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/capture"
	"slipstream/internal/schema/description"
)

const maxRecentDrops = 256

// auditState is what a store needs, besides its descriptions, to interpret the payloads of audits and of undescribed commits.
type auditState struct {
	// SeedSnapshot is the pg_snapshot of a seed from the primary, or empty.
	SeedSnapshot string
	// RecentDrops are in commit order.
	RecentDrops []recentDrop
	// UncapturedXIDs has the latest undescribed commit of each scope, until its changes have arrived.
	UncapturedXIDs map[capture.Scope]uint32
}

type recentDrop struct {
	OID uint32
	XID uint64
}

func readAuditState(ctx context.Context, store *pgx.Conn) (*auditState, error) {
	state, err := pgclient.QueryValue[auditState](ctx, store, "SELECT state || jsonb_build_object('UncapturedXIDs', uncaptured_xids) FROM slipstream.audit_state")
	if err != nil {
		return nil, fmt.Errorf("read slipstream.audit_state: %w", err)
	}
	return &state, nil
}

// recordSeedSnapshot takes an entry of ClassSeed.
func (r *reconciler) recordSeedSnapshot(ctx context.Context, e *description.Entry) error {
	var seed struct{ Snapshot string }
	if err := description.DecodeJSON(e.Definition.Encode(), &seed); err != nil {
		return err
	}
	_, err := r.conn.Exec(ctx, "UPDATE slipstream.audit_state SET state = state || jsonb_build_object('SeedSnapshot', $1::text)", seed.Snapshot)
	return err
}

func (r *reconciler) recordDrops(ctx context.Context) error {
	var drops []recentDrop
	for _, o := range r.dropped {
		if o.Class != description.ClassIndex {
			drops = append(drops, recentDrop{o.OID, r.payload.XID})
		}
	}
	if len(drops) == 0 {
		return nil
	}
	_, err := r.conn.Exec(ctx, `UPDATE slipstream.audit_state SET state = state || jsonb_build_object('RecentDrops', jsonb_path_query_array(
		coalesce(nullif(state -> 'RecentDrops', 'null'), '[]') || $1, '$[last - $count + 1 to last]', jsonb_build_object('count', $2::integer)))`, drops, maxRecentDrops)
	return err
}

// mayBeDroppedSince reports whether a transaction that p's snapshot does not include can have dropped the object.
func (s *auditState) mayBeDroppedSince(p *description.Payload, oid uint32) bool {
	return len(s.RecentDrops) == maxRecentDrops && !p.Includes(s.RecentDrops[0].XID) ||
		slices.ContainsFunc(s.RecentDrops, func(drop recentDrop) bool { return drop.OID == oid && !p.Includes(drop.XID) })
}

// isSeededAfter reports whether the seed has seen a transaction that p's snapshot does not include.
func (s *auditState) isSeededAfter(p *description.Payload) bool {
	seed, err := description.ParseSnapshot(s.SeedSnapshot)
	return err == nil && (p.ParsedSnapshot.Xmax < seed.Xmax || slices.ContainsFunc(p.ParsedSnapshot.Running, seed.Includes))
}
