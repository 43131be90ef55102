package tablesync

import (
	"testing"

	"slipstream/internal/apply/backlog"
	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/testsupport"
)

func TestLastingNullIsNotReplaced(t *testing.T) {
	t.Parallel()
	conn := pgtest.StartPrimary(t, nil).Open(t)
	pgtest.Exec(t, conn, "CREATE TABLE item (id text PRIMARY KEY, note text NOT NULL)")
	table := tablestate.Table{ID: 1, StoreOID: pgtest.QueryValue[uint32](t, conn, "SELECT 'item'::regclass::oid"), Columns: []string{"id", "note"}, KeyColumns: []string{"id"}}
	encodeKey := func(id string) change.Tuple { return change.Tuple{}.AppendData([]byte(id)) }
	var block []byte
	for index, step := range []struct {
		change.Change
		isReplaceable bool
	}{
		{change.Change{Op: change.OpInsert, New: encodeKey("a").AppendNull()}, false},
		{change.Change{Op: change.OpInsert, New: encodeKey("b").AppendData(nil)}, false},
		{change.Change{Op: change.OpUpdate, Old: encodeKey("a").AppendNull(), New: encodeKey("c").AppendNull()}, false},
		{change.Change{Op: change.OpUpdate, New: encodeKey("c").AppendData(nil)}, true},
	} {
		step.Table = table.ID
		block = step.AppendTo(block)
		found, err := findTransientNulls(t.Context(), conn, []tablestate.Table{table}, func(yield func(backlog.Block, error) bool) { yield(backlog.Block{Changes: block}, nil) })
		if testsupport.RequireNoError(t, err); len(found) > 0 != step.isReplaceable {
			t.Errorf("after change %d, the NULLs of %d tables are replaceable; isReplaceable is %t", index, len(found), step.isReplaceable)
		}
	}
}
