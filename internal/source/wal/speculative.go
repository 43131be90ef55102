package wal

import (
	"slices"

	"slipstream/internal/change"
	"slipstream/internal/source/wal/datum"
	"slipstream/internal/source/wal/xlog"
)

// speculativeInsert is a row of INSERT ... ON CONFLICT that awaits its confirmation or cancellation. The primary evaluates index
// expressions in between, and those can run further such inserts and abort subtransactions. So a transaction has a stack of them.
type speculativeInsert struct {
	File xlog.Locator
	// XID is the subtransaction that has written the row.
	XID uint32
	Row change.Change
}

// pushSpeculativeInsert returns the new element's row, which has the buffers of an earlier one.
func (t *transaction) pushSpeculativeInsert(file xlog.Locator, xid uint32) *change.Change {
	index := len(t.speculative)
	t.speculative = slices.Grow(t.speculative, 1)[:index+1]
	t.speculative[index].File, t.speculative[index].XID = file, xid
	return &t.speculative[index].Row
}

func (t *transaction) popSpeculativeInsert() {
	last := len(t.speculative) - 1
	t.speculative[last].Row.New = datum.Recycle(t.speculative[last].Row.New)
	t.speculative = t.speculative[:last]
}

// dropSpeculativeInserts drops the rows of the subtransaction xid and of its descendants.
func (t *transaction) dropSpeculativeInserts(xid uint32) {
	for len(t.speculative) > 0 && !xlog.Precedes(t.speculative[len(t.speculative)-1].XID, xid) {
		t.popSpeculativeInsert()
	}
}

func (t *transaction) cloneSpeculativeInserts() []speculativeInsert {
	inserts := slices.Clone(t.speculative)
	for index := range inserts {
		inserts[index].Row.New = slices.Clone(inserts[index].Row.New)
	}
	return inserts
}

// endSpeculativeInsert decodes d.heap, which is a confirmation or a cancellation. TOAST tables and
// unpublished tables have such records too, but no element in the stack.
func (d *decoder) endSpeculativeInsert(t *transaction, record *xlog.Record) error {
	last := len(t.speculative) - 1
	if last < 0 || t.speculative[last].File != d.heap.Locator {
		return nil
	}
	defer t.popSpeculativeInsert()
	if d.heap.Operation == xlog.HeapCancelInsert {
		return nil
	}
	if table, err := d.catalog.FindTableByFile(t.xid, d.heap.Locator); t.checkError(record, err) {
		return d.emitRow(t, record, table, &t.speculative[last].Row)
	}
	return nil
}
