package store

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"

	"slipstream/internal/apply/rowset"
)

// A search among identical keyless rows passes all that its transaction has deleted. So once those are many,
// one search lists the addresses for several deletes. An address is only a hint: the delete compares its row.
// The time is then linear in the deleted rows, and so is the memory, at a few bytes for each.
const (
	// One in duplicateSamplingInterval deleted rows starts the tracking of its value, so about that many precede it.
	duplicateSamplingInterval = 16
	// Fewer tracked deletes of a value get no list, which ignores the preference of buildKeylessDelete for the transaction's own rows.
	minDeletedDuplicates = 16
	// A search lists one more address for each duplicateLookaheadDivisor rows that it passes.
	duplicateLookaheadDivisor = 2
)

// isUnlockedSQL holds unless a running transaction has deleted the candidate. A rollback leaves its xmax set.
const isUnlockedSQL = `CASE WHEN candidate.xmax = '0' THEN true ELSE (
	SELECT pg_xact_status((base + ((candidate.xmax::text::int8 - base + 2147483648) & 4294967295) - 2147483648)::text::xid8) = 'aborted'
	FROM (SELECT (SELECT pg_snapshot_xmax(pg_current_snapshot())::text::int8)) AS latest(base)) END`

// duplicateGroup is what a transaction knows about the identical rows of one value.
type duplicateGroup struct {
	// deletedCount counts from the start of the tracking.
	deletedCount int
	addresses    []uint64
}

// findDuplicateGroup returns nil for a row that is not tracked.
func (s *session) findDuplicateGroup(operation *rowset.Operation, row rowset.Row) *duplicateGroup {
	hash := xxh3.HashSeed(row.Values, uint64(operation.Table.ID))
	if s.duplicateGroups[hash] == nil && rand.IntN(duplicateSamplingInterval) < row.Count {
		if s.duplicateGroups == nil {
			s.duplicateGroups = map[uint64]*duplicateGroup{}
		}
		s.duplicateGroups[hash] = &duplicateGroup{}
	}
	return s.duplicateGroups[hash]
}

// canListDuplicates reports whether operation deletes from a keyless table whose row index has all columns.
func canListDuplicates(operation *rowset.Operation) bool {
	d := operation.Table.Definition.(*tableDefinition)
	return operation.Kind == rowset.Delete && len(d.key) == 0 && len(d.columns) > 0 && d.countIndexedColumns() == len(d.columns)
}

// deleteDuplicates deletes the rows of operation that it finds by address, after running the queued statements, and queues the delete of the others.
func (s *session) deleteDuplicates(operation *rowset.Operation) error {
	groups, err := s.listDuplicateAddresses(operation)
	if err != nil {
		return err
	}
	addressed, remaining := *operation, *operation
	addressed.Rows, remaining.Rows = nil, slices.Clone(operation.Rows)
	var addresses []uint64
	var rowIndexes []int
	for index, group := range groups {
		if group == nil {
			continue
		}
		row := operation.Rows[index]
		count := min(row.Count, len(group.addresses))
		for _, address := range group.addresses[:count] {
			addressed.Rows, addresses, rowIndexes = append(addressed.Rows, row), append(addresses, address), append(rowIndexes, index)
		}
		group.addresses, group.deletedCount = group.addresses[count:], group.deletedCount+row.Count
	}
	if len(addresses) > 0 {
		s.addArrayStatement(&addressed, byAddress, addresses).onRow = func(values [][]byte) {
			remaining.Rows[rowIndexes[binary.BigEndian.Uint64(values[0])]].Count--
		}
		if err := s.pipeline.runStatements(); err != nil {
			return err
		}
		remaining.Rows = slices.DeleteFunc(remaining.Rows, func(row rowset.Row) bool { return row.Count == 0 })
	}
	if len(remaining.Rows) > 0 {
		s.addArrayStatement(&remaining, byKey, nil)
	}
	return nil
}

// listDuplicateAddresses returns the group of each row of operation, or nil. It refills the addresses of those that have too few.
func (s *session) listDuplicateAddresses(operation *rowset.Operation) ([]*duplicateGroup, error) {
	groups, search := make([]*duplicateGroup, len(operation.Rows)), *operation
	search.Rows = nil
	var searched []*duplicateGroup
	for index, row := range operation.Rows {
		group := s.findDuplicateGroup(operation, row)
		if groups[index] = group; group != nil && group.deletedCount >= minDeletedDuplicates && len(group.addresses) < row.Count {
			row.Count += (duplicateSamplingInterval + group.deletedCount) / duplicateLookaheadDivisor
			search.Rows, searched, group.addresses = append(search.Rows, row), append(searched, group), nil
		}
	}
	if len(searched) == 0 {
		return groups, nil
	}
	s.addArrayStatement(&search, listDuplicates, nil).onRow = func(values [][]byte) {
		group := searched[binary.BigEndian.Uint64(values[0])]
		group.addresses = append(group.addresses, decodeAddress(values[1]))
	}
	return groups, s.pipeline.runStatements()
}

// buildDuplicateStatement builds the statement of a keyless table for listDuplicates or byAddress.
func (d *tableDefinition) buildDuplicateStatement(built *rowStatement, lookup lookupMethod) {
	values, columns := d.addCollatedColumns(built), d.listColumnNames("candidate.")
	rowIndex := built.addColumn(bigintColumn, rowIndexValueIndex)
	built.description = "DELETE from " + d.name
	if lookup == byAddress {
		address := built.addColumn(addressColumn, addressValueIndex)
		built.sql = fmt.Sprintf("DELETE FROM ONLY %s AS candidate USING %s WHERE candidate.ctid = %s AND %s RETURNING %s",
			d.name, built.formatSource(), address, d.formatDuplicateCondition(columns, values), rowIndex)
		return
	}
	count := built.addColumn(bigintColumn, countValueIndex)
	built.sql = fmt.Sprintf("SELECT %s, found.ctid FROM %s, LATERAL (%s LIMIT %s) AS found",
		rowIndex, built.formatSource(), d.formatDuplicateSearch(columns, values), count)
}

// formatDuplicateSearch returns a query for the addresses of rows that match formatDuplicateCondition. It misses those with an outdated digest.
func (d *tableDefinition) formatDuplicateSearch(columns, values []string) string {
	condition := d.formatRowIndexCondition(columns, d.listRowIndexTerms(values))
	if len(d.digestedColumns) > 0 {
		condition += " AND " + d.formatIndexedDigest(columns) + " = " + d.formatIndexedDigest(values)
	}
	return fmt.Sprintf("SELECT candidate.ctid FROM ONLY %s AS candidate WHERE %s AND %s",
		d.name, condition, d.formatDuplicateCondition(columns, values))
}

// formatDuplicateCondition holds for an unlocked row that equals values.
func (d *tableDefinition) formatDuplicateCondition(columns, values []string) string {
	return isUnlockedSQL + " AND " + formatImageEquality(d.normalizeValues(columns), d.normalizeValues(values))
}
