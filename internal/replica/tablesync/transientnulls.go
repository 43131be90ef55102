package tablesync

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/zeebo/xxh3"

	"slipstream/internal/apply/backlog"
	"slipstream/internal/change"
	"slipstream/internal/schema/tablestate"
)

// A backlog is applied after all DDL of its transaction, so a row can have a NULL in a column that is NOT NULL by then.
// If a later change of the backlog replaces or deletes each such row, any value can stand in for that NULL.

// maxTransientNullRows bounds the memory of a transientNulls.
const maxTransientNullRows = 4 << 20

// transientNulls finds and replaces those NULLs in one table, which has a key.
type transientNulls struct {
	layout change.Layout
	// projection is nil unless the table has a stored generated column.
	projection *change.Projection
	// keyIndexes and notNullIndexes are disjoint indexes into a tuple.
	keyIndexes, notNullIndexes []int
	// substitutes has an element for each column: nil, or one of its values.
	substitutes []change.Value
	// violatingKeys has the hash of each key whose latest row has such a NULL.
	violatingKeys map[uint64]struct{}
	hasViolation  bool
	values        []change.Value
}

func newTransientNulls(ctx context.Context, conn *pgx.Conn, table tablestate.Table) (*transientNulls, error) {
	var notNullNames []string
	var hasGenerated bool
	err := conn.QueryRow(ctx, `SELECT array_agg(attname::text) FILTER (WHERE attnotnull), count(*) FILTER (WHERE attgenerated = 's') > 0
		FROM pg_attribute WHERE attrelid = $1`, table.StoreOID).Scan(&notNullNames, &hasGenerated)
	if err != nil {
		return nil, fmt.Errorf("list the NOT NULL columns of table %s: %w", table.FormatName(), err)
	}
	n := &transientNulls{layout: table.Layout, substitutes: make([]change.Value, len(table.Columns)), violatingKeys: map[uint64]struct{}{}}
	for index, name := range table.Columns {
		if slices.Contains(table.KeyColumns, name) {
			n.keyIndexes = append(n.keyIndexes, index)
		} else if slices.Contains(notNullNames, name) {
			n.notNullIndexes = append(n.notNullIndexes, index)
		}
	}
	if hasGenerated {
		n.projection, err = tablestate.LoadProjection(ctx, conn, table)
	}
	return n, err
}

// splitTuple sets n.values, and returns the hash of the key. isValid is false if tuple lacks a column or a value of the key.
func (n *transientNulls) splitTuple(tuple change.Tuple) (hash uint64, isValid bool) {
	var err error
	if n.values, err = tuple.Split(n.values[:0]); err != nil || len(n.values) != len(n.substitutes) {
		return 0, false
	}
	for _, index := range n.keyIndexes {
		if hash = xxh3.HashSeed(n.values[index], hash); n.values[index].IsUnchanged() {
			return 0, false
		}
	}
	return hash, true
}

// observeChange returns false if no NULL of the table may be replaced.
func (n *transientNulls) observeChange(c *change.Change) bool {
	if c = n.projection.Apply(c); c.Layout != n.layout {
		return false
	}
	if oldKey, hasOldKey := n.splitTuple(c.Old); hasOldKey {
		delete(n.violatingKeys, oldKey)
	}
	key, isValid := n.splitTuple(c.New)
	if !isValid {
		return c.Op == change.OpDelete
	}
	delete(n.violatingKeys, key)
	for _, index := range n.notNullIndexes {
		if value := n.values[index]; value.IsNull() {
			n.violatingKeys[key], n.hasViolation = struct{}{}, true
		} else if n.substitutes[index] == nil && !value.IsUnchanged() {
			n.substitutes[index] = bytes.Clone(value)
		}
	}
	return len(n.violatingKeys) <= maxTransientNullRows
}

// replaceNulls returns the new tuple of a change that observeChange has accepted. It keeps generated values, so a substitute for one of their inputs causes a copy.
func (n *transientNulls) replaceNulls(c *change.Change) change.Tuple {
	hasGenerated := c.Layout != n.layout
	n.values, _ = c.New.Split(n.values[:0]) // observeChange has validated the tuple.
	substitutes := n.substitutes
	for index, value := range n.values {
		if len(substitutes) == 0 {
			break
		} else if hasGenerated && n.projection.IsGenerated[index] {
			continue
		} else if value.IsNull() && substitutes[0] != nil {
			n.values[index] = substitutes[0]
		}
		substitutes = substitutes[1:]
	}
	return change.Tuple(slices.Concat(n.values...))
}

// findTransientNulls returns an entry for each of tables whose NULLs in blocks need to be, and may be, replaced.
func findTransientNulls(ctx context.Context, conn *pgx.Conn, tables []tablestate.Table, blocks iter.Seq2[backlog.Block, error]) (map[change.TableID]*transientNulls, error) {
	found := map[change.TableID]*transientNulls{}
	for _, table := range tables {
		if nulls, err := newTransientNulls(ctx, conn, table); err != nil {
			return nil, err
		} else if len(nulls.keyIndexes) > 0 && len(nulls.notNullIndexes) > 0 {
			found[table.ID] = nulls
		}
	}
	if len(found) == 0 {
		return nil, nil
	}
	for block, err := range blocks {
		if err == nil {
			err = change.VisitChanges(block.Changes, func(c *change.Change) error {
				if nulls := found[c.Table]; nulls != nil && !nulls.observeChange(c) {
					delete(found, c.Table)
				}
				return ctx.Err()
			})
		}
		if err != nil {
			return nil, err
		}
	}
	maps.DeleteFunc(found, func(_ change.TableID, nulls *transientNulls) bool {
		return !nulls.hasViolation || len(nulls.violatingKeys) > 0
	})
	return found, nil
}

// replaceTransientNulls takes the result of findTransientNulls for blocks.
func replaceTransientNulls(blocks iter.Seq2[backlog.Block, error], found map[change.TableID]*transientNulls) iter.Seq2[backlog.Block, error] {
	if len(found) == 0 {
		return blocks
	}
	return func(yield func(backlog.Block, error) bool) {
		for block, err := range blocks {
			if err == nil {
				block.Changes, err = rewriteChanges(block.Changes, func(c *change.Change) error {
					if nulls := found[c.Table]; nulls != nil {
						c.New = nulls.replaceNulls(c)
					}
					return nil
				})
			}
			if !yield(block, err) {
				return
			}
		}
	}
}
