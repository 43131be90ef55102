package server

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"slipstream/internal/admin"
	"slipstream/internal/change"
	"slipstream/internal/changelog"
	"slipstream/internal/errorlog"
	"slipstream/internal/notify"
	"slipstream/internal/primary"
	"slipstream/internal/relay"
	"slipstream/internal/source"
)

// changeSource is where a relay's changes and heartbeats come from.
type changeSource interface {
	source.Source
	// prepare runs before any other method but describe. Its error ends the relay, unless the primary is unavailable.
	prepare(ctx context.Context) error
	// describe fills in the source, why it was chosen, and its slot.
	describe(status *admin.RelayStatus)
	readLineage(ctx context.Context) (change.Lineage, error)
	// confirmRun follows the start of each stream, and fails unless that belongs to expected.
	confirmRun(ctx context.Context, expected change.Run) error
	// getCaptureGapEnd returns wire.Reply.CaptureGapEnd as of the last readLineage.
	getCaptureGapEnd() change.Position
	// runBackground writes the heartbeats of one feed, and does any other periodic work, until ctx ends.
	runBackground(ctx context.Context, f *logGeneration)
}

// forkError means that the log holds commits after the position at which the primary left its timeline.
type forkError struct {
	error
	position change.Position
}

// ingest keeps the log filled until ctx ends. A log is never continued across a gap: it is
// replaced, and subscribers that the new one does not cover seed again.
func (n *node) ingest(ctx context.Context) error {
	var failures errorlog.Limiter
	for err := n.origin.prepare(ctx); err != nil; err = n.origin.prepare(ctx) {
		// A relay may come back with an empty disk during an outage of the primary.
		if ctx.Err() != nil || !primary.IsUnavailable(err) {
			return err
		}
		n.setPhase(admin.RelayStarting, err)
		failures.Warn(n.config.Logger, "waiting for the primary", err)
		notify.Sleep(ctx, relay.RetryInterval)
	}
	for {
		err := n.runLog(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if err = n.repairLog(ctx, err); err != nil && ctx.Err() == nil {
			n.setPhase(admin.RelayFailed, err)
			failures.Warn(n.config.Logger, "the relay has no usable log", err)
			notify.Sleep(ctx, time.Second)
		}
	}
}

// repairLog makes the log directory usable again after cause has ended a feed.
func (n *node) repairLog(ctx context.Context, cause error) error {
	if err := n.restoreFormat(); err != nil {
		return err
	}
	logger := n.config.Logger
	var fork forkError
	switch {
	case errors.As(cause, &fork):
		logger.Warn("rewinding the log to the fork of the primary's timeline", "position", fork.position, "reason", cause)
		if err := changelog.Rewind(n.logDirectory, fork.position); !errors.Is(err, change.ErrGap) && !errors.Is(err, changelog.ErrCorrupt) {
			return err
		}
	case errors.Is(cause, changelog.ErrCorrupt):
		// The slot may still continue from the checkpoint, and so may every replica that has reached it.
		if checkpoint, err := changelog.ReadCheckpoint(n.logDirectory); err == nil {
			logger.Error("the log is damaged: starting a new one at its last durable position", "position", checkpoint.Position, "reason", cause)
			n.counters.logRestarts.Add(1)
			return changelog.Create(n.logDirectory, checkpoint.History, checkpoint.Position)
		}
	case !errors.Is(cause, changelog.ErrMissing) && !relay.NeedsSeed(cause):
		return cause
	}
	if !errors.Is(cause, changelog.ErrMissing) {
		logger.Error("the log cannot continue: starting a new one, and replicas that no other relay covers seed again", "reason", cause)
		n.counters.logRestarts.Add(1)
		lost, _ := errors.AsType[lostLogError](cause)
		n.setRestart(logRestart{reason: cause.Error(), lost: lost})
		notify.Sleep(ctx, relay.RetryInterval)
	}
	n.setPhase(admin.RelayInitializing, nil)
	// The log goes first: a crash must not leave it beside a slot that it does not belong to.
	if err := changelog.Remove(n.logDirectory); err != nil {
		return err
	}
	history, position, err := n.origin.Initialize(ctx)
	if err != nil {
		return fmt.Errorf("initialize the source: %w", err)
	}
	n.runs.noteNewLog(history)
	if n.restart.reason != "" {
		n.setRestart(logRestart{position, n.restart.reason, n.restart.lost})
	}
	logger.Info("starting a new log", "position", position, "timeline", history.Timeline)
	return changelog.Create(n.logDirectory, history, position)
}

// runLog opens the log, and runs feeds on it until it cannot continue or ctx ends.
func (n *node) runLog(ctx context.Context) error {
	log, err := changelog.Open(n.logDirectory, changelog.Options{
		RetentionBytes: n.config.RetentionBytes, OnDurable: n.origin.Confirm, GetHoldLimit: n.getHoldLimit, ListHeldPositions: n.server.known.listHeldPositions,
	})
	for err == nil {
		err = n.runFeed(ctx, log)
		if rewind, isRewind := errors.AsType[rewindError](err); isRewind {
			log, err = log.ReopenAt(rewind.mark)
		}
	}
	return err
}

// runFeed reconnects the source until the log has to be closed or ctx ends. It closes the log.
func (n *node) runFeed(ctx context.Context, log *changelog.Log) error {
	// Closing the log releases a source that is blocked in Append, and every session.
	defer context.AfterFunc(ctx, log.Close)()
	ctx = log.Context()
	var described admin.RelayStatus
	n.origin.describe(&described)
	f := &logGeneration{log: log, heartbeats: newHeartbeatTracker(), counters: &n.counters, restart: n.restart, runs: &n.runs,
		marksRoleChanges: described.Source == SourceWAL}
	if described.Source == sourceUpstream {
		f.cycles = newCycleDetector()
	}
	n.origin.Confirm(log.GetStatus().Durable.Position)
	n.setFeed(f)
	n.setPhase(admin.RelayConnecting, nil)
	var background sync.WaitGroup
	background.Go(func() {
		if f.waitUntilStreaming(ctx) == nil {
			n.origin.runBackground(ctx, f)
		}
	})
	defer func() {
		n.setFeed(nil)
		log.Close()
		background.Wait()
	}()

	var failures errorlog.Limiter
	for retryDelay := relay.RetryInterval; ; retryDelay = min(retryDelay+relay.RetryInterval/2, time.Second) {
		startTime := time.Now()
		err := n.runSource(ctx, f)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if relay.NeedsSeed(err) || errors.As(err, &forkError{}) || errors.As(err, &rewindError{}) {
			return err
		}
		n.counters.sourceFailures.Add(1)
		n.setPhase(admin.RelayConnecting, err)
		failures.Warn(n.config.Logger, "the source is disconnected", err)
		if time.Since(startTime) > time.Second {
			retryDelay = 0
		}
		if !notify.Sleep(ctx, retryDelay) {
			return context.Cause(ctx)
		}
	}
}

// runSource checks the log against the primary's lineage, and streams one connection into it.
func (n *node) runSource(ctx context.Context, f *logGeneration) error {
	history, position := f.log.GetAppended()
	n.runs.noteLogEnd(position)
	if n.server.latest.getLineage().SystemID == 0 {
		n.server.latest.setLineage(change.Lineage{History: history})
	}
	lineage, err := n.origin.readLineage(ctx)
	if err != nil {
		return err
	}
	if err := lineage.CheckTimeline(history); err != nil {
		return err
	}
	n.server.latest.setLineage(lineage)
	if err := lineage.CheckPosition(history, position); err != nil {
		for _, fork := range lineage.Forks {
			if fork.Timeline == history.Timeline && lineage.CheckPosition(history, fork.Position) == nil {
				return forkError{err, fork.Position}
			}
		}
		return err
	}
	lastCommit, err := f.log.FindLastCommit()
	if err != nil {
		return err
	}
	confirmRun := func() error { return n.origin.confirmRun(ctx, lineage.GetRun()) }
	err = n.origin.Run(ctx, history, position, feedSink{feed: f, lineage: lineage, lastCommit: lastCommit, confirmRun: confirmRun})
	f.stopStreaming()
	if errors.Is(err, change.ErrHistory) {
		// After a failover since readLineage, a rewind may still save the log.
		current, readErr := n.origin.readLineage(ctx)
		if readErr != nil {
			return readErr
		}
		if current.History != lineage.History {
			return errLineageChanged
		}
		if history == lineage.History {
			_, end := f.log.GetAppended()
			return lostLogError{err, history, end}
		}
	}
	if err == nil {
		return errors.New("the source stopped without an error")
	}
	return err
}

func (n *node) setFeed(f *logGeneration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.feed = f
}

func (n *node) setRestart(restart logRestart) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.restart = restart
}

func (n *node) setPhase(phase admin.RelayState, failure error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.phase, n.failure = phase, failure
}
