package clients

import (
	"os/exec"
	"strconv"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// TestWritesThroughRouter runs applications that know one address. Each checks that its reads have its writes and come from a replica.
func TestWritesThroughRouter(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Fixture: fixture + "; GRANT ALL ON SCHEMA public TO app; GRANT ALL ON note TO app",
		RouterCount: 1, RoutesWrites: true})
	router := parseEndpoint(t, cluster.Routers[0].DSN())
	e := &environment{cluster: cluster, primary: router, replica: router}
	for name, test := range map[string]func(*testing.T, *environment){
		"pgbench": testPgbenchWrites, "pgx": testPgxWrites, "django": testDjango,
		"psycopg":       func(t *testing.T, e *environment) { e.runPython(t, "testdata/psycopg_writer.py") },
		"node_postgres": func(t *testing.T, e *environment) { e.runNode(t, "testdata/node_writer.js") },
		"jdbc":          func(t *testing.T, e *environment) { e.runJava(t, "testdata/JdbcWriter.java") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, e)
		})
	}
}

func testPgbenchWrites(t *testing.T, e *environment) {
	url := e.replica.getURL()
	e.runPostgresProgram(t, "pgbench", "--initialize", "--quiet", url)
	for _, mode := range []string{"simple", "extended", "prepared"} {
		expectSubstrings(t, e.runPostgresProgram(t, "pgbench", "--no-vacuum", "--protocol="+mode, "--client=4", "--transactions=50", url), "processed: 200/200")
	}
	e.cluster.WaitUntilCaughtUp(t)
	if !pgtest.QueryValue[bool](t, clustertest.Connect(t, url),
		"SELECT (current_setting('slipstream_gateway.is_routed', true) IS NOT NULL) AND count(*) = 600 AND sum(delta) = (SELECT sum(abalance) FROM pgbench_accounts) FROM pgbench_history") {
		t.Error("a replica does not have each of pgbench's transactions once")
	}
}

func testPgxWrites(t *testing.T, e *environment) {
	for _, mode := range []string{"cache_statement", "cache_describe", "describe_exec", "exec", "simple_protocol"} {
		conn, ctx := clustertest.Connect(t, e.replica.getURL()+"&target_session_attrs=read-write&default_query_exec_mode="+mode), t.Context()
		const insert, count = "INSERT INTO note VALUES ($1, $2)", "SELECT count(*), (current_setting('slipstream_gateway.is_routed', true) IS NOT NULL) FROM note WHERE client = $1"
		for number := 0; number < 20; number += 4 {
			_, err := conn.Exec(ctx, insert, mode, number)
			testsupport.RequireNoError(t, err)
			testsupport.RequireNoError(t, pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
				batch := &pgx.Batch{}
				batch.Queue(insert, mode, number+1)
				batch.Queue(count, mode)
				batch.Queue(insert, mode, number+2)
				return tx.SendBatch(ctx, batch).Close()
			}))
			_, err = conn.CopyFrom(ctx, pgx.Identifier{"note"}, []string{"client", "number"}, pgx.CopyFromRows([][]any{{mode, number + 3}}))
			testsupport.RequireNoError(t, err)
			var rowCount int
			var isOnReplica bool
			if testsupport.RequireNoError(t, conn.QueryRow(ctx, count, mode).Scan(&rowCount, &isOnReplica)); rowCount != number+4 || !isOnReplica {
				t.Fatalf("%s: got %d rows, expected %d; on a replica: %t", mode, rowCount, number+4, isOnReplica)
			}
		}
	}
}

func testDjango(t *testing.T, e *environment) {
	const python = "/usr/bin/python3"
	if err := exec.Command(python, "-c", "import django, psycopg2").Run(); err != nil {
		t.Skipf("%s cannot import django and psycopg2 (install python3-django and python3-psycopg2): %v", python, err)
	}
	e.runDriverScript(t, []string{"PYTHONPATH=../schema/testdata", "DJANGO_SETTINGS_MODULE=django_settings", "PGHOST=" + e.replica.host,
		"PGPORT=" + strconv.Itoa(int(e.replica.port)), "PGUSER=app", "PGPASSWORD=secret", "PGDATABASE=" + e.replica.database},
		python, "-B", "testdata/django_writer.py")
}
