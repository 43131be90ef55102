package rowset

import (
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"

	"slipstream/internal/change"
)

// KeyHash is the same for all keys of a table that the store may consider equal. Its high 48 bits
// name a group of 16 adjacent integers, or one other key. Exactly one of its low 16 bits is set.
type KeyHash uint64

const (
	groupBits  = 4
	memberMask = 1<<(1<<groupBits) - 1
)

// mixBits is the finalizer of SplitMix64.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xBF58476D1CE4E5B9
	value = (value ^ value>>27) * 0x94D049BB133111EB
	return value ^ value>>31
}

func hashKey(table *Table, values []change.Value) KeyHash {
	hash, member := mixBits(uint64(table.ID)), uint64(0)
	for index, column := range table.Key {
		var value uint64
		switch data := values[column.Index].Data(); {
		case column.Hashing == HashNone:
			continue
		case column.Hashing == HashInteger && len(data) == 8:
			value = binary.BigEndian.Uint64(data)
		case column.Hashing == HashInteger && len(data) == 4:
			value = uint64(binary.BigEndian.Uint32(data))
		default:
			value = xxh3.Hash(data)
		}
		if index == len(table.Key)-1 {
			value, member = value>>groupBits, value%(1<<groupBits)
		}
		hash = mixBits(hash ^ value)
	}
	return KeyHash(hash&^memberMask | 1<<member)
}

func hashKeylessRow(table *Table, row change.Tuple) KeyHash {
	return KeyHash(mixBits(mixBits(uint64(table.ID))^xxh3.Hash(row))&^memberMask | 1)
}

func (h KeyHash) isSameGroup(other KeyHash) bool { return h^other <= memberMask }

// KeyList collects the elements of a KeySet. An entry holds consecutively added keys of one group.
type KeyList []KeyHash

// Add appends a key or another list's entry, which the list may have already.
func (l *KeyList) Add(key KeyHash) {
	if last := len(*l) - 1; last >= 0 && (*l)[last].isSameGroup(key) {
		(*l)[last] |= key
	} else {
		*l = append(*l, key)
	}
}

// KeySet is an immutable hash table with 12 bytes for each entry of its KeyList.
type KeySet struct {
	// A slot holds the keys of one group. At least one is zero, and so empty.
	slots []KeyHash
}

// NewKeySet returns the set of the keys in list.
func NewKeySet(list KeyList) *KeySet {
	set := &KeySet{make([]KeyHash, len(list)+len(list)/2+1)}
	for _, entry := range list {
		*set.findSlot(entry) |= entry
	}
	return set
}

// findSlot returns the slot of the key's group, or the empty one where it belongs.
func (s *KeySet) findSlot(key KeyHash) *KeyHash {
	index, _ := bits.Mul64(uint64(key&^memberMask), uint64(len(s.slots)))
	for s.slots[index] != 0 && !s.slots[index].isSameGroup(key) {
		if index++; index == uint64(len(s.slots)) {
			index = 0
		}
	}
	return &s.slots[index]
}

// Contains reports whether the set has key.
func (s *KeySet) Contains(key KeyHash) bool { return *s.findSlot(key)&key&memberMask != 0 }

// VisitGroups passes the keys of each group to visit, in the form of a KeyList's entry.
func (s *KeySet) VisitGroups(visit func(KeyHash)) {
	for _, slot := range s.slots {
		if slot != 0 {
			visit(slot)
		}
	}
}

// CountBytes returns the memory that the set uses.
func (s *KeySet) CountBytes() int { return 8 * len(s.slots) }
