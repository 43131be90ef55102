package schema

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

var sampleExtensionFiles = map[string]string{
	"sample.control": "default_version = '1'",
	"sample--1.sql": `
		CREATE SCHEMA sample; GRANT USAGE ON SCHEMA sample TO PUBLIC;
		CREATE TYPE sample.mood AS ENUM ('low', 'high');
		CREATE TYPE sample.pair AS (a int, b int);
		CREATE TABLE sample.parent (id int PRIMARY KEY, amount bigint CHECK (amount < 1000), old int, mood sample.mood, pair sample.pair);
		CREATE TABLE sample.child (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, n serial UNIQUE, parent int REFERENCES sample.parent ON DELETE CASCADE);
		CREATE TABLE sample.audit (id uuid PRIMARY KEY DEFAULT gen_random_uuid());
		CREATE FUNCTION sample.audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO sample.audit DEFAULT VALUES; RETURN NEW; END';
		CREATE TRIGGER audit AFTER INSERT ON sample.parent FOR EACH ROW EXECUTE FUNCTION sample.audit();
		ALTER TABLE sample.parent ENABLE ALWAYS TRIGGER audit;
		INSERT INTO sample.parent VALUES (100, 1);
		CREATE TABLE sample.job (id int PRIMARY KEY); INSERT INTO sample.job VALUES (1), (2), (3);
		ALTER TABLE sample.job ENABLE ROW LEVEL SECURITY; GRANT SELECT ON sample.job, sample.parent TO PUBLIC;
		CREATE POLICY first ON sample.job USING (id = 1); CREATE POLICY second ON sample.job USING (id = 2);
		CREATE VIEW sample.jobs AS SELECT id FROM sample.job; GRANT SELECT ON sample.jobs TO PUBLIC;
		CREATE VIEW sample.totals AS SELECT id, amount, count(*) FROM sample.parent GROUP BY id;
		CREATE MATERIALIZED VIEW sample.cached AS SELECT random();
		CREATE TABLE sample.event (id int PRIMARY KEY) PARTITION BY RANGE (id);
		CREATE TABLE sample.event_rest PARTITION OF sample.event DEFAULT; INSERT INTO sample.event VALUES (1);
		CREATE TABLE sample.widened (id int PRIMARY KEY); INSERT INTO sample.widened VALUES (1);
		CREATE VIEW sample.widened_ids AS SELECT id FROM sample.widened;
		CREATE TABLE sample.released (id int PRIMARY KEY); INSERT INTO sample.released VALUES (1);
		CREATE FUNCTION sample.get_definer() RETURNS name LANGUAGE sql SECURITY DEFINER AS 'SELECT current_user';
		CREATE FUNCTION sample.get_version() RETURNS int LANGUAGE sql AS 'SELECT 1';
		CREATE FUNCTION sample.to_text(sample.pair) RETURNS text LANGUAGE sql AS 'SELECT ''cast''';
		CREATE CAST (sample.pair AS text) WITH FUNCTION sample.to_text`,
	"sample--1--2.sql": `
		UPDATE sample.job SET id = id + 10 WHERE id >= 3;
		DO 'BEGIN UPDATE public.tariff SET amount = amount * 100; EXCEPTION WHEN undefined_table THEN END';
		ALTER TABLE sample.parent ADD name text; UPDATE sample.parent SET name = 'n' || id; ALTER TABLE sample.parent DROP old;
		ALTER TABLE sample.parent ADD UNIQUE (name); ALTER TABLE IF EXISTS public.note ADD body text DEFAULT 'empty';
		ALTER TYPE sample.mood ADD VALUE 'extreme';
		CREATE POLICY late ON sample.job USING (id > 10);
		DROP VIEW sample.totals; CREATE VIEW sample.totals AS SELECT count(name) FROM sample.parent;
		CREATE TABLE sample.added (id int PRIMARY KEY REFERENCES sample.job, r float8); INSERT INTO sample.added VALUES (1, random());
		CREATE OR REPLACE FUNCTION sample.get_version() RETURNS int LANGUAGE sql AS 'SELECT 2'`,
	// Only the primary can install version 2.
	"newer.control":   "default_version = '1'",
	"newer--1.sql":    "CREATE FUNCTION kept() RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE FUNCTION changed() RETURNS int RETURN 1",
	"newer--1--2.sql": `SELECT 1 / (session_user <> 'slipstream_store')::int; CREATE OR REPLACE FUNCTION changed() RETURNS int RETURN 2`,
}

// installExtensionFiles returns the server settings that make the files available. Before version 18, only Debian's build has one.
func installExtensionFiles(t *testing.T, files map[string]string) map[string]string {
	t.Helper()
	installation, err := postgres.Find("")
	testsupport.RequireNoError(t, err)
	root, err := os.MkdirTemp("", "extension")
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(root) })
	directory, settings := filepath.Join(root, "extension"), map[string]string{"extension_control_path": "$system:" + root}
	if installation.MajorVersion < 18 {
		version, err := exec.CommandContext(t.Context(), installation.GetProgramPath("postgres"), "--version").Output()
		if testsupport.RequireNoError(t, err); !strings.Contains(string(version), "Debian") {
			t.Skip("this PostgreSQL has neither extension_control_path nor extension_destdir")
		}
		directory = filepath.Join(root, fmt.Sprintf("usr/share/postgresql/%d/extension", installation.MajorVersion))
		settings = map[string]string{"extension_destdir": root}
	}
	testsupport.RequireNoError(t, os.Chmod(root, 0o755))
	testsupport.RequireNoError(t, os.MkdirAll(directory, 0o755))
	for name, content := range files {
		testsupport.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o644))
	}
	return settings
}

// queryOutcome returns the sorted rows of a query that runs as role, or its SQLSTATE.
func queryOutcome(t *testing.T, conn *pgx.Conn, role, sql string) string {
	t.Helper()
	var rows string
	_, err := conn.Exec(t.Context(), "SET ROLE "+role)
	if err == nil {
		err = conn.QueryRow(t.Context(), "SELECT ARRAY(SELECT ROW(q.*)::text FROM ("+sql+") q ORDER BY 1)::text", pgx.QueryExecModeSimpleProtocol).Scan(&rows)
	}
	if err != nil {
		return "SQLSTATE " + pgtest.GetSQLState(err)
	}
	return rows
}

// checkSameOutcomes waits for the replica and its table copies, and then compares each query's rows or SQLSTATE with the primary's.
func checkSameOutcomes(t *testing.T, c *clustertest.Cluster, role string, queries ...string) {
	t.Helper()
	waitForCopies(t, c)
	primary, replica := c.ConnectPrimary(t), connectReplica(t, c)
	for _, sql := range queries {
		if expected, actual := queryOutcome(t, primary, role, sql), queryOutcome(t, replica, role, sql); actual != expected {
			t.Errorf("%s as %s: %s, expected %s; problems: %q", sql, role, actual, expected, c.GetReplicaStatus(t, 0).SchemaProblems)
		}
	}
}

func waitForCopies(t *testing.T, c *clustertest.Cluster) {
	t.Helper()
	c.WaitUntilCaughtUp(t)
	waitForReplica(t, c.ConnectStore(t, 0), "SELECT NOT EXISTS (SELECT FROM slipstream.table_state WHERE state = 'copying' OR reason LIKE '%waiting%')")
	c.WaitUntilCaughtUp(t)
}

func TestExtensionMembersFollowThePrimary(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		settings := installExtensionFiles(t, sampleExtensionFiles)
		c := clustertest.Start(t, clustertest.Options{Source: source, PrimarySettings: settings, StoreSettings: settings, Fixture: `
			CREATE ROLE alice; GRANT alice TO CURRENT_USER; CREATE EXTENSION newer VERSION '2';
			CREATE TABLE tariff (id int PRIMARY KEY, amount bigint); INSERT INTO tariff VALUES (1, 5);
			CREATE TABLE note (id int PRIMARY KEY); INSERT INTO note VALUES (1)`})
		runAndCompare := func(statements ...string) {
			t.Helper()
			for _, statement := range statements {
				c.ExecPrimary(t, statement)
			}
			queries := []string{"TABLE tariff", "TABLE note", "SELECT sample.get_definer()", "SELECT sample.get_version()",
				"SELECT enum_range(NULL::sample.mood)", "SELECT '(1,2)'::sample.pair::text", "TABLE pg_policies",
				"SELECT oid, typname, typarray FROM pg_type WHERE typnamespace::regnamespace::text = 'sample'",
				`SELECT relname, relowner::regrole FROM pg_class WHERE relnamespace::regnamespace::text = 'sample' AND relname !~ '^slipstream_row_'`}
			for name := range strings.FieldsSeq("parent child audit job jobs totals event widened widened_ids renamed released added") {
				queries = append(queries, "TABLE sample."+name)
			}
			checkSameOutcomes(t, c, "NONE", queries...)
			checkSameOutcomes(t, c, "alice", queries...)
		}
		checkSameOutcomes(t, c, "NONE", "SELECT kept()")
		checkRefused(t, connectReplica(t, c), "SELECT changed()", "permission denied")
		runAndCompare("DROP EXTENSION newer; CREATE EXTENSION sample")
		checkSameOutcomes(t, c, "NONE", "TABLE sample.cached")
		runAndCompare(`ALTER TABLE sample.parent DROP CONSTRAINT parent_amount_check; ALTER TYPE sample.mood ADD VALUE 'medium' BEFORE 'high'`,
			`UPDATE sample.parent SET id = 1; INSERT INTO sample.parent VALUES (2, 5000, 0, 'medium'), (3, 1, 0, 'low');
			INSERT INTO sample.child (parent) VALUES (2), (3)`, "DELETE FROM sample.parent WHERE id = 3",
			`DROP POLICY first ON sample.job; ALTER POLICY second ON sample.job USING (id = 3); REVOKE ALL ON sample.parent FROM PUBLIC;
			ALTER VIEW sample.jobs OWNER TO alice; ALTER FUNCTION sample.get_definer OWNER TO alice;
			CREATE OR REPLACE VIEW sample.widened_ids AS SELECT -id AS id FROM sample.widened;
			ALTER TABLE sample.widened ADD extra int; ALTER TABLE sample.widened RENAME TO renamed; INSERT INTO sample.renamed VALUES (2, 2);
			ALTER EXTENSION sample DROP TABLE sample.released; DROP TABLE sample.released`)
		runAndCompare("ALTER EXTENSION sample UPDATE TO '2'; INSERT INTO sample.parent (id, name) VALUES (4, 'four')")
		runAndCompare("UPDATE sample.parent SET mood = 'extreme'; UPDATE note SET body = 'text'")
		checkUndisturbed(t, c)
		if problems := c.GetReplicaStatus(t, 0).SchemaProblems; len(problems) > 0 {
			t.Errorf("problems %q, expected none", problems)
		}

		runAndCompare("ALTER EXTENSION sample DROP CAST (sample.pair AS text); DROP CAST (sample.pair AS text)")
		checkUndisturbed(t, c)

		// A seed runs the scripts again, which create the members that the primary has since changed or dropped.
		replica := c.Replicas[0]
		testsupport.RequireNoError(t, errors.Join(replica.Stop(), os.RemoveAll(replica.DataDirectory), replica.Start()))
		runAndCompare()
		runAndCompare("INSERT INTO sample.parent VALUES (5, 5000); INSERT INTO sample.renamed VALUES (3, 3)")
		runAndCompare("DROP EXTENSION sample")
	})
}

func TestExtensionsCannotWriteToTheStore(t *testing.T) {
	t.Parallel()
	installation, err := postgres.Find("")
	testsupport.RequireNoError(t, err)
	for _, library := range []string{"pg_cron.so", "pg_partman_bgw.so"} {
		if _, err := os.Stat(filepath.Join(installation.BinDirectory, "../lib", library)); err != nil {
			t.Skip("this PostgreSQL lacks " + library)
		}
	}
	c := clustertest.Start(t, clustertest.Options{
		PrimarySettings: map[string]string{"shared_preload_libraries": "pg_cron", "cron.database_name": "freight"},
		StoreSettings:   map[string]string{"shared_preload_libraries": "pg_stat_statements,pg_prewarm"},
		Fixture: `CREATE ROLE alice LOGIN; GRANT alice TO CURRENT_USER;
			CREATE EXTENSION pg_surgery; CREATE SCHEMA partman; CREATE EXTENSION pg_partman SCHEMA partman;
			CREATE TABLE event (id bigint NOT NULL, PRIMARY KEY (id)) PARTITION BY RANGE (id)`})
	c.ExecPrimary(t, `CREATE EXTENSION pg_cron; GRANT USAGE ON SCHEMA cron TO alice; SELECT cron.schedule('0 0 30 2 *', 'SELECT 1');
		SET ROLE alice; SELECT cron.schedule('0 0 30 2 *', 'SELECT 2')`)
	c.ExecPrimary(t, "SELECT partman.create_parent('public.event', 'id', 'native', '10'); INSERT INTO event VALUES (1), (25)")
	waitForCopies(t, c)
	checkRefused(t, connectReplica(t, c), "SELECT heap_force_kill('event_p0', '{\"(0,1)\"}')", "permission denied")
	checkSameOutcomes(t, c, "alice", "TABLE cron.job")
	checkSameOutcomes(t, c, "NONE", "TABLE cron.job", "TABLE event", "TABLE partman.part_config", "SELECT * FROM partman.show_partitions('public.event')")
	checkUndisturbed(t, c)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // A replica that accepts the setting does not exit.
	defer cancel()
	for _, library := range []string{"pg_cron", "pg_partman_bgw"} {
		output, err := exec.CommandContext(ctx, clustertest.BuildExecutable(t), "replica", "--data-dir", t.TempDir(),
			"--primary", c.PrimaryDSN, "--relay", c.Relays[0].ListenAddress, "--listen", "127.0.0.1:0", "--admin-listen", "127.0.0.1:0",
			"--store-setting", "shared_preload_libraries="+library).CombinedOutput()
		if err == nil || !strings.Contains(string(output), "starts the background worker") {
			t.Errorf("a replica with %s returned %v, expected a rejection of its worker:\n%s", library, err, output)
		}
	}
}
