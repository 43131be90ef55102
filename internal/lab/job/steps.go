package job

import (
	"fmt"
	"strings"
)

// step is a part of a generated transaction. Any sequence of steps is valid, also if some of them are rolled back.
type step struct {
	name     string
	generate func(*generator) string
}

func newFixedStep(name string, statements ...string) step {
	return step{name, func(*generator) string { return strings.Join(statements, ";\n") + ";" }}
}

var bulkSteps = []step{
	newFixedStep("update every row", "UPDATE lines SET amount = amount * 103 / 100, tariff = tariff % 100 + 1"),
	newFixedStep("update from a join", "UPDATE lines SET amount = amount * percent / 100 FROM rates WHERE rates.tariff = lines.tariff"),
	newFixedStep("update an indexed column", "UPDATE lines SET customer_id = customer_id + 1 WHERE n % 2 = 0"),
	newFixedStep("update a tenth of the rows", "UPDATE lines SET amount = amount / 10 * 10 WHERE n % 10 = 0"),
	newFixedStep("update in subtransactions",
		"DO $$ BEGIN FOR part IN 0..4 LOOP BEGIN UPDATE lines SET amount = amount + 1 WHERE n % 5 = part; IF part = 2 THEN RAISE 'retry'; END IF; "+
			"EXCEPTION WHEN raise_exception THEN NULL; END; END LOOP; END $$"),
	newFixedStep("delete a third of the rows", "DELETE FROM lines WHERE n % 3 = 1"),
	newFixedStep("add a column and fill it", "ALTER TABLE lines ADD surcharge_# bigint", "UPDATE lines SET surcharge_# = amount / 20"),
	newFixedStep("add a column with a volatile default", "ALTER TABLE lines ADD token_# float8 DEFAULT random()"),
	newFixedStep("convert a column", "ALTER TABLE lines ALTER amount TYPE numeric(2#, #)"),
	newFixedStep("create a table from a query", "CREATE TABLE report_# AS SELECT row_number() OVER () AS id, amount, description FROM lines", "ALTER TABLE report_# ADD PRIMARY KEY (id)"),
	newFixedStep("create a partition and fill it", "CREATE TABLE history_# PARTITION OF history FOR VALUES IN (#)",
		"INSERT INTO history SELECT row_number() OVER (), #, amount, description FROM lines"),
	newFixedStep("fill a table and attach it", "CREATE TABLE history_# (LIKE history)", "INSERT INTO history_# SELECT row_number() OVER (), #, amount, description FROM lines",
		"ALTER TABLE history ATTACH PARTITION history_# FOR VALUES IN (#)"),
	{"insert rows", func(g *generator) string {
		return g.formatInsert("lines", g.getUnusedOffset()+1, g.getUnusedOffset()+g.rowCount/2) + ";"
	}},
	{"upsert rows", func(g *generator) string {
		return g.formatInsert("lines", g.rowCount/2, g.rowCount+g.rowCount/4) + g.formatConflictClause() + ";"
	}},
	{"delete and insert again", func(g *generator) string {
		return "DELETE FROM lines;\n" + g.formatInsert("lines", 1, g.rowCount) + ";"
	}},
	{"truncate and insert again", func(g *generator) string { return "TRUNCATE lines;\n" + g.formatInsert("lines", 1, g.rowCount) + ";" }},
	{"change many keys", func(g *generator) string { return g.formatKeyChange("n % 4 = 0") }},
	{"fill a new table and swap it in", func(g *generator) string {
		load, indexes := g.formatInsert("lines_#", 1, g.rowCount)+";\n", g.formatIndexes("lines_#")
		return g.formatCreate("lines_#") + draw(g.random, load+indexes, indexes+load) +
			"ALTER TABLE lines RENAME TO replaced_#;\nALTER TABLE lines_# RENAME TO lines;\n" + draw(g.random, "", "DROP TABLE replaced_#;")
	}},
}

var smallSteps = []step{
	newFixedStep("reload a small table", "TRUNCATE rates", "INSERT INTO rates SELECT n, 100 + # FROM generate_series(1, 100) n"),
	newFixedStep("drop a table", "DROP TABLE IF EXISTS staging"),
	newFixedStep("create a small table", "CREATE TABLE run_# (id int PRIMARY KEY, state run_state)", "INSERT INTO run_# VALUES (1, 'started')"),
	newFixedStep("use a temporary table", "CREATE TEMPORARY TABLE work_# ON COMMIT DROP AS SELECT * FROM rates"),
	newFixedStep("alter a small table", "ALTER TABLE rates ADD note_# text", "UPDATE rates SET note_# = 'reviewed'"),
	newFixedStep("grant", "GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC"),
	newFixedStep("revoke", "REVOKE ALL ON lines FROM PUBLIC"),
	newFixedStep("comment", "COMMENT ON TABLE lines IS 'step #'"),
	newFixedStep("create an index", "CREATE INDEX by_tariff_# ON lines (tariff)"),
	newFixedStep("drop an index", "DROP INDEX IF EXISTS lines_customer_id_idx"),
	newFixedStep("disable triggers", "ALTER TABLE lines DISABLE TRIGGER USER"),
	newFixedStep("add a column with a default", "ALTER TABLE lines ADD currency_# text NOT NULL DEFAULT 'EUR'"),
	newFixedStep("add and drop a column", "ALTER TABLE lines ADD scratch_# int", "UPDATE lines SET scratch_# = 1 WHERE n = 200", "ALTER TABLE lines DROP scratch_#"),
	newFixedStep("add constraints", "ALTER TABLE lines ALTER tariff SET NOT NULL, ADD CHECK (amount >= 0)"),
	newFixedStep("add a policy", "CREATE POLICY readers_# ON lines USING (true)"),
	newFixedStep("replace a view", "CREATE OR REPLACE VIEW high_rates AS SELECT tariff FROM rates WHERE percent > 100 + #"),
	newFixedStep("replace a function", "CREATE OR REPLACE FUNCTION get_step() RETURNS int LANGUAGE sql AS 'SELECT #'"),
	newFixedStep("add an enum label", "ALTER TYPE run_state ADD VALUE 'step #'"),
	newFixedStep("analyze", "ANALYZE lines"),
	newFixedStep("wait", "SELECT pg_sleep(1)"),
	{"change one key", func(g *generator) string { return g.formatKeyChange("n = 200") }},
}

// getUnusedOffset exceeds every row number that the earlier steps can have assigned.
func (g *generator) getUnusedOffset() int64 { return g.rowCount << g.stepNumber }

func (g *generator) formatKeyChange(condition string) string {
	return fmt.Sprintf("UPDATE lines SET (%s, n) = (SELECT %s, n FROM (SELECT lines.n + %d AS n) moved) WHERE %s;", g.key.columns, g.key.values, g.getUnusedOffset(), condition)
}
