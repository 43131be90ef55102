package changelog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"sync"

	"github.com/klauspost/compress/zstd"

	"slipstream/internal/change"
	"slipstream/internal/scheduling"
)

// ErrCorrupt is wrapped by every error that reports a damaged frame or file.
var ErrCorrupt = errors.New("change log is corrupt")

// Offset is a byte offset in a log. It is meaningful only together with the log's Incarnation.
type Offset uint64

const (
	// FormatVersion is the version of frames, the manifest and the checkpoint.
	FormatVersion = 2
	// minFormatVersion is the oldest version that is read. Its commits have no time.
	minFormatVersion = 1
	// MaxPayloadBytes limits a frame's payload, compressed or not. It exceeds PostgreSQL's row size limit.
	MaxPayloadBytes = 1<<31 - 1 - frameHeaderSize

	frameHeaderSize  = 40
	minCompressBytes = 256
	// maxSmallFrameBytes is the size up to which a frame of commits is compressed for speed: journal/decisions/relay/relay-cost.md.
	maxSmallFrameBytes = 64 << 10

	codecNone = 0
	codecZstd = 1
)

// Frame is the unit of storage and of transmission. Integers are big-endian.
//
//	 0 version (1)       1 codec (1)       2 kind (1)     3 zero (1)
//	 4 stream (4)        8 offset (8)     16 position (8)
//	24 stored size (4)  28 raw size (4)
//	32 CRC-32C of the stored payload (4)  36 CRC-32C of bytes 0 to 35 (4)
//	40 payload
//
// A frame of kind change.KindCommit holds any number of Commit and Heartbeat records. Any other
// frame holds exactly one record of its kind. So headers alone index the log, and a stream is
// replayed by sending its frames as they are.
type Frame []byte

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, checksumTable) }

func (f Frame) kind() change.Kind       { return change.Kind(f[2]) }
func (f Frame) stream() change.StreamID { return change.StreamID(binary.BigEndian.Uint32(f[4:])) }
func (f Frame) size() int               { return frameHeaderSize + int(binary.BigEndian.Uint32(f[24:])) }

func (f Frame) getHeaderChecksum() uint32 { return binary.BigEndian.Uint32(f[36:]) }

// Offset returns the offset of the frame's first byte.
func (f Frame) Offset() Offset { return Offset(binary.BigEndian.Uint64(f[8:])) }

// End returns the offset of the next frame.
func (f Frame) End() Offset { return f.Offset() + Offset(f.size()) }

// Position returns the position of the last commit in or before the frame.
func (f Frame) Position() change.Position { return change.Position(binary.BigEndian.Uint64(f[16:])) }

// RawSize returns the size of the uncompressed payload.
func (f Frame) RawSize() int { return int(binary.BigEndian.Uint32(f[28:])) }

// The constructors fail only on invalid options.
var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder { return newCompressor(4) })
	// getSmallCompressor has one state, which stays in the CPU's cache, and builds no Huffman tables.
	getSmallCompressor = sync.OnceValue(func() *zstd.Encoder { return newCompressor(1, zstd.WithNoEntropyCompression(true)) })
	// decompressors has one decoder for each concurrent call. A shared zstd.Decoder would use its states in turn, each with cold caches.
	decompressors = sync.Pool{New: func() any {
		decoder, err := zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxMemory(MaxPayloadBytes), zstd.WithDecoderConcurrency(1))
		if err != nil {
			panic(err)
		}
		return decoder
	}}
)

// appendDecompressed does not exceed the capacity of output.
func appendDecompressed(output, input []byte) ([]byte, error) {
	decoder := decompressors.Get().(*zstd.Decoder)
	defer decompressors.Put(decoder)
	return decoder.DecodeAll(input, output)
}

func newCompressor(maxConcurrency int, options ...zstd.EOption) *zstd.Encoder {
	encoder, err := zstd.NewWriter(nil, append([]zstd.EOption{zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithWindowSize(1 << 20), zstd.WithEncoderConcurrency(min(maxConcurrency, scheduling.GetCount()))}, options...)...)
	if err != nil {
		panic(err)
	}
	return encoder
}

// encodeFrame returns a frame without an offset and a position: completeHeader sets them.
func encodeFrame(kind change.Kind, stream change.StreamID, raw []byte) Frame {
	payload, codec := raw, byte(codecNone)
	if len(raw) >= minCompressBytes {
		scratch := acquireBuffer()
		defer releaseBuffer(scratch)
		compressor := getCompressor
		if kind == change.KindCommit && len(raw) <= maxSmallFrameBytes {
			compressor = getSmallCompressor
		}
		if *scratch = compressor().EncodeAll(raw, *scratch); len(*scratch) < len(raw) {
			payload, codec = *scratch, codecZstd
		}
	}
	return assembleFrame(kind, stream, codec, len(raw), payload)
}

// assembleFrame is encodeFrame for the parts of a stored payload.
func assembleFrame(kind change.Kind, stream change.StreamID, codec byte, rawSize int, parts ...[]byte) Frame {
	frame := Frame(scheduling.AppendParts(make([]byte, frameHeaderSize), parts...))
	payload := frame[frameHeaderSize:]
	frame[0], frame[1], frame[2] = FormatVersion, codec, byte(kind)
	binary.BigEndian.PutUint32(frame[4:], uint32(stream))
	binary.BigEndian.PutUint32(frame[24:], uint32(len(payload)))
	binary.BigEndian.PutUint32(frame[28:], uint32(rawSize))
	binary.BigEndian.PutUint32(frame[32:], computeChecksum(payload))
	return frame
}

func (f Frame) completeHeader(offset Offset, position change.Position) {
	binary.BigEndian.PutUint64(f[16:], uint64(position))
	binary.BigEndian.PutUint64(f[8:], uint64(offset))
	binary.BigEndian.PutUint32(f[36:], computeChecksum(f[:36]))
}

// parseFrameSize verifies the header at the start of data and returns the size of its frame.
func parseFrameSize(data []byte) (int, error) {
	if len(data) < frameHeaderSize {
		return 0, fmt.Errorf("%w: frame header has %d of %d bytes", ErrCorrupt, len(data), frameHeaderSize)
	}
	header := Frame(data)
	switch {
	case header.getHeaderChecksum() != computeChecksum(header[:36]):
		return 0, fmt.Errorf("%w: frame header checksum mismatch", ErrCorrupt)
	case header[0] < minFormatVersion || header[0] > FormatVersion || header[1] > codecZstd:
		return 0, fmt.Errorf("%w: frame has version %d and codec %d", ErrCorrupt, header[0], header[1])
	case header.size()-frameHeaderSize > MaxPayloadBytes || header.RawSize() > MaxPayloadBytes:
		return 0, fmt.Errorf("%w: frame of %d bytes (%d uncompressed) exceeds the limit of %d",
			ErrCorrupt, header.size(), header.RawSize(), MaxPayloadBytes)
	}
	return header.size(), nil
}

// ParseFrame verifies that data is exactly one intact frame.
func ParseFrame(data []byte) (Frame, error) {
	size, err := parseFrameSize(data)
	if err != nil {
		return nil, err
	}
	frame := Frame(data)
	if size != len(data) {
		return nil, fmt.Errorf("%w: frame at offset %d has %d bytes, expected %d", ErrCorrupt, frame.Offset(), len(data), size)
	}
	if binary.BigEndian.Uint32(frame[32:]) != computeChecksum(frame[frameHeaderSize:]) {
		return nil, fmt.Errorf("%w: payload checksum mismatch in the frame at offset %d", ErrCorrupt, frame.Offset())
	}
	return frame, nil
}

// DecodeRecords appends the frame's records to records. They point into new memory, or into
// the frame if it is not compressed.
func (f Frame) DecodeRecords(records []change.Record) ([]change.Record, error) {
	raw, err := []byte(f[frameHeaderSize:]), error(nil)
	if f[1] == codecZstd {
		if raw, err = decompressPayload(raw, f.RawSize()); err != nil {
			return nil, fmt.Errorf("%w: decompress the frame at offset %d: %w", ErrCorrupt, f.Offset(), err)
		}
	}
	if len(raw) != f.RawSize() || len(raw) == 0 {
		return nil, fmt.Errorf("%w: frame at offset %d has a payload of %d bytes, expected %d", ErrCorrupt, f.Offset(), len(raw), f.RawSize())
	}
	for len(raw) > 0 {
		records = append(records, change.Record{})
		if raw, err = records[len(records)-1].Decode(raw); err != nil {
			return nil, fmt.Errorf("%w: frame at offset %d: %w", ErrCorrupt, f.Offset(), err)
		}
	}
	return records, nil
}

// DecodeReset returns the history that the frame names, if it is a reset.
func (f Frame) DecodeReset() (history change.History, isReset bool, err error) {
	if f.kind() != change.KindReset {
		return history, false, nil
	}
	records, err := f.DecodeRecords(nil)
	if err != nil {
		return history, false, err
	}
	return records[0].History, true, nil
}

const maxPooledBufferBytes = 4 << 20

var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

func acquireBuffer() *[]byte { return bufferPool.Get().(*[]byte) }

func releaseBuffer(buffer *[]byte) {
	if cap(*buffer) <= maxPooledBufferBytes {
		*buffer = (*buffer)[:0]
		bufferPool.Put(buffer)
	}
}
