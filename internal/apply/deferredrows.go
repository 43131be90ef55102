package apply

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
)

const (
	// maxSerialWriteDuration is the time that one commit spends on pending rows before it defers those of slow tables.
	maxSerialWriteDuration = 3 * time.Second
	// minDeferredWeight is the weight of a change from which its table is slow. A count of rows bounds the time of the others.
	minDeferredWeight = 8
	// serialFlushWeight bounds one write, so that a slow table is measured early.
	serialFlushWeight = 16_384
)

// deferredRows are the row changes that a serialWriter omits because its commit has taken too long. They join the commit's backlog.
type deferredRows struct {
	isEnabled bool
	// writeDuration is the time.Duration of the writes that have ended.
	writeDuration atomic.Int64
	tables        map[change.TableID]rowBlocks
}

// tryAddRow reports whether row is deferred. After one row of a table, all further ones are.
func (d *deferredRows) tryAddRow(table *rowset.Table, row *change.Change) bool {
	blocks, isDeferred := d.tables[table.ID]
	isOverdue := d.isEnabled && time.Duration(d.writeDuration.Load()) >= maxSerialWriteDuration
	if !isDeferred && (!isOverdue || rowset.EstimateChangeWeight(table, row) < minDeferredWeight) {
		return false
	}
	if d.tables == nil {
		d.tables = map[change.TableID]rowBlocks{}
	}
	d.tables[table.ID] = blocks.appendRow(row)
	return true
}

func (d *deferredRows) listTables() []change.TableID { return slices.Sorted(maps.Keys(d.tables)) }

// checkDeferredRows precedes the schema change in payload. A table whose deferred rows cannot pass it is copied.
func (w *serialWriter) checkDeferredRows(ctx context.Context, payload []byte) error {
	if len(w.deferred.tables) == 0 {
		return nil
	}
	_, effects, err := w.session.PreviewSchemaChange(ctx, nil, payload)
	for _, id := range w.deferred.listTables() {
		if err == nil && slices.ContainsFunc(effects, func(effect change.TableEffect) bool {
			return effect.Table == id || effect.Kind == change.TypesRedefined
		}) {
			err = w.applyAction(ctx, change.TableAction{Table: id, LacksRows: true})
		}
	}
	return err
}

// suspendDeferredTables follows the last change of the primary.
func (w *serialWriter) suspendDeferredTables(ctx context.Context) error {
	err := w.reloadCatalog(ctx)
	for _, id := range w.deferred.listTables() {
		if table := w.catalog[id]; err == nil && table != nil {
			w.engine.config.Logger.Warn("the pending rows of a table delay their commit, so it will catch up alone", "table", table.Name)
			err = w.applyAction(ctx, change.TableAction{Table: id, LacksRows: true, CatchUpFrom: w.position})
		}
	}
	return err
}
