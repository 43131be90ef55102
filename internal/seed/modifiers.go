package seed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/zeebo/xxh3"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/seed/scan"
	"slipstream/internal/sqltext"
)

// The store's input functions convert a value that violates the type modifier of a domain or of an attribute: see package typemod.
// The receive function of an unknown type can change any value.
// So a copy compares the bytes that the store sends for each such column with those that it has received.
// Bytes also differ in the OIDs inside a container, and after a copy as text. Only then do both servers hash the values' text.

const modifierReasonFormat = "a value of column %q lacks the scale, precision or length of its type, as after a write to pg_type " +
	"or pg_attribute; remove the type's modifier, or rewrite the column with ALTER COLUMN TYPE ... USING, through text"

const receiveReasonFormat = "the receive function of its type changes a value of column %q; store that column as text"

// fieldHasher receives the rows of a binary COPY, one for each call. Its sum does not depend on their order.
type fieldHasher struct {
	// isHashed selects fields by their index.
	isHashed []bool
	sum      uint64
	splitter fieldSplitter
}

func (h *fieldHasher) Write(row []byte) (int, error) {
	if len(h.isHashed) == 0 {
		return len(row), nil
	}
	for index, value := range h.splitter.splitRow(row, len(h.isHashed)) {
		if h.isHashed[index] {
			h.sum += xxh3.Hash(value)
		}
	}
	return len(row), nil
}

// newFieldHasher hashes nothing unless the rows are binary and can have values that a modifier changes. A peer's have passed its own.
func (l *loader) newFieldHasher(table *tableLoad, isBinary bool) *fieldHasher {
	if !isBinary || !l.isFromPrimary || !slices.Contains(table.NeedsReadBack, true) {
		return &fieldHasher{}
	}
	return &fieldHasher{isHashed: table.NeedsReadBack}
}

func (l *loader) checksModifiers(table *tableLoad) bool {
	return l.isFromPrimary && table.Statistics.HeapBytes > 0 && slices.Contains(table.NeedsReadBack, true)
}

// checkModifiedValues refuses a completely copied table of which the store has converted a value.
func (l *loader) checkModifiedValues(ctx context.Context, reader *scan.Reader, store *pgx.Conn, table *tableLoad) error {
	if !l.checksModifiers(table) {
		return nil
	}
	if receivedSum := table.fieldSum.Load(); receivedSum != 0 { // It is 0 after a copy as text.
		if sum, err := l.hashStoredFields(ctx, store, table); err != nil || sum == receivedSum {
			return err
		}
	}
	for index, name := range table.Columns {
		if !table.NeedsReadBack[index] {
			continue
		}
		isEqual, err := l.compareColumnText(ctx, reader, store, table, index)
		if errors.Is(err, scan.ErrTableUnreadable) || pgclient.IsOversizedRow(err) {
			return l.refuseTable(ctx, store, table.Table, tablestate.CauseValue, fmt.Sprintf("the values of column %q cannot be compared with the primary's: %v", name, err))
		} else if err != nil {
			return fmt.Errorf("compare column %q of table %s: %w", name, table.QualifiedName(), err)
		} else if !isEqual {
			reasonFormat := receiveReasonFormat
			if table.HasModifier[index] {
				reasonFormat = modifierReasonFormat
			}
			return l.refuseTable(ctx, store, table.Table, tablestate.CauseValue, fmt.Sprintf(reasonFormat, name))
		}
	}
	return nil
}

// hashStoredFields returns the sum of a fieldHasher for the store's rows.
func (l *loader) hashStoredFields(ctx context.Context, store *pgx.Conn, table *tableLoad) (sum uint64, _ error) {
	err := l.lockTable(ctx, store, table.Table, func(target copyTarget) (err error) {
		sum, err = target.hashFields(ctx, target.QualifiedName(), target.listModifiedColumns(table))
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("read back table %s: %w", table.QualifiedName(), err)
	}
	return sum, nil
}

// listModifiedColumns returns the quoted names of the columns with NeedsReadBack.
func (t copyTarget) listModifiedColumns(table *tableLoad) (names []string) {
	for index, needsReadBack := range table.NeedsReadBack {
		if needsReadBack {
			names = append(names, sqltext.QuoteIdentifier(t.Columns[index]))
		}
	}
	return names
}

// hashFields returns the sum of a fieldHasher for those columns of a relation.
func (t copyTarget) hashFields(ctx context.Context, relation string, columns []string) (uint64, error) {
	hasher := &fieldHasher{isHashed: slices.Repeat([]bool{true}, len(columns))}
	_, err := t.conn.PgConn().CopyTo(ctx, hasher, fmt.Sprintf("COPY %s (%s) TO STDOUT %s", relation, strings.Join(columns, ", "), scan.FormatCopyOptions(true)))
	return hasher.sum, err
}

// compareColumnText reports whether the source and the store print the same values for the column at index.
func (l *loader) compareColumnText(ctx context.Context, reader *scan.Reader, store *pgx.Conn, table *tableLoad, index int) (bool, error) {
	var sourceSum uint64
	for _, blocks := range table.Ranges {
		sum, err := sumSourceHashes(ctx, reader, rangeTask{table: table, blocks: blocks}, []string{sqltext.QuoteIdentifier(table.Columns[index])})
		if err != nil {
			return false, err
		}
		sourceSum += sum
	}
	storeSum, err := l.sumStoredHashes(ctx, store, table, func(target copyTarget) []string {
		return []string{sqltext.QuoteIdentifier(target.Columns[index])}
	})
	return storeSum == sourceSum, err
}
