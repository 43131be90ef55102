package pgoutput

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"slipstream/internal/change"
)

const (
	feedbackInterval = 500 * time.Millisecond
	// statusUpdateSize is the length field of a CopyData message with a standby status update.
	statusUpdateSize = 4 + 1 + 4*8 + 1
)

var postgresEpoch = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// feedback sends standby status updates from its own goroutine, so they continue while the sink
// blocks the receiver.
type feedback struct {
	writer  io.Writer
	durable *atomic.Uint64
	// confirmed is the slot's confirmed position.
	confirmed change.Position
	// received is the end of WAL in the latest keepalive.
	received atomic.Uint64
	// replyRequests holds a token while the server waits for a reply.
	replyRequests chan struct{}
}

func newFeedback(writer io.Writer, durable *atomic.Uint64, confirmed change.Position) *feedback {
	return &feedback{writer: writer, durable: durable, confirmed: confirmed, replyRequests: make(chan struct{}, 1)}
}

func (f *feedback) handleKeepalive(walEnd change.Position, replyRequested bool) {
	f.received.Store(uint64(walEnd))
	if replyRequested {
		select {
		case f.replyRequests <- struct{}{}:
		default:
		}
	}
}

// run sends updates until a write fails or ctx ends.
//
// The slot is confirmed only through the log's durable end, which makes a later slot position
// proof of a gap. But a walsender that shuts down waits until the flush position, or the write
// position if that is zero, equals its end of WAL. So the last update always has a zero flush
// position, which leaves the slot alone.
func (f *feedback) run(ctx context.Context) error {
	ticker := time.NewTicker(feedbackInterval)
	defer ticker.Stop()
	var buffer []byte
	for {
		// Periodic updates request a reply, which is how the receiver detects a dead connection.
		requestReply := false
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
			requestReply = true
		case <-f.replyRequests:
		}
		buffer = buffer[:0]
		if durable := change.Position(f.durable.Load()); durable > f.confirmed {
			f.confirmed = durable
			buffer = appendStatusUpdate(buffer, durable, durable, false)
		}
		buffer = appendStatusUpdate(buffer, change.Position(f.received.Load()), 0, requestReply)
		if _, err := f.writer.Write(buffer); err != nil {
			return fmt.Errorf("send a status update to the primary: %w", err)
		}
	}
}

func appendStatusUpdate(buffer []byte, written, flushed change.Position, requestReply bool) []byte {
	buffer = append(binary.BigEndian.AppendUint32(append(buffer, backendCopyData), statusUpdateSize), 'r')
	for _, field := range []uint64{uint64(written), uint64(flushed), uint64(flushed), uint64(time.Since(postgresEpoch).Microseconds())} {
		buffer = binary.BigEndian.AppendUint64(buffer, field)
	}
	if requestReply {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}
