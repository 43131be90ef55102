package seeding

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/crashpoint"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

const pageBytes = 8192

// btreeMagic follows the page header of a B-tree's first page.
var btreeMagic = []byte{0x62, 0x31, 0x05, 0x00}

// listLargestFiles returns the paths of the stopped store's heaps and B-trees that a seed has created, the largest first.
func (c testCluster) listLargestFiles(replica *cluster.Node) (heaps, indexes []string) {
	paths, err := filepath.Glob(filepath.Join(replica.StoreDirectory(), "data", "base", "*", "1073[0-9][0-9][0-9][0-9][0-9][0-9]"))
	c.require(err)
	contents := map[string][]byte{}
	for _, path := range paths {
		contents[path], err = os.ReadFile(path)
		c.require(err)
	}
	slices.SortFunc(paths, func(a, b string) int { return cmp.Compare(len(contents[b]), len(contents[a])) })
	for _, path := range paths {
		if content := contents[path]; len(content) >= pageBytes && bytes.HasPrefix(content[24:], btreeMagic) {
			indexes = append(indexes, path)
		} else {
			heaps = append(heaps, path)
		}
	}
	return heaps, indexes
}

func TestResumedSeedReplacesShortFiles(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	replica := c.Replicas[0]
	c.emptyReplica(replica)
	c.ExecPrimary(t, accountsSQL+"CREATE TABLE notes (id int PRIMARY KEY, padding text); INSERT INTO notes SELECT id, padding FROM accounts LIMIT 3000")
	c.runUntilCrash(replica, crashpoint.AfterSeedInstall) // It follows a checkpoint, so recovery does not extend the files.
	heaps, indexes := c.listLargestFiles(replica)
	// Those are the heap of notes, and an index of accounts.
	for _, path := range []string{heaps[1], indexes[0]} {
		c.require(os.Truncate(path, 2*pageBytes))
	}
	c.require(replica.Start())
	c.CompareTables(t)
	c.expectIntactAccounts(0)
	c.expectLogLines(replica, 1, seedStartMessage)
	c.expectLogLines(replica, 1, tableRestartMessage, "notes")
	c.expectLogLines(replica, 1, "is built again", "accounts")
}

func TestCompleteCloneIsFetchedAgainAfterAFileIsTruncated(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{ReplicaCount: 2, Fixture: accountsSQL})
	replica := c.Replicas[0]
	c.emptyReplica(replica)
	c.runUntilCrash(replica, crashpoint.AfterCloneRecovery)
	heaps, _ := c.listLargestFiles(replica)
	c.require(os.Truncate(heaps[0], 2*pageBytes))
	c.require(replica.Start())
	c.CompareTables(t)
	c.expectLogLines(replica, 1, "the clone is fetched again", "accounts")
}

func TestKnownIssueCloneHasItsPeersWrongRows(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{ReplicaCount: 2, Fixture: "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1), (2)"})
	replica := c.Replicas[0]
	c.emptyReplica(replica)
	pgtest.Exec(t, c.ConnectStore(t, 1), "BEGIN READ WRITE; DELETE FROM public.item WHERE id = 2; COMMIT")
	c.require(replica.Start())
	c.AwaitReady(t)
	var err error
	if count := pgtest.QueryValue[int](t, c.ConnectReplicaWithLongWait(t, 0), "SELECT count(*) FROM item"); count != 2 {
		err = fmt.Errorf("the new replica has %d rows, expected 2", count)
	}
	testsupport.ExpectKnownIssue(t, "A seed from a peer keeps that peer's wrong rows", "has 1 rows", err)
}
