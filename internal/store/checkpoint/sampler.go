package checkpoint

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"slipstream/internal/source/wal/xlog"
)

const (
	// sampleStride is the number of WAL pages that one sampled page stands for.
	sampleStride      = 61
	sampleStrideBytes = sampleStride * xlog.PageSize

	maxRecordsPerImage = 20

	// The costs of redo, measured in journal/decisions/store/store-checkpoints.md.
	recordRedoTime   = 1000 * time.Nanosecond
	imageRedoTime    = 8 * time.Microsecond
	kibibyteRedoTime = 1000 * time.Nanosecond
)

// walContents describes a range of the WAL.
type walContents struct{ recordCount, imageCount, byteCount int64 }

// estimateRedoTime adds pageWriteTime for each image that makes redo evict a page and wait for the disk.
// A page has two images while a checkpoint runs, and otherwise the kernel's cache takes the first evictions.
func (c walContents) estimateRedoTime(bufferCount int64, pageWriteTime time.Duration) time.Duration {
	return time.Duration(c.recordCount)*recordRedoTime + time.Duration(c.imageCount)*imageRedoTime +
		time.Duration(c.byteCount>>10)*kibibyteRedoTime + time.Duration(max(c.imageCount-2*bufferCount, 0))*pageWriteTime
}

// isMostlyImages reports whether pages cause most of the writes, so that fewer checkpoints would save some.
func (c walContents) isMostlyImages() bool { return c.recordCount < maxRecordsPerImage*c.imageCount }

type pageSample struct {
	lsn                     int64
	recordCount, imageCount int
}

// walSampler reads the WAL files, because pg_stat_wal omits the work of open transactions.
type walSampler struct {
	directory    string
	segmentBytes int64
	nextLSN      int64
	samples      []pageSample
}

// estimateContents returns the contents from startLSN to endLSN, neither of which may decrease between calls.
func (s *walSampler) estimateContents(startLSN, endLSN int64) (walContents, error) {
	s.samples = slices.DeleteFunc(s.samples, func(sample pageSample) bool { return sample.lsn < startLSN })
	s.nextLSN = max(s.nextLSN, startLSN/xlog.PageSize*xlog.PageSize)
	if err := s.readSamples(endLSN); err != nil {
		return walContents{}, fmt.Errorf("sample the store's WAL: %w", err)
	}
	contents := walContents{byteCount: max(endLSN-startLSN, 0)}
	for _, sample := range s.samples {
		contents.recordCount += int64(sample.recordCount) * sampleStride
		contents.imageCount += int64(sample.imageCount) * sampleStride
	}
	return contents, nil
}

func (s *walSampler) readSamples(endLSN int64) error {
	for s.nextLSN+xlog.PageSize <= endLSN {
		if err := s.readSegmentSamples(min(endLSN, (s.nextLSN/s.segmentBytes+1)*s.segmentBytes)); err != nil {
			return err
		}
	}
	return nil
}

// readSegmentSamples skips a segment that a checkpoint has just removed.
func (s *walSampler) readSegmentSamples(endLSN int64) error {
	file, err := s.openSegment()
	if os.IsNotExist(err) {
		s.nextLSN = endLSN / xlog.PageSize * xlog.PageSize
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	var page [xlog.PageSize]byte
	for ; s.nextLSN+xlog.PageSize <= endLSN; s.nextLSN += sampleStrideBytes {
		if _, err := file.ReadAt(page[:], s.nextLSN%s.segmentBytes); err != nil {
			return err
		}
		recordCount, imageCount := xlog.CountRecords(&page)
		s.samples = append(s.samples, pageSample{s.nextLSN, recordCount, imageCount})
	}
	return nil
}

// openSegment opens the segment with nextLSN, on the latest timeline that has it.
func (s *walSampler) openSegment() (*os.File, error) {
	entries, err := os.ReadDir(s.directory)
	if err != nil {
		return nil, err
	}
	const timelineDigits = 8
	suffix := fmt.Sprintf("%08X%08X", s.nextLSN>>32, s.nextLSN%(1<<32)/s.segmentBytes)
	for _, entry := range slices.Backward(entries) {
		if name := entry.Name(); len(name) > timelineDigits && name[timelineDigits:] == suffix {
			return os.Open(filepath.Join(s.directory, name))
		}
	}
	return nil, os.ErrNotExist
}
