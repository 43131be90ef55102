package schema

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/admin"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/script"
)

var indexStateOrder = []admin.IndexState{admin.IndexRequired, admin.IndexUsed, admin.IndexUncertain, admin.IndexUnused, admin.IndexMissing, admin.IndexExcluded}

// indexStatistics describes an index of the store.
type indexStatistics struct {
	OID              uint32
	Bytes, ScanCount int64
	// IsApplyCandidate is set if the planner can prefer the index for apply's lookups.
	IsApplyCandidate bool
	// Statement is empty unless the index is replica-only.
	Statement string
}

// Apply's lookup by a key demands the order of the whole key. That of a keyless row compares the columns of the row index.
// pg_relation_size would wait for apply's locks.
const indexStatisticsSQL = `
	SELECT i.indexrelid, (WITH RECURSIVE segment(number, size) AS (
			SELECT 0, (pg_stat_file(path, true)).size
			UNION ALL SELECT number + 1, (pg_stat_file(path || '.' || number + 1, true)).size FROM segment WHERE size > 0)
			SELECT coalesce(sum(size), 0)::bigint FROM segment),
		pg_stat_get_numscans(i.indexrelid),
		i.indpred IS NULL AND EXISTS (SELECT FROM pg_index k WHERE k.indrelid = i.indrelid AND slipstream.is_lookup_index(k.indexrelid) AND CASE
			WHEN k.indisunique THEN (i.indkey::int2[])[0:k.indnkeyatts - 1] @> (k.indkey::int2[])[0:k.indnkeyatts - 1]
			ELSE i.indkey[0] <> 0 AND i.indkey[0] = ANY (k.indkey::int2[]) END),
		coalesce((SELECT slipstream.convert_to_utf8(substr(description, length($1) + 1)) FROM pg_description
			WHERE objoid = i.indexrelid AND classoid = 'pg_class'::regclass AND starts_with(description, $1)), '')
	FROM pg_index i JOIN slipstream.table_state ON store_oid = indrelid, pg_relation_filepath(i.indexrelid) path WHERE is_leaf AND state = 'ready' AND indisvalid`

func (s indexStatistics) getState() admin.IndexState {
	switch {
	case s.OID == 0:
		return admin.IndexMissing
	case s.ScanCount == 0:
		return admin.IndexUnused
	case s.IsApplyCandidate:
		return admin.IndexUncertain
	}
	return admin.IndexUsed
}

// ReportIndexes changes the settings of store. It omits the tables that are not replicated.
func ReportIndexes(ctx context.Context, store *pgx.Conn, excludePatterns []string) (report admin.IndexReport, err error) {
	s := session{store}
	if err := s.exec(ctx, "%s", script.FormatSettings("SET ", ";")); err != nil {
		return report, err
	}
	described, err := s.listDescribedIndexes(ctx, "t.state <> 'unreplicated'")
	if err != nil {
		return report, fmt.Errorf("list the primary's indexes: %w", err)
	}
	stored, err := pgclient.QueryRows(ctx, store, func(row pgx.CollectableRow) (index indexStatistics, err error) {
		var statement []byte
		err = row.Scan(&index.OID, &index.Bytes, &index.ScanCount, &index.IsApplyCandidate, &statement)
		index.Statement = string(statement)
		return index, err
	}, indexStatisticsSQL, replicaIndexMarker)
	if err == nil { // A crash resets all counters.
		report.Since, err = pgclient.QueryValue[time.Time](ctx, store, "SELECT coalesce(pg_stat_get_bgwriter_stat_reset_time(), pg_postmaster_start_time())")
	}
	if err != nil {
		return report, fmt.Errorf("read the statistics of the store's indexes: %w", err)
	}

	usages, statisticsByOID := indexUsages{}, map[uint32]indexStatistics{}
	for _, index := range stored {
		if statisticsByOID[index.OID] = index; index.Statement != "" {
			usages.add(admin.IndexUsage{Name: index.Statement, IsReplicaOnly: true, State: index.getState(), Bytes: index.Bytes, ScanCount: index.ScanCount})
		}
	}
	for _, index := range described {
		statistics, root := statisticsByOID[index.StoreOID], len(index.Names)-1
		usage := admin.IndexUsage{Name: fmt.Sprintf("%s.%s", index.Schemas[root], index.Names[root]), State: statistics.getState(), Reason: index.Requirement,
			MatchesPattern: index.matchesAny(excludePatterns), Bytes: statistics.Bytes, ScanCount: statistics.ScanCount}
		if index.Requirement != "" {
			usage.State = admin.IndexRequired
		} else if usage.MatchesPattern && index.StoreOID == 0 {
			usage.State = admin.IndexExcluded
		}
		usages.add(usage)
	}
	report.Indexes = slices.AppendSeq([]admin.IndexUsage{}, maps.Values(usages))
	slices.SortFunc(report.Indexes, func(a, b admin.IndexUsage) int {
		return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.Name, b.Name))
	})
	for _, pattern := range excludePatterns {
		if !slices.ContainsFunc(described, func(index describedIndex) bool { return matchLineage(pattern, index.Schemas, index.Names) }) {
			report.UnmatchedPatterns = append(report.UnmatchedPatterns, pattern)
		}
	}
	return report, nil
}

// indexUsages sums the usages that have the same Name.
type indexUsages map[string]admin.IndexUsage

func (u indexUsages) add(usage admin.IndexUsage) {
	if earlier, exists := u[usage.Name]; exists {
		if slices.Index(indexStateOrder, earlier.State) < slices.Index(indexStateOrder, usage.State) {
			usage.State, usage.Reason = earlier.State, earlier.Reason
		}
		usage.MatchesPattern = usage.MatchesPattern || earlier.MatchesPattern
		usage.Bytes, usage.ScanCount = usage.Bytes+earlier.Bytes, usage.ScanCount+earlier.ScanCount
	}
	u[usage.Name] = usage
}
