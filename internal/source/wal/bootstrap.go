package wal

import (
	"slipstream/internal/change"
	"slipstream/internal/source/wal/xlog"
)

// bootstrap brings a catalog that was read with a snapshot to a position in the WAL. No position
// matches a snapshot, so the decoder starts before every transaction that the snapshot does not
// see, and replays only those.
//
// Their records are deferred until they commit or the decoder passes end. A change that was rolled
// back before the snapshot must not be replayed, because the snapshot can have a later row at its address.
type bootstrap struct {
	// The snapshot sees the ids that precede nextXID and are not in running.
	nextXID uint32
	running map[uint32]bool
	// The catalogs' files are those of the snapshot from filesPosition on. end is a position after the snapshot.
	filesPosition, end change.Position
	deferred           map[uint32][]*xlog.Record
}

// newBootstrap returns the bootstrap for a snapshot with these 64-bit transaction ids.
func newBootstrap(nextXID int64, running []int64) *bootstrap {
	b := &bootstrap{nextXID: uint32(nextXID), running: map[uint32]bool{}, deferred: map[uint32][]*xlog.Record{}}
	for _, xid := range running {
		b.running[uint32(xid)] = true
	}
	return b
}

// isVisible reports whether xid had ended before the snapshot. top is its top level, or nil if that
// is unknown: xid is then a top level itself, or a subtransaction that began before the decoder's start.
func (b *bootstrap) isVisible(xid uint32, top *transaction) bool {
	if top != nil {
		xid = top.xid
	}
	return xlog.Precedes(xid, b.nextXID) && !b.running[xid]
}

func (b *bootstrap) deferRecord(top uint32, record *xlog.Record) {
	b.deferred[top] = append(b.deferred[top], record.Clone())
}

// dropDeferred drops the records of xid, which is top or a subtransaction of it, and of its descendants.
func (b *bootstrap) dropDeferred(top, xid uint32) {
	records := b.deferred[top]
	for len(records) > 0 && !xlog.Precedes(records[len(records)-1].XID, xid) {
		records = records[:len(records)-1]
	}
	if b.deferred[top] = records; len(records) == 0 {
		delete(b.deferred, top)
	}
}

func (d *decoder) replayDeferred(t *transaction) error {
	var heap xlog.Heap
	for _, record := range d.bootstrap.deferred[t.xid] {
		if err := heap.Parse(record); err != nil {
			return newUndecodableError(record.Start, err)
		}
		if err := d.replayHeap(t, record, &heap); err != nil {
			return err
		}
	}
	delete(d.bootstrap.deferred, t.xid)
	return nil
}

// replayAllDeferred replays the records of the transactions that are still open.
func (d *decoder) replayAllDeferred() error {
	for top := range d.bootstrap.deferred {
		if err := d.replayDeferred(d.transactions[top]); err != nil {
			return err
		}
	}
	return nil
}
