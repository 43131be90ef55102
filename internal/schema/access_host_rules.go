package schema

import (
	"bytes"

	"slipstream/internal/schema/description"
)

// keepLoadedHostRules removes the field hostRules from the database's entries, unless the primary has loaded those rules or the store
// has none. PostgreSQL shows only what pg_hba.conf contains, and each capture has that (describe_secrets in capture/sql/primary_access.sql).
func (r *reconciler) keepLoadedHostRules(entries []description.Entry) error {
	const rulesField, loadTimeField = "hostRules", "hostRulesLoadTime"
	var loadTime []byte // It precedes the rules. A payload of release bbbd2b3 has none, and only loaded rules.
	for _, e := range entries {
		if e.Class != description.ClassDatabase {
			continue
		}
		if e.Mode == description.ModeSet {
			loadTime = e.Definition[loadTimeField]
		}
		database := r.objects[e.Key()]
		if e.Definition[rulesField] == nil || database == nil || database.fields[rulesField] == nil {
			continue
		}
		var stored, received struct {
			Failure string
			// IsLost is set if the primary cannot load the file, and so keeps its earlier rules.
			IsLost bool
		}
		if err := description.DecodeJSON(database.fields[rulesField], &stored); err != nil {
			return err
		} else if err := description.DecodeJSON(e.Definition[rulesField], &received); err != nil {
			return err
		}
		isReloaded := loadTime == nil || !bytes.Equal(loadTime, database.fields[loadTimeField])
		if stored.Failure == "" && (!isReloaded || received.IsLost) {
			delete(e.Definition, rulesField)
		}
	}
	return nil
}
