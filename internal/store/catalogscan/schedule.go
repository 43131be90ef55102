// Package catalogscan paces the periodic tasks that visit every relation of the store.
package catalogscan

import (
	"context"

	"github.com/jackc/pgx/v5"
)

const (
	// scannedBytesPerPeriod is the size of pg_class with about 8,000 relations.
	scannedBytesPerPeriod = 2 << 20
	maxSkippedPeriods     = 9
)

// Schedule belongs to one task. In a large
// schema it skips periods, so that the task's share of the CPU time stays the same.
type Schedule struct{ remainingSkips int }

// RunIfDue is called once in each period.
func (s *Schedule) RunIfDue(ctx context.Context, store *pgx.Conn, scan func() error) error {
	if s.remainingSkips > 0 {
		s.remainingSkips--
		return nil
	}
	var size int
	err := store.QueryRow(ctx, "SELECT pg_relation_size('pg_class')").Scan(&size)
	if err != nil {
		return err
	}
	s.remainingSkips = min(size/scannedBytesPerPeriod, maxSkippedPeriods)
	return scan()
}
