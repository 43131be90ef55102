package scan

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/pgclient"
	"slipstream/internal/rangeset"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/store/typemod"
	"slipstream/internal/storedvalue"
)

// DefaultRangeBytes is the amount of data, TOAST included, in one block range. It bounds how long a table
// lock is held, and how far a parallel copy departs from the physical order.
const DefaultRangeBytes = 16 << 20

// Statistics describes a table on the server that is read. Counts are since its statistics were last reset.
type Statistics struct {
	InsertedRows, UpdatedRows, LiveRows int64
	// HeapBytes excludes TOAST; TotalBytes includes it. Neither includes indexes.
	HeapBytes, TotalBytes int64
	// LiveBytes is a low estimate of the size of the rows, their TOAST values and the primary key without dead space, from the statistics.
	LiveBytes int64
}

// Table is a replicated table as a snapshot has it.
type Table struct {
	tablestate.Table
	// SourceOID is the table's OID on the server that is read.
	SourceOID  uint32
	Statistics Statistics
	// ColumnTypes are the type OIDs of Columns on the server that is read.
	ColumnTypes []uint32
	// ColumnTypeNames are the names of ColumnTypes.
	ColumnTypeNames []string
	// HasBinaryFormat is false for each of Columns whose type can only be sent as text.
	HasBinaryFormat []bool
	// HasInexactText is set for each of Columns that holds a box, whose input function orders the corners, a tsquery,
	// whose text lacks parentheses, or a float, whose text lacks the sign and the payload of NaN. It is also set if IsStored holds.
	HasInexactText []bool
	// HasModifier is set for each of Columns whose type has a modifier, at any depth.
	HasModifier []bool
	// NeedsReadBack is set for those whose values a modifier can change undetected: all but the columns of a type with typemod.IsDetectable.
	// It is also set for those that hold a type with typemod.LossUnknown.
	NeedsReadBack []bool
	// HasLossyType is set if one of Columns holds an array or a geography: see typemod.Loss.
	HasLossyType bool
	// StoredLengths has the length of the type of each of Columns that FormatValue reads as package storedvalue defines, and else 0.
	StoredLengths []int16
	// GeneratedColumns are the quoted names of the stored generated columns.
	GeneratedColumns []string
	// Ranges cover the table, in physical order. There is at least one.
	Ranges []BlockRange
	// HasOtherColumns is set if the source's columns that are not generated differ from Columns.
	HasOtherColumns bool
	// FollowsRevisions lets CopyRange continue after the primary has renamed a table of several Ranges, or renamed or added a column.
	FollowsRevisions bool

	version string
	// schemaVersion is the xmin of the schema's row.
	schemaVersion      string
	isMaterializedView bool
	// hasExpressions is set if an index or a statistics object has one.
	hasExpressions bool
	// hasJSONPath is set if one of Columns holds that type.
	hasJSONPath bool
	// arrayReader is the function of storedvalue.FormatRead.
	arrayReader string
	// baseTypes are ColumnTypes without their domains.
	baseTypes []uint32
	// alias is empty, or an AS clause that gives the present columns the names that they have in the snapshot.
	alias string
}

// BlockRange is the heap blocks [First, End) of a table. The last range has End 0 and no upper bound.
type BlockRange struct {
	First, End int64
	// Bytes is the range's share of Statistics.TotalBytes.
	Bytes int64
	// Condition, unless it is empty, selects the rows instead of First and End.
	Condition string
}

// MaxBlockCount exceeds the number of every block.
const MaxBlockCount = 1 << 32

// ToRange returns the numbers of the blocks. It is empty for a Condition.
func (b BlockRange) ToRange() rangeset.Range[int64] {
	if b.End == 0 && b.Condition == "" {
		return rangeset.NewRange(b.First, MaxBlockCount)
	}
	return rangeset.NewRange(b.First, b.End)
}

// versionExpression changes with every TRUNCATE, rewrite, rename and column change of relation c. It has no xmin, which also changes
// with a GRANT. The table that a read has used cannot be altered before the check, because the read still locks it. Its schema can: see hasReadOtherTable.
const versionExpression = `concat_ws('/', c.relfilenode, c.relnamespace, quote_ident(c.relname), (SELECT quote_ident(n.nspname) FROM pg_namespace n WHERE n.oid = c.relnamespace),
    (SELECT string_agg(ROW(a.attname, a.atttypid, a.atttypmod, a.attcollation, a.attgenerated, a.atthasmissing)::text, ',' ORDER BY a.attnum)
     FROM pg_attribute a WHERE a.attrelid = c.oid AND a.attnum > 0))`

// describeSQL reads no table and takes no lock that outlives it. A type has a binary format if it
// and every type that it contains has send and receive functions.
var describeSQL = `
SELECT c.oid, ` + versionExpression + `, n.xmin::text, columns.types, columns.type_names, columns.base_types, columns.has_binary_format, columns.has_inexact_text,
    columns.has_modifier,
    columns.stored_lengths, coalesce(columns.has_jsonpath, false), coalesce(columns.has_lossy_type, false), columns.has_unknown_type,
    ARRAY(SELECT '"' || replace(attname, '"', '""') || '"' FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = 's' ORDER BY attnum),
    pg_stat_get_tuples_inserted(c.oid), pg_stat_get_tuples_updated(c.oid), greatest(pg_stat_get_live_tuples(c.oid), c.reltuples::int8),
    current_setting('block_size')::int8, c.reltoastrelid, c.relkind = 'm',
    ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = '' ORDER BY attnum) <> coalesce($3::text[], '{}'),
    EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND (indexprs IS NOT NULL OR indpred IS NOT NULL)
        UNION ALL SELECT FROM pg_statistic_ext WHERE stxrelid = c.oid AND stxexprs IS NOT NULL)
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace, LATERAL (
    SELECT array_agg(a.atttypid ORDER BY ordinal) AS types, array_agg(format_type(a.atttypid, NULL) ORDER BY ordinal) AS type_names, array_agg((
        WITH RECURSIVE base(oid, depth) AS (
            SELECT a.atttypid, 0 UNION ALL SELECT (SELECT typbasetype FROM pg_type t WHERE t.oid = base.oid), depth + 1 FROM base WHERE oid <> 0)
        SELECT oid FROM base WHERE oid <> 0 ORDER BY depth DESC LIMIT 1
    ) ORDER BY ordinal) AS base_types, array_agg(is_binary ORDER BY ordinal) AS has_binary_format, array_agg(is_inexact ORDER BY ordinal) AS has_inexact_text,
        array_agg(a.atttypmod >= 0 OR has_inner_modifier ORDER BY ordinal) AS has_modifier,
        array_agg((SELECT CASE WHEN ` + storedvalue.TypeCondition + ` THEN typlen ELSE 0::int2 END
            FROM pg_type t WHERE t.oid = a.atttypid) ORDER BY ordinal) AS stored_lengths, bool_or(is_jsonpath) AS has_jsonpath, bool_or(is_lossy) AS has_lossy_type,
        array_agg(is_unknown ORDER BY ordinal) AS has_unknown_type
    FROM unnest($3::text[]) WITH ORDINALITY AS listed(name, ordinal) JOIN pg_attribute a ON a.attrelid = c.oid AND a.attname = listed.name::name, LATERAL (
        WITH RECURSIVE contained(oid) AS (
            SELECT a.atttypid
            UNION
            SELECT part.oid FROM contained JOIN pg_type t ON t.oid = contained.oid, LATERAL (
                VALUES (t.typbasetype), (t.typelem)
                UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
                UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)) part(oid))
        SELECT bool_and((SELECT t.typsend::oid <> 0 AND t.typreceive::oid <> 0 FROM pg_type t WHERE t.oid = contained.oid)),
            bool_or(oid = ANY ('{tsquery,float4,float8}'::regtype[]::oid[])), -- A box has elements of float8.
            bool_or((SELECT typtypmod >= 0 OR typrelid <> 0 AND (SELECT max(atttypmod) >= 0 FROM pg_attribute WHERE attrelid = typrelid) IS TRUE
                FROM pg_type t WHERE t.oid = contained.oid)),
            bool_or(oid = 'jsonpath'::regtype),
            bool_or((SELECT t.typsend = 'array_send'::regproc OR t.typname = 'geography' FROM pg_type t WHERE t.oid = contained.oid)),
            bool_or((SELECT ` + typemod.UnknownTypeCondition + ` FROM pg_type t WHERE t.oid = contained.oid))
        FROM contained) formats(is_binary, is_inexact, has_inner_modifier, is_jsonpath, is_lossy, is_unknown)
) columns
WHERE n.nspname = $1::text::name AND c.relname = $2::text::name`

// liveBytesSQL takes the sizes of the heap and of the TOAST table as $4 and $5. It counts 28 bytes for the header and the line pointer
// of each row, 20 for its entry in the primary key, and half of the greatest size for each chunk of a TOAST value.
const liveBytesSQL = `
SELECT (least($4::int8, row_count * (28 + coalesce((
        SELECT sum(avg_width * (1 - null_frac)) FROM pg_stats WHERE schemaname = $2::text::name AND tablename = $3::text::name AND NOT inherited), 0)))
    + least(row_count, $4::int8 / 28) * 20 * (SELECT count(*) FROM pg_index WHERE indrelid = c.oid AND indisprimary)
    + least($5::int8, 1000 * pg_stat_get_live_tuples(reltoastrelid)))::int8
FROM pg_class c, LATERAL (SELECT greatest(0, least(reltuples, nullif(pg_stat_get_live_tuples(oid), 0)))) live(row_count) WHERE oid = $1`

// Describe looks a table up by name in the snapshot and divides it into ranges of rangeBytes. It returns an
// error that wraps pgx.ErrNoRows if there is no such table, or ErrTableChanged. The sizes are
// those of the present files, so they hold for the snapshot only if a later CopyRange or VisitChangedTables finds no change.
func (r *Reader) Describe(ctx context.Context, table tablestate.Table, rangeBytes int64) (*Table, error) {
	described := &Table{Table: table, arrayReader: storedvalue.StoreReader}
	if r.snapshot.isPrimary {
		described.arrayReader = temporaryArrayReader
	}
	statistics := &described.Statistics
	var blockSize int64
	var toastOID uint32
	ctx, cancel := context.WithTimeout(ctx, responseTimeout)
	defer cancel()
	err := r.runAndUnlock(ctx, described, false, func() error {
		if err := r.conn.QueryRow(ctx, describeSQL, table.Schema, table.Name, table.Columns).Scan(
			&described.SourceOID, &described.version, &described.schemaVersion, &described.ColumnTypes, &described.ColumnTypeNames,
			&described.baseTypes, &described.HasBinaryFormat,
			&described.HasInexactText, &described.HasModifier, &described.StoredLengths, &described.hasJSONPath, &described.HasLossyType, &described.NeedsReadBack,
			&described.GeneratedColumns,
			&statistics.InsertedRows, &statistics.UpdatedRows, &statistics.LiveRows, &blockSize, &toastOID, &described.isMaterializedView, &described.HasOtherColumns, &described.hasExpressions); err != nil {
			return err
		}
		if err := r.conn.QueryRow(ctx, `SELECT coalesce(pg_relation_size($1::oid), 0), coalesce(pg_relation_size($1::oid), 0) + coalesce(pg_relation_size($2::oid), 0)`,
			described.SourceOID, toastOID).Scan(&statistics.HeapBytes, &statistics.TotalBytes); err != nil || statistics.TotalBytes <= rangeBytes {
			return err
		}
		return r.conn.QueryRow(ctx, liveBytesSQL, described.SourceOID, table.Schema, table.Name, statistics.HeapBytes, statistics.TotalBytes-statistics.HeapBytes).Scan(&statistics.LiveBytes)
	})
	if err != nil {
		return nil, fmt.Errorf("describe table %s: %w", described.QualifiedName(), err)
	}
	for index := range described.HasInexactText {
		described.HasInexactText[index] = described.HasInexactText[index] || described.IsStored(index)
		described.NeedsReadBack[index] = described.NeedsReadBack[index] || described.HasModifier[index] && !typemod.IsDetectable(described.ColumnTypes[index])
	}
	described.Ranges = divideBlocks(statistics.HeapBytes/blockSize, statistics.TotalBytes, rangeBytes)
	if r.snapshot.isPrimary && described.hasExpressions && len(described.Ranges) > 1 && !described.isMaterializedView {
		// An empty range tests whether the owner can plan the expressions. A single range is read without the planner.
		err := r.CopyRange(ctx, described, BlockRange{First: 1, End: 1}, described.ColumnList(), false, io.Discard)
		if errors.Is(err, ErrTableUnreadable) || pgclient.IsDefinitionFailure(err) {
			described.Ranges = divideBlocks(1, statistics.TotalBytes, rangeBytes)
		} else if err != nil && !errors.Is(err, ErrTableChanged) {
			return nil, err
		}
	}
	return described, nil
}

func divideBlocks(blockCount, totalBytes, rangeBytes int64) []BlockRange {
	count := max(1, min(blockCount, (totalBytes+rangeBytes-1)/rangeBytes))
	ranges := make([]BlockRange, count)
	for index := range count {
		ranges[index] = BlockRange{
			First: blockCount * index / count,
			End:   blockCount * (index + 1) / count,
			Bytes: totalBytes*(index+1)/count - totalBytes*index/count,
		}
	}
	ranges[count-1].End = 0
	return ranges
}

// IsStored reports whether the column at index travels as package storedvalue defines.
func (t *Table) IsStored(index int) bool {
	return index < len(t.StoredLengths) && t.StoredLengths[index] != 0
}

// HasStoredColumn reports whether IsStored holds for a column.
func (t *Table) HasStoredColumn() bool {
	return slices.ContainsFunc(t.StoredLengths, func(length int16) bool { return length != 0 })
}

// FormatValue returns the element of a select list that reads the column at index exactly. The output and send
// functions of xml change a value's declaration, and its cast to text does not.
func (t *Table) FormatValue(index int) string {
	name := pgx.Identifier{t.Columns[index]}.Sanitize()
	if t.IsStored(index) {
		return storedvalue.FormatRead(t.arrayReader, name, t.StoredLengths[index]) + " AS " + name
	}
	switch t.baseTypes[index] {
	case pgtype.XMLOID:
		return name + "::text"
	case pgtype.XMLArrayOID:
		return name + "::text[]"
	}
	return name
}

// CanCopyAsBinary reports whether the store's column at index accepts the binary format of FormatValue. That of an array names its element type.
func (t *Table) CanCopyAsBinary(index int) bool {
	return t.HasBinaryFormat[index] && t.baseTypes[index] != pgtype.XMLArrayOID
}

// FormatSelectList returns FormatValue of all columns, and whether all can be copied in the binary format.
func (t *Table) FormatSelectList() (selectList string, isBinary bool) {
	values := make([]string, len(t.ColumnTypes))
	isBinary = true
	for index := range values {
		values[index], isBinary = t.FormatValue(index), isBinary && t.CanCopyAsBinary(index)
	}
	return strings.Join(values, ", "), isBinary
}

// FormatRowHash returns an expression for a bigint hash of those quoted columns that is the same on every server.
func FormatRowHash(columns []string) string {
	return `hashtextextended(ROW(` + strings.Join(columns, ", ") + `)::text COLLATE "C", 0)`
}

// ColumnList returns Columns, quoted for SQL and separated by commas.
func (t *Table) ColumnList() string {
	quoted := make([]string, len(t.Columns))
	for index, column := range t.Columns {
		quoted[index] = pgx.Identifier{column}.Sanitize()
	}
	return strings.Join(quoted, ", ")
}
