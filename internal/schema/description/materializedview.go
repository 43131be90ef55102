package description

import (
	"bytes"
	"fmt"

	"slipstream/internal/change"
)

// IsConcurrentRefresh reports whether a Payload says only that REFRESH MATERIALIZED VIEW CONCURRENTLY has changed rows.
// Replicas then copy the view, so a source that has logged those changes omits it.
func IsConcurrentRefresh(encoded []byte) bool {
	_, isComplete := ListConcurrentRefreshes(encoded)
	return isComplete
}

// ListConcurrentRefreshes returns the views whose concurrent refresh a Payload reports. isComplete is set if it has such entries and no other.
func ListConcurrentRefreshes(encoded []byte) (views []change.TableID, isComplete bool) {
	// This is how PostgreSQL formats jsonb.
	if !bytes.Contains(encoded, []byte(`"isConcurrentRefresh": true`)) {
		return nil, false
	}
	var parsed struct {
		Entries []struct {
			OID                 change.TableID
			IsConcurrentRefresh bool
		}
	}
	if DecodeJSON(encoded, &parsed) != nil {
		return nil, false // Apply reports the error.
	}
	for _, e := range parsed.Entries {
		if e.IsConcurrentRefresh {
			views = append(views, e.OID)
		}
	}
	return views, len(views) == len(parsed.Entries)
}

// EncodeRefresh returns the Payload that makes replicas copy a materialized view.
func EncodeRefresh(view change.TableID) []byte {
	return EncodeEvents(fmt.Sprintf(`{"mode":%q,"class":%q,"oid":%d,"isRepeated":true,"definition":{}}`, ModePatch, ClassReplication, view))
}
