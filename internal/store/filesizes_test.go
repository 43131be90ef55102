package store

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"slipstream/internal/postgres/pgtest"
)

// sizeFixture is a server whose table big was last checkpointed and recorded with 10,000 rows.
type sizeFixture struct {
	*fixture
	guard *SizeGuard
}

func (f *sizeFixture) exec(statements ...string) {
	for _, sql := range statements {
		pgtest.Exec(f.t, f.conn, sql)
	}
}

func (f *sizeFixture) recordSizes() { f.require(f.guard.RecordSizes(f.t.Context(), f.conn)) }

func (f *sizeFixture) getFilePath(relationName string) string {
	return filepath.Join(f.server.DataDirectory(), pgtest.QueryValue[string](f.t, f.conn, "SELECT pg_relation_filepath($1::text::regclass)", relationName))
}

func (f *sizeFixture) getTableSize() int64 {
	return pgtest.QueryValue[int64](f.t, f.conn, "SELECT pg_relation_size('big')")
}

func (f *sizeFixture) truncateByVacuum() {
	before := f.getTableSize()
	f.exec("DELETE FROM big WHERE id > 5000", "VACUUM big")
	if after := f.getTableSize(); after >= before {
		f.t.Fatalf("VACUUM left %d of %d bytes", after, before)
	}
}

func (f *sizeFixture) recycleWAL() {
	f.exec("INSERT INTO big VALUES (0)", "SELECT pg_switch_wal()", "INSERT INTO big VALUES (-1)", "CHECKPOINT")
}

// startServer starts the stopped server as a new replica process does.
func (f *sizeFixture) startServer() {
	f.guard = NewSizeGuard(f.server.Server, f.guard.path)
	f.require(f.guard.InspectFiles(f.t.Context()))
	f.require(f.server.Start(f.t.Context()))
	f.conn = f.server.Open(f.t)
}

func TestSizeGuard(t *testing.T) {
	t.Parallel()
	const growSQL = "INSERT INTO big SELECT generate_series(10001, 20000)"
	removeLastPage := func(path string) error {
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		return os.Truncate(path, info.Size()-pageBytes)
	}
	for stopName, isCrash := range map[string]bool{"crash": true, "shutdown": false} {
		t.Run(stopName, func(t *testing.T) {
			t.Parallel()
			server := pgtest.Start(t, map[string]string{"wal_level": "minimal", "max_wal_senders": "0", "autovacuum": "off"})
			for _, testCase := range []struct {
				name   string
				run    func(*sizeFixture)
				damage func(path string) error
			}{
				{name: "growth", run: func(f *sizeFixture) { f.exec(growSQL); f.recordSizes() }},
				{name: "vacuum", run: (*sizeFixture).truncateByVacuum},
				{name: "vacuum before its catalog update", run: func(f *sizeFixture) {
					f.truncateByVacuum()
					f.exec("UPDATE pg_class SET relpages = 1000 WHERE relname = 'big'")
				}},
				{name: "vacuum in recycled WAL", run: func(f *sizeFixture) { f.truncateByVacuum(); f.recycleWAL() }},
				{name: "truncate", run: func(f *sizeFixture) { f.exec("TRUNCATE big") }},
				{name: "rewrite", run: func(f *sizeFixture) { f.exec("VACUUM FULL big", "VACUUM FULL pg_class", "CHECKPOINT") }},
				{name: "drop", run: func(f *sizeFixture) { f.exec("DROP TABLE big", "CREATE TABLE big ()") }},
				{name: "unlogged", run: func(f *sizeFixture) { f.exec("ALTER TABLE big SET UNLOGGED"); f.recordSizes() }},
				{name: "power loss discards unsynced growth", run: func(f *sizeFixture) {
					path, size := f.getFilePath("big"), f.getTableSize()
					f.exec(growSQL)
					f.recordSizes()
					f.server.Kill()
					f.require(os.Truncate(path, size))
				}},
				{name: "missing file", damage: os.Remove},
				{name: "missing page", damage: removeLastPage},
				{name: "missing page after vacuum", run: (*sizeFixture).truncateByVacuum, damage: removeLastPage},
				{name: "missing page and recycled WAL", run: (*sizeFixture).recycleWAL, damage: removeLastPage},
				{name: "missing page of a rewritten table", run: func(f *sizeFixture) { f.exec("VACUUM FULL big"); f.recordSizes() }, damage: removeLastPage},
				{name: "recovery extends the short file", run: func(f *sizeFixture) { f.exec(growSQL); f.recordSizes() },
					damage: func(path string) error { return os.Truncate(path, pageBytes) }},
			} {
				t.Run(testCase.name, func(t *testing.T) {
					f := &sizeFixture{&fixture{t, server, server.Open(t)}, NewSizeGuard(server.Server, filepath.Join(t.TempDir(), "sizes.json"))}
					f.exec("DROP TABLE IF EXISTS big", "SELECT pg_switch_wal()", "CREATE TABLE big (id int PRIMARY KEY)",
						"INSERT INTO big SELECT generate_series(1, 10000)", "ANALYZE big", "CHECKPOINT")
					f.require(f.guard.CheckRelations(t.Context(), f.conn))
					f.recordSizes()
					if testCase.run != nil {
						testCase.run(f)
					}
					var path string
					if testCase.damage != nil {
						path = f.getFilePath("big")
					}
					if !isCrash {
						server.Stop()
					}
					server.Kill()
					if testCase.damage != nil {
						f.require(testCase.damage(path))
					}
					// A crash right after recovery must not change the result.
					f.startServer()
					server.Kill()
					f.startServer()
					err := f.guard.CheckRelations(t.Context(), f.conn)
					if testCase.damage == nil {
						f.require(err)
					} else if !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), `"big"`) {
						t.Errorf("got %v, expected ErrDamaged for table big", err)
					}
				})
			}
		})
	}
}
