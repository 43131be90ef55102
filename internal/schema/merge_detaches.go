package schema

import (
	"context"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/schema/description"
)

// isDetachAudit reports whether p has only the audit of columns that follows the description of a DETACH PARTITION.
func isDetachAudit(p *description.Payload) bool {
	return len(p.Entries) == 1 && p.Entries[0].Class == description.ClassAudit && p.Entries[0].Definition["isDetach"] != nil
}

// listDetachDescriptions returns the first payload of each of the consecutive DETACH PARTITION commands at the start of payloads.
func listDetachDescriptions(payloads []*description.Payload) (descriptions []*description.Payload) {
	for ; len(payloads) >= 2 && isDetachAudit(payloads[1]) && payloads[1].XID == payloads[0].XID && onlyObserves(payloads[0]); payloads = payloads[2:] {
		descriptions = append(descriptions, payloads[0])
	}
	return descriptions
}

// joinPayloads is joinAdditions that also joins detaches across their audits.
func joinPayloads(ctx context.Context, store *pgx.Conn, payloads []*description.Payload) (_ *description.Payload, joinedCount int, _ error) {
	descriptions := listDetachDescriptions(payloads)
	if len(descriptions) <= 1 {
		return joinAdditions(ctx, store, payloads)
	}
	joined, commandCount, err := joinAdditions(ctx, store, descriptions)
	if commandCount <= 1 {
		return joined, commandCount, err
	}
	for index := range commandCount {
		joined.Entries = append(joined.Entries, payloads[2*index+1].Entries...)
	}
	return joined, 2 * commandCount, nil
}
