package replica

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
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

func TestStoreStartsWithTheBuffersOfItsSavedDiskSpeed(t *testing.T) {
	t.Parallel()
	if postgres.GetMemoryBytes() < 2<<30 {
		t.Skip("the machine has no memory for larger buffers")
	}
	server := pgtest.Start(t, map[string]string{"wal_buffers": "1MB"})
	n := &node{directory: t.TempDir(), server: server.Server, logger: slog.New(slog.DiscardHandler)}
	if err := os.WriteFile(filepath.Join(n.directory, "disk.json"), []byte(`{"is_slow": true}`), 0o600); err != nil {
		t.Fatal(err)
	}
	server.Stop()
	if err := n.startServer(t.Context(), n.server); err != nil {
		t.Fatal(err)
	}
	if size := pgtest.QueryValue[int64](t, server.Open(t), "SELECT pg_size_bytes(current_setting('wal_buffers'))"); size < 128<<20 {
		t.Errorf("wal_buffers is %d bytes, expected a sixteenth of the memory", size)
	}
}
