package schema

import "testing"

func TestOtherFormsOfTimeZoneDependencyAreNotEvaluated(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TABLE t (id int PRIMARY KEY, moment timestamptz, document jsonb, zone varchar(40), padded char(3), label name);
		CREATE TABLE a (LIKE t, PRIMARY KEY (id), local timestamp GENERATED ALWAYS AS (moment AT TIME ZONE coalesce(zone, 'IST')) STORED);
		CREATE TABLE b (LIKE t, PRIMARY KEY (id), local timestamp GENERATED ALWAYS AS (moment AT TIME ZONE coalesce(padded, 'IST')) STORED);
		CREATE TABLE c (LIKE t, PRIMARY KEY (id), local timestamp GENERATED ALWAYS AS (moment AT TIME ZONE coalesce(label, 'IST')) STORED);
		CREATE INDEX by_kst ON t ((moment AT TIME ZONE 'KST')); CREATE INDEX by_zone ON t ((moment AT TIME ZONE zone))`)
	for _, zone := range []string{"America/New_York", "Europe/Berlin", "Asia/Tokyo"} {
		p.setDatabaseDefault("TimeZone = '" + zone + "'")
	}
	if p.getPrimaryVersion() >= 17 {
		p.run("CREATE INDEX by_timetz ON t ((JSON_VALUE(document, '$' RETURNING timetz)))")
	}
	p.checkStoreIndexes("by_kst", "by_zone")
	p.setDatabaseDefault("TimeZone = 'Asia/Seoul'")
	p.checkStoreIndexes(choose(p.getPrimaryVersion() >= 18, nil, []string{"by_kst", "by_zone"})...)
	p.setDatabaseDefault("timezone_abbreviations = 'India'")
	for _, table := range []string{"a", "b", "c"} {
		p.checkRefused("TABLE "+table, "timezone_abbreviations")
	}
}
