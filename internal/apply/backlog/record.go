package backlog

import (
	"iter"

	"slipstream/internal/change"
)

// ID identifies a Record in its store. It is never zero.
type ID int64

// Progress is the part of a Record that a catch-up advances.
type Progress struct {
	// The tables are complete through Position, except for the backlog from Offset on.
	History  change.History
	Position change.Position
	// Offset counts the blocks of Record.Rows, and then the ordinals of the commit.
	Offset uint64
}

// Record is the durable state of a catch-up.
type Record struct {
	ID ID
	Progress
	Tables []change.TableID
	// Rows, which are blocks of encoded changes, and Selection are the backlog. Both are nil without one.
	Rows      [][]byte
	Selection *Selection
}

// HasBacklog reports whether the tables may lack changes of the commit at Position.
func (r *Record) HasBacklog() bool { return len(r.Rows) > 0 || r.Selection != nil }

// Block is consecutive changes of a backlog.
type Block struct {
	Changes []byte
	// EndOffset is the Progress.Offset after them.
	EndOffset uint64
}

// ListBlocks returns the backlog from r.Offset on. transaction is the one that r.Selection, if that is set, refers to.
func (r *Record) ListBlocks(transaction *Transaction) iter.Seq2[Block, error] {
	return func(yield func(Block, error) bool) {
		storedCount := uint64(len(r.Rows))
		for offset := r.Offset; offset < storedCount; offset++ {
			if !yield(Block{r.Rows[offset], offset + 1}, nil) {
				return
			}
		}
		if r.Selection == nil {
			return
		}
		reader := selectionReader{r.Selection, transaction, r.Selection.Unapplied.NewReader(), max(r.Offset, storedCount) - storedCount}
		var first uint64
		for sequence, indexes := range transaction.Indexes {
			end := first + transaction.Excluded.CountMissing(indexes)
			selected, err := reader.readChunk(sequence, first, end)
			if first = end; (len(selected) > 0 || err != nil) && !yield(Block{selected, storedCount + end}, err) {
				return
			}
		}
	}
}

type selectionReader struct {
	selection    *Selection
	transaction  *Transaction
	unapplied    *PartsReader
	startOrdinal uint64
}

// readChunk returns the selected changes of the chunk that has the ordinals [first, end).
func (r *selectionReader) readChunk(sequence int, first, end uint64) (selected []byte, _ error) {
	if parts, runEnd := r.unapplied.FindRun(first); end <= max(first, r.startOrdinal) || parts == 0 && runEnd >= end {
		return nil, nil
	}
	encoded, err := r.transaction.Chunks.Read(sequence)
	if err == nil {
		encoded, err = removeVoided(encoded, r.transaction.Indexes[sequence], r.transaction.Excluded)
	}
	if err != nil {
		return nil, err
	}
	selected = make([]byte, 0, len(encoded))
	nextOrdinal := first
	err = change.VisitChanges(encoded, func(next *change.Change) error {
		ordinal := nextOrdinal
		nextOrdinal++
		firstOrdinal, hasTable := r.selection.FirstOrdinals[next.Table]
		if parts, _ := r.unapplied.FindRun(ordinal); hasTable && next.Op != change.OpTruncate && ordinal >= max(firstOrdinal, r.startOrdinal) && parts.Select(next) {
			selected = next.AppendTo(selected)
		}
		return nil
	})
	return selected, err
}
