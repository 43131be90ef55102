package schema

import (
	"bytes"
	"context"
	"slices"

	"slipstream/internal/schema/description"
)

// discardOutdatedPasswords removes the password of each role whose row of pg_authid has changed, unless entries have its new one.
// A relay of release d656498 passes on a newer relay's capture without AddSecrets. A newer relay repeats the capture when it starts.
func (r *reconciler) discardOutdatedPasswords(ctx context.Context, entries []description.Entry) error {
	if !slices.ContainsFunc(entries, func(e description.Entry) bool { return e.Class == description.ClassDatabase }) {
		return nil
	}
	if err := r.loadDescribed(ctx, entries); err != nil {
		return err
	}
	hasPasswords := slices.ContainsFunc(entries, func(e description.Entry) bool { return e.Definition["password"] != nil })
	for _, e := range entries {
		role, version := r.objects[e.Key()], e.Definition["rowVersion"]
		if e.Class != description.ClassRole || role == nil || version == nil || bytes.Equal(version, role.fields["rowVersion"]) {
			continue
		}
		if role.dirty = true; !hasPasswords && role.fields["rowVersion"] != nil {
			e.Definition["password"] = []byte("null")
		}
	}
	return nil
}
