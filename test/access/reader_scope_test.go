package access

import (
	"context"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/testsupport"
)

// checkConflicts runs change on the primary while a transaction is open for each of the scripts. The affected ones must
// then get 40001, and the others the value 1. The part of a script before " / " replaces the usual start of the transaction.
func (c *testCluster) checkConflicts(login, change string, affected, unaffected []string) {
	c.t.Helper()
	var checks []func()
	for expected, scripts := range map[string][]string{"40001...": affected, "1": unaffected} {
		for _, script := range scripts {
			start, query, hasStart := strings.Cut(script, " / ")
			if !hasStart {
				start, query = "BEGIN; SELECT 1", script
			}
			reader, err := pgconn.Connect(c.t.Context(), c.replicaDSN+login)
			testsupport.RequireNoError(c.t, err)
			defer reader.Close(context.WithoutCancel(c.t.Context()))
			testsupport.RequireNoError(c.t, reader.Exec(c.t.Context(), start).Close())
			checks = append(checks, func() {
				if actual := c.querySession(reader, query); !matchResult(actual, expected) {
					c.t.Errorf("after %s: %s: got %q, expected %q", change, script, actual, expected)
				}
			})
		}
	}
	c.exec(change)
	c.checkReplica("", "SELECT 1", "1")
	for _, check := range checks {
		check()
	}
}

func TestPrivilegeOfAnotherRoleOfTheLoginEndsNoReader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{Source: "pgoutput", Fixture: `CREATE ROLE alice LOGIN NOINHERIT PASSWORD 'secret';
		CREATE ROLE tenant_a ROLE alice; CREATE ROLE tenant_b ROLE alice;
		CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1); GRANT SELECT ON item TO tenant_a;
		CREATE FUNCTION read_as_b() RETURNS int LANGUAGE plpgsql SET role = tenant_b AS 'BEGIN RETURN (TABLE item); END'`})
	const grant, revoke = "GRANT SELECT ON item TO tenant_b", "REVOKE SELECT ON item FROM tenant_b"
	unaffected := []string{
		"BEGIN; SET LOCAL ROLE tenant_a; TABLE item / TABLE item",
		"SET ROLE tenant_b; SELECT 1; COMMIT; BEGIN; SELECT set_config('role', 'tenant_a', true); TABLE item / TABLE item",
		"DO $$BEGIN SET ROLE tenant_a; END$$; COMMIT; BEGIN; TABLE item / TABLE item",
	}
	c.checkConflicts(formatLogin("alice"), grant, []string{
		"BEGIN; SET LOCAL ROLE tenant_b; SELECT 1 / TABLE item",
		"BEGIN; SET LOCAL ROLE tenant_a; SELECT 1 / SET ROLE tenant_b; TABLE item",
		"BEGIN; SET ROLE tenant_b; SAVEPOINT s; SET ROLE tenant_a; SELECT 1 / ROLLBACK TO s; TABLE item",
		"SET ROLE tenant_b; COMMIT; BEGIN; SET LOCAL ROLE tenant_a; SELECT 1; COMMIT; BEGIN; SELECT 1 / TABLE item",
		"BEGIN; SET LOCAL ROLE tenant_a; SELECT 1 / DO $$BEGIN SET ROLE tenant_b; PERFORM FROM item; SET ROLE tenant_a; END$$",
		"BEGIN; SET LOCAL ROLE tenant_a; SELECT 1 / SELECT read_as_b()",
	}, unaffected)
	c.checkConflicts(formatLogin("alice"), revoke, nil, append(unaffected, "BEGIN; DO $$BEGIN SET ROLE tenant_a; END$$ / TABLE item"))
	c.checkConflicts(formatLogin("alice", "role", "tenant_b"), grant, []string{"TABLE item"}, unaffected)
}

func TestImplicitlyUsedObjectsEndOnlyTheirReaders(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{Fixture: `CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1);
		CREATE SCHEMA tenant; CREATE TYPE tenant.mood AS ENUM ('glad'); CREATE TABLE tenant.item (state tenant.mood PRIMARY KEY); INSERT INTO tenant.item VALUES ('glad');
		CREATE VIEW tenant.inner_view AS SELECT state::text FROM tenant.item; CREATE VIEW outer_view AS TABLE tenant.inner_view;
		CREATE TYPE pair AS (x int); CREATE TABLE address (street text PRIMARY KEY); CREATE TABLE shape (id int PRIMARY KEY, corner pair, site address);
		CREATE TYPE span AS RANGE (SUBTYPE = int); CREATE COLLATION plain FROM "C"; CREATE EXTENSION pg_trgm VERSION '1.5';
		CREATE OPERATOR === (FUNCTION = int4eq, LEFTARG = int, RIGHTARG = int); CREATE OPERATOR ^ (FUNCTION = int4pl, LEFTARG = int, RIGHTARG = int);
		CREATE CAST (bool AS bigint) WITH INOUT; CREATE CAST (int AS text) WITH INOUT AS IMPLICIT;
		CREATE TEXT SEARCH CONFIGURATION words (COPY = english); CREATE VIEW lexeme AS SELECT to_tsvector('cats');
		CREATE FUNCTION evaluate(query text, OUT result text) LANGUAGE plpgsql AS 'BEGIN EXECUTE reverse(query) INTO result; END'`})
	for _, step := range []struct {
		change   string
		affected []string
	}{
		{"ALTER TYPE tenant.mood RENAME VALUE 'glad' TO 'happy'", []string{
			"TABLE tenant.item", "TABLE outer_view", "SELECT 'glad'::tenant.mood", "SET search_path = tenant; TABLE item",
			"BEGIN; DECLARE c CURSOR FOR TABLE tenant.item / FETCH c", "SELECT evaluate('meti.tnanet ELBAT')",
		}},
		{"ALTER TYPE tenant.mood ADD VALUE 'id'", []string{"SELECT 'id'::tenant.mood", "SELECT FROM tenant.item WHERE state < 'id'"}},
		{"ALTER TYPE pair ADD ATTRIBUTE y int", []string{"TABLE shape", "SELECT (NULL::pair).*"}},
		{"ALTER TABLE address ADD city text", []string{"TABLE shape"}},
		{"ALTER TYPE pair RENAME TO couple", []string{"SELECT NULL::pair", "SELECT NULL::couple"}},
		{"ALTER TYPE span_multirange RENAME TO spans", []string{"SELECT NULL::spans"}},
		{"ALTER SCHEMA tenant RENAME TO retired", []string{
			"TABLE tenant.item", "TABLE retired.item", "SET search_path = tenant, public; TABLE item", "SET search_path = retired, public; TABLE item", "SELECT current_schemas(true)",
		}},
		{"DROP COLLATION plain", []string{"SELECT 'a' COLLATE plain"}},
		{"DROP OPERATOR === (int, int), ^ (int, int)", []string{"SELECT 1 === 1", "SELECT 2^3"}},
		{"DROP CAST (bool AS bigint)", []string{"SELECT NULL::bool::bigint"}},
		{"ALTER TEXT SEARCH CONFIGURATION words ALTER MAPPING FOR asciiword WITH simple", []string{"SELECT to_tsvector('words', 'cats')", "TABLE lexeme", "SELECT 'cats' @@ 'cat'"}},
		{"ALTER EXTENSION pg_trgm UPDATE", []string{"SELECT similarity('a', 'b')"}},
		{"DROP EXTENSION pg_trgm", []string{"SELECT similarity('a', 'b')", "SELECT 'a'::text % 'b'"}},
	} {
		c.checkConflicts("", step.change, step.affected, []string{"SELECT id::text FROM item WHERE id = 1", "BEGIN; DECLARE c CURSOR FOR TABLE item / FETCH c"})
	}
	c.checkConflicts("", "ALTER TYPE retired.mood ADD VALUE 'from afar'", nil, []string{"SELECT count(state) FROM retired.item"})
	reader, err := pgconn.Connect(t.Context(), c.replicaDSN)
	testsupport.RequireNoError(t, err)
	defer reader.Close(context.WithoutCancel(t.Context()))
	c.querySession(reader, "BEGIN; SELECT 1")
	c.checkConflicts("", "DROP CAST (int AS text)", []string{"SELECT length(1)"}, nil)
	checkErr := reader.Exec(t.Context(), "TABLE item").Close()
	testsupport.ExpectKnownIssue(t, "Some DDL ends unrelated transactions", "40001", checkErr)
	c.checkSeedCount(1)
}

func TestQuotedAndNonASCIINames(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{Fixture: `CREATE TABLE item (id int PRIMARY KEY, "Δ" int); INSERT INTO item VALUES (1);
		CREATE VIEW "Order Summary" AS SELECT 1 AS a; CREATE VIEW outer_view AS TABLE "Order Summary"; CREATE VIEW 売上 AS SELECT 1 AS a;
		CREATE TABLE "2024_sales" (id serial PRIMARY KEY); CREATE FUNCTION "Order"() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
		CREATE FUNCTION evaluate(query text, OUT result text) LANGUAGE plpgsql AS 'BEGIN EXECUTE reverse(query) INTO result; EXCEPTION WHEN OTHERS THEN result := 0; END'`})
	unaffected := []string{"SELECT id FROM item ORDER BY id"}
	for change, affected := range map[string][]string{
		`CREATE OR REPLACE VIEW "Order Summary" AS SELECT 2 AS a`:   {`TABLE "Order Summary"`, "TABLE outer_view", `SELECT evaluate('"yrammuS redrO" ELBAT')`},
		"CREATE OR REPLACE VIEW 売上 AS SELECT 2 AS a":                {"TABLE 売上", `TABLE U&"\58F2\4E0A"`},
		`DROP TABLE "2024_sales"`:                                   {`TABLE "2024_sales"`},
		`CREATE OR REPLACE FUNCTION "Order"() RETURNS int RETURN 2`: {`BEGIN; DECLARE c CURSOR FOR SELECT "Order"() / FETCH c`},
	} {
		c.checkConflicts("", change, affected, unaffected)
	}
	const narrowEncoding = "&client_encoding=WIN1252"
	c.checkBoth(narrowEncoding, "SELECT evaluate('meti MORF di TCELES')", "1")
	c.checkConflicts(narrowEncoding, "CREATE OR REPLACE VIEW outer_view AS SELECT 3 AS a", []string{"SELECT evaluate('weiv_retuo ELBAT')"}, unaffected)
}
