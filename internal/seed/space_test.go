package seed

import (
	"errors"
	"syscall"
	"testing"

	"slipstream/internal/postgres/pgtest"
)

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

func TestOutOfLineValuesCountForTheRequiredSpace(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE documents (id int PRIMARY KEY, content text); ALTER TABLE documents ALTER content SET STORAGE EXTERNAL;
		INSERT INTO documents SELECT i, repeat('x', 100000) FROM generate_series(1, 200) i`, nil)
	pgtest.WaitUntil(t, "the statistics have the chunks", func() bool {
		return pgtest.QueryValue[bool](t, f.conn, "SELECT pg_stat_get_live_tuples(reltoastrelid) > 0 FROM pg_class WHERE oid = 'documents'::regclass")
	})
	f.config.MeasureFreeSpace = func() int64 { return 8 << 20 }
	if _, err := Run(t.Context(), f.config); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("Run returned %v, expected ENOSPC", err)
	}
}
