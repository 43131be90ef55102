package change

import (
	"bytes"
	"errors"
	"testing"
)

func listExampleRecords() []Record {
	tuple := Tuple{}.AppendData([]byte("key")).AppendNull().AppendUnchanged().AppendData(nil)
	var changes []byte
	for _, example := range []Change{
		{Op: OpUpdate, Table: 7, Layout: 9, Old: tuple, New: tuple}, {Op: OpTruncate, Table: 7}, {Op: OpSchema, Payload: []byte("{}")},
	} {
		changes = example.AppendTo(changes)
	}
	return []Record{
		{Kind: KindCommit, Position: 1 << 40, Changes: changes},
		{Kind: KindChunk, Stream: 3, FirstIndex: 300, EndIndex: 303, Savepoint: true, Changes: changes},
		{Kind: KindRollback, Stream: 3, FirstIndex: 1, EndIndex: 2},
		{Kind: KindStreamCommit, Stream: 3, Position: 5},
		{Kind: KindStreamAbort, Stream: 4},
		{Kind: KindHeartbeat, Position: 6, Nonce: Nonce{1, 15: 2}},
		{Kind: KindReset, History: History{1, 2, 3}},
	}
}

func TestRecordRoundTripAndTruncation(t *testing.T) {
	for _, expected := range listExampleRecords() {
		encoded := expected.AppendTo(nil)
		var actual Record
		if rest, err := actual.Decode(encoded); err != nil || len(rest) != 0 || !bytes.Equal(actual.AppendTo(nil), encoded) || actual.Position != expected.Position {
			t.Errorf("decoded %+v, %v; expected %+v", actual, err, expected)
		}
		for size := range encoded {
			if _, err := actual.Decode(encoded[:size]); !errors.Is(err, ErrMalformed) {
				t.Errorf("record %q cut at %d: error = %v", expected.Kind, size, err)
			}
		}
	}
}

func TestLineageCheckPosition(t *testing.T) {
	lineage := Lineage{History: History{1, 2, 3}, Forks: []Fork{{1, 100}}}
	for _, test := range []struct {
		history  History
		position Position
		valid    bool
	}{
		{History{1, 2, 3}, 500, true}, {History{1, 2, 1}, 100, true}, {History{1, 2, 1}, 101, false},
		{History{1, 2, 2}, 1, false}, {History{9, 2, 3}, 1, false}, {History{1, 9, 3}, 1, false},
	} {
		if err := lineage.CheckPosition(test.history, test.position); errors.Is(err, ErrHistory) == test.valid {
			t.Errorf("%+v: error = %v", test, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, record := range listExampleRecords() {
		f.Add(record.AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var record Record
		if _, err := record.Decode(encoded); err != nil {
			return
		}
		for rest := record.Changes; len(rest) > 0; {
			var decoded, again Change
			var err error
			if rest, err = decoded.Decode(rest); err != nil {
				return
			}
			if _, err := again.Decode(decoded.AppendTo(nil)); err != nil || !bytes.Equal(again.New, decoded.New) {
				t.Fatalf("%+v does not survive a round trip: %v", decoded, err)
			}
			values, err := decoded.New.Split(nil)
			var joined []byte
			for _, value := range values {
				joined = append(joined, value...)
			}
			if err == nil && !bytes.Equal(joined, decoded.New) {
				t.Fatalf("values %x do not add up to the tuple %x", joined, decoded.New)
			}
		}
	})
}
