// Package apply tests replication end to end, on real processes and on both sources. The oracle is
// the primary's table contents.
package apply

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/admin"
	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/crashpoint"
	"slipstream/internal/lab/checksum"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

const (
	// commonFixture is created in the schema of every case.
	commonFixture = `
		CREATE TABLE padding (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY);
		CREATE TABLE items (id int PRIMARY KEY, body text);
		ALTER TABLE items ALTER body SET STORAGE EXTERNAL;`

	// pad adds more changes than a relay withholds, so everything before it reaches the replica.
	pad = "INSERT INTO padding SELECT FROM generate_series(1, 9000);"
)

// testCase is a script with its own schema in a cluster that other cases share.
type testCase struct {
	// name is also the name of the schema.
	name    string
	fixture string
	run     func(*scenario)
}

// scenario is a running testCase.
type scenario struct {
	*testing.T
	cluster *clustertest.Cluster
	schema  string
	// conn is the primary's connection for statements in autocommit mode.
	conn *pgx.Conn
	// seedCount is how many seeds the replica's present process is expected to have started.
	seedCount     uint64
	mayCopyTables bool
	// otherTables are the tables that belong to other cases or are not replicated.
	otherTables []string
}

// runCases runs the cases in order, in one cluster per source. After each, the replica must equal
// the primary without having seeded, copied a table or used its watchdog: those would hide a defect.
func runCases(t *testing.T, options clustertest.Options, cases []testCase) {
	t.Parallel()
	for _, test := range cases {
		options.Fixture += fmt.Sprintf("; CREATE SCHEMA %s; SET search_path = %[1]s, public; %s %s", test.name, commonFixture, test.fixture)
	}
	options.ReplicaArguments = append(options.ReplicaArguments, "--workers-per-transaction=3", "--parallel-rows=4000", "--parallel-batch-rows=1")
	options.ConfigureNode = func(config *cluster.NodeConfig) {
		if config.Role == cluster.RoleRelay {
			config.PrimaryDSN += "&logical_decoding_work_mem=64kB"
		}
	}
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		options := options
		options.Source = source
		shared := clustertest.Start(t, options)
		for _, test := range cases {
			t.Run(test.name, func(t *testing.T) {
				s := newScenario(t, shared, test.name)
				before, copyCount := s.getStatus(), s.countTableCopies()
				s.seedCount = before.SeedCount
				test.run(s)
				s.compareTables()
				after := s.getStatus()
				if after.SeedCount != s.seedCount || s.countTableCopies() != copyCount && !s.mayCopyTables {
					t.Errorf("the replica has seeded %d times (%s), expected %d, and copied tables %d times",
						after.SeedCount, after.SeedReason, s.seedCount, s.countTableCopies()-copyCount)
				}
				if after.WatchdogResolutions != 0 {
					t.Errorf("watchdog_resolutions is %d: %s", after.WatchdogResolutions, strings.Join(after.StallGraph, "\n"))
				}
			})
		}
	})
}

func newScenario(t *testing.T, shared *clustertest.Cluster, schema string) *scenario {
	s := &scenario{T: t, cluster: shared, schema: schema}
	s.conn = s.connectPrimary()
	tables, err := checksum.ListTables(t.Context(), s.conn)
	s.requireNoError(err)
	s.otherTables = slices.DeleteFunc(tables, func(table string) bool { return strings.HasPrefix(table, schema+".") })
	return s
}

func (s *scenario) requireNoError(err error) {
	s.Helper()
	testsupport.RequireNoError(s.T, err)
}

func (s *scenario) connect(dsn string) *pgx.Conn {
	s.Helper()
	conn := clustertest.Connect(s.T, dsn)
	pgtest.Exec(s.T, conn, fmt.Sprintf("SET search_path = %s, public", s.schema))
	return conn
}

func (s *scenario) connectPrimary() *pgx.Conn { return s.connect(s.cluster.PrimaryDSN) }

// connectReplica returns a connection that accepts any prefix, however slow the machine is.
func (s *scenario) connectReplica() *pgx.Conn {
	return s.connect(s.cluster.Replicas[0].DSN() + "&options=-cslipstream.max_staleness%3Doff")
}

// exec runs each script as its own transaction.
func (s *scenario) exec(scripts ...string) {
	s.Helper()
	for _, script := range scripts {
		pgtest.Exec(s.T, s.conn, script)
	}
}

// begin starts a transaction with script on a new connection, and returns a function that continues it.
func (s *scenario) begin(script string) func(string) {
	s.Helper()
	conn := s.connectPrimary()
	pgtest.Exec(s.T, conn, "BEGIN;"+script)
	return func(script string) {
		s.Helper()
		pgtest.Exec(s.T, conn, script)
	}
}

// compareTables checks that the replica shows exactly what is committed.
func (s *scenario) compareTables() {
	s.Helper()
	s.cluster.CompareTables(s.T, s.otherTables...)
}

func (s *scenario) getStatus() admin.ReplicaStatus { return s.cluster.GetReplicaStatus(s.T, 0) }

func (s *scenario) countTableCopies() int { return s.countLogLines("copying tables") }

func (s *scenario) countLogLines(text string) int {
	log, err := os.ReadFile(s.cluster.Replicas[0].LogPath())
	s.requireNoError(err)
	return bytes.Count(log, []byte(text))
}

// waitForStreams waits until the replica has exactly count open streams and has applied all that
// it received of them, so its workers hold the rows' locks.
func (s *scenario) waitForStreams(count int) []admin.StreamStatus {
	s.Helper()
	s.cluster.WaitUntilCaughtUp(s.T)
	var streams []admin.StreamStatus
	pgtest.WaitUntil(s.T, fmt.Sprintf("the replica has applied %d open streams", count), func() bool {
		streams = s.getStatus().Streams
		return len(streams) == count && !slices.ContainsFunc(streams, func(stream admin.StreamStatus) bool {
			return stream.AppliedChanges < stream.ReceivedChanges
		})
	})
	return streams
}

// waitForChanges waits until the only open stream has count changes. A relay emits the withheld end
// of a large transaction once it is idle.
func (s *scenario) waitForChanges(count uint64) {
	s.Helper()
	pgtest.WaitUntil(s.T, fmt.Sprintf("the replica has received %d changes of a stream", count), func() bool {
		streams := s.getStatus().Streams
		return len(streams) == 1 && streams[0].ReceivedChanges >= count
	})
}

// runAsOneBatch lets write commit while the replica is stopped, so that it merges the transactions.
func (s *scenario) runAsOneBatch(write func()) {
	s.Helper()
	replica := s.cluster.Replicas[0]
	s.requireNoError(replica.Signal(syscall.SIGSTOP))
	defer func() { s.requireNoError(replica.Signal(syscall.SIGCONT)) }()
	write()
}

func (s *scenario) restartNode(node *cluster.Node) {
	s.Helper()
	node.Kill()
	s.requireNoError(node.Start())
	if node.Role == cluster.RoleReplica {
		s.seedCount = 0
	}
	s.cluster.AwaitReady(s.T)
}

// crashReplica starts the stopped replica, calls write, and starts the replica again once it has reached point.
func (s *scenario) crashReplica(point crashpoint.Point, write func()) {
	s.Helper()
	replica := s.cluster.Replicas[0]
	environment := replica.Environment
	replica.Environment = append(slices.Clone(environment), "SLIPSTREAM_CRASH_POINT="+string(point))
	s.requireNoError(replica.Start())
	replica.Environment = environment
	write()
	pgtest.WaitUntil(s.T, "the replica has reached the crash point "+string(point), func() bool { return !replica.IsRunning() })
	s.restartNode(replica)
}

func insertItems(first, last int) string {
	return fmt.Sprintf("INSERT INTO items SELECT id, 'item ' || id FROM generate_series(%d, %d) id;", first, last)
}

func updateItems(first, last int, suffix string) string {
	return fmt.Sprintf("UPDATE items SET body = body || ' %s' WHERE id BETWEEN %d AND %d;", suffix, first, last)
}

func deleteItems(first, last int) string {
	return fmt.Sprintf("DELETE FROM items WHERE id BETWEEN %d AND %d;", first, last)
}
