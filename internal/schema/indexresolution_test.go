package schema

import (
	"testing"

	"slipstream/internal/schema/tablestate"
)

func TestBackgroundIndexFindsOperatorsThatItsTextCannotName(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE SCHEMA tree; CREATE EXTENSION citext; CREATE EXTENSION ltree SCHEMA tree;
		CREATE TABLE t (id int PRIMARY KEY, name citext, path tree.ltree); INSERT INTO t SELECT n, 'Alice', 'top' FROM generate_series(1, 40000) n`)
	p.run(`SET search_path = public, tree; CREATE INDEX by_case ON t (id) WHERE CASE name WHEN 'alice' THEN true ELSE false END;
		CREATE INDEX by_distinct ON t (id) WHERE name IS DISTINCT FROM 'ALICE'; CREATE INDEX by_nullif ON t (NULLIF(path, 'top')); RESET search_path`)
	p.waitForIndexes("t_pkey")
	p.startMaintenance()
	p.waitForStore(`SELECT bool_and(error <> '' OR to_regclass('public.' || (definition ->> 'name')) IS NOT NULL) FROM slipstream.object WHERE class = 'index'`)
	if problems, err := tablestate.ListProblems(t.Context(), p.store); err != nil || len(problems) > 0 {
		t.Fatalf("problems = %q, error = %v; expected none", problems, err)
	}
	p.checkMatch()
}

func TestIndexThatNamesItsOperatorsIgnoresOverloads(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE EXTENSION citext; CREATE FUNCTION public.cardinality(int[]) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 0; END';
		CREATE TABLE large (id int PRIMARY KEY, name citext, tags int[]); CREATE TABLE small (LIKE large INCLUDING ALL);
		INSERT INTO large SELECT n, 'Alice', '{1}' FROM generate_series(1, 40000) n`)
	p.run(`CREATE INDEX ON large (pg_catalog.cardinality(tags)) WHERE name = 'alice'; CREATE INDEX ON small (pg_catalog.cardinality(tags)) WHERE name = 'alice';
		CREATE INDEX ON large (NULLIF(name, 'bob')) WHERE name = 'alice'`)
	p.startMaintenance()
	p.waitForStore(`SELECT bool_and(error <> '' OR to_regclass('public.' || (definition ->> 'name')) IS NOT NULL) FROM slipstream.object WHERE class = 'index'`)
	p.checkNoObjectFailed()
}
