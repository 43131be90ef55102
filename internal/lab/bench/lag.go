package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/lab/workload"
	"slipstream/internal/notify"
)

// markerInterval separates the scheduled times of consecutive lag markers.
const markerInterval = 10 * time.Millisecond

// acceptStaleSQL makes a Slipstream replica answer from any prefix. Other servers ignore the setting.
const acceptStaleSQL = "SET slipstream.max_staleness = 'off'"

const nextMarkerSQL = "INSERT INTO freight.lag_marker SELECT coalesce(max(number), 0) + 1 FROM freight.lag_marker RETURNING number"

const latestMarkerSQL = "SELECT coalesce(max(number), 0) FROM freight.lag_marker"

// writeMarker commits the next marker and returns its number.
func (r *run) writeMarker(ctx context.Context) (int64, error) {
	number, err := workload.QueryValue[int64](ctx, r.writerDSN, nextMarkerSQL)
	if err != nil {
		return 0, fmt.Errorf("write a marker: %w", err)
	}
	return number, nil
}

func readMarker(ctx context.Context, client *session) (number int64, err error) {
	_, err = client.read(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		return conn.QueryRow(ctx, latestMarkerSQL).Scan(&number)
	})
	return number, err
}

func waitForMarker(ctx context.Context, target target, marker int64, timeout time.Duration) error {
	client := &session{dsn: target.dsn, setUpSQL: acceptStaleSQL}
	defer client.close()
	if err := retryUntilSuccess(ctx, markerInterval, timeout, func(ctx context.Context) error {
		number, err := readMarker(ctx, client)
		if err != nil {
			return err
		}
		if number < marker {
			return fmt.Errorf("it shows marker %d of %d", number, marker)
		}
		// The table of a large transaction may catch up after the later commits are visible.
		_, err = client.conn.Exec(ctx, "SELECT FROM freight.shipment WHERE number = 0")
		return err
	}); err != nil {
		return fmt.Errorf("%s has not caught up: %w", target.name, err)
	}
	return nil
}

// markerSchedule assigns marker firstNumber+index to the time startTime+index*markerInterval.
//
// A marker's lag is the time from its scheduled time to the first answer that shows it or a later
// marker. When the primary stalls, the writer skips markers, and they count from their scheduled
// times all the same. So neither a stall nor a refusal removes a sample.
type markerSchedule struct {
	firstNumber int64
	startTime   time.Time
}

func getMarkerOffset(index int) time.Duration { return time.Duration(index) * markerInterval }

// writeMarkers commits markers until ctx ends. It returns, for each marker up to the last
// committed one, the time from its scheduled time to its acknowledgement.
func (s markerSchedule) writeMarkers(ctx context.Context, conn *pgx.Conn) (commitTimes []time.Duration, err error) {
	// The last insert is not cancelled, so that its outcome is known.
	insertCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		notify.Sleep(insertCtx, readTimeout)
		cancel()
	})()
	for isLast := false; !isLast; {
		isLast = ctx.Err() != nil
		time.Sleep(getMarkerOffset(len(commitTimes)) - time.Since(s.startTime))
		index := int(time.Since(s.startTime) / markerInterval)
		if _, err := conn.Exec(insertCtx, "INSERT INTO freight.lag_marker VALUES ($1)", s.firstNumber+int64(index)); err != nil {
			return nil, fmt.Errorf("write a marker: %w", err)
		}
		commitTimes = appendLags(commitTimes, index+1, time.Since(s.startTime))
	}
	return commitTimes, nil
}

// appendLags extends lags to markerCount markers that were first seen at the given offset from the schedule's start.
func appendLags(lags []time.Duration, markerCount int, offset time.Duration) []time.Duration {
	for len(lags) < markerCount {
		lags = append(lags, offset-getMarkerOffset(len(lags)))
	}
	return lags
}

// lagProbe polls one replica for the newest marker, with the replica's default freshness requirement.
type lagProbe struct {
	schedule markerSchedule
	// seenCount is len(lags), for other goroutines.
	seenCount atomic.Int64

	lags []time.Duration
	// A refusal lasts from the start of the first failed read to the next answer.
	refusals    []interval
	refusalFrom time.Duration
	isRefusing  bool
}

// interval is a range of offsets from the schedule's start.
type interval struct{ start, end time.Duration }

func (p *lagProbe) run(ctx context.Context, dsn string, pollInterval time.Duration) {
	client := &session{dsn: dsn}
	defer client.close()
	// The random interval keeps the polls from locking to the phase of the markers.
	for notify.Sleep(ctx, pollInterval/2+rand.N(pollInterval)) {
		start := time.Since(p.schedule.startTime)
		number, err := readMarker(ctx, client)
		if ctx.Err() == nil {
			p.record(interval{start, time.Since(p.schedule.startTime)}, number, err)
		}
	}
}

func (p *lagProbe) record(read interval, number int64, err error) {
	if err != nil {
		if !p.isRefusing {
			p.isRefusing, p.refusalFrom = true, read.start
		}
		return
	}
	if p.isRefusing {
		p.isRefusing, p.refusals = false, append(p.refusals, interval{p.refusalFrom, read.end})
	}
	p.lags = appendLags(p.lags, int(number-p.schedule.firstNumber)+1, read.end)
	p.seenCount.Store(int64(len(p.lags)))
}

// finish counts the markers that the replica never showed as seen at the given offset, and reports whether there were none.
func (p *lagProbe) finish(markerCount int, offset time.Duration) (caughtUp bool) {
	caughtUp = len(p.lags) >= markerCount
	p.record(interval{offset, offset}, p.schedule.firstNumber+int64(markerCount)-1, nil)
	return caughtUp
}

// getCurrentLag is safe to call while run is running.
func (p *lagProbe) getCurrentLag() time.Duration {
	return max(0, time.Since(p.schedule.startTime)-getMarkerOffset(int(p.seenCount.Load())))
}
