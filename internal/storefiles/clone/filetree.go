package clone

import (
	"bytes"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"slipstream/internal/datadir"
	"slipstream/internal/storefiles/backup"
	"slipstream/internal/storefiles/image"
)

const (
	// systemIDBytes is the size of the first field of the control file, which clones inherit.
	systemIDBytes = 8
	// maxConcurrentSyncs share the commits of the file system's journal.
	maxConcurrentSyncs = 32
)

// fileTree is the data directory that a receiver assembles.
type fileTree struct {
	root *os.Root
	// oldSizes has the sizes that the listed files had before the round.
	oldSizes map[string]int64
	// lacksDirectWrites is set once the file system has refused O_DIRECT.
	lacksDirectWrites atomic.Bool
}

func openFileTree(path string) (*fileTree, error) {
	if err := errors.Join(os.MkdirAll(path, 0o700), datadir.SyncDirectory(filepath.Dir(path)), datadir.SyncDirectory(filepath.Join(path, "../.."))); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(path)
	if err != nil {
		return nil, err
	}
	return &fileTree{root: root}, nil
}

func (t *fileTree) close() {
	if t != nil {
		_ = t.root.Close() // It has no unwritten data.
	}
}

// validate leaves the other paths to os.Root.
func (l *listing) validate() error {
	if l == nil || l.SegmentBytes < 0 {
		return newRefusal(refusedForGood, "its list of files is invalid")
	}
	return validateExtents(l.Files, math.MaxInt)
}

// prepare leaves exactly the listed directories and files, with their sizes.
// Unless isResumed, it keeps nothing of an unrelated store, whose blocks all differ.
func (t *fileTree) prepare(listed *listing, isResumed bool) error {
	oldControl, _ := t.root.ReadFile(backup.ControlFilePath) // Without it the files are compared.
	isRelated := isResumed || len(oldControl) < systemIDBytes || bytes.HasPrefix(listed.Contents[backup.ControlFilePath], oldControl[:systemIDBytes])
	types := map[string]fs.FileMode{".": fs.ModeDir}
	for _, path := range listed.Directories {
		types[path] = fs.ModeDir
	}
	for _, file := range listed.Files {
		types[file.Path] = 0
	}
	if err := fs.WalkDir(t.root.FS(), ".", func(path string, entry fs.DirEntry, err error) error {
		if fileType, isListed := types[path]; err != nil || isListed && fileType == entry.Type() && (isRelated || entry.IsDir()) {
			return err
		}
		if err = t.root.RemoveAll(path); err == nil && entry.IsDir() {
			return fs.SkipDir
		}
		return err
	}); err != nil {
		return err
	}
	return t.addFiles(listed)
}

// addFiles creates what is listed, and sets the sizes of the files.
func (t *fileTree) addFiles(listed *listing) error {
	for _, path := range listed.Directories {
		if err := t.root.MkdirAll(path, 0o700); err != nil {
			return err
		}
	}
	for path, content := range listed.Contents {
		if err := t.root.WriteFile(path, content, 0o600); err != nil {
			return err
		}
	}
	t.oldSizes = map[string]int64{}
	for _, file := range listed.Files {
		size := int64(file.Size)
		if filepath.Ext(file.Path) == "" {
			size = max(size, listed.SegmentBytes)
		}
		if err := t.resizeFile(file.Path, size); err != nil {
			return err
		}
	}
	return nil
}

func (t *fileTree) resizeFile(path string, size int64) error {
	file, err := t.root.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil && info.Size() != size {
		err = file.Truncate(size)
	}
	if err == nil {
		if t.oldSizes[path] = info.Size(); size-info.Size() >= blockBytes {
			// Writes into allocated space run in parallel. Without support for it, they allocate it themselves.
			_ = unix.Fallocate(int(file.Fd()), 0, info.Size(), size-info.Size())
		}
	}
	return errors.Join(err, file.Close())
}

// readOldBlock reports whether content has received an earlier version of the block. Scattered pages and small files are not worth the reads.
func (t *fileTree) readOldBlock(extents []image.Extent, content []byte) bool {
	if len(extents) != 1 || extents[0].Offset+int64(len(content)) > t.oldSizes[extents[0].Path] {
		return false
	}
	present, _ := image.ReadExtents(t.root, extents, content) // A block that cannot be read is written.
	return image.SumSizes(present) == len(content)
}

// writeBlock bypasses the page cache for a large extent. So a clone leaves no backlog of writes, behind which the flushes of others would wait.
func (t *fileTree) writeBlock(extents []image.Extent, content []byte) error {
	if len(extents) == 1 && len(content)%backup.PageBytes == 0 && !t.lacksDirectWrites.Load() {
		if err := image.WriteExtents(t.root, extents, content, syscall.O_DIRECT); !errors.Is(err, syscall.EINVAL) {
			return err
		}
		t.lacksDirectWrites.Store(true)
	}
	return image.WriteExtents(t.root, extents, content, 0)
}

// removeFiles follows the source. Recovery would reject the zeros in a file such as that of a prepared transaction.
// It removes the files of a relation itself, and other streams may still be writing those.
func (t *fileTree) removeFiles(paths []string) (err error) {
	for _, path := range paths {
		if _, isRelation := backup.ParseSegmentPath(path); !isRelation {
			err = errors.Join(err, t.root.RemoveAll(path))
		}
	}
	return err
}

// syncFiles makes the files of extents durable, with their names.
func (t *fileTree) syncFiles(extents []image.Extent) error {
	paths := map[string]bool{".": true}
	for _, part := range extents {
		for path := part.Path; !paths[path]; path = filepath.Dir(path) {
			paths[path] = true
		}
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentSyncs)
	for path := range paths {
		group.Go(func() error {
			file, err := t.root.Open(path)
			if _, isRelation := backup.ParseSegmentPath(path); errors.Is(err, fs.ErrNotExist) && !isRelation {
				return nil
			} else if err != nil {
				return err
			}
			return errors.Join(file.Sync(), file.Close())
		})
	}
	return group.Wait()
}

func (t *fileTree) syncAll() error {
	var all []image.Extent
	if err := fs.WalkDir(t.root.FS(), ".", func(path string, _ fs.DirEntry, err error) error {
		all = append(all, image.Extent{Path: path})
		return err
	}); err != nil {
		return err
	}
	return t.syncFiles(all)
}
