package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"slipstream/internal/postgres"
)

// Paths in a data directory.
const (
	// TemporaryFilesPath is where the server's queries spill. No copy needs it.
	TemporaryFilesPath = "base/pgsql_tmp"
	WALDirectory       = "pg_wal"
	ControlFilePath    = "global/pg_control"
)

var (
	// The server empties or does not need these at a start. addWAL adds the segments that recovery reads.
	omittedDirectories  = []string{WALDirectory, "pg_replslot", "pg_dynshmem", "pg_notify", "pg_serial", postgres.SnapshotDirectory, "pg_stat_tmp", "pg_subtrans"}
	omittedFilePrefixes = []string{"postmaster.", "backup_label", "pg_internal.init", "pg_control"}
)

// VisitFiles calls visit for each directory and each open regular file of a data directory, with its relative path.
// file is nil for a directory, whose content fs.SkipDir omits. The server may be running and removing files.
func VisitFiles(ctx context.Context, directory string, visit func(path string, file *os.File) error) error {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	return fs.WalkDir(root.FS(), ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case errors.Is(err, fs.ErrNotExist) && path != ".":
			return nil
		case err != nil:
			return err
		case path == TemporaryFilesPath && entry.IsDir():
			return fs.SkipDir
		case path == TemporaryFilesPath:
			return nil
		case entry.IsDir():
			return visit(path, nil)
		case path == postgres.SnapshotDirectory: // The link counts as an empty directory.
			if err := visit(path, nil); !errors.Is(err, fs.SkipDir) {
				return err
			}
			return nil
		case !entry.Type().IsRegular():
			return fmt.Errorf("%s in %s is not a regular file", path, directory)
		}
		file, err := root.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		defer file.Close()
		return visit(path, file)
	})
}

func addDataFiles(ctx context.Context, list FileList, directory string) error {
	if err := VisitFiles(ctx, directory, func(path string, file *os.File) error {
		switch {
		case file == nil:
			if list.AddDirectory(path); slices.Contains(omittedDirectories, path) {
				return fs.SkipDir
			}
		case !slices.ContainsFunc(omittedFilePrefixes, func(prefix string) bool { return strings.HasPrefix(filepath.Base(path), prefix) }):
			return addFile(list, path, file)
		}
		return nil
	}); err != nil {
		return err
	}
	// A read that overlaps a write can return parts of both versions, and no WAL record repairs this file.
	for previous := []byte(nil); ; {
		content, err := os.ReadFile(filepath.Join(directory, ControlFilePath))
		if err != nil {
			return err
		} else if bytes.Equal(content, previous) {
			list.AddContent(ControlFilePath, content)
			return nil
		}
		previous = content
	}
}

func addWAL(ctx context.Context, list FileList, directory, firstSegment, lastSegment string) error {
	return VisitFiles(ctx, filepath.Join(directory, WALDirectory), func(name string, file *os.File) error {
		isNeeded := len(name) == len(firstSegment) && firstSegment <= name && name <= lastSegment || strings.HasSuffix(name, ".history")
		if file == nil || !isNeeded {
			return nil
		}
		return addFile(list, filepath.Join(WALDirectory, name), file)
	})
}

func addFile(list FileList, path string, file *os.File) error {
	info, err := file.Stat()
	if err == nil {
		list.AddFile(path, info.Size())
	}
	return err
}
