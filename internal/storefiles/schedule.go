package storefiles

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"

	"slipstream/internal/notify"
	"slipstream/internal/scheduling"
	"slipstream/internal/store"
)

const (
	// An image is due when a replay would keep replayProcessors busy for up to maxReplayTime.
	maxReplayTime    = 25 * time.Second
	replayProcessors = 4
	// changeReplayTime is the CPU time of a typical change (journal/decisions/store/store-in-memory.md).
	changeReplayTime = 5 * time.Microsecond
	// minFinalReplayTime is the replay that is worth an image at a clean stop, and finalImageTimeout bounds that image.
	minFinalReplayTime = 2 * time.Second
	finalImageTimeout  = 20 * time.Second

	imagePollPeriod  = 100 * time.Millisecond
	workSamplePeriod = 2 * time.Second
	imageRetryDelay  = 2 * time.Second
	// imageLockTimeout bounds the time for which a due image waits for those of other replicas.
	imageLockTimeout = 20 * time.Second
)

// imageSchedule estimates the CPU time that a replay of the log would take.
type imageSchedule struct {
	// sessionTime is the CPU time of the replica's sessions in the store since the last image. It covers expensive rows and DDL.
	sessionTime time.Duration
	// sessionSeconds has each session's CPU time at the latest sample, by process id.
	sessionSeconds map[int]float64
	// The changes since the last image cover a transaction that was mostly applied before it, but is replayed as a whole.
	changeCount, savedChangeCount uint64
	// jitter is the share by which the first image is early, so that the replicas of one machine do not write theirs at once.
	jitter float64
}

func (s *imageSchedule) getReplayTime() time.Duration {
	return max(s.sessionTime, time.Duration(s.changeCount-s.savedChangeCount)*changeReplayTime)
}

func (s *imageSchedule) isDue() bool {
	return s.getReplayTime().Seconds() >= (1-s.jitter)*maxReplayTime.Seconds()*float64(min(scheduling.GetCount(), replayProcessors))
}

func (s *imageSchedule) start() { s.jitter = 0.35 + 0.55*rand.Float64() }

func (s *imageSchedule) reset() {
	s.sessionTime, s.savedChangeCount, s.jitter = 0, s.changeCount, 0
}

func (s *imageSchedule) sampleWork(ctx context.Context, conn *pgx.Conn, changeCount uint64) error {
	rows, _ := conn.Query(ctx, "SELECT pid FROM pg_stat_activity WHERE usename = current_user") // CollectRows returns the error.
	pids, err := pgx.CollectRows(rows, pgx.RowTo[int])
	if err != nil {
		return err
	}
	previous := s.sessionSeconds
	s.sessionSeconds, s.changeCount = map[int]float64{}, changeCount
	for _, pid := range pids {
		process, err := procfs.NewProc(pid)
		if err != nil {
			continue // It has exited.
		}
		if stat, err := process.Stat(); err == nil {
			s.sessionSeconds[pid] = stat.CPUTime()
			s.sessionTime += time.Duration(max(stat.CPUTime()-previous[pid], 0) * float64(time.Second))
		}
	}
	return nil
}

// RequireImage reports a committed change of the store that the log cannot restore without another node. The durable
// position does not pass the store's present one until an image has it. Call it between two commits of apply.
func (m *Medium) RequireImage() { m.runLocked(func() { m.imageRequests++ }) }

// IsImageRequired reports whether a power loss would undo a change of RequireImage.
func (m *Medium) IsImageRequired() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.files != nil && m.savedRequests < m.imageRequests
}

// WriteImages writes the required images, and those that bound the replay, until ctx ends, conn fails or the store is damaged.
// changeCount counts the changes that apply has committed. It returns nil at once for a store on disk.
func (m *Medium) WriteImages(ctx context.Context, conn *pgx.Conn, changeCount *atomic.Uint64, checkFiles FileCheck) error {
	if m.files == nil {
		return nil
	}
	var sampleTime time.Time
	return notify.RepeatPeriodically(ctx, imagePollPeriod, func() error {
		if time.Since(sampleTime) >= workSamplePeriod {
			if err := m.schedule.sampleWork(ctx, conn, changeCount.Load()); err != nil {
				return err
			}
			m.checkDiskFiles()
			sampleTime = time.Now()
		}
		if m.IsReplaying() || m.log.Context().Err() != nil || !m.IsImageRequired() && !m.schedule.isDue() {
			return nil
		}
		priority, releaseLock := normalPriority, func() {}
		if !m.IsImageRequired() {
			priority, releaseLock = lowPriority, m.acquireMachineLock(ctx, imageLockTimeout)
		}
		startTime := time.Now()
		err := m.writeImage(ctx, conn.Config().Database, priority, checkFiles)
		if releaseLock(); ctx.Err() != nil {
			return ctx.Err()
		} else if store.IsDamaged(err) {
			return err
		}
		// Images take at most half of the time.
		pause := time.Since(startTime)
		if m.runLocked(func() { m.imageErr = err }); err != nil {
			m.logger.Warn("a base image will be written again", "error", err)
			pause += imageRetryDelay
		} else if err := m.schedule.sampleWork(ctx, conn, changeCount.Load()); err != nil {
			return err
		} else {
			m.schedule.reset()
		}
		notify.Sleep(ctx, pause)
		return nil
	})
}

// WriteFinalImage spares the next start its replay. Call it after apply has stopped, while the store still runs.
func (m *Medium) WriteFinalImage(ctx context.Context, database string, checkFiles FileCheck) error {
	if m.files == nil || m.log == nil || m.areFilesLost() || !m.IsImageRequired() && m.schedule.getReplayTime() < minFinalReplayTime {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, finalImageTimeout)
	defer cancel()
	return m.writeImage(ctx, database, normalPriority, checkFiles)
}
