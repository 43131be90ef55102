package schema

import (
	"cmp"
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/sqltext"
)

// createIndexConcurrently builds an index whose name starts with buildingIndexPrefix.
//
// The index lacks the rows that were deleted before the build's last snapshot. PostgreSQL waits for the transactions
// that have an older snapshot, but lists them only once, and a reader can import such a snapshot afterwards. So an event
// trigger hides the index from older snapshots. It exists only during the build, because pg_dump would list it.
func (s session) createIndexConcurrently(ctx context.Context, name, tableName, body string, operators resolution) error {
	const dropTrigger = "DROP EVENT TRIGGER IF EXISTS slipstream_index_build;"
	if err := s.exec(ctx, dropTrigger+`
		CREATE EVENT TRIGGER slipstream_index_build ON ddl_command_end WHEN TAG IN ('CREATE INDEX')
			EXECUTE FUNCTION slipstream.hide_index_from_older_snapshots();
		ALTER EVENT TRIGGER slipstream_index_build ENABLE ALWAYS`); err != nil {
		return err
	}
	// Either the build follows the commit of a transaction that calls endIndexBuilds, or that ends this session.
	err := s.exec(ctx, "SELECT set_config('application_name', %[1]s, false) WHERE NOT starts_with(current_setting('application_name'), %[1]s);"+
		"SELECT FROM slipstream.catalog_version FOR UPDATE; SET search_path = %[2]s", sqltext.QuoteLiteral(indexBuilder), operators.formatSearchPath())
	if err == nil {
		err = s.exec(ctx, "CREATE INDEX CONCURRENTLY %s ON %s %s", name, tableName, operators.rewriteOperators(body))
	}
	return cmp.Or(err, s.exec(ctx, dropTrigger+"RESET application_name; SET search_path = %s", resolution{}.formatSearchPath()))
}

// clearIndexSnapshotChecks clears indcheckxmin once every snapshot passes the check. Otherwise the next update of
// an index's row in pg_index would hide the index again.
func clearIndexSnapshotChecks(ctx context.Context, s session) error {
	const isPassed = "indcheckxmin AND age(xmin) > (SELECT max(age(backend_xmin)) FROM pg_stat_activity)"
	tableNames, err := pgclient.QueryRows(ctx, s.conn, pgx.RowTo[string], "SELECT DISTINCT indrelid::regclass::text FROM pg_index WHERE "+isPassed)
	for _, name := range tableNames {
		err = errors.Join(err, runWithLockTimeout(ctx, s, func() error {
			return s.exec(ctx, "LOCK ONLY %s IN SHARE UPDATE EXCLUSIVE MODE; UPDATE pg_index SET indcheckxmin = false WHERE indrelid = %s::regclass AND "+isPassed,
				name, sqltext.QuoteLiteral(name))
		}))
	}
	return err
}
