package schema

import (
	"bytes"
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func TestCommandDescribesOnlyItsOwnRows(t *testing.T) {
	t.Parallel()
	const commandCount = 10
	p := startPair(t, "CREATE TABLE wide (id int PRIMARY KEY); CREATE TYPE mood AS ENUM (); CREATE TYPE leg AS ()")
	for _, testCase := range []struct{ class, template string }{
		{"column", "ALTER TABLE wide ADD column_# int"},
		{"column", "ALTER TABLE wide ADD required_# int NOT NULL DEFAULT #"},
		{"column", "DO $$ BEGIN ALTER TABLE wide ADD nested_# int; EXCEPTION WHEN duplicate_column THEN NULL; END $$"},
		{"column", "GRANT SELECT (column_#) ON wide TO PUBLIC"},
		{"column", "ALTER TYPE leg ADD ATTRIBUTE attribute_# int"},
		{"label", "ALTER TYPE mood ADD VALUE '#'"},
		{"function", "CREATE FUNCTION get_#() RETURNS int RETURN #; REVOKE ALL ON FUNCTION get_# FROM PUBLIC"},
		{"index", "CREATE TABLE IF NOT EXISTS indexed (id int PRIMARY KEY); ALTER TABLE indexed ADD column_# int; CREATE INDEX ON indexed (abs(column_#))"},
	} {
		p.must(p.replayLog())
		p.payloads = nil
		p.exec("BEGIN ISOLATION LEVEL SERIALIZABLE;" + repeatSQL(32, "COMMENT ON TABLE wide IS '#'") + repeatSQL(commandCount, testCase.template) + "COMMIT")
		p.must(p.replayLog())
		if count := bytes.Count(bytes.Join(p.payloads, nil), []byte(`"class": "`+testCase.class+`", "parent"`)); count < commandCount || count > 4*commandCount {
			t.Errorf("%d times %s described %d objects of class %s", commandCount, testCase.template, count, testCase.class)
		}
	}
	if count := pgtest.QueryValue[int](t, p.primary, "SELECT count(*) FROM slipstream.deferred_table WHERE oid < 16384"); count > 0 {
		t.Errorf("%d markers have been committed", count)
	}
	p.checkMatch()

	t.Log("a command describes the earlier objects that it changes")
	p.run(repeatSQL(40, "ALTER TYPE mood ADD VALUE 'between_#' AFTER '1'") + `CREATE TABLE item (id int NOT NULL, code text, note text);
		CREATE UNIQUE INDEX by_id ON item (id); CREATE INDEX by_code ON item (lower(code)); CREATE INDEX by_note ON item (id) INCLUDE (note);
		ALTER TABLE item RENAME code TO title; ALTER TABLE item RENAME note TO remark; ALTER TABLE item ADD PRIMARY KEY USING INDEX by_id;
		DO $$ BEGIN ALTER TABLE item ALTER title SET DEFAULT 'undone'; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN NULL; END $$;
		ALTER TABLE item ADD first int DEFAULT 1, ADD second serial, ALTER id TYPE bigint; INSERT INTO item VALUES (1)`)
	p.checkMatch()

	t.Log("a function cannot hide the rows of the command that runs it")
	p.run(`CREATE FUNCTION hide_marker() RETURNS int LANGUAGE sql STABLE RETURN length(
			set_config('test.marker', current_setting('slipstream.command_marker'), true) || set_config('slipstream.command_marker', 'invalid', true));
		CREATE FUNCTION forge_marker() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
			ALTER TABLE wide ADD hidden int DEFAULT hide_marker();
			PERFORM set_config('slipstream.command_marker', current_setting('test.marker'), true), set_config('slipstream.first_command', '999999', true);
			RETURN true; END $$;
		ALTER TABLE item ADD third int DEFAULT 3, ADD CONSTRAINT forging CHECK (forge_marker()); ALTER TABLE wide ALTER hidden DROP DEFAULT`)
	p.checkMatch()
}
