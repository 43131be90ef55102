package datadir

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestOpenRefusals(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node")
	expectRefusal := func(path, kind string, version int, reason string) {
		t.Helper()
		if _, err := Open(path, kind, version); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("Open(%s, %d) = %v; expected %q", kind, version, err, reason)
		}
	}
	directory, err := Open(path, "relay", 1)
	if err != nil {
		t.Fatal(err)
	}
	expectRefusal(path, "relay", 1, "locked")
	if err := directory.Close(); err != nil {
		t.Fatal(err)
	}
	expectRefusal(path, "replica", 1, "belongs to a relay")
	expectRefusal(path, "relay", 2, "format version 1")
	expectRefusal(filepath.Dir(path), "relay", 1, `contains "node"`)
	if _, err := os.Stat(filepath.Join(filepath.Dir(path), formatFileName)); err == nil {
		t.Error("a refused directory was modified")
	}
	if _, err := Open(path, "relay", 1); err != nil {
		t.Error(err)
	}
}
