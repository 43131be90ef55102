package job

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// keyKind defines a table's key as an injective function of the row number n.
type keyKind struct {
	name, definitions, columns, values string
	// isIdentityFull leaves the table without a primary key.
	isIdentityFull bool
}

var keyKinds = []keyKind{
	{name: "sequential bigint", definitions: "id bigint", columns: "id", values: "n"},
	{name: "scattered bigint", definitions: "id bigint", columns: "id", values: "n % 4096 * 1000000000 + n / 4096"},
	{name: "uuid", definitions: "id uuid", columns: "id", values: "md5(n::text)::uuid"},
	{name: "text", definitions: "id text", columns: "id", values: "'INV-' || n"},
	{name: "numeric", definitions: "id numeric", columns: "id", values: "n + 0.5"},
	{name: "char", definitions: "id char(14)", columns: "id", values: "n::char(14)"},
	{name: "composite", definitions: "id int, line smallint", columns: "id, line", values: "n / 20, n % 20"},
	{name: "no", definitions: "id bigint", columns: "id", values: "n", isIdentityFull: true},
}

// rowWidth defines the columns that follow those which every table has.
type rowWidth struct {
	name, definitions, values string
	// rowDivisor keeps tables of all widths at a similar size.
	rowDivisor int64
}

// documentSQL is a value of 6,400 bytes that does not compress enough to stay in its row.
const documentSQL = "(SELECT string_agg(md5(part::text), '') FROM generate_series(1, 200) part)"

var rowWidths = []rowWidth{
	{name: "narrow rows", rowDivisor: 1},
	{name: "a TOAST value in 1 of 200 rows", definitions: ", document text", values: ", CASE WHEN n % 200 = 0 THEN " + documentSQL + " END", rowDivisor: 1},
	{name: "a TOAST value in each row", definitions: ", document text", values: ", " + documentSQL, rowDivisor: 50},
	{name: "jsonb and array columns", definitions: ", details jsonb, tags text[]", values: ", jsonb_build_object('weight', n % 900, 'port', 'P' || n % 70), ARRAY['t' || n % 9, 'u']", rowDivisor: 2},
	{name: "40 further columns", definitions: repeatFormat(", metric_%d bigint", 40), values: repeatFormat(", n + %d", 40), rowDivisor: 4},
}

func repeatFormat(format string, count int) string {
	var text strings.Builder
	for index := range count {
		fmt.Fprintf(&text, format, index)
	}
	return text.String()
}

// tableShape is the definition that a generated job's large tables share.
type tableShape struct {
	key            keyKind
	width          rowWidth
	indexedColumns []string
	partitionCount int
}

func drawTableShape(random *rand.Rand) tableShape {
	return tableShape{
		key: draw(random, keyKinds...), width: draw(random, rowWidths...), partitionCount: draw(random, 0, 0, 0, 8),
		indexedColumns: []string{"customer_id", "billed_at", "amount"}[:random.IntN(4)],
	}
}

func draw[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (s tableShape) String() string {
	return fmt.Sprintf("%s key, %s, %d further indexes, %d partitions", s.key.name, s.width.name, len(s.indexedColumns), s.partitionCount)
}

func (s tableShape) formatColumns() string {
	return s.key.definitions + ", n bigint NOT NULL, customer_id int NOT NULL, amount bigint NOT NULL, tariff int, description text, billed_at timestamptz NOT NULL" + s.width.definitions
}

// formatCreate creates a table without its key and its indexes.
func (s tableShape) formatCreate(table string) string {
	if s.partitionCount == 0 {
		return fmt.Sprintf("CREATE TABLE %s (%s);\n", table, s.formatColumns())
	}
	return fmt.Sprintf("CREATE TABLE %s (%s) PARTITION BY HASH (id);\n", table, s.formatColumns()) + repeatFormat(
		fmt.Sprintf("CREATE TABLE %[1]s_part%%[1]d PARTITION OF %[1]s FOR VALUES WITH (MODULUS %[2]d, REMAINDER %%[1]d);\n", table, s.partitionCount), s.partitionCount)
}

func (s tableShape) formatIndexes(table string) string {
	sql := fmt.Sprintf("ALTER TABLE %s ADD PRIMARY KEY (%s);\n", table, s.key.columns)
	if s.key.isIdentityFull {
		sql = "ALTER TABLE " + table + " REPLICA IDENTITY FULL;\n" + repeatFormat("ALTER TABLE "+table+"_part%d REPLICA IDENTITY FULL;\n", s.partitionCount)
	}
	for _, column := range s.indexedColumns {
		sql += fmt.Sprintf("CREATE INDEX ON %s (%s);\n", table, column)
	}
	return sql
}

// formatInsert inserts the rows with the numbers first to last. The statement has no terminator.
func (s tableShape) formatInsert(table string, first, last int64) string {
	return fmt.Sprintf("INSERT INTO %s SELECT %s, n, n / 50 %% 100000, 1000 + n %% 977, 1 + n %% 100, 'freight charge line ' || n, "+
		"timestamptz '2027-01-01 00:00+00' + n %% 2000000 * interval '1 s'%s FROM generate_series(%d::bigint, %d) n", table, s.key.values, s.width.values, first, last)
}
