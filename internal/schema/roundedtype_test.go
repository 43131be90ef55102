package schema

import (
	"strings"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/migration"
	"slipstream/internal/storedvalue"
)

// A replica of the previous release refuses a table whose description has a reason.
func TestTableWithRoundedTextIsPublishedWithAReason(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, `CREATE EXTENSION seg; CREATE DOMAIN span AS seg;
		CREATE TABLE rounded (id int PRIMARY KEY, extent span); CREATE TABLE exact (id int PRIMARY KEY)`)
	for table, expected := range map[string]string{"rounded": storedvalue.PublishedReason, "exact": ""} {
		const query = `SELECT coalesce(entry #>> '{definition,reason}', '')
			FROM slipstream.describe_replication(ARRAY[$1::text::regclass::oid]) entry
			WHERE slipstream.is_published($1::text::regclass)`
		if actual := pgtest.QueryValue[string](t, p.primary, query, table); actual != expected {
			t.Errorf("table %s has the reason %q, expected %q", table, actual, expected)
		}
	}
}

func TestMigrationCopiesTheTablesWithRoundedValues(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE EXTENSION isn;
		CREATE TABLE rounded (id int PRIMARY KEY, code upc); CREATE TABLE exact (id int PRIMARY KEY, code isbn)`)
	pgtest.Exec(t, p.store, "DELETE FROM slipstream.migration WHERE name = '250_rounded_values'")
	p.must(migration.MigrateStore(t.Context(), p.store))
	const query = "SELECT string_agg(store_oid::regclass::text, ' ') FROM slipstream.table_state WHERE state = 'copying'"
	if actual := pgtest.QueryValue[string](t, p.store, query); strings.TrimPrefix(actual, "public.") != "rounded" {
		t.Errorf("the migration has requested copies of %s, expected only of rounded", actual)
	}
}
