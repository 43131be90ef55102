package integrity

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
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

func (h *pageHeader) getLinePointerEnd() int { return int(binary.NativeEndian.Uint16(h[12:])) }

// isUsed reports whether the page has an LSN or a line pointer. Recovery would not restore one that was only initialized.
func (h *pageHeader) isUsed() bool {
	return !h.isNew() && (binary.NativeEndian.Uint64(h[:]) != 0 || h.getLinePointerEnd() > pageHeaderBytes)
}

// readPageCount is the size of one read.
const readPageCount = 1 << 20 / pageBytes

// pageReader reads relations' pages. The zero value is ready.
type pageReader struct {
	// isDirect bypasses the page cache, where the file system allows that.
	isDirect bool
	buffer   []byte
}

// readPages calls visit for each of the pages, in order. It skips those that do not exist.
func (r *pageReader) readPages(firstPath string, pages pageRange, visit func(pageIndex int64, page *[pageBytes]byte)) error {
	for pages.Len() > 0 {
		segmentIndex := pages.Start / segmentPages
		end := min(pages.End, (segmentIndex+1)*segmentPages)
		err := r.readSegment(getSegmentPath(firstPath, segmentIndex), rangeset.NewRange(pages.Start, end), visit)
		if r.isDirect && errors.Is(err, syscall.EINVAL) {
			r.isDirect = false
			continue
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, io.EOF) {
			return err
		}
		pages.Start = end
	}
	return nil
}

func (r *pageReader) readSegment(segmentPath string, pages pageRange, visit func(pageIndex int64, page *[pageBytes]byte)) error {
	flags := os.O_RDONLY
	if r.isDirect {
		flags |= syscall.O_DIRECT
	}
	file, err := os.OpenFile(segmentPath, flags, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if r.buffer == nil {
		r.buffer = make([]byte, readPageCount*pageBytes) // Go aligns so large an allocation to 8 KiB.
	}
	for err == nil && pages.Len() > 0 {
		var size int
		size, err = file.ReadAt(r.buffer[:min(pages.Len(), readPageCount)*pageBytes], pages.Start%segmentPages*pageBytes)
		for offset := 0; offset+pageBytes <= size; offset, pages.Start = offset+pageBytes, pages.Start+1 {
			visit(pages.Start, (*[pageBytes]byte)(r.buffer[offset:]))
		}
	}
	return err
}

// readHeaders is readPages for the headers.
func (r *pageReader) readHeaders(firstPath string, pages pageRange, visit func(pageIndex int64, header *pageHeader)) error {
	return r.readPages(firstPath, pages, func(pageIndex int64, page *[pageBytes]byte) { visit(pageIndex, (*pageHeader)(page[:])) })
}
