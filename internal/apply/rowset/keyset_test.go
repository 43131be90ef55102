package rowset

import (
	"encoding/binary"
	"testing"

	"pgregory.net/rapid"

	"slipstream/internal/change"
)

func hashIntegerKey(id change.TableID, columns ...uint32) KeyHash {
	table, tuple := &Table{ID: id}, change.Tuple{}
	for index, value := range columns {
		table.Key = append(table.Key, KeyColumn{index, HashInteger})
		tuple = tuple.AppendData(binary.BigEndian.AppendUint32(nil, value))
	}
	values, _ := tuple.Split(nil)
	return hashKey(table, values)
}

func TestKeySetHasExactlyItsKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		type key struct{ table, first, second uint32 }
		keys := rapid.Custom(func(t *rapid.T) key {
			return key{rapid.Uint32Max(2).Draw(t, "table"), rapid.Uint32Max(2).Draw(t, "first"), rapid.Uint32Max(40).Draw(t, "second")}
		})
		var list KeyList
		expected := map[key]bool{}
		for _, added := range rapid.SliceOf(keys).Draw(t, "added") {
			list.Add(hashIntegerKey(change.TableID(added.table), added.first, added.second))
			expected[added] = true
		}
		set := NewKeySet(list)
		for index := range uint32(3 * 3 * 41) {
			if tested := (key{index % 3, index / 3 % 3, index / 9}); set.Contains(hashIntegerKey(change.TableID(tested.table), tested.first, tested.second)) != expected[tested] {
				t.Fatalf("Contains(%v) is not %t", tested, expected[tested])
			}
		}
	})
}

func TestAdjacentIntegersTakeLessThanAByteEach(t *testing.T) {
	const keyCount = 100_000
	var list KeyList
	for value := range uint32(keyCount) {
		list.Add(hashIntegerKey(1, value))
	}
	if byteCount := NewKeySet(list).CountBytes(); byteCount > keyCount {
		t.Errorf("%d keys take %d bytes", keyCount, byteCount)
	}
}

func TestKeysThatMayBeEqualHaveOneHash(t *testing.T) {
	table := &Table{Key: []KeyColumn{{0, HashBytes}, {1, HashNone}}}
	hash := func(text, number string) KeyHash {
		values, _ := change.Tuple{}.AppendData([]byte(text)).AppendData([]byte(number)).Split(nil)
		return hashKey(table, values)
	}
	if hash("a", "1.0") != hash("a", "1.00") || hash("a", "1.0") == hash("b", "1.0") {
		t.Error("expected the hash to depend on the first column only")
	}
}
