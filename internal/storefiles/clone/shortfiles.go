package clone

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// measureTrackedFiles returns the size of each segment of a main fork in a data directory, by its relative path.
func measureTrackedFiles(directory string) (map[string]int64, error) {
	sizes := map[string]int64{}
	return sizes, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if _, isTracked := parseTrackedPath(path); err != nil || !isTracked {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			sizes[path] = info.Size()
		}
		return err
	})
}

// ListShortRelations follows Fetch, and the move of its files to directory. It returns the path of each relation of which a file is missing,
// or shorter than at the end of the transfer. That is damage, unless the recovery of an earlier process has dropped or truncated the relation.
func (r *Receiver) ListShortRelations(directory string) (paths []string) {
	for path, size := range r.progress.FileSizes {
		if info, err := os.Stat(filepath.Join(directory, path)); err != nil || info.Size() < size {
			relationPath, _, _ := strings.Cut(path, ".")
			paths = append(paths, relationPath)
		}
	}
	return paths
}
