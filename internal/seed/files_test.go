package seed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/seed/scan"
)

func TestRestoreShortensEachFork(t *testing.T) {
	t.Parallel()
	// With these sizes, one page of the visibility map covers four pages.
	const pageBytes = pageHeaderBytes + 1
	for _, test := range []struct {
		pageCount int64
		// expected has "x" for each written page and "0" for each empty one, by file.
		expected map[string]string
	}{
		{0, map[string]string{"1": "", "1.1": "", "1_vm": "", "1_fsm": ""}},
		{2, map[string]string{"1": "xx0", "1.1": "", "1_vm": ""}},
		{5, map[string]string{"1": "xxxxx", "1.1": "0", "1_vm": "x"}},
		{9, map[string]string{"1": "xxxxx", "1.1": "xxxx0", "1_vm": "xx"}},
		{10, map[string]string{"1.1": "xxxxx", "1.2": "0"}},
		{11, nil},
	} {
		files := storeFiles{directory: t.TempDir(), pageBytes: pageBytes, pagesPerSegment: 5}
		for _, name := range []string{"1", "1.1", "1_vm", "1_fsm"} {
			if err := os.WriteFile(filepath.Join(files.directory, name), bytes.Repeat([]byte("x"), 5*pageBytes), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if err := files.restore([]fileEnd{{Path: "1", PageCount: test.pageCount}}); (err != nil) != (test.expected == nil) || err != nil && !errors.Is(err, errFilesLost) {
			t.Errorf("the restore of %d pages returned %v", test.pageCount, err)
		}
		for name, expected := range test.expected {
			content, err := os.ReadFile(filepath.Join(files.directory, name))
			pages := strings.NewReplacer(strings.Repeat("x", pageBytes), "x", string(make([]byte, pageBytes)), "0").Replace(string(content))
			if err != nil || pages != expected {
				t.Errorf("after the restore of %d pages, file %s has %q (%v), expected %q", test.pageCount, name, pages, err, expected)
			}
		}
	}
}

func TestSeedThatCannotFitFailsBeforeItsFirstRow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE large (id int PRIMARY KEY, label text);
		INSERT INTO large SELECT i, repeat('x', 1000) FROM generate_series(1, 20000) i; ANALYZE large`, nil)
	f.config.MeasureFreeSpace = func() int64 { return 10 << 20 }
	if _, err := Run(t.Context(), f.config); !errors.Is(err, syscall.ENOSPC) || f.config.Progress.Get().CopiedRows > 0 {
		t.Errorf("Run returned %v after %d rows, expected ENOSPC before the first", err, f.config.Progress.Get().CopiedRows)
	}
	// Dead space does not count.
	pgtest.Exec(t, f.conn, "DELETE FROM large WHERE id % 10 > 0")
	pgtest.Exec(t, f.conn, "ANALYZE large")
	f.runSeed(t)
}

func TestLaterPieceWritesOnlyNewPagesAndNoWAL(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", nil)
	connect := func(ctx context.Context) (*pgx.Conn, error) { return connectStore(ctx, f.config, "postgres") }
	store, err := connect(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer primary.Close(store)
	pgtest.Exec(t, store, "CREATE TABLE public.item (id int, document text); ALTER TABLE public.item ALTER document SET STORAGE EXTERNAL")
	const documentBytes = 4 << 20
	table := &tableLoad{Table: &scan.Table{Table: tablestate.Table{StoreOID: pgtest.QueryValue[uint32](t, store, "SELECT 'public.item'::regclass::oid")}}}
	table.frozen = &frozenWriter{connect: connect, tableName: "public.item", storeOID: table.StoreOID}
	l := &loader{config: Config{DataDirectory: f.store.DataDirectory()}, recorder: &recorder{pending: map[change.TableID]copyRecord{}}}
	writePiece := func(id int) []fileEnd {
		if _, err := table.frozen.copyRows(t.Context(), strings.NewReader(fmt.Sprint(id, "\t", strings.Repeat("x", documentBytes), "\n")), "public.item", false); err != nil {
			t.Fatal(err)
		}
		if err := l.endPiece(t.Context(), table); err != nil {
			t.Fatal(err)
		}
		return l.recorder.pending[table.ID].FileEnds
	}
	firstEnds := writePiece(1)
	walStart := pgtest.QueryValue[string](t, store, "SELECT pg_current_wal_insert_lsn()::text")
	writePiece(2)
	if walBytes := pgtest.QueryValue[int64](t, store, "SELECT pg_current_wal_insert_lsn() - $1::text::pg_lsn", walStart); walBytes > documentBytes/4 {
		t.Errorf("the later piece has written %d bytes of WAL", walBytes)
	}
	if block := pgtest.QueryValue[int64](t, store, "SELECT (ctid::text::point)[0]::int8 FROM public.item WHERE id = 2 AND length(document) = $1", documentBytes); block < firstEnds[0].PageCount {
		t.Errorf("the later piece has written block %d, but the earlier one has recorded %d blocks", block, firstEnds[0].PageCount)
	}
}
