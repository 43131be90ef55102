package clone

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"slipstream/internal/cluster"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// checkCloneOfZeroedPage zeroes a page before the peer's guard has read it. node is the second replica.
func (c *testCluster) checkCloneOfZeroedPage(node *cluster.Node) {
	t := c.t
	c.ExecPrimary(t, "TRUNCATE bulk; INSERT INTO bulk SELECT generate_series(1, 5000)")
	c.WaitUntilCaughtUp(t)
	peer := c.Replicas[0]
	store := c.ConnectStore(t, 0)
	getPath := func(table string) string {
		return filepath.Join(peer.StoreDirectory(), "data", pgtest.QueryValue[string](t, store, "SELECT pg_relation_filepath($1::text::regclass)", table))
	}
	damagedPath, intactPath := getPath("public.bulk"), getPath("public.secret")
	node.Kill()
	testsupport.RequireNoError(t, peer.Stop())
	for path, pageIndex := range map[string]int64{damagedPath: 3, intactPath: 5} {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		testsupport.RequireNoError(t, err)
		_, err = file.WriteAt(make([]byte, 8192), pageIndex*8192)
		testsupport.RequireNoError(t, errors.Join(err, file.Close()))
	}
	// Without its record, the peer's guard has read no page.
	testsupport.RequireNoError(t, errors.Join(os.Remove(filepath.Join(peer.DataDirectory, "sizes.json")), peer.Start()))
	c.waitUntilPeerIsListed()

	c.restartEmpty(node)
	c.AwaitReady(t)
	c.requireClone(node)
	reader := c.ConnectReplicaWithLongWait(t, 1)
	if rowCount := pgtest.QueryValue[int](t, reader, "SELECT count(ctid) FROM bulk"); rowCount != 5000 {
		t.Errorf("the clone has %d rows, expected 5000", rowCount)
	}
	if log := readLog(node); !strings.Contains(log, `are copied from the primary" tables=[public.bulk]`) {
		t.Errorf("the clone has not copied exactly the damaged table:\n%s", log)
	}
}
