package primary

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/change"
)

// RunColumnsSQL is a select list for ParseRun. Any role can run it on a primary, and no search_path changes its meaning.
// Crash recovery keeps the postmaster, and an ordinary role sees it only in the time at which the statistics were reset.
const RunColumnsSQL = `(pg_catalog.pg_control_system()).system_identifier,
	(SELECT oid FROM pg_catalog.pg_database WHERE datname OPERATOR(pg_catalog.=) pg_catalog.current_database()),
	pg_catalog.left(pg_catalog.pg_walfile_name(pg_catalog.pg_current_wal_lsn()), 8),
	(extract(epoch FROM pg_catalog.pg_postmaster_start_time()) OPERATOR(pg_catalog.*) 1000000)::bigint,
	coalesce((extract(epoch FROM (pg_catalog.pg_stat_get_archiver()).stats_reset) OPERATOR(pg_catalog.*) 1000000)::bigint, 0)`

// RunColumnCount is the number of columns of RunColumnsSQL.
const RunColumnCount = 5

// ParseRun takes a row in text format that begins with RunColumnsSQL.
func ParseRun[Text string | []byte](row []Text) (change.Run, error) {
	if len(row) < RunColumnCount {
		return change.Run{}, fmt.Errorf("the primary's run has %d columns, expected %d", len(row), RunColumnCount)
	}
	systemID, systemErr := strconv.ParseInt(string(row[0]), 10, 64) // SQL has no unsigned type.
	databaseOID, databaseErr := strconv.ParseUint(string(row[1]), 10, 32)
	timeline, timelineErr := strconv.ParseUint(string(row[2]), 16, 32)
	startTime, startErr := strconv.ParseInt(string(row[3]), 10, 64)
	resetTime, resetErr := strconv.ParseInt(string(row[4]), 10, 64)
	if err := errors.Join(systemErr, databaseErr, timelineErr, startErr, resetErr); err != nil {
		return change.Run{}, fmt.Errorf("parse the primary's run: %w", err)
	}
	history := change.History{SystemID: uint64(systemID), DatabaseOID: uint32(databaseOID), Timeline: uint32(timeline)}
	return change.Run{History: history, StartTime: startTime, ResetTime: resetTime}, nil
}

// ReadRun returns the run of the server of conn, which is no standby.
func ReadRun(ctx context.Context, conn *pgconn.PgConn) (change.Run, error) {
	row, err := queryRow(ctx, conn, "SELECT "+RunColumnsSQL, RunColumnCount)
	if err != nil {
		return change.Run{}, err
	}
	return ParseRun(row)
}
