// Package capture tests clusters whose primary's users alter or restore the objects of set-up.
package capture

import (
	"context"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

const (
	ledgerFixture = `CREATE TABLE total (id int PRIMARY KEY, amount int); INSERT INTO total VALUES (1, 0);
		CREATE TABLE entry (id serial PRIMARY KEY, amount int)`
	// transferSQL keeps the total equal to the sum of the entries.
	transferSQL  = "INSERT INTO entry (amount) VALUES (1); UPDATE total SET amount = amount + 1;"
	invariantSQL = "SELECT (SELECT amount FROM total) - (SELECT coalesce(sum(amount), 0) FROM entry)"
	rowsSQL      = "SELECT concat(ARRAY(SELECT total FROM total), ARRAY(SELECT entry FROM entry ORDER BY id))"
)

// queryReplica runs sql in a new session with the given slipstream.max_staleness.
func queryReplica(t *testing.T, c *clustertest.Cluster, maxStaleness, sql string) (result string, err error) {
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()
	conn, err := pgx.Connect(ctx, c.Replicas[0].DSN())
	if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	if _, err = conn.Exec(ctx, "SET slipstream.wait_timeout = '300ms'; SET slipstream.max_staleness = '"+maxStaleness+"'"); err == nil {
		err = conn.QueryRow(ctx, "SELECT ("+sql+")::text").Scan(&result)
	}
	return result, err
}

// checkRecovery waits for the first fresh answer, which must be the primary's. Until then it calls onRefusal, if that is set.
func checkRecovery(t *testing.T, c *clustertest.Cluster, label string, onRefusal func()) {
	t.Helper()
	var actual string
	pgtest.WaitUntil(t, "the replica is fresh after "+label, func() bool {
		var err error
		if actual, err = queryReplica(t, c, "0", rowsSQL); err != nil && onRefusal != nil {
			onRefusal()
		}
		return err == nil
	})
	primary := c.ConnectPrimary(t)
	defer primary.Close(t.Context())
	if expected := pgtest.QueryValue[string](t, primary, rowsSQL); actual != expected {
		t.Fatalf("after %s the replica serves %s as fresh, expected %s", label, actual, expected)
	}
}

// checkSeeds expects the replica to have seeded seedCount times, the last time for a reason that contains reason.
func checkSeeds(t *testing.T, c *clustertest.Cluster, label string, seedCount int, reason string) {
	t.Helper()
	if status := c.GetReplicaStatus(t, 0); int(status.SeedCount) != seedCount || !strings.Contains(status.SeedReason, reason) {
		t.Fatalf("after %s the replica has seeded %d times (%s), expected %d (%s)", label, status.SeedCount, status.SeedReason, seedCount, reason)
	}
}

func waitForRelayReason(t *testing.T, c *clustertest.Cluster, reason string) {
	t.Helper()
	pgtest.WaitUntil(t, "the relay's status says "+reason, func() bool { return strings.Contains(c.GetRelayStatus(t, 0).Reason, reason) })
}
