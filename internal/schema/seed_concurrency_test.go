package schema

import (
	"errors"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/description"
)

func TestSeedHoldsNoLockWhileItWaitsForAMigration(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, "CREATE TABLE first (id int PRIMARY KEY); CREATE TABLE second (id int PRIMARY KEY)")
	source, migration := p.primaryServer.Open(t), p.primaryServer.Open(t)
	// Only the migration can find a cycle, as when the seed has passed its own deadlock check.
	pgtest.Exec(t, source, "SET deadlock_timeout = '1 h'; SET jit = off")
	for _, test := range []struct{ create, drop string }{
		{"CREATE VIEW a AS TABLE first; CREATE VIEW b AS TABLE second; CREATE VIEW c AS TABLE first", "DROP VIEW a, b, c"},
		{"CREATE VIEW a AS SELECT FROM first, second", "DROP VIEW a"},
		{"CREATE FUNCTION f() RETURNS bigint RETURN (SELECT count(*) FROM first); CREATE VIEW b AS TABLE second", "DROP FUNCTION f; DROP VIEW b"},
		{"CREATE POLICY y ON first USING (EXISTS (SELECT FROM first, second))", "DROP POLICY y ON first"},
	} {
		p.exec(test.create)
		pgtest.Exec(t, source, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
		expected, err := readDescriptions(t.Context(), source)
		p.must(err)
		pgtest.Exec(t, source, "ROLLBACK AND CHAIN")
		pgtest.Exec(t, migration, "BEGIN; LOCK second")
		var actual []description.Entry
		result := make(chan error, 1)
		go func() {
			var err error
			actual, err = readDescriptions(t.Context(), source)
			result <- err
		}()
		p.waitUntilBlocked(source, result)
		if _, err := migration.Exec(t.Context(), "LOCK first"); err != nil {
			t.Errorf("%s: the migration failed: %v", test.create, err)
		}
		pgtest.Exec(t, migration, "ROLLBACK")
		if p.must(<-result); len(actual) != len(expected) {
			t.Errorf("%s: %d entries, expected %d", test.create, len(actual), len(expected))
		}
		pgtest.Exec(t, source, "ROLLBACK")
		p.exec(test.drop)
	}
}

func TestSeedDetectsRenameOfEachDeparsedClass(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, `CREATE SCHEMA s; CREATE COLLATION "Plain" FROM "C"; CREATE TEXT SEARCH DICTIONARY d (template = simple);
		CREATE TEXT SEARCH CONFIGURATION c (copy = english); CREATE OPERATOR === (function = int4eq, leftarg = int, rightarg = int);
		CREATE TEXT SEARCH TEMPLATE m (lexize = dsimple_lexize); CREATE TYPE r AS RANGE (subtype = int);
		CREATE TEXT SEARCH PARSER p (start = prsd_start, gettoken = prsd_nexttoken, end = prsd_end, lextypes = prsd_lextype);
		CREATE OPERATOR CLASS k FOR TYPE int USING hash AS OPERATOR 1 =, FUNCTION 1 hashint4(int); CREATE COLLATION unused FROM "C"`)
	source := p.primaryServer.Open(t)
	for index, migration := range []string{
		`CREATE ROLE other SUPERUSER; ALTER COLLATION "Plain" OWNER TO other; ALTER TEXT SEARCH DICTIONARY d (accept = false); DROP COLLATION unused;
			ALTER TEXT SEARCH CONFIGURATION c OWNER TO other; ALTER OPERATOR === (int, int) OWNER TO other;
			ALTER OPERATOR CLASS k USING hash OWNER TO other; ALTER TYPE r OWNER TO other`,
		`ALTER COLLATION "Plain" RENAME TO renamed`, "ALTER COLLATION renamed SET SCHEMA s",
		"ALTER TEXT SEARCH DICTIONARY d RENAME TO renamed", "ALTER TEXT SEARCH CONFIGURATION c RENAME TO renamed",
		"ALTER TEXT SEARCH TEMPLATE m RENAME TO renamed", "ALTER TEXT SEARCH PARSER p RENAME TO renamed",
		"ALTER OPERATOR === (int, int) SET SCHEMA s", "ALTER OPERATOR CLASS k USING hash RENAME TO renamed", "ALTER TYPE r RENAME TO renamed",
	} {
		pgtest.Exec(t, source, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1")
		p.exec(migration)
		isRename := index > 0
		if _, err := readDescriptions(t.Context(), source); isRename && !errors.Is(err, ErrConcurrentDDL) || !isRename && err != nil {
			t.Errorf("%s: error %v; expected ErrConcurrentDDL: %t", migration, err, isRename)
		}
		pgtest.Exec(t, source, "ROLLBACK")
	}
}
