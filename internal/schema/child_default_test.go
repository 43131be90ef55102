package schema

import "testing"

func TestCommandThatDropsOnlyAChildsDefaultNeedsNoSeed(t *testing.T) {
	t.Parallel()
	const columnsSQL = "CREATE TABLE parent (id int PRIMARY KEY, a int, b varchar(10))"
	const defaultsSQL = "SELECT concat_ws(' ', adrelid::regclass, pg_get_expr(adbin, adrelid)) FROM pg_attrdef WHERE adrelid::regclass::text IN ('parent', 'middle', 'child', 'sibling')"
	for name, setupSQL := range map[string]string{
		"partition": columnsSQL + ` PARTITION BY LIST (id); CREATE TABLE sibling PARTITION OF parent FOR VALUES IN (2);
			CREATE TABLE middle PARTITION OF parent DEFAULT PARTITION BY LIST (id); CREATE TABLE child PARTITION OF middle DEFAULT;`,
		"inheritance": columnsSQL + `; CREATE TABLE sibling (PRIMARY KEY (id)) INHERITS (parent);
			CREATE TABLE middle (PRIMARY KEY (id)) INHERITS (parent); CREATE TABLE child (PRIMARY KEY (id)) INHERITS (middle);`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startPair(t, setupSQL+"INSERT INTO child VALUES (1, 1, '1'); INSERT INTO sibling VALUES (2, 2, '2')")
			for _, clauses := range []string{
				"ALTER a DROP DEFAULT, ALTER a TYPE numeric, ALTER a SET DEFAULT 2",
				"ALTER a DROP DEFAULT, ADD note text",
				"ALTER a SET DEFAULT 3, ADD amount int NOT NULL DEFAULT 7",
				"ALTER a DROP DEFAULT, ADD number serial",
				"ALTER a DROP DEFAULT, ADD next_id int GENERATED ALWAYS AS (id + 1) STORED",
				"ALTER a DROP DEFAULT, ALTER b TYPE int USING b::int + 5",
				"ALTER a DROP NOT NULL, ADD flag boolean DEFAULT true", // Since PostgreSQL 18, NOT NULL is a constraint.
			} {
				p.run("ALTER TABLE parent ALTER a DROP DEFAULT; ALTER TABLE child ALTER a SET DEFAULT 1, ALTER a SET NOT NULL")
				p.run("ALTER TABLE parent " + clauses)
				p.copyTables()
				p.checkMatch()
				p.checkSameResult(defaultsSQL)
			}
			p.checkNoObjectFailed()
		})
	}
}
