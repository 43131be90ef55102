// Package sourcetest checks the records that a source emits.
package sourcetest

import (
	"fmt"
	"slices"
	"sync"

	"slipstream/internal/change"
)

// Transaction is a committed transaction without its rolled-back changes.
type Transaction struct {
	Position change.Position
	Time     change.CommitTime
	Changes  []change.Change
	Nonce    change.Nonce
}

// Recorder is a source.Sink that rejects an invalid record sequence and collects the committed
// transactions. Its zero value is ready to use, and it is safe for concurrent use.
type Recorder struct {
	mutex sync.Mutex
	// streams holds each open stream's changes by index. A rolled-back change has a zero Op.
	streams    map[change.StreamID][]change.Change
	committed  []Transaction
	kindCounts map[change.Kind]int
	history    change.History
	records    []change.Record
}

// Append implements source.Sink.
func (r *Recorder) Append(record *change.Record) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	owned := *record
	owned.Changes, owned.Suffix = slices.Concat(record.Changes, record.Suffix), nil
	return r.applyRecord(owned)
}

// GetLength returns the number of records.
func (r *Recorder) GetLength() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.records)
}

// Truncate discards the records after the first length, and their effects.
func (r *Recorder) Truncate(length int) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	kept := r.records[:length]
	r.streams, r.committed, r.kindCounts, r.records = nil, nil, nil, nil
	for _, record := range kept {
		if err := r.applyRecord(record); err != nil {
			return err
		}
	}
	return nil
}

func (r *Recorder) applyRecord(record change.Record) error {
	r.records = append(r.records, record)
	if record.Kind == change.KindReset {
		r.streams, r.history = map[change.StreamID][]change.Change{}, record.History
	}
	if r.streams == nil {
		return fmt.Errorf("record %q precedes the first Reset", record.Kind)
	}
	if r.kindCounts == nil {
		r.kindCounts = map[change.Kind]int{}
	}
	r.kindCounts[record.Kind]++

	var changes []change.Change
	for rest := record.Changes; len(rest) > 0; {
		var decoded change.Change
		var err error
		if rest, err = decoded.Decode(rest); err != nil {
			return err
		}
		changes = append(changes, decoded)
	}
	stream := r.streams[record.Stream]
	switch record.Kind {
	case change.KindChunk:
		if len(changes) == 0 || record.FirstIndex != uint64(len(stream)) || record.EndIndex != uint64(len(stream)+len(changes)) {
			return fmt.Errorf("chunk [%d, %d) with %d changes follows index %d", record.FirstIndex, record.EndIndex, len(changes), len(stream))
		}
		r.streams[record.Stream] = append(stream, changes...)
	case change.KindRollback:
		if record.FirstIndex >= record.EndIndex || record.EndIndex > uint64(len(stream)) {
			return fmt.Errorf("rollback [%d, %d) in a stream of %d changes", record.FirstIndex, record.EndIndex, len(stream))
		}
		clear(stream[record.FirstIndex:record.EndIndex])
	case change.KindStreamAbort, change.KindStreamCommit:
		if stream == nil {
			return fmt.Errorf("record %q ends the unknown stream %d", record.Kind, record.Stream)
		}
		delete(r.streams, record.Stream)
		changes = slices.DeleteFunc(stream, func(c change.Change) bool { return c.Op == 0 })
	case change.KindCommit:
		if len(changes) == 0 {
			return fmt.Errorf("the commit at %s has no changes", record.Position)
		}
	}
	if !record.IsCommit() {
		return nil
	}
	if last := len(r.committed) - 1; last >= 0 && record.Position <= r.committed[last].Position {
		return fmt.Errorf("the commit at %s follows the one at %s", record.Position, r.committed[last].Position)
	}
	r.committed = append(r.committed, Transaction{Position: record.Position, Time: record.CommitTime, Changes: changes, Nonce: record.Nonce})
	return nil
}

// Flush implements source.Sink.
func (r *Recorder) Flush() error { return nil }

// GetCommitted returns the committed transactions in commit order.
func (r *Recorder) GetCommitted() []Transaction {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clip(r.committed)
}

// GetHistory returns the history of the latest Reset.
func (r *Recorder) GetHistory() change.History {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.history
}

// CountRecords returns how many records of a kind have been appended.
func (r *Recorder) CountRecords(kind change.Kind) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.kindCounts[kind]
}

// CountOpenChanges returns how many changes the open streams have, rolled-back ones included.
func (r *Recorder) CountOpenChanges() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count := 0
	for _, stream := range r.streams {
		count += len(stream)
	}
	return count
}
