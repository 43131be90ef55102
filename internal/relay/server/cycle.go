package server

import (
	"fmt"
	"sync/atomic"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/relay"
	"slipstream/internal/relay/wire"
)

// cycleDetector keeps following relays that list each other from following each other for good. Each would be connected,
// but none would receive a commit, whereas a primary has a heartbeat every second. A nil one accepts every client.
type cycleDetector struct {
	startTime time.Time
	// commitTime is when the last commit arrived, as a time.Duration since startTime.
	commitTime atomic.Int64
}

func newCycleDetector() *cycleDetector { return &cycleDetector{startTime: time.Now()} }

func (d *cycleDetector) observeRecord(record *change.Record) {
	if d != nil && record.IsCommit() {
		d.commitTime.Store(int64(time.Since(d.startTime)))
	}
}

// checkClient returns an error for another following relay while this one receives no commit.
func (d *cycleDetector) checkClient(hello *wire.Hello) error {
	if d != nil && hello.IsRelay && time.Since(d.startTime)-time.Duration(d.commitTime.Load()) > relay.OutageTimeout {
		return fmt.Errorf("the relay has received no commit from its upstream relays for over %s", relay.OutageTimeout)
	}
	return nil
}
