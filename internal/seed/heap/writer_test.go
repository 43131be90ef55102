package heap

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/pgclient"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/storefiles/backup"
)

type fixture struct {
	*testing.T
	server *pgtest.Server
	conn   *pgx.Conn
}

func (f fixture) require(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f fixture) openWriter(name string) *Writer {
	f.Helper()
	writer, err := Open(f.Context(), f.conn, Config{
		Connect:       func(ctx context.Context) (*pgx.Conn, error) { return pgx.Connect(ctx, f.server.TCPDSN()) },
		DataDirectory: f.server.DataDirectory(), TableName: name, TableOID: pgtest.QueryValue[uint32](f, f.conn, "SELECT $1::text::regclass::oid", name),
	})
	f.require(err)
	f.Cleanup(writer.Close)
	return writer
}

// copyQueries writes the results of the queries concurrently.
func (f fixture) copyQueries(writer *Writer, columnList string, queries ...string) error {
	f.Helper()
	var group errgroup.Group
	for _, query := range queries {
		var rows bytes.Buffer
		_, err := f.conn.PgConn().CopyTo(f.Context(), &rows, "COPY ("+query+") TO STDOUT (FORMAT binary)")
		f.require(err)
		group.Go(func() error {
			_, err := writer.CopyRows(f.Context(), &rows, columnList, "(FORMAT binary)")
			return err
		})
	}
	return group.Wait()
}

func (f fixture) expectValue(expected any, query string) {
	f.Helper()
	if actual := pgtest.QueryValue[string](f, f.conn, "SELECT ("+query+")::text"); actual != fmt.Sprint(expected) {
		f.Errorf("%s returned %s, expected %v", query, actual, expected)
	}
}

// expectIntactCopy compares a table with the result of a query, and checks its pages and those of its TOAST table.
func (f fixture) expectIntactCopy(name, query string) {
	f.Helper()
	f.expectValue(0, fmt.Sprintf("SELECT count(*) FROM (SELECT t::text FROM %s t UNION ALL SELECT q::text FROM (%s) q) u(r) GROUP BY r HAVING count(*) <> 2 UNION SELECT 0", name, query))
	f.expectValue(0, fmt.Sprintf("SELECT count(*) FROM verify_heapam('%s', check_toast => true)", name))
	heaps := fmt.Sprintf("(SELECT unnest(ARRAY[oid, nullif(reltoastrelid, 0)]) FROM pg_class WHERE oid = '%s'::regclass) h(heap)", name)
	f.expectValue(0, "SELECT count(*) FROM "+heaps+", pg_visibility(heap) WHERE NOT (all_frozen AND all_visible AND pd_all_visible)")
	f.expectValue(0, "SELECT count(*) FROM "+heaps+", pg_check_frozen(heap)")
	f.expectValue(0, "SELECT count(*) FROM "+heaps+`, generate_series(0, pg_relation_size(heap) / 8192 - 1) block,
		heap_page_items(get_raw_page(heap::regclass::text, block)) WHERE t_ctid <> format('(%s,%s)', block, lp)::tid`)
}

const (
	itemColumns = "(id, flag, short, stored, amount, compressed, plain, document)"
	itemsSQL    = `
CREATE TABLE expected (id int NOT NULL, flag bool, dropped bigint, short text, stored text, amount float8, compressed text, plain text, document jsonb,
	doubled numeric(12, 2) GENERATED ALWAYS AS (id * 2) STORED) WITH (fillfactor = 50);
ALTER TABLE expected DROP dropped, ALTER stored SET STORAGE EXTERNAL, ALTER plain SET STORAGE PLAIN;
CREATE TABLE item (id int NOT NULL, flag bool, dropped bigint, short text, stored text, amount float8, compressed text, plain text, document jsonb,
	doubled numeric(12, 2) GENERATED ALWAYS AS (id * 2) STORED) WITH (fillfactor = 50);
ALTER TABLE item DROP dropped, ALTER stored SET STORAGE EXTERNAL, ALTER plain SET STORAGE PLAIN;
INSERT INTO expected SELECT i, nullif(i % 2 = 0, true), repeat('s', i % 140), CASE WHEN i % 7 = 0 THEN repeat('e', 3992 + i % 3) END, nullif(i % 5, 0),
	repeat('c', i % 11 * 400), repeat('p', i % 4), CASE WHEN i % 21 = 0 THEN (SELECT jsonb_agg(md5(i || ' ' || j) || 'repeated text') FROM generate_series(1, 300) j) END
FROM generate_series(1, 6000) i`
)

func formatItemQueries(remainders ...int) (queries []string) {
	for _, remainder := range remainders {
		queries = append(queries, fmt.Sprintf("SELECT %s FROM expected WHERE id %% 6 = %d", itemColumns[1:len(itemColumns)-1], remainder))
	}
	return queries
}

func TestWriter(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, map[string]string{"autovacuum": "off"}, "--data-checksums")
	server.RequireExtensions(t, "amcheck", "pg_visibility", "pageinspect")
	conn := server.Open(t)
	pgtest.Exec(t, conn, "CREATE EXTENSION amcheck; CREATE EXTENSION pg_visibility; CREATE EXTENSION pageinspect")
	run := func(name string, test func(fixture)) {
		t.Run(name, func(t *testing.T) { test(fixture{t, server, conn}) })
	}

	run("concurrent batches resume without WAL", func(f fixture) {
		pgtest.Exec(f, conn, itemsSQL)
		pgtest.Exec(f, conn, "VACUUM FREEZE expected")
		walStart := pgtest.QueryValue[string](f, conn, "SELECT pg_current_wal_insert_lsn()::text")
		writer := f.openWriter("item")
		f.require(f.copyQueries(writer, itemColumns, formatItemQueries(0, 1)...))
		ends, err := writer.Sync()
		f.require(err)
		path := filepath.Join(server.DataDirectory(), ends[0].Path)
		synced, err := os.ReadFile(path)
		f.require(err)
		f.require(f.copyQueries(writer, itemColumns, formatItemQueries(2, 3)...))
		f.require(Restore(server.DataDirectory(), ends))

		writer = f.openWriter("item")
		f.require(errors.Join(f.copyQueries(writer, itemColumns, formatItemQueries(2, 3, 4)...), f.copyQueries(writer, itemColumns, formatItemQueries(5)...)))
		f.require(writer.Finish(f.Context(), conn))
		f.expectValue(true, "pg_current_wal_insert_lsn() - '"+walStart+"' < pg_table_size('item') / 4")
		f.expectIntactCopy("item", "TABLE expected")
		f.expectValue(true, "abs(pg_relation_size('item')::float8 / pg_relation_size('expected') - 1) < 0.1")
		f.expectValue(0, `SELECT count(*) FROM item i JOIN expected e USING (id)
			WHERE (pg_column_size(i.plain), pg_column_size(i.stored)) IS DISTINCT FROM (pg_column_size(e.plain), pg_column_size(e.stored))`)
		pgtest.Exec(f, conn, "CREATE INDEX ON item (id); CHECKPOINT")
		if content, err := os.ReadFile(path); err != nil || !bytes.HasPrefix(content, synced) {
			f.Errorf("a page that Sync had confirmed was written again (%v)", err)
		}
		for _, name := range []string{"item", "expected"} {
			pgtest.Exec(f, conn, fmt.Sprintf("UPDATE %s SET id = -id WHERE id %% 2 = 0; DELETE FROM %[1]s WHERE id %% 3 = 0", name))
			pgtest.Exec(f, conn, "VACUUM (FREEZE) "+name)
		}
		f.expectValue(0, "SELECT count(*) FROM (TABLE item EXCEPT ALL TABLE expected) d")
	})

	run("a batch crosses the end of a segment", func(f fixture) {
		pgtest.Exec(f, conn, "CREATE TABLE large (id int)")
		path := filepath.Join(server.DataDirectory(), pgtest.QueryValue[string](f, conn, "SELECT pg_relation_filepath('large')"))
		f.require(os.Truncate(path, (backup.SegmentPages-2)*pageBytes))
		writer := f.openWriter("large")
		f.require(errors.Join(f.copyQueries(writer, "", "SELECT generate_series(1, 50000)"), writer.Finish(f.Context(), conn)))
		f.expectValue(50000, fmt.Sprintf("SELECT count(DISTINCT id) FROM large WHERE ctid >= '(%d,0)'", backup.SegmentPages-2))
		f.expectValue(true, "SELECT all_frozen = pg_relation_size('large') / 8192 FROM pg_visibility_map_summary('large')")
	})

	run("values keep what their modifiers would change", func(f fixture) {
		pgtest.Exec(f, conn, `CREATE TABLE parent (code char(3), amount numeric(5, 1)) PARTITION BY LIST (amount);
			CREATE TABLE part PARTITION OF parent FOR VALUES IN (1.25); CREATE TABLE other PARTITION OF parent DEFAULT`)
		writer := f.openWriter("other")
		const query = "SELECT 'a'::bpchar, 2.25"
		f.require(errors.Join(f.copyQueries(writer, "", query), writer.Finish(f.Context(), conn)))
		f.expectIntactCopy("other", query)
		if err := f.copyQueries(f.openWriter("part"), "", query); !pgclient.IsRowFailure(err) {
			f.Errorf("a row outside the partition's bounds gave %v", err)
		}
	})

	run("unsupported tables", func(f fixture) {
		pgtest.Exec(f, conn, "CREATE TABLE located (id int, home oid GENERATED ALWAYS AS (tableoid) STORED); CREATE TABLE narrow (code varchar(3)); CREATE TABLE indexed (id int PRIMARY KEY)")
		pgtest.Exec(f, conn, "UPDATE pg_attribute SET atttypmod = -1 WHERE attrelid = 'narrow'::regclass")
		if err := f.copyQueries(f.openWriter("indexed"), "", "SELECT 1"); !errors.Is(err, ErrUnsupported) {
			f.Errorf("a table with an index gave %v", err)
		}
		if err := f.copyQueries(f.openWriter("located"), "(id)", "SELECT 1"); !errors.Is(err, ErrUnsupported) {
			f.Errorf("a column that depends on tableoid gave %v", err)
		}
		if err := f.copyQueries(f.openWriter("narrow"), "", "SELECT string_agg(md5(i::text), '') FROM generate_series(1, 1000) i"); !errors.Is(err, ErrUnsupported) {
			f.Errorf("an out-of-line value for a table without a TOAST table gave %v", err)
		}
	})

	run("rows that are only in the session's buffers fail the batch", func(f fixture) {
		pgtest.Exec(f, conn, "CREATE TABLE buffered (id int)")
		writer := f.openWriter("buffered")
		f.require(f.copyQueries(writer, "", "SELECT 1"))
		pgtest.Exec(f, writer.idle[0].conn, "TRUNCATE pg_temp.eviction")
		if err := f.copyQueries(writer, "", "SELECT 2"); !errors.Is(err, ErrUnsupported) {
			f.Errorf("the batch gave %v", err)
		}
	})
}

func TestRestoreShortensEachSegment(t *testing.T) {
	t.Parallel()
	const full = backup.SegmentPages
	for pageCount, expected := range map[int64]map[string]int64{
		0: {"1": 0, "1.1": 0, "1_vm": 0}, 2: {"1": 2, "1.1": 0, "1_vm": 0}, full: {"1": full, "1.1": 0}, full + 4: {"1": full, "1.1": 4},
		2 * full: {"1": full, "1.1": full}, 2*full + 1: nil,
	} {
		directory := t.TempDir()
		for _, name := range []string{"1", "1.1", "1_vm"} {
			if path := filepath.Join(directory, name); errors.Join(os.WriteFile(path, nil, 0o600), os.Truncate(path, full*pageBytes)) != nil {
				t.Fatal("cannot create ", path)
			}
		}
		if err := Restore(directory, []FileEnd{{Path: "1", PageCount: pageCount}}); (err != nil) != (expected == nil) || err != nil && !errors.Is(err, ErrFilesLost) {
			t.Errorf("the restore of %d pages returned %v", pageCount, err)
		}
		for name, expectedCount := range expected {
			if info, err := os.Stat(filepath.Join(directory, name)); err != nil || info.Size() != expectedCount*pageBytes {
				t.Errorf("after the restore of %d pages, file %s is %v (%v), expected %d pages", pageCount, name, info, err, expectedCount)
			}
		}
	}
}

// FuzzRelocatePage takes the one row of a page.
func FuzzRelocatePage(f *testing.F) {
	header := []byte{attributeCountOffset: 3, infomaskOffset: hasExternal | hasNull, dataOffsetOffset: 24, nullBitsOffset: 0b111}
	f.Add(append(header, 7, 'a', 'b', 0, 1, 2, 3, 4, externalHeader, onDiskTag, 0, 16, 0, 0, 0, 8, 0, 0, 1, 0, 0, 0, 2, 0, 0, 0))
	f.Fuzz(func(t *testing.T, row []byte) {
		var p page
		initializePage(&p)
		start := pageBytes - min(len(row), pageBytes/2)
		byteOrder.PutUint16(p[lowerOffset:], pageHeaderBytes+linePointerBytes)
		byteOrder.PutUint32(p[pageHeaderBytes:], uint32(start|linePointerNormal<<15|copy(p[start:], row)<<17))
		r := relocator{attributes: []attribute{{-1, 4}, {4, 4}, {-1, 8}}, toastOID: 9, chunkBytes: 1996}
		if err := r.relocatePage(&p, 70000); err == nil && (r.rowCount != 1 || !backup.IsPageValid(&p, 70000)) {
			t.Errorf("the page has %d rows or a wrong checksum", r.rowCount)
		}
	})
}
