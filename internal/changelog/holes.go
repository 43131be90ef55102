package changelog

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// A slow transaction has a few frames in every segment. So a segment before the start of the log keeps only the frames of the streams
// that are open there, and the rest of its file becomes holes. That needs no free space, and changes no offset.

// countHoleBytes returns the part of a file's size that has no blocks.
func countHoleBytes(info fs.FileInfo) int64 {
	const blockBytes = 512
	return max(0, info.Size()-info.Sys().(*syscall.Stat_t).Blocks*blockBytes)
}

// listFramesOf returns the offsets of the frames that streams have in the file, in ascending order.
func (f segmentFile) listFramesOf(streams []*streamSpan) (offsets []Offset) {
	for _, stream := range streams {
		first, _ := slices.BinarySearch(stream.Frames, f.base)
		last, _ := slices.BinarySearch(stream.Frames, f.end)
		offsets = append(offsets, stream.Frames[first:last]...)
	}
	slices.Sort(offsets)
	return offsets
}

// punchHoles frees the blocks of file that hold none of the frames at offsets, and returns countHoleBytes.
// The manifest must name a start after the file. A file system without holes keeps the whole file.
func punchHoles(directory string, file segmentFile, offsets []Offset) (holeBytes int64, err error) {
	segment, err := os.OpenFile(getSegmentPath(directory, file.base), os.O_RDWR, 0)
	if err != nil {
		return 0, err
	}
	defer segment.Close()
	header, holeStart := make([]byte, frameHeaderSize), file.base
	for _, offset := range append(offsets, file.end) {
		if offset > holeStart {
			err := unix.Fallocate(int(segment.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(holeStart-file.base), int64(offset-holeStart))
			if errors.Is(err, errors.ErrUnsupported) {
				return 0, nil
			} else if err != nil {
				return 0, fmt.Errorf("free the trimmed frames of %s: %w", segment.Name(), err)
			}
		}
		if offset == file.end {
			break
		}
		count, _ := segment.ReadAt(header, int64(offset-file.base)) // parseFrameSize rejects a short header.
		size, err := parseFrameSize(header[:count])
		if err != nil {
			break // The cursor that needs the frame reports it.
		}
		holeStart = offset + Offset(size)
	}
	info, err := segment.Stat()
	if err != nil {
		return 0, err
	}
	return countHoleBytes(info), nil
}
