package routing

import (
	"sync"
	"time"
)

const (
	// budgetCapacity exceeds the requests that several replicas can lose at once.
	budgetCapacity = 2000
	// budgetRate is the repetitions a second that one cause can sustain.
	budgetRate = 500
)

// Budget limits the repetitions of all sessions, with a token bucket for each Fault. Its zero value is full, and it is safe for
// concurrent use.
type Budget struct {
	mutex sync.Mutex
	// fullAt is when each bucket will be full again.
	fullAt [faultCount]time.Time
}

func (b *Budget) takeToken(cause Fault, now time.Time) bool {
	const tokenTime = time.Second / budgetRate
	b.mutex.Lock()
	defer b.mutex.Unlock()
	fullAt := b.fullAt[cause]
	if fullAt.Before(now) {
		fullAt = now
	}
	if fullAt.Sub(now) >= budgetCapacity*tokenTime {
		return false
	}
	b.fullAt[cause] = fullAt.Add(tokenTime)
	return true
}
