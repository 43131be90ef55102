package schema

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
)

func TestHandlerCannotHideAnUnavailableMember(t *testing.T) {
	t.Parallel()
	const failOnStore = "SELECT 1 / (session_user <> 'slipstream_store')::int;"
	settings := installExtensionFiles(t, map[string]string{
		"absent.control": "default_version = '1'",
		"absent--1.sql": failOnStore + `
			CREATE TYPE code; CREATE FUNCTION code_in(cstring) RETURNS code LANGUAGE internal STRICT IMMUTABLE AS 'textin';
			CREATE FUNCTION code_out(code) RETURNS cstring LANGUAGE internal STRICT IMMUTABLE AS 'textout';
			CREATE TYPE code (INPUT = code_in, OUTPUT = code_out, LIKE = text);
			CREATE FUNCTION compare_codes(code, code) RETURNS int RETURN 7; CREATE OPERATOR <=> (LEFTARG = code, RIGHTARG = code, FUNCTION = compare_codes);
			CREATE COLLATION plain FROM "C"; CREATE TEXT SEARCH CONFIGURATION tagging (COPY = simple);
			CREATE FUNCTION get_seven() RETURNS int RETURN 7;
			CREATE FUNCTION measure_code(code) RETURNS int RETURN 7; CREATE FUNCTION length(code) RETURNS int RETURN 7;
			CREATE FUNCTION measure_value("any") RETURNS int LANGUAGE internal STRICT AS 'pg_column_size'`,
		"older.control":   "default_version = '1'",
		"older--1.sql":    "CREATE FUNCTION get_version() RETURNS int RETURN 1; CREATE FUNCTION get_version(int) RETURNS int RETURN $1",
		"older--1--2.sql": failOnStore + "CREATE OR REPLACE FUNCTION get_version() RETURNS int RETURN 2",
	})
	fixture := `CREATE EXTENSION older VERSION '2';
		CREATE FUNCTION try(sql text, OUT result int) LANGUAGE plpgsql AS 'BEGIN EXECUTE sql INTO result; EXCEPTION WHEN OTHERS THEN NULL; END';`
	for name, expression := range map[string]string{
		"call_placeholder": "get_seven()", "call_missing": "measure_code('a')", "call_polymorphic": "measure_value(1)", "call_denied": "get_version()",
		"call_overloads": "get_version(1) + length(text 'a')", "use_type": "num_nonnulls('a'::code)", "use_operator": "'a' <=> 'b'",
		"use_computed":  "length(concat('co', 'de')::regtype::text)",
		"use_collation": "length('a' COLLATE plain)", "use_configuration": "length(to_tsvector('tagging', 'a'))",
	} {
		fixture += "CREATE FUNCTION " + name + "() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN " + expression + "; EXCEPTION WHEN OTHERS THEN RETURN 0; END $$;"
	}
	c := clustertest.Start(t, clustertest.Options{PrimarySettings: settings, StoreSettings: settings, Fixture: fixture})
	queries := []string{"SELECT call_placeholder()", "SELECT call_missing()", "SELECT call_polymorphic()", "SELECT use_type()", "SELECT use_operator()",
		"SELECT use_collation()", "SELECT use_computed()", "SELECT try('SELECT num_nonnulls(''a''::co' || 'de)')", "SELECT call_denied()"}
	checkSameOutcomes(t, c, "NONE", queries[:len(queries)-2]...)
	c.ExecPrimary(t, "CREATE EXTENSION absent")
	checkSameOutcomes(t, c, "NONE", "SELECT call_overloads()", "SELECT use_configuration()")
	replica := connectReplica(t, c)
	for range 2 {
		for _, sql := range queries {
			if actual := queryOutcome(t, replica, "NONE", sql); actual != "SQLSTATE 55000" {
				t.Errorf("%s: %s, expected SQLSTATE 55000", sql, actual)
			}
		}
	}
	checkSameOutcomes(t, c, "NONE", "SELECT call_overloads() AS code, 1 AS use_type")
	c.ExecPrimary(t, "DROP EXTENSION absent, older")
	checkSameOutcomes(t, c, "NONE", queries...)
}
