package apply

import (
	"context"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
)

// heldRows are the row changes that a serialWriter omits because their tables have rowset.Table.LacksIndex. They join the commit's backlog.
type heldRows struct {
	blocks rowBlocks
	// tables has the definition that each table's rows need, or nil if a truncation has followed them.
	tables map[change.TableID]*rowset.Table
}

func (h *heldRows) addRow(table *rowset.Table, row *change.Change) {
	if _, isKnown := h.tables[table.ID]; !isKnown {
		h.tables[table.ID] = table
	}
	h.blocks = h.blocks.appendRow(row)
}

// rowBlocks are encoded row changes.
type rowBlocks [][]byte

func (b rowBlocks) appendRow(row *change.Change) rowBlocks {
	if len(b) == 0 || len(b[len(b)-1]) >= serialFlushBytes {
		b = append(b, nil)
	}
	b[len(b)-1] = row.AppendTo(b[len(b)-1])
	return b
}

// checkHeldRows follows the last change of the primary. If one has outdated any held row, the tables of all are copied.
func (w *serialWriter) checkHeldRows(ctx context.Context) error {
	tables := w.held.tables
	if len(tables) == 0 {
		return nil
	}
	w.held.tables = nil
	err, areCurrent := w.reloadCatalog(ctx), true
	for id, table := range tables {
		areCurrent = areCurrent && table != nil && table == w.catalog[id]
	}
	for id := range tables {
		if err == nil && !areCurrent {
			w.held.blocks, err = nil, w.applyAction(ctx, change.TableAction{Table: id, LacksRows: true})
		}
	}
	return err
}

// suspendUnindexedTables comes last, because DDL on a table that is not ready makes it need a copy.
func (w *serialWriter) suspendUnindexedTables(ctx context.Context) error {
	err := w.reloadCatalog(ctx)
	for id, table := range w.loadedCatalog {
		if err == nil && table.LacksIndex {
			err = w.applyAction(ctx, change.TableAction{Table: id, LacksRows: true, CatchUpFrom: w.position})
		}
	}
	return err
}
