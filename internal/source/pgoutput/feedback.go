package pgoutput

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/change"
	"slipstream/internal/primary"
)

const feedbackInterval = 500 * time.Millisecond

// feedback confirms the slot only through the log's durable end, which makes a later slot position proof of a gap.
type feedback struct {
	sender  *primary.Feedback
	writer  io.Writer
	durable *atomic.Uint64
	// confirmed is the position through which this connection confirms nothing.
	confirmed change.Position
	// received is the end of WAL in the latest keepalive.
	received atomic.Uint64
}

func newFeedback(writer io.Writer, durable *atomic.Uint64, confirmed change.Position) *feedback {
	return &feedback{sender: primary.NewFeedback(), writer: writer, durable: durable, confirmed: confirmed}
}

func (f *feedback) handleKeepalive(walEnd change.Position, replyRequested bool) {
	f.received.Store(uint64(walEnd))
	if replyRequested {
		f.sender.RequestReply()
	}
}

// run sends updates until a write fails or ctx ends.
func (f *feedback) run(ctx context.Context) error {
	return f.sender.Run(ctx, feedbackInterval, func() change.Position { return change.Position(f.received.Load()) },
		func(updates ...pgproto3.FrontendMessage) error { return primary.WriteMessages(f.writer, updates...) })
}

// getFlushed returns the position to which the slot may advance, or zero.
func (f *feedback) getFlushed() change.Position {
	if durable := change.Position(f.durable.Load()); durable > f.confirmed {
		return durable
	}
	return 0
}
