package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"slipstream/internal/change"
	"slipstream/internal/schema/description"
	"slipstream/internal/source/wal/catalog"
	"slipstream/internal/source/wal/xlog"
)

const checkpointFileName = "wal-checkpoint"

// checkpoint is the state from which a decoder resumes.
type checkpoint struct {
	History change.History
	Format  xlog.Format
	// Position is the record boundary at which Catalog and Transactions were copied.
	Position change.Position
	// ReplayFrom, unless it is 0, precedes every record of those of Transactions that have IsReplayed.
	ReplayFrom change.Position
	// Horizon, unless it is 0, is the last record before Position that lists the running transactions. The slot
	// retains it, so that a decoder that has lost this file can prove where the open transactions begin.
	Horizon      change.Position
	Catalog      *catalog.State
	Transactions []savedTransaction
	// SettledAt is a position by which every one of Transactions that has rows and is not replayed had ended.
	SettledAt change.Position
	// CompleteFrom is the position of the last commit that was delivered before SettledAt. Resuming
	// delivers every later commit whole.
	CompleteFrom change.Position
	// FollowsRestart is decoder.followsRestart at Position.
	FollowsRestart bool
}

type savedTransaction struct {
	XID                       uint32
	Subtransactions           []xidGroup
	IsPrepared, HasRows       bool
	IsReplayed, PredatesSetup bool
	Undescribed               description.UncapturedWrites
}

// getStart returns the position from which resuming reads the WAL.
func (c *checkpoint) getStart() change.Position { return cmp.Or(c.ReplayFrom, c.Position) }

// getRetainedPosition returns the position from which the slot keeps the WAL.
func (c *checkpoint) getRetainedPosition() change.Position {
	return min(c.getStart(), cmp.Or(c.Horizon, c.Position))
}

func (c *checkpoint) validate() error {
	if c.Catalog == nil {
		return errors.New("it has no catalog")
	}
	return c.Format.Validate()
}

// loadCheckpoint returns an error that wraps change.ErrGap if the file is missing or damaged.
func loadCheckpoint(path string) (*checkpoint, error) {
	loaded := &checkpoint{}
	switch err := loadState(path, loaded); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%w: the WAL decoder's checkpoint %s does not exist", change.ErrGap, path)
	case errors.Is(err, errStateDamaged):
		return nil, fmt.Errorf("%w: the WAL decoder's checkpoint %w", change.ErrGap, err)
	case err != nil:
		return nil, err
	}
	return loaded, nil
}
