package apply

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

// Statements with many rows or with jsonb pass raw arrays, unless one value has no raw form.
func TestRawArraysAndKeptValuesGiveThePrimarysRows(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: `
		CREATE TYPE label AS ENUM ('a');
		CREATE TABLE item (id bigint PRIMARY KEY, flag bool, small int2, whole int4, single float4, wide float8, day date, moment timestamptz(3), token uuid,
			name varchar(20), code char(5), body text, bytes bytea, price numeric(12, 2), amount numeric, document jsonb, plain json, label label, list int[]);
		CREATE VIEW sample(a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s) AS SELECT n, n % 2 = 0, nullif(n % 9, 0)::int2, -n, n / 3.0, nullif(n % 5, 0) / 7.0, date '2020-01-01' + n, to_timestamp(n / 7.0),
			md5(n::text)::uuid, 'é' || n, nullif(n % 70, 1)::text, repeat('ö', n % 5), int4send(n), n / 3.0, n / 7.0,
			CASE WHEN n % 11 > 0 THEN jsonb_build_object('n', n / 8.0, 'text', repeat(E'"\n😀', n % 40), 'list', jsonb_build_array(n, true, NULL, '{}'::jsonb)) END,
			to_json(n), 'a'::label, ARRAY[n]
		FROM (SELECT generate_series(1, 3000)) numbers(n)`})
	const compressionSQL = `SELECT string_agg(concat_ws(' ', pg_column_compression(body), pg_column_compression(bytes), pg_column_compression(document),
		pg_column_compression(plain)), ',' ORDER BY id) FROM item WHERE id IN (1, 2)`
	for _, sql := range []string{
		"INSERT INTO item TABLE sample",
		"UPDATE item SET whole = whole + 1, document = document || '{\"added\": -0.0010}'",
		"UPDATE item SET small = NULL WHERE id <= 40",
		"ALTER TABLE item DROP list", // No range of keys is updated in a table with an array.
		"UPDATE item SET whole = whole + 1, body = body || 'x' WHERE id % 7 > 0",
		"UPDATE item SET amount = CASE id WHEN 700 THEN 'NaN' ELSE amount + 1 END",
		"INSERT INTO item (id, document) SELECT -id, CASE id WHEN 50 THEN '1e300' ELSE document END FROM item WHERE id <= 100",
		`UPDATE item SET body = repeat('b', 3000), bytes = repeat('c', 3000)::bytea, document = to_jsonb(repeat('d', 3000)), plain = to_json(repeat('e', 3000)) WHERE id IN (1, 2)`,
		"UPDATE item SET whole = 0 WHERE id IN (1, 2)",
		`UPDATE item SET body = repeat('B', 3000), bytes = repeat('C', 3000)::bytea, document = to_jsonb(repeat('D', 3000)), plain = NULL WHERE id = 1`,
		"DO $$ BEGIN ALTER TABLE item ALTER body SET COMPRESSION lz4, ALTER bytes SET COMPRESSION lz4; EXCEPTION WHEN feature_not_supported THEN END $$",
		"UPDATE item SET body = body || '', bytes = bytes || '' WHERE id IN (1, 2)",
	} {
		c.ExecPrimary(t, sql)
		c.CompareTables(t)
		expected := pgtest.QueryValue[string](t, c.ConnectPrimary(t), compressionSQL)
		if actual := pgtest.QueryValue[string](t, c.ConnectReplicaWithLongWait(t, 0), compressionSQL); actual != expected {
			t.Errorf("after %s the compression methods are %q, expected %q", sql, actual, expected)
		}
	}
}
