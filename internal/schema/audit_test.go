package schema

import (
	"strings"
	"testing"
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
