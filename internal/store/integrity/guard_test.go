package integrity

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/store"
)

var guardStressDuration = flag.Duration("guard-stress", 4*time.Second, "duration of TestFileGuardAcceptsConcurrentMaintenance")

// guardFixture is a server whose table big was last checkpointed and recorded with 10,000 rows.
type guardFixture struct {
	t      *testing.T
	server *pgtest.Server
	conn   *pgx.Conn
	guard  *Guard
}

func (f *guardFixture) require(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *guardFixture) exec(statements ...string) {
	for _, sql := range statements {
		pgtest.Exec(f.t, f.conn, sql)
	}
}

func startGuardedServer(t *testing.T) *pgtest.Server {
	return pgtest.Start(t, map[string]string{"hot_standby": "off", "autovacuum": "off"})
}

func newGuardFixture(t *testing.T, server *pgtest.Server) *guardFixture {
	f := &guardFixture{t, server, server.Open(t), New(server.Server, filepath.Join(t.TempDir(), "sizes.json"))}
	f.exec("DROP TABLE IF EXISTS big", "SELECT pg_switch_wal()", "CREATE TABLE big (id int PRIMARY KEY)",
		"INSERT INTO big SELECT generate_series(1, 10000)", "ANALYZE big", "CHECKPOINT")
	f.require(f.guard.CheckRelations(t.Context(), f.conn))
	f.require(f.scrubStore())
	f.recordSizes()
	return f
}

func (f *guardFixture) recordSizes() { f.require(f.guard.RecordSizes(f.t.Context(), f.conn)) }

// scrubStore records the sizes, and scrubs enough pages for two passes.
func (f *guardFixture) scrubStore() error {
	err := f.guard.RecordSizes(f.t.Context(), f.conn)
	for round := 0; round < 6 && err == nil; round++ {
		err = f.guard.ScrubPages(f.t.Context(), f.conn)
	}
	return err
}

func (f *guardFixture) expectResult(err error, isDamaged bool) {
	f.t.Helper()
	if !isDamaged {
		f.require(err)
	} else if !errors.Is(err, store.ErrDamaged) || !strings.Contains(err.Error(), `"big"`) {
		f.t.Errorf("got %v, expected store.ErrDamaged for table big", err)
	}
}

func zeroPage(path string, pageIndex int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(make([]byte, pageBytes), pageIndex*pageBytes)
	return errors.Join(err, file.Close())
}

func (f *guardFixture) getFilePath(relationName string) string {
	return filepath.Join(f.server.DataDirectory(), pgtest.QueryValue[string](f.t, f.conn, "SELECT pg_relation_filepath($1::text::regclass)", relationName))
}

func (f *guardFixture) getTableSize() int64 {
	return pgtest.QueryValue[int64](f.t, f.conn, "SELECT pg_relation_size('big')")
}

func (f *guardFixture) truncateByVacuum() {
	before := f.getTableSize()
	f.exec("DELETE FROM big WHERE id > 5000", "VACUUM big")
	if after := f.getTableSize(); after >= before {
		f.t.Fatalf("VACUUM left %d of %d bytes", after, before)
	}
}

func (f *guardFixture) recycleWAL() {
	f.exec("INSERT INTO big VALUES (0)", "SELECT pg_switch_wal()", "INSERT INTO big VALUES (-1)", "CHECKPOINT")
}

// preallocateWAL adds so many segments of zeros that one of them is likely to be listed first.
func (f *guardFixture) preallocateWAL() {
	for index := range 200 {
		path := filepath.Join(f.server.DataDirectory(), "pg_wal", fmt.Sprintf("0000000100000009%08X", index))
		f.require(errors.Join(os.WriteFile(path, nil, 0o600), os.Chmod(path, 0o644), os.Truncate(path, 16<<20)))
		f.t.Cleanup(func() { _ = os.Remove(path) })
	}
}

// startServer starts the stopped server as a new replica process does.
func (f *guardFixture) startServer() {
	f.guard = New(f.server.Server, f.guard.record.path)
	f.require(f.guard.InspectFiles(f.t.Context()))
	f.require(f.server.Start(f.t.Context()))
	f.conn = f.server.Open(f.t)
}

func TestFileGuard(t *testing.T) {
	t.Parallel()
	const growSQL = "INSERT INTO big SELECT generate_series(10001, 20000)"
	removeLastPage := func(path string) error {
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		return os.Truncate(path, info.Size()-pageBytes)
	}
	for _, stopName := range []string{"crash", "shutdown", "running"} {
		t.Run(stopName, func(t *testing.T) {
			t.Parallel()
			server := startGuardedServer(t)
			for _, testCase := range []struct {
				name   string
				run    func(*guardFixture)
				damage func(path string) error
			}{
				{name: "growth", run: func(f *guardFixture) { f.exec(growSQL); f.recordSizes() }},
				{name: "vacuum", run: (*guardFixture).truncateByVacuum},
				{name: "vacuum before its catalog update", run: func(f *guardFixture) {
					f.truncateByVacuum()
					f.exec("UPDATE pg_class SET relpages = 1000 WHERE relname = 'big'")
				}},
				{name: "vacuum beside preallocated WAL", run: func(f *guardFixture) { f.preallocateWAL(); f.truncateByVacuum() }},
				{name: "vacuum in recycled WAL", run: func(f *guardFixture) { f.truncateByVacuum(); f.recycleWAL() }},
				{name: "truncate", run: func(f *guardFixture) { f.exec("TRUNCATE big") }},
				{name: "rewrite", run: func(f *guardFixture) { f.exec("VACUUM FULL big", "VACUUM FULL pg_class", "CHECKPOINT") }},
				{name: "drop", run: func(f *guardFixture) { f.exec("DROP TABLE big", "CREATE TABLE big ()") }},
				{name: "unlogged", run: func(f *guardFixture) { f.exec("ALTER TABLE big SET UNLOGGED"); f.recordSizes() }},
				{name: "power loss discards unsynced growth", run: func(f *guardFixture) {
					path, size := f.getFilePath("big"), f.getTableSize()
					f.exec(growSQL)
					f.recordSizes()
					if stopName != "running" {
						f.server.Kill()
						f.require(os.Truncate(path, size))
					}
				}},
				{name: "vacuum and growth between two records", run: func(f *guardFixture) { f.truncateByVacuum(); f.exec(growSQL) }},
				{name: "vacuum and unused pages between two records", run: func(f *guardFixture) {
					path, size := f.getFilePath("big"), f.getTableSize()
					f.truncateByVacuum()
					f.require(os.Truncate(path, 2*size)) // A bulk extension adds zero pages without WAL.
					f.recordSizes()
					f.recycleWAL()
				}},
				{name: "missing file", damage: os.Remove},
				{name: "missing page", damage: removeLastPage},
				{name: "missing page after vacuum", run: (*guardFixture).truncateByVacuum, damage: removeLastPage},
				{name: "missing page and recycled WAL", run: (*guardFixture).recycleWAL, damage: removeLastPage},
				{name: "missing page above relpages and recycled WAL", run: func(f *guardFixture) { f.exec(growSQL); f.recordSizes(); f.recycleWAL() }, damage: removeLastPage},
				{name: "zeroed page", damage: func(path string) error { return zeroPage(path, 7) }},
				{name: "zeroed page of later growth", run: func(f *guardFixture) {
					f.exec(growSQL)
					f.recordSizes()
					f.exec("CHECKPOINT")
					f.require(f.scrubStore())
					f.recordSizes()
				}, damage: func(path string) error { return zeroPage(path, 70) }},
				{name: "version 1 record", run: func(f *guardFixture) { f.writeVersion1Record(); f.truncateByVacuum() }},
				{name: "missing page and version 1 record", run: (*guardFixture).writeVersion1Record, damage: removeLastPage},
				{name: "missing page of a rewritten table", run: func(f *guardFixture) { f.exec("VACUUM FULL big"); f.recordSizes() }, damage: removeLastPage},
				{name: "recovery extends the short file", run: func(f *guardFixture) { f.exec(growSQL); f.recordSizes() },
					damage: func(path string) error { return os.Truncate(path, pageBytes) }},
			} {
				t.Run(testCase.name, func(t *testing.T) {
					f := newGuardFixture(t, server)
					if testCase.run != nil {
						testCase.run(f)
					}
					var path string
					if testCase.damage != nil {
						path = f.getFilePath("big")
					}
					switch stopName {
					case "shutdown":
						server.Stop()
					case "crash":
						server.Kill()
					}
					if testCase.damage != nil {
						f.require(testCase.damage(path))
					}
					var err error
					if stopName != "running" {
						// A crash right after recovery must not change the result.
						f.startServer()
						server.Kill()
						f.startServer()
						err = f.guard.CheckRelations(t.Context(), f.conn)
					}
					if err == nil && (stopName == "running" || testCase.damage == nil || strings.HasPrefix(testCase.name, "zeroed")) {
						err = f.scrubStore()
					}
					f.expectResult(err, testCase.damage != nil)
				})
			}
		})
	}
}

func TestFileGuardFindsTruncationsWithAnyWALSegmentSize(t *testing.T) {
	t.Parallel()
	for _, mebibytes := range []string{"1", "64"} {
		t.Run(mebibytes+"MB", func(t *testing.T) {
			t.Parallel()
			f := newGuardFixture(t, pgtest.Start(t, map[string]string{"autovacuum": "off", "min_wal_size": "128MB"}, "--wal-segsize", mebibytes))
			f.truncateByVacuum()
			f.require(f.scrubStore())

			f.exec("DELETE FROM big", "VACUUM big")
			f.server.Kill()
			f.startServer()
			f.require(f.guard.CheckRelations(t.Context(), f.conn))
		})
	}
}

func (f *guardFixture) writeVersion1Record() {
	bounds := pgtest.QueryValue[string](f.t, f.conn, `SELECT json_build_object(
		'start', json_build_object('lsn', redo_lsn, 'segment', redo_wal_file),
		'bytes', json_build_object(pg_relation_filepath('big'), pg_relation_size('big')))::text FROM pg_control_checkpoint()`)
	f.require(os.WriteFile(f.guard.record.path, fmt.Appendf(nil, `{"version": 1, "synced": %s, "observed": %[1]s}`, bounds), 0o600))
}

// Each writer truncates and regrows its table far more often than the guard measures it.
func TestFileGuardAcceptsConcurrentMaintenance(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, map[string]string{"hot_standby": "off", "wal_keep_size": "512MB", "shared_buffers": "2MB"})
	f := newGuardFixture(t, server)
	for range 2 {
		ctx, cancel := context.WithTimeout(t.Context(), *guardStressDuration/2)
		var writers sync.WaitGroup
		for index := range 3 {
			conn := server.Open(t)
			pgtest.Exec(t, conn, fmt.Sprintf("CREATE TABLE IF NOT EXISTS churn%d (id serial PRIMARY KEY, padding char(500))", index))
			writers.Go(func() {
				copySQL := "COPY churn# (padding) FROM PROGRAM 'seq " + strconv.Itoa(500+1000*index) + "'"
				statements := [][]string{
					{copySQL}, {copySQL}, {copySQL}, {"BEGIN", copySQL, "ROLLBACK"}, {"CHECKPOINT"}, {"CHECKPOINT"}, {"VACUUM churn#"}, {"TRUNCATE churn#"}, {"VACUUM FULL churn#"},
					{"DELETE FROM churn#", "VACUUM churn#", copySQL}, {"DELETE FROM churn# WHERE ctid > '(20,0)'", "VACUUM ANALYZE churn#", copySQL}, {"REINDEX TABLE CONCURRENTLY churn#"},
				}
				for {
					for _, sql := range statements[rand.IntN(len(statements))] {
						if _, err := conn.Exec(t.Context(), strings.ReplaceAll(sql, "#", strconv.Itoa(index))); err != nil {
							if ctx.Err() == nil && pgtest.GetSQLState(err) != "40P01" {
								t.Errorf("%s: %v", sql, err)
							}
							return
						}
					}
				}
			})
		}
		var err error
		for err == nil && ctx.Err() == nil {
			err = f.scrubStore()
			time.Sleep(rand.N(200 * time.Millisecond))
		}
		cancel()
		server.Kill()
		writers.Wait()
		f.require(err)
		f.startServer()
		f.require(f.guard.CheckRelations(t.Context(), f.conn))
		f.require(f.scrubStore())
	}
}

func FuzzDecodeGuardRecord(f *testing.F) {
	f.Add([]byte(`{"version":1,"observed":{"start":{"lsn":"0/1"},"bytes":{"a":8192}},"short_files":{"a":{"bytes":-1}}}`))
	f.Add([]byte(`{"version":2,"files":{"a":{"pages":2,"growth":[{"lsn":1,"pages":2}],"used_pages":[{"start":0,"end":1}]},"b":null}}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		record := guardRecord{Files: map[string]*fileRecord{}}
		if record.decode(content) != nil {
			return
		}
		for path, file := range record.Files {
			file.applyCheckpoint(1)
			if file.limitPages(1); file.DurablePages > 1 {
				t.Errorf("file %s has %d durable pages after a limit of 1", path, file.DurablePages)
			}
		}
	})
}
