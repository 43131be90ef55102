package access

import (
	"errors"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/testsupport"
)

// pollTimeout bounds the wait for a change that relays find by polling.
const pollTimeout = time.Minute

// testCluster has one replica. The password of each role that a test creates is "secret".
type testCluster struct {
	*clustertest.Cluster
	t *testing.T
	// replicaDSN demands everything that the primary has committed.
	replicaDSN string
}

func startCluster(t *testing.T, options clustertest.Options) *testCluster {
	c := clustertest.Start(t, options)
	return &testCluster{c, t, c.Replicas[0].DSN() + "&slipstream.max_staleness=0&slipstream.wait_timeout=1min"}
}

// formatLogin returns the suffix of a DSN that selects a role, with pairs of connection parameters and values.
func formatLogin(role string, parameters ...string) string {
	suffix := "&user=" + escapeValue(role) + "&password=secret"
	for index := 0; index < len(parameters); index += 2 {
		suffix += "&" + parameters[index] + "=" + escapeValue(parameters[index+1])
	}
	return suffix
}

func escapeValue(value string) string { return strings.ReplaceAll(url.QueryEscape(value), "+", "%20") }

func formatError(err error) string {
	if serverError, ok := errors.AsType[*pgconn.PgError](err); ok {
		return serverError.Code + " " + serverError.Message
	}
	return err.Error()
}

// querySession returns the values of all rows, separated by "|", or the SQLSTATE and message of the error.
func (c *testCluster) querySession(conn *pgconn.PgConn, sql string) string {
	results, err := conn.Exec(c.t.Context(), sql).ReadAll()
	if err != nil {
		return formatError(err)
	}
	var values []string
	for _, result := range results {
		for _, row := range result.Rows {
			for _, value := range row {
				values = append(values, string(value))
			}
		}
	}
	return strings.Join(values, "|")
}

// query is querySession on a new connection.
func (c *testCluster) query(dsn, sql string) string {
	conn, err := pgconn.Connect(c.t.Context(), dsn)
	if err != nil {
		return formatError(err)
	}
	defer conn.Close(c.t.Context())
	return c.querySession(conn, sql)
}

// matchResult treats an expected value that ends with "..." as a prefix.
func matchResult(actual, expected string) bool {
	prefix, isPrefix := strings.CutSuffix(expected, "...")
	return actual == expected || isPrefix && strings.HasPrefix(actual, prefix)
}

func (c *testCluster) waitForResult(description, expected string, getResult func() string) {
	c.t.Helper()
	for deadline := time.Now().Add(pollTimeout); ; time.Sleep(50 * time.Millisecond) {
		if actual := getResult(); matchResult(actual, expected) {
			return
		} else if time.Now().After(deadline) {
			c.t.Fatalf("%s: got %q, expected %q", description, actual, expected)
		}
	}
}

func (c *testCluster) waitForReplica(login, sql, expected string) {
	c.t.Helper()
	c.waitForResult("replica: "+login+": "+sql, expected, func() string { return c.query(c.replicaDSN+login, sql) })
}

func (c *testCluster) waitForBoth(login, sql, expected string) {
	c.t.Helper()
	c.waitForResult("primary: "+login+": "+sql, expected, func() string { return c.query(c.PrimaryDSN+login, sql) })
	c.waitForReplica(login, sql, expected)
}

func (c *testCluster) checkReplica(login, sql, expected string) {
	c.t.Helper()
	if actual := c.query(c.replicaDSN+login, sql); !matchResult(actual, expected) {
		c.t.Errorf("replica: %s: %s: got %q, expected %q", login, sql, actual, expected)
	}
}

// checkBoth expects a result of the primary, and exactly the same one of the replica.
func (c *testCluster) checkBoth(login, sql, expected string) {
	c.t.Helper()
	actual := c.query(c.PrimaryDSN+login, sql)
	if !matchResult(actual, expected) {
		c.t.Errorf("primary: %s: %s: got %q, expected %q", login, sql, actual, expected)
	}
	c.checkReplica(login, sql, actual)
}

// exec runs each statement on the primary in its own transaction.
func (c *testCluster) exec(statements ...string) {
	c.t.Helper()
	for _, sql := range statements {
		c.ExecPrimary(c.t, sql)
	}
}

// reload runs the statements, reloads the primary's configuration, and waits until the replica has followed.
func (c *testCluster) reload(statements ...string) {
	c.t.Helper()
	marker := c.query(c.PrimaryDSN, "SELECT current_setting('geqo_generations')::int + 1")
	c.exec(append(statements, "ALTER SYSTEM SET geqo_generations = "+marker, "SELECT pg_reload_conf()")...)
	c.waitForBoth("", "SHOW geqo_generations", marker)
	// The store loads the settings before it commits the transaction that has the login rules.
	c.waitForReplica("", "SET slipstream.max_staleness = 0; SELECT 1", "1")
}

func (c *testCluster) restartReplica() {
	c.t.Helper()
	testsupport.RequireNoError(c.t, c.Replicas[0].Restart())
	c.AwaitReady(c.t)
}

func (c *testCluster) checkSeedCount(expected uint64) {
	c.t.Helper()
	if status := c.GetReplicaStatus(c.t, 0); status.SeedCount != expected {
		c.t.Errorf("the replica has seeded %d times, expected %d: %s", status.SeedCount, expected, status.SeedReason)
	}
}
