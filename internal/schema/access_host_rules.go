package schema

import (
	"encoding/json"

	"slipstream/internal/schema/description"
)

// keepLostHostRules removes the field hostRules from an entry if the primary has lost its record of rules that it still applies.
// A store without earlier rules receives the field, whose failure refuses logins. See capture/sql/primary_configuration.sql.
func (r *reconciler) keepLostHostRules(entries []description.Entry) {
	for index := range entries {
		e := &entries[index]
		if e.Class != description.ClassDatabase {
			continue
		}
		var rules struct{ IsLost bool }
		if stored := r.objects[e.Key()]; stored != nil && stored.fields["hostRules"] != nil && json.Unmarshal(e.Definition["hostRules"], &rules) == nil && rules.IsLost {
			delete(e.Definition, "hostRules")
		}
	}
}
