package primary

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/schema/capture"
	"slipstream/internal/sqltext"
)

// isOwnPublicationSQL is a condition on pg_publication.
var isOwnPublicationSQL = "pubname = ANY ('{" + strings.Join(capture.PublicationNames, ",") + "}')"

// hasAllPublicationsSQL shows that set-up has created the publications, even if its schema has been dropped since.
var hasAllPublicationsSQL = fmt.Sprintf("(SELECT count(*) = %d FROM pg_publication WHERE %s)", len(capture.PublicationNames), isOwnPublicationSQL)

// EnablePublications returns the publications that the reader of slotName must use from now on.
// They exclude the staging publications if the set-up or the slot's position is older than those.
func EnablePublications(ctx context.Context, conn *pgconn.PgConn, slotName string) ([]string, error) {
	const codeUndefinedFunction, codeInvalidSchemaName = "42883", "3F000"
	results, err := conn.Exec(ctx, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED, READ WRITE; SELECT WHERE slipstream.enable_staging_publications("+
		sqltext.QuoteLiteral(slotName)+")").ReadAll()
	switch {
	case err == nil && results[1].CommandTag.RowsAffected() > 0:
		return capture.PublicationNames, nil
	case err == nil || HasErrorCode(err, codeUndefinedFunction, codeInvalidSchemaName):
		return []string{capture.PublicationName}, nil
	}
	return nil, fmt.Errorf("enable the staging publications for slot %s: %w", slotName, err)
}

// CompleteSetup follows a successful Setup, and creates the staging publications if a lock, such as that of pg_dump, has made
// Setup omit them. It returns an error while that lock is held.
func CompleteSetup(ctx context.Context, dsn string) error {
	conn, err := Connect(ctx, dsn)
	if err != nil {
		return err
	}
	var isComplete, isLocked bool
	err = conn.QueryRow(ctx, `SELECT is_complete, CASE WHEN is_complete THEN false ELSE NOT slipstream.try_lock_capture_state() END
		FROM slipstream.has_staging_columns() is_complete`).Scan(&isComplete, &isLocked)
	Close(conn)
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
