package seed

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres/pgtest"
)

const pagesSQL = `
CREATE FUNCTION noise(seed int, hash_count int) RETURNS text LANGUAGE sql RETURN (SELECT string_agg(md5(seed || ' ' || i), '') FROM generate_series(1, hash_count) i);
CREATE TYPE eviction AS ENUM ('a', 'b'); CREATE TYPE staged_rows AS (note text, amount numeric(6, 2)); CREATE DOMAIN body AS text NOT NULL DEFAULT 'x';
CREATE TABLE mixed (id int PRIMARY KEY, gone_text text, flag bool, label name, gone_uuid uuid, "a""b %s" text, tiny "char", span interval(2), mac macaddr, kind eviction,
	pair staged_rows, content body, numbers float8[], fixed bit(3), code char(5), at timetz(0), raw bytea, line_id tid,
	upper_content text GENERATED ALWAYS AS (upper(content)) STORED, prefix varchar(7) GENERATED ALWAYS AS (left(content, 7)) STORED);
ALTER TABLE mixed ALTER raw SET STORAGE EXTERNAL, ALTER numbers SET STORAGE MAIN, SET (toast_tuple_target = 128, fillfactor = 70);
INSERT INTO mixed SELECT i, 'gone', i % 3 = 0, nullif(i % 4, 0)::text, NULL, noise(i, i % 9 * 20), 'c', i * interval '1.234 s', '08:00:2b:01:02:03', 'a',
	(noise(i, i % 5 * 30), 1.5)::staged_rows, coalesce(noise(-i, i % 7 * 25), ''), array_fill(i / 7.0, ARRAY[i % 11 * 100]), '101', 'ab', '01:02:03+04', noise(i, i % 13 * 10)::bytea, '(1,2)'
FROM generate_series(1, 500) i;
ALTER TABLE mixed DROP gone_text, DROP gone_uuid, ADD added text DEFAULT 'added', ADD serial_number int GENERATED ALWAYS AS IDENTITY;
ALTER TABLE mixed ADD missing bigint DEFAULT 7, ADD last int; ALTER TABLE mixed DROP last; CREATE INDEX ON mixed (label, lower(prefix));
CREATE TABLE hashed (id int, code varchar(8) COLLATE "C", content text, PRIMARY KEY (code, id)) PARTITION BY HASH (code, id);
CREATE TABLE hashed_0 PARTITION OF hashed FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE hashed_1 (content text, gone int, code varchar(8) COLLATE "C" NOT NULL, id int NOT NULL); ALTER TABLE hashed_1 DROP gone;
ALTER TABLE hashed ATTACH PARTITION hashed_1 FOR VALUES WITH (MODULUS 2, REMAINDER 1);
INSERT INTO hashed SELECT i, i % 100, noise(i, i % 5 * 30) FROM generate_series(1, 600) i;
CREATE TABLE ranged (id int, code char(4), at timestamptz(0), kind eviction) PARTITION BY RANGE ((id % 10), at);
CREATE TABLE ranged_low PARTITION OF ranged FOR VALUES FROM (0, MINVALUE) TO (5, '2020-01-01') PARTITION BY LIST (code);
CREATE TABLE ranged_a PARTITION OF ranged_low FOR VALUES IN ('a', 'it''s', NULL); CREATE TABLE ranged_b PARTITION OF ranged_low DEFAULT; CREATE TABLE ranged_rest PARTITION OF ranged DEFAULT;
ALTER TABLE ranged_a REPLICA IDENTITY FULL; ALTER TABLE ranged_b REPLICA IDENTITY FULL; ALTER TABLE ranged_rest REPLICA IDENTITY FULL;
INSERT INTO ranged SELECT i, (ARRAY['a', 'it''s', 'b'])[i % 4], '2021-01-01', 'b' FROM generate_series(1, 9000) i;
CREATE TABLE textual (id int PRIMARY KEY, extra aclitem, amount numeric(10, 2), content text); INSERT INTO textual SELECT i, NULL, 1.5, noise(i, i % 5 * 40) FROM generate_series(1, 300) i;
CREATE TABLE violating (id int PRIMARY KEY, amount numeric(10, 4), code char(6), word varchar(9), at timestamp(6), amounts numeric(10, 4)[], bits varbit(8));
INSERT INTO violating SELECT i, 1.2345, 'abcdef', 'abcdefg  ', '2020-01-01 00:00:00.123456', '{1.2345}', '10101010' FROM generate_series(1, 3000) i;
UPDATE pg_attribute SET atttypmod = atttypmod - 2 WHERE attrelid = 'violating'::regclass AND atttypmod > 0;
CREATE EXTENSION moddatetime; CREATE TABLE touched (id int PRIMARY KEY, created_at timestamp(0), updated_at timestamp(0),
	changed_at timestamp(0) GENERATED ALWAYS AS (coalesce(updated_at, created_at)) STORED);
CREATE TRIGGER touch BEFORE UPDATE ON touched FOR EACH ROW EXECUTE FUNCTION moddatetime(updated_at);
INSERT INTO touched SELECT generate_series(1, 3000), 'epoch'; UPDATE touched SET id = id WHERE id % 2 = 0;
CREATE TABLE columnless (); ALTER TABLE columnless REPLICA IDENTITY FULL; INSERT INTO columnless SELECT FROM generate_series(1, 9000);
CREATE TABLE emptied (id int PRIMARY KEY, content text); INSERT INTO emptied SELECT i, noise(i, 100) FROM generate_series(1, 100) i; DELETE FROM emptied;
CREATE MATERIALIZED VIEW viewed AS SELECT id, content FROM hashed;
DO $$ BEGIN
	EXECUTE (SELECT format('CREATE TABLE wide (id int PRIMARY KEY, %s); INSERT INTO wide SELECT i, %s FROM generate_series(1, 30) i',
		string_agg(format('c%s text', n), ', '), string_agg(format('noise(i + %s, (i + %1$s) %% 4)', n), ', ')) FROM generate_series(1, 300) n);
END $$`

func TestPagesOfSeveralWritersEqualTheSourceAndAcceptWrites(t *testing.T) {
	t.Parallel()
	f := newFixture(t, pagesSQL, nil)
	f.primary.RequireExtensions(t, "amcheck")
	f.config.RangeBytes = 64 << 10
	tables := strings.Fields("mixed hashed_0 hashed_1 ranged_a ranged_b ranged_rest textual violating touched columnless emptied viewed wide")
	_, storeConn := f.runSeed(t)
	pgtest.Exec(t, storeConn, "SET default_transaction_read_only = off")
	pgtest.Exec(t, storeConn, "CREATE EXTENSION amcheck SCHEMA pg_catalog")
	checkTables := func() {
		f.compareTables(t, storeConn, tables...)
		for _, table := range tables {
			if messages := pgtest.QueryValue[[]string](t, storeConn, "SELECT array_agg(msg) FROM verify_heapam($1::text::regclass, check_toast => true)", "public."+table); len(messages) > 0 {
				t.Errorf("table %s is corrupt: %q", table, messages)
			}
			pgtest.Exec(t, storeConn, `SELECT bt_index_parent_check(indexrelid, heapallindexed => true) FROM pg_index JOIN pg_class c ON indrelid IN (c.oid, reltoastrelid)
				WHERE c.oid = 'public.`+table+"'::regclass")
		}
	}
	checkTables()
	for _, conn := range []*pgx.Conn{f.conn, storeConn} {
		pgtest.Exec(t, conn, `UPDATE public.mixed SET content = content || content, raw = raw || raw WHERE id % 2 = 0; DELETE FROM public.mixed WHERE id % 3 = 0;
			UPDATE public.hashed SET id = -id WHERE id % 2 = 0; INSERT INTO public.textual SELECT -id, extra, amount, content FROM public.textual`)
		pgtest.Exec(t, conn, "VACUUM FREEZE public.mixed, public.hashed, public.textual")
	}
	checkTables()
}
