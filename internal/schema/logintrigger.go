package schema

import (
	"context"

	"slipstream/internal/pgclient"
)

// reconcileLoginTriggers updates slipstream.fire_login_triggers from the saved descriptions.
func (r *reconciler) reconcileLoginTriggers(ctx context.Context) error {
	const firstVersionWithLoginTriggers = 17
	if r.getMajorVersion() < firstVersionWithLoginTriggers || !r.hasChanged(classDatabase) && !r.hasChanged(classFunction) {
		return nil
	}
	if isChanged, err := pgclient.QueryValue[bool](ctx, r.conn, "SELECT slipstream.update_login_triggers()"); err != nil || !isChanged {
		return err
	}
	changed := &object{objectKey: objectKey{Class: classFunction}}
	changed.Name = "fire_login_triggers"
	return r.excludeReaders(ctx, changed)
}
