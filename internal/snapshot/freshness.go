package snapshot

import (
	"context"
	"fmt"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"slipstream/internal/change"
	"slipstream/internal/notify"
)

const (
	// heartbeatInterval is the time between two requests that no reader waits for. The relay answers those on
	// its own schedule, so this only bounds how much older than its heartbeat the newest answered token is.
	heartbeatInterval = 25 * time.Millisecond
	// minHeartbeatSpacing merges the requests of readers that start to wait at about the same time.
	minHeartbeatSpacing = 2 * time.Millisecond
	maxConfirmations    = 4096
)

// Instant is a reading of CLOCK_BOOTTIME in nanoseconds. Unlike Go's monotonic clock, it
// advances while the machine is suspended.
type Instant int64

// Now returns the present Instant.
func Now() Instant {
	var now unix.Timespec
	// unix.ClockGettime would announce the call to Go's scheduler, which wakes its monitor thread for every query.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0); errno != 0 {
		panic(fmt.Sprintf("read CLOCK_BOOTTIME: %v", errno))
	}
	return Instant(now.Nano())
}

// Sub returns the time from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }

// toTime returns the wall-clock time of i, or the zero time for zero.
func (i Instant) toTime() time.Time {
	if i == 0 {
		return time.Time{}
	}
	return time.Now().Add(i.Sub(Now()))
}

// confirmation states that every commit before requestedAt is at or before position.
type confirmation struct {
	requestedAt Instant
	position    change.Position
}

// confirmationQueue holds the confirmations whose positions are not published yet.
// Dropping one is always safe: the snapshot then only appears staler than it is.
type confirmationQueue struct {
	notBefore Instant
	pending   []confirmation
}

// reset discards all confirmations, including future ones for requests before notBefore.
func (q *confirmationQueue) reset(notBefore Instant) {
	q.notBefore, q.pending = notBefore, q.pending[:0]
}

// add reports whether the confirmation is valid.
func (q *confirmationQueue) add(added confirmation) bool {
	if added.requestedAt < q.notBefore {
		return false
	}
	if len(q.pending) == maxConfirmations {
		for index := range maxConfirmations / 2 {
			q.pending[index] = q.pending[2*index+1]
		}
		q.pending = q.pending[:maxConfirmations/2]
	}
	q.pending = append(q.pending, added)
	return true
}

// takeThrough removes the confirmations at or before position and returns their latest request time.
func (q *confirmationQueue) takeThrough(position change.Position) (freshAsOf Instant) {
	q.pending = slices.DeleteFunc(q.pending, func(candidate confirmation) bool {
		if candidate.position > position {
			return false
		}
		freshAsOf = max(freshAsOf, candidate.requestedAt)
		return true
	})
	return freshAsOf
}

// demandHeartbeat causes a heartbeat request whose token is later than this call.
func (p *Publisher) demandHeartbeat() {
	select {
	case p.heartbeatDemands <- struct{}{}:
	default:
	}
}

func (p *Publisher) requestHeartbeats(ctx context.Context) {
	schedule := notify.NewSchedule(heartbeatInterval)
	p.config.RequestHeartbeat(uint64(Now()), false)
	for {
		startedAt := Now()
		select {
		case <-ctx.Done():
			return
		case <-schedule.Due():
			schedule.Advance()
			p.config.RequestHeartbeat(uint64(Now()), false)
		case <-p.heartbeatDemands:
			p.config.RequestHeartbeat(uint64(Now()), true)
			time.Sleep(minHeartbeatSpacing)
		}
		p.heartbeatSilence.Add(int64(min(Now().Sub(startedAt), 2*heartbeatInterval)))
	}
}

// GetHeartbeatSilence returns for how long heartbeat requests have had no answer. It excludes pauses of this process.
func (p *Publisher) GetHeartbeatSilence() time.Duration {
	return time.Duration(p.heartbeatSilence.Load())
}
