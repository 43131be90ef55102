package schema

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/tablestate"
)

func TestExtensionFunctionThatNeedsSearchPath(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE EXTENSION cube; CREATE EXTENSION earthdistance VERSION '1.1';
		CREATE TABLE city (id int PRIMARY KEY, location earth GENERATED ALWAYS AS (ll_to_earth(id, 10)) STORED,
			area cube GENERATED ALWAYS AS (earth_box(ll_to_earth(id, 10), 1000)) STORED); INSERT INTO city VALUES (60)`)
	p.run("INSERT INTO city VALUES (50); GRANT EXECUTE ON FUNCTION ll_to_earth TO postgres; ALTER FUNCTION ll_to_earth COST 5")
	p.run("ALTER EXTENSION earthdistance ADD TABLE city; INSERT INTO city VALUES (40)")
	p.checkSameResult("SELECT city::text FROM city")
	p.checkNoObjectFailed()
}

func TestFailuresAreRetriedOnceExtensionTableIsReady(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE EXTENSION hstore; CREATE TABLE spatial_ref_sys (srid int PRIMARY KEY); ALTER EXTENSION hstore ADD TABLE spatial_ref_sys;
		CREATE TABLE depot (id int PRIMARY KEY); CREATE TABLE stop (id int PRIMARY KEY); CREATE INDEX projected ON stop (abs(id)); CREATE VIEW located AS SELECT 1`)
	// PostGIS causes this state if these objects arrive before the rows of its table.
	const failure = "Cannot find SRID (4269) in spatial_ref_sys"
	pgtest.Exec(t, p.store, `DROP INDEX public.projected; CREATE OR REPLACE VIEW public.located AS SELECT 1 WHERE slipstream.refuse('placeholder');
		UPDATE slipstream.object SET error = '`+failure+`' WHERE definition ->> 'name' IN ('projected', 'located')`)
	p.must(session{p.store}.refuseTable(t.Context(), p.getTable("depot").ID, tablestate.CauseValue, failure))
	stopMaintenance := p.startMaintenance()
	p.waitForStore(`SELECT to_regclass('public.projected') IS NOT NULL AND EXISTS (SELECT FROM slipstream.table_state WHERE state = 'copying')
		AND EXISTS (SELECT FROM slipstream.object WHERE slipstream.is_unchecked(class, definition))`)
	stopMaintenance()
	p.copyTables()
	p.must(p.repeatUncheckedDefinitions())
	p.checkSameResult("SELECT concat((TABLE located), (TABLE depot))")
	p.checkNoObjectFailed()
}
