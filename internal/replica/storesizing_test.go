package replica

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"os"
	"testing"

	"slipstream/internal/postgres"
	"slipstream/internal/postgres/pgtest"
)

func TestLargeStoresAndSlowDisksGetMoreMemory(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		memoryBytes, storeBytes int64
		isDiskSlow              bool
		overriddenName          string
		expected                string
	}{
		{1 << 30, 5 << 40, true, "", ""},
		{8 << 30, 5 << 40, true, "", "wal_buffers:512MB"},
		{16 << 30, 5 << 40, false, "", ""},
		{128 << 30, 8 << 30, false, "", ""},
		{128 << 30, 20 << 30, true, "wal_buffers", "shared_buffers:10240MB"},
		{128 << 30, 5 << 40, true, "shared_buffers", "wal_buffers:1024MB"},
		{64 << 30, 5 << 40, false, "autovacuum_work_mem", "shared_buffers:16384MB"},
		{640 << 30, 5 << 40, false, "", "autovacuum_work_mem:8192MB shared_buffers:32768MB"},
	} {
		resources := storeResources{testCase.memoryBytes, func() int64 { return testCase.storeBytes }, func() bool { return testCase.isDiskSlow },
			map[string]bool{testCase.overriddenName: true}}
		if actual := fmt.Sprint(resources.deriveSettings()); actual != "map["+testCase.expected+"]" {
			t.Errorf("%+v gives %s", testCase, actual)
		}
	}
}

func newNodeOnDisk(t *testing.T, deviceName, hint string) *node {
	n := &node{directory: t.TempDir(), logger: slog.New(slog.DiscardHandler), slowDisk: slowDiskClaim{name: deviceName}}
	t.Cleanup(n.slowDisk.release)
	if err := os.WriteFile(n.getDiskHintPath(), []byte(hint), 0o600); err != nil {
		t.Fatal(err)
	}
	return n
}

func TestOneReplicaOfASlowDiskGetsItsBuffers(t *testing.T) {
	t.Parallel()
	deviceName := rand.Text()
	if newNodeOnDisk(t, deviceName, `{"is_slow": false}`).claimSlowDisk() {
		t.Error("a replica that has measured a fast disk has claimed it")
	}
	first := newNodeOnDisk(t, deviceName, `{"is_slow": true}`)
	for start := range 2 {
		if !first.claimSlowDisk() {
			t.Errorf("the first replica of a slow disk has no claim at start %d of its store", start)
		}
	}
	for _, hint := range []string{`{"is_slow": true}`, "{}"} {
		n := newNodeOnDisk(t, deviceName, hint)
		n.serverConfig.Directory = n.directory
		isClaimed := n.claimSlowDisk()
		if content, _ := os.ReadFile(n.getDiskHintPath()); isClaimed || string(content) != hint {
			t.Errorf("a further replica with the hint %s has the claim %t and the hint %s, expected neither a claim nor a measurement", hint, isClaimed, content)
		}
	}
	if !newNodeOnDisk(t, rand.Text(), `{"is_slow": true}`).claimSlowDisk() {
		t.Error("the replica of another slow disk has no claim")
	}
}

func TestStoreStartsWithTheBuffersOfItsSavedDiskSpeed(t *testing.T) {
	t.Parallel()
	if postgres.GetMemoryBytes() < 2<<30 {
		t.Skip("the machine has no memory for larger buffers")
	}
	server := pgtest.Start(t, map[string]string{"wal_buffers": "1MB"})
	n := newNodeOnDisk(t, rand.Text(), `{"is_slow": true}`)
	n.server = server.Server
	server.Stop()
	if err := n.startServer(t.Context(), n.server); err != nil {
		t.Fatal(err)
	}
	if size := pgtest.QueryValue[int64](t, server.Open(t), "SELECT pg_size_bytes(current_setting('wal_buffers'))"); size < 128<<20 {
		t.Errorf("wal_buffers is %d bytes, expected a sixteenth of the memory", size)
	}
}
