package schema

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func TestFunctionsAddedToExtensionAreReplicated(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE EXTENSION citext; CREATE SCHEMA moved;
		CREATE FUNCTION add_fee(int, int) RETURNS int LANGUAGE sql AS 'SELECT $1 + $2 + 1'; ALTER EXTENSION citext ADD FUNCTION add_fee;
		CREATE AGGREGATE sum_fees(int) (STYPE = int, SFUNC = add_fee, INITCOND = 0); ALTER EXTENSION citext ADD AGGREGATE sum_fees(int);
		CREATE OPERATOR +# (LEFTARG = int, RIGHTARG = int, FUNCTION = add_fee); ALTER EXTENSION citext ADD OPERATOR +# (int, int);
		CREATE FUNCTION get_rate() RETURNS int LANGUAGE sql AS 'SELECT 1'`)
	p.run("ALTER EXTENSION citext ADD FUNCTION get_rate")
	p.run("CREATE OR REPLACE FUNCTION get_rate() RETURNS int LANGUAGE sql AS 'SELECT 2'")
	p.checkSameResult("SELECT get_rate()::text")
	p.checkSameResult("SELECT concat(add_fee(1, 2), sum_fees(3), 4 +# 5)")

	// This is the repair of a store in which an earlier release has left an outdated body.
	pgtest.Exec(t, p.store, "CREATE OR REPLACE FUNCTION public.get_rate() RETURNS int LANGUAGE sql AS 'SELECT 1'")
	p.run("ALTER FUNCTION get_rate COST 101")
	p.checkSameResult("SELECT get_rate()::text")

	p.run("ALTER EXTENSION citext SET SCHEMA moved")
	p.run("ALTER FUNCTION moved.get_rate RENAME TO get_price")
	p.run("ALTER EXTENSION citext DROP FUNCTION moved.get_price")
	p.checkSameResult("SELECT concat(moved.get_price(), moved.sum_fees(3), 4 OPERATOR(moved.+#) 5, moved.strpos('aB'::moved.citext, 'b'))")
	p.checkNoObjectFailed()

	p.run("DROP EXTENSION citext")
	p.checkSameResult("SELECT proname::text FROM pg_proc WHERE pronamespace = 'moved'::regnamespace")
}
