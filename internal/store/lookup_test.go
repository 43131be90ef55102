package store

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/migration"
	"slipstream/internal/schema/tablestate"
)

const lookupRowCount = 200

// lookupFixture applies rows to the table public.looked_up, which each case creates anew.
type lookupFixture struct {
	*fixture
	writer *session
}

func newLookupFixture(t *testing.T) lookupFixture {
	t.Parallel()
	server := pgtest.Start(t, map[string]string{"autovacuum": "off"})
	f := &fixture{t: t, server: server, conn: server.Open(t)}
	f.require(migration.MigrateStore(t.Context(), f.conn))
	f.require(Install(t.Context(), f.conn, seededDecision))
	pgtest.Exec(t, f.conn, `CREATE SCHEMA public; SET search_path = public; CREATE EXTENSION citext; CREATE EXTENSION ltree VERSION '1.1';
		CREATE TYPE pair AS (a int, b int); CREATE TYPE label AS ENUM ('x', 'y'); CREATE DOMAIN label_domain AS label; CREATE DOMAIN nested_label AS label_domain;
		CREATE DOMAIN code AS text COLLATE "C"; CREATE DOMAIN nested_code AS code; CREATE DOMAIN numbers AS int[]; CREATE DOMAIN large_id AS int8;
		DO $$ BEGIN CREATE COLLATION ignoring_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
		EXCEPTION WHEN feature_not_supported THEN CREATE COLLATION ignoring_case FROM "POSIX"; END $$;
		CREATE DOMAIN login AS text COLLATE ignoring_case`)
	writer, err := f.openStore().Connect(t.Context())
	f.require(err)
	return lookupFixture{f, writer.(*session)}
}

// checkReadCount applies an operation with all of the table's rows, and fails if the time for that is not linear.
func (f lookupFixture) checkReadCount(description string, keyNames []string, operation rowset.Operation, isIndexed bool) {
	t, ctx := f.t, f.t.Context()
	catalog, described := rowset.Catalog{}, tablestate.Table{
		ID: 1, StoreOID: pgtest.QueryValue[uint32](t, f.conn, "SELECT to_regclass('looked_up')::oid"), Schema: "public", Name: "looked_up", KeyColumns: keyNames,
		Columns: pgtest.QueryValue[[]string](t, f.conn, "SELECT array_agg(attname::text ORDER BY attnum) FROM pg_attribute WHERE attrelid = to_regclass('looked_up') AND attnum > 0"),
	}
	f.require(f.writer.defineTables(ctx, []tablestate.Table{described}, filledRowIndex, catalog))
	f.writer.store.config.AmbiguousKeys = &AmbiguousKeys{}
	f.require(f.writer.store.config.AmbiguousKeys.Refresh(ctx, f.conn))
	operation.Table = catalog[1]
	definition, formats := operation.Table.Definition.(*tableDefinition), make([]int16, len(described.Columns))
	for index, listed := range definition.columns {
		if listed.IsBinary {
			formats[index] = 1
		}
	}
	result := f.conn.PgConn().ExecParams(ctx, "TABLE looked_up", nil, nil, nil, formats).Read()
	f.require(result.Err)
	for _, values := range result.Rows {
		var key, all change.Tuple
		for _, index := range definition.key {
			key = key.AppendData(values[index])
		}
		for _, value := range values {
			all = all.AppendData(value)
		}
		operation.Rows = append(operation.Rows, rowset.Row{Key: key, Values: all, Count: 1})
	}
	// The server does not count the entries that an index on value skips, so each of its scans counts as all rows.
	countReadRows := func() int {
		return pgtest.QueryValue[int](t, f.writer.conn, `SELECT pg_stat_get_xact_tuples_returned($1) + coalesce(sum(pg_stat_get_xact_tuples_returned(indexrelid)), 0)
			+ $2::int * coalesce(sum(pg_stat_get_xact_numscans(indexrelid)) FILTER (WHERE pg_get_indexdef(indexrelid, 1, false) = 'value'), 0)
			FROM pg_index WHERE indrelid = $1`, described.StoreOID, lookupRowCount)
	}
	for _, rows := range [][]rowset.Row{operation.Rows[lookupRowCount/2:][:1], operation.Rows} {
		f.require(f.writer.runCommand(ctx, "BEGIN"))
		earlierCount := countReadRows()
		operation.Rows = rows
		if err := f.writer.Apply(ctx, []rowset.Operation{operation}); err != nil {
			t.Errorf("%s, kind %d: %v", description, operation.Kind, err)
		} else if count := countReadRows() - earlierCount; count > 8*len(rows) && (isIndexed || len(rows) > 1) {
			t.Errorf("%s, kind %d: %d rows and index entries were read for %d rows", description, operation.Kind, count, len(rows))
		}
		f.require(f.writer.RollBack(ctx))
	}
}

func TestKeyLookupUsesTheKeyIndex(t *testing.T) {
	f := newLookupFixture(t)
	// group_number is unique when the table is analyzed, and constant afterwards.
	for _, testCase := range []struct{ selectList, key, otherIndex string }{
		{"group_number AS a, n AS b", "a, b", "a"},
		{"group_number AS a, n AS b", "b, a", "a"},
		{"group_number AS a, n AS b", "a, b", "a, value"},
		{"group_number AS a, n AS b", "a DESC, b NULLS FIRST", "a"},
		{"group_number AS a, n AS b", "a, b DESC", "a"},
		{"group_number AS a, group_number AS b, n AS c", "a, b, c", "a, b"},
		{"group_number AS a, group_number AS b, n AS c", "a, b, c DESC", "a, b"},
		{"group_number AS a, n AS b, group_number AS c", "a, b, c", "a, c"},
		{"group_number::varchar AS a, n::text::citext AS b", "a varchar_pattern_ops, b", "a"},
		{"group_number::varchar AS a, n::text AS b", `a bpchar_ops, b COLLATE "POSIX"`, "a"},
		{"ARRAY[group_number] AS a, ARRAY[n::text] AS b, (1, 1)::pair AS c", "a, b, c", "a"},
		{"ARRAY[group_number]::numbers AS a, n::text::ltree AS b, 'x'::nested_label AS c", "a, b, c", "a"},
		{"'x'::label_domain AS a, int4range(n, n + 1) AS b", "a, b", "a"},
		{`n::code COLLATE "POSIX" AS a`, "a", "value"},
		{`n::text::name COLLATE "POSIX" AS a`, "a", "value"},
		{`n::login COLLATE "C" AS a`, "a", "value"},
		{`n::nested_code COLLATE "default" AS a`, "a", "value"},
		{"n::varchar AS a", "a bpchar_ops", "value"},
		{"n AS a", "a", "value, a"},
	} {
		var keyNames []string
		for element := range strings.SplitSeq(testCase.key, ", ") {
			keyNames = append(keyNames, element[:1])
		}
		slices.Sort(keyNames)
		for _, analyzedRowCount := range []int{0, 5000} {
			pgtest.Exec(t, f.conn, fmt.Sprintf(`DROP TABLE IF EXISTS looked_up;
				CREATE TABLE looked_up AS SELECT %[1]s, n AS value FROM generate_series(1, %d) n, abs(n) group_number;
				CREATE UNIQUE INDEX ON looked_up (%s); CREATE INDEX ON looked_up (%s); ANALYZE looked_up; DELETE FROM looked_up;
				INSERT INTO looked_up SELECT %[1]s, n FROM generate_series(10001, 10000 + %[5]d) n, abs(0) group_number`,
				testCase.selectList, analyzedRowCount, testCase.key, testCase.otherIndex, lookupRowCount))
			for _, operation := range []rowset.Operation{
				{Kind: rowset.Delete}, {Kind: rowset.Update, Unchanged: strings.Repeat("\x00", len(keyNames)) + "\x01"},
				{Kind: rowset.Move}, {Kind: rowset.Update, IsRecurring: true}, {Kind: rowset.Update, IsRecurring: true},
			} {
				f.checkReadCount(fmt.Sprintf("%+v, analyzed with %d rows", testCase, analyzedRowCount), keyNames, operation, true)
			}
		}
	}
}

// The rows are created from text, as those with the default of an added column are.
func TestKeylessDeleteTakesLinearTime(t *testing.T) {
	f := newLookupFixture(t)
	const packedID = "((n::int8 << 32) + n)"
	formatConstants := func(count int) (selectList string) {
		for index := range count {
			selectList += fmt.Sprintf("json '1' AS constant_%d, ", index)
		}
		return selectList
	}
	constantColumns := formatConstants(maxHashedColumns)
	for isIndexed, expressions := range map[bool][]string{
		true: {
			"to_json(n)", "n::text::citext", "ARRAY[n]", "int4range(0, n)", "int4multirange(int4range(0, n))", "point(n, n)", "n::money", "n::bit(16)", "n::nested_code",
			"array_fill('x'::label_domain, ARRAY[n])", "('Ab' || n)::login", `('Ab' || n)::login COLLATE "C"`, "to_tsvector('simple', n::text)", "'x'::nested_label AS label, n",
			packedID, packedID + "::large_id", strings.ReplaceAll(constantColumns, "json '1'", packedID) + "n",
			"(n, 1)::pair", "ARRAY[(n, 1)::pair]", "n::text::ltree", "('a & (!b & c) <-> ' || n)::tsquery", "ARRAY[('a & !b <-> ' || n)::tsquery]",
			constantColumns + "n",
			"(1, 1)::pair AS constant, " + packedID, formatConstants(maxHashedColumns+maxInlineDigestedColumns-2) + "n",
		},
		false: {formatConstants(maxHashedColumns+maxInlineDigestedColumns) + "n"},
	} {
		for _, expression := range expressions {
			for _, otherColumn := range []string{"", ", text 'constant' AS kind"} {
				pgtest.Exec(t, f.conn, fmt.Sprintf("DROP TABLE IF EXISTS looked_up; CREATE TABLE looked_up AS SELECT %s AS digest %s FROM generate_series(1, %d) n",
					expression, otherColumn, lookupRowCount))
				f.checkReadCount(expression+otherColumn, nil, rowset.Operation{Kind: rowset.Delete}, isIndexed)
			}
		}
	}
}
