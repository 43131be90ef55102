package schema

import "testing"

func TestSeedKeepsColumnNumbers(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TYPE address AS (first int, street text, last int); CREATE TABLE typed OF address (PRIMARY KEY (street));
		CREATE TABLE account (first int, id int PRIMARY KEY, home address, middle int, doubled int GENERATED ALWAYS AS (2 * id) STORED, last int);
		CREATE TABLE event (first int, id int PRIMARY KEY, last int) PARTITION BY LIST (id); CREATE TABLE early PARTITION OF event FOR VALUES IN (1)`)
	p.run(`ALTER TYPE address DROP ATTRIBUTE first CASCADE, DROP ATTRIBUTE last CASCADE; ALTER TABLE account DROP first, DROP middle, DROP last;
		ALTER TABLE event DROP first, DROP last; CREATE TABLE late PARTITION OF event FOR VALUES IN (2); COMMENT ON COLUMN account.home IS 'third'`)
	p.run("INSERT INTO account VALUES (1, ROW('Main')); INSERT INTO typed VALUES ('High'); INSERT INTO event VALUES (1), (2)")
	p.checkOnEverySeed(func() {
		p.run("ALTER TYPE address ADD ATTRIBUTE added int CASCADE; ALTER TABLE account ADD added int DEFAULT 7; ALTER TABLE event ADD added int")
		p.checkSameResult(`SELECT concat_ws(' ', relname, attname, attnum, relnatts, col_description(oid, attnum)) FROM pg_class JOIN pg_attribute ON attrelid = oid
			WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'p', 'c') AND attnum > 0 ORDER BY relname, attnum`)
		p.checkMatch()
		p.run("ALTER TYPE address DROP ATTRIBUTE added CASCADE; ALTER TABLE account DROP added; ALTER TABLE event DROP added")
	})
}
