package heap

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"slipstream/internal/datadir"
	"slipstream/internal/storefiles/backup"
)

const visibilityMapSuffix = "_vm"

// ErrFilesLost means that a table's files are shorter than a FileEnd says.
var ErrFilesLost = errors.New("the table's files lack pages that were on disk")

// FileEnd is the length of a heap, which is a table or its TOAST table.
type FileEnd struct {
	Relfilenode uint32 `json:"relfilenode"`
	// Path is relative to the data directory.
	Path      string `json:"path"`
	PageCount int64  `json:"page_count"`
}

// fork appends to the segment files of a relation's fork. It is safe for concurrent use.
type fork struct {
	path string
	// ownerPath is a file with the owner of the new ones, because the server can have another account than this process.
	ownerPath string

	mutex sync.Mutex
	// The pages before syncedCount are durable, and those before pageCount are reserved.
	syncedCount, pageCount int64
}

func formatSegmentPath(path string, pageNumber int64) string {
	return backup.FormatSegmentPath(path, uint32(pageNumber))
}

func getSegmentOffset(pageNumber int64) int64 { return pageNumber % backup.SegmentPages * pageBytes }

func getNextSegmentStart(pageNumber int64) int64 {
	return (pageNumber/backup.SegmentPages + 1) * backup.SegmentPages
}

// reserve returns the number of the first of pageCount new pages. It creates their files in order, because the server removes none after a gap.
func (f *fork) reserve(pageCount int64) (first int64, _ error) {
	const maxPageCount = 1<<32 - 2
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if first = f.pageCount; first+pageCount > maxPageCount {
		return 0, fmt.Errorf("%s would exceed PostgreSQL's limit of %d pages", f.path, maxPageCount)
	}
	f.pageCount += pageCount
	for pageNumber := first; pageNumber < f.pageCount; pageNumber = getNextSegmentStart(pageNumber) {
		if getSegmentOffset(pageNumber) == 0 {
			if err := f.createSegment(formatSegmentPath(f.path, pageNumber)); err != nil {
				return 0, err
			}
		}
	}
	return first, nil
}

func (f *fork) createSegment(path string) error {
	var owner syscall.Stat_t
	if err := syscall.Stat(f.ownerPath, &owner); err != nil {
		return fmt.Errorf("stat %s: %w", f.ownerPath, err)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(file.Chown(int(owner.Uid), int(owner.Gid)), file.Close())
}

// useSegments calls use for each file with any of the pageCount pages from first on. The arguments are the bounds of those pages in that file.
func useSegments(path string, openFlags int, first, pageCount int64, use func(file *os.File, offset, byteCount int64) error) error {
	for pageNumber, end := first, first+pageCount; pageNumber < end; pageNumber = getNextSegmentStart(pageNumber) {
		file, err := os.OpenFile(formatSegmentPath(path, pageNumber), openFlags|syscall.O_NOFOLLOW, 0)
		if err != nil {
			return err
		}
		byteCount := (min(end, getNextSegmentStart(pageNumber)) - pageNumber) * pageBytes
		if err := errors.Join(use(file, getSegmentOffset(pageNumber), byteCount), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// writePages starts the writeback of reserved pages. They stay in the page cache for the index builds.
func (f *fork) writePages(first int64, pages []byte) error {
	return useSegments(f.path, os.O_WRONLY, first, int64(len(pages))/pageBytes, func(file *os.File, offset, byteCount int64) error {
		_, err := file.WriteAt(pages[:byteCount], offset)
		if pages = pages[byteCount:]; err == nil {
			_ = unix.SyncFileRange(int(file.Fd()), offset, byteCount, unix.SYNC_FILE_RANGE_WRITE) // Without it, sync does the same.
		}
		return err
	})
}

// waitForWriteback keeps a slow disk from accumulating work for sync. It can consume the report of a write error, which sync then lacks.
func (f *fork) waitForWriteback(first, pageCount int64) error {
	return useSegments(f.path, os.O_WRONLY, first, pageCount, func(file *os.File, offset, byteCount int64) error {
		if err := unix.SyncFileRange(int(file.Fd()), offset, byteCount, unix.SYNC_FILE_RANGE_WAIT_BEFORE); err != nil && !errors.Is(err, errors.ErrUnsupported) {
			return fmt.Errorf("write %s to disk: %w", file.Name(), err)
		}
		return nil
	})
}

// sync follows the writes of all reserved pages, and returns their number.
func (f *fork) sync() (pageCount int64, _ error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.syncedCount == f.pageCount {
		return f.pageCount, nil
	}
	err := useSegments(f.path, os.O_WRONLY, f.syncedCount, f.pageCount-f.syncedCount, func(file *os.File, _, _ int64) error { return file.Sync() })
	if err = errors.Join(err, datadir.SyncDirectory(filepath.Dir(f.path))); err == nil {
		f.syncedCount = f.pageCount
	}
	return f.pageCount, err
}

// writeVisibilityMap durably marks the heap's pageCount pages as frozen.
func (f *fork) writeVisibilityMap(pageCount int64) error {
	visibilityMap := &fork{path: f.path + visibilityMapSuffix, ownerPath: f.ownerPath}
	_, err := visibilityMap.reserve((pageCount + pagesPerMapPage - 1) / pagesPerMapPage)
	var mapPage page
	for mapIndex := int64(0); mapIndex < visibilityMap.pageCount && err == nil; mapIndex++ {
		formatMapPage(&mapPage, mapIndex, pageCount)
		err = visibilityMap.writePages(mapIndex, mapPage[:])
	}
	if err == nil {
		_, err = visibilityMap.sync()
	}
	return err
}

// Restore removes what was written after the call of Sync that returned ends. The server must not have read these heaps since its start.
func Restore(dataDirectory string, ends []FileEnd) error {
	for _, end := range ends {
		path := filepath.Join(dataDirectory, end.Path)
		if err := errors.Join(truncateFork(path, end.PageCount), truncateFork(path+visibilityMapSuffix, 0)); err != nil {
			return err
		}
	}
	return nil
}

// truncateFork leaves the later segments in place and empty, as PostgreSQL does.
func truncateFork(path string, pageCount int64) error {
	for first := int64(0); ; first += backup.SegmentPages {
		byteCount := min(max(pageCount-first, 0), backup.SegmentPages) * pageBytes
		file, err := os.OpenFile(formatSegmentPath(path, first), os.O_WRONLY|syscall.O_NOFOLLOW, 0)
		if errors.Is(err, fs.ErrNotExist) && byteCount == 0 {
			return nil
		} else if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: %w", ErrFilesLost, err)
		} else if err != nil {
			return err
		}
		if err := errors.Join(shortenFile(file, byteCount), file.Close()); err != nil {
			return err
		}
	}
}

func shortenFile(file *os.File, byteCount int64) error {
	switch info, err := file.Stat(); {
	case err != nil:
		return err
	case info.Size() < byteCount:
		return fmt.Errorf("%w: %s has %d bytes, expected %d", ErrFilesLost, file.Name(), info.Size(), byteCount)
	case info.Size() == byteCount:
		return nil
	}
	return errors.Join(file.Truncate(byteCount), file.Sync())
}
