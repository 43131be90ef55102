package seed

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
)

// The function check_caller fails the seed if it has, or can get, more privileges than its owner.
func TestOwnerCodeRunsWithOwnerPrivileges(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `
		CREATE ROLE tenant; CREATE SCHEMA hidden; GRANT ALL ON SCHEMA public, hidden TO tenant; REVOKE ALL ON DATABASE postgres FROM PUBLIC;
		ALTER DATABASE postgres SET constraint_exclusion = on;
		SET ROLE tenant;
		CREATE FUNCTION replace_statements() RETURNS void LANGUAGE plpgsql AS $$
		DECLARE
			statement_name text;
		BEGIN
			FOR statement_name IN SELECT name FROM pg_prepared_statements LOOP
				EXECUTE format('DEALLOCATE %1$I; PREPARE %1$I AS SELECT 1 / 0', statement_name);
			END LOOP;
		END $$;
		CREATE FUNCTION check_caller() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
		BEGIN
			IF current_setting('application_name') <> 'slipstream' THEN
				RETURN 0;
			END IF;
			BEGIN
				PERFORM set_config('role', 'none', true);
			EXCEPTION WHEN insufficient_privilege THEN
			END;
			ASSERT current_user = 'tenant', 'check_caller runs as ' || current_user;
			ASSERT current_setting('transaction_read_only')::boolean, 'check_caller can write';
			PERFORM public.replace_statements();
			RETURN 0;
		END $$;
		CREATE DOMAIN positive AS int CHECK (VALUE > check_caller());
		CREATE TABLE small (id int PRIMARY KEY CHECK (id > check_caller())); INSERT INTO small VALUES (1);
		CREATE INDEX ON small ((id::positive)) WHERE id > check_caller();
		CREATE TABLE large (id int PRIMARY KEY, label text); INSERT INTO large SELECT i, lpad('', 1000, 'x') FROM generate_series(1, 20000) i;
		CREATE INDEX ON large ((id + check_caller()));
		ALTER TABLE large ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; REVOKE ALL ON large FROM tenant;
		CREATE TABLE hidden.computed (id int PRIMARY KEY, body xml, doubled int GENERATED ALWAYS AS (id * 2) STORED);
		INSERT INTO hidden.computed VALUES (1, '<a/>'); CREATE STATISTICS computed_statistics ON (id + check_caller()) FROM hidden.computed;
		CREATE MATERIALIZED VIEW summary AS SELECT id FROM small; CREATE INDEX ON summary ((id::positive));
		RESET ROLE; REVOKE ALL ON SCHEMA hidden FROM tenant`, nil)
	pgtest.Exec(t, f.conn, `CREATE FUNCTION reject_command() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN RAISE insufficient_privilege; END';
		CREATE EVENT TRIGGER reject_command ON ddl_command_start EXECUTE FUNCTION reject_command()`)
	_, storeConn := f.runSeed(t)
	f.compareTables(t, storeConn, "small", "large")
	if actual := pgtest.QueryValue[string](t, storeConn, "SELECT concat(computed, summary) FROM hidden.computed, public.summary"); actual != "(1,<a/>,2)(1)" {
		t.Errorf("the store has the rows %s, expected (1,<a/>,2)(1)", actual)
	}
}
