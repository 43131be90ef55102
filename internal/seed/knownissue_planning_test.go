package seed

import (
	"testing"

	"slipstream/internal/testsupport"
)

func TestSeedQueriesTableThatItsOwnerCannotPlan(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `
		CREATE ROLE tenant; CREATE SCHEMA hidden;
		CREATE FUNCTION hidden.negate(int) RETURNS int IMMUTABLE RETURN -$1;
		CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT hidden.negate($1)';
		CREATE TABLE item (id int PRIMARY KEY, doubled int GENERATED ALWAYS AS (id * 2) STORED); INSERT INTO item VALUES (1);
		CREATE INDEX ON item (get_key(id)); ALTER TABLE item OWNER TO tenant`, nil)
	_, err := Run(t.Context(), f.config)
	testsupport.ExpectKnownIssue(t, "A table that its owner cannot plan can fail a seed", "permission denied for schema hidden", err)
}
