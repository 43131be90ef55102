package access

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

// A store that release 4bb018a has seeded has no description of a default operator class for a type without a built-in one.
func TestOperatorClassThatAnEarlierSeedOmittedIsDescribed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{Fixture: `
		CREATE FUNCTION compare_points(point, point) RETURNS int IMMUTABLE RETURN btfloat8cmp($1[0], $2[0]);
		CREATE OPERATOR CLASS point_ops DEFAULT FOR TYPE point USING btree AS OPERATOR 1 <<, OPERATOR 3 ~=, OPERATOR 5 >>, FUNCTION 1 compare_points(point, point);
		CREATE FUNCTION count_points() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
			RETURN (SELECT count(DISTINCT point(n, 0)) FROM generate_series(1, 2) n); EXCEPTION WHEN OTHERS THEN RETURN 'fallback'; END $$`})
	pgtest.Exec(t, c.ConnectStore(t, 0), `DO $$
		DECLARE
			placeholder text := (SELECT opcname FROM pg_opclass WHERE opcintype = 'point'::regtype AND opcmethod = 403);
		BEGIN
			EXECUTE format('DROP OPERATOR FAMILY slipstream.%1$s USING btree CASCADE;
				DROP FUNCTION IF EXISTS slipstream.%1$s, slipstream.%1$s_1, slipstream.%1$s_2, slipstream.%1$s_3, slipstream.%1$s_4, slipstream.%1$s_5 CASCADE', placeholder);
			DELETE FROM slipstream.object WHERE class = 'opclass';
		END $$`)
	c.waitForReplica("", "SELECT count_points()", refusedRead)
	c.checkSeedCount(1)
}
