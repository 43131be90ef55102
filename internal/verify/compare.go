package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/change"
	"slipstream/internal/scheduling"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/seed/scan"
)

const (
	maxReadersPerSide = 2
	// A table gets one bucket for each bucketBytes of its heap, up to maxBucketCount.
	bucketBytes    = 4096
	maxBucketCount = 1 << 20
)

var errOtherColumns = errors.New("the columns differ")

// side is the primary's or the replica's part in a comparison.
type side int

const (
	primarySide side = iota
	replicaSide
)

// visitFunc receives rows from several goroutines. count is -1 for a row that the window removes.
type visitFunc func(side side, row *row, count int64)

// comparer compares tables of two snapshots.
type comparer struct {
	readers   [2][]*scan.Reader
	snapshots [2]*scan.Snapshot
	types     containerTypes
	// rangeBytes is Config.RangeBytes. No further part of a table begins after deadline.
	rangeBytes int64
	deadline   time.Time
}

// tableProgress is the comparison of a table's keys through end. Its Outcome is empty while further keys remain.
type tableProgress struct {
	TableResult
	order       keyOrder
	end         keyBound
	isDifferent bool
}

// comparison is one table on both sides, with the changes that the primary's side lacks.
type comparison struct {
	*comparer
	tables  [2]*scan.Table
	changes []change.Change
	// part has the keys that are being compared, and ranges cover it on each side.
	part   keyRange
	ranges [2][]scan.BlockRange
}

func newComparer(ctx context.Context, config Config, primary, store *scan.Snapshot) (_ *comparer, err error) {
	c := &comparer{snapshots: [2]*scan.Snapshot{primarySide: primary, replicaSide: store},
		rangeBytes: cmp.Or(config.RangeBytes, scan.DefaultRangeBytes), deadline: time.Now().Add(cmp.Or(config.MaxSnapshotAge, time.Minute))}
	if err := store.QueryCatalog(ctx, func(conn *pgx.Conn) error {
		c.types, err = loadContainerTypes(ctx, conn)
		return err
	}); err != nil {
		return nil, err
	}
	for side, snapshot := range c.snapshots {
		for range min(maxReadersPerSide, max(1, scheduling.GetCount()/4)) {
			reader, err := snapshot.OpenReader(ctx)
			if err != nil {
				c.close()
				return nil, err
			}
			c.readers[side] = append(c.readers[side], reader)
		}
	}
	return c, nil
}

func (c *comparer) close() {
	for _, reader := range slices.Concat(c.readers[:]...) {
		reader.Close()
	}
}

// compareTable continues earlier, which it leaves unchanged.
func (c *comparer) compareTable(ctx context.Context, table tablestate.Table, changes []change.Change, earlier tableProgress) (tableProgress, error) {
	endWith := func(outcome Outcome, reason string) (tableProgress, error) {
		return tableProgress{TableResult: TableResult{Outcome: outcome, Reason: reason}}, nil
	}
	switch table.State {
	case tablestate.Unreplicated:
		return endWith(OutcomeNotReplicated, table.Reason)
	case tablestate.Copying:
		return endWith(OutcomeUnverified, "it is being copied: "+table.Reason)
	}
	progress, err := (&comparison{comparer: c, changes: changes}).run(ctx, table, earlier)
	switch {
	case errors.Is(err, scan.ErrTableChanged):
		return endWith(OutcomeUnverified, scan.ErrTableChanged.Error())
	case errors.Is(err, scan.ErrTableUnreadable), errors.Is(err, errWindowUnusable):
		return endWith(OutcomeUnverified, err.Error())
	case errors.Is(err, errOtherColumns):
		return endWith(OutcomeDifferent, err.Error())
	case errors.Is(err, pgx.ErrNoRows):
		return endWith(OutcomeDifferent, "the primary has no table of this name")
	}
	return progress, err
}

func (c *comparison) run(ctx context.Context, table tablestate.Table, progress tableProgress) (_ tableProgress, err error) {
	for side := range c.tables {
		if c.tables[side], err = c.readers[side][0].Describe(ctx, table, c.rangeBytes); err != nil {
			return progress, err
		}
		if len(c.tables[side].ColumnTypes) != len(table.Columns) || !slices.Equal(c.tables[side].GeneratedColumns, c.tables[primarySide].GeneratedColumns) {
			return progress, errOtherColumns
		}
		c.ranges[side] = c.tables[side].Ranges
	}
	if len(c.tables[replicaSide].GeneratedColumns) > 0 {
		if err := c.removeGeneratedValues(ctx, table); err != nil {
			return progress, err
		}
	}
	var order keyOrder
	if len(c.ranges[primarySide]) > maxWholeRangeCount {
		if order, err = c.findKeyOrder(ctx); err != nil {
			return progress, err
		}
	}
	if !slices.Equal(order, progress.order) {
		progress = tableProgress{order: order}
	}
	for {
		heapBytes := max(c.tables[primarySide].Statistics.HeapBytes, c.tables[replicaSide].Statistics.HeapBytes)
		if order != nil {
			if c.part, c.ranges[primarySide], err = c.choosePart(ctx, order, progress.end); err != nil {
				return progress, err
			}
			c.ranges[replicaSide], heapBytes = c.ranges[primarySide], rangesPerPart*c.rangeBytes
		}
		result, err := c.comparePart(ctx, heapBytes, len(progress.Differences) < maxDifferences)
		if err != nil {
			return progress, err
		}
		if progress.addPart(result, c.part.upper); progress.Outcome != "" || time.Now().After(c.deadline) {
			return progress, nil
		}
	}
}

// addPart takes the result for the keys through end.
func (p *tableProgress) addPart(part TableResult, end keyBound) {
	p.end, p.isDifferent = end, p.isDifferent || part.Outcome == OutcomeDifferent
	p.PrimaryRows, p.ReplicaRows = p.PrimaryRows+part.PrimaryRows, p.ReplicaRows+part.ReplicaRows
	differences := slices.SortedFunc(slices.Values(slices.Concat(p.Differences, part.Differences)), func(a, b Difference) int {
		return cmp.Or(cmp.Compare(len(a.Key), len(b.Key)), cmp.Compare(a.Key, b.Key))
	})
	p.Differences = differences[:min(len(differences), maxDifferences)]
	p.HasMoreDifferences = p.HasMoreDifferences || part.HasMoreDifferences || len(differences) > maxDifferences
	switch {
	case end.values != nil:
	case p.isDifferent:
		p.Outcome = OutcomeDifferent
	default:
		p.Outcome = OutcomeEqual
	}
}

// comparePart compares the rows of c.part, which have about heapBytes. With namesKeys it reads them again if they differ.
func (c *comparison) comparePart(ctx context.Context, heapBytes int64, namesKeys bool) (result TableResult, err error) {
	// The primary's rows add to a bucket and the replica's subtract, so equal rows leave zero.
	buckets := make([]atomic.Uint64, min(maxBucketCount, heapBytes/bucketBytes+1))
	var rowCounts [2]atomic.Int64
	if err := c.visitRows(ctx, func(side side, row *row, count int64) {
		rowCounts[side].Add(count)
		buckets[row.keyHash%uint64(len(buckets))].Add(getSignedHash(side, row, count))
	}); err != nil {
		return result, err
	}
	result = TableResult{Outcome: OutcomeEqual, PrimaryRows: rowCounts[primarySide].Load(), ReplicaRows: rowCounts[replicaSide].Load()}
	var differing []int
	for index := range buckets {
		if buckets[index].Load() != 0 {
			differing = append(differing, index)
		}
	}
	if len(differing) > 0 {
		if result.Outcome, result.HasMoreDifferences = OutcomeDifferent, true; namesKeys {
			err = c.listDifferences(ctx, len(buckets), differing, &result)
		}
	}
	return result, err
}

// removeGeneratedValues gives the changes the layout of the table.
func (c *comparison) removeGeneratedValues(ctx context.Context, table tablestate.Table) error {
	return c.snapshots[replicaSide].QueryCatalog(ctx, func(conn *pgx.Conn) error {
		projection, err := tablestate.LoadProjection(ctx, conn, table)
		for index := range c.changes {
			c.changes[index] = *projection.Apply(&c.changes[index])
		}
		return err
	})
}

func getSignedHash(side side, row *row, count int64) uint64 {
	if side == replicaSide {
		count = -count
	}
	return row.hash * uint64(count)
}

func (c *comparison) newHasher() *rowHasher { return newRowHasher(c.tables[replicaSide], c.types) }

// visitRows visits the rows of both sides as they are at the replica's position.
func (c *comparison) visitRows(ctx context.Context, visit visitFunc) error {
	isChanged, err := c.listChangedKeys()
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	found := map[uint64][]byte{}
	keepIfChanged := func(row *row) {
		if isChanged[row.keyHash] {
			mutex.Lock()
			defer mutex.Unlock()
			found[row.keyHash] = slices.Clone(row.columnHashes)
		}
	}
	originRanges, err := c.listOriginRanges(ctx)
	if err != nil {
		return err
	} else if err := c.scanSide(ctx, primarySide, originRanges, keepIfChanged); err != nil {
		return err
	}
	// The log has no generated values, so those of the rows that it changes are not compared.
	visitScanned := func(side side, row *row) {
		if !isChanged[row.keyHash] {
			row.hash ^= row.generatedHash
		}
		visit(side, row, 1)
	}
	// An error on one side does not cancel the other: that would close readers that later tables need.
	var group errgroup.Group
	group.Go(func() error {
		return c.scanSide(ctx, replicaSide, c.ranges[replicaSide], func(row *row) { visitScanned(replicaSide, row) })
	})
	group.Go(func() error {
		return c.scanSide(ctx, primarySide, c.ranges[primarySide], func(row *row) {
			keepIfChanged(row)
			visitScanned(primarySide, row)
		})
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return c.replayChanges(found, visit)
}

// getIdentity returns the tuple that holds the key of the row that an update or a delete finds.
func getIdentity(c change.Change) change.Tuple {
	if len(c.Old) > 0 {
		return c.Old
	}
	return c.New
}

func (c *comparison) listChangedKeys() (map[uint64]bool, error) {
	keys, hasher := map[uint64]bool{}, c.newHasher()
	for _, rowChange := range c.changes {
		if rowChange.Op == change.OpTruncate || rowChange.Layout != c.tables[replicaSide].Layout {
			return nil, scan.ErrTableChanged
		}
		// An unchanged value of the new key keeps its hash from the old one.
		for _, tuple := range []change.Tuple{rowChange.Old, rowChange.New} {
			if len(tuple) == 0 && len(hasher.table.Columns) > 0 {
				continue
			}
			row, err := hasher.hashTuple(tuple, nil)
			if err != nil {
				return nil, err
			}
			keys[row.keyHash] = true
		}
	}
	return keys, nil
}

// replayChanges visits the primary's rows that the changes remove and add. rows holds the column
// hashes of the rows that they find, by key hash: all within c.part, and those of listOriginRanges. A delete
// keeps its entry, because a keyless table can have several copies of a row.
func (c *comparison) replayChanges(rows map[uint64][]byte, visit visitFunc) error {
	hasher := c.newHasher()
	for _, rowChange := range c.changes {
		var previousHashes []byte
		if rowChange.Op != change.OpInsert {
			removed, err := hasher.hashTuple(getIdentity(rowChange), nil)
			if err != nil {
				return err
			}
			var exists bool
			if previousHashes, exists = rows[removed.keyHash]; c.part.containsRow(removed.values) {
				if !exists {
					return fmt.Errorf("the log changes a row of table %s that the primary's snapshot lacks", c.tables[replicaSide].QualifiedName())
				}
				copy(removed.columnHashes, previousHashes)
				hasher.hashColumns(removed)
				visit(primarySide, removed, -1)
			}
		}
		if rowChange.Op != change.OpDelete {
			added, err := hasher.hashTuple(rowChange.New, previousHashes)
			if err != nil {
				return err
			}
			isCompared := c.part.containsRow(added.values)
			if previousHashes == nil && slices.ContainsFunc(added.values, change.Value.IsUnchanged) {
				if isCompared {
					return fmt.Errorf("the log moves a row of table %s that the primary's snapshot lacks", c.tables[replicaSide].QualifiedName())
				}
				delete(rows, added.keyHash)
				continue
			}
			if rows[added.keyHash] = slices.Clone(added.columnHashes); isCompared {
				visit(primarySide, added, 1)
			}
		}
	}
	return nil
}

func (c *comparison) scanSide(ctx context.Context, side side, ranges []scan.BlockRange, visit func(*row)) error {
	table := c.tables[side]
	expressions := make([]string, len(table.Columns))
	for index := range expressions {
		if expressions[index] = table.FormatValue(index); !table.HasBinaryFormat[index] && !table.IsStored(index) {
			// A cast to text can call a function of the type's owner.
			expressions[index] = fmt.Sprintf("CASE num_nulls(%[1]s) WHEN 0 THEN concat(%[1]s) END AS %[1]s", expressions[index])
		}
	}
	if len(table.GeneratedColumns) > 0 {
		expressions = append(expressions, scan.FormatRowHash(table.GeneratedColumns)+" AS ctid") // No column can have that name.
	}
	var nextIndex atomic.Int64
	var group errgroup.Group
	for _, reader := range c.readers[side] {
		group.Go(func() error {
			hasher := c.newHasher()
			for index := nextIndex.Add(1) - 1; index < int64(len(ranges)); index = nextIndex.Add(1) - 1 {
				if err := reader.CopyRange(ctx, table, ranges[index], strings.Join(expressions, ", "), true, &copyParser{hasher: hasher, visit: visit}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}
