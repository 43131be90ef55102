package rowset

import (
	"slices"
	"testing"

	"slipstream/internal/change"
)

func TestSplitSlice(t *testing.T) {
	keyed, other := &Table{ID: 1, Key: []KeyColumn{{Hashing: HashBytes}}}, &Table{ID: 2, Key: []KeyColumn{{Hashing: HashBytes}}}
	numeric, keyless := &Table{ID: 3, Key: []KeyColumn{{Hashing: HashNone}}}, &Table{ID: 4}
	stable := &Table{ID: 5, Key: numeric.Key}
	write := func(table *Table, kind Kind, keys ...string) Operation {
		operation := Operation{Table: table, Kind: kind}
		for _, key := range keys {
			row := Row{Values: change.Tuple{}.AppendData([]byte(key))}
			if len(table.Key) > 0 {
				row.Key = row.Values
			}
			operation.Rows = append(operation.Rows, row)
		}
		return operation
	}
	listKeys := func(operations []Operation) (keys []string) {
		for _, operation := range operations {
			for _, row := range operation.Rows {
				keys = append(keys, string(change.Value(row.Values).Data()))
			}
		}
		slices.Sort(keys)
		return keys
	}
	for _, test := range []struct {
		name                   string
		earlier, later         []Operation
		independent, dependent []string
	}{
		{"same key", []Operation{write(keyed, Insert, "a", "b")}, []Operation{write(keyed, Update, "a", "c", "b", "d")}, []string{"c", "d"}, []string{"a", "b"}},
		{"other table", []Operation{write(keyed, Insert, "a")}, []Operation{write(other, Insert, "a")}, []string{"a"}, nil},
		{"equal keys with other bytes", []Operation{write(numeric, Delete, "1.0")}, []Operation{write(numeric, Insert, "1.00")}, nil, []string{"1.00"}},
		{"ambiguous keys that no change vacates", []Operation{write(stable, Update, "1.0")}, []Operation{write(stable, Update, "1.0", "2.0")}, []string{"2.0"}, []string{"1.0"}},
		{"keyless", []Operation{write(keyless, Insert, "a")}, []Operation{write(keyless, Delete, "a", "b")}, []string{"b"}, []string{"a"}},
		{"after a move", []Operation{write(keyed, Move, "a")}, []Operation{write(keyed, Update, "b"), write(other, Update, "c")}, []string{"c"}, []string{"b"}},
	} {
		var dependencies Dependencies
		dependencies.Reset(2, Summary{ChangeCount: 6, vacatingTables: newTableFilter(numeric.ID)})
		dependencies.SplitSlice(test.earlier)
		independent, dependent := dependencies.SplitSlice(test.later)
		if !slices.Equal(listKeys(independent), test.independent) || !slices.Equal(listKeys(dependent), test.dependent) {
			t.Errorf("%s: independent %q, dependent %q; expected %q and %q", test.name, listKeys(independent), listKeys(dependent), test.independent, test.dependent)
		}
	}
}
