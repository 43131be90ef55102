package source

import (
	"context"

	"slipstream/internal/change"
)

// Summary stands for a committed transaction whose rows cannot be decoded.
type Summary struct {
	XID uint32
	// CommitLSN is the start of its commit record, and Position the end.
	CommitLSN, Position change.Position
	Time                change.CommitTime
	// Payloads are those of its schema changes, and of copy requests in place of its rows.
	Payloads [][]byte
}

// SummarizeFunc returns the Summary of the first transaction that commits after after and has changed a row in the file
// with the relfilenode fileNumber. The logical slot config.SlotName must retain its WAL.
type SummarizeFunc func(ctx context.Context, config Config, after change.Position, fileNumber uint32) (Summary, error)
