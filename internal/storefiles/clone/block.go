package clone

import (
	"io"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"slipstream/internal/scheduling"
)

const (
	// Each part of a block has its own timeout, so that a slow network is not silence.
	partBytes = 64 << 10
	// maxEncoderCount is the number of blocks that a source compresses at a time, on at most half of its cores.
	maxEncoderCount = 8
	// probeInterval is the number of uncompressed blocks after which a stream measures the cost of compression again.
	probeInterval = 64
)

var getEncoder = sync.OnceValues(func() (*zstd.Encoder, error) {
	return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<17),
		zstd.WithEncoderConcurrency(min(max(scheduling.GetCount()/2, 1), maxEncoderCount)))
})

var getDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxMemory(blockBytes), zstd.WithDecoderConcurrency(maxEncoderCount))
})

// sendBlock answers a read that has arrived at requestTime. The content follows the response unless the receiver has it.
func (l *link) sendBlock(received request, requestTime time.Time, content []byte, removedPaths []string) error {
	answer := response{Hash: xxh3.Hash128(content), RemovedPaths: removedPaths}
	if answer.Hash == received.Hash {
		content = nil
	} else if received.PrefersCompression {
		encoder, err := getEncoder()
		if err != nil {
			return err
		}
		startTime := time.Now()
		if l.compressed = encoder.EncodeAll(content, l.compressed[:0]); len(l.compressed) < len(content) {
			content, answer.CompressedBytes = l.compressed, len(l.compressed)
		}
		answer.CompressionTime = time.Since(startTime)
	}
	answer.SourceTime = time.Since(requestTime)
	err := l.send(answer, sessionTimeout)
	for part := range slices.Chunk(content, partBytes) {
		if err == nil {
			_ = l.conn.SetWriteDeadline(time.Now().Add(sessionTimeout))
			_, err = l.conn.Write(part)
		}
	}
	return err
}

// receiveBlock follows a call of read at requestTime, and tells l.compression what the block has cost. Its error is a *refusal.
func (l *link) receiveBlock(content []byte, answer response, requestTime time.Time) error {
	sent := content
	if answer.CompressedBytes < 0 || answer.CompressedBytes > len(content) {
		return newRefusal(refusedForGood, "a block of %d bytes has the compressed size %d", len(content), answer.CompressedBytes)
	} else if answer.CompressedBytes > 0 {
		l.compressed = slices.Grow(l.compressed[:0], answer.CompressedBytes)[:answer.CompressedBytes]
		sent = l.compressed
	}
	for part := range slices.Chunk(sent, partBytes) {
		_ = l.conn.SetReadDeadline(time.Now().Add(silenceTimeout))
		if _, err := io.ReadFull(l.reader, part); err != nil {
			return newRefusal(refusedForNow, "receive a block: %v", err)
		}
	}
	l.compression.addBlock(len(content), len(sent), answer.CompressionTime, max(0, time.Since(requestTime)-answer.SourceTime-l.roundTrip))
	if answer.CompressedBytes > 0 {
		if err := decompressBlock(sent, content); err != nil {
			return newRefusal(refusedForNow, "decompress a block: %v", err)
		}
	}
	if xxh3.Hash128(content) != answer.Hash {
		return newRefusal(refusedForNow, "a block has changed in transit")
	}
	return nil
}

// decompressBlock fills all of content.
func decompressBlock(compressed, content []byte) error {
	decoder, err := getDecoder()
	if err != nil {
		return err
	}
	decoded, err := decoder.DecodeAll(compressed, content[:0:len(content)])
	if err == nil && len(decoded) != len(content) {
		return io.ErrUnexpectedEOF
	}
	copy(content, decoded) // The library does not promise to use the given array.
	return err
}

// compressionChoice decides for one stream whether compression saves more time on the network than it takes on the source.
// Both times include waits: in the network's queues, and for a free encoder. So the streams of a transfer balance the two.
type compressionChoice struct {
	// networkNanoseconds is a moving average for each byte that was sent.
	networkNanoseconds float64
	// These are of the latest block that the source has tried to compress: the time for each byte, and the share of the bytes that it saved.
	encoderNanoseconds, savedShare float64
	// remainingCount is the number of blocks until the next probe.
	remainingCount int
}

// addBlock takes a compressionTime of zero if the source has not tried.
func (c *compressionChoice) addBlock(contentBytes, sentBytes int, compressionTime, networkTime time.Duration) {
	if c.remainingCount--; sentBytes == 0 {
		return
	}
	c.networkNanoseconds += (float64(networkTime)/float64(sentBytes) - c.networkNanoseconds) / 4
	if compressionTime > 0 {
		c.encoderNanoseconds, c.savedShare = float64(compressionTime)/float64(contentBytes), 1-float64(sentBytes)/float64(contentBytes)
		c.remainingCount = probeInterval
	}
}

func (c *compressionChoice) prefersCompression() bool {
	return c.remainingCount <= 0 || c.networkNanoseconds*c.savedShare > c.encoderNanoseconds
}
