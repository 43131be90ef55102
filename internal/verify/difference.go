package verify

import (
	"context"
	"fmt"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/change"
)

const (
	maxDifferences = 100
	// maxInspectedRows bounds the rows in the buckets that are read again, unless one bucket has more.
	maxInspectedRows = 50_000
	// maxKeyValueBytes is the size from which a key's value is not shown.
	maxKeyValueBytes = 256
)

// keyEntry sums the rows that have one key.
type keyEntry struct {
	counts [2]int64
	sum    uint64
	// key has an unchanged marker in place of a value that is not shown.
	key change.Tuple
}

// listDifferences reads the part again, and names the keys in some of the differing buckets.
func (c *comparison) listDifferences(ctx context.Context, bucketCount int, differing []int, result *TableResult) error {
	rowsPerBucket := int(max(result.PrimaryRows, result.ReplicaRows))/bucketCount + 1
	inspectedCount := min(len(differing), maxDifferences, max(1, maxInspectedRows/rowsPerBucket))
	isInspected := make([]bool, bucketCount)
	for _, index := range differing[:inspectedCount] {
		isInspected[index] = true
	}
	keyIndexes := c.newHasher().keyIndexes
	var mutex sync.Mutex
	entries := map[uint64]*keyEntry{}
	if err := c.visitRows(ctx, func(side side, row *row, count int64) {
		if !isInspected[row.keyHash%uint64(bucketCount)] {
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		entry := entries[row.keyHash]
		if entry == nil {
			entry = &keyEntry{key: extractKey(row, keyIndexes)}
			entries[row.keyHash] = entry
		}
		entry.counts[side] += count
		entry.sum += getSignedHash(side, row, count)
	}); err != nil {
		return err
	}

	result.HasMoreDifferences = inspectedCount < len(differing)
	return c.snapshots[replicaSide].QueryCatalog(ctx, func(conn *pgx.Conn) error { return c.addDifferences(ctx, conn, entries, keyIndexes, result) })
}

func (c *comparison) addDifferences(ctx context.Context, store *pgx.Conn, entries map[uint64]*keyEntry, keyIndexes []int, result *TableResult) error {
	for _, entry := range entries {
		if entry.sum == 0 {
			continue
		}
		if len(result.Differences) == maxDifferences {
			result.HasMoreDifferences = true
			break
		}
		key, err := c.formatKey(ctx, store, entry.key, keyIndexes)
		if err != nil {
			return fmt.Errorf("format a key of table %s: %w", c.tables[replicaSide].QualifiedName(), err)
		}
		result.Differences = append(result.Differences, Difference{Key: key, Kind: entry.getKind()})
	}
	return nil
}

func extractKey(row *row, keyIndexes []int) (key change.Tuple) {
	for _, index := range keyIndexes {
		if value := row.values[index]; len(value) < maxKeyValueBytes {
			key = append(key, value...)
		} else {
			key = key.AppendUnchanged()
		}
	}
	return key
}

func (e *keyEntry) getKind() DifferenceKind {
	switch {
	case e.counts[primarySide] > e.counts[replicaSide]:
		return RowMissing
	case e.counts[primarySide] < e.counts[replicaSide]:
		return RowExtra
	}
	return RowChanged
}

// formatKey has the store convert a key's binary values to text.
func (c *comparison) formatKey(ctx context.Context, store *pgx.Conn, key change.Tuple, keyIndexes []int) (string, error) {
	values, err := key.Split(nil)
	if err != nil {
		return "", err
	}
	table := c.tables[replicaSide]
	names, texts := make([]string, len(values)), make([]string, len(values))
	for valueIndex, value := range values {
		columnIndex := keyIndexes[valueIndex]
		names[valueIndex] = table.Columns[columnIndex]
		switch {
		case value.IsNull():
			texts[valueIndex] = "null"
		case value.IsUnchanged():
			texts[valueIndex] = "..."
		case !table.HasBinaryFormat[columnIndex]:
			texts[valueIndex] = string(value.Data())
		default:
			typeOID := table.ColumnTypes[columnIndex]
			c.types.normalize(typeOID, value.Data())
			result := store.PgConn().ExecParams(ctx, "SELECT $1", [][]byte{value.Data()}, []uint32{typeOID}, []int16{pgtype.BinaryFormatCode}, nil).Read()
			if result.Err != nil {
				return "", result.Err
			}
			texts[valueIndex] = string(result.Rows[0][0])
		}
	}
	return fmt.Sprintf("(%s)=(%s)", strings.Join(names, ", "), strings.Join(texts, ", ")), nil
}
