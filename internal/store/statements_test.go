package store

import (
	"fmt"
	"slices"
	"testing"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/tablestate"
)

func TestRowsAreLookedUpAlthoughStatisticsShowNone(t *testing.T) {
	const rowCount = 200
	f, ctx := newFixture(t), t.Context()
	pgtest.Exec(t, f.conn, "CREATE TYPE public.pair AS (a int, b int); CREATE DOMAIN public.code AS varchar; CREATE TYPE public.label AS ENUM ('x')")
	writer := f.writeParts(ctx, 1)[0]
	f.require(writer.runCommand(ctx, "COMMIT"))
	for number, keys := range [][]string{
		{"n::bigint"}, {"n::varchar"}, {"n::public.code"}, {"n::char(5)"}, {"ARRAY[n, 1]"}, {"ARRAY[n::text]"}, {"(n, 1)::public.pair"}, {"int4range(n, n + 1)"},
		{"'x'::public.label", "n"}, {"n", `n::text COLLATE "C"`},
	} {
		name, keyNames := fmt.Sprint("looked_up_", number), []string{"a", "b"}[:len(keys)]
		selectList, keyList := keys[0]+" AS a", "a"
		if len(keys) > 1 {
			selectList, keyList = selectList+", "+keys[1]+" AS b", "a, b"
		}
		rowsSQL := fmt.Sprintf("SELECT %s, n AS value FROM generate_series(1, %d) n", selectList, rowCount)
		pgtest.Exec(t, f.conn, fmt.Sprintf("CREATE TABLE public.%s WITH (autovacuum_enabled = off) AS %s WITH NO DATA; ALTER TABLE public.%[1]s ADD PRIMARY KEY (%[3]s)", name, rowsSQL, keyList))
		f.require(writer.runCommand(ctx, fmt.Sprintf("BEGIN; INSERT INTO public.%s %s", name, rowsSQL)))
		pgtest.Exec(t, f.conn, "VACUUM (ANALYZE) public."+name)
		f.require(writer.runCommand(ctx, "COMMIT"))

		described := tablestate.Table{
			StoreOID: pgtest.QueryValue[uint32](t, f.conn, "SELECT $1::text::regclass::oid", "public."+name),
			Schema:   "public", Name: name, Columns: slices.Concat(keyNames, []string{"value"}), KeyColumns: keyNames,
		}
		columns, err := writer.loadColumns(ctx, []tablestate.Table{described})
		f.require(err)
		definition, err := newTableDefinition(described, columns[described.StoreOID])
		f.require(err)
		result := f.conn.PgConn().ExecParams(ctx, rowsSQL, nil, nil, nil, []int16{1}).Read()
		f.require(result.Err)
		var rows []rowset.Row
		for _, values := range result.Rows {
			var key change.Tuple
			for _, value := range values[:len(keys)] {
				key = key.AppendData(value)
			}
			rows = append(rows, rowset.Row{Key: key, Values: slices.Clip(key).AppendData(values[len(keys)])})
		}
		countReadEntries := func() int {
			return pgtest.QueryValue[int](t, writer.conn, "SELECT pg_stat_get_xact_tuples_returned($1::text::regclass)", "public."+name+"_pkey")
		}
		for _, operation := range []rowset.Operation{
			{Kind: rowset.Update}, {Kind: rowset.Update, IsRecurring: true}, {Kind: rowset.Update, Unchanged: "\x00\x00\x01"[2-len(keys):]}, {Kind: rowset.Delete},
		} {
			operation.Table, operation.Rows = definition.newTable(change.TableID(number+1)), rows
			f.require(writer.runCommand(ctx, "BEGIN"))
			earlierCount := countReadEntries()
			f.require(writer.Apply(ctx, []rowset.Operation{operation}))
			if count := countReadEntries() - earlierCount; count < rowCount || count > 4*rowCount {
				t.Errorf("key %s, kind %d: %d index entries were read for %d rows", keys, operation.Kind, count, rowCount)
			}
			operation.Rows, earlierCount = rows[:1], countReadEntries()
			_ = writer.Apply(ctx, []rowset.Operation{operation}) // A second delete finds no row.
			if count := countReadEntries() - earlierCount; count > 10 {
				t.Errorf("key %s, kind %d: %d index entries were read for one row", keys, operation.Kind, count)
			}
			f.require(writer.RollBack(ctx))
		}
	}
}
