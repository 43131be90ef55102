package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/notify"
)

// ErrWrongAnswer is wrapped by the error for an answer that no committed state of the primary gives.
var ErrWrongAnswer = errors.New("wrong answer")

const (
	rangeRowCount   = 100
	sampledRowCount = 200
)

// Query runs one read and checks its answer.
type Query func(ctx context.Context, conn *pgx.Conn, random *rand.Rand) error

// RunPaced calls read every interval, or when the previous call has ended if that is later, until ctx ends. The first call has a random delay.
func RunPaced(ctx context.Context, random *rand.Rand, interval time.Duration, read func()) {
	for delay := time.Duration(random.Int64N(int64(interval))); notify.Sleep(ctx, delay); {
		startTime := time.Now()
		read()
		delay = interval - time.Since(startTime)
	}
}

func computeAmount(weight, tariffVersion int64) int64 {
	return weight * (baseCentsPerKilogram + tariffVersion)
}

// ReadShipment is a point query for a uniformly chosen shipment.
func (w *Workload) ReadShipment(ctx context.Context, conn *pgx.Conn, random *rand.Rand) error {
	number := random.Int64N(w.ShipmentCount)
	var weight, tariffVersion, amount int64
	err := conn.QueryRow(ctx, "SELECT weight_kg, tariff_version, amount_cents FROM freight.shipment WHERE number = $1", number).Scan(&weight, &tariffVersion, &amount)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return fmt.Errorf("%w: shipment %d is missing", ErrWrongAnswer, number)
	case err == nil && amount != computeAmount(weight, tariffVersion):
		return fmt.Errorf("%w: shipment %d has weight %d, tariff version %d and amount %d", ErrWrongAnswer, number, weight, tariffVersion, amount)
	}
	return err
}

// ReadCustomer is a point query for a Zipf-distributed customer and its latest booking.
func (w *Workload) ReadCustomer(ctx context.Context, conn *pgx.Conn, random *rand.Rand) error {
	id := w.drawCustomer(random)
	var isConsistent bool
	err := conn.QueryRow(ctx, `SELECT booking_count = 0 OR id IS NOT DISTINCT FROM (SELECT customer_id FROM freight.booking WHERE number = last_booking_number)
		FROM freight.customer WHERE id = $1`, id).Scan(&isConsistent)
	if errors.Is(err, pgx.ErrNoRows) || (err == nil && !isConsistent) {
		return fmt.Errorf("%w: customer %d or its latest booking is missing", ErrWrongAnswer, id)
	}
	return err
}

// ReadShipmentRange is a range query for consecutive shipments.
func (w *Workload) ReadShipmentRange(ctx context.Context, conn *pgx.Conn, random *rand.Rand) error {
	return w.ReadShipments(ctx, conn, random, rangeRowCount)
}

// ReadShipments fetches rowCount consecutive shipments, or all if there are fewer.
func (w *Workload) ReadShipments(ctx context.Context, conn *pgx.Conn, random *rand.Rand, rowCount int64) error {
	rowCount = min(rowCount, w.ShipmentCount)
	first := random.Int64N(w.ShipmentCount - rowCount + 1)
	rows, _ := conn.Query(ctx, "SELECT weight_kg, tariff_version, amount_cents, reference FROM freight.shipment WHERE number >= $1 AND number < $2", first, first+rowCount)
	var weight, tariffVersion, amount, validCount int64
	tag, err := pgx.ForEachRow(rows, []any{&weight, &tariffVersion, &amount, nil}, func() error {
		if amount == computeAmount(weight, tariffVersion) {
			validCount++
		}
		return nil
	})
	if err == nil && (validCount != rowCount || tag.RowsAffected() != rowCount) {
		return fmt.Errorf("%w: %d shipments from number %d gave %d rows, %d of them valid", ErrWrongAnswer, rowCount, first, tag.RowsAffected(), validCount)
	}
	return err
}

// ReadDashboard aggregates all shipments. Every one must be at its region's tariff version, which a rebill writes last.
func (w *Workload) ReadDashboard(ctx context.Context, conn *pgx.Conn, _ *rand.Rand) error {
	var validCount, totalCount int64
	err := conn.QueryRow(ctx, `
		SELECT coalesce(sum(row_count) FILTER (WHERE tariff_version = version), 0)::bigint, coalesce(sum(row_count), 0)::bigint, sum(amount_cents)
		FROM (SELECT region, tariff_version, count(*) AS row_count, sum(amount_cents) AS amount_cents FROM freight.shipment GROUP BY 1, 2) totals
		LEFT JOIN freight.tariff USING (region)`).Scan(&validCount, &totalCount, nil)
	if err == nil && (validCount != w.ShipmentCount || totalCount != w.ShipmentCount) {
		return fmt.Errorf("%w: %d of %d shipments are at their region's tariff version, expected %d", ErrWrongAnswer, validCount, totalCount, w.ShipmentCount)
	}
	return err
}

var invariantSQL = fmt.Sprintf(`
	WITH writer AS (SELECT index::bigint << %[1]d AS first, (index + 1)::bigint << %[1]d AS next FROM generate_series(0, %[2]d) index)
	SELECT (SELECT sum(booking_count)::bigint FROM freight.customer),
		(SELECT coalesce(sum((SELECT max(number) FROM freight.booking WHERE number >= first AND number < next) - first), 0)::bigint FROM writer),
		(SELECT coalesce(sum((SELECT max(number) FROM freight.tracking_event WHERE number >= first AND number < next) - first), 0)::bigint FROM writer),
		(SELECT count(*) FROM unnest($1::bigint[]) sampled WHERE
			(SELECT tariff_version = version FROM freight.shipment JOIN freight.tariff USING (region) WHERE number = sampled))`,
	writerShift, maxWriterCount-1)

// CheckInvariant checks in one snapshot that no booking and no rebill is partly visible. It scans only the customers.
func (w *Workload) CheckInvariant(ctx context.Context, conn *pgx.Conn, random *rand.Rand) error {
	_, err := w.CountBookings(ctx, conn, random)
	return err
}

// CountBookings is CheckInvariant, and also returns the number of visible bookings.
func (w *Workload) CountBookings(ctx context.Context, conn *pgx.Conn, random *rand.Rand) (int64, error) {
	numbers := make([]int64, sampledRowCount)
	for index := range numbers {
		numbers[index] = random.Int64N(w.ShipmentCount)
	}
	var customerTotal, bookingCount, eventCount, validCount int64
	err := conn.QueryRow(ctx, invariantSQL, numbers).Scan(&customerTotal, &bookingCount, &eventCount, &validCount)
	switch {
	case err != nil:
		return 0, err
	case customerTotal != bookingCount || customerTotal != eventCount:
		return 0, fmt.Errorf("%w: the customers count %d bookings, but there are %d bookings and %d events", ErrWrongAnswer, customerTotal, bookingCount, eventCount)
	case validCount != sampledRowCount:
		return 0, fmt.Errorf("%w: %d of %d sampled shipments are at their region's tariff version", ErrWrongAnswer, validCount, sampledRowCount)
	}
	return bookingCount, nil
}
