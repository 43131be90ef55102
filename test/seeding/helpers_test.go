package seeding

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/crashpoint"
	"slipstream/internal/notify"
	"slipstream/internal/postgres/pgtest"
)

// accountsSQL creates a table of five ranges, with out-of-line values and with the columns whose sums a copy checks.
// Its free space lies at the start, so updates move rows from the blocks that are copied last to those that are copied first.
const accountsSQL = `
CREATE TABLE accounts (id bigint PRIMARY KEY, balance numeric(12, 2), doubled bigint GENERATED ALWAYS AS (id * 2) STORED, padding text, document text)
	WITH (autovacuum_enabled = off);
ALTER TABLE accounts ALTER document SET STORAGE EXTERNAL;
CREATE INDEX accounts_balance ON accounts (balance);
INSERT INTO accounts (id, balance, padding, document)
SELECT i, i % 100, repeat('p', 1000), CASE WHEN i % 20 = 0 THEN repeat(md5(i::text), 80) END FROM generate_series(1, 6000) i;
DELETE FROM accounts WHERE id < 600 AND id % 2 = 1;`

// otherTablesSQL creates a table of two ranges with a composite key, and a keyless one with duplicates.
const otherTablesSQL = `
CREATE TYPE region AS ENUM ('north', 'south');
CREATE TABLE offices (region region, name varchar(20), padding text, PRIMARY KEY (name, region));
INSERT INTO offices SELECT (enum_range(NULL::region))[1 + i % 2], 'it''s "\' || i / 2, repeat('p', 1000) FROM generate_series(1, 1800) i;
CREATE TABLE visits (kind int); ALTER TABLE visits REPLICA IDENTITY FULL;
INSERT INTO visits SELECT i % 3 FROM generate_series(1, 300) i;`

// writeAccountsSQL takes a number that no other call has. It keeps the out-of-line values of the rows whose keys it changes.
const writeAccountsSQL = `
UPDATE accounts SET balance = balance + 1 WHERE id %% 997 = %[1]d %% 997;
UPDATE accounts SET id = -id WHERE id IN (6000 - 10 * %[1]d, 10 * %[1]d, 3000 + 10 * %[1]d);
DELETE FROM accounts WHERE id IN (2 + 4 * %[1]d, 5999 - 2 * %[1]d);
INSERT INTO accounts (id, balance) VALUES (100000 + %[1]d, 0.5);`

const writeOtherTablesSQL = `
UPDATE offices SET name = 'moved ' || %[1]d WHERE name = 'it''s "\' || 800 - %[1]d;
UPDATE offices SET padding = left(padding, 900) WHERE name = 'it''s "\' || %[1]d;
INSERT INTO visits VALUES (%[1]d %% 3), (1); DELETE FROM visits WHERE ctid = (SELECT min(ctid) FROM visits);`

// testCluster has replicas that copy one range from each snapshot.
type testCluster struct {
	*clustertest.Cluster
	t *testing.T
}

func startCluster(t *testing.T, options clustertest.Options) testCluster {
	options.ReplicaArguments = append(options.ReplicaArguments, "--copy-snapshot-age=1ms", "--copy-range-bytes=1600KiB")
	return testCluster{clustertest.Start(t, options), t}
}

func (c testCluster) require(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// startWriter repeats the statements of format until the returned function is called.
func (c testCluster) startWriter(format string) (stop func()) {
	conn := c.ConnectPrimary(c.t)
	pgtest.Exec(c.t, conn, "VACUUM accounts")
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		for round := 1; notify.Sleep(ctx, 200*time.Millisecond); round++ {
			if _, err := conn.Exec(context.Background(), fmt.Sprintf(format, round)); err != nil {
				c.t.Errorf("round %d of the writer: %v", round, err)
				return
			}
		}
	})
	stop = func() { cancel(); running.Wait() }
	c.t.Cleanup(stop)
	return stop
}

// emptyReplica stops a replica, and deletes its data and its log.
func (c testCluster) emptyReplica(node *cluster.Node) {
	c.t.Helper()
	c.require(node.Stop())
	c.require(os.RemoveAll(node.DataDirectory))
	c.require(os.Truncate(node.LogPath(), 0))
}

func (c testCluster) startWithCrashPoint(node *cluster.Node, point crashpoint.Point) {
	c.t.Helper()
	environment := node.Environment
	node.Environment = append(slices.Clone(environment), "SLIPSTREAM_CRASH_POINT="+string(point))
	c.require(node.Start())
	node.Environment = environment
}

// waitForCrash also kills the store, which loses its buffers.
func (c testCluster) waitForCrash(node *cluster.Node, point crashpoint.Point) {
	c.t.Helper()
	pgtest.WaitUntil(c.t, "the replica has reached the crash point "+string(point), func() bool { return !node.IsRunning() })
	c.require(node.KillStore())
}

func (c testCluster) runUntilCrash(node *cluster.Node, points ...crashpoint.Point) {
	c.t.Helper()
	for _, point := range points {
		c.startWithCrashPoint(node, point)
		c.waitForCrash(node, point)
	}
}

// countLogLines returns the number of the node's log lines that contain all of texts.
func (c testCluster) countLogLines(node *cluster.Node, texts ...string) (count int) {
	c.t.Helper()
	content, err := os.ReadFile(node.LogPath())
	c.require(err)
	for line := range strings.Lines(string(content)) {
		if !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(line, text) }) {
			count++
		}
	}
	return count
}

func (c testCluster) expectLogLines(node *cluster.Node, expectedCount int, texts ...string) {
	c.t.Helper()
	if count := c.countLogLines(node, texts...); count != expectedCount {
		c.t.Errorf("%s has logged %d lines with %q, expected %d", node.Name, count, texts, expectedCount)
	}
}

func (c testCluster) expectAnyLogLine(node *cluster.Node, texts ...string) {
	c.t.Helper()
	if c.countLogLines(node, texts...) == 0 {
		c.t.Errorf("%s has logged no line with %q", node.Name, texts)
	}
}

// expectIntactAccounts checks the heap, the TOAST table and both indexes with amcheck.
func (c testCluster) expectIntactAccounts(replicaIndex int) {
	t := c.t
	t.Helper()
	store := c.ConnectStore(t, replicaIndex)
	pgtest.Exec(t, store, `SET default_transaction_read_only = off`)
	pgtest.Exec(t, store, `BEGIN; CREATE EXTENSION amcheck`)
	if count := pgtest.QueryValue[int](t, store, "SELECT count(*) FROM verify_heapam('public.accounts', check_toast => true)"); count != 0 {
		t.Errorf("amcheck reports %d damaged rows", count)
	}
	if count := pgtest.QueryValue[int](t, store, "SELECT count(bt_index_check(indexrelid, true)) FROM pg_index WHERE indrelid = 'public.accounts'::regclass"); count != 2 {
		t.Errorf("table accounts has %d indexes, expected 2", count)
	}
	pgtest.Exec(t, store, "ROLLBACK")
}

// The messages by which the tests count repeated work.
const (
	seedStartMessage    = "msg=seeding "
	tableRestartMessage = "the copy of a table starts again"
	tableCopyMessage    = "copying tables"
	resumptionMessage   = "resuming the copy of a table"
	repairMessage       = "updated the rows of an earlier snapshot"
)
