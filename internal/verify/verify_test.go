package verify

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/seed/scan"
)

// recordList is a subscription that has all its records at hand.
type recordList []change.Record

func (l *recordList) Close() {}

func (l *recordList) Next(context.Context) (records []change.Record, err error) {
	if records, *l = *l, nil; len(records) == 0 {
		return nil, errors.New("read past the end of the log")
	}
	return records, nil
}

// newTuple takes "~" for an unchanged value and "" for NULL.
func newTuple(values ...string) (tuple change.Tuple) {
	for _, value := range values {
		switch value {
		case "~":
			tuple = tuple.AppendUnchanged()
		case "":
			tuple = tuple.AppendNull()
		default:
			tuple = tuple.AppendData([]byte(value))
		}
	}
	return tuple
}

func encodeInserts(table change.TableID, values ...string) (encoded []byte) {
	for _, value := range values {
		encoded = (&change.Change{Op: change.OpInsert, Table: table, New: newTuple(value)}).AppendTo(encoded)
	}
	return encoded
}

func readTestWindow(records ...change.Record) (window, error) {
	return readWindow(context.Background(), new(recordList(records)), 10, 30, func(id change.TableID) bool { return id == 1 })
}

func TestWindowHoldsOnlyCommittedChangesThroughItsEnd(t *testing.T) {
	t.Parallel()
	window, err := readTestWindow(
		change.Record{Kind: change.KindChunk, Stream: 5, EndIndex: 1, Changes: encodeInserts(1, "voided by the reset")},
		change.Record{Kind: change.KindReset},
		change.Record{Kind: change.KindChunk, Stream: 5, EndIndex: 2, Changes: encodeInserts(1, "b", "rolled back")},
		change.Record{Kind: change.KindChunk, Stream: 6, EndIndex: 1, Changes: make([]byte, maxWindowBytes)},
		change.Record{Kind: change.KindChunk, Stream: 7, EndIndex: 1, Changes: encodeInserts(1, "aborted")},
		change.Record{Kind: change.KindStreamAbort, Stream: 7},
		change.Record{Kind: change.KindCommit, Position: 15, Changes: slices.Concat(encodeInserts(1, "a"), encodeInserts(2, "other table"))},
		change.Record{Kind: change.KindChunk, Stream: 5, FirstIndex: 2, EndIndex: 4, Changes: encodeInserts(1, "rolled back", "c")},
		change.Record{Kind: change.KindRollback, Stream: 5, FirstIndex: 1, EndIndex: 3},
		change.Record{Kind: change.KindStreamCommit, Stream: 5, Position: 30},
		change.Record{Kind: change.KindCommit, Position: 31, Changes: encodeInserts(1, "too late")},
	)
	var actual []string
	for _, inserted := range window[1] {
		actual = append(actual, string(change.Value(inserted.New).Data()))
	}
	if err != nil || len(window) != 1 || !slices.Equal(actual, []string{"a", "b", "c"}) {
		t.Errorf("the window has %q for %d tables (%v), expected a, b, c for one", actual, len(window), err)
	}
}

func TestWindowRejectsWhatItCannotReplay(t *testing.T) {
	t.Parallel()
	for name, records := range map[string][]change.Record{
		"schema change": {{Kind: change.KindCommit, Position: 30, Changes: (&change.Change{Op: change.OpSchema}).AppendTo(nil)}},
		"large transaction": {
			{Kind: change.KindChunk, Stream: 6, EndIndex: 1, Changes: make([]byte, maxWindowBytes)},
			{Kind: change.KindStreamCommit, Stream: 6, Position: 30},
		},
	} {
		if _, err := readTestWindow(records...); !errors.Is(err, errWindowUnusable) {
			t.Errorf("%s: got %v, expected errWindowUnusable", name, err)
		}
	}
}

func newTestTable(columnTypes ...uint32) *scan.Table {
	return &scan.Table{
		Table:       tablestate.Table{Columns: []string{"id", "body", "version"}, KeyColumns: []string{"id"}},
		ColumnTypes: columnTypes, HasBinaryFormat: []bool{true, true, true},
	}
}

func TestReplayCarriesUnchangedValuesAcrossKeyChange(t *testing.T) {
	t.Parallel()
	c := &comparison{comparer: &comparer{}, tables: [2]*scan.Table{replicaSide: newTestTable(0, 0, 0)}, changes: []change.Change{
		{Op: change.OpUpdate, New: newTuple("1", "~", "2")},
		{Op: change.OpUpdate, Old: newTuple("1", "", ""), New: newTuple("9", "~", "3")},
		{Op: change.OpInsert, New: newTuple("1", "short", "1")},
		{Op: change.OpDelete, Old: newTuple("1", "", "")},
	}}
	hashRow := func(values ...string) *row {
		hashed, err := c.newHasher().hashTuple(newTuple(values...), nil)
		if err != nil {
			t.Fatal(err)
		}
		return hashed
	}
	first := hashRow("1", "long", "1")
	sum := first.hash
	err := c.replayChanges(map[uint64][]byte{first.keyHash: first.columnHashes}, func(side side, row *row, count int64) { sum += getSignedHash(side, row, count) })
	if expected := hashRow("9", "long", "3").hash; err != nil || sum != expected {
		t.Errorf("the sum is %x (%v), expected %x", sum, err, expected)
	}
}

func FuzzCopyParser(f *testing.F) {
	header := append(bytes.Clone(copySignature), make([]byte, 8)...)
	f.Add([]byte(slices.Concat(header, []byte{0, 3}, newTuple("\x00\x00\x00\x01\x00\x00\x00\x01\x00\x01\x00\x00\x00\x00\x00\x01\x00\x00\x00\x01\x00\x00\x00\x01x", "\x00\x00\x00\x02", "\x02"))))
	types := containerTypes{1: {kindArray, []uint32{2}}, 2: {kindRecord, []uint32{3, 4}}, 3: {kindMultirange, []uint32{4}}, 4: {kindRange, []uint32{5}}, 5: {kindDomain, []uint32{6}}}
	f.Fuzz(func(t *testing.T, message []byte) {
		original := bytes.Clone(message)
		parser := &copyParser{hasher: newRowHasher(newTestTable(1, 2, 3), types), visit: func(*row) {}}
		if size, err := parser.Write(message); err == nil && size != len(message) || !bytes.Equal(message, original) {
			t.Errorf("Write consumed %d of %d bytes, or changed them", size, len(message))
		}
	})
}
