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

// SummaryTarget identifies a transaction by one of its fields. The others are zero.
type SummaryTarget struct {
	// XID is its top-level ID, and FileNumber the relfilenode of a file in which it has changed a row.
	XID, FileNumber uint32
	// HasUnmatchedConfirmation selects one that confirms a speculative insert after a nested one has ended.
	HasUnmatchedConfirmation bool
}

// SummarizeFunc returns the Summary of the first transaction that commits after after and matches target.
// The logical slot config.SlotName must retain its WAL.
type SummarizeFunc func(ctx context.Context, config Config, after change.Position, target SummaryTarget) (Summary, error)
