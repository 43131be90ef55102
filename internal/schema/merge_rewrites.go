package schema

import "slipstream/internal/schema/description"

// joinRewrites returns one payload for the first joinedCount of payloads, each of which only announces the rewrite of a table.
// A command has one for each partition. The result has the oldest of their snapshots, which finds the most overlapping changes.
func joinRewrites(payloads []*description.Payload) (joined *description.Payload, joinedCount int) {
	joined = new(*payloads[0])
	joined.Entries = nil
	for _, next := range payloads {
		if next.XID != joined.XID || len(next.Entries) != 1 || next.Entries[0].Class != description.ClassRewrite {
			break
		}
		joined.Entries = append(joined.Entries, next.Entries...)
		joinedCount++
	}
	return joined, joinedCount
}
