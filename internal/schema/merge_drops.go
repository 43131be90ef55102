package schema

import (
	"slices"

	"slipstream/internal/schema/description"
)

// joinDrops returns one payload for the first joinedCount of payloads, which only drop relations, as if one command had named them all.
func joinDrops(payloads []*description.Payload) (joined *description.Payload, joinedCount int) {
	joined = new(*payloads[0])
	joined.Entries = nil
	for _, next := range payloads {
		if next.XID != joined.XID || !onlyDrops(next, description.ClassRelation, description.ClassType, description.ClassIndex) ||
			!slices.ContainsFunc(next.Entries, func(e description.Entry) bool { return e.Class == description.ClassRelation }) {
			break
		}
		joined.Entries = append(joined.Entries, next.Entries...)
		joinedCount++
	}
	return joined, joinedCount
}

// onlyDrops reports whether p has entries, and each drops an object of one of classes.
func onlyDrops(p *description.Payload, classes ...description.Class) bool {
	return len(p.Entries) > 0 && !slices.ContainsFunc(p.Entries, func(e description.Entry) bool {
		return e.Mode != description.ModeDrop || !slices.Contains(classes, e.Class)
	})
}
