package primary

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/change"
)

// ErrSynchronousStandby means that the primary would make commits wait for a relay. A replication
// client cannot opt out of synchronous_standby_names, so Slipstream does not connect.
var ErrSynchronousStandby = errors.New("synchronous_standby_names would make the relay a synchronous standby")

const SynchronousStandbyFix = "List your standbys by name in synchronous_standby_names, without * or " +
	ReplicationApplicationName + ", and reload the configuration."

// standbyNamePattern matches a quoted or a bare name in synchronous_standby_names.
var standbyNamePattern = regexp.MustCompile(`"(?:[^"]|"")*"|[^\s,()"]+`)

func SelectsRelay(standbyNames string) bool {
	for _, token := range standbyNamePattern.FindAllString(standbyNames, -1) {
		if name := strings.Trim(token, `"`); name == "*" || strings.EqualFold(name, ReplicationApplicationName) {
			return true
		}
	}
	return false
}

func checkSynchronousStandby(ctx context.Context, conn *pgconn.PgConn) error {
	row, err := queryRow(ctx, conn, "SHOW synchronous_standby_names", 1)
	if err != nil {
		return err
	}
	if standbyNames := string(row[0]); SelectsRelay(standbyNames) {
		return fmt.Errorf("%w: its value is %q. %s", ErrSynchronousStandby, standbyNames, SynchronousStandbyFix)
	}
	return nil
}

// waitingCommitsSQL identifies the commits that await a synchronous standby. Without pg_read_all_stats it sees only those of the relay's role.
const waitingCommitsSQL = `SELECT CASE WHEN current_setting('synchronous_standby_names') <> '' THEN
	ARRAY(SELECT concat_ws(' ', pid, backend_xid, query_start) FROM pg_stat_activity WHERE wait_event = 'SyncRep') END`

// commitGate holds a flushed position back until the commits that awaited a synchronous standby when it was read have ended.
// Every commit that waits later follows the position, so confirming it releases none, whatever a reload does meanwhile.
type commitGate struct {
	position change.Position
	// waiters are those that position waits for.
	waiters []string
}

// admitPosition takes a position that was read before the call, and returns the latest one that may be confirmed, or 0.
func (g *commitGate) admitPosition(ctx context.Context, conn *pgx.Conn, flushed change.Position) (change.Position, error) {
	var waiters []string
	if err := conn.QueryRow(ctx, waitingCommitsSQL).Scan(&waiters); err != nil {
		return 0, err
	}
	if slices.ContainsFunc(g.waiters, func(waiter string) bool { return slices.Contains(waiters, waiter) }) {
		return 0, nil
	}
	admitted := g.position
	if g.position, g.waiters = flushed, waiters; len(waiters) == 0 {
		return flushed, nil
	}
	return admitted, nil
}
