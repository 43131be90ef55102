package primary

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
)

// SendTimeout equals the tcp_user_timeout of Slipstream's sessions.
const SendTimeout = 30 * time.Second

// listBlockedSendersSQL lists Slipstream's sessions on Unix sockets that wait for their client to read, each with its progress.
const listBlockedSendersSQL = `
SELECT pid, concat_ws(' ', query_start, (SELECT bytes_processed FROM pg_stat_progress_copy c WHERE c.pid = a.pid))
FROM pg_stat_get_activity(NULL) a
WHERE wait_event = 'ClientWrite' AND client_port = -1 AND backend_type = 'client backend' AND application_name = '` + ApplicationName + `'
  AND datid = (SELECT oid FROM pg_database WHERE datname = current_database()) AND pg_has_role(usesysid, 'USAGE')`

type blockedSender struct {
	ProcessID int32
	Progress  string
}

// StalledSenderMonitor ends the sessions of paused nodes that tcp_user_timeout does not cover. A backend that is blocked in a send keeps its snapshot
// and its locks, and neither statement_timeout nor a cancel request interrupts it. One goroutine uses the monitor.
type StalledSenderMonitor struct {
	firstSeen map[blockedSender]time.Time
}

// TerminateStalled ends the sessions that all calls during the last timeout have found blocked without progress.
func (m *StalledSenderMonitor) TerminateStalled(ctx context.Context, conn *pgx.Conn, timeout time.Duration) error {
	senders, err := pgclient.QueryRows(ctx, conn, pgx.RowToStructByPos[blockedSender], listBlockedSendersSQL)
	if err != nil {
		return fmt.Errorf("list the sessions that are blocked in a send: %w", err)
	}
	previous := m.firstSeen
	m.firstSeen = map[blockedSender]time.Time{}
	var stalled []int32
	for _, sender := range senders {
		firstSeen, isKnown := previous[sender]
		if !isKnown {
			firstSeen = time.Now()
		} else if time.Since(firstSeen) >= timeout {
			stalled = append(stalled, sender.ProcessID)
		}
		m.firstSeen[sender] = firstSeen
	}
	if len(stalled) == 0 {
		return nil
	}
	if _, err := conn.Exec(ctx, "SELECT pg_terminate_backend(pid) FROM unnest($1::int4[]) pid", stalled); err != nil {
		return fmt.Errorf("terminate the processes %v, whose clients have not read for %s: %w", stalled, timeout, err)
	}
	return nil
}
