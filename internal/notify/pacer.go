package notify

import "time"

// pacerBurst is the number of events that a rested Pacer allows without a delay.
const pacerBurst = 3

// Pacer bounds the mean rate of events without delaying a few that happen to be close together.
// The zero value is ready for use. It is not safe for concurrent use.
type Pacer struct {
	nextTime time.Time
}

// GetDelay returns the time until the next event is allowed, which is not positive if it is allowed now.
func (p *Pacer) GetDelay() time.Duration { return time.Until(p.nextTime) }

// RecordEvent charges an event to a rate of one per interval. An event before its time leaves no debt beyond one interval.
func (p *Pacer) RecordEvent(interval time.Duration) {
	now := time.Now()
	credit := min(max(now.Sub(p.nextTime), 0), (pacerBurst-1)*interval)
	p.nextTime = now.Add(interval - credit)
}
