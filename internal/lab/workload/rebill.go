package workload

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
)

// A shipment's amount is its weight times (baseCentsPerKilogram + its tariff version).
const baseCentsPerKilogram = 100

// Rebill describes one transaction that moves its regions' shipments to the next tariff version.
type Rebill struct {
	// The rebill covers part Index of Count nearly equal parts. Rebills of different parts share no row.
	Index, Count int
	// Savepoint adds, halfway, a savepoint that writes invalid values to half a region and is rolled back.
	Savepoint bool
	// Contention also writes customers: the contended ones halfway and inside the savepoint, and the most popular ones just before the end.
	Contention bool
	// Mixed adds schema changes at the start and at the end, and writes a tenth of the shipments again without changing them.
	Mixed bool
	// Abort rolls the whole transaction back.
	Abort bool
	// UpdatedRows is increased after each region.
	UpdatedRows *atomic.Int64
}

// RunRebill runs one rebill to its commit or rollback.
func (w *Workload) RunRebill(ctx context.Context, dsn string, rebill Rebill) error {
	if rebill.Index < 0 || rebill.Index >= rebill.Count || rebill.Count > RegionCount {
		return fmt.Errorf("invalid rebill part %d of %d: at most %d rebills can run at once", rebill.Index, rebill.Count, RegionCount)
	}
	conn, err := Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if err := w.runRebillStatements(ctx, conn, rebill); err != nil {
		return fmt.Errorf("rebill %d of %d: %w", rebill.Index+1, rebill.Count, err)
	}
	return nil
}

func (w *Workload) runRebillStatements(ctx context.Context, conn *pgx.Conn, rebill Rebill) (err error) {
	// execute does nothing after the first error.
	execute := func(sql string, arguments ...any) int64 {
		if err != nil {
			return 0
		}
		tag, execErr := conn.Exec(ctx, sql, arguments...)
		err = execErr
		return tag.RowsAffected()
	}
	creditCustomers := func(ids []int32) {
		if rebill.Contention {
			first, end := rebill.getPart(len(ids))
			execute("UPDATE freight.customer SET balance_cents = balance_cents - 100 WHERE id = ANY($1)", ids[first:end])
		}
	}

	firstRegion, endRegion := rebill.getPart(RegionCount)
	execute("BEGIN; SET LOCAL enable_seqscan = off; SET LOCAL jit = off")
	if rebill.Mixed {
		execute(fmt.Sprintf("CREATE TABLE freight.staging_%d (LIKE freight.tariff INCLUDING ALL); INSERT INTO freight.staging_%[1]d TABLE freight.tariff", rebill.Index))
	}
	for region := firstRegion; region < endRegion; region++ {
		first, end := w.getRegionRange(region)
		if region == (firstRegion+endRegion)/2 {
			if rebill.Savepoint {
				execute("SAVEPOINT invalid_tariff")
				creditCustomers(w.contendedCustomers)
				execute("UPDATE freight.shipment SET tariff_version = -1, amount_cents = -1 WHERE number >= $1 AND number < $2", first, (first+end)/2)
				execute("ROLLBACK TO invalid_tariff; RELEASE invalid_tariff")
			}
			creditCustomers(w.contendedCustomers)
		}
		rebill.UpdatedRows.Add(execute(`UPDATE freight.shipment SET tariff_version = tariff_version + 1, amount_cents = amount_cents + weight_kg
			WHERE number >= $1 AND number < $2`, first, end))
	}
	if rebill.Mixed {
		first, _ := w.getRegionRange(firstRegion)
		_, end := w.getRegionRange(endRegion - 1)
		execute("UPDATE freight.shipment SET amount_cents = amount_cents WHERE number >= $1 AND number < $2 AND number % 10 = 0", first, end)
		execute(fmt.Sprintf("DROP TABLE freight.staging_%d", rebill.Index))
	}
	execute("UPDATE freight.tariff SET version = version + 1 WHERE region >= $1 AND region < $2", firstRegion, endRegion)
	creditCustomers(w.customerIDs[:hotCustomerCount])
	if rebill.Abort {
		execute("ROLLBACK")
	} else {
		execute("COMMIT")
	}
	return err
}

// getPart returns the rebill's range of the indexes below length.
func (r Rebill) getPart(length int) (first, end int) {
	return length * r.Index / r.Count, length * (r.Index + 1) / r.Count
}
