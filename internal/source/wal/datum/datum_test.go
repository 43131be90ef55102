package datum

import (
	"bytes"
	"encoding/hex"
	"errors"
	"maps"
	"slices"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/source/wal/xlog"
)

// The conversions of valid values are compared with pgoutput's in package wal.

var varlenaStorage = Storage{Length: variableLength, Alignment: 4}

func listTypes() []*Type {
	types := []*Type{NewEnum(map[uint32]string{1: "one"})}
	for _, oid := range slices.Sorted(maps.Keys(builtinTypes)) {
		types = append(types, NewBase(Storage{Length: builtinTypes[oid].Length, Alignment: 4}, "", oid))
	}
	for _, name := range slices.Sorted(maps.Keys(extensionTypes)) {
		if known := extensionTypes[name]; known.sent != nil {
			types = append(types, NewBase(varlenaStorage, name, change.FirstUserOID))
		} else {
			types = append(types, NewTextOnly(Storage{Length: known.text.Length, Alignment: 4}, name, change.FirstUserOID))
		}
	}
	for _, element := range []*Type{NewBase(Storage{Length: 8, Alignment: 8}, "int8", 20), NewBase(varlenaStorage, "numeric", 1700)} {
		column := Column{Storage: element.Storage, Type: element}
		types = append(types, NewArray(varlenaStorage, element), NewRange(varlenaStorage, element), NewMultirange(varlenaStorage, element),
			NewComposite(varlenaStorage, []Column{column, {Storage: varlenaStorage, IsOmitted: true}, column}))
	}
	return types
}

func newTuple(columnCount byte, data ...[]byte) xlog.Tuple {
	return slices.Concat(append([][]byte{{columnCount, 0, 0, 0, 24, 0}}, data...)...)
}

func newChunk(valueID, sequence byte, part string) xlog.Tuple {
	return newTuple(3, []byte{valueID, 0, 0, 0, sequence, 0, 0, 0, byte(4+len(part)) << 2, 0, 0, 0}, []byte(part))
}

func TestIncompleteTOASTValueIsAnError(t *testing.T) {
	t.Parallel()
	columns := []Column{{Storage: varlenaStorage, Type: NewBase(varlenaStorage, "text", 25)}}
	row := newTuple(1, []byte{externalHeader, onDiskTag, 8, 0, 0, 0, 4, 0, 0, 0, 9, 0, 0, 0, 0, 0, 0, 0})
	var converter Converter
	var toast TOASTBuffer
	if actual, err := converter.AppendUpdatedRow(nil, columns, row, &toast); err != nil || !change.Value(actual).IsUnchanged() {
		t.Fatalf("an update without chunks gave %q and %v, expected the unchanged marker", actual, err)
	}
	if _, err := converter.AppendRow(nil, columns, row, &toast); !errors.Is(err, ErrMalformed) {
		t.Fatalf("an insert without chunks gave %v, expected ErrMalformed", err)
	}
	if err := toast.AddChunk(newChunk(9, 0, "ab")); err != nil {
		t.Fatal(err)
	}
	if _, err := converter.AppendUpdatedRow(nil, columns, row, &toast); !errors.Is(err, ErrMalformed) {
		t.Fatalf("an update with half of the chunks gave %v, expected ErrMalformed", err)
	}
	if err := toast.AddChunk(newChunk(9, 2, "cd")); !errors.Is(err, ErrMalformed) {
		t.Fatalf("a chunk out of sequence gave %v, expected ErrMalformed", err)
	}
	if err := toast.AddChunk(newChunk(9, 1, "cd")); err != nil {
		t.Fatal(err)
	}
	if actual, err := converter.AppendRow(nil, columns, row, &toast); err != nil || string(change.Value(actual).Data()) != "abcd" {
		t.Fatalf("the complete value is %q with %v, expected abcd", actual, err)
	}
}

func TestUnknownBaseTypesAreUnsupported(t *testing.T) {
	t.Parallel()
	for _, unknown := range []*Type{
		NewBase(varlenaStorage, "hll", change.FirstUserOID),
		NewBase(Storage{Length: 16, Alignment: 4}, "hstore", change.FirstUserOID),
		NewTextOnly(Storage{Length: 16, Alignment: 8}, "aclitem", 1033),
		NewBase(varlenaStorage, "raster", change.FirstUserOID),
		NewTextOnly(varlenaStorage, "raster", change.FirstUserOID).getNested(),
	} {
		_, err := unknown.AppendValue(nil, make([]byte, 16))
		if !errors.Is(err, ErrUnsupportedType) || !errors.Is(NewRange(varlenaStorage, NewArray(varlenaStorage, unknown)).CheckSupport(), ErrUnsupportedType) {
			t.Errorf("conversion returned %v, expected ErrUnsupportedType from the type and from its containers", err)
		}
	}
}

// structuredPayloads are valid stored values in hexadecimal, which random bytes would rarely form.
var structuredPayloads = []string{
	// geometry
	"0010e644000000000000803f000000000000803f070000000200000001000000000000000300000001000000040000000000000000000000" +
		"000000000000000000000000000000000000f03f0000000000000000000000000000f03f000000000000f03f000000000000000000000000" +
		"00000000",
	// jsonpath
	"010000801b000000080000001700000034000000010000001400000024000000020000000000000020000000008001000200000000000000" +
		"20000000008002001d000000000000000c0000002a0000000000000000000000160000000100000061001a0000000000",
	// lquery
	"0200000000000000000000003000000002000000000000000000000043beb7e8010000610000000000000000f9efbe710100006200000000" +
		"0000000010000000000002000200000000000000",
	// ltxtquery
	"0400000003000300260000000000000003000100210000000000000002000000f9efbe71000102000200000043beb7e80001000061006200",
	// query_int
	"04000000020000000100000002000000020000000300ffff210000000300fdff26000000",
	// raster
	"00000100000000000000f03f000000000000f0bf000000000000000000000000000000000000000000000000000000000000000000000000" +
		"010001004500000001000000",
	// sparsevec
	"020000000100000000000000000000000000803f",
}

func FuzzValue(f *testing.F) {
	types := listTypes()
	for index := range types {
		f.Add(uint8(index), bytes.Repeat([]byte{1, 0, 0, 0}, 8))
		f.Add(uint8(index), make([]byte, max(types[index].Length, 0)))
		for _, encoded := range structuredPayloads {
			payload, _ := hex.DecodeString(encoded)
			if _, err := types[index].AppendValue(nil, payload); err == nil {
				f.Add(uint8(index), payload)
			}
		}
	}
	f.Fuzz(func(t *testing.T, index uint8, payload []byte) {
		value, err := types[int(index)%len(types)].AppendValue(nil, slices.Clip(payload))
		checkResult(t, value, 1, err)
	})
}

func FuzzTuple(f *testing.F) {
	types := listTypes()
	f.Add([]byte{3, 0}, []byte(newTuple(2, []byte{5, 'a', 5, 'b'})), []byte(newChunk(9, 0, "ab")))
	f.Fuzz(func(t *testing.T, typeIndexes, tuple, chunk []byte) {
		var columns []Column
		for _, index := range typeIndexes {
			columnType := types[int(index)%len(types)]
			columns = append(columns, Column{Storage: columnType.Storage, Type: columnType})
		}
		var toast TOASTBuffer
		_ = toast.AddChunk(slices.Clip(chunk)) // An invalid chunk leaves the buffer empty.
		row, err := new(Converter).AppendUpdatedRow(nil, columns, slices.Clip(tuple), &toast)
		checkResult(t, row, len(columns), err)
	})
}

func checkResult(t *testing.T, row change.Tuple, expectedCount int, err error) {
	if err != nil {
		if !errors.Is(err, ErrMalformed) && !errors.Is(err, xlog.ErrMalformed) && !errors.Is(err, ErrInexact) {
			t.Fatalf("error %v does not wrap ErrMalformed", err)
		}
	} else if values, err := row.Split(nil); err != nil || len(values) != expectedCount {
		t.Fatalf("the result has %d values and %v, expected %d values", len(values), err, expectedCount)
	}
}
