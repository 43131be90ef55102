package seed

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgis"
	"slipstream/internal/seed/scan"
	"slipstream/internal/store/typemod"
)

const nanPointReason = "it has a point with NaN coordinates, which PostGIS sends as POINT EMPTY; store NULL or POINT EMPTY, and then run slipstream resync"

const solidReason = "it has a solid, which PostGIS sends as its surface; store that surface, and then run slipstream resync"

const regroupedPathReason = "it has a jsonpath with a step after a parenthesized operator, whose parentheses PostgreSQL does not send; " +
	"store such a path as text"

const emptyDimensionReason = "it has " + string(typemod.LossOfDimensions) + ", which PostgreSQL receives as '{}'; store '{}', and then run slipstream resync"

const unknownSRIDReason = "it has " + string(typemod.LossOfUnknownSRID) + ", which PostGIS receives with SRID 4326; set an SRID, and then run slipstream resync"

// lossDetector receives the rows of a binary COPY, one for each call, and sets mayHaveLossyValue.
type lossDetector struct {
	table *tableLoad
	// modifiers are those with a typemod.Loss, and columnIndexes has the field of each.
	modifiers     []typemod.Modifier
	columnIndexes []int
	splitter      fieldSplitter
}

func (t copyTarget) newLossDetector(ctx context.Context, table *tableLoad, isBinary bool) (*lossDetector, error) {
	detector := &lossDetector{table: table}
	if !table.HasLossyType {
		return detector, nil
	} else if !isBinary {
		table.mayHaveLossyValue.Store(true)
		return detector, nil
	}
	modifiers, err := typemod.List(ctx, t.conn, []uint32{t.StoreOID})
	for _, modifier := range modifiers[t.StoreOID] {
		if index := slices.Index(t.Columns, modifier.Column); index >= 0 && modifier.Loss != "" {
			detector.modifiers, detector.columnIndexes = append(detector.modifiers, modifier), append(detector.columnIndexes, index)
		}
	}
	return detector, err
}

func (d *lossDetector) Write(row []byte) (int, error) {
	if len(d.modifiers) == 0 || d.table.mayHaveLossyValue.Load() {
		return len(row), nil
	}
	values := d.splitter.splitRow(row, slices.Max(d.columnIndexes)+1)
	for index, columnIndex := range d.columnIndexes {
		if columnIndex < len(values) && d.modifiers[index].Converts(values[columnIndex]) {
			d.table.mayHaveLossyValue.Store(true)
		}
	}
	return len(row), nil
}

// shapeDetector receives the rows of a COPY, one for each call, and sets mayHaveNaNPoint and mayHaveSolid.
type shapeDetector struct {
	table    *tableLoad
	isBinary bool
}

func (d shapeDetector) Write(row []byte) (int, error) {
	if !d.table.mayHaveNaNPoint.Load() && (!d.isBinary || postgis.HasAmbiguousPoint(row)) {
		d.table.mayHaveNaNPoint.Store(true)
	}
	if !d.table.mayHaveSolid.Load() && (!d.isBinary || postgis.HasPossibleSolid(row) || postgis.HasPossibleFace(row)) {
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
	table, scanned := task.table, task.getScannedTable()
	// The values that are sent like others come first, because a range with one of them cannot have its keys read as stored bytes.
	for _, check := range []struct {
		isNeeded, isSentDistinctly bool
		hasValue                   func(context.Context, *scan.Table, scan.BlockRange) (bool, error)
		reason                     string
	}{
		{true, false, reader.HasRegroupedPath, regroupedPathReason},
		{table.mayHaveNaNPoint.Load(), false, reader.HasNaNPoint, nanPointReason},
		{table.mayHaveSolid.Load(), false, reader.HasSolid, solidReason},
		{table.mayHaveLossyValue.Load(), true, reader.HasEmptyDimension, emptyDimensionReason},
		{table.mayHaveLossyValue.Load(), true, reader.HasUnknownSRID, unknownSRIDReason},
	} {
		if !check.isNeeded {
			continue
		}
		if isFound, err := check.hasValue(ctx, scanned, task.blocks); err != nil {
			return err
		} else if !isFound {
			continue
		}
		if task.exact == nil {
			if exact, err := reader.DescribeExactly(ctx, scanned, check.isSentDistinctly); err != nil {
				return err
			} else if exact != nil {
				return inexactRangeError{exact}
			}
		}
		table.valueRefusal.Store(&check.reason)
		break
	}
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
