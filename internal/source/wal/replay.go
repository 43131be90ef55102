package wal

import (
	"errors"
	"fmt"

	"slipstream/internal/change"
	"slipstream/internal/source/wal/xlog"
)

// The first checkpoint of a decoder does not wait for the transactions that are open at its position.
// Their earlier rows are replayed from the retained WAL, with the checkpoint's catalog. That is the catalog which
// they were written under: a writer's lock keeps every other transaction from changing its table's file or columns, and a
// transaction that has changed a catalog itself is awaited instead. Only a rolled-back subtransaction has released its
// locks, and its abort discards whatever its rows were decoded to.

// errEarlyChange makes Initialize wait for a transaction whose earlier records it cannot replay.
var errEarlyChange = errors.New("an open transaction has changed a system catalog")

// startReplay makes d begin at from.ReplayFrom, if it has to deliver a transaction that from marks as replayed.
func (d *decoder) startReplay(from *checkpoint) {
	for _, saved := range from.Transactions {
		if saved.IsReplayed && d.resumed[saved.XID] {
			t := d.transactions[saved.XID]
			t.isReplayed, t.skipsRows = true, false
			d.position, d.replayEnd = from.ReplayFrom, from.Position
		}
	}
}

// replayRecord decodes a record before the checkpoint's position if it is a row or a rollback of a replayed transaction.
func (d *decoder) replayRecord(record *xlog.Record) error {
	switch record.Manager {
	case xlog.ManagerHeap, xlog.ManagerHeap2:
		if t := d.findTransaction(record.XID); t != nil && t.isReplayed {
			return d.decodeHeap(record)
		}
	case xlog.ManagerTransaction:
		if err := d.completion.Parse(record, d.format); err != nil {
			return newUndecodableError(record.Start, err)
		}
		if t := d.findCompletedTransaction(); d.completion.Outcome == xlog.OutcomeAbort && t != nil && t.isReplayed {
			return d.abort(t, d.completion.XID)
		}
	}
	return nil
}

// markReplayed exempts the open transactions without a catalog change from delaying first, which d has just begun.
func (d *decoder) markReplayed(first *checkpoint, start change.Position) {
	for index := range first.Transactions {
		saved := &first.Transactions[index]
		if t := d.transactions[saved.XID]; t.delaysCheckpoint && !t.hasCatalogChange {
			saved.IsReplayed, first.ReplayFrom, t.delaysCheckpoint = true, start, false
			d.delayingCount--
		}
	}
}

// checkCatalogChange examines a heap record that is not logical. Unless it deletes from a user's table or its
// TOAST table, it changes a system catalog, and a replica learns of that only from an event trigger.
func (d *decoder) checkCatalogChange(record *xlog.Record) error {
	t := d.findTransaction(record.XID)
	if d.bootstrap == nil && (t == nil || !t.predatesSetup) {
		return nil
	}
	t = d.openTransaction(record.XID)
	if d.heap.Operation == xlog.HeapDelete && d.catalog.IsUserFile(t.xid, d.heap.Locator) {
		return nil
	}
	t.hasCatalogChange = true
	switch {
	case d.bootstrap != nil && (t.predatesSetup || record.Start < d.bootstrap.filesPosition):
		return fmt.Errorf("%w: transaction %d at %s", errEarlyChange, t.xid, record.Start)
	case t.predatesSetup && t.failure == nil:
		t.hasRows, t.failedXID = true, record.XID
		t.failure = fmt.Errorf("%w: transaction %d changed a system catalog at %s, but may have begun before the event triggers existed",
			change.ErrGap, t.xid, record.Start)
	}
	return nil
}
