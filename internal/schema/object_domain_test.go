package schema

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/migration"
)

func TestDomainConstraintsHoldForReadersOnly(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE EXTENSION citext; CREATE EXTENSION earthdistance CASCADE;
		CREATE FUNCTION get_limit() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
			BEGIN IF session_user = 'slipstream_store' THEN RAISE 'apply has run user code'; END IF; RETURN 10; END $$;
		CREATE FUNCTION try_cast(value text, type regtype) RETURNS text LANGUAGE plpgsql AS $$
			DECLARE name text; BEGIN EXECUTE format('SELECT %L::%s', value, type); RETURN 'valid';
			EXCEPTION WHEN OTHERS THEN GET STACKED DIAGNOSTICS name = CONSTRAINT_NAME; RETURN sqlstate || name; END $$;
		CREATE DOMAIN email AS citext CHECK (VALUE ~ '^[a-z]+@') CHECK (VALUE IS DISTINCT FROM 'root@a');
		CREATE DOMAIN small AS int NOT NULL CONSTRAINT below_limit CHECK (VALUE < get_limit());
		CREATE DOMAIN tiny AS small CHECK (VALUE < 3);
		CREATE TYPE pair AS (a int, b int); CREATE DOMAIN ordered AS pair CHECK ((VALUE).a < (VALUE).b); -- A seed creates it in a later pass.
		CREATE TABLE late (id int PRIMARY KEY, bounds ordered); CREATE POLICY own ON late USING (id = 1); COMMENT ON TABLE late IS 'late';
		CREATE TABLE t (id small PRIMARY KEY, address email, sizes tiny[], other small);
		INSERT INTO t VALUES (1, 'Ann@a', '{1}', 3)`)
	const castsSQL = `SELECT concat(value, ' ', type, ' ', try_cast(value, type))
		FROM unnest('{1,5,11,ANN@a,ROOT@a,NULL,"(2,1)"}'::text[]) value, unnest('{email,small,tiny,earth,ordered}'::regtype[]) type`
	for _, migration := range []string{
		"INSERT INTO t VALUES (5, 'b@a', '{2}', 3)",
		"ALTER DOMAIN small ADD CONSTRAINT even CHECK (VALUE % 2 = 0) NOT VALID; ALTER DOMAIN email SET NOT NULL",
		"ALTER DOMAIN small RENAME CONSTRAINT below_limit TO bounded; ALTER FUNCTION get_limit RENAME TO get_bound",
		"", // A seed from the store copies rows that violate the constraints.
		"ALTER DOMAIN small DROP CONSTRAINT even; ALTER DOMAIN small DROP NOT NULL; ALTER DOMAIN earth DROP CONSTRAINT on_surface",
		"DROP FUNCTION get_bound CASCADE",
		"DROP DOMAIN tiny CASCADE; CREATE DOMAIN tiny AS int CHECK (VALUE < 2)",
		"CREATE TYPE span AS (low float8, high float8); CREATE DOMAIN rising AS span CHECK ((VALUE).low < (VALUE).high)",
		"ALTER TYPE span ALTER ATTRIBUTE low TYPE bigint",
		"CREATE SCHEMA ranges; CREATE TYPE ranges.names AS RANGE (SUBTYPE = citext); ALTER SCHEMA ranges RENAME TO renamed",
		"CREATE SCHEMA moved; ALTER EXTENSION citext SET SCHEMA moved", "ALTER SCHEMA moved RENAME TO moved_again", "",
	} {
		if migration == "" {
			p.seed(p.reader)
		} else {
			p.run(migration)
		}
		p.checkSameResult(castsSQL)
		p.checkMatch()
		p.checkProblemCount(0)
	}
	p.run("DROP TABLE t; DROP TABLE late; DROP DOMAIN email, small, tiny, ordered, rising CASCADE; DROP EXTENSION earthdistance")
	p.checkSameResult(`SELECT proname::text FROM pg_proc WHERE proname ~ '^check_\d'`)
}

func TestNotNullCheckOfEarlierReleaseBecomesTheConstraint(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE DOMAIN quantity AS int NOT NULL; CREATE DOMAIN portion AS quantity")
	pgtest.Exec(t, p.store, `UPDATE pg_type SET typnotnull = false WHERE typname = 'quantity';
		CREATE FUNCTION slipstream.reject_null(oid) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RAISE not_null_violation; END';
		ALTER DOMAIN public.quantity ADD CONSTRAINT " not null" CHECK (num_nulls(VALUE) = 0 OR slipstream.reject_null(1));
		DELETE FROM slipstream.migration WHERE name LIKE 'functions %'`)
	p.must(migration.MigrateStore(t.Context(), p.store))
	p.checkSameResult("SELECT concat(typname, typnotnull) FROM pg_type WHERE typname IN ('quantity', 'portion')")
	p.checkRefused("SELECT NULL::portion", "domain portion does not allow null values")
}
