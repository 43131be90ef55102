package medium

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/crashpoint"
	"slipstream/internal/storefiles"
	"slipstream/internal/testsupport"
)

func TestLostFilesAreRestoredWithoutAnotherNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "pgoutput") // On this source a rewrite needs a table copy. The other tests use the WAL decoder.
	c.writeRows()
	c.ExecPrimary(t, "UPDATE item SET amount = amount + 1; ALTER TABLE item ADD note text DEFAULT 'added'; CREATE INDEX ON item (label)")
	c.writeRows()
	c.requireLocalRecovery(c.loseMemory)
	if status := c.requireState(storefiles.Memory, 0); status.StoreMedium.RestoreCount != 1 {
		t.Fatalf("expected one restore, but the status is %+v", status)
	}

	t.Log("a crash leaves the files, and a table copy gets an image while a transaction is open")
	c.replica.Kill()
	c.requireNoError(c.replica.Start())
	before := c.requireState(storefiles.Memory, 0).StoreMedium
	c.ExecPrimary(t, "CREATE TABLE other (id integer PRIMARY KEY)")
	writer := c.ConnectPrimary(t)
	// Its 40 MB do not compress, and so fill segments of the log that the image would otherwise make obsolete.
	_, err := writer.Exec(t.Context(), `BEGIN; UPDATE item SET label =
			(SELECT string_agg(encode(sha512(concat(id, ' ', part)::bytea), 'base64'), '') FROM generate_series(1, 20) part) WHERE id <= 30000`)
	c.requireNoError(err)
	c.writeRows()
	c.WaitUntilCaughtUp(t)
	testsupport.RunProgram(t, exec.Command(clustertest.BuildExecutable(t), "resync", "--admin-url", c.replica.AdminURL(), "other"))
	if after := c.GetReplicaStatus(t, 0).StoreMedium; before.RestoreCount != 0 || after.ImageLSN <= before.ImageLSN {
		t.Fatalf("expected no restore and a new image, but the status changed from %+v to %+v", before, after)
	}
	_, err = writer.Exec(t.Context(), "DELETE FROM item WHERE id BETWEEN 100 AND 25000; COMMIT")
	c.requireNoError(err)
	c.requireLocalRecovery(c.loseMemory)

	t.Log("a query spills to disk")
	reader := c.ConnectStore(t, 0)
	_, err = reader.Exec(t.Context(), "SET work_mem = 64; DECLARE spilled CURSOR WITH HOLD FOR SELECT generate_series(1, 100000)")
	if c.requireNoError(err); len(c.listFiles("store/temporary/*")) == 0 {
		t.Fatal("the cursor has no temporary file in the replica's data directory")
	}

	t.Log("a clean stop leaves nothing in memory")
	path := c.getMemoryPath()
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o700 {
		t.Fatalf("expected a private directory at %s, but Stat returned %v and %v", path, info, err)
	}
	c.requireNoError(c.replica.Stop())
	c.requireAbsent(path)
	c.requireNoError(c.replica.Start())

	t.Log("the rows of a table copy are not in the log")
	c.ExecPrimary(t, "ALTER TABLE item ADD random_value float8 DEFAULT random()")
	c.requireLocalRecovery(c.loseMemory)
}

func TestCrashPointsKeepDurablePosition(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "auto")
	// A replica that finds its files writes an image, and any other restores one.
	for _, points := range []struct{ image, restore []crashpoint.Point }{
		{[]crashpoint.Point{crashpoint.MidImage, crashpoint.BeforeImageCommit}, []crashpoint.Point{crashpoint.AfterRestore, crashpoint.MidMove}},
		{image: []crashpoint.Point{crashpoint.AfterImageCommit}},
	} {
		c.writeRows()
		c.requireLocalRecovery(func() {
			c.replica.Kill()
			c.crashAt(points.image...)
			c.loseMemory()
			c.crashAt(points.restore...)
		})
	}
	c.requireState(storefiles.Memory, 0)
}

func TestDamageEndsInRightAnswers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "auto")
	invertByte := func(pattern string) {
		paths := c.listFiles(pattern)
		if len(paths) == 0 {
			t.Fatalf("no file matches %s", pattern)
		}
		for _, path := range paths {
			content, err := os.ReadFile(path)
			c.requireNoError(err)
			content[len(content)/4] ^= 0xff
			c.requireNoError(os.WriteFile(path, content, 0o600))
		}
	}
	const manifestPattern, blockPattern, logPattern = "memory/image/manifest", "memory/image/[0-9a-f]*", "memory/log-*/*.segment"
	for _, pattern := range []string{manifestPattern, logPattern} {
		t.Logf("%s is replaced while the files are in memory", pattern)
		c.writeRows()
		c.waitUntilDurable()
		c.replica.Kill()
		invertByte(pattern)
		c.requireNoError(c.replica.Start())
		c.requireState(storefiles.Memory, 0)
	}
	c.requireLocalRecovery(c.loseMemory)

	for pattern, reason := range map[string]string{blockPattern: "base image is corrupt", logPattern: "change log is corrupt"} {
		t.Logf("%s needs a seed when the files are lost too", pattern)
		c.writeRows()
		c.waitUntilDurable()
		c.loseMemory()
		invertByte(pattern)
		c.requireNoError(c.replica.Start())
		if status := c.requireState(storefiles.Memory, 1); !strings.Contains(status.SeedReason, reason) {
			t.Fatalf("the reason for the seed is %q, expected %q", status.SeedReason, reason)
		}
	}

	t.Log("the running store loses a table's file, and then all files")
	var tablePath string
	c.requireNoError(c.ConnectStore(t, 0).QueryRow(t.Context(), "SELECT pg_relation_filepath('public.item')").Scan(&tablePath))
	for index, path := range []string{tablePath, ""} {
		c.writeRows()
		c.waitUntilDurable()
		c.requireNoError(os.Rename(strings.TrimSuffix(c.getMemoryPath()+"/"+path, "/"), c.getMemoryPath()+".removed"))
		c.waitForStatus("a restore", func(status admin.ReplicaStatus) bool { return status.StoreMedium.RestoreCount > uint64(index) })
		c.requireState(storefiles.Memory, 1)
	}

	t.Log("a kill of the store tears a page")
	c.requireLocalRecovery(func() {
		c.replica.Kill()
		c.requireNoError(c.replica.KillStore())
		invertByte("store/data/" + tablePath)
	})
}
