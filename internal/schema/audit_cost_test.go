package schema

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
)

// Temporary tables can bloat pg_attribute to any size.
func TestAuditReadsNoColumnOfATemporaryTable(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, "")
	p.exec(temporaryColumnsSQL + "; ANALYZE pg_attribute")
	const rowCountSQL = `SELECT sum(pg_stat_get_xact_tuples_returned(relation))::bigint FROM unnest(
		'{pg_attribute,pg_attribute_relid_attnum_index,pg_attribute_relid_attnam_index}'::regclass[]) relation`
	p.exec("BEGIN")
	initialCount := pgtest.QueryValue[int64](t, p.primary, rowCountSQL)
	p.exec("SELECT slipstream.audit_catalogs(), slipstream.probe_catalogs()")
	if rowCount := pgtest.QueryValue[int64](t, p.primary, rowCountSQL) - initialCount; rowCount > 10000 {
		t.Errorf("the audit read %d rows of pg_attribute beside 20000 temporary columns, expected at most 10000", rowCount)
	}
}
