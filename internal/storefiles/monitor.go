package storefiles

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/datadir"
	"slipstream/internal/notify"
)

const (
	monitorPeriod = 250 * time.Millisecond
	// The files are measured once in minSizePeriod, and for at most 1/sizeCostRatio of the time.
	minSizePeriod = time.Second
	sizeCostRatio = 200
	// moveDelay bounds each wait of a move: for the moves of other replicas, and for open transactions. It also follows a failed copy.
	moveDelay = 90 * time.Second
)

// errMisplaced ends Monitor, so that the store stops for PlaceFiles.
var errMisplaced = errors.New("the store's files have to be placed again")

// Monitor calls run, and cancels it when the store has to leave memory or its files are gone. HandleFailure
// accepts the error of that. A move that is not urgent waits while isBusy, because it restarts the store.
func (m *Medium) Monitor(ctx context.Context, isBusy func() bool, run func(context.Context) error) error {
	if m.files == nil {
		return run(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return m.watchFiles(ctx) })
	group.Go(func() error {
		return notify.RepeatPeriodically(ctx, minSizePeriod, func() error { return m.prepareMove(ctx, isBusy) })
	})
	err := run(ctx)
	cancel()
	if monitorErr := group.Wait(); err != nil && errors.Is(monitorErr, errMisplaced) {
		return fmt.Errorf("%w (%w)", monitorErr, err)
	}
	return err
}

func (m *Medium) watchFiles(ctx context.Context) error {
	var nextSizeTime time.Time
	return notify.RepeatPeriodically(ctx, monitorPeriod, func() error {
		if !m.files.hasStore() {
			return fmt.Errorf("%w: %s has been deleted", errMisplaced, m.files.path)
		}
		if startTime := time.Now(); startTime.After(nextSizeTime) {
			_ = m.files.updateModificationTime() // An old time only shortens the wait for a restart after a crash.
			fileBytes := datadir.MeasureSize(m.files.path)
			m.runLocked(func() { m.fileBytes = fileBytes })
			nextSizeTime = startTime.Add(min(max(minSizePeriod, sizeCostRatio*time.Since(startTime)), 5*minSizePeriod))
		}
		return m.checkCapacity(stopThreshold)
	})
}

// describeShortage returns "" unless the store is past limit.
func (m *Medium) describeShortage(limit threshold) string {
	status := m.GetStatus()
	// A user who raises the limit above the default accepts a slow restore.
	if limit == moveThreshold && status.ImageBytes > maxImageBytes && m.config.LimitBytes <= maxDefaultLimitBytes {
		return fmt.Sprintf("its base image of %s exceeds the %s that can be restored in time", formatBytes(status.ImageBytes), formatBytes(maxImageBytes))
	}
	return measureCapacity(m.config).describeShortage(limit, status.FileBytes, 0)
}

// checkCapacity decides that the store moves to disk if it is past limit, and then returns errMisplaced.
func (m *Medium) checkCapacity(limit threshold) error {
	shortage := m.describeShortage(limit)
	if shortage == "" {
		return nil
	}
	m.keepOnDisk(shortage)
	return fmt.Errorf("%w: %s", errMisplaced, shortage)
}

// prepareMove copies the files of a store that is past moveThreshold to disk while it runs, and then returns errMisplaced.
// The stores of one tmpfs move one at a time, because each move frees memory for the others.
func (m *Medium) prepareMove(ctx context.Context, isBusy func() bool) error {
	isShort := func() bool { return m.describeShortage(moveThreshold) != "" }
	if !isShort() {
		return nil
	}
	m.owner.reclaimDirectories(m.config.MemoryDirectory, m.files.path)
	defer m.acquireMachineLock(ctx, moveDelay)()
	if !isShort() {
		return nil
	}
	m.logger.Warn("copying the store to disk", "reason", m.describeShortage(moveThreshold))
	err := mirrorDirectory(ctx, m.files.path, m.getStagingPath())
	if err == nil {
		waitWhile(ctx, moveDelay, isBusy)
		err = mirrorDirectory(ctx, m.files.path, m.getStagingPath())
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err == nil {
		if err := m.checkCapacity(moveThreshold); err != nil {
			return err
		}
	}
	if err = errors.Join(err, os.RemoveAll(m.getStagingPath())); err != nil {
		m.logger.Error("the store cannot be copied to disk and stays in memory for now", "error", err)
		notify.Sleep(ctx, moveDelay)
	}
	return nil
}

// waitWhile returns when condition is false, ctx has ended or timeout has passed.
func waitWhile(ctx context.Context, timeout time.Duration, condition func() bool) {
	for deadline := time.Now().Add(timeout); condition() && time.Now().Before(deadline) && notify.Sleep(ctx, monitorPeriod); {
	}
}

// acquireMachineLock keeps the replicas that share a tmpfs from copying their stores at the same time.
// That only spreads their load, so it returns without the lock after timeout or an error.
func (m *Medium) acquireMachineLock(ctx context.Context, timeout time.Duration) (release func()) {
	lock, err := os.Open(m.config.MemoryDirectory)
	if err != nil {
		return func() {}
	}
	waitWhile(ctx, timeout, func() bool { return syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil })
	return func() { _ = lock.Close() }
}
