package workload

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/errgroup"
)

// A booking's number is its writer's index, shifted left by writerShift, plus a sequence that
// counts from 1 without gaps. So the largest number of each writer gives the row count without a scan.
const (
	writerShift    = 40
	maxWriterCount = 64
)

const (
	// ratePerWriter keeps each writer's backend less than half busy.
	ratePerWriter = 4000
	// sendInterval gives batches of about 16 bookings at ratePerWriter.
	sendInterval = 4 * time.Millisecond
	maxBatchSize = 128
	// stopTimeout bounds the wait for the bookings that are in flight when a run is cancelled.
	stopTimeout = 30 * time.Second
)

// bookingSQL takes the customer's row lock last, to hold it for the shortest time.
const bookingSQL = `
	WITH booking AS (
		INSERT INTO freight.booking (number, customer_id, price_cents, booked_at, route, document) VALUES ($1, $2, $3, now(), $4, $5) RETURNING number
	), event AS (
		INSERT INTO freight.tracking_event (number, occurred_at, status) SELECT number, now(), 'booked' FROM booking RETURNING number
	)
	UPDATE freight.customer SET booking_count = booking_count + 1, balance_cents = balance_cents + $3, last_booking_number = (SELECT number FROM event)
	WHERE id = $2`

// productionBookingSQL also writes the keyless tables of productionSchemaSQL. Every tenth booking removes the tag of an earlier one.
var productionBookingSQL = strings.Replace(bookingSQL, "), event AS (", `), logged AS (
		INSERT INTO freight.event_log SELECT now(), number, 'booked' FROM booking
	), tagged AS (
		INSERT INTO freight.booking_tag SELECT number, number % 50 FROM booking
	), untagged AS (
		DELETE FROM freight.booking_tag WHERE $1::bigint % 10 = 0 AND booking_number = $1 - 1000
	), event AS (`, 1)

var portCodes = []string{"NLRTM", "DEHAM", "BEANR", "SGSIN", "CNSHA", "USLAX", "USNYC", "AEJEA", "KRPUS", "BRSSZ", "GBFXT", "ESVLC"}

// Bookings describes a stream of bookings. They commit with synchronous_commit=off.
type Bookings struct {
	// Rate is the offered number per second. The schedule is open-loop: bookings that are late are sent as soon as possible.
	Rate float64
	// Count, if not zero, ends the stream after that many.
	Count int64
	// Committed is increased as the primary acknowledges bookings.
	Committed *atomic.Int64
}

// RunBookings writes bookings until ctx ends or Count is reached, and returns when none is in flight.
//
// The bookings of contended customers have their own connection. They wait for a rebill's row
// locks, as they would in an application, but do not block the others in a pipeline.
func (w *Workload) RunBookings(ctx context.Context, dsn string, bookings Bookings) error {
	statement, writerRate := bookingSQL, float64(ratePerWriter)
	if w.Orders {
		statement, writerRate = w.formatOrderSQL(), orderRatePerWriter
	} else if w.ProductionSchema {
		statement = productionBookingSQL
	}
	writerCount := min(max(int(math.Ceil(bookings.Rate/writerRate)), 2), maxWriterCount-1)
	group, ctx := errgroup.WithContext(ctx)
	unassignedCount := bookings.Count
	for index := range writerCount + 1 {
		share := (1 - w.contendedShare) / float64(writerCount)
		writer := bookingWriter{statement: statement, index: index, drawCustomer: w.drawCustomer, document: make([]byte, w.DocumentBytes), committed: bookings.Committed}
		if index == 0 {
			share, writer.drawCustomer = w.contendedShare, w.drawContendedCustomer
		}
		writer.rate, writer.limit = bookings.Rate*share, int64(float64(bookings.Count)*share)
		if bookings.Count == 0 {
			writer.limit = math.MaxInt64
		} else if index == writerCount {
			writer.limit = unassignedCount
		}
		unassignedCount -= writer.limit
		group.Go(func() error {
			if err := writer.run(ctx, dsn, w); err != nil {
				return fmt.Errorf("booking writer %d: %w", index, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// bookingWriter pipelines bookings on one connection. Each ends with a Sync and so is its own transaction.
type bookingWriter struct {
	statement    string
	index        int
	rate         float64
	limit        int64
	drawCustomer func(*rand.Rand) int32
	committed    *atomic.Int64

	random     *rand.Rand
	lastNumber int64
	document   []byte
	integers   [16]byte
	route      []byte
	bind       pgproto3.Bind
}

func (b *bookingWriter) run(ctx context.Context, dsn string, w *Workload) error {
	setupCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopTimeout)
	defer cancel()
	conn, err := Connect(setupCtx, dsn)
	if err != nil {
		return err
	}
	if err := b.prepare(setupCtx, conn); err != nil {
		return errors.Join(err, conn.Close(setupCtx))
	}
	b.random = w.NewRandom(uint64(b.lastNumber) + 1)
	hijacked, err := conn.PgConn().Hijack()
	if err != nil {
		return errors.Join(err, conn.Close(setupCtx))
	}
	socket, err := detachSocket(hijacked.Conn)
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(stopTimeout, func() { _ = socket.Close() }) })()

	frontend, startTime := pgproto3.NewFrontend(socket, socket), time.Now()
	for sentCount := int64(0); sentCount < b.limit && ctx.Err() == nil; {
		batchTime := time.Now()
		dueCount := min(int64(batchTime.Sub(startTime).Seconds()*b.rate), b.limit) - sentCount
		batchSize := min(dueCount, maxBatchSize)
		for range batchSize {
			b.sendBooking(frontend)
		}
		if err := frontend.Flush(); err != nil {
			return err
		}
		// Sleeping before the read collects the batch's answers with one system call.
		if dueCount <= maxBatchSize {
			time.Sleep(sendInterval - time.Since(batchTime))
		}
		if err := receiveAnswers(frontend, batchSize); err != nil {
			return err
		}
		sentCount += batchSize
		b.committed.Add(batchSize)
	}
	frontend.Send(&pgproto3.Terminate{})
	return frontend.Flush()
}

func (b *bookingWriter) prepare(ctx context.Context, conn *pgx.Conn) error {
	if _, err := conn.Exec(ctx, "SET synchronous_commit = off; SET plan_cache_mode = force_generic_plan"); err != nil {
		return err
	}
	first := int64(b.index) << writerShift
	if err := conn.QueryRow(ctx, "SELECT coalesce(max(number), $1) FROM freight.booking WHERE number >= $1 AND number < $2",
		first, first+1<<writerShift).Scan(&b.lastNumber); err != nil {
		return err
	}
	b.bind = pgproto3.Bind{
		PreparedStatement: "book", ParameterFormatCodes: []int16{pgx.BinaryFormatCode},
		Parameters: [][]byte{b.integers[:8], b.integers[8:12], b.integers[12:], nil, nil},
	}
	if len(b.document) > 0 {
		b.bind.Parameters[4] = b.document
	}
	_, err := conn.Prepare(ctx, "book", b.statement)
	return err
}

func (b *bookingWriter) sendBooking(frontend *pgproto3.Frontend) {
	b.lastNumber++
	binary.BigEndian.PutUint64(b.integers[:], uint64(b.lastNumber))
	binary.BigEndian.PutUint32(b.integers[8:], uint32(b.drawCustomer(b.random)))
	binary.BigEndian.PutUint32(b.integers[12:], 1000+b.random.Uint32N(500_000))
	b.route = append(append(append(b.route[:0], portCodes[b.random.IntN(len(portCodes))]...), '-'), portCodes[b.random.IntN(len(portCodes))]...)
	b.bind.Parameters[3] = b.route
	for offset := 0; offset+8 <= len(b.document); offset += 8 {
		binary.LittleEndian.PutUint64(b.document[offset:], b.random.Uint64())
	}
	frontend.SendBind(&b.bind)
	frontend.SendExecute(&pgproto3.Execute{})
	frontend.SendSync(&pgproto3.Sync{})
}

func receiveAnswers(frontend *pgproto3.Frontend, bookingCount int64) error {
	for bookingCount > 0 {
		message, err := frontend.Receive()
		if err != nil {
			return err
		}
		switch message := message.(type) {
		case *pgproto3.ErrorResponse:
			return pgconn.ErrorResponseToPgError(message)
		case *pgproto3.ReadyForQuery:
			bookingCount--
		}
	}
	return nil
}
