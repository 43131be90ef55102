package wal

import (
	"context"
	"sync/atomic"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/notify"
	"slipstream/internal/source"
	"slipstream/internal/source/wal/xlog"
)

// saveCostRatio limits the saving of each kind of state to about 2% of one core when the catalog is large.
const saveCostRatio = 50

// maxSaveIntervalFactor overrides saveCostRatio, because the slot retains WAL until the next checkpoint.
const maxSaveIntervalFactor = 5

const confirmPollInterval = 50 * time.Millisecond

// saver passes states from the decoding goroutine to one that saves them, one at a time.
type saver[State savedState] struct {
	path string
	// isDue is set when the next state may be taken. Whoever clears it sends one to taken.
	isDue atomic.Bool
	taken chan State
	// savedPosition is the position of the state on disk.
	savedPosition atomic.Uint64
}

// run calls save with each state, until it fails or ctx ends. save returns the time that it worked for.
func (s *saver[State]) run(ctx context.Context, interval time.Duration, save func(State) (time.Duration, error)) error {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case state := <-s.taken:
			cost, err := save(state)
			if err != nil {
				return err
			}
			notify.Sleep(ctx, min(max(interval, saveCostRatio*cost), maxSaveIntervalFactor*interval))
			s.isDue.Store(true)
		}
	}
	return ctx.Err()
}

func (s *saver[State]) save(state State, position change.Position) (time.Duration, error) {
	startTime := time.Now()
	err := saveState(s.path, state)
	if err == nil {
		s.savedPosition.Store(uint64(position))
	}
	return time.Since(startTime), err
}

// checkpointer takes checkpoints and resume points on the decoding goroutine, and saves them on others.
//
// A checkpoint is begun, then settled, then saved once the relay has confirmed its CompleteFrom.
// Only then does the slot advance to it. Resume points are taken while a checkpoint is slow to settle.
//
// While a long transaction is open, the slot stays at the last checkpoint that was begun before it. So one is begun exactly
// where a connection reaches the log's end and where a distant checkpoint settles, before the next long transaction can start.
type checkpointer struct {
	source  *physicalSource
	history change.History
	// sink is nil if it does not support resume points.
	sink source.ResumableSink
	// awaitsLaterCommit saves a state only once a commit after it is confirmed. A decoder that resumes there reads the log's
	// last commit again, which proves that a restore of the primary has not replaced the WAL before the state.
	awaitsLaterCommit bool

	checkpoints  saver[*checkpoint]
	resumePoints saver[*resumePoint]
	pending      *checkpoint
	// retainedPosition is what the slot is told. It never decreases, because the WAL before it may be gone.
	retainedPosition atomic.Uint64
	// needsResumePoint is set while the newest checkpoint is distant and no resume point covers it.
	needsResumePoint bool
}

func newCheckpointer(s *physicalSource, history change.History, from *checkpoint, slotPosition change.Position, sink source.ResumableSink) *checkpointer {
	c := &checkpointer{source: s, history: history, sink: sink}
	c.checkpoints.path, c.checkpoints.taken = s.checkpointPath, make(chan *checkpoint, 1)
	c.resumePoints.path, c.resumePoints.taken = s.resumePointPath, make(chan *resumePoint, 1)
	c.checkpoints.isDue.Store(true)
	c.resumePoints.isDue.Store(true)
	c.checkpoints.savedPosition.Store(uint64(from.Position))
	c.retainedPosition.Store(uint64(max(slotPosition, from.getRetainedPosition())))
	return c
}

// isDistant reports whether decoding from a checkpoint to position would delay a restart.
func (c *checkpointer) isDistant(from *checkpoint, position change.Position) bool {
	return c.sink != nil && position-from.Position > c.source.resumeDistance
}

// decodeRecords passes records to d, and takes the checkpoints and the resume point that are due.
func (c *checkpointer) decodeRecords(d *decoder, records []xlog.Record, observer *commitObserver) error {
	c.advanceCheckpoint(d, observer.lastCommit)
	for index := range records {
		wasDelayed := d.delayingCount > 0 || d.position < d.after
		if err := d.decodeRecord(&records[index]); err != nil {
			return err
		}
		if d.position = records[index].End; wasDelayed && d.delayingCount == 0 && d.position >= d.after {
			c.advanceCheckpoint(d, observer.lastCommit)
		}
	}
	c.advanceCheckpoint(d, observer.lastCommit)
	return c.advanceResumePoint(d)
}

func (c *checkpointer) advanceCheckpoint(d *decoder, lastCommit change.Position) {
	if c.pending == nil {
		if d.position < d.after || uint64(d.position) <= c.checkpoints.savedPosition.Load() || !c.checkpoints.isDue.Load() {
			return
		}
		c.pending = d.beginCheckpoint()
	}
	next := c.pending
	if next.SettledAt == 0 {
		c.needsResumePoint = c.needsResumePoint || c.isDistant(next, d.position)
		if d.delayingCount > 0 {
			return
		}
		next.History, next.SettledAt, next.CompleteFrom = c.history, d.position, lastCommit
	}
	if c.checkpoints.isDue.CompareAndSwap(true, false) {
		if c.pending = nil; c.isDistant(next, next.SettledAt) {
			c.pending = d.beginCheckpoint()
		}
		c.checkpoints.taken <- next
	}
}

func (c *checkpointer) advanceResumePoint(d *decoder) error {
	if !c.needsResumePoint || !c.resumePoints.isDue.Load() {
		return nil
	}
	point, err := d.takeResumePoint(c.history, c.sink)
	if point != nil && err == nil {
		c.needsResumePoint = false
		c.resumePoints.isDue.Store(false)
		c.resumePoints.taken <- point
	}
	return err
}

func (c *checkpointer) lacksLaterCommit(position change.Position) bool {
	return c.awaitsLaterCommit && change.Position(c.source.confirmed.Load()) <= position
}

// saveCheckpoints runs until ctx ends. completeFrom is that of the checkpoint on disk.
func (c *checkpointer) saveCheckpoints(ctx context.Context, completeFrom change.Position) error {
	interval := c.source.checkpointInterval
	return c.checkpoints.run(ctx, interval, func(next *checkpoint) (time.Duration, error) {
		// Saving a checkpoint makes earlier resume points unusable, so a distant one lets a later one go first.
		deadline := time.Now().Add(interval)
		isUncovered := func() bool {
			return c.isDistant(next, next.SettledAt) && c.resumePoints.savedPosition.Load() < uint64(next.SettledAt) && time.Now().Before(deadline)
		}
		for next.CompleteFrom > max(completeFrom, change.Position(c.source.confirmed.Load())) || isUncovered() || c.lacksLaterCommit(next.SettledAt) {
			if !notify.Sleep(ctx, confirmPollInterval) {
				return 0, ctx.Err()
			}
		}
		completeFrom = next.CompleteFrom
		c.source.retainCheckpoint()
		cost, err := c.checkpoints.save(next, next.Position)
		if err == nil {
			c.retainedPosition.Store(max(c.retainedPosition.Load(), uint64(next.getRetainedPosition())))
		}
		return cost, err
	})
}

// saveResumePoints runs until ctx ends. A resume point is optional, so a failure to save one stops nothing.
func (c *checkpointer) saveResumePoints(ctx context.Context) error {
	return c.resumePoints.run(ctx, c.source.checkpointInterval/2, func(next *resumePoint) (time.Duration, error) {
		if err := c.sink.WaitUntilDurable(ctx, next.Mark); err != nil {
			return 0, err
		}
		for c.lacksLaterCommit(next.Decoder.Position) {
			if !notify.Sleep(ctx, confirmPollInterval) {
				return 0, ctx.Err()
			}
		}
		cost, err := c.resumePoints.save(next, next.Decoder.Position)
		if err != nil {
			c.source.config.Logger.Warn("a restart would decode the open transactions again", "error", err)
		}
		return cost, nil
	})
}

// commitObserver is a Sink that remembers the position of the latest commit.
type commitObserver struct {
	source.Sink
	lastCommit change.Position
}

func (o *commitObserver) Append(record *change.Record) error {
	if record.IsCommit() {
		o.lastCommit = record.Position
	}
	return o.Sink.Append(record)
}
