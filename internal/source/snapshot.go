package source

import (
	"errors"
	"fmt"
	"slices"

	"slipstream/internal/change"
)

// TransactionSnapshot is an immutable copy of an Assembler's state for one open transaction.
// It can be encoded with encoding/gob.
type TransactionSnapshot struct {
	XID          uint32
	EmittedCount uint64
	VoidEnd      uint64
	Sealed, Open batchSnapshot
	// RunDeltas is the encoding of a runStack.
	RunDeltas    []byte
	HasHeartbeat bool
	Nonce        change.Nonce
}

type batchSnapshot struct {
	Encoded      []byte
	SavepointEnd int
}

// TakeSnapshot returns the open transactions, with their withheld changes.
func (a *Assembler) TakeSnapshot() []TransactionSnapshot {
	var snapshots []TransactionSnapshot
	for _, t := range a.transactions {
		snapshots = append(snapshots, TransactionSnapshot{
			XID: t.xid, EmittedCount: t.emitted, VoidEnd: t.voidEnd, RunDeltas: slices.Clone(t.runs.deltas), HasHeartbeat: t.hasHeartbeat, Nonce: t.nonce,
			Sealed: batchSnapshot{slices.Clone(t.sealed.encoded), t.sealed.savepointEnd},
			Open:   batchSnapshot{slices.Clone(t.open.encoded), t.open.savepointEnd},
		})
	}
	return snapshots
}

// RestoreSnapshot makes a new Assembler continue the one that returned snapshots. It takes the place
// of Reset, and emits nothing: the sink must end with the records that preceded TakeSnapshot.
func (a *Assembler) RestoreSnapshot(snapshots []TransactionSnapshot) error {
	for _, snapshot := range snapshots {
		t := a.openTransaction(snapshot.XID)
		t.emitted, t.voidEnd, t.hasHeartbeat, t.nonce = snapshot.EmittedCount, snapshot.VoidEnd, snapshot.HasHeartbeat, snapshot.Nonce
		if err := errors.Join(t.sealed.restore(snapshot.Sealed), t.open.restore(snapshot.Open)); err != nil {
			return fmt.Errorf("restore transaction %d: %w", t.xid, err)
		}
		t.runs.deltas = slices.Clone(snapshot.RunDeltas)
		for current := range t.runs.all(0) {
			t.runs.last = current
		}
		a.withheldBytes += t.withheldBytes()
	}
	return nil
}

func (b *batch) restore(snapshot batchSnapshot) (err error) {
	*b = batch{encoded: slices.Clone(snapshot.Encoded), savepointEnd: snapshot.SavepointEnd}
	var decoded change.Change
	for rest := b.encoded; len(rest) > 0 && err == nil; rest, err = decoded.Decode(rest) {
		b.starts = append(b.starts, len(b.encoded)-len(rest))
	}
	return err
}
