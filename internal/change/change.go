package change

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"
)

// ErrMalformed is wrapped by every decoding error of this package.
var ErrMalformed = errors.New("malformed change encoding")

// TableID is the primary's OID of a table. A partitioned table replicates as its leaf partitions.
type TableID uint32

// FirstUserOID is the lowest OID of an object that initdb has not created.
const FirstUserOID = 16384

// Layout is a hash of a table's replicated columns. Every row change carries it, so a replica
// detects a schema that differs from the primary's without relation records in the log.
type Layout uint32

// InexactLayout replaces the layout of a row whose values the source cannot deliver as they are stored.
const InexactLayout Layout = 0

// InexactRowError is the result of applying a row with InexactLayout.
type InexactRowError struct{ Table TableID }

func (InexactRowError) Error() string {
	return "the relay cannot deliver one of its values exactly: the source pgoutput changes the declarations of xml values, " +
		"and neither source carries a PostGIS solid or a point with NaN coordinates; use --source wal or the type text for xml, " +
		"a surface for a solid, and POINT EMPTY for such a point; for any other value, the log of a relay with the source wal has the reason"
}

// UnverifiedRowError is the result of applying a row for which the store may compute other generated values than the primary.
type UnverifiedRowError struct{ Table TableID }

func (UnverifiedRowError) Error() string {
	return "the primary has not confirmed a generated value"
}

// HashLayout returns the layout of columns with these names and these type OIDs of the primary.
func HashLayout(names []string, typeOIDs []uint32) Layout {
	var encoded []byte
	for index, name := range names {
		encoded = binary.BigEndian.AppendUint32(append(append(encoded, name...), 0), typeOIDs[index])
	}
	return Layout(xxh3.Hash(encoded))
}

// Op is the kind of a change.
type Op byte

// The kinds of change.
const (
	OpInsert   Op = 'I'
	OpUpdate   Op = 'U'
	OpDelete   Op = 'D'
	OpTruncate Op = 'T'
	OpSchema   Op = 'S'
)

// Change is one change of a transaction. It is encoded as the Op byte followed by
//
//	OpInsert, OpUpdate, OpDelete: Table (4), Layout (4), Old, New
//	OpTruncate:                   Table (4)
//	OpSchema:                     Payload
//
// Integers are big-endian. Old, New and Payload have a uvarint length prefix.
type Change struct {
	Op     Op
	Table  TableID
	Layout Layout
	// Old identifies the row of a delete, and of an update whose key may have changed; it is
	// empty otherwise. It has every column: NULL outside the key, unless the replica identity
	// is FULL. It never holds an unchanged marker.
	Old Tuple
	// New is the row after an insert or an update. Only an update can hold unchanged markers.
	New Tuple
	// Payload is a schema change, in the format of package schema.
	Payload []byte
}

// ChangesCatalog reports whether c is a schema change or a truncation, and so no row change.
func (c *Change) ChangesCatalog() bool { return c.Op == OpSchema || c.Op == OpTruncate }

// AppendTo appends the encoded change to buffer.
func (c *Change) AppendTo(buffer []byte) []byte {
	if buffer = c.AppendPrefix(buffer); c.ChangesCatalog() {
		return buffer
	}
	return append(buffer, c.New...)
}

// AppendPrefix appends the encoded change without the bytes of New, with which it ends.
func (c *Change) AppendPrefix(buffer []byte) []byte {
	buffer = append(buffer, byte(c.Op))
	if c.Op == OpSchema {
		return appendBytes(buffer, c.Payload)
	}
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(c.Table))
	if c.Op == OpTruncate {
		return buffer
	}
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(c.Layout))
	return binary.AppendUvarint(appendBytes(buffer, c.Old), uint64(len(c.New)))
}

// Decode sets c to the first change in encoded and returns the remaining bytes.
func (c *Change) Decode(encoded []byte) ([]byte, error) {
	input := decoder{rest: encoded}
	*c = Change{Op: Op(input.readByte())}
	switch c.Op {
	case OpInsert, OpUpdate, OpDelete:
		header := input.readUint64()
		c.Table, c.Layout = TableID(header>>32), Layout(header)
		c.Old, c.New = input.readBytes(), input.readBytes()
	case OpTruncate:
		c.Table = TableID(input.readUint32())
	case OpSchema:
		c.Payload = input.readBytes()
	default:
		return nil, fmt.Errorf("%w: unknown change operation %#x", ErrMalformed, byte(c.Op))
	}
	if input.truncated {
		return nil, fmt.Errorf("%w: change %q is truncated at %d bytes", ErrMalformed, byte(c.Op), len(encoded))
	}
	return input.rest, nil
}

// VisitChanges calls visit for each change in encoded, until the first error. Its argument is valid only during the call.
func VisitChanges(encoded []byte, visit func(*Change) error) (err error) {
	var decoded Change
	for len(encoded) > 0 && err == nil {
		if encoded, err = decoded.Decode(encoded); err == nil {
			err = visit(&decoded)
		}
	}
	return err
}
