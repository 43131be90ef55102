package server

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/changelog"
	"slipstream/internal/notify"
	"slipstream/internal/relay"
	"slipstream/internal/relay/wire"
)

// logGeneration is one opening of the log, with what decides whether it may be served. Sessions and heartbeat
// proofs belong to one feed and end with it, so nothing carries over to a rewound or replaced log.
//
// Frames are served only while the source is streaming. At such a time the whole log has been
// checked against the lineage of the primary that the source is connected to.
type logGeneration struct {
	log              *changelog.Log
	heartbeats       *heartbeatTracker
	counters         *counters
	commits          commitIndex
	marksRoleChanges bool
	restart          logRestart
	// cycles is nil unless the relay follows others.
	cycles *cycleDetector
	runs   *runTracker

	streamingSignal notify.Signal
	mutex           sync.Mutex
	lineage         change.Lineage
	// upstreamLineage is that of a following relay's latest connection.
	upstreamLineage change.Lineage
	isStreaming     bool
	stopTime        time.Time // when streaming last stopped
}

// logRestart is where and why this process last replaced its log after a gap.
type logRestart struct {
	position change.Position
	reason   string
	// lost is set if the primary had lost the end of the discarded log.
	lost lostLogError
}

// lostLogError means that the primary no longer has the end of a log, although it is still on that timeline.
type lostLogError struct {
	error
	history change.History
	end     change.Position
}

func (e lostLogError) Unwrap() error { return e.error }

// counters are totals over the life of the process.
type counters struct {
	commits, chunks, changeBytes, sentBytes, heartbeats, sourceFailures, logRestarts atomic.Uint64
}

func (f *logGeneration) startStreaming(lineage change.Lineage) {
	_, end := f.log.GetAppended()
	f.commits.reset(end)
	f.mutex.Lock()
	if f.cycles == nil {
		lineage = f.runs.beginRun(lineage, end)
	} else if f.upstreamLineage.History == lineage.History {
		lineage = f.upstreamLineage
	}
	f.lineage, f.isStreaming = lineage, true
	f.mutex.Unlock()
	f.streamingSignal.Broadcast()
	f.heartbeats.request(true) // An earlier write may have been lost with the primary.
}

// noteUpstreamLineage precedes the records of each connection to an upstream relay.
func (f *logGeneration) noteUpstreamLineage(lineage change.Lineage) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.upstreamLineage = lineage; lineage.History == f.lineage.History {
		f.lineage = lineage
	} else if f.isStreaming { // The log has yet to be checked against the new timeline.
		f.isStreaming, f.stopTime = false, time.Now()
	}
}

// renameRun gives the stream's run another ResetTime, unless the source has left that run.
func (f *logGeneration) renameRun(run change.Run, resetTime int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isStreaming && f.lineage.GetRun() == run {
		renamed := f.runs.renameRun(resetTime)
		f.lineage.ResetTime, f.lineage.PastRuns = renamed.ResetTime, renamed.PastRuns
	}
}

// setHiddenFrom precedes the Append of that commit, so each subscriber reconnects and learns of it first.
func (f *logGeneration) setHiddenFrom(position change.Position) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.lineage.HiddenFrom = position
}

func (f *logGeneration) stopStreaming() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isStreaming {
		f.isStreaming, f.stopTime = false, time.Now()
	}
}

func (f *logGeneration) getLineage() (lineage change.Lineage, isStreaming bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.lineage, f.isStreaming
}

func (f *logGeneration) waitUntilStreaming(ctx context.Context) error {
	return f.streamingSignal.WaitUntil(ctx, &f.mutex, func() bool { return f.isStreaming })
}

// getDelay returns how long the feed has been unable to prove that it is current.
func (f *logGeneration) getDelay() time.Duration {
	return max(f.heartbeats.getDelay(), f.getOutage())
}

// getOutage returns how long ago the source stopped streaming, or zero if it has not.
func (f *logGeneration) getOutage() time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isStreaming || f.stopTime.IsZero() {
		return 0
	}
	return time.Since(f.stopTime)
}

// openCursor checks that the subscriber's position is in the primary's history and in the log.
func (f *logGeneration) openCursor(ctx context.Context, hello *wire.Hello) (*changelog.Cursor, *wire.Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, relay.AdmissionTimeout)
	defer cancel()
	lineage, _ := f.getLineage()
	if err := lineage.CheckTimeline(hello.History); err != nil {
		return nil, nil, err
	}
	heartbeat := hello.LastHeartbeat
	if lineage.CheckPosition(heartbeat.History, heartbeat.Position) != nil { // The fork of its timeline decides.
		heartbeat = wire.Heartbeat{}
	}
	required := max(hello.After, heartbeat.Position)
	if lineage.CheckPosition(hello.History, hello.After) != nil || required > f.log.GetStatus().Published.Position {
		// Either the subscriber is wrong or this relay is out of date. A heartbeat shows which.
		bound, err := f.heartbeats.waitForProof(ctx)
		if err == nil {
			err = f.log.WaitUntilPublished(ctx, min(bound, required))
		}
		if err != nil {
			return nil, nil, fmt.Errorf("the relay is at %s on timeline %d and has not caught up with position %s on timeline %d",
				f.log.GetStatus().Published.Position, lineage.Timeline, required, hello.History.Timeline)
		}
		lineage, _ = f.getLineage()
		if err := lineage.CheckPosition(hello.History, hello.After); err != nil {
			return nil, nil, err
		}
		if required > bound {
			return nil, nil, fmt.Errorf("%w: position %s is after the primary's present position %s", change.ErrHistory, required, bound)
		}
	}
	if heartbeat.Position != 0 {
		if err := checkCommit(f.log.FindCommit, heartbeat.Position, func(logged changelog.Commit) bool { return logged.Nonce == heartbeat.Nonce }); err != nil {
			return nil, nil, err
		}
	}
	if hello.CommitTime != 0 {
		find := f.log.FindCommit
		if hello.CommitTime.IsOptional() {
			find = f.log.FindRequiredCommit
		}
		if err := checkCommit(find, hello.After, func(logged changelog.Commit) bool {
			return logged.Time.GetTimestamp() == hello.CommitTime.GetTimestamp() || logged.Time == 0
		}); err != nil {
			return nil, nil, err
		}
	}
	reply := &wire.Reply{Lineage: lineage, MarksRoleChanges: f.marksRoleChanges}
	cursor, err := f.log.ResumeCursor(hello.Bookmark)
	if reply.IsResumed = err == nil; !reply.IsResumed {
		if cursor, err = f.log.OpenCursor(hello.After); err != nil {
			if hello.After < f.restart.position {
				// After a gap the client would wait for another relay, whose log is lost as well.
				if lost := f.restart.lost; hello.History == lost.history && hello.After <= lost.end {
					err = fmt.Errorf("%w: the log that contained position %s cannot continue", change.ErrHistory, hello.After)
				}
				err = fmt.Errorf("%w; the relay started a new log after this error: %s", err, f.restart.reason)
			}
			return nil, nil, err
		}
		reply.Bookmark = cursor.GetStart()
	}
	return cursor, reply, nil
}

// checkCommit returns an error that wraps change.ErrRestored if the log covers position, and find returns no commit that isSame accepts.
func checkCommit(find func(change.Position) (changelog.Commit, error), position change.Position, isSame func(changelog.Commit) bool) error {
	switch logged, err := find(position); {
	case errors.Is(err, change.ErrGap):
		return nil
	case err != nil:
		return err
	case logged.Position == 0 || !isSame(logged):
		return change.NewLostCommitError(position)
	}
	return nil
}
