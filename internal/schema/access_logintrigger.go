package schema

import (
	"context"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// reconcileLoginTriggers updates slipstream.fire_login_triggers from the saved descriptions.
func (r *reconciler) reconcileLoginTriggers(ctx context.Context) error {
	const firstVersionWithLoginTriggers = 17
	if r.getMajorVersion() < firstVersionWithLoginTriggers || !r.hasChanged(description.ClassDatabase) && !r.hasChanged(description.ClassFunction) {
		return nil
	}
	if isChanged, err := pgclient.QueryValue[bool](ctx, r.conn, "SELECT slipstream.update_login_triggers()"); err != nil || !isChanged {
		return err
	}
	changed := &object{ObjectKey: description.ObjectKey{Class: description.ClassFunction}}
	changed.Name = "fire_login_triggers"
	return r.excludeReaders(ctx, changed)
}
