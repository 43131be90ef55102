package access

import (
	"fmt"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

const (
	refusedRead = "55000..."
	// tryFunctionSQL creates a function that returns the result of its argument, or "fallback" after any error.
	tryFunctionSQL = `CREATE FUNCTION try(sql text) RETURNS text LANGUAGE plpgsql AS $$
		DECLARE result text; BEGIN EXECUTE sql INTO result; RETURN result; EXCEPTION WHEN OTHERS THEN RETURN 'fallback'; END $$;`
)

func formatTry(sql string) string { return fmt.Sprintf("SELECT try($sql$%s$sql$)", sql) }

func TestObjectOfAnUnreplicatedKindIsRefusedAndNotMissed(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := startCluster(t, clustertest.Options{Source: source, PrimarySettings: map[string]string{"shared_preload_libraries": "pg_stat_statements"},
			Fixture: tryFunctionSQL + `CREATE EXTENSION dblink; CREATE EXTENSION btree_gist; CREATE ROLE alice LOGIN PASSWORD 'secret';
				CREATE FUNCTION is_json_equal(json, json) RETURNS boolean IMMUTABLE RETURN $1::jsonb = $2::jsonb;
				CREATE FUNCTION hash_json(json) RETURNS int IMMUTABLE RETURN jsonb_hash($1::jsonb);
				CREATE OPERATOR = (LEFTARG = json, RIGHTARG = json, FUNCTION = is_json_equal, HASHES);
				CREATE FUNCTION compare_points(point, point) RETURNS int IMMUTABLE RETURN btfloat8cmp($1[0], $2[0]);
				CREATE FUNCTION count_payloads() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
					RETURN (SELECT count(*) FROM (SELECT DISTINCT unnest('{1,1,2}'::json[])) d); EXCEPTION WHEN OTHERS THEN RETURN 'fallback'; END $$;
				CREATE FUNCTION count_points() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
					RETURN (SELECT count(DISTINCT point(n, 0)) FROM generate_series(1, 2) n); EXCEPTION WHEN OTHERS THEN RETURN 'fallback'; END $$`})
		for _, step := range []struct {
			change, undo string
			queries      []string
		}{
			{"CREATE SERVER ledger FOREIGN DATA WRAPPER dblink_fdw; CREATE USER MAPPING FOR PUBLIC SERVER ledger", "DROP SERVER ledger CASCADE", []string{
				formatTry("SELECT has_server_privilege('ledger', 'USAGE')"), formatTry("SELECT dblink_disconnect('ledger')"),
				"SELECT srvname FROM pg_foreign_server", "SELECT srvname FROM pg_user_mappings", formatTry("SELECT count(*) FROM pg_foreign_table")}},
			{"CREATE PUBLICATION exported", "DROP PUBLICATION exported", []string{formatTry("SELECT count(*) FROM pg_get_publication_tables('exported')")}},
			{"ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO alice", "ALTER DEFAULT PRIVILEGES REVOKE SELECT ON TABLES FROM alice",
				[]string{"SELECT count(*) FROM pg_default_acl"}},
			{"CREATE OPERATOR CLASS json_ops DEFAULT FOR TYPE json USING hash AS OPERATOR 1 =, FUNCTION 1 hash_json(json)",
				"DROP OPERATOR FAMILY json_ops USING hash", []string{"SELECT count_payloads()"}},
			{"CREATE OPERATOR CLASS point_ops DEFAULT FOR TYPE point USING btree AS OPERATOR 1 <<, OPERATOR 3 ~=, OPERATOR 5 >>, FUNCTION 1 compare_points(point, point)",
				"DROP OPERATOR FAMILY point_ops USING btree", []string{"SELECT count_points()"}},
			{"CREATE EXTENSION pg_stat_statements", "DROP EXTENSION pg_stat_statements", []string{formatTry("SELECT count(*) > 0 FROM pg_stat_statements")}},
		} {
			c.exec(step.change)
			for _, sql := range step.queries {
				c.checkReplica(formatLogin("alice"), sql, refusedRead)
			}
			c.checkBoth("", "DO 'BEGIN PERFORM 1 / 0; EXCEPTION WHEN OTHERS THEN END'", "")
			c.exec(step.undo)
			for _, sql := range step.queries {
				c.checkBoth(formatLogin("alice"), sql, "...")
			}
		}
		if c.query(c.PrimaryDSN, "SELECT current_setting('server_version_num')::int >= 180000") == "t" {
			c.exec("CREATE TABLE lease (id int, period int4range, tenant text, PRIMARY KEY (id, period WITHOUT OVERLAPS))")
			c.checkReplica("", formatTry("SELECT tenant FROM lease GROUP BY id, period"), refusedRead)
		}
		c.checkSeedCount(1)
	})
}

func TestDescriptionOfAnEarlierRelayHidesNoMissingObject(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{Fixture: tryFunctionSQL + "CREATE DOMAIN currency AS text DEFAULT 'EUR'"})
	const defaultSQL = "SELECT domain_default FROM information_schema.domains WHERE domain_name = 'currency'"
	c.checkBoth("", defaultSQL, "'EUR'::text")
	c.exec("ALTER DOMAIN currency SET DEFAULT upper('usd')")
	c.checkBoth("", defaultSQL, "upper('usd'::text)")
	store := c.ConnectStore(t, 0)
	pgtest.Exec(t, store, "UPDATE slipstream.object SET definition = definition - 'domainDefault' WHERE class = 'type'")
	c.waitForReplica("", defaultSQL, "upper('usd'::text)")

	for field, sql := range map[string]string{
		"locales":            `DO 'BEGIN PERFORM '''' COLLATE "absent"; EXCEPTION WHEN OTHERS THEN END'`,
		"undescribedObjects": formatTry("SELECT has_server_privilege('absent', 'USAGE')"),
	} {
		c.checkBoth("", sql, "...")
		// A late capture of roles would restore the field.
		c.waitForResult(field, refusedRead, func() string {
			pgtest.Exec(t, store, "UPDATE slipstream.object SET definition = definition - '"+field+"' WHERE class = 'database'")
			c.exec("CREATE VIEW marker AS SELECT", "DROP VIEW marker")
			return c.query(c.replicaDSN, sql)
		})
		c.exec("ALTER ROLE postgres CONNECTION LIMIT -1")
	}
	c.checkSeedCount(1)
}

func TestPlannerPropertiesOfBuiltinFunctionsAreFollowed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{Fixture: "CREATE EXTENSION unaccent"})
	c.exec("ALTER FUNCTION unaccent(text) IMMUTABLE COST 7")
	const propertiesSQL = `SELECT provolatile, proleakproof, proparallel, procost FROM pg_proc
		WHERE oid IN ('unaccent(text)'::regprocedure, 'md5(text)'::regprocedure) ORDER BY proname`
	c.checkBoth("", propertiesSQL, "i|t|s|1|i|f|s|7")
	c.exec("ALTER FUNCTION md5(text) NOT LEAKPROOF", "ALTER FUNCTION unaccent(text) STABLE PARALLEL UNSAFE")
	c.checkBoth("", propertiesSQL, "i|f|s|1|s|f|u|7")
	c.checkSeedCount(1)
}
