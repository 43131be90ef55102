package schema

import "testing"

// execUncaptured runs sql on the primary and discards what the event triggers have emitted.
func (p *pair) execUncaptured(sql string) {
	p.t.Helper()
	p.exec("SET LOCAL synchronous_commit = on;" + sql)
	p.exec("SELECT pg_replication_slot_advance('test', pg_current_wal_lsn())")
}

func TestObjectsCreatedAfterUncapturedDrop(t *testing.T) {
	t.Parallel()
	const objects = `CREATE FUNCTION rate(int) RETURNS text RETURN 'exact'; CREATE TYPE mood AS ENUM ('calm');
		CREATE OPERATOR ### (FUNCTION = int4pl, LEFTARG = int, RIGHTARG = int); CREATE CAST (point AS date) WITH INOUT; CREATE EXTENSION hstore;
		CREATE TABLE tariff (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE tariff_1 PARTITION OF tariff DEFAULT; INSERT INTO tariff VALUES (1);
		CREATE VIEW rated AS SELECT rate(id) FROM tariff; CREATE POLICY visible ON booking USING (id > 0);
		CREATE SCHEMA sales; CREATE TABLE sales.item (id serial PRIMARY KEY);`
	p := startPair(t, `CREATE FUNCTION rate(numeric) RETURNS text RETURN 'other overload';
		CREATE TABLE booking (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE booking_old PARTITION OF booking FOR VALUES IN (1);
		CREATE TABLE first_owner (id int CONSTRAINT shared_key PRIMARY KEY);`+objects+"CREATE TABLE sales.obsolete (id int PRIMARY KEY)")
	p.execUncaptured(`DROP FUNCTION rate(int) CASCADE; DROP TYPE mood; DROP OPERATOR ### (int, int); DROP CAST (point AS date); DROP EXTENSION hstore;
		DROP TABLE tariff, booking_old, first_owner; DROP POLICY visible ON booking; DROP SCHEMA sales CASCADE`)
	p.run(objects + `CREATE TABLE booking_new PARTITION OF booking FOR VALUES IN (1); INSERT INTO booking VALUES (1);
		CREATE TABLE second_owner (id int CONSTRAINT shared_key PRIMARY KEY)`)
	p.checkNoObjectFailed()
	p.checkMatch()
	p.checkSameResult("SELECT concat(rate(1), rate(1.5), 1 ### 2, NULL::point::date, 'a=>b'::hstore)")
}

func TestViewCreatedAfterEndOfTemporaryFunction(t *testing.T) {
	t.Parallel()
	p := startPair(t, "")
	p.run("CREATE FUNCTION pg_temp.get_rate() RETURNS int RETURN 1; CREATE VIEW rate AS SELECT pg_temp.get_rate(); CREATE VIEW nested AS TABLE rate")
	p.exec("DISCARD TEMP")
	p.run("CREATE VIEW rate AS SELECT 2 AS factor")
	p.checkMatch()
}
