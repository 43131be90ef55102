package apply

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
)

// serialFlushBytes bounds the row changes that a serial transaction merges before it writes them.
const serialFlushBytes = 2 << 20

// serialTransaction applies one committed transaction that changes the catalog, on one session,
// with row changes and catalog changes in their original order.
type serialTransaction struct {
	engine  *Engine
	session Session
	// builder merges the next rows while the session writes those of writtenBuilder.
	builder, writtenBuilder *rowset.Builder
	write                   errgroup.Group
	catalog                 rowset.Catalog
	// isCatalogStale postpones the reload until a change needs it, so a run of schema changes costs one.
	isCatalogStale bool
	pendingBytes   int
}

// applySerially applies and commits the changes that visit passes to its argument.
func (e *Engine) applySerially(ctx context.Context, position change.Position, visit func(apply func(*change.Change) error) error) error {
	e.markReceived(position)
	sessions, err := e.acquireLanes(ctx, 0, 1)
	if err != nil {
		return err
	}
	transaction := serialTransaction{engine: e, session: sessions[0], builder: &e.builders[0], writtenBuilder: &e.builders[1], catalog: e.catalog}
	transaction.builder.Reset(e.catalog, rowset.Whole)
	if err := e.callStore("apply a schema change or a truncation", sessions, func() error {
		if err := visit(func(next *change.Change) error { return transaction.applyChange(ctx, next) }); err != nil {
			return cmp.Or(transaction.write.Wait(), err)
		}
		if err := transaction.flushRows(ctx); err != nil {
			return err
		}
		return transaction.reloadCatalog(ctx)
	}); err != nil {
		return fmt.Errorf("apply the commit at %s: %w", position, err)
	}
	e.config.Counters.Transactions.Add(1)
	if err := e.commitSegments(ctx, sessions, position, nil); err != nil {
		return err
	}
	return e.finishUnit(ctx, position, transaction.catalog)
}

func (t *serialTransaction) applyChange(ctx context.Context, next *change.Change) error {
	t.engine.config.Counters.Changes.Add(1)
	barrier := t.engine.config.Publisher.BeginBarrier
	if next.Op == change.OpSchema || next.Op == change.OpTruncate {
		if err := t.flushRows(ctx); err != nil {
			return err
		}
	} else if t.pendingBytes >= serialFlushBytes {
		if err := t.startWrite(ctx); err != nil {
			return err
		}
	}
	if next.Op == change.OpSchema {
		t.isCatalogStale = true
		return t.session.ChangeSchema(ctx, next.Payload, barrier)
	}
	if err := t.reloadCatalog(ctx); err != nil {
		return err
	}
	if next.Op != change.OpTruncate {
		t.pendingBytes += len(next.Old) + len(next.New) + recordOverheadBytes
		return t.builder.Add(next)
	}
	if table := t.catalog[next.Table]; table != nil {
		return t.session.Truncate(ctx, table, barrier)
	}
	return nil
}

// startWrite hands the merged rows to the session, once it has written the previous ones.
func (t *serialTransaction) startWrite(ctx context.Context) error {
	operations := t.builder.Finish()
	if err := t.write.Wait(); err != nil {
		return err
	}
	written := t.builder
	t.write.Go(func() error {
		defer written.Reset(nil, rowset.Whole)
		return t.session.Apply(ctx, operations)
	})
	t.builder, t.writtenBuilder, t.pendingBytes = t.writtenBuilder, written, 0
	t.builder.Reset(t.catalog, rowset.Whole)
	return nil
}

// flushRows returns when the session has written all merged rows.
func (t *serialTransaction) flushRows(ctx context.Context) error {
	if err := t.startWrite(ctx); err != nil {
		return err
	}
	return t.write.Wait()
}

// reloadCatalog requires that flushRows has been called if the catalog is stale.
func (t *serialTransaction) reloadCatalog(ctx context.Context) (err error) {
	if t.isCatalogStale {
		t.isCatalogStale = false
		t.catalog, err = t.session.LoadCatalog(ctx, t.catalog)
		t.builder.Reset(t.catalog, rowset.Whole)
	}
	return err
}
