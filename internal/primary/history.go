package primary

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/change"
)

// StartTimeSQL returns a value that changes at each start of the server, and so at each restore.
const StartTimeSQL = "SELECT pg_catalog.pg_postmaster_start_time()"

// ReadHistory returns the primary's system id, database OID and timeline, and the positions at
// which it left its earlier timelines. conn must come from ConnectReplication.
func ReadHistory(ctx context.Context, conn *pgconn.PgConn) (change.Lineage, error) {
	databaseOID, found := conn.CustomData()[databaseOIDKey].(uint32)
	if !found {
		return change.Lineage{}, errors.New("read history: the connection does not come from ConnectReplication")
	}
	history, err := queryTimeline(ctx, conn, identifySystemCommand)
	if err != nil {
		return change.Lineage{}, err
	}
	history.DatabaseOID = databaseOID
	lineage := change.Lineage{History: history}
	if history.Timeline == 1 {
		return lineage, nil
	}

	row, err := queryRow(ctx, conn, fmt.Sprintf("TIMELINE_HISTORY %d", history.Timeline), 2)
	if HasErrorCode(err, pgerrcode.UndefinedFile) {
		// A server restored without its history file has no known ancestor.
		return lineage, nil
	}
	if err != nil {
		return change.Lineage{}, err
	}
	lineage.Forks, err = parseTimelineHistory(string(row[1]))
	return lineage, err
}

// FetchHistory returns the present history of the database of dsn. It needs no replication connection.
func FetchHistory(ctx context.Context, dsn string) (change.History, error) {
	conn, err := Connect(ctx, dsn)
	if err != nil {
		return change.History{}, err
	}
	defer Close(conn)
	run, err := ReadRun(ctx, conn.PgConn())
	return run.History, err
}

// parseTimelineHistory parses a history file, whose lines are "timeline, position, reason".
func parseTimelineHistory(content string) ([]change.Fork, error) {
	var forks []change.Fork
	for line := range strings.Lines(content) {
		fields := strings.Fields(line)
		if len(fields) == 0 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		if len(fields) < 2 {
			return nil, fmt.Errorf("timeline history line %q: expected a timeline and a position", line)
		}
		timeline, timelineErr := strconv.ParseUint(fields[0], 10, 32)
		position, positionErr := change.ParsePosition(fields[1])
		if err := errors.Join(timelineErr, positionErr); err != nil {
			return nil, fmt.Errorf("timeline history line %q: %w", line, err)
		}
		forks = append(forks, change.Fork{Timeline: uint32(timeline), Position: position})
	}
	return forks, nil
}
