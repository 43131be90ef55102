package tablesync

import (
	"context"
	"slices"
	"sync"

	"slipstream/internal/apply"
	"slipstream/internal/change"
	"slipstream/internal/notify"
)

// limitedLog is the log and the publisher of an engine that must not pass a position.
type limitedLog struct {
	source   apply.Log
	withheld []change.Record // used by Next only

	mutex sync.Mutex
	// published <= delivered <= limit. nextCommit is the first commit after delivered, once it is known.
	published, delivered, limit, nextCommit change.Position
	changed                                 notify.Signal
}

func newLimitedLog(source apply.Log, start change.Position) *limitedLog {
	return &limitedLog{source: source, delivered: start, limit: start}
}

func (l *limitedLog) update(modify func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	modify()
	l.changed.Broadcast()
}

func (l *limitedLog) waitUntil(ctx context.Context, condition func() bool) error {
	return l.changed.WaitUntil(ctx, &l.mutex, condition)
}

// Next returns the records that precede the first commit after the limit.
func (l *limitedLog) Next(ctx context.Context) (records []change.Record, err error) {
	for len(records) == 0 {
		if len(l.withheld) == 0 {
			l.withheld, err = l.source.Next(ctx)
		} else {
			err = l.waitUntil(ctx, func() bool { return l.nextCommit <= l.limit })
		}
		if err != nil {
			return nil, err
		}
		l.update(func() {
			count := slices.IndexFunc(l.withheld, func(record change.Record) bool { return record.IsCommit() && record.Position > l.limit })
			if count < 0 {
				count, l.nextCommit = len(l.withheld), 0
			} else {
				l.nextCommit = l.withheld[count].Position
			}
			records, l.withheld = l.withheld[:count:count], l.withheld[count:]
			for index := range records {
				if records[index].IsCommit() {
					l.delivered = records[index].Position
				}
			}
		})
	}
	return records, nil
}

// advanceTo raises the limit, and waits until the engine has committed everything through it. The
// log may lack a commit at the limit itself, if another relay has logged an empty transaction there.
func (l *limitedLog) advanceTo(ctx context.Context, limit change.Position) error {
	l.update(func() { l.limit = limit })
	return l.waitUntil(ctx, func() bool { return l.published == l.delivered && (l.delivered == limit || l.nextCommit > limit) })
}

func (l *limitedLog) waitUntilPublished(ctx context.Context, position change.Position) error {
	return l.waitUntil(ctx, func() bool { return l.published >= position })
}

func (l *limitedLog) Publish(_ context.Context, position change.Position) error {
	l.update(func() { l.published = position })
	return nil
}

// BeginBarrier does nothing: no reader can use the tables.
func (l *limitedLog) BeginBarrier(context.Context, change.BarrierScope) error { return nil }
