package medium

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/datadir"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/rangeset"
	"slipstream/internal/storefiles"
	"slipstream/internal/testsupport"
)

func (c *testCluster) getTablePath(table string) string {
	return pgtest.QueryValue[string](c.t, c.ConnectStore(c.t, 0), "SELECT pg_relation_filepath($1::text::regclass)", "public."+table)
}

func (c *testCluster) newResyncCommand(table string) *exec.Cmd {
	return exec.Command(clustertest.BuildExecutable(c.t), "resync", "--admin-url", c.replica.AdminURL(), table)
}

func TestRepeatedLossOfAFileNeedsNoSeed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "auto")
	for restoreCount := range uint64(2) {
		c.waitUntilDurable()
		c.requireNoError(os.Remove(filepath.Join(c.getMemoryPath(), c.getTablePath("item"))))
		c.writeRows() // Apply usually opens the file before the periodic check does.
		c.waitForStatus("a restore or a seed", func(status admin.ReplicaStatus) bool {
			return status.StoreMedium.RestoreCount > restoreCount || status.SeedCount > 1
		})
		c.requireState(storefiles.Memory, 1)
	}
}

func TestImageOmitsUndetectedDamage(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "auto", "--store-setting", "autovacuum=off")
	// The scrub takes several seconds for this table, and begins at its first page.
	c.ExecPrimary(t, `CREATE TABLE small (id integer PRIMARY KEY); CREATE TABLE large (id integer PRIMARY KEY, body text);
		INSERT INTO large SELECT id, repeat('x', 1000) FROM generate_series(1, 40000) id`)
	c.waitUntilDurable()
	path := c.getTablePath("large")
	const pageBytes, pageIndex = 8 << 10, 5000
	store := c.ConnectStore(t, 0)
	pgtest.Exec(t, store, "VACUUM FREEZE public.large")
	pgtest.WaitUntil(t, "the scrub has read the page", func() bool {
		pgtest.Exec(t, store, "CHECKPOINT")
		record := datadir.ReadHint[struct {
			Files map[string]struct {
				UsedPages rangeset.Set[int64] `json:"used_pages"`
			}
		}](filepath.Join(c.replica.DataDirectory, "sizes.json"))
		return len(record.Files[path].UsedPages.Intersect(rangeset.NewRange[int64](pageIndex, pageIndex+1))) > 0
	})
	file, err := os.OpenFile(filepath.Join(c.getMemoryPath(), path), os.O_WRONLY, 0)
	c.requireNoError(err)
	_, err = file.WriteAt(make([]byte, pageBytes), pageIndex*pageBytes)
	c.requireNoError(errors.Join(err, file.Close()))
	_ = c.newResyncCommand("small").Run() // It requires an image, and fails if the store restarts.
	c.waitForStatus("a restore", func(status admin.ReplicaStatus) bool { return status.StoreMedium.RestoreCount > 0 })
	c.requireState(storefiles.Memory, 1)
}

func TestResyncSurvivesARestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "auto")
	c.ExecPrimary(t, "CREATE TABLE other (id integer PRIMARY KEY)")
	c.WaitUntilCaughtUp(t)
	pgtest.Exec(t, c.ConnectStore(t, 0), "BEGIN READ WRITE; SET LOCAL session_replication_role = replica; UPDATE public.item SET amount = -1 WHERE id = 7; COMMIT")
	testsupport.RunProgram(t, c.newResyncCommand("other")) // The image now has the wrong row.
	c.relay.Kill()                                         // The copy cannot finish without it.
	imageCount := c.GetReplicaStatus(t, 0).StoreMedium.ImageCount
	resync := c.newResyncCommand("item")
	c.requireNoError(resync.Start())
	defer func() { _, _ = resync.Process.Kill(), resync.Wait() }()
	c.waitForStatus("an image with the request", func(status admin.ReplicaStatus) bool { return status.StoreMedium.ImageCount > imageCount })
	c.requireNoError(errors.Join(c.replica.Restart(), c.relay.Start()))
	c.requireState(storefiles.Memory, 0)
}

func TestDurablePositionDoesNotWaitForAnImageAfterACrash(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "auto")
	c.writeRows()
	durable := c.waitUntilDurable().DurableLSN
	// An image needs a free slot.
	pgtest.Exec(t, c.ConnectStore(t, 0), `SELECT pg_create_physical_replication_slot(concat('used_', index)::name)
		FROM generate_series(1, current_setting('max_replication_slots')::integer) index`)
	c.replica.Kill()
	c.startWithUnreportedMark()
	status := c.waitForStatus("a durable position", func(status admin.ReplicaStatus) bool { return status.DurableLSN != 0 })
	if status.DurableLSN < durable || status.StoreMedium.ImageCount != 0 {
		t.Fatalf("expected the durable position %s before any image, but the status is %+v", durable, status)
	}
}
