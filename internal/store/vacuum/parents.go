package vacuum

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/notify"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema"
	"slipstream/internal/store/catalogscan"
)

const (
	parentPeriod = 5 * time.Second
	// parentRetryPeriod applies to a table with a statistics expression that fails for one of its rows.
	parentRetryPeriod = 10 * time.Minute
)

// listOutdatedParentsSQL returns the statement that analyzes a partitioned table or an inheritance parent, if autovacuum has since analyzed
// a tenth of its descendants' rows, or if their count differs by a tenth from that of a partitioned table. ANALYZE ONLY exists from version 18.
const listOutdatedParentsSQL = `
WITH RECURSIVE descendant(parent, oid) AS (
	SELECT inhparent, inhrelid FROM pg_inherits UNION SELECT parent, inhrelid FROM descendant JOIN pg_inherits ON inhparent = oid)
SELECT concat('` + schema.AnalyzeCommand + ` (SKIP_LOCKED) ', CASE WHEN current_setting('server_version_num')::int >= 180000 THEN 'ONLY ' END, p.oid::regclass)
FROM descendant d JOIN pg_class p ON p.oid = parent JOIN pg_class c ON c.oid = d.oid
WHERE c.relkind = 'r' AND c.reltuples > 0 AND current_setting('autovacuum')::bool
GROUP BY p.oid, p.relkind, p.reltuples
HAVING p.relkind = 'p' AND abs(sum(c.reltuples) - p.reltuples) > sum(c.reltuples) / 10
		AND max(greatest(pg_stat_get_last_analyze_time(c.oid), pg_stat_get_last_autoanalyze_time(c.oid))) < pg_stat_get_last_analyze_time(p.oid) IS NOT TRUE
	OR sum(c.reltuples) FILTER (WHERE pg_stat_get_last_autoanalyze_time(c.oid) > coalesce(pg_stat_get_last_analyze_time(p.oid), '-infinity')) > sum(c.reltuples) / 10`

// AnalyzeParents keeps the statistics of whole partition and inheritance trees current, which autovacuum does not, until ctx ends.
func AnalyzeParents(ctx context.Context, conn *pgx.Conn) error {
	var schedule catalogscan.Schedule
	failureTimes := map[string]time.Time{}
	return notify.RepeatPeriodically(ctx, parentPeriod, func() error {
		return schedule.RunIfDue(ctx, conn, func() error {
			rows, _ := conn.Query(ctx, listOutdatedParentsSQL) // CollectRows returns the error.
			statements, err := pgx.CollectRows(rows, pgx.RowTo[string])
			for _, statement := range statements {
				if time.Since(failureTimes[statement]) < parentRetryPeriod {
					continue
				}
				if err := runThrottled(ctx, conn, statement); pgclient.IsRowFailure(err) {
					failureTimes[statement] = time.Now()
				} else if err != nil {
					return err
				}
			}
			return err
		})
	})
}
