package seed

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/seed/scan"
	"slipstream/internal/testsupport"
)

func TestSeedBesideDDL(t *testing.T) {
	t.Parallel()
	const recreateViewsSQL = "DROP VIEW IF EXISTS a, b; CREATE VIEW a AS TABLE item; CREATE VIEW b AS TABLE a"
	for name, test := range map[string]struct {
		fixture, migration, query string
		// The first migrationCount snapshots are each followed by the migration.
		migrationCount, expectedSnapshotCount int
	}{
		"no change":         {"", "", "TABLE public.item", 0, 1},
		"replaced function": {"CREATE FUNCTION f() RETURNS int RETURN 1", "CREATE OR REPLACE FUNCTION f() RETURNS int RETURN 2", "SELECT public.f()", 1, 1},
		"dropped views":     {recreateViewsSQL, recreateViewsSQL, "TABLE public.item", 1, 1},
		"aliased table":     {"CREATE VIEW v AS SELECT * FROM item i(renamed)", "ALTER TABLE item ADD note text", "TABLE public.v", 1, 2},
		"new default": {"CREATE FUNCTION f(x int DEFAULT 1) RETURNS int RETURN x; CREATE VIEW v AS SELECT f()",
			"CREATE FUNCTION g() RETURNS int RETURN 2; CREATE OR REPLACE FUNCTION f(x int DEFAULT g()) RETURNS int RETURN x", "TABLE public.v", 1, 2},
		"endless changes": {"CREATE VIEW v AS SELECT * FROM item i(renamed)",
			"DO $$ BEGIN EXECUTE format('ALTER TABLE item ADD c%s int', txid_current()); END $$", "TABLE public.item", 10, maxRefusalCheckCount + 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, "CREATE TABLE item (id int PRIMARY KEY);"+test.fixture, map[string]string{"autovacuum": "off"})
			var snapshotCount int
			var isLastMigrated bool
			f.config.AdmitSnapshot = func(*scan.Snapshot) error {
				if snapshotCount++; snapshotCount <= test.migrationCount {
					pgtest.Exec(t, f.conn, test.migration)
				}
				isLastMigrated = snapshotCount <= test.migrationCount
				return nil
			}
			result, storeConn := f.runSeed(t)
			if snapshotCount != test.expectedSnapshotCount || (result.DescriptionEnd > result.Position) != isLastMigrated {
				t.Errorf("%d snapshots, expected %d; the last is at %s, and its descriptions end at %s", snapshotCount, test.expectedSnapshotCount, result.Position, result.DescriptionEnd)
			}
			pgtest.Exec(t, storeConn, test.query)
		})
	}
}

func TestSeedOutlastsTheDropOfAUsedFunction(t *testing.T) {
	t.Parallel()
	const recreateSQL = "DROP FUNCTION IF EXISTS f CASCADE; CREATE FUNCTION f() RETURNS int RETURN 1; ALTER TABLE item ALTER id SET DEFAULT f()"
	f := newFixture(t, "CREATE TABLE item (id int PRIMARY KEY);"+recreateSQL, nil)
	f.config.AdmitSnapshot = func(*scan.Snapshot) error {
		pgtest.Exec(t, f.conn, recreateSQL)
		return nil
	}
	_, err := Run(t.Context(), f.config)
	testsupport.ExpectKnownIssue(t, "DDL at the start of a seed can repeat it", "cache lookup failed for function", err)
}
