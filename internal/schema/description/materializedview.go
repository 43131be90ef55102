package description

import (
	"bytes"
	"fmt"
	"slices"

	"slipstream/internal/change"
)

// IsConcurrentRefresh reports whether a Payload says only that REFRESH MATERIALIZED VIEW CONCURRENTLY has changed rows.
// Replicas then copy the view, so a source that has logged those changes omits it.
func IsConcurrentRefresh(encoded []byte) bool {
	// This is how PostgreSQL formats jsonb.
	if !bytes.Contains(encoded, []byte(`"isConcurrentRefresh": true`)) {
		return false
	}
	type entry struct{ IsConcurrentRefresh bool }
	var parsed struct{ Entries []entry }
	return DecodeJSON(encoded, &parsed) == nil && !slices.Contains(parsed.Entries, entry{}) // Apply reports an error.
}

// EncodeRefresh returns the Payload that makes replicas copy a materialized view.
func EncodeRefresh(view change.TableID) []byte {
	return EncodeEvents(fmt.Sprintf(`{"mode":%q,"class":%q,"oid":%d,"isRepeated":true,"definition":{}}`, ModePatch, ClassReplication, view))
}
