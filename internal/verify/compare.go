package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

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
	readers [2][]*scan.Reader
	store   *scan.Snapshot
	types   containerTypes
}

// comparison is one table on both sides, with the changes that the primary's side lacks.
type comparison struct {
	*comparer
	tables  [2]*scan.Table
	changes []change.Change
}

func newComparer(ctx context.Context, primary, store *scan.Snapshot) (_ *comparer, err error) {
	c := &comparer{store: store}
	if err := store.QueryCatalog(ctx, func(conn *pgx.Conn) error {
		c.types, err = loadContainerTypes(ctx, conn)
		return err
	}); err != nil {
		return nil, err
	}
	for side, snapshot := range []*scan.Snapshot{primarySide: primary, replicaSide: store} {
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

func (c *comparer) compareTable(ctx context.Context, table tablestate.Table, changes []change.Change) (TableResult, error) {
	switch table.State {
	case tablestate.Unreplicated:
		return TableResult{Outcome: OutcomeNotReplicated, Reason: table.Reason}, nil
	case tablestate.Copying:
		return TableResult{Outcome: OutcomeUnverified, Reason: "it is being copied: " + table.Reason}, nil
	}
	result, err := (&comparison{comparer: c, changes: changes}).run(ctx, table)
	switch {
	case errors.Is(err, scan.ErrTableChanged):
		return TableResult{Outcome: OutcomeUnverified, Reason: scan.ErrTableChanged.Error()}, nil
	case errors.Is(err, scan.ErrTableUnreadable):
		return TableResult{Outcome: OutcomeUnverified, Reason: err.Error()}, nil
	case errors.Is(err, pgx.ErrNoRows):
		return TableResult{Outcome: OutcomeDifferent, Reason: "the primary has no table of this name"}, nil
	}
	return result, err
}

func (c *comparison) run(ctx context.Context, table tablestate.Table) (result TableResult, err error) {
	for side := range c.tables {
		if c.tables[side], err = c.readers[side][0].Describe(ctx, table, scan.DefaultRangeBytes); err != nil {
			return result, err
		}
		if len(c.tables[side].ColumnTypes) != len(table.Columns) || !slices.Equal(c.tables[side].GeneratedColumns, c.tables[primarySide].GeneratedColumns) {
			return TableResult{Outcome: OutcomeDifferent, Reason: "the columns differ"}, nil
		}
	}
	if len(c.tables[replicaSide].GeneratedColumns) > 0 {
		if err := c.removeGeneratedValues(ctx, table); err != nil {
			return result, err
		}
	}
	heapBytes := max(c.tables[primarySide].Statistics.HeapBytes, c.tables[replicaSide].Statistics.HeapBytes)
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
		result.Outcome = OutcomeDifferent
		err = c.listDifferences(ctx, len(buckets), differing, &result)
	}
	return result, err
}

// removeGeneratedValues gives the changes the layout of the table.
func (c *comparison) removeGeneratedValues(ctx context.Context, table tablestate.Table) error {
	return c.store.QueryCatalog(ctx, func(conn *pgx.Conn) error {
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
		return c.scanSide(ctx, replicaSide, func(row *row) { visitScanned(replicaSide, row) })
	})
	group.Go(func() error {
		return c.scanSide(ctx, primarySide, func(row *row) {
			if isChanged[row.keyHash] {
				mutex.Lock()
				found[row.keyHash] = slices.Clone(row.columnHashes)
				mutex.Unlock()
			}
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
// hashes of the rows that they find, by key hash. An entry is never deleted, because a keyless
// table can have several copies of a row.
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
			if previousHashes, exists = rows[removed.keyHash]; !exists {
				return fmt.Errorf("the log changes a row of table %s that the primary's snapshot lacks", c.tables[replicaSide].QualifiedName())
			}
			copy(removed.columnHashes, previousHashes)
			hasher.hashColumns(removed)
			visit(primarySide, removed, -1)
		}
		if rowChange.Op != change.OpDelete {
			added, err := hasher.hashTuple(rowChange.New, previousHashes)
			if err != nil {
				return err
			}
			rows[added.keyHash] = slices.Clone(added.columnHashes)
			visit(primarySide, added, 1)
		}
	}
	return nil
}

func (c *comparison) scanSide(ctx context.Context, side side, visit func(*row)) error {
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
			for index := nextIndex.Add(1) - 1; index < int64(len(table.Ranges)); index = nextIndex.Add(1) - 1 {
				if err := reader.CopyRange(ctx, table, table.Ranges[index], strings.Join(expressions, ", "), true, &copyParser{hasher: hasher, visit: visit}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}
