package description

import (
	"slices"

	"slipstream/internal/change"
)

// eventsWithoutTable are the events that say nothing about the rows of the table with their OID.
var eventsWithoutTable = []Class{ClassRelabel, ClassAudit, ClassInventory, ClassSeed, ClassUncaptured, ClassCaptured}

// RequestsCopy reports whether a Payload can mean that one of tables has changed without row changes in the log.
//
// The logs of two relays differ in this: one has the rows of a concurrent refresh, or of a transaction that it could decode, where the
// other has a request to copy the table. So each reader of a log needs this check, and cannot rely on apply to see the same request.
func RequestsCopy(encoded []byte, tables []change.TableID) bool {
	var parsed struct {
		Failure string
		Entries []struct {
			Mode                Mode
			Class               Class
			OID                 change.TableID
			IsConcurrentRefresh bool
		}
	}
	if DecodeJSON(encoded, &parsed) != nil || parsed.Failure != "" {
		return true
	}
	for _, entry := range parsed.Entries {
		isEvent := entry.Mode == ModeEvent && !slices.Contains(eventsWithoutTable, entry.Class)
		isRepublished := entry.Class == ClassReplication && (entry.Mode == ModeSet || entry.Mode == ModePatch)
		if (isEvent || isRepublished || entry.IsConcurrentRefresh) && slices.Contains(tables, entry.OID) {
			return true
		}
	}
	return false
}
