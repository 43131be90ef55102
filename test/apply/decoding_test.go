package apply

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
)

// mayCopy returns a case that runs each of scripts as its own transaction, and permits table copies.
func mayCopy(name, fixture string, scripts ...string) testCase {
	return testCase{name, fixture, func(s *scenario) {
		s.mayCopyTables = true
		s.exec(scripts...)
	}}
}

func TestNoRowChangeIsLostInDecoding(t *testing.T) {
	const (
		create      = "CREATE TABLE loaded AS SELECT generate_series(1, 100) AS id;"
		addKey      = "ALTER TABLE loaded ADD PRIMARY KEY (id)"
		deleteFirst = create + "DELETE FROM loaded WHERE id = 1"
		// log_body runs between the speculative insert of an item and its confirmation.
		loggingIndex = `CREATE TABLE logged (body text PRIMARY KEY);
			CREATE FUNCTION run_statement(statement text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE statement; END';
			CREATE FUNCTION log_body(body text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM run_statement(body); RETURN 0; END';
			CREATE INDEX ON items (log_body(body))`
	)
	upsert := func(name, nestedStatement string) testCase {
		return testCase{name, loggingIndex, func(s *scenario) {
			s.exec("CREATE TABLE unpublished (body text UNIQUE)",
				"INSERT INTO items SELECT generate_series(1, 3), $body$"+nestedStatement+"$body$ ON CONFLICT DO NOTHING", "DROP TABLE unpublished")
		}}
	}
	runCases(t, clustertest.Options{PrimarySettings: map[string]string{"allow_in_place_tablespaces": "on"}}, []testCase{
		mayCopy("delete_before_key", "", create+"DELETE FROM loaded WHERE id % 10 = 0;"+addKey),
		mayCopy("delete_in_savepoint", create, `BEGIN; TRUNCATE loaded; INSERT INTO loaded VALUES (1), (1), (2);
			SAVEPOINT s; DELETE FROM loaded WHERE ctid = '(0,2)'; RELEASE s; ALTER TABLE loaded REPLICA IDENTITY FULL; COMMIT`),
		mayCopy("insert_with_unsupported_type", "", create+"ALTER TABLE loaded ADD item aclitem; INSERT INTO loaded VALUES (0); ALTER TABLE loaded DROP item;"+addKey),
		mayCopy("tablespace", deleteFirst, "VACUUM loaded", "CREATE TABLESPACE first LOCATION ''",
			"ALTER TABLE loaded SET TABLESPACE first; INSERT INTO loaded VALUES (0);"+addKey),
		mayCopy("tablespace_and_back", deleteFirst, "VACUUM loaded", "CREATE TABLESPACE second LOCATION ''",
			"ALTER TABLE loaded SET TABLESPACE second; ALTER TABLE loaded SET TABLESPACE pg_default; ALTER TABLE loaded ADD note text; INSERT INTO loaded VALUES (0);"+addKey),
		upsert("nested_abort", "DO $$ BEGIN INSERT INTO logged VALUES ('a') ON CONFLICT DO NOTHING; RAISE 'undo'; EXCEPTION WHEN others THEN END $$"),
		{"nested_upsert", loggingIndex, func(s *scenario) {
			if s.cluster.Relays[0].Source == "wal" { // PostgreSQL's own decoding fails.
				upsert("", "INSERT INTO logged VALUES ('a') ON CONFLICT DO NOTHING; INSERT INTO unpublished VALUES ('a') ON CONFLICT DO NOTHING").run(s)
			}
		}},
	})
}
