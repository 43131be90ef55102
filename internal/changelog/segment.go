package changelog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"

	"slipstream/internal/scheduling"
)

// readBlockBytes is the size of one disk read, and of a batch that a cursor returns.
const readBlockBytes = 256 << 10

// segmentReader reads verified frames from segment files. It keeps one file open.
type segmentReader struct {
	directory string
	file      *os.File
	base      Offset
	buffer    []byte
}

// readFrames appends the frames from offset on that fit in blockBytes, and at least one. It stays
// before segment.end. The frames are valid until the next call.
func (r *segmentReader) readFrames(frames []Frame, segment segmentFile, offset Offset, blockBytes int) ([]Frame, error) {
	data, err := r.readBlock(segment, offset, blockBytes)
	if err != nil {
		return nil, err
	}
	size, err := parseFrameSize(data)
	if err == nil && size > len(data) {
		if data, err = r.readBlock(segment, offset, size); err != nil {
			return nil, err
		}
	}
	// An error in a later frame is left for the call that starts there.
	previousCount := len(frames)
	for err == nil {
		var frame Frame
		if frame, err = ParseFrame(data[:min(size, len(data))]); err != nil {
			break
		}
		if frame.Offset() != offset {
			err = fmt.Errorf("%w: frame names offset %d", ErrCorrupt, frame.Offset())
			break
		}
		frames, data, offset = append(frames, frame), data[size:], frame.End()
		size, err = parseFrameSize(data)
	}
	if len(frames) == previousCount {
		return nil, fmt.Errorf("%s at byte %d: %w", r.file.Name(), offset-segment.base, err)
	}
	return frames, nil
}

func (r *segmentReader) readBlock(segment segmentFile, offset Offset, size int) ([]byte, error) {
	if r.file == nil || r.base != segment.base {
		r.close()
		file, err := os.Open(getSegmentPath(r.directory, segment.base))
		if err != nil {
			return nil, classifyReadError(err)
		}
		r.file, r.base = file, segment.base
	}
	size = int(min(Offset(size), segment.end-offset))
	if size > cap(r.buffer) || cap(r.buffer) > maxPooledBufferBytes {
		r.buffer = scheduling.MakeBuffer(0, max(size, readBlockBytes))
	}
	count, err := r.file.ReadAt(r.buffer[:size], int64(offset-segment.base))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, classifyReadError(err)
	}
	return r.buffer[:count], nil
}

// classifyReadError separates lost data from transient failures such as a lack of file descriptors.
func classifyReadError(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

func (r *segmentReader) close() {
	if r.file != nil {
		r.file.Close()
		r.file = nil
	}
}
