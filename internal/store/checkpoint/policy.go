package checkpoint

import (
	"fmt"
	"time"
)

const (
	// redoLimit leaves, of the 10 s in which a hang must be resolved, 2 s for the watchdog, 1 s for the rest
	// of the restart, and slack for the WAL that is written while an overdue checkpoint ends.
	redoLimit = 5 * time.Second
	// slowDiskRedoLimit applies while the disk cannot write checkpoints often enough for redoLimit.
	slowDiskRedoLimit = 25 * time.Second
	// startPercent of a limit starts a checkpoint, because redo becomes shorter only when that has ended.
	startPercent = 65
	// completionTarget is the server's checkpoint_completion_target.
	completionTarget = 0.3
	// minTimeout is the least checkpoint_timeout that the server accepts.
	minTimeout = 30 * time.Second

	// slowDiskPeriods is the number of periods for which a checkpoint must be overdue, on a disk that works, to show that it is slow.
	slowDiskPeriods = int(10 * time.Second / period)
	// slowDiskExpiry is the time after which the speed of a slow disk is measured again.
	slowDiskExpiry = time.Hour
)

// observation is the state of the store in one period.
type observation struct {
	time time.Time
	// redoLSN and redoStartTime are the start of the latest completed checkpoint.
	redoLSN       int64
	redoStartTime time.Time
	// walContents and redoTime describe the WAL from redoLSN on.
	walContents
	redoTime time.Duration
	flushLSN int64
	// isWALBacklogged is set if the WAL buffers are filling, so that apply may soon wait for the disk.
	isWALBacklogged bool
}

// policy chooses the settings by which the server starts and paces a checkpoint. It does no I/O.
type policy struct {
	previous observation
	// request is the observation at which the present checkpoint was requested, or nil.
	request        *observation
	overduePeriods int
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
	if p.request == nil && !p.isPostponed && observed.redoTime >= redoLimit*startPercent/100 {
		// Each page that the checkpoint has to write has an image in the WAL.
		writeTime := time.Duration(observed.imageCount) * p.pageWriteTime
		p.isPostponed = observed.time.Before(p.slowDiskDeadline) && writeTime > observed.time.Sub(observed.redoStartTime)/2
	}
	limit := redoLimit
	if p.isPostponed {
		limit = slowDiskRedoLimit
	}
	if p.request == nil {
		if observed.redoTime < limit*startPercent/100 {
			return nil
		}
		p.request = &observed
	}
	if observed.redoTime >= limit && observed.flushLSN != previous.flushLSN {
		p.overduePeriods++
	}
	if observed.isWALBacklogged && observed.redoTime < slowDiskRedoLimit {
		return nil // The checkpoint is ahead of this schedule, and leaves the disk to the WAL.
	}
	settings := p.request.formatTrigger()
	if observed.redoTime >= limit {
		settings["checkpoint_completion_target"] = "0"
	}
	return settings
}

func (p *policy) finishCheckpoint(now time.Time) {
	if p.overduePeriods >= slowDiskPeriods {
		p.pageWriteTime = now.Sub(p.request.time) / time.Duration(max(p.request.imageCount, 1))
		p.slowDiskDeadline = now.Add(slowDiskExpiry)
	}
	p.request, p.overduePeriods, p.isPostponed = nil, 0, false
}

// formatTrigger returns a setting under which a checkpoint is due. It prefers the timeout, because a checkpoint
// that is paced by the size of the WAL writes fastest during the burst of page images that its start causes.
func (o *observation) formatTrigger() map[string]string {
	if interval := o.time.Sub(o.redoStartTime); interval >= minTimeout {
		return map[string]string{"checkpoint_timeout": fmt.Sprintf("%ds", min(interval, maxTimeout)/time.Second)}
	}
	return map[string]string{"max_wal_size": fmt.Sprintf("%dMB", max(int64(float64(o.byteCount)*(1+completionTarget))>>20, minWALMebibytes))}
}
