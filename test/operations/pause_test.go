package operations

import (
	"sync"
	"testing"
	"time"

	"slipstream/internal/notify"
)

const (
	pauseProbeInterval = 20 * time.Millisecond
	// minPauseTime exceeds the delay of a waking thread on a machine that is merely busy.
	minPauseTime = 400 * time.Millisecond
)

// pauseDetector finds the periods in which the machine did not run the test's own process. No node can cause one.
type pauseDetector struct {
	mutex                   sync.Mutex
	probeTime, pauseEndTime time.Time
}

func startPauseDetector(t *testing.T) *pauseDetector {
	d := &pauseDetector{probeTime: time.Now()}
	go func() {
		for notify.Sleep(t.Context(), pauseProbeInterval) {
			d.recordProbe()
		}
	}()
	return d
}

// recordProbe returns the end of the latest pause, or the zero time.
func (d *pauseDetector) recordProbe() time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if now.Sub(d.probeTime) >= minPauseTime {
		d.pauseEndTime = now
	}
	d.probeTime = now
	return d.pauseEndTime
}

// hasPausedSince probes too, because its caller can be the first goroutine to run after a pause.
func (d *pauseDetector) hasPausedSince(startTime time.Time) bool {
	return d.recordProbe().After(startTime)
}
