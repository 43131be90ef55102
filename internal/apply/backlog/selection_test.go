package backlog

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/queue"
	"slipstream/internal/rangeset"
	"slipstream/internal/testsupport"
)

func encodeInserts(values ...string) (encoded []byte) {
	for _, value := range values {
		encoded = (&change.Change{Op: change.OpInsert, Table: 1, New: change.Tuple{}.AppendData([]byte(value))}).AppendTo(encoded)
	}
	return encoded
}

func fetchCommit(record *Record, logged change.Record) (*Transaction, error) {
	queues := queue.NewPool("", 1<<20, &atomic.Uint64{})
	return record.FetchTransaction(context.Background(), func(context.Context) ([]change.Record, error) { return []change.Record{logged}, nil }, func() Queue { return queues.NewQueue() })
}

func newRecord(t testing.TB, encoded []byte, changeCount uint64) *Record {
	record := &Record{Progress: Progress{Position: 10}, Selection: &Selection{FirstOrdinals: map[change.TableID]uint64{1: 0}}}
	if err := record.Selection.Digest.AddChunk(encoded, rangeset.NewRange(0, changeCount), nil); err != nil {
		t.Fatal(err)
	}
	return record
}

func TestOtherTransactionIsRejected(t *testing.T) {
	record := newRecord(t, encodeInserts("a", "b"), 2)
	for name, logged := range map[string]change.Record{
		"order":    {Kind: change.KindCommit, Position: 10, Changes: encodeInserts("b", "a")},
		"prefix":   {Kind: change.KindCommit, Position: 10, Changes: encodeInserts("a")},
		"position": {Kind: change.KindCommit, Position: 11, Changes: encodeInserts("a", "b")},
		"no chunk": {Kind: change.KindStreamCommit, Position: 10, Stream: 7},
	} {
		if _, err := fetchCommit(record, logged); !errors.Is(err, ErrDifferentTransaction) {
			t.Errorf("%s: error = %v; expected %v", name, err, ErrDifferentTransaction)
		}
	}
}

// TestSchemaChangesOfOtherRelayAreIgnored has the payloads that a relay adds after it has checked the primary.
func TestSchemaChangesOfOtherRelayAreIgnored(t *testing.T) {
	record := newRecord(t, encodeInserts("a", "b"), 2)
	var unapplied PartsWriter
	unapplied.Append(0, 1)
	unapplied.Append(BothKeys, 1)
	record.Selection.Unapplied = unapplied.Finish()
	added := (&change.Change{Op: change.OpSchema, Payload: []byte("{}")}).AppendTo(nil)
	transaction, err := fetchCommit(record, change.Record{Kind: change.KindCommit, Position: 10, Changes: slices.Concat(added, encodeInserts("a", "b"), added)})
	testsupport.RequireNoError(t, err)
	var selected []byte
	for block, err := range record.ListBlocks(transaction) {
		testsupport.RequireNoError(t, err)
		selected = append(selected, block.Changes...)
	}
	if expected := encodeInserts("b"); !slices.Equal(selected, expected) {
		t.Errorf("selected changes = %q; expected %q", selected, expected)
	}
}

// FuzzSelection requires that no stored selection selects more than its transaction has.
func FuzzSelection(f *testing.F) {
	encoded := encodeInserts("a", "b", "c")
	record := newRecord(f, encoded, 3)
	transaction, err := fetchCommit(record, change.Record{Kind: change.KindCommit, Position: 10, Changes: encoded})
	if err != nil {
		f.Fatal(err)
	}
	var unapplied PartsWriter
	unapplied.Append(0, 1)
	unapplied.Append(BothKeys, 2)
	record.Selection.Unapplied = unapplied.Finish()
	f.Add(record.Selection.Encode(), []byte(record.Selection.Unapplied), uint64(0))
	f.Fuzz(func(t *testing.T, payload, runs []byte, offset uint64) {
		selection, _ := ParseSelection(payload)
		if selection == nil {
			return
		}
		selection.Unapplied = runs
		for block, err := range (&Record{Progress: Progress{Offset: offset}, Selection: selection}).ListBlocks(transaction) {
			if err != nil || len(block.Changes) > len(encoded) || block.EndOffset <= offset {
				t.Errorf("block = %+v, error = %v", block, err)
			}
		}
	})
}
