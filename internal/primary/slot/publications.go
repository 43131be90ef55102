package slot

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/primary"
	"slipstream/internal/schema/capture"
	"slipstream/internal/sqltext"
)

// These are conditions on pg_publication.
var (
	IsOwnPublicationSQL = "pubname = ANY ('{" + strings.Join(capture.OwnPublicationNames, ",") + "}')"
	// IsStreamedPublicationSQL holds for those that pgoutput reads.
	IsStreamedPublicationSQL = "pubname = ANY ('{" + strings.Join(capture.PublicationNames, ",") + "}')"
)

// EnablePublications returns the publications that the reader of slotName must use from now on.
// They exclude the staging publications if the set-up or the slot's position is older than those.
func EnablePublications(ctx context.Context, conn *pgconn.PgConn, slotName string) ([]string, error) {
	const codeUndefinedFunction, codeInvalidSchemaName = "42883", "3F000"
	results, err := conn.Exec(ctx, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED, READ WRITE; SELECT WHERE slipstream.enable_staging_publications("+
		sqltext.QuoteLiteral(slotName)+")").ReadAll()
	switch {
	case err == nil && results[1].CommandTag.RowsAffected() > 0:
		return capture.PublicationNames, nil
	case err == nil || primary.HasErrorCode(err, codeUndefinedFunction, codeInvalidSchemaName):
		return []string{capture.PublicationName}, nil
	}
	return nil, fmt.Errorf("enable the staging publications for slot %s: %w", slotName, err)
}
