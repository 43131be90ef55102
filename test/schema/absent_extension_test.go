package schema

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestAbsentExtensionMembersResolveToNoOtherOverload(t *testing.T) {
	t.Parallel()
	const failOnStore = "SELECT 1 / (session_user <> 'slipstream_store')::int;"
	settings := installExtensionFiles(t, map[string]string{
		"absent.control": "default_version = '1'\nrelocatable = true",
		"absent--1.sql": failOnStore + `
			CREATE FUNCTION length(varchar) RETURNS int IMMUTABLE RETURN 7;
			CREATE FUNCTION is_equal_folded(varchar, varchar) RETURNS boolean RETURN lower($1) = lower($2);
			CREATE OPERATOR = (LEFTARG = varchar, RIGHTARG = varchar, FUNCTION = is_equal_folded);
			CREATE AGGREGATE max(varchar) (SFUNC = text_smaller, STYPE = text);
			CREATE FUNCTION format_point(point) RETURNS text RETURN 'point'; CREATE CAST (point AS text) WITH FUNCTION format_point;
			CREATE TYPE code; CREATE FUNCTION code_in(cstring) RETURNS code LANGUAGE internal STRICT IMMUTABLE AS 'textin';
			CREATE FUNCTION code_out(code) RETURNS cstring LANGUAGE internal STRICT IMMUTABLE AS 'textout';
			CREATE TYPE code (INPUT = code_in, OUTPUT = code_out, LIKE = text);
			CREATE FUNCTION upper(varchar, int DEFAULT 1) RETURNS code RETURN 'code'::code`,
		"older.control": "default_version = '1'",
		"older--1.sql":  "CREATE FUNCTION get_one() RETURNS int RETURN 1; CREATE CAST (lseg AS text) WITH INOUT",
		"older--1--2.sql": failOnStore + `CREATE FUNCTION reverse(varchar) RETURNS text RETURN 'reversed'; DROP CAST (lseg AS text);
			CREATE FUNCTION format_segment(lseg) RETURNS text RETURN 'segment'; CREATE CAST (lseg AS text) WITH FUNCTION format_segment`,
	})
	const createExtensions = "CREATE EXTENSION absent; CREATE EXTENSION older VERSION '2'"
	c := clustertest.Start(t, clustertest.Options{PrimarySettings: settings, StoreSettings: settings,
		Fixture: createExtensions + "; CREATE SCHEMA other; CREATE TABLE item (id int PRIMARY KEY, name varchar); INSERT INTO item VALUES (1, ''), (2, 'Bolt')"})
	primary, store := c.ConnectPrimary(t), c.ConnectStore(t, 0)
	queries := []string{"SELECT length(name) FROM item", "SELECT id FROM item WHERE name = 'bolt'", "SELECT max(name) FROM item", "SELECT point(id, id)::text FROM item",
		"SELECT upper(name) FROM item", "SELECT reverse(name) FROM item", "SELECT lseg '(0,0),(1,1)'::text"}
	checkRefusals := func() {
		t.Helper()
		checkSameOutcomes(t, c, "NONE", "SELECT length(name::text), get_one() FROM item WHERE id = 2")
		replica := connectReplica(t, c)
		for _, sql := range queries {
			if actual := queryOutcome(t, replica, "NONE", sql); actual != "SQLSTATE 55000" {
				t.Errorf("%s: %s, expected SQLSTATE 55000", sql, actual)
			}
		}
	}
	checkRefusals()
	checkCommand(t, c, true, "tables are equal", "verify")
	pgtest.Exec(t, primary, "ALTER EXTENSION absent SET SCHEMA other")
	checkSameOutcomes(t, c, "NONE", queries[:3]...)
	pgtest.Exec(t, primary, "DROP EXTENSION absent, older")
	checkSameOutcomes(t, c, "NONE", queries...)
	pgtest.Exec(t, primary, createExtensions+"; CREATE VIEW lengths AS SELECT length(name) FROM item")
	queries = append(queries, "TABLE lengths")
	checkRefusals()

	// Earlier releases have stored neither signatures nor placeholders.
	pgtest.Exec(t, store, "DROP FUNCTION public.length(varchar); UPDATE slipstream.object SET definition = definition - 'memberSignatures' WHERE class = 'extension'")
	waitForReplica(t, store, "SELECT bool_and(definition ? 'memberSignatures') FROM slipstream.object WHERE class = 'extension'")
	checkRefusals()
	checkUndisturbed(t, c)
}
