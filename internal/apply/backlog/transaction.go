package backlog

import (
	"context"
	"errors"
	"fmt"

	"slipstream/internal/change"
	"slipstream/internal/rangeset"
)

// ErrDifferentTransaction means that a log lacks the changes from which a Selection was made.
var ErrDifferentTransaction = errors.New("the log has other changes than those that the replica has partly applied")

// Queue is an append-only sequence of immutable entries, numbered from zero, that is safe for concurrent use.
type Queue interface {
	// Append adds the entry even if it returns an error.
	Append(entry []byte) (sequence int, _ error)
	Read(sequence int) ([]byte, error)
	Close()
}

// Transaction is the changes of one commit, as some log has sent them.
type Transaction struct {
	// Chunks has an entry for each element of Indexes.
	Chunks  Queue
	Indexes []rangeset.Range[uint64]
	// Excluded has the indexes of the changes without an ordinal.
	Excluded rangeset.Set[uint64]
}

// ExcludeSchemaChanges adds the indexes of the schema changes in encoded to excluded, and returns the index after the last change.
func ExcludeSchemaChanges(excluded *rangeset.Set[uint64], encoded []byte, firstIndex uint64) (endIndex uint64, _ error) {
	endIndex = firstIndex
	err := change.VisitChanges(encoded, func(next *change.Change) error {
		if endIndex++; next.Op == change.OpSchema {
			excluded.Add(rangeset.NewRange(endIndex-1, endIndex))
		}
		return nil
	})
	return endIndex, err
}

// Close accepts a nil Transaction.
func (t *Transaction) Close() {
	if t != nil {
		t.Chunks.Close()
	}
}

func (t *Transaction) addChunk(record *change.Record) error {
	endIndex, err := ExcludeSchemaChanges(&t.Excluded, record.Changes, record.FirstIndex)
	if err != nil {
		return err
	}
	t.Indexes = append(t.Indexes, rangeset.NewRange(record.FirstIndex, endIndex))
	_, err = t.Chunks.Append(record.Changes)
	return err
}

func (t *Transaction) checkDigest(expected Digest) error {
	var actual Digest
	for sequence, indexes := range t.Indexes {
		encoded, err := t.Chunks.Read(sequence)
		if err == nil {
			err = actual.AddChunk(encoded, indexes, t.Excluded)
		}
		if err != nil {
			return err
		}
	}
	if actual != expected {
		return fmt.Errorf("%w: their digest is %+v; expected %+v", ErrDifferentTransaction, actual, expected)
	}
	return nil
}

// FetchTransaction returns the commit at r.Position, which r.Selection refers to. readLog returns the records after the position before that.
func (r *Record) FetchTransaction(ctx context.Context, readLog func(context.Context) ([]change.Record, error), newQueue func() Queue) (*Transaction, error) {
	open := map[change.StreamID]*Transaction{}
	closeAll := func() {
		for _, transaction := range open {
			transaction.Close()
		}
		clear(open)
	}
	defer closeAll()
	for {
		records, err := readLog(ctx)
		for index := 0; index < len(records) && err == nil; index++ {
			record := &records[index]
			if record.IsCommit() && record.Position != r.Position {
				return nil, fmt.Errorf("%w: its next commit is at %s; expected %s", ErrDifferentTransaction, record.Position, r.Position)
			}
			if record.Kind == change.KindReset {
				closeAll()
			} else if err = addRecord(open, record, newQueue); err == nil && record.IsCommit() {
				committed := open[record.Stream]
				if err = committed.checkDigest(r.Selection.Digest); err == nil {
					delete(open, record.Stream)
					return committed, nil
				}
			}
		}
		if err != nil {
			return nil, err
		}
	}
}

func addRecord(open map[change.StreamID]*Transaction, record *change.Record, newQueue func() Queue) error {
	if open[record.Stream] == nil {
		open[record.Stream] = &Transaction{Chunks: newQueue()}
	}
	switch transaction := open[record.Stream]; record.Kind {
	case change.KindChunk, change.KindCommit:
		return transaction.addChunk(record)
	case change.KindRollback:
		transaction.Excluded.Add(rangeset.NewRange(record.FirstIndex, record.EndIndex))
	case change.KindStreamAbort:
		transaction.Close()
		delete(open, record.Stream)
	}
	return nil
}
