package schema

import "slices"

// joinDrops returns one payload for the first joinedCount of payloads, which only drop relations, as if one command had named them all.
func joinDrops(payloads []*payload) (joined *payload, joinedCount int) {
	joined = new(*payloads[0])
	joined.Entries = nil
	for _, next := range payloads {
		if next.XID != joined.XID || !next.onlyDrops(classRelation, classType, classIndex) ||
			!slices.ContainsFunc(next.Entries, func(e entry) bool { return e.Class == classRelation }) {
			break
		}
		joined.Entries = append(joined.Entries, next.Entries...)
		joinedCount++
	}
	return joined, joinedCount
}

// onlyDrops reports whether p has entries, and each drops an object of one of classes.
func (p *payload) onlyDrops(classes ...class) bool {
	return len(p.Entries) > 0 && !slices.ContainsFunc(p.Entries, func(e entry) bool { return e.Mode != modeDrop || !slices.Contains(classes, e.Class) })
}
