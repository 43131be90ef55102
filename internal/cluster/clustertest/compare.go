package clustertest

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/cluster"
	"slipstream/internal/lab/checksum"
)

const maxReportedRows = 10

// WaitUntilCaughtUp waits until every running replica shows all that the primary has committed so far.
func (c *Cluster) WaitUntilCaughtUp(t testing.TB) {
	t.Helper()
	c.readFromReplicas(t, "reaches the primary's position", func(ctx context.Context, _ *cluster.Node, conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, "SELECT slipstream.position(), NULL::regclass") // The type makes it wait for deferred schema changes too.
		return err
	})
}

// CompareTables waits until every running replica has caught up, and fails the test unless each of
// the primary's logged tables has the same rows there. It waits for a table that is being copied.
// Nothing may commit meanwhile. excludedTables are names such as "public.item".
func (c *Cluster) CompareTables(t testing.TB, excludedTables ...string) {
	t.Helper()
	primary, err := checksum.Connect(t.Context(), c.PrimaryDSN)
	if err != nil {
		t.Fatal(err)
	}
	defer primary.Close(context.Background())
	tables, err := checksum.ListTables(t.Context(), primary)
	if err != nil {
		t.Fatal(err)
	}
	tables = slices.DeleteFunc(tables, func(table string) bool { return slices.Contains(excludedTables, table) })
	expected := map[string]checksum.Checksum{}
	for _, table := range tables {
		if expected[table], err = checksum.Compute(t.Context(), primary, table); err != nil {
			t.Fatal(err)
		}
	}

	var mismatches []string
	c.readFromReplicas(t, "serves every table at the primary's position", func(ctx context.Context, node *cluster.Node, conn *pgx.Conn) error {
		for _, table := range tables {
			actual, err := checksum.Compute(ctx, conn, table)
			if err != nil {
				return err
			}
			if actual != expected[table] {
				differences, err := checksum.FindDifferences(ctx, primary, conn, table, maxReportedRows)
				if err != nil {
					differences = []string{err.Error()}
				}
				mismatches = append(mismatches, fmt.Sprintf("%s differs on %s (%d rows, the primary has %d):\n  %s",
					table, node.Name, actual.RowCount, expected[table].RowCount, strings.Join(differences, "\n  ")))
			}
		}
		return nil
	})
	if len(mismatches) > 0 {
		t.Fatal(strings.Join(mismatches, "\n"))
	}
}

// readFromReplicas calls read for each running replica until it succeeds, on a connection that
// demands the primary's present position.
func (c *Cluster) readFromReplicas(t testing.TB, description string, read func(context.Context, *cluster.Node, *pgx.Conn) error) {
	t.Helper()
	primary := c.ConnectPrimary(t)
	defer primary.Close(context.Background())
	var position string
	if err := primary.QueryRow(t.Context(), "SELECT pg_current_wal_insert_lsn()::text").Scan(&position); err != nil {
		t.Fatal(err)
	}
	for _, node := range c.Replicas {
		if !node.IsRunning() {
			continue
		}
		retryUntilSuccess(t, node, description, func(ctx context.Context) error {
			conn, err := checksum.Connect(ctx, node.DSN())
			if err != nil {
				return err
			}
			defer conn.Close(ctx)
			if _, err := conn.Exec(ctx, "SET slipstream.max_staleness = 'off'; SET slipstream.min_lsn = '"+position+"'"); err != nil {
				return err
			}
			return read(ctx, node, conn)
		})
	}
}
