package seed

import "testing"

func TestSeedReadsTableThatItsOwnerCannotPlan(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `
		CREATE ROLE tenant; CREATE SCHEMA hidden;
		CREATE FUNCTION hidden.negate(int) RETURNS int IMMUTABLE RETURN -$1;
		CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT hidden.negate($1)';
		CREATE TABLE large (id int PRIMARY KEY, label text); INSERT INTO large SELECT i, lpad('', 1000, 'x') FROM generate_series(1, 20000) i;
		CREATE INDEX ON large (get_key(id)); ALTER TABLE large OWNER TO tenant`, nil)
	_, storeConn := f.runSeed(t)
	f.compareTables(t, storeConn, "large")
}
