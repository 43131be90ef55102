package pgoutput

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"slices"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"slipstream/internal/change"
	"slipstream/internal/source"
	"slipstream/internal/source/sourcetest"
)

// oddAbortChecker reports subtransactions with an odd id as aborted.
type oddAbortChecker struct{}

func (oddAbortChecker) findAborted(xids iter.Seq[uint32]) (map[uint32]bool, error) {
	aborted := map[uint32]bool{}
	for xid := range xids {
		aborted[xid] = xid%2 == 1
	}
	return aborted, nil
}

func (oddAbortChecker) isOrphaned(uint32) (bool, error) { return false, nil }

func (oddAbortChecker) readStoredRows(change.Position) ([]byte, error) { return nil, nil }

func (oddAbortChecker) containsRowType([]uint32) (bool, error) { return false, nil }

// encodeFields concatenates big-endian integers and raw strings.
func encodeFields(fields ...any) []byte {
	var encoded []byte
	for _, field := range fields {
		if text, isString := field.(string); isString {
			field = []byte(text)
		}
		var err error
		if encoded, err = binary.Append(encoded, binary.BigEndian, field); err != nil {
			panic(err)
		}
	}
	return encoded
}

func frameMessages(messages ...[]byte) []byte {
	var framed []byte
	for _, message := range messages {
		framed = append(framed, encodeFields("d", uint32(4+25+len(message)), "w", uint64(150), [16]byte{}, message)...)
	}
	return framed
}

var (
	relationFields  = encodeFields(uint32(7), "public\x00items\x00d", uint16(1), "\x01id\x00", uint32(23), int32(-1))
	tupleFields     = encodeFields(uint16(1), "b", uint32(4), uint32(42))
	beginMessage    = encodeFields("B", [16]byte{}, uint32(10))
	relationMessage = encodeFields("R", relationFields)
	insertMessage   = encodeFields("I", uint32(7), "N", tupleFields)

	// validStream commits 4 changes at position 100, and 1 of a stream's 3 at position 200.
	validStream = frameMessages(
		beginMessage, encodeFields("O", uint64(1), "origin\x00"), relationMessage, insertMessage,
		encodeFields("U", uint32(7), "K", tupleFields, "N", uint16(1), "u"),
		encodeFields("D", uint32(7), "O", uint16(1), "n"),
		encodeFields("T", uint32(1), "\x00", uint32(7)),
		encodeFields("C\x00", uint64(90), uint64(100), uint64(0)),
		encodeFields("A", uint32(5), uint32(6)),
		encodeFields("S", uint32(20), "\x01"), encodeFields("R", uint32(20), relationFields),
		encodeFields("I", uint32(21), insertMessage[1:]), encodeFields("I", uint32(20), insertMessage[1:]), encodeFields("I", uint32(22), insertMessage[1:]),
		encodeFields("E"), encodeFields("A", uint32(20), uint32(22)),
		encodeFields("c", uint32(20), "\x00", uint64(190), uint64(200), uint64(0)),
	)
)

// receiveAll decodes backend messages until the first error, which is io.EOF for valid input.
func receiveAll(input io.Reader, sink source.Sink) error {
	assembler := source.NewAssembler(sink)
	if err := assembler.Reset(change.History{}); err != nil {
		return err
	}
	conn := struct {
		io.Reader
		io.Writer
	}{input, io.Discard}
	return newReceiver(conn, newFeedback(conn, new(atomic.Uint64), 0), &pacer{}).run(newDecoder(assembler, oddAbortChecker{}, 0, newCatalogHistory(0)))
}

func TestReceiverReassemblesFragmentedInput(t *testing.T) {
	t.Parallel()
	recorder := &sourcetest.Recorder{}
	if err := receiveAll(iotest.OneByteReader(bytes.NewReader(validStream)), recorder); !errors.Is(err, io.EOF) {
		t.Fatal(err)
	}
	var summary []byte
	for _, committed := range recorder.GetCommitted() {
		for _, c := range committed.Changes {
			summary = append(summary, byte(c.Op))
		}
		summary = append(summary, committed.Position.String()...)
	}
	if expected := "IUDT0/64I0/C8"; string(summary) != expected {
		t.Errorf("decoded %s, expected %s", summary, expected)
	}
}

func TestInvalidInputIsRejected(t *testing.T) {
	t.Parallel()
	inTransaction := func(message []byte) []byte { return frameMessages(beginMessage, relationMessage, message) }
	for name, input := range map[string][]byte{
		"oversized frame":            encodeFields("d", uint32(1<<31)),
		"undersized frame":           encodeFields("d", uint32(3)),
		"row outside a transaction":  frameMessages(insertMessage),
		"unknown relation":           frameMessages(beginMessage, insertMessage),
		"nested transaction":         inTransaction(beginMessage),
		"Stream Stop without Start":  inTransaction(encodeFields("E")),
		"wrong column count":         inTransaction(encodeFields("I", uint32(7), "N", uint16(2), "nn")),
		"unchanged value in insert":  inTransaction(encodeFields("I", uint32(7), "N", uint16(1), "u")),
		"unchanged value in old row": inTransaction(encodeFields("D", uint32(7), "K", uint16(1), "u")),
		"truncated value":            inTransaction(insertMessage[:len(insertMessage)-1]),
		"trailing bytes":             inTransaction(encodeFields(insertMessage, "x")),
		"oversized truncate list":    inTransaction(encodeFields("T", uint32(1<<31), "\x00")),
		"repeated commit":            slices.Concat(validStream, validStream),
	} {
		if err := receiveAll(bytes.NewReader(input), &sourcetest.Recorder{}); !errors.Is(err, errProtocol) {
			t.Errorf("%s: error %v, expected a protocol violation", name, err)
		}
	}
}

func TestDecoderDoesNotAllocatePerRow(t *testing.T) {
	decoder := newDecoder(source.NewAssembler(drainSink{}), oddAbortChecker{}, 0, newCatalogHistory(0))
	commitMessage := encodeFields("C\x00", [24]byte{})
	transaction := [][]byte{beginMessage, relationMessage, insertMessage, commitMessage}
	allocationCount := testing.AllocsPerRun(1000, func() {
		binary.BigEndian.PutUint64(commitMessage[10:], uint64(decoder.position+1))
		for _, message := range transaction {
			if err := decoder.decode(message, 0); err != nil {
				t.Fatal(err)
			}
		}
		transaction[1] = insertMessage
	})
	if allocationCount != 0 {
		t.Errorf("%v allocations per transaction, expected 0", allocationCount)
	}
}

func FuzzReceiver(f *testing.F) {
	f.Add(validStream)
	f.Add(encodeFields("d", uint32(22), "k", [16]byte{}, "\x01", "N", uint32(4), "E", uint32(12), "C42704\x00\x00"))
	for _, internal := range []string{"heartbeat\x00d\x00\x01\x00nonce", "schema_change\x00d\x00\x01\x00definition"} {
		f.Add(frameMessages(beginMessage, encodeFields("R", uint32(7), "slipstream\x00", internal, [9]byte{}), insertMessage))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		recorder := &sourcetest.Recorder{}
		if receiveAll(bytes.NewReader(input), recorder) == nil {
			t.Fatal("the receiver returned without an error")
		}
		for _, committed := range recorder.GetCommitted() {
			for _, c := range committed.Changes {
				if _, err := slices.Concat(c.Old, c.New).Split(nil); err != nil {
					t.Fatal(err)
				}
			}
		}
	})
}
