package server

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/testsupport"
)

func FuzzHiddenFileKeepsTheCommitsBeforeATornEnd(f *testing.F) {
	f.Add([]byte(nil))
	f.Add([]byte(`{"position":`))
	f.Add([]byte{0, 0})
	f.Fuzz(func(t *testing.T, end []byte) {
		run, expected := change.Run{StartTime: 1}, []hiddenCommit{{10, 1}, {20, 2}, {30, 3}}
		file := hiddenFile{path: filepath.Join(t.TempDir(), hiddenFileName)}
		file.replaceCommits(run, expected[:1])
		file.appendCommit(expected[1])
		file.appendCommit(expected[2])
		file.close()
		content, err := os.ReadFile(file.path)
		testsupport.RequireNoError(t, err)
		testsupport.RequireNoError(t, os.WriteFile(file.path, append(content, end...), 0o600))
		if actual := file.readCommits(run); len(actual) < len(expected) || !slices.Equal(actual[:len(expected)], expected) {
			t.Errorf("readCommits returned %v, expected it to begin with %v", actual, expected)
		}
		if actual := file.readCommits(change.Run{StartTime: 2}); actual != nil {
			t.Errorf("readCommits returned %v for another run", actual)
		}
	})
}
