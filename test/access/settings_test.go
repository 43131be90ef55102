package access

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/schema"
	"slipstream/internal/schema/script"
	"slipstream/internal/testsupport"
)

func (c *testCluster) appendToPrimaryFile(name, text string) {
	c.t.Helper()
	content, err := os.ReadFile(filepath.Join(c.Primary.DataDirectory(), name))
	testsupport.RequireNoError(c.t, err)
	c.writePrimaryFile(name, string(content)+text)
}

func (c *testCluster) writePrimaryFile(name, content string) {
	c.t.Helper()
	testsupport.RequireNoError(c.t, os.WriteFile(filepath.Join(c.Primary.DataDirectory(), name), []byte(content), 0o600))
}

func TestServerSettingsFollowThePrimary(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := startCluster(t, clustertest.Options{
			Source: source,
			PrimarySettings: map[string]string{"timezone": "Europe/Berlin", "datestyle": "iso, dmy", "default_text_search_config": "pg_catalog.german",
				"search_path": `"it's, quoted", public`, "app.tenant": `a'b\c`, "pg_trgm.similarity_threshold": "0.9", "plpgsql.variable_conflict": "use_column",
				"work_mem": "7MB", "random_page_cost": "2.5", "extra_float_digits": "-3"},
			StoreSettings:    map[string]string{"Random_Page_Cost": "1.5"},
			ReplicaArguments: []string{"--reader-password-file", testsupport.WriteFile(t, "password", "secret")},
			Fixture: `CREATE ROLE alice LOGIN PASSWORD 'secret'; CREATE ROLE bob LOGIN PASSWORD 'secret'; CREATE EXTENSION pg_trgm;
				ALTER ROLE postgres SET timezone = 'Asia/Tokyo'; ALTER ROLE postgres SET bytea_output = escape; ALTER ROLE postgres SET app.tenant = own;
				CREATE TABLE sale (id int PRIMARY KEY, sold_at timestamptz, amount int, note tsvector);
				INSERT INTO sale VALUES (1, '2026-02-01 00:30', 100, to_tsvector('Wohnungen')), (2, '2026-02-01 12:00', 1, '');
				GRANT SELECT ON sale TO PUBLIC;
				CREATE FUNCTION get_maximum(amount int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT max(amount) FROM sale); END'`,
		})
		alice, bob, reader := formatLogin("alice"), formatLogin("bob"), formatLogin(schema.ReaderRole)
		allSettings := "SELECT name, setting FROM pg_settings WHERE lower(name) = ANY ('{" + strings.Join(script.ResultSettings, ",") + "}') ORDER BY lower(name)"
		c.checkBoth(alice, "SELECT sum(amount), count(*) FILTER (WHERE note @@ plainto_tsquery('Wohnungen')) FROM sale WHERE sold_at::date = '01/02/2026'", "101|1")
		c.checkBoth(alice, "SELECT current_setting('app.tenant'), 'word' % 'words', get_maximum(0), pi(), current_setting('work_mem')", `a'b\c|f|100|3.14159265359|7MB`)
		c.checkBoth(formatLogin("alice", "datestyle", "ISO"), "SHOW datestyle", "ISO, DMY")
		c.checkBoth(alice, allSettings, "array_nulls|on|...")
		c.checkBoth("", allSettings, "array_nulls|on|...")
		c.checkReplica(alice, "SHOW random_page_cost", "1.5")

		// A reload reaches a running session, except for what that session has set.
		running := clustertest.Connect(t, c.replicaDSN+alice).PgConn()
		c.querySession(running, "SET intervalstyle = sql_standard")
		c.reload("ALTER SYSTEM SET timezone = 'America/Lima'", "ALTER SYSTEM SET datestyle = german", "ALTER SYSTEM SET intervalstyle = iso_8601",
			"ALTER SYSTEM SET array_nulls = off", "ALTER SYSTEM SET quote_all_identifiers = on", "ALTER SYSTEM SET transform_null_equals = on",
			"ALTER SYSTEM SET timezone_abbreviations = 'India'", "ALTER SYSTEM SET xmloption = document", "ALTER SYSTEM SET statement_timeout = '5min'")
		c.checkBoth(alice, allSettings+"; SHOW statement_timeout", "array_nulls|off|...")
		const sample = "SHOW timezone; SHOW intervalstyle; SHOW array_nulls; SHOW extra_float_digits"
		c.waitForResult("running session", "America/Lima|sql_standard|off|-3", func() string { return c.querySession(running, sample) })
		if actual := c.querySession(c.ConnectStore(t, 0).PgConn(), sample); actual != "UTC|postgres|on|1" {
			t.Errorf("the store's superuser has the settings %s, expected the store's own", actual)
		}
		c.exec("CREATE TABLE list (id int PRIMARY KEY, elements text[], day date DEFAULT '01.02.2026'); INSERT INTO list VALUES (1, ARRAY[NULL, 'NULL'])")
		c.checkBoth("", "SELECT elements[1] IS NULL, elements[2], day FROM list", "t|NULL|01.02.2026")

		// An edit without a reload has no effect. The database precedes the server, the role the database, and the client the role.
		c.appendToPrimaryFile("postgresql.conf", "app.tenant = edited\nbytea_output = escape\n")
		c.exec("ALTER DATABASE freight SET timezone = 'Africa/Cairo'; ALTER ROLE bob SET timezone = 'Asia/Dubai'; ALTER ROLE bob SET plpgsql.variable_conflict = use_variable")
		c.waitForBoth(alice, "SHOW timezone", "Africa/Cairo")
		c.checkBoth(alice, "SHOW app.tenant; SHOW bytea_output", `a'b\c|hex`)
		c.checkBoth(bob, "SELECT current_setting('timezone'), get_maximum(0)", "Asia/Dubai|0")
		c.checkBoth(formatLogin("bob", "timezone", "Asia/Seoul"), "SET timezone = 'UTC'; RESET timezone; SHOW timezone", "Asia/Seoul")
		c.checkReplica(reader, "SHOW timezone; SHOW datestyle", "Africa/Cairo|German, DMY")
		c.reload("ALTER SYSTEM RESET ALL", "ALTER DATABASE freight RESET timezone")
		c.checkBoth(alice, "SHOW app.tenant; SHOW timezone; SHOW statement_timeout;"+allSettings, "edited|Europe/Berlin|0|array_nulls|on|...")
		c.checkReplica(reader, "SHOW timezone", "Europe/Berlin")

		c.checkSeedCount(1)
		c.restartReplica()
		c.checkBoth(alice, "SHOW app.tenant;"+allSettings, "edited|...")
	})
}

// The primary's locale is simulated by its description: both servers run on this machine.
func TestSettingThatTheStoreCannotTakeIsAnError(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{StoreSettings: map[string]string{"lc_time": "C"},
		Fixture: "CREATE ROLE alice LOGIN PASSWORD 'secret'; CREATE ROLE bob LOGIN PASSWORD 'secret'"})
	alice, bob := formatLogin("alice"), formatLogin("bob")
	c.exec("INSERT INTO pg_db_role_setting VALUES (0, 'bob'::regrole, '{lc_numeric=xx_XX, lc_time=xx_XX}')")
	c.waitForReplica(bob, "SELECT 1", "22023 the replica cannot take the primary's setting lc_numeric = 'xx_XX'...")
	c.checkReplica(formatLogin("bob", "lc_numeric", "C"), "SELECT 1", "1")

	running := clustertest.Connect(t, c.replicaDSN+alice).PgConn()
	c.exec(`UPDATE slipstream.server_configuration SET settings = settings || '{"lc_monetary": "xx_XX"}'`)
	const refusal = "22023 the replica cannot take the primary's setting lc_monetary = 'xx_XX'..."
	c.waitForReplica(alice, "SELECT 1", refusal)
	c.waitForResult("running session", refusal, func() string { return c.querySession(running, "SELECT 1") })
	c.checkReplica(formatLogin("alice", "lc_monetary", "C"), "SELECT 1::money", "$1.00")
	c.waitForResult("status", "logins: the replica cannot take the primary's setting lc_monetary...", func() string {
		return strings.Join(c.GetReplicaStatus(t, 0).SchemaProblems, "\n")
	})
	c.reload("ALTER ROLE bob RESET ALL")
	c.checkBoth(bob, "SELECT 1::money", "$1.00")
	c.checkSeedCount(1)
}

func TestOtherCollationVersionIsReported(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	if c.query(c.PrimaryDSN, "SELECT count(*) FROM pg_collation WHERE collname = 'und-x-icu'") == "0" {
		t.Skip("this build of PostgreSQL lacks ICU")
	}
	c.exec(`CREATE COLLATION other (PROVIDER = icu, LOCALE = 'und', VERSION = '1.2'); CREATE COLLATION same (PROVIDER = icu, LOCALE = 'und');
		CREATE COLLATION unused (PROVIDER = icu, LOCALE = 'und', VERSION = '1.2'); CREATE TABLE word (a text COLLATE other PRIMARY KEY, b text COLLATE same)`)
	const expected = "1 [collation public.other has version 1.2 on the primary and..."
	c.waitForResult("status", expected, func() string {
		problems := c.GetReplicaStatus(t, 0).SchemaProblems
		return fmt.Sprint(len(problems), problems)
	})
	config, err := pgconn.ParseConfig(c.replicaDSN)
	testsupport.RequireNoError(t, err)
	var warnings []string
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { warnings = append(warnings, notice.Message) }
	conn, err := pgconn.ConnectConfig(t.Context(), config)
	testsupport.RequireNoError(t, err)
	defer conn.Close(t.Context())
	if actual := fmt.Sprint(len(warnings), warnings); !matchResult(actual, expected) {
		t.Errorf("the warnings at login are %s, expected %s", actual, expected)
	}
}
