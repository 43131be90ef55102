package source

import (
	"slipstream/internal/change"
	"slipstream/internal/schema/description"
)

// replaceOversized returns c unless it has a tuple that no store would accept. It then returns
// a change that makes each replica copy the table instead.
func replaceOversized(c *change.Change) *change.Change {
	if max(len(c.Old), len(c.New)) <= change.MaxTupleBytes {
		return c
	}
	return &change.Change{Op: change.OpSchema, Payload: description.EncodeCopyRequest(c.Table)}
}
