package wal

import (
	"slipstream/internal/change"
	"slipstream/internal/schema/description"
	"slipstream/internal/source/wal/catalog"
	"slipstream/internal/source/wal/xlog"
)

// A refresh of a materialized view is a load. A concurrent one deletes and inserts rows as in a keyless table,
// and the decoder omits the primary's request to copy the view. It adds its own if it cannot decode one of those rows.

// copyRequest identifies the view and the subtransaction of such a request.
type copyRequest struct {
	view change.TableID
	xid  uint32
}

// isMaterializedViewDelete reports whether d.heap deletes a row of a materialized view, which the record need not contain.
func (d *decoder) isMaterializedViewDelete(record *xlog.Record) bool {
	if d.heap.Operation != xlog.HeapDelete {
		return false
	}
	top := record.XID
	if t := d.findTransaction(record.XID); t != nil {
		top = t.xid
	}
	return d.catalog.IsMaterializedViewFile(top, d.heap.Locator)
}

// decodeMaterializedViewRows decodes d.heap. It returns only the sink's errors.
func (d *decoder) decodeMaterializedViewRows(t *transaction, record *xlog.Record, view *catalog.Table) error {
	request := copyRequest{view.ID, record.XID}
	switch {
	case !d.logsLoads, t.copyRequest == request:
		return nil
	case view.LoadTarget != nil: // The transaction has locked the view exclusively, so none of its refreshes counts as concurrent.
		return d.decodeLoadRows(t, record, view.LoadTarget)
	}
	var tuple xlog.Tuple
	isDecodable := d.heap.Operation == xlog.HeapDelete && view.LogsDeletedRows
	if d.heap.Operation == xlog.HeapInsert && len(d.heap.New) == 1 && !d.heap.IsSpeculative {
		tuple, isDecodable = d.heap.New[0].Tuple, true
	}
	if isDecodable && d.convertRow(&d.row, t, view, tuple) == nil {
		return d.assembler.AddChange(t.xid, record.XID, &d.row)
	}
	t.copyRequest = request
	return d.addPayload(t, record, description.EncodeRefresh(view.ID))
}
