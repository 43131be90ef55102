package apply

import (
	"context"
	"errors"
	"fmt"
	"time"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/notify"
	"slipstream/internal/rangeset"
)

const (
	// maxInboxBytes bounds the records that were read ahead, and so the size of a batch.
	maxInboxBytes       = 16 << 20
	recordOverheadBytes = 128
)

// ErrStopped is returned for a request to an Engine whose Run has ended.
var ErrStopped = errors.New("apply has stopped")

// request is a function for the leader to run between two commits.
type request struct {
	run    func(position change.Position) error
	result chan error
}

// readLog fills the inbox while the leader is busy, so that each batch takes all that is pending.
func (e *Engine) readLog(ctx context.Context) error {
	for ctx.Err() == nil {
		records, err := e.config.Log.Next(ctx)
		if err != nil {
			return err
		}
		size := len(records) * recordOverheadBytes
		for index := range records {
			size += len(records[index].Changes)
		}
		e.mutex.Lock()
		e.inbox, e.inboxBytes = append(e.inbox, records...), e.inboxBytes+size
		e.leaderWake.Signal()
		for e.inboxBytes >= maxInboxBytes && !e.stopped {
			e.readerWake.Wait()
		}
		e.mutex.Unlock()
	}
	return ctx.Err()
}

func (e *Engine) runLeader(ctx context.Context, previous *Handover) error {
	if err := e.adoptStreams(ctx, previous); err != nil {
		return err
	}
	for _, start := range []func(context.Context) error{e.loadCatalog, e.completeDecision, e.publishSnapshot} {
		if err := start(ctx); err != nil {
			return err
		}
	}
	var records []change.Record
	var requests []*request
	var pacer notify.Pacer
	for {
		clear(records)
		e.mutex.Lock()
		for len(e.inbox) == 0 && len(e.requests) == 0 && !e.stopped {
			e.leaderWake.Wait()
		}
		isBehind := e.inboxBytes >= maxInboxBytes
		records, e.inbox, e.inboxBytes = e.inbox, records[:0], 0
		requests, e.requests = e.requests, nil
		e.readerWake.Signal()
		e.mutex.Unlock()
		if ctx.Err() != nil {
			return ctx.Err()
		}

		pacer.RecordEvent(time.Duration(float64(e.config.BatchInterval) * e.getEconomyFactor()))
		for index := range records {
			if err := e.handleRecord(ctx, &records[index]); err != nil {
				return err
			}
		}
		if err := e.flushBatch(ctx); err != nil {
			return err
		}
		if err := e.queues.MakeRoom(); err != nil {
			return err
		}
		if err := e.dropExpiredCandidates(ctx); err != nil {
			return err
		}
		for _, pending := range requests {
			pending.result <- pending.run(e.committed)
			if err := e.loadCatalog(ctx); err != nil {
				return err
			}
			if err := e.publishSnapshot(ctx); err != nil {
				return err
			}
		}
		if !isBehind {
			time.Sleep(pacer.GetDelay())
		}
	}
}

func (e *Engine) handleRecord(ctx context.Context, record *change.Record) error {
	if e.firstRecordTime.IsZero() {
		e.firstRecordTime = time.Now()
	}
	if record.IsCommit() && record.Position <= max(e.batch.position, e.committed) {
		return fmt.Errorf("the log has a commit at %s after one at %s", record.Position, max(e.batch.position, e.committed))
	}
	switch record.Kind {
	case change.KindCommit, change.KindHeartbeat:
		return e.addCommit(ctx, record)
	case change.KindChunk:
		return e.addChunk(ctx, record)
	case change.KindReset:
		return e.resetStreams(ctx, record.History)
	}
	open := e.streams[record.Stream]
	switch {
	case (open == nil || open.isCandidate()) && record.Kind == change.KindStreamCommit:
		return fmt.Errorf("the log commits stream %d at %s, but has no chunk of it", record.Stream, record.Position)
	case open == nil:
		return nil
	case record.Kind == change.KindRollback:
		return e.rollBackRanges(ctx, open, open.resolveRollback(rangeset.NewRange(record.FirstIndex, record.EndIndex))...)
	case record.Kind == change.KindStreamAbort:
		return e.abortStream(ctx, open)
	}
	return e.commitStream(ctx, open, record.Position)
}

// RunBetweenCommits calls run while the store is at the position that run receives, and returns
// its result. Apply waits meanwhile. It then reloads the catalog and publishes a new snapshot.
// If ctx ends first, run may still be called.
func (e *Engine) RunBetweenCommits(ctx context.Context, run func(position change.Position) error) error {
	pending := &request{run: run, result: make(chan error, 1)}
	e.mutex.Lock()
	e.requests = append(e.requests, pending)
	e.leaderWake.Signal()
	e.mutex.Unlock()
	select {
	case err := <-pending.result:
		return err
	case <-e.done:
		return ErrStopped
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (e *Engine) loadCatalog(ctx context.Context) error {
	sessions, err := e.acquireLanes(ctx, 0, 1)
	if err != nil {
		return err
	}
	var catalog rowset.Catalog
	if err := e.callStore("load the catalog", sessions, func() (err error) {
		catalog, err = sessions[0].LoadCatalog(ctx, e.catalog)
		return err
	}); err != nil {
		return err
	}
	e.replaceCatalog(catalog)
	return nil
}
