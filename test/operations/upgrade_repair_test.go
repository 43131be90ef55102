package operations

import (
	"slices"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/verify"
)

// The upgrade's step for the rows that release 76adb19 can have stored wrongly is verify, and then resync.
func TestVerifyAndResyncRepairRowsOfEarlierRelease(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: `
		CREATE TYPE price AS (gross int, discount int); CREATE TYPE tier AS ENUM ('economy', 'standard'); CREATE DOMAIN quantity AS int;
		CREATE TABLE boxed (id int PRIMARY KEY, area box); INSERT INTO boxed VALUES (1, box(circle(point(0, 0), -1)));
		CREATE TABLE cleaned (id int PRIMARY KEY); INSERT INTO cleaned VALUES (1);
		CREATE TABLE computed (id int PRIMARY KEY, tax numeric GENERATED ALWAYS AS (id * 2) STORED); INSERT INTO computed VALUES (1);
		CREATE TABLE deduplicated (id int PRIMARY KEY); INSERT INTO deduplicated VALUES (1), (2);
		CREATE TABLE extended (id int PRIMARY KEY, pallets quantity); INSERT INTO extended VALUES (1, 5);
		CREATE TABLE labeled (id int PRIMARY KEY, tier tier); INSERT INTO labeled VALUES (1, 'economy');
		CREATE TABLE priced (id int PRIMARY KEY, total price); INSERT INTO priced VALUES (1, (119, NULL));
		CREATE MATERIALIZED VIEW refreshed AS SELECT generate_series(1, 3) AS id; ALTER MATERIALIZED VIEW refreshed REPLICA IDENTITY FULL;
		CREATE TABLE unaffected (id int PRIMARY KEY); INSERT INTO unaffected VALUES (1)`})
	pgtest.Exec(t, connectStore(t, c, 0), `SET search_path = public;
		UPDATE boxed SET area = area::text::box; INSERT INTO cleaned VALUES (2); UPDATE extended SET pallets = NULL;
		UPDATE labeled SET tier = 'standard'; UPDATE priced SET total = (100, 119); DELETE FROM refreshed WHERE id > 1;
		UPDATE pg_index SET indisunique = false WHERE indrelid = 'deduplicated'::regclass; INSERT INTO deduplicated VALUES (1), (1);
		UPDATE pg_index SET indisunique = true WHERE indrelid = 'deduplicated'::regclass;
		UPDATE pg_attribute SET attgenerated = '' WHERE attname = 'tax'; UPDATE computed SET tax = 2.5;
		UPDATE pg_attribute SET attgenerated = 's' WHERE attname = 'tax'`)
	target := []string{"--admin-url", c.Replicas[0].AdminURL()}
	var different []string
	for _, table := range runJSON[verifyReport](t, 1, append([]string{"verify"}, target...)...).Replicas[0].Result.Tables {
		if table.Outcome == verify.OutcomeDifferent {
			different = append(different, table.Name)
		}
	}
	slices.Sort(different)
	if expected := []string{"public.boxed", "public.cleaned", "public.computed", "public.deduplicated", "public.extended", "public.labeled",
		"public.priced", "public.refreshed"}; !slices.Equal(different, expected) {
		t.Fatalf("verify reports %v, expected %v", different, expected)
	}
	expectOutput(t, slices.Concat([]string{"resync"}, different, target), 0, "copied")
	expectOutput(t, append([]string{"verify"}, target...), 0, "9 of 9 tables are equal")
	c.CompareTables(t)
}
