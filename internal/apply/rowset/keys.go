package rowset

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"slipstream/internal/change"
)

const (
	columnMultiplier = 0xBF58476D1CE4E5B9
	// fibonacciMultiplier spreads consecutive integers evenly over the high bits.
	fibonacciMultiplier = 0x9E3779B97F4A7C15
	// A numeric's display scale has these bytes of its binary format.
	numericScaleStart, numericScaleEnd = 6, 8
)

// keyHasher computes a hash that is the same for all keys of a table that the store may consider equal. Its high bits are the most uniform.
type keyHasher struct {
	// multiplier is odd.
	multiplier uint64
	// ignoredBits is the number of low bits that HashInteger leaves out.
	ignoredBits uint8
	// isOptimistic treats HashNone as HashBytes, and so gives up that guarantee.
	isOptimistic bool
	// foldsText makes an optimistic hash ignore case and trailing spaces, in which equal keys usually differ.
	foldsText bool
}

func (h keyHasher) hashKey(table *Table, key []change.Value) uint64 {
	hash := uint64(table.ID)
	for index, column := range table.Key {
		hash *= h.multiplier
		switch data := key[index].Data(); {
		case column.Hashing == HashNone && !h.isOptimistic:
		case column.Hashing == HashNone && h.foldsText && utf8.Valid(data):
			hash += xxh3.Hash(bytes.ToLower(bytes.TrimRight(data, " ")))
		case column.Hashing == HashInteger && len(data) == 8:
			hash += binary.BigEndian.Uint64(data) >> h.ignoredBits
		case column.Hashing == HashInteger && len(data) == 4:
			hash += uint64(binary.BigEndian.Uint32(data)) >> h.ignoredBits
		case column.Hashing == HashNumeric && len(data) >= numericScaleEnd:
			hash += xxh3.HashSeed(data[numericScaleEnd:], xxh3.Hash(data[:numericScaleStart]))
		default:
			hash += xxh3.Hash(data)
		}
	}
	return hash * fibonacciMultiplier
}

func hashKeylessRow(id change.TableID, row change.Tuple) uint64 {
	return xxh3.HashSeed(clearArrayFlags(row), uint64(id))
}

// clearArrayFlags makes rows equal that the store cannot tell apart. An array that once had a NULL is still sent with the flag for one, after
// its count of up to 6 dimensions. Arrays can be at any depth, so this clears whatever looks like that. Other data only makes hashes collide.
func clearArrayFlags(row []byte) []byte {
	isCloned := false
	for offset := 4; offset < len(row); offset++ {
		distance := bytes.Index(row[offset:], []byte{0, 0, 0, 1})
		if distance < 0 {
			break
		}
		offset += distance
		if dimensionCount := binary.BigEndian.Uint32(row[offset-4:]); dimensionCount >= 1 && dimensionCount <= 6 {
			if !isCloned {
				row, isCloned = slices.Clone(row), true
			}
			row[offset+3] = 0
		}
	}
	return row
}

// selectKey appends the key columns among a row's values to key.
func selectKey(key []change.Value, table *Table, values []change.Value) []change.Value {
	for _, column := range table.Key {
		key = append(key, values[column.Index])
	}
	return key
}

// splitThroughKey splits a tuple only up to its last key column. isValid is false if it is malformed or shorter.
func splitThroughKey(table *Table, tuple change.Tuple, values []change.Value) (_ []change.Value, isValid bool) {
	count := 0
	for _, column := range table.Key {
		count = max(count, column.Index+1)
	}
	values, err := tuple.SplitPrefix(values[:0], count)
	return values, err == nil && len(values) == count
}

func isKeyKept(table *Table, oldValues, newValues []change.Value) bool {
	return !slices.ContainsFunc(table.Key, func(column KeyColumn) bool {
		return !bytes.Equal(oldValues[column.Index], newValues[column.Index])
	})
}

// isLogged applies to the old value of an unchanged column. An out-of-line value is never NULL, so a NULL is a column that was not logged.
func isLogged(old change.Value) bool { return !old.IsNull() }

// appendFilled replaces the unchanged markers in values with the usable values of source, and appends the result to tuple.
func appendFilled(tuple change.Tuple, values, source []change.Value, isUsable func(change.Value) bool) change.Tuple {
	for index, value := range values {
		if value.IsUnchanged() && isUsable(source[index]) {
			values[index] = source[index]
		}
		tuple = append(tuple, values[index]...)
	}
	return tuple
}

// Key has two hashes of a row's key, or of a whole keyless row.
type Key struct {
	// Exact differs between keys, unless they differ only in columns that the KeyReader leaves out.
	Exact uint64
	// Block is shared by adjacent integers, and by most equal keys with other bytes.
	Block uint64
}

// ChangedKeys are the keys that one row change writes. Old equals New if there is only one.
type ChangedKeys struct {
	Old, New Key
	// IsMove is set for a key change that keeps a value which only the store has. Any other change of two keys is a delete and an insert.
	IsMove bool
}

// KeyReader finds the keys of row changes. Only hashes from the same KeyReader are comparable.
type KeyReader struct {
	exact, block              keyHasher
	oldValues, newValues, key []change.Value
	filled                    change.Tuple
}

// NewKeyReader returns a reader that leaves out the columns with HashNone.
func NewKeyReader() *KeyReader {
	// With a random multiplier, a collision does not recur in another attempt.
	return &KeyReader{exact: keyHasher{multiplier: rand.Uint64() | 1}, block: keyHasher{multiplier: columnMultiplier, foldsText: true}}
}

// SetOptimistic selects whether the bytes of columns with HashNone count. All changes of one row have
// the same bytes in its key, so only a row that replaces another one can then have an equal key with other hashes.
func (r *KeyReader) SetOptimistic(isOptimistic bool) {
	r.exact.isOptimistic, r.block.isOptimistic = isOptimistic, isOptimistic
}

// HasExactKeys reports whether Key.Exact tells all of a table's keys apart.
func (r *KeyReader) HasExactKeys(table *Table) bool {
	return r.exact.isOptimistic || !table.HasAmbiguousKeys()
}

// SetBlockBits gives the blocks of later calls 1<<blockBits integers.
func (r *KeyReader) SetBlockBits(blockBits uint8) { r.block.ignoredBits = blockBits }

// ReleaseChanges drops all references to the changes that were read.
func (r *KeyReader) ReleaseChanges() {
	clearValues(r.oldValues, r.newValues, r.key)
	r.filled = nil
}

// ReadKeys returns the keys of an insert, an update or a delete. If isValid is false, a Builder rejects the change.
func (r *KeyReader) ReadKeys(table *Table, changed *change.Change) (keys ChangedKeys, isValid bool) {
	changed = table.Projection.Apply(changed)
	oldTuple, newTuple := changed.Old, changed.New
	switch {
	case changed.Layout != table.Layout && changed.Layout != change.InexactLayout: // An inexact row must fail before a later change of its key does.
		return keys, false
	case changed.Op == change.OpDelete:
		keys.Old, isValid = r.readKey(table, oldTuple)
		keys.New = keys.Old
	case changed.Op == change.OpInsert || len(oldTuple) == 0:
		keys.New, isValid = r.readKey(table, newTuple)
		keys.Old = keys.New
	default:
		var oldErr, newErr error
		r.oldValues, oldErr = splitTuple(table, oldTuple, r.oldValues)
		r.newValues, newErr = splitTuple(table, newTuple, r.newValues)
		if oldErr != nil || newErr != nil {
			return keys, false
		}
		if hasUnchanged(r.newValues) {
			r.filled = appendFilled(r.filled[:0], r.newValues, r.oldValues, isLogged)
			newTuple, keys.IsMove = r.filled, hasUnchanged(r.newValues) && !isKeyKept(table, r.oldValues, r.newValues)
		}
		keys.Old, keys.New, isValid = r.hashRow(table, oldTuple, r.oldValues), r.hashRow(table, newTuple, r.newValues), true
	}
	return keys, isValid
}

func (r *KeyReader) readKey(table *Table, tuple change.Tuple) (_ Key, isValid bool) {
	if r.newValues, isValid = splitThroughKey(table, tuple, r.newValues); !isValid {
		return Key{}, false
	}
	return r.hashRow(table, tuple, r.newValues), true
}

func (r *KeyReader) hashRow(table *Table, tuple change.Tuple, values []change.Value) Key {
	if len(table.Key) == 0 {
		hash := hashKeylessRow(table.ID, tuple)
		return Key{hash, hash}
	}
	r.key = selectKey(r.key[:0], table, values)
	return Key{r.exact.hashKey(table, r.key), r.block.hashKey(table, r.key)}
}

// SplitUpdate returns the delete and the insert that equal an update with two keys, which ReadKeys has found valid and no move.
func SplitUpdate(update *change.Change) (deleted, inserted change.Change) {
	deleted = change.Change{Op: change.OpDelete, Table: update.Table, Layout: update.Layout, Old: update.Old}
	inserted = change.Change{Op: change.OpInsert, Table: update.Table, Layout: update.Layout, New: update.New}
	var storage [32]change.Value
	if newValues, _ := update.New.Split(storage[:0]); hasUnchanged(newValues) {
		oldValues, _ := update.Old.Split(nil)
		inserted.New = appendFilled(nil, newValues, oldValues, isLogged)
	}
	return deleted, inserted
}
