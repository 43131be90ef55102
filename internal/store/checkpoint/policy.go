package checkpoint

import (
	"fmt"
	"time"

	"slipstream/internal/source/wal/xlog"
)

const (
	// redoLimit leaves, of the 10 s in which a hang must be resolved, 2 s for the watchdog, 3 s for the rest of
	// the restart and the first commit, and 1 s for the WAL that is written while an overdue checkpoint ends.
	redoLimit = 4 * time.Second
	// startRedoTime is lower, because redo becomes shorter only when a checkpoint has ended.
	startRedoTime = 3 * time.Second
	// These replace both while the disk cannot write checkpoints that often.
	slowDiskRedoLimit, slowDiskStartRedoTime = 28 * time.Second, 15 * time.Second
	// completionTarget is the server's checkpoint_completion_target.
	completionTarget, maxCompletionTarget = 0.3, 0.9
	// minTimeout is the least checkpoint_timeout that the server accepts.
	minTimeout = 30 * time.Second

	// slowDiskPeriods is the number of periods for which a checkpoint must be overdue, on a disk that works, to show that it is slow.
	slowDiskPeriods = int(10 * time.Second / period)
	// slowWALPeriods with a backlog of WAL show the same, but only for slowWALExpiry: a short stall has that effect too.
	slowWALPeriods = int(2 * time.Second / period)
	slowWALExpiry  = 5 * time.Minute
	// maxSlowBytesPerPeriod is the most that a slow disk flushes meanwhile: 160 MiB/s.
	maxSlowBytesPerPeriod = 32 << 20
	// maxFlushGap is the time without a flush of the WAL after which the disk counts as stalled.
	maxFlushGap = 2 * time.Second
	// A slow disk follows redoLimit only if that leaves minIntervalFactor times a checkpoint's duration between two starts.
	// Otherwise it aims at postponedIntervalFactor.
	minIntervalFactor, postponedIntervalFactor = 3, 10
	// maxPageWriteTime bounds the estimate from a disk that has almost stalled.
	maxPageWriteTime = 500 * time.Microsecond
	// slowDiskExpiry is the time after which the speed of a slow disk is measured again.
	slowDiskExpiry = 30 * time.Minute
)

// observation is the state of the store in one period.
type observation struct {
	time time.Time
	// redoLSN and redoStartTime are the start of the latest completed checkpoint. The server's timeout counts from its own start if that is later, and so does the time.
	redoLSN       int64
	redoStartTime time.Time
	// walContents and redoTime describe the WAL from redoLSN on.
	walContents
	redoTime time.Duration
	flushLSN int64
	// maxWALBytes is the room for WAL on the disk.
	maxWALBytes int64
	// isWALBacklogged is set if the WAL buffers are filling, so that apply may soon wait for the disk.
	isWALBacklogged bool
	// isCheckpointRunning is read only after a request.
	isCheckpointRunning bool
}

// policy chooses the settings by which the server starts and paces a checkpoint. It does no I/O.
type policy struct {
	previous observation
	// request is the observation at which the present checkpoint was requested, or nil.
	request        *observation
	overduePeriods int
	lastFlushTime  time.Time
	// backlogPeriods counts the periods with isWALBacklogged since the latest request, and backlogFlushedBytes their flushes.
	backlogPeriods      int
	backlogFlushedBytes int64
	// isPostponed is set if the next checkpoint follows slowDiskRedoLimit.
	isPostponed bool
	// pageWriteTime is the duration per page of the latest checkpoint that showed a slow disk, until slowDiskDeadline.
	pageWriteTime    time.Duration
	slowDiskDeadline time.Time
}

// chooseSettings returns the overrides of DeriveSettings, which may be none.
func (p *policy) chooseSettings(observed observation) map[string]string {
	previous := p.previous
	if p.previous = observed; observed.redoLSN != previous.redoLSN {
		p.finishCheckpoint(observed.time)
	}
	if observed.flushLSN != previous.flushLSN {
		p.lastFlushTime = observed.time
	}
	if previous.isWALBacklogged {
		p.backlogPeriods, p.backlogFlushedBytes = p.backlogPeriods+1, p.backlogFlushedBytes+observed.flushLSN-previous.flushLSN
	}
	if p.request == nil {
		if !p.isCheckpointDue(observed) {
			return nil
		}
		p.requestCheckpoint(observed)
	}
	if observed.redoTime >= redoLimit && observed.time.Sub(p.lastFlushTime) < maxFlushGap {
		p.overduePeriods++
	}
	if observed.isWALBacklogged && observed.redoTime < slowDiskRedoLimit {
		return observed.formatPause()
	}
	settings := p.request.formatTrigger()
	switch {
	case observed.redoTime >= slowDiskRedoLimit, observed.redoTime >= redoLimit && !p.isPostponed:
		if observed.isCheckpointRunning {
			clear(settings) // The trigger would make the server queue another one.
		}
		settings["checkpoint_completion_target"] = "0"
	case p.isPostponed:
		// A checkpoint that outpaces the disk fills the kernel's cache, and a flush of the WAL then waits for all of it.
		share := p.estimateWriteTime(*p.request).Seconds() / p.request.getInterval().Seconds()
		settings["checkpoint_completion_target"] = fmt.Sprintf("%.1f", min(max(2*share, completionTarget), maxCompletionTarget))
	}
	return settings
}

func (p *policy) requestCheckpoint(observed observation) {
	if p.isPostponed && p.pageWriteTime == 0 {
		p.pageWriteTime, p.slowDiskDeadline = p.estimatePageWriteTime(), observed.time.Add(slowWALExpiry)
	}
	p.request, p.backlogPeriods, p.backlogFlushedBytes = &observed, 0, 0
}

// estimateWriteTime counts images, because each page that a checkpoint has to write has one in the WAL.
func (p *policy) estimateWriteTime(observed observation) time.Duration {
	return time.Duration(observed.imageCount) * p.estimatePageWriteTime()
}

func (o *observation) getInterval() time.Duration { return o.time.Sub(o.redoStartTime) }

// isCheckpointDue may set isPostponed.
func (p *policy) isCheckpointDue(observed observation) bool {
	if observed.redoTime < startRedoTime {
		return false
	}
	writeTime, interval := p.estimateWriteTime(observed), observed.getInterval()
	p.isPostponed = p.isPostponed || observed.isMostlyImages() && interval < minIntervalFactor*writeTime
	return !p.isPostponed || !observed.isMostlyImages() || interval >= postponedIntervalFactor*writeTime || observed.redoTime >= slowDiskStartRedoTime
}

// estimatePageWriteTime is zero unless the disk has been slow. One that the WAL alone saturates needs no checkpoint to show that.
func (p *policy) estimatePageWriteTime() time.Duration {
	if p.backlogPeriods < slowWALPeriods || p.backlogFlushedBytes > int64(p.backlogPeriods)*maxSlowBytesPerPeriod {
		return p.pageWriteTime
	}
	return max(p.pageWriteTime, min(time.Duration(p.backlogPeriods)*period/time.Duration(1+p.backlogFlushedBytes/xlog.PageSize), maxPageWriteTime))
}

func (p *policy) finishCheckpoint(now time.Time) {
	if p.overduePeriods >= slowDiskPeriods && !p.isPostponed && p.request.isMostlyImages() {
		p.pageWriteTime = min(now.Sub(p.request.time)/time.Duration(max(p.request.imageCount, 1)), maxPageWriteTime)
		p.slowDiskDeadline = now.Add(slowDiskExpiry)
	} else if now.After(p.slowDiskDeadline) {
		p.pageWriteTime = 0
	}
	p.request, p.overduePeriods, p.isPostponed = nil, 0, false
}

// formatPause returns settings under which a running checkpoint is ahead of its schedule, and so leaves the disk to the WAL.
// The defaults only slow it down: they make it end within about a quarter of max_wal_size, which the images that its start causes can exceed.
func (o *observation) formatPause() map[string]string {
	if !o.isMostlyImages() || o.byteCount >= o.maxWALBytes {
		return nil
	}
	return map[string]string{"checkpoint_timeout": "1d", "max_wal_size": "1TB"}
}

// formatTrigger returns a setting under which a checkpoint is due. It prefers the timeout, because a checkpoint
// that is paced by the size of the WAL writes fastest during the burst of page images that its start causes.
func (o *observation) formatTrigger() map[string]string {
	if interval := o.getInterval(); interval >= minTimeout {
		return map[string]string{"checkpoint_timeout": fmt.Sprintf("%ds", min(interval, maxTimeout)/time.Second)}
	}
	return map[string]string{"max_wal_size": fmt.Sprintf("%dMB", max(int64(float64(o.byteCount)*(1+completionTarget))>>20, minWALMebibytes))}
}
