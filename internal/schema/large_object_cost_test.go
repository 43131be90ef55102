package schema

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/capture"
)

// pg_shdepend has a row for each large object, and a relay compares owners before its heartbeats.
func TestOwnerChecksReadNoRowOfALargeObject(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, "CREATE ROLE app; CREATE TABLE note (id int PRIMARY KEY); ALTER TABLE note OWNER TO app; ANALYZE pg_shdepend")
	p.exec("SET ROLE app; SELECT lo_create(0) FROM generate_series(1, 10000); RESET ROLE")
	const rowCountSQL = `SELECT sum(pg_stat_get_xact_tuples_returned(relation))::bigint FROM unnest(
		'{pg_shdepend,pg_shdepend_depender_index,pg_shdepend_reference_index}'::regclass[]) relation`
	for _, start := range []string{"BEGIN", "BEGIN; ANALYZE pg_shdepend"} {
		p.exec(start)
		initialCount := pgtest.QueryValue[int64](t, p.primary, rowCountSQL)
		for range 7 { // The sixth execution can choose a generic plan.
			p.exec("SELECT slipstream.capture_access(false)")
			if start != "BEGIN" { // This query's plan depends on the statistics.
				_, err := capture.ReadRoleSnapshot(t.Context(), p.primary)
				p.must(err)
			}
		}
		if rowCount := pgtest.QueryValue[int64](t, p.primary, rowCountSQL) - initialCount; rowCount > 5000 {
			t.Errorf("after %s, the checks read %d rows of pg_shdepend beside 10000 large objects, expected at most 5000", start, rowCount)
		}
		p.exec("COMMIT")
	}
}
