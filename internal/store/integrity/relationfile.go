package integrity

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"slipstream/internal/rangeset"
	"slipstream/internal/store"
)

const (
	pageBytes       = 8 << 10
	pageHeaderBytes = 24
	segmentPages    = 1 << 30 / pageBytes
	// missingFilePages is the size of a relation that has no file.
	missingFilePages = -1
)

type (
	pageRange = rangeset.Range[int64]
	pageSet   = rangeset.Set[int64]
)

func getSegmentPath(firstPath string, segmentIndex int64) string {
	if segmentIndex == 0 {
		return firstPath
	}
	return fmt.Sprintf("%s.%d", firstPath, segmentIndex)
}

// measurement is the size of a relation's main fork.
type measurement struct {
	pageCount int64
	segments  []fs.FileInfo
	// isDurable is set once the segments have been synced.
	isDurable bool
}

func (m *measurement) getModificationTime() (latest time.Time) {
	for _, segment := range m.segments {
		if segment.ModTime().After(latest) {
			latest = segment.ModTime()
		}
	}
	return latest
}

// measureFile returns the size that the server would find: it stops at the first segment that is not full.
func measureFile(firstPath string) (measured measurement, err error) {
	for {
		segment, err := os.Stat(getSegmentPath(firstPath, int64(len(measured.segments))))
		switch {
		case errors.Is(err, fs.ErrNotExist) && len(measured.segments) == 0:
			return measurement{pageCount: missingFilePages}, nil
		case errors.Is(err, fs.ErrNotExist):
			return measured, nil
		case err != nil:
			return measured, err
		}
		measured.pageCount, measured.segments = measured.pageCount+segment.Size()/pageBytes, append(measured.segments, segment)
		if segment.Size() < segmentPages*pageBytes {
			return measured, nil
		}
	}
}

// syncSegments makes the segments durable, except those that the checkpoint begun at checkpointTime has.
func syncSegments(directory string, segments []fs.FileInfo, checkpointTime time.Time) error {
	for _, segment := range segments {
		// Both times come from coarse clocks.
		if segment.ModTime().Before(checkpointTime.Add(-time.Second)) {
			continue
		}
		file, err := os.Open(filepath.Join(directory, segment.Name()))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		err = file.Sync()
		_ = file.Close()
		if err != nil {
			// The kernel may report a lost write only once, so the server would not learn of it.
			return fmt.Errorf("%w: %w", store.ErrDamaged, err)
		}
	}
	return nil
}

// pageHeader is the start of a page: PostgreSQL's PageHeaderData.
type pageHeader [pageHeaderBytes]byte

// isNew reports whether pd_upper is zero, as in a page that was never initialized.
func (h *pageHeader) isNew() bool { return binary.NativeEndian.Uint16(h[14:]) == 0 }

// isUsed reports whether the page has an LSN or a line pointer. Recovery would not restore one that was only initialized.
func (h *pageHeader) isUsed() bool {
	return !h.isNew() && (binary.NativeEndian.Uint64(h[:]) != 0 || binary.NativeEndian.Uint16(h[12:]) > pageHeaderBytes)
}

// readPageHeaders calls visit for each of the pages, in order. It skips those that do not exist.
func readPageHeaders(firstPath string, pages pageRange, visit func(pageIndex int64, header *pageHeader)) error {
	for pages.Len() > 0 {
		segmentIndex := pages.Start / segmentPages
		end := min(pages.End, (segmentIndex+1)*segmentPages)
		err := readSegmentHeaders(getSegmentPath(firstPath, segmentIndex), rangeset.NewRange(pages.Start, end), visit)
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, io.EOF) {
			return err
		}
		pages.Start = end
	}
	return nil
}

func readSegmentHeaders(segmentPath string, pages pageRange, visit func(pageIndex int64, header *pageHeader)) error {
	file, err := os.Open(segmentPath)
	if err != nil {
		return err
	}
	defer file.Close()
	var header pageHeader
	for pageIndex := pages.Start; pageIndex < pages.End; pageIndex++ {
		if _, err := file.ReadAt(header[:], pageIndex%segmentPages*pageBytes); err != nil {
			return err
		}
		visit(pageIndex, &header)
	}
	return nil
}
