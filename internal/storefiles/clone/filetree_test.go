package clone

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"slipstream/internal/storefiles/image"
	"slipstream/internal/testsupport"
)

func TestPathsOfASourceCannotLeaveTheDataDirectory(t *testing.T) {
	outside := t.TempDir()
	keptPath, filesPath := filepath.Join(outside, "kept"), filepath.Join(outside, "files")
	files, err := openFileTree(filesPath)
	testsupport.RequireNoError(t, err)
	defer files.close()
	testsupport.RequireNoError(t, errors.Join(os.WriteFile(keptPath, []byte("content"), 0o600), os.Symlink(outside, filepath.Join(filesPath, "link"))))
	for _, path := range []string{"../kept", keptPath, "base/../../kept", "link/kept"} {
		extents := []image.Extent{{Path: path, Size: 1}}
		for field, err := range map[string]error{
			"Directories":  files.addFiles(&listing{Directories: []string{path + ".directory"}}),
			"Contents":     files.addFiles(&listing{Contents: map[string][]byte{path: nil}}),
			"Files":        files.addFiles(&listing{Files: extents}),
			"Extents":      files.writeBlock(extents, []byte{0}),
			"RemovedPaths": files.removeFiles([]string{path}),
		} {
			if err == nil {
				t.Errorf("the path %q is accepted in %s", path, field)
			}
		}
	}
	if content, err := os.ReadFile(keptPath); string(content) != "content" {
		t.Errorf("the file outside has %q: %v", content, err)
	}
}
