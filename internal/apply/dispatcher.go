package apply

import (
	"context"
	"fmt"
	"time"

	"slipstream/internal/apply/batch"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/apply/stream"
	"slipstream/internal/change"
)

const (
	// maxInboxBytes bounds the small transactions that were read ahead, and so the size of a batch.
	maxInboxBytes       = 16 << 20
	recordOverheadBytes = 128
	// These bound the committed streams that were read ahead, and so those of a backlog that are applied at the same time.
	maxSealedStreams = 32
	maxSealedBytes   = 128 << 20
)

// queuedCommit is a commit that waits for the leader: of a small transaction, or of stream if that is set.
type queuedCommit struct {
	batch.Commit
	summary rowset.Summary
	history change.History
	stream  *stream.Stream
	// startsLog is set for the first commit after a change of log. It starts a batch, because a batch merges keys by their
	// bytes, and the two sources write the numbers of the extension isn differently.
	startsLog bool
}

// inbox passes commits from the dispatcher to the leader.
type inbox struct {
	commits   []queuedCommit
	byteCount int
	// received is the position of the latest commit that has entered it.
	received change.Position
	// history is that of the open streams.
	history change.History
}

// dispatcher reads the log. It delivers the records of streams at once, and queues the commits while the leader is busy.
type dispatcher struct {
	engine  *Engine
	history change.History
	// latest has the positions of the last commits in the log so far.
	latest stream.Predecessors
	// catalog is a recent one, for estimates.
	catalog rowset.Catalog
	// open has the streams in the phase stream.Open.
	open map[change.StreamID]*stream.Stream
	// commits have yet to enter the inbox.
	commits []queuedCommit
	// isAtLogStart is the next queuedCommit.startsLog.
	isAtLogStart bool
}

// newDispatcher requires the mutex.
func (e *Engine) newDispatcher() *dispatcher {
	d := &dispatcher{engine: e, history: e.history, catalog: e.shared.Catalog, latest: stream.Predecessors{Commit: e.shared.Committed}, open: map[change.StreamID]*stream.Stream{}}
	for _, candidate := range e.streams {
		d.open[candidate.ID] = candidate
	}
	return d
}

func (d *dispatcher) readLog(ctx context.Context) error {
	for ctx.Err() == nil {
		records, err := d.engine.config.Log.Next(ctx)
		for index := 0; index < len(records) && err == nil; index++ {
			err = d.dispatchRecord(&records[index])
		}
		if err != nil {
			return err
		}
		d.queueCommits()
		for _, open := range d.open {
			if open.IsCandidate() && open.CheckExpiry(d.latest.Commit, time.Now()) {
				d.abortStream(open)
			}
		}
		d.engine.waitForInboxRoom()
	}
	return ctx.Err()
}

func (d *dispatcher) queueCommits() {
	e := d.engine
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for index := range d.commits {
		e.inbox.byteCount += len(d.commits[index].Changes) + recordOverheadBytes
	}
	if e.inbox.commits, e.inbox.received = append(e.inbox.commits, d.commits...), d.latest.Commit; len(d.commits) > 0 {
		e.leaderWake.Signal()
	}
	clear(d.commits)
	d.commits, d.catalog = d.commits[:0], e.shared.Catalog
}

// isInboxFull requires the mutex.
func (e *Engine) isInboxFull() bool {
	sealedCount, sealedBytes := e.shared.MeasureSealed()
	return e.inbox.byteCount >= maxInboxBytes || sealedCount >= maxSealedStreams || sealedCount > 1 && sealedBytes >= maxSealedBytes
}

func (e *Engine) waitForInboxRoom() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for e.isInboxFull() && !e.stopped {
		e.dispatcherWake.Wait()
	}
}

func (d *dispatcher) dispatchRecord(record *change.Record) error {
	switch record.Kind {
	case change.KindCommit, change.KindHeartbeat, change.KindStreamCommit:
		return d.addCommit(record)
	case change.KindChunk:
		if d.open[record.Stream] == nil {
			d.open[record.Stream] = d.addStream(record.Stream)
		}
		return d.storeChunk(d.open[record.Stream], record)
	case change.KindRollback:
		if open := d.open[record.Stream]; open != nil {
			d.engine.changeStream(open, func() { open.RollBack(record.FirstIndex, record.EndIndex) })
		}
	case change.KindStreamAbort:
		if open := d.open[record.Stream]; open != nil {
			d.abortStream(open)
		}
	case change.KindReset:
		for _, open := range d.open {
			if record.History == d.history {
				d.engine.changeStream(open, func() { open.BeginReplay(d.latest.Commit) })
			} else {
				d.abortStream(open)
			}
		}
		d.history, d.isAtLogStart = record.History, true
		d.engine.runLocked(func() { d.engine.inbox.history = record.History })
	}
	return nil
}

func (d *dispatcher) addCommit(record *change.Record) error {
	if record.Position <= d.latest.Commit {
		return fmt.Errorf("the log has a commit at %s after one at %s", record.Position, d.latest.Commit)
	}
	added := queuedCommit{Commit: batch.Commit{Changes: record.Changes, Position: record.Position, Time: record.CommitTime}, history: d.history}
	added.startsLog, d.isAtLogStart = d.isAtLogStart, false
	if record.Kind == change.KindStreamCommit {
		if err := d.endStream(record, &added); err != nil {
			return err
		}
	}
	if err := added.summary.Add(added.Changes, d.catalog); err != nil {
		return err
	}
	if added.stream == nil && added.summary.ChangesCatalog && d.engine.endsLoad(added.Changes) {
		added.stream, added.Changes = d.addStream(0), nil
		if err := d.storeChunk(added.stream, &change.Record{Changes: record.Changes, EndIndex: uint64(added.summary.ChangeCount)}); err != nil {
			return err
		}
		d.engine.changeStream(added.stream, func() { added.stream.Seal(record.Position) })
	}
	if d.latest.Commit = record.Position; added.summary.ChangesCatalog {
		d.latest.CatalogCommit = record.Position
	}
	d.commits = append(d.commits, added)
	return nil
}

// endStream gives added either the stream that record commits, or its changes.
func (d *dispatcher) endStream(record *change.Record, added *queuedCommit) (err error) {
	ended := d.open[record.Stream]
	if ended == nil || ended.IsCandidate() {
		return fmt.Errorf("the log commits stream %d at %s, but has no chunk of it", record.Stream, record.Position)
	}
	d.engine.changeStream(ended, func() {
		if !ended.TryJoinBatch() {
			ended.Seal(record.Position)
			added.stream, added.summary.ChangesCatalog = ended, ended.ChangesCatalog()
		}
	})
	if delete(d.open, record.Stream); added.stream == nil {
		added.Changes, err = ended.CollectChanges()
		d.abortStream(ended)
	}
	return err
}

func (e *Engine) newStream(id change.StreamID) *stream.Stream {
	return stream.New(id, &e.shared, stream.Storage{Changes: e.queues.NewQueue(), Routes: e.queues.NewQueue()})
}

func (d *dispatcher) addStream(id change.StreamID) *stream.Stream {
	e := d.engine
	added := e.newStream(id)
	e.runLocked(func() { e.streams = append(e.streams, added) })
	return added
}

func (d *dispatcher) storeChunk(open *stream.Stream, record *change.Record) error {
	publish, err := open.StoreChunk(record, d.latest, d.catalog)
	if publish != nil {
		d.engine.changeStream(open, publish)
	}
	return err
}

func (d *dispatcher) abortStream(open *stream.Stream) {
	delete(d.open, open.ID)
	d.engine.changeStream(open, open.Abort)
}
