package schema

import (
	"context"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/tablestate"
)

func TestOnlyALaterTransactionEndsACopyWithAReplacedReason(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE item (id int PRIMARY KEY)")
	id := p.loadTables()[0].ID
	p.must(tablestate.RequestCopy(t.Context(), p.store, id, tablestate.CauseUnreliableLog, ""))
	p.must(tablestate.RequestCopy(t.Context(), p.store, id, tablestate.CauseResync, ""))
	for index, expected := range []tablestate.State{tablestate.Copying, tablestate.Ready} {
		pgtest.Exec(t, p.store, "BEGIN")
		for range 2 {
			_, err := EndTruncatedCopy(t.Context(), p.store, id, p.options, func(context.Context, change.BarrierScope) error { return nil })
			p.must(err)
		}
		pgtest.Exec(t, p.store, "COMMIT")
		if actual := p.loadTables()[0].State; actual != expected {
			t.Errorf("after transaction %d the state is %s, expected %s", index+1, actual, expected)
		}
	}
}
