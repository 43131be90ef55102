// Package source defines how a relay receives the primary's changes, and the Assembler that
// turns the interleaved changes of open transactions into change log records.
package source

import (
	"context"
	"log/slog"

	"slipstream/internal/change"
)

// Sink receives the records of a Source.
type Sink interface {
	// Append copies what it keeps of record. It may block, which is the source's backpressure.
	Append(record *change.Record) error
	// Flush makes the appended records available now, because the source has no more input.
	Flush() error
}

// Source reads the primary's changes through one replication slot.
type Source interface {
	// Run connects once and delivers a Reset, then every commit with a position greater than
	// after, until an error occurs or ctx ends. Call it again to reconnect. The error wraps
	// change.ErrGap if the slot is missing, invalidated or past after, and change.ErrHistory if
	// after on history is not in the primary's history.
	Run(ctx context.Context, history change.History, after change.Position, sink Sink) error
	// Initialize drops any earlier slot and state, creates the slot and returns the position
	// from which Run is complete.
	Initialize(ctx context.Context) (change.History, change.Position, error)
	// Confirm reports that the log is on disk through durable. It is safe for concurrent use.
	Confirm(durable change.Position)
}

// Config configures a Source.
type Config struct {
	PrimaryDSN string
	SlotName   string
	// StateDirectory holds the files that the source needs to resume.
	StateDirectory string
	Logger         *slog.Logger
}
