package clone

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgwire"
	"slipstream/internal/postgres"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/store"
	"slipstream/internal/store/integrity"
	"slipstream/internal/testsupport"
)

const testToken = "the token"

const fixtureSQL = `CREATE ROLE ` + store.Superuser + ` SUPERUSER LOGIN; CREATE EXTENSION amcheck;
	CREATE TABLE wide (id int PRIMARY KEY, amount int, padding text); CREATE INDEX ON wide (amount);
	INSERT INTO wide SELECT id, id, repeat(md5(id::text), 20) FROM generate_series(1, 40000) id;
	CREATE TABLE churn (id int PRIMARY KEY, padding text);
	CREATE TABLE replaced (id int PRIMARY KEY); CREATE TABLE prepared (id int)`

// digestSQL reads the heaps, and one index through the visibility map.
const digestSQL = `SELECT concat_ws(' ', (SELECT sum(hashtext(t::text)) FROM wide t), (SELECT sum(hashtext(t::text)) FROM churn t),
	(SELECT sum(id) FROM replaced), (SELECT count(*) FROM prepared), (SELECT sum(amount) FROM (SELECT amount FROM wide ORDER BY amount) sorted))`

// fixture is a source whose hooks run the test's statements.
type fixture struct {
	t       *testing.T
	server  *pgtest.Server
	guard   *integrity.Guard
	source  *Source
	address string
	stop    func() error
	// blockCount counts the blocks that the source has read.
	blockCount, maxWALBytes atomic.Int64

	// mutex guards the rest, and is held while beforeBlock runs.
	mutex       sync.Mutex
	conn        *pgx.Conn
	beforeBlock func()
	// expectedDigest is from the end of the latest round.
	expectedDigest string
}

func newFixture(t *testing.T) *fixture {
	settings := map[string]string{"hot_standby": "off", "autovacuum": "off", "min_wal_size": "2MB", "max_wal_size": "64MB"}
	installation, err := postgres.Find("")
	testsupport.RequireNoError(t, err)
	if installation.EnableWALCompression(settings); settings["wal_compression"] == "" {
		settings["wal_compression"] = "on"
	}
	f := &fixture{t: t, server: pgtest.Start(t, settings, "--data-checksums", "--wal-segsize", "1")}
	f.maxWALBytes.Store(1 << 30)
	f.guard, f.conn = integrity.New(f.server.Server, filepath.Join(t.TempDir(), "sizes.json")), f.server.Open(t)
	f.exec(fixtureSQL, "VACUUM wide", "CHECKPOINT")
	testsupport.RequireNoError(t, f.guard.CheckRelations(t.Context(), f.conn))
	f.source = &Source{GetToken: func() string { return testToken }, Logger: slog.New(slog.DiscardHandler)}
	f.address = serveSource(t, f.source)
	f.start()
	return f
}

// serveSource returns the address of a listener that hands its connections to source, as a gateway does.
func serveSource(t *testing.T, source *Source) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				if startup, err := pgwire.ReadStartup(conn, nil); err == nil {
					source.Serve(t.Context(), conn, startup.ProtocolOptions[OptionName], func() { _ = conn.Close() })
				}
			}()
		}
	}()
	return listener.Addr().String()
}

func (f *fixture) start() {
	ctx, cancel := context.WithCancel(context.Background())
	result, conn := make(chan error, 1), f.server.Open(f.t)
	f.stop = sync.OnceValue(func() error { cancel(); return <-result })
	f.t.Cleanup(func() { _ = f.stop() }) // It precedes the cleanup that closes conn.
	go func() {
		result <- f.source.Run(ctx, conn, SourceStore{
			Server: f.server.Server, Database: "postgres", Guard: f.guard, GetMaxWALBytes: f.maxWALBytes.Load,
			IsCheckpointCostly: func() bool { return false },
			Describe:           func(context.Context, *pgx.Conn) (Profile, error) { return Profile{}, nil },
			WaitUntilCommitted: func(ctx context.Context, _ change.Position) error {
				f.mutex.Lock()
				defer f.mutex.Unlock()
				return f.conn.QueryRow(context.WithoutCancel(ctx), digestSQL).Scan(&f.expectedDigest)
			},
			IsLagging: func() bool {
				f.mutex.Lock()
				defer f.mutex.Unlock()
				if f.blockCount.Add(1); f.beforeBlock != nil {
					f.beforeBlock()
				}
				return false
			},
		})
	}()
	pgtest.WaitUntil(f.t, "the source runs", func() bool {
		f.source.mutex.Lock()
		defer f.source.mutex.Unlock()
		return f.source.run != nil
	})
}

// crash kills the source's server, and starts it on a new timeline.
func (f *fixture) crash() {
	f.server.Kill()
	_ = f.stop()
	testsupport.RequireNoError(f.t, f.server.Start(f.t.Context()))
	f.runLocked(func() { f.conn = f.server.Open(f.t) })
	f.start()
}

func (f *fixture) runLocked(run func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	run()
}

// exec needs the mutex while a clone runs.
func (f *fixture) exec(statements ...string) {
	for _, sql := range statements {
		if _, err := f.conn.Exec(context.Background(), sql); err != nil {
			f.t.Errorf("%s: %v", sql, err)
		}
	}
}

func (f *fixture) countSlots() (slotCount int) {
	f.runLocked(func() { slotCount = pgtest.QueryValue[int](f.t, f.conn, "SELECT count(*) FROM pg_replication_slots") })
	return slotCount
}

// newReceiver calls afterRound, if it is not nil, when a round has been saved.
func newReceiver(directory, address, token string, afterRound func() error) *Receiver {
	return NewReceiver(Config{
		Directory: filepath.Join(directory, "clone"), Profile: Profile{WALSegmentBytes: 1 << 20}, Logger: slog.New(slog.DiscardHandler),
		GetToken:     func() string { return token },
		ListPeers:    func(context.Context) []string { return []string{address} },
		AdmitSource:  func(context.Context, Profile, int64) error { return nil },
		TakeOldFiles: func(string) error { return nil },
		HoldLog: func(context.Context) (change.Position, error) {
			if afterRound == nil {
				return 0, nil
			}
			return 0, afterRound()
		},
		savePeriod: 20 * time.Millisecond, maxFinalWALBytes: 1,
	})
}

var errInterrupted = errors.New("the test has interrupted the receiver")

// fetchOneRound leaves a saved round in directory.
func (f *fixture) fetchOneRound(directory string) *Receiver {
	f.t.Helper()
	receiver := newReceiver(directory, f.address, testToken, func() error { return errInterrupted })
	if _, err := receiver.Fetch(testsupport.NewContext(f.t)); !errors.Is(err, errInterrupted) {
		f.t.Fatalf("Fetch returned %v before the end of a round", err)
	}
	return receiver
}

// completeClone fetches the rest of the clone in directory, recovers it, and compares it with the source.
func (f *fixture) completeClone(directory string) *Receiver {
	t := f.t
	t.Helper()
	receiver := newReceiver(directory, f.address, testToken, nil)
	_, err := receiver.Fetch(testsupport.NewContext(t))
	testsupport.RequireNoError(t, err)
	clone, err := postgres.Open(postgres.Config{Installation: f.server.Installation(), Directory: directory,
		Settings: map[string]string{"fsync": "off", "shared_buffers": "16MB", "max_prepared_transactions": "1"}})
	testsupport.RequireNoError(t, err)
	defer clone.Close()
	info, err := os.Stat(directory)
	testsupport.RequireNoError(t, cmp.Or(err, os.Rename(receiver.GetFilesPath(), clone.DataDirectory())))
	owner := info.Sys().(*syscall.Stat_t)
	testsupport.RequireNoError(t, filepath.WalkDir(clone.DataDirectory(), func(path string, _ fs.DirEntry, err error) error {
		return cmp.Or(err, os.Chown(path, int(owner.Uid), int(owner.Gid)))
	}))
	testsupport.RequireNoError(t, clone.Start(t.Context()))
	conn, err := clone.Connect(t.Context(), "postgres", map[string]string{"enable_sort": "off"})
	testsupport.RequireNoError(t, err)
	defer conn.Close(t.Context())
	actual := pgtest.QueryValue[string](t, conn, digestSQL)
	f.runLocked(func() {
		if actual != f.expectedDigest {
			t.Errorf("the clone has the digest %q, expected %q", actual, f.expectedDigest)
		}
	})
	pgtest.Exec(t, conn, "SELECT bt_index_parent_check(indexrelid, true) FROM pg_index WHERE indexrelid >= 16384")
	return receiver
}
