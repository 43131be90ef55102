// Package logtest generates record sequences for tests, and checks what a reader makes of them.
package logtest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"

	"slipstream/internal/change"
)

// History is the history of generated records.
var History = change.History{SystemID: 7, DatabaseOID: 5, Timeline: 1}

// StartPosition precedes every generated commit.
const StartPosition change.Position = 100

// Transaction is a committed transaction.
type Transaction struct {
	Position change.Position
	// Changes are the encoded changes that were not rolled back.
	Changes []byte
}

// Generator produces a seeded random sequence of valid records, without resets.
type Generator struct {
	// Position is that of the last commit.
	Position change.Position
	// Committed is what every reader must see. It is computed without decoding any record.
	Committed []Transaction

	random     *rand.Rand
	streams    []*generatedStream
	lastStream change.StreamID
}

type generatedStream struct {
	id      change.StreamID
	changes [][]byte // nil once rolled back
	records []change.Record
}

// NewGenerator returns a generator whose first commit is after StartPosition.
func NewGenerator(seed uint64) *Generator {
	return &Generator{Position: StartPosition, random: rand.New(rand.NewPCG(seed, 0))}
}

// NewCommit returns the next commit, with one change that holds payload.
func (g *Generator) NewCommit(payload []byte) change.Record {
	changes := (&change.Change{Op: change.OpSchema, Payload: payload}).AppendTo(nil)
	return change.Record{Kind: change.KindCommit, Position: g.commit(changes), Changes: changes}
}

// NewHeartbeat returns the next commit as a heartbeat.
func (g *Generator) NewHeartbeat(nonce change.Nonce) change.Record {
	return change.Record{Kind: change.KindHeartbeat, Position: g.commit(nil), Nonce: nonce}
}

func (g *Generator) commit(changes []byte) change.Position {
	g.Position += change.Position(1 + g.random.IntN(3))
	g.Committed = append(g.Committed, Transaction{Position: g.Position, Changes: changes})
	return g.Position
}

// NewPayload returns size bytes that compress to about half.
func (g *Generator) NewPayload(size int) []byte {
	payload := make([]byte, size)
	for index := range payload {
		payload[index] = byte(g.random.UintN(16))
	}
	return payload
}

// ListOpenRecords returns the records of the open streams, which a source repeats after a reset.
func (g *Generator) ListOpenRecords() []change.Record {
	var records []change.Record
	for _, stream := range g.streams {
		records = append(records, stream.records...)
	}
	return records
}

// NewRecord returns a random next record.
func (g *Generator) NewRecord() change.Record {
	choice := g.random.IntN(100)
	if choice < 50 {
		return g.NewCommit(g.NewPayload(g.random.IntN(200)))
	}
	if len(g.streams) == 0 || (choice < 56 && len(g.streams) < 5) {
		g.lastStream++
		g.streams = append(g.streams, &generatedStream{id: g.lastStream})
		return g.newChunk(g.streams[len(g.streams)-1])
	}
	index := g.random.IntN(len(g.streams))
	stream := g.streams[index]
	switch {
	case choice < 88:
		return g.newChunk(stream)
	case choice < 95:
		first := g.random.IntN(len(stream.changes))
		end := first + 1 + g.random.IntN(min(8, len(stream.changes)-first))
		clear(stream.changes[first:end])
		return stream.remember(change.Record{Kind: change.KindRollback, FirstIndex: uint64(first), EndIndex: uint64(end)})
	}
	g.streams = slices.Delete(g.streams, index, index+1)
	if choice < 97 {
		return change.Record{Kind: change.KindStreamAbort, Stream: stream.id}
	}
	return change.Record{Kind: change.KindStreamCommit, Stream: stream.id, Position: g.commit(slices.Concat(stream.changes...))}
}

func (g *Generator) newChunk(stream *generatedStream) change.Record {
	record := change.Record{Kind: change.KindChunk, FirstIndex: uint64(len(stream.changes))}
	for range 1 + g.random.IntN(6) {
		encoded := (&change.Change{Op: change.OpSchema, Payload: g.NewPayload(g.random.IntN(300))}).AppendTo(nil)
		stream.changes = append(stream.changes, encoded)
		record.Changes = append(record.Changes, encoded...)
	}
	record.EndIndex = uint64(len(stream.changes))
	return stream.remember(record)
}

func (s *generatedStream) remember(record change.Record) change.Record {
	record.Stream = s.id
	s.records = append(s.records, record)
	return record
}

// Reader turns records into committed transactions, and rejects an invalid sequence.
type Reader struct {
	// Position is that of the last commit. Set it to the position after which reading starts.
	Position   change.Position
	Committed  []Transaction
	ResetCount int

	streams map[change.StreamID][][]byte
}

// CountOpenStreams returns the number of streams that have had a chunk and no end.
func (r *Reader) CountOpenStreams() int { return len(r.streams) }

// Apply reads the next record.
func (r *Reader) Apply(record change.Record) error {
	changes, isOpen := r.streams[record.Stream]
	switch record.Kind {
	case change.KindReset:
		r.streams = make(map[change.StreamID][][]byte)
		r.ResetCount++
		return nil
	case change.KindRollback, change.KindStreamCommit, change.KindStreamAbort:
		if !isOpen {
			return fmt.Errorf("record %q of stream %d, which is not open", record.Kind, record.Stream)
		}
	}
	if r.ResetCount == 0 {
		return fmt.Errorf("record %q precedes the first reset", record.Kind)
	}
	switch record.Kind {
	case change.KindChunk:
		if record.FirstIndex != uint64(len(changes)) {
			return fmt.Errorf("chunk of stream %d starts at index %d, expected %d", record.Stream, record.FirstIndex, len(changes))
		}
		for encoded := record.Changes; len(encoded) > 0; {
			rest, err := new(change.Change).Decode(encoded)
			if err != nil {
				return err
			}
			changes, encoded = append(changes, encoded[:len(encoded)-len(rest)]), rest
		}
		r.streams[record.Stream] = changes
	case change.KindRollback:
		if record.EndIndex > uint64(len(changes)) {
			return fmt.Errorf("rollback of stream %d ends at index %d, after its %d changes", record.Stream, record.EndIndex, len(changes))
		}
		clear(changes[record.FirstIndex:record.EndIndex])
	case change.KindStreamCommit, change.KindStreamAbort:
		record.Changes = slices.Concat(changes...)
		delete(r.streams, record.Stream)
	}
	if record.IsCommit() {
		if record.Position <= r.Position {
			return fmt.Errorf("commit at %s follows the one at %s", record.Position, r.Position)
		}
		r.Position = record.Position
		r.Committed = append(r.Committed, Transaction{Position: record.Position, Changes: record.Changes})
	}
	return nil
}

// Compare checks that the reader has seen exactly the transactions in (after, r.Position].
func (r *Reader) Compare(committed []Transaction, after change.Position) error {
	expected := slices.DeleteFunc(slices.Clone(committed), func(t Transaction) bool { return t.Position <= after || t.Position > r.Position })
	if len(expected) != len(r.Committed) {
		return fmt.Errorf("read %d transactions in (%s, %s], expected %d", len(r.Committed), after, r.Position, len(expected))
	}
	for index, actual := range r.Committed {
		if actual.Position != expected[index].Position || !bytes.Equal(actual.Changes, expected[index].Changes) {
			return fmt.Errorf("transaction at %s with %d bytes differs from the expected one at %s with %d bytes",
				actual.Position, len(actual.Changes), expected[index].Position, len(expected[index].Changes))
		}
	}
	return nil
}
