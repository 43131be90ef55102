package schema

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func TestRefusalOfARowTypeUserEndsWithItsCause(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE FUNCTION add_tax(int) RETURNS int IMMUTABLE RETURN $1 * 2;
		CREATE TABLE invoice (id int PRIMARY KEY, gross int GENERATED ALWAYS AS (add_tax(id)) STORED, total int GENERATED ALWAYS AS (add_tax(id)) STORED);
		CREATE TABLE history (id int PRIMARY KEY, old_row invoice) PARTITION BY LIST (id); CREATE TABLE other_history PARTITION OF history DEFAULT;
		CREATE INDEX ON history (old_row); CREATE INDEX ON history (((old_row).id));
		CREATE TYPE batch AS (entries history[]); CREATE TABLE archive (id int PRIMARY KEY, batch batch);
		CREATE TABLE viewed (id int PRIMARY KEY, old_row invoice); CREATE VIEW nullness AS SELECT old_row IS NULL AS is_null FROM viewed;
		INSERT INTO history VALUES (1, (1, 2, 3)); INSERT INTO archive SELECT 1, ROW(ARRAY[history])::batch FROM history`)
	p.run("ALTER TABLE invoice DROP gross")
	p.checkRefused("TABLE history", "total")
	p.run("ALTER TABLE invoice ALTER total DROP EXPRESSION")
	p.copyTables()
	p.checkSameResult("SELECT to_json(history)::text FROM history UNION ALL SELECT to_json(archive)::text FROM archive")
	p.checkSameResult("SELECT indexdef FROM pg_indexes WHERE tablename = 'other_history' ORDER BY 1")
	p.checkSameResult("SELECT count(*)::text FROM viewed")
}

func TestUsersOfARefusedColumnAreCreatedAgain(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE ROLE alice; CREATE FUNCTION add_tax(int) RETURNS int IMMUTABLE RETURN $1 * 2;
		CREATE TABLE invoice (id int PRIMARY KEY, gross int GENERATED ALWAYS AS (add_tax(id)) STORED); CREATE DOMAIN issued AS invoice;
		CREATE TABLE history (id int PRIMARY KEY, old_row invoice) PARTITION BY LIST (id); CREATE TABLE other_history PARTITION OF history DEFAULT;
		INSERT INTO history VALUES (1, (1, 2)), (2, (NULL, NULL)), (3, NULL);
		CREATE VIEW nullness AS SELECT id, old_row::text IS NULL AS is_null FROM other_history;
		CREATE VIEW whole AS TABLE history; CREATE VIEW nested AS SELECT old_row FROM whole; CREATE VIEW totals AS SELECT (old_row).gross FROM nested;
		CREATE VIEW sample AS SELECT (5, 6)::issued AS value; CREATE VIEW sample_id AS SELECT (value).id FROM sample;
		CREATE FUNCTION count_rows() RETURNS bigint RETURN (SELECT count(old_row) FROM history WHERE old_row::text IS NOT NULL);
		CREATE POLICY filled ON history USING (old_row::text IS NOT NULL); CREATE POLICY cheap ON history AS RESTRICTIVE USING ((old_row).gross IS DISTINCT FROM 2);
		ALTER TABLE history ENABLE ROW LEVEL SECURITY; GRANT SELECT ON history, whole TO alice`)
	p.run("ALTER TABLE history RENAME TO archive")
	p.run("ALTER TABLE invoice ALTER gross DROP EXPRESSION")
	p.copyTables()
	p.checkSameResult("SELECT archive::text FROM archive")
	p.checkRefused("TABLE nullness", "has yet to describe it again")

	p.must(p.repeatUncheckedDefinitions())
	p.checkProblemCount(0)
	p.checkMatch()
	p.checkTypeReferences()
	p.checkSameResult("SELECT count_rows()::text")
	p.exec("SET ROLE alice")
	pgtest.Exec(t, p.reader, "SET ROLE alice")
	p.checkSameResult("SELECT archive::text FROM archive")
	p.exec("RESET ROLE")
	pgtest.Exec(t, p.reader, "RESET ROLE")
	p.run("DROP TABLE invoice CASCADE")
	p.checkMatch()
}

func TestRefusalOfADomainOverARowTypeEndsWithItsCause(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE FUNCTION add_tax(int) RETURNS int IMMUTABLE RETURN $1 * 2;
		CREATE TABLE invoice (id int PRIMARY KEY, gross int GENERATED ALWAYS AS (add_tax(id)) STORED);
		CREATE DOMAIN issued AS invoice NOT NULL CHECK ((VALUE).id > 0); CREATE DOMAIN batch AS issued[];
		CREATE TABLE history (id int PRIMARY KEY, old_row issued, others batch); INSERT INTO history VALUES (1, (1, 2), '{"(3,4)"}');
		CREATE FUNCTION get_gross(issued) RETURNS int RETURN $1.gross; REVOKE ALL ON FUNCTION get_gross FROM PUBLIC`)
	p.checkRefused("TABLE history", "add_tax")
	p.run("ALTER TABLE invoice ALTER gross DROP EXPRESSION")
	p.copyTables()
	p.checkSameResult("SELECT concat(get_gross(old_row), others, has_function_privilege('public', 'get_gross(issued)', 'EXECUTE')) FROM history")
	checkError(t, p.reader, "SELECT (0, 1)::issued", "violates check constraint")
	checkError(t, p.reader, "SELECT NULL::issued", "does not allow null values")
	p.run("DROP DOMAIN issued CASCADE")
	p.checkMatch()
}

func TestIndexIsBuiltOnceItsFunctionIsPure(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE FUNCTION double(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM 1; RETURN $1 * 2; END';
		CREATE FUNCTION add_tax(int) RETURNS int IMMUTABLE RETURN double($1);
		CREATE TABLE invoice (id int PRIMARY KEY); CREATE INDEX by_gross ON invoice (add_tax(id)); INSERT INTO invoice VALUES (1)`)
	p.run("CREATE OR REPLACE FUNCTION double(int) RETURNS int IMMUTABLE SECURITY DEFINER RETURN $1 * 2")
	p.checkProblemCount(1)
	p.run("ALTER FUNCTION double SECURITY INVOKER")
	p.checkProblemCount(0)
	p.checkMatch()
}

func TestFunctionWithASemicolonInALeadingCommentIsPure(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE FUNCTION double(int) RETURNS int IMMUTABLE LANGUAGE sql AS E'\n -- It''s twice; no more.\n --;\n SELECT $1 * 2;';
		CREATE FUNCTION hidden(int) RETURNS int IMMUTABLE LANGUAGE sql AS E'-- Two statements follow.\r SELECT 1;\n SELECT $1';
		CREATE TABLE invoice (id int PRIMARY KEY); CREATE INDEX ON invoice (double(id)); CREATE INDEX ON invoice (hidden(id))`)
	p.checkProblemCount(1)
	p.run("DROP FUNCTION hidden CASCADE")
	p.checkProblemCount(0)
}

func TestRedeclaredUnaccentIsPure(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE EXTENSION unaccent;
		CREATE FUNCTION immutable_unaccent(regdictionary, text) RETURNS text IMMUTABLE STRICT LANGUAGE c AS '$libdir/unaccent', 'unaccent_dict';
		CREATE FUNCTION fold(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT public.immutable_unaccent('public.unaccent', $1)$$;
		CREATE TABLE artist (name text PRIMARY KEY); INSERT INTO artist VALUES ('a');
		CREATE INDEX ON artist (fold(name)); CREATE INDEX ON artist (immutable_unaccent('unaccent', name))`)
	p.checkProblemCount(0)
	p.run("CREATE OR REPLACE FUNCTION immutable_unaccent(regdictionary, text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM 1; RETURN $2; END'")
	p.checkProblemCount(2)
}
