package rowset

import (
	"testing"

	"slipstream/internal/change"
)

func TestNumericKeysIgnoreOnlyTheirScale(t *testing.T) {
	table, reader := &Table{ColumnCount: 1, Key: []KeyColumn{{Hashing: HashNumeric}}}, NewKeyReader()
	readKey := func(weight, scale, digit byte) Key {
		keys, isValid := reader.ReadKeys(table, &change.Change{Op: change.OpInsert, New: change.Tuple{}.AppendData([]byte{0, 1, 0, weight, 0, 0, 0, scale, 0, digit})})
		if !isValid {
			t.Fatal("the insert is invalid")
		}
		return keys.New
	}
	if one := readKey(0, 0, 1); one != readKey(0, 2, 1) || one == readKey(0, 0, 2) || one == readKey(1, 0, 1) {
		t.Error("expected the hashes of 1 to equal those of 1.00, and to differ from those of 2 and 10000")
	}
}

// Otherwise another worker can fail on the delete first, and its mismatch causes a seed.
func TestInexactRowHasTheKeyOfItsDelete(t *testing.T) {
	table, reader := &Table{Layout: 7, ColumnCount: 1, Key: []KeyColumn{{Hashing: HashInteger}}}, NewKeyReader()
	row := change.Tuple{}.AppendData([]byte{0, 0, 0, 1})
	inserted, isValid := reader.ReadKeys(table, &change.Change{Op: change.OpInsert, Layout: change.InexactLayout, New: row})
	if deleted, _ := reader.ReadKeys(table, &change.Change{Op: change.OpDelete, Layout: table.Layout, Old: row}); !isValid || inserted != deleted {
		t.Errorf("the insert has the keys %v (valid: %t); expected %v", inserted, isValid, deleted)
	}
}

// FuzzReadKeys checks that an update with two keys splits into a delete of the old key and an insert of the new one.
func FuzzReadKeys(f *testing.F) {
	text := []byte("text")
	f.Add([]byte(change.Tuple{}.AppendData(text).AppendData([]byte{0, 0, 0, 1})), []byte(change.Tuple{}.AppendUnchanged().AppendData([]byte{0, 0, 0, 2})), true)
	f.Add([]byte(change.Tuple{}.AppendData(text).AppendNull()), []byte(change.Tuple{}.AppendUnchanged().AppendData(text)), false)
	f.Add([]byte(change.Tuple{}.AppendNull().AppendData(text)), []byte{0, 0, 0, 9}, true)
	f.Fuzz(func(t *testing.T, oldTuple, newTuple []byte, hasKey bool) {
		table, reader := &Table{ColumnCount: 2}, NewKeyReader()
		if hasKey {
			table.Key = []KeyColumn{{Index: 1, Hashing: HashInteger}}
		}
		update := &change.Change{Op: change.OpUpdate, Old: oldTuple, New: newTuple}
		keys, isValid := reader.ReadKeys(table, update)
		var builder Builder
		if builder.Reset(Catalog{table.ID: table}, Whole); !isValid && builder.Add(update) == nil {
			t.Fatal("a Builder accepts an update that has no valid keys")
		}
		if !isValid || keys.IsMove || keys.Old == keys.New {
			return
		}
		deleted, inserted := SplitUpdate(update)
		deletedKeys, _ := reader.ReadKeys(table, &deleted)
		if insertedKeys, _ := reader.ReadKeys(table, &inserted); deletedKeys.Old != keys.Old || insertedKeys.New != keys.New {
			t.Errorf("the halves have the keys %v and %v; expected %v", deletedKeys, insertedKeys, keys)
		}
	})
}
