package seed

import (
	"cmp"
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgis"
	"slipstream/internal/seed/scan"
)

const nanPointReason = "it has a point with NaN coordinates, which PostGIS sends as POINT EMPTY; store NULL or POINT EMPTY, and then run slipstream resync"

const solidReason = "it has a solid, which PostGIS sends as its surface; store that surface, and then run slipstream resync"

const regroupedPathReason = "it has a jsonpath with a step after a parenthesized operator, whose parentheses PostgreSQL does not send; " +
	"store such a path as text"

// shapeDetector receives the rows of a COPY, one for each call, and sets mayHaveNaNPoint and mayHaveSolid.
type shapeDetector struct {
	table    *tableLoad
	isBinary bool
}

func (d shapeDetector) Write(row []byte) (int, error) {
	if !d.table.mayHaveNaNPoint.Load() && (!d.isBinary || postgis.HasAmbiguousPoint(row)) {
		d.table.mayHaveNaNPoint.Store(true)
	}
	if !d.table.mayHaveSolid.Load() && (!d.isBinary || postgis.HasPossibleSolid(row)) {
		d.table.mayHaveSolid.Store(true)
	}
	return len(row), nil
}

// inexactRangeError means that a range has a value which only the columns of exact transfer.
type inexactRangeError struct{ exact *scan.Table }

func (inexactRangeError) Error() string { return "a receive function has changed one of the values" }

// getScannedTable returns the description with which the range is read.
func (t rangeTask) getScannedTable() *scan.Table { return cmp.Or(t.exact, t.table.Table) }

// searchChangedValues follows the copy of the task's range. If a receive function has changed one of its values,
// it returns an inexactRangeError, or else sets valueRefusal.
func searchChangedValues(ctx context.Context, reader *scan.Reader, task rangeTask) error {
	table, scanned, reason := task.table, task.getScannedTable(), regroupedPathReason
	isFound, err := reader.HasRegroupedPath(ctx, scanned, task.blocks)
	if err == nil && !isFound && table.mayHaveNaNPoint.Load() {
		reason = nanPointReason
		isFound, err = reader.HasNaNPoint(ctx, scanned, task.blocks)
	}
	if err == nil && !isFound && table.mayHaveSolid.Load() {
		reason = solidReason
		isFound, err = reader.HasSolid(ctx, scanned, task.blocks)
	}
	if !isFound {
		return err
	}
	if exact, err := reader.DescribeExactly(ctx, scanned); err != nil {
		return err
	} else if exact != nil {
		return inexactRangeError{exact}
	}
	table.valueRefusal.Store(&reason)
	return nil
}

// copyRangeExactly follows err. If that is an inexactRangeError, whose rows were rolled back, it copies the range again.
func (l *loader) copyRangeExactly(ctx context.Context, reader *scan.Reader, store *pgx.Conn, task rangeTask, err error) error {
	inexact, isInexact := errors.AsType[inexactRangeError](err)
	if !isInexact {
		return err
	}
	task.exact = inexact.exact
	return l.writeRange(ctx, reader, store, task, func(target copyTarget) (uint64, error) {
		return 0, l.copyRangeByColumn(ctx, reader, target, task, true)
	})
}
