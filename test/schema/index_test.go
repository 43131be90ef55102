package schema

import (
	"fmt"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestSeedLeavesOutAnIndexThatTheStoreCannotBuild(t *testing.T) {
	t.Parallel()
	primary := pgtest.StartPrimary(t, nil)
	conn := primary.Open(t)
	// The row bypasses the primary's index, so only a new build evaluates the expression for it.
	pgtest.Exec(t, conn, "CREATE TABLE t (id int PRIMARY KEY); CREATE INDEX reciprocal ON t ((1 / id))")
	const setReady = "UPDATE pg_index SET indisready = %t WHERE indexrelid = 'reciprocal'::regclass;"
	pgtest.Exec(t, conn, fmt.Sprintf(setReady+"INSERT INTO t VALUES (0);"+setReady, false, true))
	c := clustertest.Start(t, clustertest.Options{PrimaryDSN: primary.TCPDSN()})
	c.CompareTables(t)
	pgtest.WaitUntil(t, "status names the reason", func() bool { return strings.Contains(fmt.Sprint(c.GetReplicaStatus(t, 0)), "division by zero") })
}
