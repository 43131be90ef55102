package store

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/apply/rowset"
)

const (
	tsqueryOID = 3615
	// maxSurplusCandidates bounds the identical rows that a delete compares beyond those that it needs.
	maxSurplusCandidates = 16
	// maxOrderedTerms is the number of columns that can precede the hash in a row index.
	maxOrderedTerms = 2
)

// candidateAgeSQL has the order of age(candidate.xmin). The gateway replaces that function with one that reads two settings in each call.
const candidateAgeSQL = "((SELECT pg_snapshot_xmax(pg_current_snapshot())::text::int8 + 2147483648) - candidate.xmin::text::int8) & 4294967295"

// hasPlainType reports whether the type has a built-in hash function, and one image for each value of the primary.
func (c column) hasPlainType() bool {
	return c.getHashing() != rowset.HashNone ||
		slices.Contains([]uint32{pgtype.Float4OID, pgtype.Float8OID, pgtype.BPCharOID, pgtype.JSONBOID, pgtype.InetOID, pgtype.IntervalOID}, c.BaseType)
}

// hasInexactText reports whether two values can have one text. The output function of xml drops a declaration, and that of tsquery parentheses.
func (c column) hasInexactText() bool {
	return c.InnerType == pgtype.XMLOID || c.InnerType == tsqueryOID
}

// formatHashTerm replaces a bigint by its binary format. Its own hash is that of the XOR of its halves, which is
// one of few values for an ID that packs two numbers.
func (c column) formatHashTerm(expression string) string {
	if c.BaseType == pgtype.Int8OID {
		return "int8send(" + expression + ")"
	}
	return expression
}

func (c column) canHoldArray() bool { return c.InnerKind == "c" || c.InnerType != c.BaseType }

// isHashable reports whether the column's hash in the row index never changes. ALTER TYPE would outdate that of a composite,
// and ALTER EXTENSION can give a type a binary format.
func (c column) isHashable() bool { return c.IsBinary && c.InnerKind != "c" && !c.hasInexactText() }

// buildKeylessDelete compares binary images, because some types have no equality and others
// equate different values. Among identical rows it prefers one that no other transaction has
// deleted, and then the newest, which is the transaction's own if it has one. That only avoids lock
// conflicts, so it need not hold among more than maxSurplusCandidates.
//
// It never takes a row that is only similar: a worker that runs ahead of a commit, or follows a segment, may not see the identical one yet.
func (d *tableDefinition) buildKeylessDelete(built *rowStatement) {
	values := d.addCollatedColumns(built)
	count := built.addColumn(bigintColumn, countValueIndex)
	columns := d.listColumnNames("candidate.")
	condition, order := formatImageEquality(d.normalizeValues(columns), d.normalizeValues(values)), "candidate.xmax = '0' DESC, "+candidateAgeSQL
	if len(d.hashedColumns) < len(d.columns) {
		condition = d.formatSharedScan(columns, values, built.formatSource()) + " AND " + condition
	} else {
		condition = d.formatRowIndexCondition(columns, d.listRowIndexTerms(values)) + " AND " + condition
	}
	source := built.formatSource()
	if slices.ContainsFunc(d.columns, column.canHoldArray) {
		// Rows that differ only in an array's flag for NULLs are one row here. Each of them then chooses the candidates for all.
		source = fmt.Sprintf("(SELECT *, sum(%s) OVER (PARTITION BY sha256(record_send(ROW(%s))))::bigint AS total FROM %s) AS source",
			count, strings.Join(d.listComparableValues(values), ", "), source)
		count = "source.total"
	}
	addresses := fmt.Sprintf("SELECT candidate.ctid FROM ONLY %s AS candidate WHERE %s", d.name, condition)
	// xmax can change between the two scans, so the second has no condition on it. The limit allows for the rows that it repeats.
	addresses = fmt.Sprintf("ARRAY(%s AND candidate.xmax = '0' UNION ALL %[1]s LIMIT 2 * %s + %d)", addresses, count, maxSurplusCandidates)
	if len(d.digestedColumns) > 0 && d.countIndexedColumns() == len(d.columns) { // The shared scan runs only if the digest finds too few.
		addresses = fmt.Sprintf("coalesce((SELECT array_agg(ctid) FROM (%s LIMIT %s + %d) AS found HAVING count(*) >= %[2]s), %[4]s)",
			d.formatDuplicateSearch(columns, values), count, maxSurplusCandidates, addresses)
	}
	built.description = "DELETE from " + d.name
	built.sql = fmt.Sprintf(`
		DELETE FROM ONLY %s WHERE ctid = ANY (ARRAY(
			SELECT chosen.ctid FROM %s, LATERAL (
				SELECT candidate.ctid FROM ONLY %[1]s AS candidate WHERE candidate.ctid = ANY (%[3]s) ORDER BY %s LIMIT %s) AS chosen))`,
		d.name, source, addresses, order, count)
}

func (d *tableDefinition) addCollatedColumns(built *rowStatement) []string {
	values := make([]string, len(d.columns))
	for index, listed := range d.columns {
		values[index] = built.addColumn(listed, index) + listed.Collation // That of its domain can be nondeterministic, and give another hash.
	}
	return values
}

// formatSharedScan returns the condition that finds a row's candidates if not all columns are hashed, so that any number of different
// rows can have one hash. The statement reads those once for all of its rows, into a map from a digest of all columns to addresses.
func (d *tableDefinition) formatSharedScan(columns, values []string, source string) string {
	terms := d.listRowIndexTerms(values)
	names, searched := make([]string, len(terms)), "(SELECT) AS searched"
	for index := range terms {
		names[index] = fmt.Sprint("searched.term_", index)
		terms[index] += fmt.Sprint(" AS term_", index)
	}
	if len(terms) > 0 {
		searched = fmt.Sprintf("(SELECT DISTINCT %s FROM %s) AS searched", strings.Join(terms, ", "), source)
	}
	// IS TRUE makes the subquery a hash table. As a join it would be a nested loop.
	return fmt.Sprintf(`candidate.ctid = ANY (((
		SELECT jsonb_object_agg(digest, addresses) FROM (
			SELECT digest, array_agg(address)::text AS addresses
			FROM %s, LATERAL (SELECT %s AS digest, candidate.ctid AS address FROM ONLY %s AS candidate WHERE %s OFFSET 0) AS scanned
			WHERE (digest IN (SELECT %s FROM %s)) IS TRUE GROUP BY digest) AS grouped) ->> %[5]s::text)::tid[])`,
		searched, d.formatRowDigest(columns), d.name, d.formatRowIndexCondition(columns, names), d.formatRowDigest(values), source)
}

func formatImageEquality(left, right []string) string {
	return fmt.Sprintf("record_image_eq(ROW(%s), ROW(%s))", strings.Join(left, ", "), strings.Join(right, ", "))
}

// normalizeValues converts those of the expressions, one per column, whose images can differ for one value of the primary.
// Input and receive functions can lay a value out differently, and a stored composite lacks the attributes that were added since.
func (d *tableDefinition) normalizeValues(expressions []string) []string {
	normalized := slices.Clone(expressions)
	for index, listed := range d.columns {
		switch {
		case listed.InnerType == pgtype.XMLOID && listed.canHoldArray():
			normalized[index] = expressions[index] + "::text[]"
		case listed.InnerType == pgtype.XMLOID: // Unlike its send function, the cast keeps the declaration.
			normalized[index] = expressions[index] + "::text"
		case listed.IsBinary && !listed.hasPlainType():
			normalized[index] = "record_send(ROW(" + expressions[index] + "))"
		}
	}
	return normalized
}

// formatRowDigest returns a hash of all the expressions, one per column, that is valid only within one statement.
func (d *tableDefinition) formatRowDigest(expressions []string) string {
	terms := d.listComparableValues(expressions)
	for index, listed := range d.columns {
		terms[index] = listed.formatHashTerm(terms[index])
	}
	return formatHash(terms)
}

// listComparableValues is normalizeValues with results whose types all have a hash function and a binary format.
func (d *tableDefinition) listComparableValues(expressions []string) []string {
	terms := d.normalizeValues(expressions)
	for index, listed := range d.columns {
		if !listed.IsBinary {
			terms[index] = "ROW(" + expressions[index] + ")::text"
		}
	}
	return terms
}

// listRowIndexTerms returns the terms of a keyless table's index for hashedColumns, over one expression per column.
// The terms for given types must never change, because existing indexes are recognized only by what rowIndexDescription has.
//
// A time and an integer, or else two integers, precede a hash of the other columns. So an append-only table appends to its index too.
// COALESCE also keeps the planner from using one of the table's other indexes, and readers from using this one.
func (d *tableDefinition) listRowIndexTerms(expressions []string) (terms []string) {
	hashed := slices.Clone(d.hashedColumns)
	addTerm := func(rareValue string, types ...uint32) {
		position := slices.IndexFunc(hashed, func(index int) bool { return slices.Contains(types, d.columns[index].BaseType) })
		if position >= 0 && len(terms) < maxOrderedTerms && d.rowIndexFormat == orderedRowIndex {
			terms = append(terms, fmt.Sprintf("COALESCE(%s, '%s')", expressions[hashed[position]], rareValue))
			hashed = slices.Delete(hashed, position, position+1)
		}
	}
	addTerm("4713-01-02 00:00+00 BC", pgtype.DateOID, pgtype.TimestampOID, pgtype.TimestamptzOID)
	for range maxOrderedTerms {
		addTerm("-32767", pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID)
	}
	if len(hashed) > 0 {
		terms = append(terms, d.formatRowHash(hashed, expressions))
	}
	return terms
}

// formatIndexedDigest returns the index's last term, which has digestedColumns. DDL can outdate it, so a row that it misses can still exist.
func (d *tableDefinition) formatIndexedDigest(expressions []string) string {
	fields := make([]string, len(d.digestedColumns))
	for position, index := range d.digestedColumns {
		fields[position] = expressions[index]
	}
	return "slipstream.digest_record(ROW(" + strings.Join(fields, ", ") + "))"
}

// formatRowIndexCondition compares the index's terms of columns with searchedTerms.
func (d *tableDefinition) formatRowIndexCondition(columns, searchedTerms []string) string {
	conditions := []string{"true"}
	for index, term := range d.listRowIndexTerms(columns) {
		conditions = append(conditions, term+" = "+searchedTerms[index])
	}
	return strings.Join(conditions, " AND ")
}

func (d *tableDefinition) formatRowHash(columnIndexes []int, expressions []string) string {
	var terms []string
	for _, index := range columnIndexes {
		term := expressions[index]
		// The binary format of an enum is its label, which can be renamed.
		if hashed := d.columns[index]; !hashed.hasPlainType() && hashed.InnerKind != "e" {
			term = "slipstream.send_record(ROW(" + term + "))"
		} else if d.rowIndexFormat != foldedHashRowIndex {
			term = hashed.formatHashTerm(term)
		}
		terms = append(terms, term)
	}
	return formatHash(terms)
}

func formatHash(terms []string) string {
	return "hash_record_extended(ROW(" + strings.Join(terms, ", ") + "), 0)"
}
