package workload

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/postgres/pgtest"
)

func createWorkload(t *testing.T, dataset Dataset) (*Workload, *pgtest.Server) {
	t.Helper()
	server := pgtest.Start(t, nil)
	if err := dataset.Create(t.Context(), server.TCPDSN(), 1, false); err != nil {
		t.Fatal(err)
	}
	return New(dataset, 1, 1), server
}

func TestWritersPreserveInvariant(t *testing.T) {
	t.Parallel()
	for name, dataset := range map[string]Dataset{
		"plain":    {ShipmentCount: 20_000, CustomerCount: 1000},
		"variants": {ShipmentCount: 2000, CustomerCount: 1000, UUIDKeys: true, PartitionCount: 3, DocumentBytes: 3000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, server := createWorkload(t, dataset)
			ctx, dsn, conn, random := t.Context(), server.TCPDSN(), server.Open(t), w.NewRandom(1)
			if stored, exists, err := ReadDataset(ctx, dsn); stored != dataset || !exists || err != nil {
				t.Fatalf("ReadDataset = %+v, %t, %v; expected %+v", stored, exists, err, dataset)
			}

			var committed, updatedRows atomic.Int64
			var group errgroup.Group
			group.Go(func() error {
				// The second stream continues the numbers of the first.
				return errors.Join(w.RunBookings(ctx, dsn, Bookings{Rate: 9000, Count: 1001, Committed: &committed}),
					w.RunBookings(ctx, dsn, Bookings{Rate: 2000, Count: 999, Committed: &committed}))
			})
			for index := range 3 {
				group.Go(func() error {
					return w.RunRebill(ctx, dsn, Rebill{Index: index, Count: 3, Savepoint: true, Contention: true, Abort: index == 2, UpdatedRows: &updatedRows})
				})
			}
			finished := make(chan error, 1)
			go func() { finished <- group.Wait() }()
			for len(finished) == 0 {
				for _, query := range []Query{w.CheckInvariant, w.ReadShipment, w.ReadCustomer, w.ReadShipmentRange, w.ReadDashboard} {
					if err := query(ctx, conn, random); err != nil {
						t.Fatal(err)
					}
				}
			}
			if err := <-finished; err != nil {
				t.Fatal(err)
			}

			visibleCount, err := w.CountBookings(ctx, conn, random)
			rowCount := pgtest.QueryValue[int64](t, conn, "SELECT count(*) FROM freight.booking")
			if err != nil || visibleCount != 2000 || rowCount != 2000 || committed.Load() != 2000 {
				t.Errorf("counted %d, stored %d and acknowledged %d bookings (%v), expected 2000", visibleCount, rowCount, committed.Load(), err)
			}
			repricedCount := pgtest.QueryValue[int64](t, conn, "SELECT count(*) FROM freight.shipment WHERE tariff_version = 1")
			if expected := dataset.ShipmentCount * 13 / 20; repricedCount != expected || updatedRows.Load() != dataset.ShipmentCount {
				t.Errorf("%d shipments were updated and %d committed, expected %d and %d", updatedRows.Load(), repricedCount, dataset.ShipmentCount, expected)
			}
		})
	}
}

func TestQueriesRejectPartialTransactions(t *testing.T) {
	t.Parallel()
	w, server := createWorkload(t, Dataset{ShipmentCount: 100, CustomerCount: 1000})
	if err := w.RunBookings(t.Context(), server.TCPDSN(), Bookings{Rate: 1e4, Count: 100, Committed: new(atomic.Int64)}); err != nil {
		t.Fatal(err)
	}
	conn := server.Open(t)
	for damage, queries := range map[string][]Query{
		"DELETE FROM freight.tracking_event WHERE number = (SELECT max(number) FROM freight.booking)": {w.CheckInvariant},
		"UPDATE freight.customer SET booking_count = booking_count + 1, last_booking_number = -1":     {w.CheckInvariant, w.ReadCustomer},
		"UPDATE freight.shipment SET tariff_version = 1 WHERE region < 5":                             {w.CheckInvariant, w.ReadDashboard, w.ReadShipmentRange},
		"UPDATE freight.shipment SET amount_cents = -1":                                               {w.ReadShipment},
		"DELETE FROM freight.shipment":                                                                {w.CheckInvariant, w.ReadDashboard, w.ReadShipmentRange, w.ReadShipment},
	} {
		pgtest.Exec(t, conn, "BEGIN; "+damage)
		for index, query := range queries {
			if err := query(t.Context(), conn, w.NewRandom(1)); !errors.Is(err, ErrWrongAnswer) {
				t.Errorf("after %q query %d returned %v, expected ErrWrongAnswer", damage, index, err)
			}
		}
		pgtest.Exec(t, conn, "ROLLBACK")
	}
}

func TestLockedCustomersBlockOnlyTheirOwnBookings(t *testing.T) {
	t.Parallel()
	w, server := createWorkload(t, Dataset{ShipmentCount: 100, CustomerCount: 1000})
	locker, observer := server.Open(t), server.Open(t)
	pgtest.Exec(t, locker, "BEGIN")
	pgtest.Exec(t, locker, "UPDATE freight.customer SET name = '' WHERE id = ANY($1)", w.contendedCustomers)

	var committed atomic.Int64
	ctx, cancel := context.WithCancel(t.Context())
	finished := make(chan error, 1)
	go func() { finished <- w.RunBookings(ctx, server.TCPDSN(), Bookings{Rate: 2000, Committed: &committed}) }()
	pgtest.WaitUntil(t, "a booking waits for the lock", func() bool {
		return pgtest.QueryValue[bool](t, observer, "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted)")
	})
	expectedCount := committed.Load() + 1000
	pgtest.WaitUntil(t, "other bookings commit", func() bool { return committed.Load() >= expectedCount })
	cancel()
	pgtest.Exec(t, locker, "COMMIT")
	if err := <-finished; err != nil {
		t.Fatal(err)
	}
	if rowCount := pgtest.QueryValue[int64](t, observer, "SELECT count(*) FROM freight.booking"); rowCount != committed.Load() {
		t.Errorf("%d bookings are stored, but %d were acknowledged", rowCount, committed.Load())
	}
}

func TestCustomersFollowZipfDistribution(t *testing.T) {
	t.Parallel()
	dataset := Dataset{CustomerCount: 100_000}
	w, drawCounts := New(dataset, 1, 1), map[int32]float64{}
	random := w.NewRandom(1)
	for range 200_000 {
		drawCounts[w.drawCustomer(random)]++
	}
	for _, rank := range []int{0, 1, 9} {
		if expected := 200_000 / 12.09 / float64(rank+1); math.Abs(drawCounts[w.customerIDs[rank]]/expected-1) > 0.1 {
			t.Errorf("rank %d was drawn %.0f times, expected about %.0f", rank, drawCounts[w.customerIDs[rank]], expected)
		}
	}
	if slices.ContainsFunc(w.contendedCustomers, func(id int32) bool { return drawCounts[id] > 0 }) {
		t.Error("drawCustomer returned a contended customer")
	}
	if slices.Equal(w.customerIDs[:10], New(dataset, 1, 2).customerIDs[:10]) {
		t.Error("two seeds gave the same popular customers")
	}
}
