package change

import (
	"encoding/binary"
	"fmt"
)

// StreamID is the primary's top-level transaction id of a streamed transaction. It is unique
// among the streams that are open since the latest KindReset.
type StreamID uint32

// Nonce is the random value that identifies one heartbeat.
type Nonce [16]byte

// Kind is the kind of a record.
type Kind byte

// The kinds of record, each with the fields of Record that it encodes, in order.
const (
	// KindCommit is a whole committed transaction: Position, Changes. A source also sets Stream
	// to its transaction id, which is not encoded.
	KindCommit Kind = 'C'
	// KindChunk is the changes [FirstIndex, EndIndex) of an open transaction:
	// Stream, FirstIndex, EndIndex, Savepoint, Changes. A stream's chunks are contiguous from index 0.
	KindChunk Kind = 'K'
	// KindRollback voids the changes [FirstIndex, EndIndex) that earlier chunks carried:
	// Stream, FirstIndex, EndIndex. Ranges may overlap. Indexes are never reused.
	KindRollback Kind = 'R'
	// KindStreamCommit commits a stream that has at least one chunk: Stream, Position.
	KindStreamCommit Kind = 'c'
	// KindStreamAbort voids a stream: Stream.
	KindStreamAbort Kind = 'A'
	// KindHeartbeat is a committed transaction without changes: Position, Nonce.
	KindHeartbeat Kind = 'H'
	// KindReset voids every open stream and names the history of later commits: History.
	KindReset Kind = 'Z'
)

// commitTimeFlag is added to the encoded Kind of a record whose CommitTime follows in 8 bytes.
const commitTimeFlag = 0x80

// Record is one entry of the change log. It is encoded as the Kind byte followed by the fields
// of that kind. Position and the fields of History are big-endian, Stream is 4 bytes, indexes
// are uvarints, and Changes has a uvarint length prefix.
type Record struct {
	Kind Kind
	// Savepoint is set on a chunk that holds the first change of a subtransaction, which makes
	// it a likely rollback target. It is a hint: any index can be rolled back.
	Savepoint  bool
	Stream     StreamID
	Position   Position
	CommitTime CommitTime
	FirstIndex uint64
	EndIndex   uint64
	// Changes is a sequence of encoded Change values.
	Changes []byte
	// Suffix continues the Changes of a chunk. Only a source sets it, to pass a large tuple to its sink without a copy.
	Suffix  []byte
	Nonce   Nonce
	History History
}

// IsCommit reports whether the record has a Position.
func (r *Record) IsCommit() bool {
	return r.Kind == KindCommit || r.Kind == KindStreamCommit || r.Kind == KindHeartbeat
}

// AppendTo appends the encoded record to buffer, up to its Suffix.
func (r *Record) AppendTo(buffer []byte) []byte {
	if r.CommitTime == 0 {
		buffer = append(buffer, byte(r.Kind))
	} else {
		buffer = binary.BigEndian.AppendUint64(append(buffer, byte(r.Kind)|commitTimeFlag), uint64(r.CommitTime))
	}
	switch r.Kind {
	case KindCommit:
		return appendBytes(binary.BigEndian.AppendUint64(buffer, uint64(r.Position)), r.Changes)
	case KindHeartbeat:
		return append(binary.BigEndian.AppendUint64(buffer, uint64(r.Position)), r.Nonce[:]...)
	case KindReset:
		buffer = binary.BigEndian.AppendUint64(buffer, r.History.SystemID)
		buffer = binary.BigEndian.AppendUint32(buffer, r.History.DatabaseOID)
		return binary.BigEndian.AppendUint32(buffer, r.History.Timeline)
	}
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(r.Stream))
	switch r.Kind {
	case KindStreamCommit:
		return binary.BigEndian.AppendUint64(buffer, uint64(r.Position))
	case KindStreamAbort:
		return buffer
	}
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, r.FirstIndex), r.EndIndex)
	if r.Kind == KindRollback {
		return buffer
	}
	var savepoint byte
	if r.Savepoint {
		savepoint = 1
	}
	return append(binary.AppendUvarint(append(buffer, savepoint), uint64(len(r.Changes)+len(r.Suffix))), r.Changes...)
}

// Decode sets r to the first record in encoded and returns the remaining bytes.
func (r *Record) Decode(encoded []byte) ([]byte, error) {
	input := decoder{rest: encoded}
	*r = Record{Kind: Kind(input.readByte())}
	if r.Kind&commitTimeFlag != 0 {
		r.Kind, r.CommitTime = r.Kind&^commitTimeFlag, CommitTime(input.readUint64())
	}
	switch r.Kind {
	case KindCommit:
		r.Position, r.Changes = Position(input.readUint64()), input.readBytes()
	case KindHeartbeat:
		r.Position = Position(input.readUint64())
		copy(r.Nonce[:], input.readFixed(uint64(len(r.Nonce))))
	case KindReset:
		r.History = History{SystemID: input.readUint64(), DatabaseOID: input.readUint32(), Timeline: input.readUint32()}
	case KindStreamCommit:
		r.Stream, r.Position = StreamID(input.readUint32()), Position(input.readUint64())
	case KindStreamAbort:
		r.Stream = StreamID(input.readUint32())
	case KindRollback, KindChunk:
		r.Stream, r.FirstIndex, r.EndIndex = StreamID(input.readUint32()), input.readUvarint(), input.readUvarint()
		if r.Kind == KindChunk {
			r.Savepoint, r.Changes = input.readByte() != 0, input.readBytes()
		}
	default:
		return nil, fmt.Errorf("%w: unknown record kind %#x", ErrMalformed, byte(r.Kind))
	}
	if input.truncated {
		return nil, fmt.Errorf("%w: record %q is truncated at %d bytes", ErrMalformed, byte(r.Kind), len(encoded))
	}
	if r.FirstIndex > r.EndIndex {
		return nil, fmt.Errorf("%w: record %q has the index range [%d, %d)", ErrMalformed, byte(r.Kind), r.FirstIndex, r.EndIndex)
	}
	return input.rest, nil
}
