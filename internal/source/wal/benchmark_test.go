package wal

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/source"
	"slipstream/internal/source/wal/xlog"
	"slipstream/internal/testsupport"
)

const freightSQL = `
CREATE TABLE customers (id int PRIMARY KEY, name text, balance numeric(14, 2), booking_count int8);
CREATE TABLE shipments (id int8 PRIMARY KEY, customer int, origin text, destination text, weight int, price numeric(12, 2), created timestamptz);
CREATE TABLE events (id int8 PRIMARY KEY, shipment int8, kind text, created timestamptz);
CREATE INDEX ON shipments (customer);
CALL publish('customers'); CALL publish('shipments'); CALL publish('events');
INSERT INTO customers SELECT i, 'customer ' || i, 0, 0 FROM generate_series(0, 99999) i;
CREATE PROCEDURE book(first int8, last int8) LANGUAGE plpgsql AS $$
DECLARE customer int;
BEGIN
	FOR i IN first..last LOOP
		customer := floor(100000 ^ random()) - 1;
		INSERT INTO shipments VALUES (i, customer, 'Rotterdam', 'Singapore', random() * 9000, random() * 5000, now());
		INSERT INTO events VALUES (i, i, 'booked', now());
		UPDATE customers SET balance = balance + 12.5, booking_count = booking_count + 1 WHERE id = customer;
		COMMIT;
	END LOOP;
END $$`

// backlog is WAL that a slot retains and that has not been decoded.
type backlog struct {
	*fixture
	end change.Position
	// messages is a copy of the stream.
	messages  [][]byte
	byteCount int
}

// newBookingBacklog writes count transactions of two inserts and one update.
func newBookingBacklog(t testing.TB, count int) *backlog {
	const sessionCount = 8
	return newBacklog(t, "", func(f *fixture) {
		var sessions sync.WaitGroup
		for session := range sessionCount {
			conn := f.server.Open(t)
			sessions.Go(func() {
				if _, err := conn.Exec(t.Context(), fmt.Sprintf("CALL book(%d, %d)", session*count/sessionCount, (session+1)*count/sessionCount-1)); err != nil {
					t.Error(err)
				}
			})
		}
		sessions.Wait()
	})
}

// newRebillBacklog writes one update of count rows.
func newRebillBacklog(t testing.TB, count int) *backlog {
	fill := fmt.Sprintf(`INSERT INTO shipments SELECT i, random() * 99999, 'Rotterdam', 'Singapore', random() * 9000, random() * 5000, now()
		FROM generate_series(1, %d) i`, count)
	return newBacklog(t, fill, func(f *fixture) { f.exec("UPDATE shipments SET price = price * 1.07") })
}

func newBacklog(t testing.TB, fill string, write func(*fixture)) *backlog {
	f := newFixture(t, map[string]string{"synchronous_commit": "off", "shared_buffers": "512MB", "max_wal_size": "4GB", "autovacuum": "off"})
	f.exec(freightSQL, fill, "CHECKPOINT")
	f.decoder = newFollower(t, f.newSource())
	write(f)
	f.writeHeartbeat()
	end, err := change.ParsePosition(pgtest.QueryValue[string](t, f.conn, "SELECT pg_current_wal_flush_lsn()::text"))
	testsupport.RequireNoError(t, err)
	b := &backlog{fixture: f, end: end}
	b.receive(func(data []byte) {
		b.messages, b.byteCount = append(b.messages, append([]byte(nil), data...)), b.byteCount+len(data)
	})
	return b
}

func (b *backlog) loadCheckpoint() *checkpoint {
	from, err := loadCheckpoint(b.getSource().checkpointPath)
	testsupport.RequireNoError(b.t, err)
	return from
}

// receive passes the backlog to consume without parsing it.
func (b *backlog) receive(consume func([]byte)) {
	raw, err := b.getSource().connect(b.t.Context())
	testsupport.RequireNoError(b.t, err)
	defer raw.close()
	from := b.loadCheckpoint()
	testsupport.RequireNoError(b.t, raw.start(b.t.Context(), from.Format, from.Position))
	for buffer := make([]byte, messageBufferSize); raw.received.Load() < uint64(b.end); {
		data, err := raw.readWAL(buffer)
		testsupport.RequireNoError(b.t, err)
		consume(data)
	}
}

// countingSink calls onHeartbeat at the end of a backlog.
type countingSink struct {
	discardSink
	byteCount   int
	onHeartbeat func()
}

func (s *countingSink) Append(record *change.Record) error {
	if s.byteCount += len(record.Changes); record.Kind == change.KindHeartbeat && s.onHeartbeat != nil {
		s.onHeartbeat()
	}
	return nil
}

// newReplay returns a function that parses the next messages and, unless sink is nil, decodes them.
func (b *backlog) newReplay(sink source.Sink) func(messages [][]byte) {
	from := b.loadCheckpoint()
	d, err := newDecoder(from, source.NewAssembler(sink), 0, nil)
	testsupport.RequireNoError(b.t, err)
	reader, batch := xlog.NewReader(from.Format, from.Position), &xlog.Batch{}
	return func(messages [][]byte) {
		for _, data := range messages {
			if err = reader.Parse(data, batch); err == nil && sink != nil {
				_, err = d.decode(batch.Records, endOfWAL)
			}
			if err != nil {
				b.t.Fatal(err)
			}
		}
	}
}

// runBenchmarks measures the socket alone, the stages on one goroutine from memory, and Run.
func (b *backlog) runBenchmarks(parent *testing.B, count int, unit string) {
	measure := func(name string, drain func()) {
		parent.Run(name, func(benchmark *testing.B) {
			benchmark.SetBytes(int64(b.byteCount))
			benchmark.ReportAllocs()
			for benchmark.Loop() {
				drain()
			}
			benchmark.ReportMetric(float64(count*benchmark.N)/benchmark.Elapsed().Seconds(), unit)
		})
	}
	measure("receive", func() { b.receive(func([]byte) {}) })
	measure("parse", func() { b.newReplay(nil)(b.messages) })
	measure("parse+decode", func() { b.newReplay(discardSink{})(b.messages) })
	measure("run", func() {
		ctx, cancel := context.WithCancel(parent.Context())
		defer cancel()
		b.getSource().checkpointInterval = time.Hour
		if err := b.decoder.run(ctx, &countingSink{onHeartbeat: cancel}); ctx.Err() == nil {
			parent.Fatal(err)
		}
	})
}

func BenchmarkBookings(b *testing.B) {
	const count = 1_000_000
	newBookingBacklog(b, count).runBenchmarks(b, count, "bookings/s")
}

func BenchmarkRebill(b *testing.B) {
	const count = 2_000_000
	newRebillBacklog(b, count).runBenchmarks(b, count, "rows/s")
}

// The test is not parallel, because it counts the allocations of the whole process.
func TestDecodingDoesNotAllocatePerRecord(t *testing.T) {
	const count = 8000
	for _, b := range []*backlog{newBookingBacklog(t, count), newRebillBacklog(t, 5*count)} {
		sink := &countingSink{}
		replay, messages := b.newReplay(sink), b.messages
		// AllocsPerRun decodes the first half as its warm-up, which sizes the buffers.
		halves := [][][]byte{messages[:len(messages)/2], messages[len(messages)/2:]}
		allocationCount := testing.AllocsPerRun(1, func() {
			replay(halves[0])
			halves = halves[1:]
		})
		if allocationCount > count/50 || sink.byteCount < 200*count {
			t.Fatalf("decoding allocated %.0f times and delivered %d bytes", allocationCount, sink.byteCount)
		}
	}
}
