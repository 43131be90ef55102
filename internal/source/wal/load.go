package wal

import (
	"slices"

	"slipstream/internal/change"
	"slipstream/internal/schema/description"
	"slipstream/internal/source/wal/catalog"
	"slipstream/internal/source/wal/xlog"
)

// load is a file that a transaction has created, and of which every row so far is in the log although the
// primary does not publish it (schema/load.go). To drop a load is always safe: replicas then copy its table.
type load struct {
	Table   change.TableID
	File    xlog.Locator
	Columns []description.LoadColumn
	// XID is the subtransaction that has begun it.
	XID uint32
}

// firstTID is that of the first row of a file that began empty, and no transaction can reuse it in a file of its own.
var firstTID = xlog.TID{OffsetNumber: 1}

func (t *transaction) dropLoad(table change.TableID) {
	t.loads = slices.DeleteFunc(t.loads, func(open load) bool { return open.Table == table })
}

// dropLoadOfFile follows a change of file that the log will lack.
func (t *transaction) dropLoadOfFile(file xlog.Locator) {
	t.loads = slices.DeleteFunc(t.loads, func(open load) bool { return open.File == file })
}

// dropLoadsOf drops the loads that the subtransaction xid or its descendants have begun.
func (t *transaction) dropLoadsOf(xid uint32) {
	t.loads = slices.DeleteFunc(t.loads, func(open load) bool { return !xlog.Precedes(open.XID, xid) })
}

// decodeLoadRows decodes d.heap, which changes the new file of target. It returns only the sink's errors.
func (d *decoder) decodeLoadRows(t *transaction, record *xlog.Record, target *catalog.LoadTarget) error {
	heap := &d.heap
	if heap.Operation != xlog.HeapInsert || heap.IsSpeculative { // The WAL has no key for the old row.
		t.dropLoad(target.ID)
		return nil
	}
	if len(heap.New) > 0 && heap.New[0].TID == firstTID {
		t.dropLoad(target.ID)
		t.loads = append(t.loads, load{target.ID, heap.Locator, target.Description, record.XID})
		if err := d.addPayload(t, record, description.EncodeLoadBegin(target.ID, target.Description)); err != nil {
			return err
		}
	}
	index := slices.IndexFunc(t.loads, func(open load) bool { return open.File == heap.Locator })
	if index < 0 {
		return nil
	}
	for _, added := range heap.New {
		if !t.loads[index].adoptColumns(target) || d.convertRow(&d.row, t, &target.Table, added.Tuple) != nil || len(d.row.New) > change.MaxTupleBytes {
			t.dropLoad(target.ID)
			break
		}
		if err := d.assembler.AddChange(t.xid, record.XID, &d.row); err != nil {
			return err
		}
	}
	return nil
}

// adoptColumns reports whether target has the load's columns. The next call with the same target compares only pointers.
func (l *load) adoptColumns(target *catalog.LoadTarget) bool {
	if &l.Columns[0] != &target.Description[0] && !slices.Equal(l.Columns, target.Description) {
		return false
	}
	l.Columns = target.Description
	return true
}

// endLoads follows a schema change. It confirms the loads whose files now belong to tables that are described and published.
func (d *decoder) endLoads(t *transaction, record *xlog.Record, payload []byte) error {
	if len(t.loads) == 0 {
		return nil
	}
	described := description.ListDescribedTables(payload)
	for _, open := range slices.Clone(t.loads) {
		if !slices.Contains(described, open.Table) {
			continue
		}
		table, err := d.catalog.FindTableByFile(t.xid, open.File)
		if err != nil || table.ID != open.Table || table.Role != catalog.RoleReplicated && table.Role != catalog.RoleMaterializedView {
			continue
		}
		if t.dropLoad(open.Table); table.LoadTarget == nil || !open.adoptColumns(table.LoadTarget) {
			continue
		}
		if err := d.addPayload(t, record, description.EncodeLoadEnd(open.Table)); err != nil {
			return err
		}
	}
	return nil
}

func (d *decoder) addPayload(t *transaction, record *xlog.Record, payload []byte) error {
	return d.assembler.AddChange(t.xid, record.XID, &change.Change{Op: change.OpSchema, Payload: payload})
}
