package seed

import (
	"context"

	"slipstream/internal/postgis"
	"slipstream/internal/seed/scan"
)

const nanPointReason = "it has a point with NaN coordinates, which PostGIS sends as POINT EMPTY; store NULL or POINT EMPTY, and then run slipstream resync"

// pointDetector receives the rows of a COPY, one for each call, and sets mayHaveNaNPoint.
type pointDetector struct {
	table    *tableLoad
	isBinary bool
}

func (d pointDetector) Write(row []byte) (int, error) {
	if !d.table.mayHaveNaNPoint.Load() && (!d.isBinary || postgis.HasAmbiguousPoint(row)) {
		d.table.mayHaveNaNPoint.Store(true)
	}
	return len(row), nil
}

// searchNaNPoints follows the copy of the task's range, and sets hasNaNPoint.
func searchNaNPoints(ctx context.Context, reader *scan.Reader, task rangeTask) error {
	if !task.table.mayHaveNaNPoint.Load() {
		return nil
	}
	isFound, err := reader.HasNaNPoint(ctx, task.table.Table, task.blocks)
	if isFound {
		task.table.hasNaNPoint.Store(true)
	}
	return err
}
