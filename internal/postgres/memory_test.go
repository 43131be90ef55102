package postgres

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"
)

func TestMemoryGroupIsTheOneWithTheLowestLimit(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		memberships, expectedGroup string
		files                      map[string]string
		expectedBytes              int64
	}{
		"service":   {"0::/a/b\n", "a/b", map[string]string{"a/memory.max": "max\n", "a/b/memory.max": "5\n"}, 5},
		"slice":     {"0::/a/b\n", "a", map[string]string{"a/memory.max": "4\n", "a/b/memory.max": "5\n"}, 4},
		"version 1": {"4:memory:/a\n0::/b\n", "memory/a", map[string]string{"memory/memory.limit_in_bytes": "9\n", "memory/a/memory.limit_in_bytes": "5\n"}, 5},
		"container": {"4:memory:/hidden/a\n", "memory", map[string]string{"memory/memory.limit_in_bytes": "9\n"}, 9},
		"no limit":  {"0::/../a\n", ".", nil, math.MaxInt64},
	} {
		root := t.TempDir()
		for path, content := range testCase.files {
			path = filepath.Join(root, path)
			if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600)); err != nil {
				t.Fatal(err)
			}
		}
		if directory, limitBytes := findMemoryGroup(root, testCase.memberships); directory != filepath.Join(root, testCase.expectedGroup) || limitBytes != testCase.expectedBytes {
			t.Errorf("%s: got %s with %d bytes, expected %s with %d", name, directory, limitBytes, testCase.expectedGroup, testCase.expectedBytes)
		}
	}
}
