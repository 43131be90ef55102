package server

import (
	"maps"
	"slices"
	"sync"
	"time"

	"slipstream/internal/admin"
	"slipstream/internal/changelog"
	"slipstream/internal/datadir"
	"slipstream/internal/relay"
)

const (
	// DefaultHoldBytes and DefaultHoldTime are the defaults of Config. 40,000 small transactions a second write about half of that size in that time.
	DefaultHoldBytes = 256 << 30
	DefaultHoldTime  = 24 * time.Hour
	// minHoldTime exceeds the time between two reports of a running node.
	minHoldTime = 2 * relay.RetainInterval

	// Holds leave this part of the file system free, or maxReservedBytes if that is less.
	reservedSpaceDivisor = 10
	maxReservedBytes     = 16 << 30
	// growthPeriod is about the time over which the growth of the log is averaged.
	growthPeriod = 30 * time.Minute
)

// getHoldLimit implements changelog.Options.GetHoldLimit. A full disk would stop the relay, whose slot would then retain WAL on the primary.
func (n *node) getHoldLimit(diskBytes int64) int64 {
	freeBytes, totalBytes := datadir.MeasureSpace(n.config.DataDirectory)
	roomBytes := min(freeBytes-min(totalBytes/reservedSpaceDivisor, maxReservedBytes), n.config.HoldBytes)
	return max(n.config.RetentionBytes, min(n.config.HoldBytes, diskBytes+roomBytes))
}

// describeHolds reports how long each known node, and one that leaves now, can stay away.
func (n *node) describeHolds(status *admin.RelayStatus, log *changelog.Log, logStatus changelog.Status) {
	limit, bytesPerSecond := n.getHoldLimit(logStatus.DiskBytes), n.growth.measure(logStatus.Published.Offset, time.Now())
	getRemainingSeconds := func(heldBytes int64, absence time.Duration) float64 {
		return max(0, min((n.config.HoldTime-absence).Seconds(), float64(limit-heldBytes)/max(1, bytesPerSecond)))
	}
	status.MaxAbsenceSeconds = getRemainingSeconds(0, 0)
	holders := n.server.known.listHolders()
	for _, url := range slices.Sorted(maps.Keys(holders)) {
		holder := holders[url]
		if heldBytes, isComplete := log.MeasureBytesAfter(holder.position); isComplete {
			status.Retentions = append(status.Retentions, admin.RetentionStatus{
				AdminURL: url, LSN: holder.position, LogBytes: heldBytes, RemainingSeconds: getRemainingSeconds(heldBytes, time.Since(holder.seenTime)),
			})
		}
	}
}

// growthMeter averages the growth of the log since a sample that is one to two growthPeriods old, if it is asked that often.
type growthMeter struct {
	mutex        sync.Mutex
	older, newer growthSample
}

type growthSample struct {
	offset changelog.Offset
	time   time.Time
}

// measure returns bytes per second.
func (m *growthMeter) measure(offset changelog.Offset, now time.Time) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch sample := (growthSample{offset, now}); {
	case m.newer.time.IsZero() || offset < m.newer.offset: // The log is new.
		m.older, m.newer = sample, sample
	case now.Sub(m.newer.time) > growthPeriod:
		m.older, m.newer = m.newer, sample
	}
	return float64(offset-m.older.offset) / max(1, now.Sub(m.older.time).Seconds())
}
