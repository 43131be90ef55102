package source

import (
	"slices"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/schema/description"
)

func TestOversizedTupleBecomesACopyRequest(t *testing.T) {
	tuple := make(change.Tuple, change.MaxTupleBytes+1) // Its pages are never touched.
	if largest := (&change.Change{Op: change.OpUpdate, Old: tuple[1:], New: tuple[1:]}); replaceOversized(largest) != largest {
		t.Error("a change with tuples of MaxTupleBytes was replaced")
	}
	for _, oversized := range []change.Change{{Op: change.OpInsert, Table: 7, New: tuple}, {Op: change.OpDelete, Table: 7, Old: tuple}} {
		replacement := replaceOversized(&oversized)
		if tables := description.FindImpact(replacement.Payload).Tables; replacement.Op != change.OpSchema || !slices.Equal(tables, []change.TableID{7}) {
			t.Errorf("operation %c became %c for tables %v; expected a schema change for table 7", oversized.Op, replacement.Op, tables)
		}
	}
}
