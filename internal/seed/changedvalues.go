package seed

import (
	"context"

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

// searchChangedValues follows the copy of the task's range, and sets valueRefusal if a receive function has changed one of its values.
func searchChangedValues(ctx context.Context, reader *scan.Reader, task rangeTask) error {
	table, reason := task.table, regroupedPathReason
	isFound, err := reader.HasRegroupedPath(ctx, table.Table, task.blocks)
	if err == nil && !isFound && table.mayHaveNaNPoint.Load() {
		reason = nanPointReason
		isFound, err = reader.HasNaNPoint(ctx, table.Table, task.blocks)
	}
	if err == nil && !isFound && table.mayHaveSolid.Load() {
		reason = solidReason
		isFound, err = reader.HasSolid(ctx, table.Table, task.blocks)
	}
	if isFound {
		table.valueRefusal.Store(&reason)
	}
	return err
}
