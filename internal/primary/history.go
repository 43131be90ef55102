package primary

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/change"
)

// ReadHistory returns the primary's system id, database OID and timeline, and the positions at
// which it left its earlier timelines. conn must come from ConnectReplication.
func ReadHistory(ctx context.Context, conn *pgconn.PgConn) (change.Lineage, error) {
	databaseOID, found := conn.CustomData()[databaseOIDKey].(uint32)
	if !found {
		return change.Lineage{}, errors.New("read history: the connection does not come from ConnectReplication")
	}
	row, err := queryRow(ctx, conn, "IDENTIFY_SYSTEM", 2)
	if err != nil {
		return change.Lineage{}, err
	}
	systemID, systemErr := strconv.ParseUint(string(row[0]), 10, 64)
	timeline, timelineErr := strconv.ParseUint(string(row[1]), 10, 32)
	if err := errors.Join(systemErr, timelineErr); err != nil {
		return change.Lineage{}, fmt.Errorf("parse the result of IDENTIFY_SYSTEM: %w", err)
	}
	lineage := change.Lineage{History: change.History{SystemID: systemID, DatabaseOID: databaseOID, Timeline: uint32(timeline)}}
	if timeline == 1 {
		return lineage, nil
	}

	row, err = queryRow(ctx, conn, fmt.Sprintf("TIMELINE_HISTORY %d", timeline), 2)
	if HasErrorCode(err, CodeUndefinedFile) {
		// A server restored without its history file has no known ancestor.
		return lineage, nil
	}
	if err != nil {
		return change.Lineage{}, err
	}
	lineage.Forks, err = parseTimelineHistory(string(row[1]))
	return lineage, err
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
