package primary

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
)

const (
	isOwnSessionSQL = `application_name IN ('` + ApplicationName + `', current_setting('application_name'))`
	// hasOnlyOwnSessionsSQL is false for a role that cannot read the server's status.
	hasOnlyOwnSessionsSQL = `SELECT has_function_privilege('pg_read_file(text)', 'EXECUTE')
		AND NOT EXISTS (SELECT FROM pg_stat_get_activity(NULL) WHERE usesysid IS NOT NULL AND datid IS NOT NULL
			AND coalesce(backend_type, 'client backend') = 'client backend' AND NOT ` + isOwnSessionSQL + `)`
	// The eighth line of postmaster.pid has the server's status.
	terminateOwnSessionsSQL = `SELECT pg_terminate_backend(pid) FROM (SELECT pid FROM pg_stat_get_activity(NULL)
		WHERE (SELECT split_part(pg_read_file('postmaster.pid'), chr(10), 8) = 'stopping')
		  AND backend_type = 'client backend' AND pg_has_role(usesysid, 'USAGE') AND ` + isOwnSessionSQL + `
		ORDER BY pid = pg_backend_pid() OFFSET 0) own`
)

// ReleaseSmartShutdown ends Slipstream's sessions, conn last, once a smart shutdown waits for no other. They would keep it waiting for good.
// Until then they are needed, because users' sessions can still commit.
func ReleaseSmartShutdown(ctx context.Context, conn *pgx.Conn) error {
	isAlone, err := pgclient.QueryValue[bool](ctx, conn, hasOnlyOwnSessionsSQL)
	if err == nil && isAlone {
		_, err = conn.Exec(ctx, terminateOwnSessionsSQL)
	}
	if err != nil {
		return fmt.Errorf("check for a smart shutdown: %w", err)
	}
	return nil
}
