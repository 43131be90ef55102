// Package clients runs real PostgreSQL clients against a replica of a cluster of real processes.
package clients

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/testsupport"
)

const fixture = `
	CREATE ROLE app LOGIN PASSWORD 'secret';
	CREATE TABLE item (id int PRIMARY KEY, name text NOT NULL, price numeric);
	CREATE INDEX item_name ON item (name);
	INSERT INTO item SELECT id, 'item ' || id, id / 4.0 FROM generate_series(1, 1000) id;
	CREATE TABLE note (client text, number int, PRIMARY KEY (client, number));
	CREATE VIEW cheap_item AS SELECT * FROM item WHERE price < 1;
	CREATE TYPE mood AS ENUM ('sad', 'glad');
	CREATE TYPE review AS (stars int, moods mood[]);
	CREATE SCHEMA scratch;
	CREATE UNLOGGED TABLE scratch.unreplicated AS SELECT 1 AS value;
	GRANT USAGE ON SCHEMA scratch TO app;
	GRANT SELECT, INSERT ON item, note, cheap_item, scratch.unreplicated TO app;
	ALTER ROLE app SET slipstream.wait_timeout = '1min'`

// environment is a cluster as role app sees it.
type environment struct {
	cluster          *clustertest.Cluster
	primary, replica endpoint
}

type endpoint struct {
	host     string
	port     uint16
	database string
}

func (e endpoint) getURL() string {
	return fmt.Sprintf("postgres://app:secret@%s:%d/%s?sslmode=disable", e.host, e.port, e.database)
}

func parseEndpoint(t testing.TB, dsn string) endpoint {
	config, err := pgconn.ParseConfig(dsn)
	if err != nil {
		t.Fatal(err)
	}
	return endpoint{config.Host, config.Port, config.Database}
}

func TestClients(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Fixture: fixture})
	testAllClients(t, cluster, cluster.Replicas[0].DSN())
}

func TestClientsThroughRouter(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Fixture: fixture, ReplicaCount: 2, RouterCount: 1})
	testAllClients(t, cluster, cluster.Routers[0].DSN())
}

func testAllClients(t *testing.T, cluster *clustertest.Cluster, dsn string) {
	e := &environment{cluster: cluster, primary: parseEndpoint(t, cluster.PrimaryDSN), replica: parseEndpoint(t, dsn)}
	for name, test := range map[string]func(*testing.T, *environment){
		"psql": testPsql, "pg_dump": testPgDump, "pgbench": testPgbench, "pgx": testPgx, "lib_pq": testLibPQ,
		"node_postgres": testNodePostgres, "jdbc": testJDBC, "psycopg": testPsycopg, "pgbouncer": testPgBouncer,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, e)
		})
	}
}

func (e *environment) runPostgresProgram(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	return testsupport.RunProgram(t, exec.CommandContext(t.Context(), e.cluster.Installation.GetProgramPath(name), arguments...))
}

func expectSubstrings(t *testing.T, output string, expected ...string) {
	t.Helper()
	for _, substring := range expected {
		if !strings.Contains(output, substring) {
			t.Errorf("the output lacks %q:\n%.3000s", substring, output)
		}
	}
}

// runDriverScript runs a script of testdata, which checks its own results and then prints "ok".
func (e *environment) runDriverScript(t *testing.T, variables []string, program string, arguments ...string) {
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Env = append(os.Environ(), append(variables, "PRIMARY_URL="+e.primary.getURL(), "REPLICA_URL="+e.replica.getURL())...)
	if output := testsupport.RunProgram(t, command); output != "ok\n" {
		t.Errorf("got output %q", output)
	}
}

func testPsycopg(t *testing.T, e *environment) { e.runPython(t, "testdata/psycopg_client.py") }

func (e *environment) runPython(t *testing.T, script string) {
	for _, python := range []string{"python3", "/usr/bin/python3"} {
		if exec.Command(python, "-c", "import psycopg").Run() == nil {
			e.runDriverScript(t, nil, python, script)
			return
		}
	}
	t.Skip("psycopg 3 is not installed (Debian package python3-psycopg)")
}

func testNodePostgres(t *testing.T, e *environment) { e.runNode(t, "testdata/node_client.js") }

func (e *environment) runNode(t *testing.T, script string) {
	globalModules, _ := exec.Command("npm", "root", "--global").Output()
	variables := []string{"NODE_PATH=" + strings.Join([]string{os.Getenv("NODE_PATH"), strings.TrimSpace(string(globalModules)), "/usr/share/nodejs"}, ":")}
	probe := exec.Command("node", "-e", "require('pg')")
	if probe.Env = append(os.Environ(), variables...); probe.Run() != nil {
		t.Skip("node-postgres is not installed (npm install --global pg, or Debian package node-pg)")
	}
	e.runDriverScript(t, variables, "node", script)
}

func testJDBC(t *testing.T, e *environment) { e.runJava(t, "testdata/JdbcClient.java") }

func (e *environment) runJava(t *testing.T, source string) {
	const driver = "/usr/share/java/postgresql.jar"
	_, compilerErr := exec.LookPath("javac")
	if _, driverErr := os.Stat(driver); driverErr != nil || compilerErr != nil {
		t.Skip("a JDK or the JDBC driver is not installed (Debian packages default-jdk-headless and libpostgresql-jdbc-java)")
	}
	e.runDriverScript(t, nil, "java", "-cp", driver, source)
}
