package schema

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/schema/capture"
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
	state, err := queryValue[auditState](ctx, store, "SELECT state FROM slipstream.audit_state")
	if err != nil {
		return nil, fmt.Errorf("read slipstream.audit_state: %w", err)
	}
	if state.UncapturedXIDs == nil {
		state.UncapturedXIDs = map[capture.Scope]uint32{}
	}
	return &state, nil
}

func (r *reconciler) updateAuditState(ctx context.Context, update func(*auditState)) error {
	state, err := readAuditState(ctx, r.conn)
	if err == nil {
		update(state)
		_, err = r.conn.Exec(ctx, "UPDATE slipstream.audit_state SET state = $1", state)
	}
	return err
}

// recordSeedSnapshot takes an entry of classSeed.
func (r *reconciler) recordSeedSnapshot(ctx context.Context, e *entry) error {
	var seed struct{ Snapshot string }
	if err := decodeJSON(e.Definition.encode(), &seed); err != nil {
		return err
	}
	return r.updateAuditState(ctx, func(state *auditState) { state.SeedSnapshot = seed.Snapshot })
}

func (r *reconciler) recordDrops(ctx context.Context) error {
	var drops []recentDrop
	for _, o := range r.dropped {
		if o.Class != classIndex {
			drops = append(drops, recentDrop{o.OID, r.payload.XID})
		}
	}
	if len(drops) == 0 {
		return nil
	}
	return r.updateAuditState(ctx, func(state *auditState) {
		drops = append(state.RecentDrops, drops...)
		state.RecentDrops = drops[max(len(drops)-maxRecentDrops, 0):]
	})
}

// mayBeDroppedSince reports whether a transaction that p's snapshot does not include can have dropped the object.
func (s *auditState) mayBeDroppedSince(p *payload, oid uint32) bool {
	return len(s.RecentDrops) == maxRecentDrops && !p.includes(s.RecentDrops[0].XID) ||
		slices.ContainsFunc(s.RecentDrops, func(drop recentDrop) bool { return drop.OID == oid && !p.includes(drop.XID) })
}

// isSeededAfter reports whether the seed has seen a transaction that p's snapshot does not include.
func (s *auditState) isSeededAfter(p *payload) bool {
	seed, err := parseSnapshot(s.SeedSnapshot)
	return err == nil && (p.snapshot.xmax < seed.xmax || slices.ContainsFunc(p.snapshot.running, seed.includes))
}
