package wal

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"

	"slipstream/internal/change"
	"slipstream/internal/schema/description"
	"slipstream/internal/source/wal/catalog"
	"slipstream/internal/source/wal/datum"
	"slipstream/internal/source/wal/xlog"
)

// minCollectedBytes is the size of a row from which its TOAST chunks are freed at once.
const minCollectedBytes = 64 << 20

func (d *decoder) decodeHeap(record *xlog.Record) error {
	heap := &d.heap
	if err := heap.Parse(record); err != nil {
		return newUndecodableError(record.Start, err)
	}
	if heap.Operation == xlog.HeapOther || heap.Locator.Database != d.database && heap.Locator.Database != 0 {
		return nil
	}
	// A subtransaction that truncates only tables without storage gets no ID, so no record would end its transaction.
	if record.XID == 0 && heap.Operation == xlog.HeapTruncate {
		return nil
	}
	if d.bootstrap != nil && d.bootstrap.isVisible(record.XID, d.findTransaction(record.XID)) {
		return nil
	}
	if heap.Locator.Database == 0 {
		d.monitorSharedCatalog(record)
		return nil
	}
	if !heap.IsLogical && !d.isMaterializedViewDelete(record) {
		if t := d.findTransaction(record.XID); t != nil { // A delete from a table without a key is not logical.
			t.dropLoadOfFile(heap.Locator)
		}
		if err := d.checkCatalogChange(record); err != nil {
			return err
		}
		return d.replayCatalog(record)
	}
	t := d.openTransaction(record.XID)
	t.hasRows = true
	if record.End <= d.after && !d.resumed[t.xid] {
		t.skipsRows = true
	}
	if t.skipsRows || t.failure != nil {
		return nil
	}
	switch {
	case heap.IsTOASTChunk:
		for _, chunk := range heap.New {
			t.checkError(record, t.toast.AddChunk(chunk.Tuple))
		}
	case heap.Operation == xlog.HeapCancelInsert, heap.Operation == xlog.HeapConfirmInsert:
		return d.endSpeculativeInsert(t, record)
	case heap.Operation == xlog.HeapTruncate:
		return d.decodeTruncate(t, record)
	default:
		err := d.decodeRows(t, record)
		if !heap.HasSuccessor {
			t.toast.Reset()
		}
		return err
	}
	return nil
}

// checkError records a non-nil err as the transaction's failure, and reports whether err is nil.
func (t *transaction) checkError(record *xlog.Record, err error) bool {
	if err != nil {
		t.failure, t.failedXID = newUndecodableError(record.Start, err), record.XID
	}
	return err == nil
}

func (d *decoder) replayCatalog(record *xlog.Record) error {
	if !d.catalog.IsReplayed(d.heap.Locator) {
		d.monitorUnreplayedFile(record)
		return nil
	}
	t := d.openTransaction(record.XID)
	if d.bootstrap != nil {
		d.bootstrap.deferRecord(t.xid, record)
		return nil
	}
	return d.replayHeap(t, record, &d.heap)
}

func (d *decoder) replayHeap(t *transaction, record *xlog.Record, heap *xlog.Heap) error {
	if err := d.catalog.ReplayHeap(t.xid, record, heap, func(write description.CatalogWrite) { t.addWrite(write, record.XID) }); err != nil {
		return newUndecodableError(record.Start, err)
	}
	return nil
}

func (d *decoder) decodeTruncate(t *transaction, record *xlog.Record) error {
	for _, oid := range d.heap.Truncated {
		t.dropLoad(change.TableID(oid))
		table, err := d.catalog.FindTableByOID(t.xid, oid)
		if !t.checkError(record, err) || table.Role != catalog.RoleReplicated {
			continue
		}
		if err := d.assembler.AddChange(t.xid, record.XID, &change.Change{Op: change.OpTruncate, Table: table.ID}); err != nil {
			return err
		}
	}
	return nil
}

// decodeRows decodes an insert, an update or a delete. It returns only the sink's errors.
func (d *decoder) decodeRows(t *transaction, record *xlog.Record) error {
	heap := &d.heap
	table, err := d.catalog.FindTableByFile(t.xid, heap.Locator)
	if !t.checkError(record, err) {
		return nil
	}
	if table.LoadTarget == nil {
		t.dropLoadOfFile(heap.Locator)
	}
	if table.CanNameTables && heap.Operation != xlog.HeapDelete {
		t.addWrite(description.CatalogWrite{Catalog: description.PossibleRegistries, OID: uint32(table.ID)}, record.XID)
	}
	switch {
	case table.Role == catalog.RoleRewrite:
		t.addWrite(description.CatalogWrite{Catalog: description.RewrittenTables, OID: uint32(table.ID)}, record.XID)
		fallthrough
	case table.Role == catalog.RoleUnpublished:
		if table.LoadTarget == nil || !d.logsLoads {
			return nil
		}
		return d.decodeLoadRows(t, record, table.LoadTarget)
	case table.Role == catalog.RoleMaterializedView:
		return d.decodeMaterializedViewRows(t, record, table)
	case table.Role == catalog.RoleInstallation:
		clear(t.uncaptured)
		return nil
	case table.Role == catalog.RoleCommandMarkers:
		if _, data := d.findWholeTuple(record); string(data) == commandStartRow {
			t.freezeWrites()
		}
		return nil
	case heap.IsSpeculative:
		t.checkError(record, d.convertPublishedRow(t.pushSpeculativeInsert(heap.Locator, record.XID), t, table, heap.New[0].Tuple))
		return nil
	}
	for index := range max(len(heap.New), 1) {
		var tuple xlog.Tuple
		if index < len(heap.New) {
			tuple = heap.New[index].Tuple
		}
		if !t.checkError(record, d.convertPublishedRow(&d.row, t, table, tuple)) {
			return nil
		}
		if t.toast.IsLarge() && !heap.HasSuccessor && index+1 >= len(heap.New) {
			t.toast.Reset() // The sink needs as much memory again.
			if len(d.row.New) >= minCollectedBytes {
				runtime.GC()
			}
		}
		if err := d.emitRow(t, record, table, &d.row); err != nil {
			return err
		}
	}
	return nil
}

// convertRow sets row to the change that d.heap makes with the new tuple, reusing row's buffers.
// After a *datum.ValueError, row is complete apart from such values.
func (d *decoder) convertRow(row *change.Change, t *transaction, table *catalog.Table, tuple xlog.Tuple) (err error) {
	row.Table, row.Layout, row.Old, row.New = table.ID, table.Layout, datum.Recycle(row.Old), datum.Recycle(row.New)
	switch d.heap.Operation {
	case xlog.HeapInsert:
		row.Op = change.OpInsert
		row.New, err = d.converter.AppendRow(row.New, table.Columns, tuple, &t.toast)
	case xlog.HeapUpdate:
		row.Op = change.OpUpdate
		row.New, err = d.converter.AppendUpdatedRow(row.New, table.Columns, tuple, &t.toast)
	default:
		row.Op = change.OpDelete
	}
	if (err == nil || isValueError(err)) && (len(d.heap.Old) > 0 || row.Op == change.OpDelete) {
		// The server logs the out-of-line values of a replica identity inline.
		var oldErr error
		row.Old, oldErr = d.converter.AppendRow(row.Old, table.Columns, d.heap.Old, nil)
		err = cmp.Or(oldErr, err)
	}
	if err != nil {
		return fmt.Errorf("table %s: %w", table.Name, err)
	}
	return nil
}

func isValueError(err error) bool {
	_, isFound := errors.AsType[*datum.ValueError](err)
	return isFound
}

// convertPublishedRow is convertRow, except that a value which cannot be converted costs only its table:
// replicas refuse the table at such a row.
func (d *decoder) convertPublishedRow(row *change.Change, t *transaction, table *catalog.Table, tuple xlog.Tuple) error {
	err := d.convertRow(row, t, table, tuple)
	if err == nil || table.Role != catalog.RoleReplicated || !isValueError(err) {
		return err
	}
	if row.Layout = change.InexactLayout; d.reportInexactRow != nil {
		d.reportInexactRow(err)
	}
	return nil
}

func (d *decoder) emitRow(t *transaction, record *xlog.Record, table *catalog.Table, row *change.Change) error {
	switch {
	case table.Role == catalog.RoleReplicated:
		return d.assembler.AddChange(t.xid, record.XID, row)
	case table.Role == catalog.RoleHeartbeat && row.Op != change.OpDelete:
		nonce, err := d.findValue(table, row.New, "nonce")
		if err == nil && len(nonce.Data()) != len(change.Nonce{}) {
			err = errors.New("the heartbeat's nonce is not a uuid")
		}
		if t.checkError(record, err) {
			d.assembler.SetHeartbeat(t.xid, change.Nonce(nonce.Data()))
		}
	case table.Role == catalog.RoleSchemaChange && row.Op == change.OpInsert:
		definition, err := d.findValue(table, row.New, "definition")
		if t.checkError(record, err) && !definition.IsNull() {
			if t.copyRequest = (copyRequest{}); d.logsLoads && description.IsConcurrentRefresh(definition.Data()) {
				return nil
			}
			t.uncaptured.RemoveDescribed(definition.Data())
			d.monitor.roleChanges.observePayload(t.xid, definition.Data())
			if err := d.addPayload(t, record, definition.Data()); err != nil {
				return err
			}
			return d.endLoads(t, record, definition.Data())
		}
	}
	return nil
}

func (d *decoder) findValue(table *catalog.Table, tuple change.Tuple, columnName string) (change.Value, error) {
	var err error
	if d.values, err = tuple.Split(d.values[:0]); err != nil {
		return nil, err
	}
	values := d.values
	for _, column := range table.Columns {
		if column.IsOmitted {
			continue
		}
		if column.Name == columnName {
			return values[0], nil
		}
		values = values[1:]
	}
	return nil, fmt.Errorf("table %s has no column %s", table.Name, columnName)
}
