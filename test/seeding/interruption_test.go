package seeding

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/crashpoint"
	"slipstream/internal/lab/checksum"
	"slipstream/internal/postgres/pgtest"
)

// The indexes of the relays. On PostgreSQL 14 both use pgoutput.
const (
	pgoutputRelay = iota
	walRelay
)

// episodeFixtureFormat takes the rows of item and of report. The table stays below the size up to which a replica truncates by DELETE.
const episodeFixtureFormat = `
CREATE TABLE item (id int PRIMARY KEY, amount int, padding text) WITH (autovacuum_enabled = off);
INSERT INTO item SELECT i, i, repeat('p', 1000) FROM generate_series(1, %d) i;
CREATE TABLE booking (id int PRIMARY KEY, amount int); INSERT INTO booking SELECT i, 1 FROM generate_series(1, %d) i;
CREATE MATERIALIZED VIEW report AS SELECT id, amount, repeat('p', 1000) AS padding FROM booking; CREATE UNIQUE INDEX ON report (id);
CREATE TABLE depot (id int PRIMARY KEY, code int); INSERT INTO depot VALUES (1, 42)`

const (
	refillSQL            = "CREATE TEMPORARY TABLE old AS TABLE item; TRUNCATE item; UPDATE old SET id = id + 10000; INSERT INTO item TABLE old"
	concurrentRefreshSQL = "UPDATE booking SET amount = amount + 1 WHERE id <= 10; REFRESH MATERIALIZED VIEW CONCURRENTLY report"
	emptyRefreshSQL      = "REFRESH MATERIALIZED VIEW CONCURRENTLY report"
	shorterTypeSQL       = "ALTER TABLE depot ALTER code TYPE text"
	rowCountMessage      = "another number of rows than its source"
)

// episodeChanges are valid in any order, each at most once.
var episodeChanges = []string{
	refillSQL, concurrentRefreshSQL, emptyRefreshSQL, shorterTypeSQL,
	"UPDATE item SET amount = 7 WHERE id % 9 = 0; UPDATE item SET id = -id WHERE id % 50 = 1; DELETE FROM item WHERE id % 31 = 0",
	"ALTER TABLE item ALTER amount TYPE float4",
	"ALTER TABLE item ADD tier int; UPDATE item SET tier = 7 WHERE id % 4 = 0",
	"ALTER TABLE item ADD serial_number serial",
	"CLUSTER item USING item_pkey",
	"DELETE FROM booking WHERE id % 7 = 0; REFRESH MATERIALIZED VIEW report",
	"TRUNCATE depot",
}

// episode is a copy that crashes with a part of its largest relation, and resumes after changes on the primary.
type episode struct {
	// isSeed is false for the copies of a running replica.
	isSeed, hasPeer, isViewLargest, defersSchemaChanges bool
	// peerRelay is the peer's relay. copyRelay serves the resumed copy, and applyRelay what follows a seed.
	peerRelay, copyRelay, applyRelay int
	changes                          []string
}

func drawEpisode(seed uint64) episode {
	random := rand.New(rand.NewPCG(seed, 0))
	drawBool := func() bool { return random.IntN(2) == 0 }
	drawn := episode{
		isSeed: drawBool(), hasPeer: drawBool(), isViewLargest: drawBool(), defersSchemaChanges: drawBool(),
		peerRelay: random.IntN(2), copyRelay: random.IntN(2), applyRelay: random.IntN(2),
	}
	for _, index := range random.Perm(len(episodeChanges))[:1+random.IntN(3)] {
		drawn.changes = append(drawn.changes, episodeChanges[index])
	}
	return drawn
}

// interruptCopy returns the stopped replica, whose next start resumes the copy on one snapshot.
func (e episode) interruptCopy(t *testing.T) (testCluster, *cluster.Node) {
	options := clustertest.Options{RelayCount: 2, Fixture: fmt.Sprintf(episodeFixtureFormat, 450, 200), ConfigureNode: func(config *cluster.NodeConfig) {
		if config.Role == cluster.RoleRelay && config.Index == pgoutputRelay {
			config.Source = "pgoutput"
		} else if config.Role == cluster.RoleReplica && config.Index == 0 {
			config.Arguments = append(config.Arguments, "--exclude-table=public.*")
		} else if config.Role == cluster.RoleReplica && e.peerRelay == pgoutputRelay {
			slices.Reverse(config.RelayAddresses) // The second replica lists the second relay first.
		}
	}}
	if e.isViewLargest {
		options.Fixture = fmt.Sprintf(episodeFixtureFormat, 200, 6000)
	}
	if e.hasPeer {
		options.ReplicaCount = 2
	}
	c := testCluster{clustertest.Start(t, options), t}
	replica := c.Replicas[0]
	if c.require(replica.Stop()); e.isSeed {
		c.emptyReplica(replica)
	}
	arguments := slices.DeleteFunc(slices.Clone(replica.Arguments), func(argument string) bool { return argument == "--exclude-table=public.*" })
	arguments = append(arguments, "--seed-method=logical", "--copy-range-bytes=64KiB")
	if e.defersSchemaChanges {
		arguments = append(arguments, "--max-schema-work=1ns")
	}
	replica.Arguments = append(slices.Clone(arguments), "--copy-snapshot-age=1ms")
	point := crashpoint.AfterRange + ":4"
	if e.isSeed && e.isViewLargest { // A view has no key, so it is copied from one snapshot, and its records follow its ranges.
		point = crashpoint.AfterCopyRecord + ":2"
	}
	c.startWithCrashPoint(replica, point)
	pgtest.WaitUntil(t, "the replica has crashed", func() bool { return !replica.IsRunning() })
	replica.Arguments = arguments
	return c, replica
}

// preferRelay keeps the other relay listed, through which the replica can find its peer.
func (c testCluster) preferRelay(replica *cluster.Node, index int) {
	replica.RelayAddresses = []string{c.Relays[index].ListenAddress, c.Relays[1-index].ListenAddress}
}

// compareRelations is CompareTables with the materialized view.
func (c testCluster) compareRelations() {
	t := c.t
	t.Helper()
	c.CompareTables(t)
	computeChecksum := func(conn *pgx.Conn) (checksum.Checksum, error) {
		return checksum.Compute(t.Context(), conn, "public.report")
	}
	expected, err := computeChecksum(c.ConnectPrimary(t))
	c.require(err)
	for index, replica := range c.Replicas {
		if !replica.IsRunning() {
			continue
		}
		conn := c.ConnectReplicaWithLongWait(t, index)
		pgtest.Exec(t, conn, "SET slipstream.max_staleness = 0")
		var actual checksum.Checksum
		pgtest.WaitUntil(t, replica.Name+" serves the view", func() bool {
			actual, err = computeChecksum(conn)
			return err == nil
		})
		if actual != expected {
			t.Errorf("the view has the checksum %+v on %s, expected %+v", actual, replica.Name, expected)
		}
	}
}

func (e episode) run(t *testing.T) {
	t.Parallel()
	t.Logf("%+v", e)
	c, replica := e.interruptCopy(t)
	for _, sql := range e.changes {
		c.ExecPrimary(t, sql)
	}
	c.compareRelations() // The peer has all tables again.
	if c.preferRelay(replica, e.copyRelay); e.isSeed {
		c.runUntilCrash(replica, crashpoint.AfterSeedSave)
		c.preferRelay(replica, e.applyRelay)
	}
	c.require(replica.Start())
	c.compareRelations()
	c.expectLogLines(replica, 0, rowCountMessage) // That check must not be all that has kept the rows right.
	c.expectLogLines(replica, 1, seedStartMessage)
}

func TestResumedCopiesHaveThePrimarysRows(t *testing.T) {
	t.Parallel()
	for name, regression := range map[string]episode{
		"refresh that only the repair's log requests": {isSeed: true, isViewLargest: true, applyRelay: walRelay, changes: []string{concurrentRefreshSQL}},
		"peer copies the view again": {
			isSeed: true, hasPeer: true, isViewLargest: true, copyRelay: walRelay, applyRelay: walRelay, changes: []string{emptyRefreshSQL}},
		"peer truncates without a new file": {isSeed: true, hasPeer: true, changes: []string{refillSQL}},
		"type with a shorter binary format": {isSeed: true, changes: []string{shorterTypeSQL}},
	} {
		t.Run(name, regression.run)
	}
	seedCount := 4
	if text := os.Getenv("SLIPSTREAM_TEST_SEEDS"); text != "" {
		var err error
		if seedCount, err = strconv.Atoi(text); err != nil {
			t.Fatal(err)
		}
	}
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), drawEpisode(seed).run)
	}
}

func TestRowCountRevealsRowsThatMovedWithoutAWrite(t *testing.T) {
	t.Parallel()
	c, replica := episode{isSeed: true, hasPeer: true}.interruptCopy(t)
	// This moves the first rows of the peer behind all others.
	pgtest.Exec(t, c.ConnectStore(t, 1), "BEGIN READ WRITE; WITH moved AS (DELETE FROM public.item WHERE id <= 20 RETURNING *) INSERT INTO public.item TABLE moved; COMMIT")
	c.WaitUntilCaughtUp(t)
	c.require(replica.Start())
	c.compareRelations()
	c.expectLogLines(replica, 1, rowCountMessage, "public.item")
}

func TestRowCountRevealsRowsThatARunningStoreHasLost(t *testing.T) {
	t.Parallel()
	c, replica := episode{}.interruptCopy(t)
	// The copy waits for this writer of its table, while the store runs.
	writer := c.ConnectPrimary(t)
	pgtest.Exec(t, writer, "BEGIN; UPDATE item SET amount = 0 WHERE id = 450")
	c.require(replica.Start())
	c.AwaitReady(t)
	pgtest.Exec(t, c.ConnectStore(t, 0), "BEGIN READ WRITE; DELETE FROM public.item WHERE id <= 20; COMMIT")
	pgtest.Exec(t, writer, "COMMIT")
	c.compareRelations()
	c.expectLogLines(replica, 1, rowCountMessage, "public.item")
}

func TestSeedFromThePrimaryDoesNotResumeOneFromAPeer(t *testing.T) {
	t.Parallel()
	c, replica := episode{isSeed: true, hasPeer: true}.interruptCopy(t)
	c.expectLogLines(replica, 1, seedStartMessage, "peer")
	replica.Arguments = append(replica.Arguments, "--seed-method=primary")
	c.require(replica.Start())
	c.compareRelations()
	c.expectLogLines(replica, 1, seedStartMessage, "source=primary")
}
