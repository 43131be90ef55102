package wal

import (
	"errors"
	"fmt"
	"io/fs"

	"slipstream/internal/change"
	"slipstream/internal/source/wal/catalog"
	"slipstream/internal/source/wal/xlog"
)

const checkpointFileName = "wal-checkpoint"

// checkpoint is the state from which a decoder resumes.
type checkpoint struct {
	History change.History
	Format  xlog.Format
	// Position is the record boundary at which Catalog and Transactions were copied. The slot
	// retains the WAL from here.
	Position     change.Position
	Catalog      *catalog.State
	Transactions []savedTransaction
	// SettledAt is a position by which every one of Transactions that has rows had ended.
	SettledAt change.Position
	// CompleteFrom is the position of the last commit that was delivered before SettledAt. Resuming
	// delivers every later commit whole.
	CompleteFrom change.Position
}

type savedTransaction struct {
	XID                 uint32
	Subtransactions     []xidGroup
	IsPrepared, HasRows bool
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
