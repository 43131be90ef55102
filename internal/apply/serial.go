package apply

import (
	"bytes"
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/apply/backlog"
	"slipstream/internal/apply/commit"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/crashpoint"
)

// serialFlushBytes bounds the row changes that a serialWriter merges before it writes them.
const serialFlushBytes = 2 << 20

// maxQueuedPayloadBytes bounds the schema changes that a serialWriter passes on together. A command has 1 to 5 kB for each partition.
const maxQueuedPayloadBytes = 16 << 20

// SchemaChangeJoiner is a Session that can apply consecutive schema changes with less work than ChangeSchema needs for each.
type SchemaChangeJoiner interface {
	ApplySchemaChanges(ctx context.Context, payloads [][]byte, barrier change.Barrier) error
}

// CopyTruncator is a Session that can make a table ready which is truncated while it is being copied.
type CopyTruncator interface {
	EndTruncatedCopy(ctx context.Context, table change.TableID, barrier change.Barrier) (hasEnded bool, _ error)
}

// serialWriter applies committed row changes and catalog changes in their original order, on one session.
type serialWriter struct {
	engine  *Engine
	session Session
	// builder merges the next rows while the session writes those of writtenBuilder.
	builder, writtenBuilder *rowset.Builder
	write                   errgroup.Group
	mergedBytes             int
	mergedWeight            rowset.Weight
	// queuedPayloads are the schema changes since the last other change. They have queuedBytes in all.
	queuedPayloads [][]byte
	queuedBytes    int

	// loadedCatalog is nil until a schema change has replaced catalog.
	catalog, loadedCatalog rowset.Catalog
	// isCatalogStale postpones the reload until a change needs it, so a run of schema changes costs one.
	isCatalogStale bool
	// table is the one that the latest change concerns, or nil for a schema change. The status reads it.
	table atomic.Pointer[rowset.Table]

	position change.Position
	history  change.History
	barrier  change.Barrier
	held     heldRows
	deferred deferredRows
	// catchUpTables have had an action that can leave them behind.
	catchUpTables []change.TableID
	// selection is nil, or has the rows that the pending changes omit. backlogID is zero unless a table catches up.
	selection *backlog.Selection
	backlogID backlog.ID
}

func (e *Engine) newSerialWriter(session Session, position change.Position) *serialWriter {
	return &serialWriter{engine: e, session: session, catalog: e.shared.Catalog, position: position, history: e.history, barrier: e.config.Publisher.BeginBarrier}
}

// applyInLeader is applyBlocks for the leader's unit, whose status then describes the writer.
func (w *serialWriter) applyInLeader(ctx context.Context, blocks commit.Blocks) error {
	w.engine.runLocked(func() { w.engine.unit.serialWriter = w })
	return w.applyBlocks(ctx, blocks)
}

// applyBlocks is a commit.ApplyFunc.
func (w *serialWriter) applyBlocks(ctx context.Context, blocks commit.Blocks) error {
	w.held.tables = map[change.TableID]*rowset.Table{}
	w.builder, w.writtenBuilder = &rowset.Builder{}, &rowset.Builder{}
	w.builder.Reset(w.catalog, rowset.Whole)
	for block, err := range blocks {
		if err == nil {
			err = change.VisitChanges(block, func(next *change.Change) error { return w.applyChange(ctx, next) })
		}
		if err != nil {
			return cmp.Or(w.write.Wait(), err)
		}
	}
	for _, step := range []func(context.Context) error{w.flushSchemaChanges, w.flushRows, w.checkHeldRows, w.suspendUnindexedTables, w.suspendDeferredTables, w.reloadCatalog, w.recordBacklog} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (w *serialWriter) applyChange(ctx context.Context, next *change.Change) error {
	if next.ChangesCatalog() {
		if err := w.flushRows(ctx); err != nil {
			return err
		}
	} else if w.mergedBytes >= serialFlushBytes || w.deferred.isEnabled && w.mergedWeight >= serialFlushWeight {
		if err := w.startWrite(ctx); err != nil {
			return err
		}
	}
	if next.Op == change.OpSchema {
		w.isCatalogStale = true
		w.table.Store(nil)
		return w.changeSchema(ctx, next.Payload)
	}
	if err := w.flushSchemaChanges(ctx); err != nil {
		return err
	}
	if err := w.reloadCatalog(ctx); err != nil {
		return err
	}
	table := w.catalog[next.Table]
	if truncator, canEnd := w.session.(CopyTruncator); table == nil && next.Op == change.OpTruncate && canEnd {
		hasEnded, err := truncator.EndTruncatedCopy(ctx, next.Table, w.barrier)
		w.isCatalogStale = hasEnded
		return err
	} else if table == nil {
		return nil
	}
	if w.table.Store(table); next.Op == change.OpTruncate {
		if w.held.tables[table.ID] != nil {
			w.held.tables[table.ID] = nil
		}
		delete(w.deferred.tables, table.ID)
		return w.session.Truncate(ctx, table, w.barrier)
	} else if table.LacksIndex {
		w.held.addRow(table, next)
		return nil
	} else if w.deferred.tryAddRow(table, next) {
		return nil
	}
	w.mergedWeight += rowset.EstimateWorstChangeWeight(table, next)
	w.mergedBytes += len(next.Old) + len(next.New) + recordOverheadBytes
	return w.builder.Add(next)
}

func (w *serialWriter) changeSchema(ctx context.Context, payload []byte) error {
	if selection, err := backlog.ParseSelection(payload); selection != nil || err != nil {
		w.selection = selection
		return err
	}
	action, err := change.ParseTableAction(payload)
	if err != nil {
		return err
	}
	// checkDeferredRows needs the store as the earlier changes leave it.
	if _, canJoin := w.session.(SchemaChangeJoiner); canJoin && action == nil && len(w.deferred.tables) == 0 {
		w.queuedPayloads = append(w.queuedPayloads, bytes.Clone(payload))
		if w.queuedBytes += len(payload); w.queuedBytes < maxQueuedPayloadBytes {
			return nil
		}
		return w.flushSchemaChanges(ctx)
	}
	if err := w.flushSchemaChanges(ctx); err != nil {
		return err
	} else if action == nil {
		if err := w.checkDeferredRows(ctx, payload); err != nil {
			return err
		}
		return w.session.ChangeSchema(ctx, payload, w.barrier)
	}
	if action.CatchUpFrom != 0 {
		if err := w.checkHeldRows(ctx); err != nil {
			return err
		}
	}
	if action.LacksRows && !w.selection.HasTable(action.Table) {
		action.CatchUpFrom = 0 // The pending changes of earlier releases do not name the omitted rows.
	}
	return w.applyAction(ctx, *action)
}

func (w *serialWriter) flushSchemaChanges(ctx context.Context) error {
	payloads := w.queuedPayloads
	if len(payloads) == 0 {
		return nil
	}
	w.queuedPayloads, w.queuedBytes = nil, 0
	return w.session.(SchemaChangeJoiner).ApplySchemaChanges(ctx, payloads, w.barrier)
}

func (w *serialWriter) applyAction(ctx context.Context, action change.TableAction) error {
	if w.isCatalogStale = true; action.CatchUpFrom != 0 {
		w.catchUpTables = append(w.catchUpTables, action.Table)
	} else if action.LacksRows {
		delete(w.deferred.tables, action.Table)
	}
	defer crashpoint.Pass(crashpoint.AfterTableAction)
	return w.session.ApplyTableAction(ctx, action, w.barrier)
}

// startWrite hands the merged rows to the session, once it has written the previous ones.
func (w *serialWriter) startWrite(ctx context.Context) error {
	operations := w.builder.Finish()
	if err := w.write.Wait(); err != nil {
		return err
	}
	written := w.builder
	w.write.Go(func() error {
		defer written.Reset(nil, rowset.Whole)
		defer func(startTime time.Time) { w.deferred.writeDuration.Add(int64(time.Since(startTime))) }(time.Now())
		return w.session.Apply(ctx, operations)
	})
	w.builder, w.writtenBuilder, w.mergedBytes, w.mergedWeight = w.writtenBuilder, written, 0, 0
	w.builder.Reset(w.catalog, rowset.Whole)
	return nil
}

// flushRows returns when the session has written all merged rows.
func (w *serialWriter) flushRows(ctx context.Context) error {
	if err := w.startWrite(ctx); err != nil {
		return err
	}
	return w.write.Wait()
}

// reloadCatalog requires that flushRows has been called if the catalog is stale.
func (w *serialWriter) reloadCatalog(ctx context.Context) (err error) {
	if w.isCatalogStale {
		w.loadedCatalog, err = w.session.LoadCatalog(ctx, w.catalog)
		w.catalog, w.isCatalogStale = w.loadedCatalog, false
		w.builder.Reset(w.catalog, rowset.Whole)
	}
	return err
}
