package schema

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/schema/description"
)

const auditFixture = `
	CREATE SCHEMA app; CREATE TYPE mood AS ENUM ('sad', 'glad', 'unused'); CREATE DOMAIN code AS varchar(5);
	CREATE TABLE item (id int PRIMARY KEY, m mood, price numeric(8, 2), note text, c code); INSERT INTO item VALUES (1, 'sad', NULL, 'a', 'b');
	CREATE FUNCTION get_rate() RETURNS int LANGUAGE sql AS 'SELECT 19'`

func TestDirectCatalogWriteCausesASeed(t *testing.T) {
	t.Parallel()
	p := startPair(t, auditFixture)
	p.run("SELECT")
	for _, sql := range []string{
		"UPDATE pg_enum SET enumlabel = 'blue' WHERE enumlabel = 'sad'",
		"UPDATE pg_enum SET enumsortorder = 9 WHERE enumlabel = 'blue'",
		"DELETE FROM pg_enum WHERE enumlabel = 'unused'",
		"INSERT INTO pg_enum VALUES (4000000001, 'mood'::regtype, 10, 'added')",
		"BEGIN; SAVEPOINT s; UPDATE pg_attribute SET atttypmod = atttypmod + 2 WHERE attrelid = 'item'::regclass AND attname = 'price'; COMMIT",
		"UPDATE pg_attribute SET attname = 'remark' WHERE attrelid = 'item'::regclass AND attname = 'note'",
		"UPDATE pg_class SET relnamespace = 'app'::regnamespace WHERE oid = 'item'::regclass",
		"UPDATE pg_proc SET prosrc = 'SELECT 21' WHERE proname = 'get_rate'",
		"ALTER DOMAIN code ADD CONSTRAINT filled CHECK (VALUE <> ''); UPDATE pg_constraint SET conname = 'renamed' WHERE conname = 'filled'",
	} {
		p.runExpectingSeed(sql)
		p.run("SELECT")
		p.checkMatch()
	}
}

func TestAuditFindsAWriteThatWasOpenDuringEarlierAudits(t *testing.T) {
	t.Parallel()
	p := startPair(t, auditFixture)
	other := *p
	other.primary = p.primaryServer.Open(t)
	other.exec("BEGIN; SAVEPOINT s; UPDATE pg_type SET typtypmod = 20 WHERE oid = 'code'::regtype")
	p.run("ALTER TABLE item RENAME note TO remark; UPDATE pg_class SET reltuples = 5 WHERE oid = 'item'::regclass")
	p.run("ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'")
	other.exec("COMMIT")
	if err := p.replay(); err == nil || !strings.Contains(err.Error(), `"code" was changed on the primary without an event trigger`) {
		t.Errorf("replay returned %v, expected an error about the domain", err)
	}
}

// The audit reads the old names, and then waits while DDL commits.
func TestAuditIgnoresDDLAfterItsSnapshot(t *testing.T) {
	t.Parallel()
	p := startPair(t, auditFixture)
	p.exec("ALTER TABLE item RENAME note TO remark; ALTER TYPE mood ADD VALUE 'calm'")
	other := *p
	other.primary = p.primaryServer.Open(t)
	other.exec("BEGIN; SELECT slipstream.audit_catalogs()")
	p.exec("ALTER TABLE item RENAME remark TO memo; ALTER TYPE mood ADD VALUE 'bold'; ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'")
	other.exec("COMMIT")
	p.run("SELECT")
	p.checkMatch()
}

// execWithoutTriggers does what SET event_triggers = off does from version 17 on.
func (p *pair) execWithoutTriggers(sql string) {
	p.t.Helper()
	alterTriggers := func(action string) (statements string) {
		for _, event := range []string{"ddl_command_start", "ddl_command_end", "sql_drop", "table_rewrite"} {
			statements += `ALTER EVENT TRIGGER "0_slipstream_` + event + `" ` + action + ";"
		}
		return statements
	}
	p.exec(alterTriggers("DISABLE") + sql + ";" + alterTriggers("ENABLE ALWAYS"))
}

const uncapturedFixture = auditFixture + `; CREATE ROLE alice; CREATE VIEW cheap AS SELECT id FROM item WHERE price < 5; CREATE POLICY own ON item USING (id = 1);
	CREATE TABLE event (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1); INSERT INTO event VALUES (1);
	CREATE TABLE event_2 (id int PRIMARY KEY); INSERT INTO event_2 VALUES (2); GRANT SELECT (note), INSERT ON item TO alice;
	CREATE TABLE counter (id int PRIMARY KEY, amount int NOT NULL); INSERT INTO counter VALUES (1, 5)`

func TestAuditFindsDDLWithoutTriggers(t *testing.T) {
	t.Parallel()
	p := startPair(t, uncapturedFixture)
	p.run("SELECT")
	// Each audit sends only the new rows, so one store can reject them all.
	for _, sql := range []string{
		"ALTER TABLE event ATTACH PARTITION event_2 FOR VALUES IN (2)",
		"ALTER TABLE event DETACH PARTITION event_1; ALTER TABLE event ATTACH PARTITION event_1 FOR VALUES IN (1, 3)",
		"CREATE OR REPLACE VIEW cheap AS SELECT id FROM item WHERE price < 6", "ALTER VIEW cheap SET (security_barrier)",
		"ALTER POLICY own ON item USING (false)", "UPDATE pg_policy SET polroles = ARRAY['alice'::regrole::oid]", "CREATE POLICY added ON item AS RESTRICTIVE USING (false)",
		"ALTER FUNCTION get_rate SECURITY DEFINER",
		"ALTER DOMAIN code ADD CHECK (VALUE <> 'x')",
		"ALTER TYPE mood ADD VALUE 'calm'", "CREATE CAST (mood AS int) WITH INOUT", "CREATE OPERATOR ## (LEFTARG = int, RIGHTARG = int, FUNCTION = int4pl)",
		"CREATE EXTENSION citext", "ALTER TABLE item ADD added int DEFAULT 1", "ALTER TABLE item DROP c", "ALTER TABLE counter ALTER amount DROP NOT NULL",
		"ALTER TABLE counter DROP CONSTRAINT counter_pkey, ADD PRIMARY KEY (amount)", "ALTER TABLE item ENABLE ROW LEVEL SECURITY",
		"CREATE OR REPLACE FUNCTION pg_catalog.reverse(text) RETURNS text RETURN 'redefined'", "ALTER TEXT SEARCH CONFIGURATION simple DROP MAPPING FOR uint",
	} {
		p.execWithoutTriggers(sql)
		if err := p.replay(); !errors.Is(err, description.ErrReseed) {
			t.Errorf("replay of %s: error %v, expected ErrReseed", sql, err)
		}
		if !strings.Contains(sql, "MAPPING") { // Every audit compares the mappings.
			p.run("SELECT")
		}
	}
}

func TestAuditRepairsWithoutASeed(t *testing.T) {
	t.Parallel()
	p := startPair(t, uncapturedFixture)
	p.run("SELECT")
	for _, sql := range []string{
		"REVOKE ALL ON item FROM alice", "GRANT USAGE ON SCHEMA app TO alice; REVOKE ALL ON FUNCTION get_rate FROM PUBLIC",
		"ALTER TABLE item OWNER TO alice; ALTER TYPE mood OWNER TO alice", "DROP POLICY own ON item", "ALTER TABLE event DETACH PARTITION event_1",
		"DROP VIEW cheap; DROP FUNCTION get_rate; DROP SCHEMA app", "DROP TABLE item; DROP TYPE mood, code",
		"ALTER TABLE counter ALTER amount TYPE int USING amount * 100",
	} {
		p.execWithoutTriggers(sql)
		p.run("SELECT")
		if copied, expected := p.copyTables(), choose(strings.Contains(sql, "USING"), []string{"counter"}, nil); !slices.Equal(copied, expected) {
			t.Errorf("%s caused copies of %q, expected %q", sql, copied, expected)
		}
		p.checkMatch()
	}
	p.run("EXPLAIN ANALYZE CREATE TABLE explained AS SELECT 1 AS id; EXPLAIN ANALYZE CREATE MATERIALIZED VIEW m AS SELECT 1")
	p.checkRefused("TABLE explained", "no primary key")
	if copied := p.copyTables(); !slices.Contains(copied, "m") {
		t.Errorf("copied tables %q, expected m", copied)
	}
	p.run("ALTER TABLE explained ADD PRIMARY KEY (id); DROP MATERIALIZED VIEW m")
	p.copyTables()
	p.checkMatch()
	p.execWithoutTriggers("ALTER TABLE counter DROP CONSTRAINT counter_pkey")
	p.run("SELECT")
	p.run("SELECT")
	p.exec("UPDATE counter SET amount = 1")
	p.checkRefused("TABLE counter", "no primary key")
}

func TestAuditIgnoresDropsAndSeedsAfterItsSnapshot(t *testing.T) {
	t.Parallel()
	p := startPair(t, auditFixture)
	other := *p
	other.primary = p.primaryServer.Open(t)
	for _, seeds := range []bool{false, true} {
		p.exec("DROP TABLE IF EXISTS late; CREATE TABLE early (id int PRIMARY KEY); ALTER TABLE item ADD early int; GRANT SELECT ON item TO PUBLIC")
		other.exec("BEGIN; SELECT slipstream.audit_catalogs()")
		p.exec("DROP TABLE early; ALTER TABLE item DROP early; CREATE TABLE late (id int PRIMARY KEY); REVOKE SELECT ON item FROM PUBLIC")
		p.must(p.replayLog())
		if seeds {
			p.seed(p.primary)
		}
		other.exec("COMMIT")
		p.must(p.replayLog())
		p.checkMatch()
	}
}

func TestAuditAcceptsTheDomainChecksOfOrdinaryCommands(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TYPE point_pair AS (a int, b int); CREATE TABLE holder (id int PRIMARY KEY, a int); CREATE UNLOGGED TABLE absent (a int)")
	for _, sql := range []string{
		"CREATE DOMAIN ordered AS point_pair CONSTRAINT k CHECK ((VALUE).a < (VALUE).b)", "CREATE DOMAIN held AS holder CHECK ((VALUE).a > 0)",
		"ALTER TYPE point_pair ALTER ATTRIBUTE a TYPE bigint", "ALTER TABLE holder ALTER a TYPE bigint",
		"ALTER DOMAIN ordered ADD CONSTRAINT late CHECK ((VALUE).a > 0) NOT VALID", "ALTER DOMAIN ordered VALIDATE CONSTRAINT late",
		"ALTER DOMAIN ordered RENAME CONSTRAINT late TO renamed", "CREATE SCHEMA other; ALTER DOMAIN ordered SET SCHEMA other",
		"CREATE DOMAIN refused AS absent CHECK ((VALUE).a > 0)", "ALTER DOMAIN refused ADD CHECK ((VALUE).a < 9)",
		"CREATE DOMAIN pg_temp.temporary AS int CHECK (VALUE > 0)", "ALTER DOMAIN information_schema.cardinal_number ADD CHECK (true)",
		"CREATE EXTENSION earthdistance CASCADE", "ALTER DOMAIN earth ADD CHECK (true)", "ALTER EXTENSION earthdistance DROP DOMAIN earth",
	} {
		p.run(sql)
		p.run("SELECT")
	}
}
