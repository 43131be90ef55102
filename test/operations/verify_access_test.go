package operations

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestVerifyComparesMembershipOptionsAndLeakproof(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: `CREATE ROLE team IN ROLE pg_read_all_data; CREATE ROLE analyst NOINHERIT IN ROLE team;
		CREATE ROLE clerk IN ROLE team; CREATE ROLE administrator SUPERUSER NOINHERIT IN ROLE team;
		CREATE FUNCTION is_even(int) RETURNS boolean LEAKPROOF RETURN $1 % 2 = 0`})
	arguments := []string{"verify", "--admin-url", c.Replicas[0].AdminURL()}
	expectOutput(t, arguments, 0, "equal")
	store, expectedTexts := connectStore(t, c, 0), []string{"public.is_even"}
	pgtest.Exec(t, store, "ALTER FUNCTION public.is_even NOT LEAKPROOF")
	if c.Installation.MajorVersion >= 16 {
		pgtest.Exec(t, store, "GRANT team TO analyst WITH INHERIT true; GRANT team TO clerk WITH SET false")
		expectedTexts = append(expectedTexts, "role analyst", "role clerk")
	}
	expectOutput(t, arguments, 1, expectedTexts...)
}
