package server

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/changelog/logtest"
	"slipstream/internal/notify"
	"slipstream/internal/relay"
	"slipstream/internal/source"
	"slipstream/internal/testsupport"
)

const (
	bookingInterval = time.Second / 40_000
	chunkRowCount   = 4096
	chunkInterval   = chunkRowCount * time.Second / 150_000
)

// loadOrigin emits bookings and chunks on a fixed schedule. A booking's position is its number,
// so a subscriber knows when it was due.
type loadOrigin struct {
	*fakeOrigin
	bookings, chunks [][]byte
	startTime        time.Time
	started          chan struct{}
}

func (o *loadOrigin) runBackground(context.Context, *logGeneration) {}

func (o *loadOrigin) getDueTime(position change.Position) time.Time {
	return o.startTime.Add(time.Duration(position-logtest.StartPosition) * bookingInterval)
}

func (o *loadOrigin) Run(ctx context.Context, history change.History, position change.Position, sink source.Sink) error {
	err := sink.Append(&change.Record{Kind: change.KindReset, History: history})
	<-o.started
	for chunkCount := uint64(0); err == nil && notify.Sleep(ctx, 200*time.Microsecond); {
		for err == nil && time.Since(o.getDueTime(position+1)) > 0 {
			position++
			err = sink.Append(&change.Record{Kind: change.KindCommit, Position: position, Changes: o.bookings[int(position)%len(o.bookings)]})
		}
		if err == nil && uint64(time.Since(o.startTime)/chunkInterval) > chunkCount {
			err = sink.Append(&change.Record{Kind: change.KindChunk, Stream: 1, Changes: o.chunks[int(chunkCount)%len(o.chunks)],
				FirstIndex: chunkCount * chunkRowCount, EndIndex: (chunkCount + 1) * chunkRowCount})
			chunkCount++
		}
		if err == nil {
			err = sink.Flush()
		}
	}
	return err
}

// BenchmarkFanOut measures the time from a booking's due time to Next, at 40,000 bookings and 150,000
// streamed rows a second. Relay and subscribers share the process. An iteration is one booking.
func BenchmarkFanOut(b *testing.B) {
	bookings, chunks := logtest.BuildTransactions(3), logtest.BuildTransactions(chunkRowCount)
	logger := slog.New(slog.DiscardHandler)
	for _, subscriberCount := range []int{1, 12, 100} {
		b.Run(fmt.Sprint("subscribers=", subscriberCount), func(b *testing.B) {
			ctx := testsupport.NewContext(b)
			n, err := newNode(Config{DataDirectory: b.TempDir(), ListenAddress: "127.0.0.1:0", AdminAddress: "127.0.0.1:0", Logger: logger})
			testsupport.RequireNoError(b, err)
			defer n.close()
			origin := &loadOrigin{fakeOrigin: &fakeOrigin{primary: newFakePrimary(1)}, bookings: bookings, chunks: chunks, started: make(chan struct{})}
			n.origin = origin
			defer runInBackground(b, n.run)()

			var readers sync.WaitGroup
			latencies := make([][]time.Duration, subscriberCount)
			for index := range subscriberCount {
				subscription := relay.Subscribe(relay.ClientConfig{Addresses: []string{n.server.listener.Addr().String()}, Logger: logger}, logtest.History, logtest.StartPosition)
				defer subscription.Close()
				_, err := subscription.Next(ctx)
				testsupport.RequireNoError(b, err)
				readers.Go(func() {
					<-origin.started
					for position := logtest.StartPosition; position < logtest.StartPosition+change.Position(b.N); {
						records, err := subscription.Next(ctx)
						if err != nil {
							b.Error(err)
							return
						}
						for _, record := range records {
							if position = max(position, record.Position); record.Position%97 == 4 {
								latencies[index] = append(latencies[index], time.Since(origin.getDueTime(position)))
							}
						}
					}
				})
			}
			b.ResetTimer()
			origin.startTime = time.Now()
			close(origin.started)
			readers.Wait()
			b.StopTimer()
			if sorted := slices.Sorted(slices.Values(slices.Concat(latencies...))); len(sorted) > 0 {
				for _, percentile := range []int{50, 99, 100} {
					b.ReportMetric(sorted[(len(sorted)-1)*percentile/100].Seconds()*1000, fmt.Sprintf("p%d-ms", percentile))
				}
			}
		})
	}
}
