package datum

import (
	"errors"
	"fmt"

	"slipstream/internal/change"
	"slipstream/internal/scheduling"
	"slipstream/internal/source/wal/compression"
	"slipstream/internal/source/wal/xlog"
)

// maxRetainedSize bounds each buffer that is kept for later rows.
const maxRetainedSize = 256 << 10

// inlineReserveSize is left after an out-of-line value, so that the row's inline ones do not move it.
const inlineReserveSize = 16 << 10

// errIncompleteTOAST is no ValueError, because it means that the decoder has missed a record.
var errIncompleteTOAST = fmt.Errorf("%w: TOAST value", ErrMalformed)

// Recycle returns buffer with length 0, or nil if it is too large to keep.
func Recycle[Buffer ~[]byte](buffer Buffer) Buffer {
	if cap(buffer) > maxRetainedSize {
		return nil
	}
	return buffer[:0]
}

// Column is one attribute of a table or of a composite type, dropped ones included.
type Column struct {
	Storage
	// Type is nil if IsOmitted.
	Type    *Type
	TypeOID uint32
	Name    string
	// IsOmitted is set for a column that is stored but not sent.
	IsOmitted bool
	// IsMarked makes an omitted column part of the row, with the marker of an unchanged value.
	IsMarked bool
	// Missing is the value of a column that was added with a default, in the tuples that are older
	// than the column. It is empty for NULL. If MissingErr is set, the value is unknown.
	Missing    change.Value
	MissingErr error
}

// CheckColumns returns an error that wraps ErrUnsupportedType if a column's type is unsupported.
func CheckColumns(columns []Column) error {
	for _, column := range columns {
		if !column.IsOmitted && column.Type.unsupported != nil {
			return fmt.Errorf("column %q: %w", column.Name, column.Type.unsupported)
		}
	}
	return nil
}

// tupleRole selects what a tuple may contain and how its columns are encoded.
type tupleRole uint8

const (
	asWholeRow tupleRole = iota
	// asUpdatedRow allows TOAST pointers to values that were not logged.
	asUpdatedRow
	// asComposite prefixes each value with its type OID.
	asComposite
)

// ValueError is the failure of a conversion of one value in a well-formed tuple.
type ValueError struct {
	Column string
	Err    error
}

func (e *ValueError) Error() string { return fmt.Sprintf("column %q: %v", e.Column, e.Err) }

func (e *ValueError) Unwrap() error { return e.Err }

// Converter converts heap tuples. The zero value is ready for use by one goroutine.
type Converter struct {
	decompressed []byte
}

// AppendRow appends the values of tuple to output. toast must hold all of its out-of-line values.
// With a *ValueError it returns the row too, in which each value that could not be converted is NULL.
func (c *Converter) AppendRow(output change.Tuple, columns []Column, tuple xlog.Tuple, toast *TOASTBuffer) (change.Tuple, error) {
	return c.appendColumns(output, columns, tuple, toast, asWholeRow)
}

// AppendUpdatedRow is AppendRow, but marks an out-of-line value that toast lacks as unchanged.
func (c *Converter) AppendUpdatedRow(output change.Tuple, columns []Column, tuple xlog.Tuple, toast *TOASTBuffer) (change.Tuple, error) {
	return c.appendColumns(output, columns, tuple, toast, asUpdatedRow)
}

func (c *Converter) appendColumns(output []byte, columns []Column, tuple xlog.Tuple, toast *TOASTBuffer, role tupleRole) ([]byte, error) {
	storedCount, bitmap, data, err := tuple.Split()
	if err != nil {
		return nil, err
	}
	if storedCount > len(columns) {
		return nil, fmt.Errorf("%w: tuple has %d columns, but its relation has %d", ErrMalformed, storedCount, len(columns))
	}
	var valueErr error
	offset := 0
	for index := range columns {
		column := &columns[index]
		var payload []byte
		stored := formInvalid
		isStored := index < storedCount && !xlog.IsNull(bitmap, index)
		if isStored {
			if payload, stored, offset = column.read(data, offset); stored == formInvalid {
				return nil, fmt.Errorf("column %q: %w", column.Name, newFormatError("tuple", tuple))
			}
		}
		if column.IsOmitted {
			if column.IsMarked {
				output = change.Tuple(output).AppendUnchanged()
			}
			continue
		}
		if role == asComposite {
			output = network.AppendUint32(output, column.TypeOID)
		}
		preceding := output
		switch shortcut := column.Type.shortcut; {
		case stored == formPlain && shortcut == shortcutSwap64 && len(payload) == 8:
			output = network.AppendUint64(network.AppendUint32(output, 8), native.Uint64(payload))
		case stored == formPlain && shortcut == shortcutSwap32 && len(payload) == 4:
			output = network.AppendUint64(output, 4<<32|uint64(native.Uint32(payload)))
		case stored == formPlain && shortcut == shortcutCopy:
			output = change.Tuple(output).AppendData(payload)
		case stored == formPlain:
			output, err = column.Type.AppendValue(output, payload)
		case isStored && len(output) > change.MaxTupleBytes: // The row will be discarded, and further values could exhaust the memory.
		case isStored:
			output, err = c.appendToasted(output, column.Type, payload, stored, toast, role)
		case index >= storedCount && (len(column.Missing) > 0 || column.MissingErr != nil):
			output, err = append(output, column.Missing...), column.MissingErr
		default:
			output = appendNull(output)
		}
		if err == nil {
			continue
		}
		if errors.Is(err, errIncompleteTOAST) {
			return nil, fmt.Errorf("column %q: %w", column.Name, err)
		}
		output, valueErr, err = appendNull(preceding), &ValueError{column.Name, err}, nil
	}
	return output, valueErr
}

// appendToasted appends a value that is compressed, out of line, or both.
func (c *Converter) appendToasted(output []byte, valueType *Type, payload []byte, stored form, toast *TOASTBuffer, role tupleRole) ([]byte, error) {
	if stored == formExternal {
		plainSize := int(native.Uint32(payload)) - varlenaHeaderSize
		storedSize, valueID := int(native.Uint32(payload[4:])&sizeMask), native.Uint32(payload[8:])
		start, end, found := toast.findValue(valueID)
		switch {
		case !found && role == asUpdatedRow:
			return change.Tuple(output).AppendUnchanged(), nil
		case !found || end-start != storedSize:
			return nil, fmt.Errorf("%w %d has %d bytes, but %d were logged", errIncompleteTOAST, valueID, storedSize, end-start)
		}
		if size := len(output) + min(max(plainSize, storedSize), compression.MaxRatio*storedSize); size > cap(output) {
			output = append(scheduling.MakeBuffer(0, size+max(len(output)/4, inlineReserveSize)), output...)
		}
		if isCopied := valueType.shortcut == shortcutCopy; isCopied && storedSize >= plainSize {
			return toast.appendRange(network.AppendUint32(output, uint32(storedSize)), start, end), nil
		} else if payload = toast.readRange(start, end); storedSize >= plainSize {
			return valueType.AppendValue(output, payload)
		} else if isCopied {
			// The value is decompressed at its destination, so that AppendData moves nothing.
			payload, err := decompress(append(output, 0, 0, 0, 0)[len(output)+4:], payload)
			return change.Tuple(output).AppendData(payload), err
		}
	}
	payload, err := decompress(c.decompressed, payload)
	if err != nil {
		return nil, err
	}
	c.decompressed = Recycle(payload)
	return valueType.AppendValue(output, payload)
}
