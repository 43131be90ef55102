package schema

import (
	"context"
	"fmt"

	"slipstream/internal/pgclient"
)

// checkStoreVersion fails if the store is of an older major version than the primary. It could accept a value and take it
// for another one, as version 16 does an infinite interval.
func (r *reconciler) checkStoreVersion(ctx context.Context) (err error) {
	var primaryVersion int
	if r.isStarting() {
		primaryVersion, err = pgclient.QueryValue[int](ctx, r.conn, "SELECT coalesce(max((definition ->> 'majorVersion')::integer), 0) FROM slipstream.object")
	}
	for _, o := range r.changed {
		primaryVersion = max(primaryVersion, o.MajorVersion)
	}
	if storeVersion := r.getMajorVersion(); storeVersion < primaryVersion {
		return pgclient.UnsupportedError(fmt.Sprintf("the store has PostgreSQL %d, but the primary has %d: install that version or a newer one, and restart the replica with its --pg-bin",
			storeVersion, primaryVersion))
	}
	return err
}
