package setup

import (
	"context"
	"errors"
	"fmt"

	"slipstream/internal/primary"
	"slipstream/internal/primary/slot"
	"slipstream/internal/schema/capture"
)

// hasAllPublicationsSQL shows that set-up has created the publications, even if its schema has been dropped since.
var hasAllPublicationsSQL = fmt.Sprintf("(SELECT count(*) = %d FROM pg_publication WHERE %s)", len(capture.PublicationNames), slot.IsStreamedPublicationSQL)

// CompleteSetup follows a successful Setup, and creates the staging publications if a lock, such as that of pg_dump, has made
// Setup omit them. It returns an error while that lock is held.
func CompleteSetup(ctx context.Context, dsn string) error {
	conn, err := primary.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	var isComplete, isLocked bool
	err = conn.QueryRow(ctx, `SELECT is_complete, CASE WHEN is_complete THEN false ELSE NOT slipstream.try_lock_capture_state() END
		FROM slipstream.has_staging_columns() is_complete`).Scan(&isComplete, &isLocked)
	primary.Close(conn)
	switch {
	case err != nil || isComplete:
		return err
	case isLocked:
		return errors.New("the staging publications are created once another session, such as pg_dump, releases its lock on slipstream.capture_state")
	}
	if err := RepeatSetup(ctx, dsn); err != nil {
		return err
	}
	return CompleteSetup(ctx, dsn)
}
