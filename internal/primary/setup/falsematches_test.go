package setup

import (
	"strings"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary"
	"slipstream/internal/testsupport"
)

func TestGrantLocksOnlyItsOwnTables(t *testing.T) {
	f := newIdentityFixture(t, `CREATE ROLE orders; CREATE ROLE tenant_a; CREATE TABLE orders (id int); CREATE TABLE "Order ""Lines" (orders int);
		CREATE SCHEMA tenant_a CREATE TABLE orders (id int); CREATE SCHEMA tenant_b CREATE TABLE orders (id int) CREATE TABLE "to" (id int);
		CREATE SCHEMA orders; CREATE FUNCTION orders() RETURNS int RETURN 1;
		CREATE PROCEDURE grant_orders() LANGUAGE sql SET search_path = tenant_a AS 'GRANT SELECT ON orders TO PUBLIC'`)
	database := pgtest.QueryValue[string](t, f.conn, "SELECT current_database()")
	for statement, expected := range map[string]string{
		"GRANT SELECT ON tenant_b.orders TO tenant_a":                                                 "tenant_b.orders",
		"REVOKE GRANT OPTION FOR SELECT ON TABLE Tenant_B . Orders FROM orders":                       "tenant_b.orders",
		"GRANT SELECT ON " + database + ".tenant_b.orders TO orders WITH GRANT OPTION":                "tenant_b.orders",
		"SET LOCAL search_path = missing, tenant_b, public; GRANT SELECT ON orders TO PUBLIC":         "tenant_b.orders",
		`GRANT SELECT (orders) ON "Order ""Lines" TO orders`:                                          `public."Order ""Lines"`,
		"GRANT SELECT ON tenant_a.orders, -- added to it; see\n /* from */ tenant_b.\"to\" TO PUBLIC": `tenant_a.orders tenant_b."to"`,
		"GRANT SELECT ON ALL TABLES IN SCHEMA orders, \"tenant_b\" TO tenant_a":                       `tenant_b."to" tenant_b.orders`,
		"GRANT USAGE ON SCHEMA orders TO orders; GRANT ALL ON FUNCTION orders TO orders":              "",
		"GRANT USAGE ON ALL SEQUENCES IN SCHEMA tenant_a TO orders":                                   "",
		"DO $$ BEGIN EXECUTE format('GRANT SELECT ON %I.orders TO PUBLIC', 'tenant_a'); END $$":       "tenant_a.orders",
		"CALL grant_orders()": "tenant_a.orders",
	} {
		pgtest.Exec(t, f.conn, "BEGIN")
		pgtest.Exec(t, f.conn, statement)
		actual := pgtest.QueryValue[string](t, f.conn, `SELECT concat(string_agg(identity, ' ' ORDER BY identity COLLATE "C"))
			FROM pg_locks, pg_identify_object('pg_class'::regclass, objid, 0) WHERE locktype = 'advisory' AND pid = pg_backend_pid()`)
		pgtest.Exec(t, f.conn, "ROLLBACK")
		if actual != expected {
			t.Errorf("%s has locked the identities of %q, expected %q", statement, actual, expected)
		}
	}

	// A wait would end with the timeout, because the migration stays open.
	pgtest.Exec(t, f.server.Open(t), "BEGIN; ALTER TABLE tenant_a.orders ADD PRIMARY KEY (id)")
	pgtest.Exec(t, f.conn, "SET statement_timeout = '30s'")
	pgtest.Exec(t, f.conn, "GRANT SELECT ON tenant_b.orders TO PUBLIC")
}

func TestSessionKeepsNoTextOfALongQuery(t *testing.T) {
	f := newIdentityFixture(t, "CREATE TABLE t (id int PRIMARY KEY)")
	pgtest.Exec(t, f.conn, "CREATE ROLE reader PASSWORD 'secret'; GRANT SELECT ON t TO reader;"+strings.Repeat(" ", 5000))
	if prefix := pgtest.QueryValue[string](t, f.conn, "SELECT current_setting('slipstream.query_prefix')"); prefix != "" {
		t.Errorf("the session's next client can read %q", strings.TrimSpace(prefix))
	}
}

func TestApplicationSessionIsNoPausedRestore(t *testing.T) {
	f := newIdentityFixture(t, "CREATE SEQUENCE numbers")
	pgtest.Exec(t, f.conn, "DROP SCHEMA slipstream CASCADE")
	session := f.server.Open(t)
	for _, testCase := range []struct {
		statement string
		isRestore bool
	}{
		{"SELECT pg_catalog.pg_is_in_recovery();", false},
		{"SELECT * FROM pg_catalog.pg_stat_database;", false},
		{"SELECT pg_catalog.set_config('search_path', 'public', false);", false},
		{"CREATE TEMPORARY TABLE scratch (id int);", false},
		{"DROP TABLE pg_temp.scratch;", false},
		{"CREATE UNLOGGED TABLE IF NOT EXISTS scratch(id int);", false},
		{`DROP TABLE IF EXISTS "scratch";`, false},
		{"SELECT pg_catalog.set_config('search_path', '', false);", true},
		{"SELECT pg_catalog.setval('public.numbers', 1, false);", true},
		{"SELECT pg_catalog.lo_create('20000');", true},
		{"CREATE UNLOGGED TABLE public.restored (id int);", true},
		{`ALTER TABLE ONLY "public"."restored" ADD PRIMARY KEY (id);`, true},
		{"ALTER TABLE IF EXISTS ONLY public.restored DROP CONSTRAINT restored_pkey;", true},
		{"DROP TABLE IF EXISTS public.restored;", true},
	} {
		pgtest.Exec(t, session, testCase.statement)
		restore, err := primary.FindUnfinishedRestore(t.Context(), f.conn, primary.MaxRestorePause)
		testsupport.RequireNoError(t, err)
		if (restore != "") != testCase.isRestore {
			t.Errorf("after %s, FindUnfinishedRestore returned %q; expected a session: %t", testCase.statement, restore, testCase.isRestore)
		}
	}
}

func TestSetUnloggedIsFoundAfterMisleadingText(t *testing.T) {
	f := newIdentityFixture(t, "")
	pgtest.Exec(t, f.conn, "SET standard_conforming_strings = off")
	for _, statement := range []string{
		"ALTER TABLE t ALTER /* first */ a SET STATISTICS 5, ALTER -- second\n a SET NOT NULL, SET UNLOGGED",
		"ALTER TABLE t ADD CHECK (a IN ('ALTER TABLE x', 'ALTER TABLE y')), SET UNLOGGED",
		`ALTER TABLE t ALTER a SET DEFAULT 'it\'s', SET UNLOGGED`,
	} {
		pgtest.Exec(t, f.conn, "CREATE TABLE t (id int PRIMARY KEY, a text)")
		if _, err := f.conn.Exec(t.Context(), statement); err != nil {
			t.Errorf("%s: %v", statement, err)
		}
		pgtest.Exec(t, f.conn, "DROP TABLE t")
	}
}
