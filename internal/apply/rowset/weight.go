package rowset

import (
	"sync"
	"sync/atomic"
	"time"

	"slipstream/internal/change"
)

// Weight is the estimated time that the store needs for changes, as a number of ordinary row changes. No change weighs less than 1.
type Weight float64

const (
	// unitDuration is the most that an ordinary change takes, and unitBytes of values take about as long.
	unitDuration = 10 * time.Microsecond
	unitBytes    = 1024
	// These bound the part of a measured duration that does not depend on the rows.
	maxRoundTripOverhead = time.Millisecond
	maxStatementOverhead = 200 * time.Microsecond
	// From minUnmeasuredWeight on, changes that no measurement covers are suspected of taking unmeasuredFactor times as long.
	minUnmeasuredWeight, unmeasuredFactor = 256, 64
	// factorScale is the fixed-point scale of a costEstimate.
	factorScale = 256
	// minRiseDuration exceeds the stalls of a machine without idle processors (journal/decisions/apply/cost-per-batch.md).
	minRiseDuration = 500 * time.Millisecond
	// mergedAway is the costEstimate.latest of a kind of change that has merged into other kinds, so that the store cannot measure it.
	mergedAway = -1
)

// costEstimate is how many times longer than unitDuration one kind of operation takes on one table, as a slow index or
// a cold cache makes it. It falls to each lower measurement. It rises only if at least two consecutive ones
// are higher and span minRiseDuration, and then to their lowest: a stall delays many sessions, and several batches.
type costEstimate struct {
	// latest is zero without a measurement.
	factor, latest atomic.Int64

	mutex sync.Mutex
	// riseStartTime is the start of the first of the consecutive higher measurements, and riseFactor their lowest. That is zero if there is none.
	riseStartTime time.Time
	riseFactor    int64
}

func (c *costEstimate) getFactor() float64 {
	return float64(max(c.factor.Load(), factorScale)) / factorScale
}

// isUnknown reports whether the operation only seems ordinary for lack of a measurement.
func (c *costEstimate) isUnknown() bool { return c.latest.Load() == 0 && c.getFactor() < 2 }

func (c *costEstimate) addMeasurement(factor float64, startTime, endTime time.Time) {
	measured := int64(max(factor, 1) * factorScale)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch previous := c.latest.Swap(measured); {
	case previous <= 0 || measured <= c.factor.Load():
		c.factor.Store(measured)
		c.riseFactor = 0
	case c.riseFactor == 0:
		c.riseStartTime, c.riseFactor = startTime, measured
	case endTime.Sub(c.riseStartTime) < minRiseDuration:
		c.riseFactor = min(c.riseFactor, measured)
	default:
		c.factor.Store(min(c.riseFactor, measured))
		c.riseStartTime, c.riseFactor = startTime, measured
	}
}

// RecordMergedKinds takes encoded changes and the operations that they have merged into. A kind of change
// without an operation no longer counts as unmeasured, which would keep every later batch small.
func (c Catalog) RecordMergedKinds(encoded [][]byte, operations []Operation) {
	isWritten := map[*costEstimate]bool{}
	for index := range operations {
		isWritten[&operations[index].Table.costs[operations[index].Kind]] = true
	}
	for _, changes := range encoded {
		_ = change.VisitChanges(changes, func(merged *change.Change) error { // A Builder has decoded them.
			if table := c[merged.Table]; table != nil {
				if cost := &table.costs[getCostKind(table, merged)]; !isWritten[cost] {
					cost.latest.CompareAndSwap(0, mergedAway)
				}
			}
			return nil
		})
	}
}

// InvalidateMeasurements follows a schema change, which may have added a slow index.
func (c Catalog) InvalidateMeasurements() {
	for _, table := range c {
		for kind := range table.costs {
			if latest := &table.costs[kind].latest; latest.Load() != 0 {
				latest.Store(0)
			}
		}
	}
}

// EstimateWeight returns the weight of rowCount rows with byteCount bytes in all.
func (t *Table) EstimateWeight(kind Kind, rowCount, byteCount int) Weight {
	return Weight(float64(max(rowCount, byteCount/unitBytes)) * t.costs[kind].getFactor())
}

// EstimateWeight returns the weight of the operation's rows.
func (o *Operation) EstimateWeight() Weight {
	return o.Table.EstimateWeight(o.Kind, len(o.Rows), o.CountBytes())
}

// CountBytes returns the size of the rows' values.
func (o *Operation) CountBytes() (byteCount int) {
	for index := range o.Rows {
		byteCount += len(o.Rows[index].Values)
	}
	return byteCount
}

// RecordDuration corrects the tables' estimates by the time that one session has taken for operations. All get
// the same correction. A table that is overestimated beside a slow one then gets a partition, and so a measurement, of its own.
func RecordDuration(operations []Operation, duration time.Duration) {
	var estimated Weight
	factors := make(map[*costEstimate]float64, 8)
	for index := range operations {
		operation := &operations[index]
		cost := &operation.Table.costs[operation.Kind]
		factors[cost], estimated = cost.getFactor(), estimated+operation.EstimateWeight()
	}
	expected := float64(max(estimated, 1)) * float64(unitDuration)
	overhead := maxRoundTripOverhead + time.Duration(len(operations))*maxStatementOverhead
	correction := min(max(expected, float64(duration-overhead)), float64(duration)) / expected
	endTime := time.Now()
	for cost, factor := range factors {
		cost.addMeasurement(factor*correction, endTime.Add(-duration), endTime)
	}
}
