package changelog

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"slipstream/internal/scheduling"
)

// A large payload is compressed in pieces, which all processors share. Each is a zstd frame. They follow a skippable
// frame with each piece's stored and raw size, as little-endian uint32 values. So any zstd decoder can also read them in sequence.
const (
	pieceBytes      = 512 << 10
	pieceIndexMagic = 0x184D2A50
	// pieceEntryBytes is the size of the skippable frame's header, and of each entry.
	pieceEntryBytes = 8
)

var (
	getPieceCompressor = sync.OnceValue(func() *zstd.Encoder { return newCompressor(scheduling.CountBulkRoutines()) })
	errPieceSizes      = errors.New("the sizes of its pieces do not match their index")
)

// compressPieces returns the parts of the payload for the concatenation of raw. They share no memory with it.
func compressPieces(raw ...[]byte) [][]byte {
	var pieces [][]byte
	for _, part := range raw {
		pieces = slices.AppendSeq(pieces, slices.Chunk(part, pieceBytes))
	}
	payload, group := make([][]byte, 1+len(pieces)), scheduling.NewBulkGroup()
	for number, piece := range pieces {
		group.Go(func() error {
			scratch := acquireBuffer()
			defer releaseBuffer(scratch)
			*scratch = getPieceCompressor().EncodeAll(piece, *scratch)
			payload[1+number] = slices.Clone(*scratch)
			return nil
		})
	}
	_ = group.Wait() // No function fails.
	appendEntry := func(first, second int) {
		payload[0] = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(payload[0], uint32(first)), uint32(second))
	}
	appendEntry(pieceIndexMagic, len(pieces)*pieceEntryBytes)
	for number, piece := range pieces {
		appendEntry(len(payload[1+number]), len(piece))
	}
	return payload
}

func readPieceEntry(entry []byte) (first, second int) {
	return int(binary.LittleEndian.Uint32(entry)), int(binary.LittleEndian.Uint32(entry[4:]))
}

// decompressPayload returns at most a few bytes more than rawSize.
func decompressPayload(payload []byte, rawSize int) ([]byte, error) {
	if len(payload) < pieceEntryBytes || binary.LittleEndian.Uint32(payload) != pieceIndexMagic {
		// The decompressor's fast path needs 16 spare bytes.
		return appendDecompressed(make([]byte, 0, rawSize+16), payload)
	}
	_, indexSize := readPieceEntry(payload)
	if payload = payload[pieceEntryBytes:]; indexSize > len(payload) || indexSize%pieceEntryBytes != 0 {
		return nil, errPieceSizes
	}
	raw, group := scheduling.MakeBuffer(rawSize, rawSize), scheduling.NewBulkGroup()
	unread, unwritten := payload[indexSize:], raw
	for entry := range slices.Chunk(payload[:indexSize], pieceEntryBytes) {
		storedSize, size := readPieceEntry(entry)
		if storedSize > len(unread) || size > len(unwritten) {
			return nil, errors.Join(group.Wait(), errPieceSizes)
		}
		input, output := unread[:storedSize], unwritten[:size:size]
		unread, unwritten = unread[storedSize:], unwritten[size:]
		group.Go(func() error {
			decoded, err := appendDecompressed(output[:0], input)
			if copy(output, decoded); err == nil && len(decoded) != size {
				return errPieceSizes
			}
			return err
		})
	}
	return raw[:len(raw)-len(unwritten)], group.Wait()
}
