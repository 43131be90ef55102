package schema

import "testing"

func TestTypeChangeAboveGeneratedColumn(t *testing.T) {
	t.Parallel()
	p := startPair(t, "")
	// From version 16, a child generates a column only if its parent does. The store refuses this expression, so its parent does not.
	parentClause := choose(p.getPrimaryVersion() < 16, "DEFAULT 7", "GENERATED ALWAYS AS (compute_total(id)) STORED")
	p.run(`CREATE FUNCTION compute_total(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 * 3; END';
		CREATE TABLE parent (id int PRIMARY KEY, total int ` + parentClause + `) PARTITION BY LIST (id);
		CREATE TABLE sibling PARTITION OF parent FOR VALUES IN (0);
		CREATE TABLE child (id int PRIMARY KEY, total int GENERATED ALWAYS AS (id * 3) STORED);
		ALTER TABLE parent ATTACH PARTITION child DEFAULT; INSERT INTO child VALUES (1)`)
	for _, columnType := range []string{"bigint", "varchar(20)", "text"} {
		p.run("ALTER TABLE parent ALTER total TYPE " + columnType + "; INSERT INTO child SELECT max(id) + 1 FROM child")
		p.copyTables()
		p.checkSameResult("SELECT (id, total, pg_typeof(total))::text FROM child ORDER BY id")
	}
}
