package primary

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/change"
	"slipstream/internal/notify"
)

var postgresEpoch = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// Feedback sends the standby status updates of a replication connection from its own goroutine, so
// that they continue while the connection's reader is blocked.
type Feedback struct {
	// replyRequests holds a wakeup while the server waits for a reply.
	replyRequests chan struct{}
	// flushed is the argument of confirmPosition until it is sent, and then zero.
	flushed atomic.Uint64
}

// NewFeedback returns a Feedback that sends nothing before Run.
func NewFeedback() *Feedback { return &Feedback{replyRequests: make(chan struct{}, 1)} }

// RequestReply answers a keepalive that asks for a reply. It does not block.
func (f *Feedback) RequestReply() { notify.Wake(f.replyRequests) }

// confirmPosition moves the slot to flushed, with a single update. It does not block.
func (f *Feedback) confirmPosition(flushed change.Position) {
	f.flushed.Store(uint64(flushed))
	f.RequestReply()
}

// Run sends updates until send fails or ctx ends. Those at each interval request a reply, which is
// how the reader detects a dead connection.
//
// A walsender that shuts down waits until the flush position, or the write position if that is zero,
// equals its end of WAL. So the last update always has a zero flush position, which leaves the slot alone.
func (f *Feedback) Run(ctx context.Context, interval time.Duration, getReceived func() change.Position, send func(...pgproto3.FrontendMessage) error) error {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		requestsReply := false
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
			requestsReply = true
		case <-f.replyRequests:
		}
		received, flushed := getReceived(), change.Position(f.flushed.Swap(0))
		var updates []pgproto3.FrontendMessage
		if flushed != 0 {
			updates = append(updates, newStatusUpdate(flushed, flushed, false))
		}
		if err := send(append(updates, newStatusUpdate(received, 0, requestsReply))...); err != nil {
			return fmt.Errorf("send a status update to the primary: %w", err)
		}
	}
}

func newStatusUpdate(written, flushed change.Position, requestsReply bool) *pgproto3.CopyData {
	data := []byte{'r'}
	for _, field := range []uint64{uint64(written), uint64(flushed), uint64(flushed), uint64(time.Since(postgresEpoch).Microseconds())} {
		data = binary.BigEndian.AppendUint64(data, field)
	}
	if requestsReply {
		return &pgproto3.CopyData{Data: append(data, 1)}
	}
	return &pgproto3.CopyData{Data: append(data, 0)}
}
