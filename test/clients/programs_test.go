package clients

import (
	"fmt"
	"path/filepath"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func testPsql(t *testing.T, e *environment) {
	script := testsupport.WriteFile(t, "script.sql", `
		\d
		\d+ item
		\di
		\dn
		\du
		\l
		\copy (SELECT name FROM item WHERE id = 7) TO pstdout
		\copy item (id, name) TO pstdout csv
		\set FETCH_COUNT 100
		SELECT 'fetched ' || id FROM item ORDER BY id;
		\set ON_ERROR_STOP off
		\set ON_ERROR_ROLLBACK on
		\set VERBOSITY sqlstate
		BEGIN;
		SET LOCAL slipstream.max_staleness = '1min';
		DELETE FROM item;
		SELECT 'after the error: ' || count(*) FROM cheap_item;
		COMMIT;
	`)
	// A multi-host string with target_session_attrs passes over the primary.
	dsn := fmt.Sprintf("host=%s,%s port=%d,%d dbname=%s user=app password=secret target_session_attrs=standby",
		e.primary.host, e.replica.host, e.primary.port, e.replica.port, e.replica.database)
	expectSubstrings(t, e.runPostgresProgram(t, "psql", "-X", "-v", "ON_ERROR_STOP=on", "-f", script, dsn),
		"cheap_item", "numeric", "item_name", "item 7\n", "1000,item 1000\n", "fetched 1000", "25006", "after the error: 3")
}

func testPgDump(t *testing.T, e *environment) {
	for name, jobCount := range map[string]string{"serial": "1", "parallel": "3"} {
		directory := filepath.Join(t.TempDir(), name)
		e.runPostgresProgram(t, "pg_dump", "--exclude-schema=slipstream", "--exclude-schema=scratch", "--format=directory", "--jobs="+jobCount, "--file="+directory, e.replica.getURL())
		server := pgtest.Start(t, nil)
		restored := server.Open(t)
		pgtest.Exec(t, restored, "CREATE ROLE app")
		e.runPostgresProgram(t, "pg_restore", "--exit-on-error", "--no-owner", "--dbname="+server.TCPDSN(), directory)
		const digestSQL = "SELECT md5(string_agg(item::text, ',' ORDER BY id)) || (SELECT count(*) FROM cheap_item) FROM item"
		if actual, expected := pgtest.QueryValue[string](t, restored, digestSQL), pgtest.QueryValue[string](t, e.cluster.ConnectPrimary(t), digestSQL); actual != expected {
			t.Errorf("%s dump: the restored digest is %s, the primary's %s", name, actual, expected)
		}
	}
}

func testPgbench(t *testing.T, e *environment) {
	// The division fails if a query returns a wrong row.
	const read = "\\set id random(1, 1000)\nSELECT 1 / (name = 'item ' || id)::int AS found FROM item WHERE id = :id"
	for _, mode := range []string{"simple", "extended", "prepared"} {
		scripts := []string{read + " \\gset\n", "BEGIN;\n" + read + " \\gset\nEND;\n"}
		if mode != "simple" {
			scripts = append(scripts, "\\startpipeline\n"+read+";\n"+read+";\n\\endpipeline\n")
		}
		arguments := []string{"--no-vacuum", "--protocol=" + mode, "--client=4", "--transactions=100"}
		for _, script := range scripts {
			arguments = append(arguments, "--file="+testsupport.WriteFile(t, "script.sql", script))
		}
		expectSubstrings(t, e.runPostgresProgram(t, "pgbench", append(arguments, e.replica.getURL())...), "processed: 400/400")
	}
}

func startPgBouncer(t *testing.T, replica endpoint) endpoint {
	port := pgtest.StartPgBouncer(t, fmt.Sprintf("host=%s port=%d user=app password=secret", replica.host, replica.port))
	return endpoint{"127.0.0.1", uint16(port), replica.database}
}

func testPgBouncer(t *testing.T, e *environment) {
	url := startPgBouncer(t, e.replica).getURL() + "&default_query_exec_mode=exec"
	demanding, other := clustertest.Connect(t, url), clustertest.Connect(t, url)
	primary := clustertest.Connect(t, e.primary.getURL())
	for number := range 10 {
		readOwnWrite(t, primary, demanding, "pgbouncer", number)
		expectRefusal(t, demanding)
		if settings := pgtest.QueryValue[string](t, other,
			"SELECT current_setting('slipstream.min_lsn') || ' ' || current_setting('slipstream.wait_timeout') FROM item LIMIT 1"); settings != "0/0 1min" {
			t.Fatalf("another client of the pool has the settings %q", settings)
		}
	}
}
