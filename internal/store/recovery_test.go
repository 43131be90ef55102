package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/apply/commit"
	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
)

var (
	seededDecision = commit.Decision{History: change.History{SystemID: 1<<63 + 1, DatabaseOID: 5, Timeline: 2}, Position: 0x9_0000_0000}
	nextDecision   = commit.Decision{History: seededDecision.History, Position: 0x10_0000_0000}
)

type fixture struct {
	t      *testing.T
	server *pgtest.Server
	conn   *pgx.Conn
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{t: t, server: pgtest.Start(t, map[string]string{"wal_writer_delay": "10s"})}
	f.conn = f.server.Open(t)
	pgtest.Exec(t, f.conn, "CREATE TABLE item (part int)")
	f.require(Install(t.Context(), f.conn, seededDecision))
	return f
}

func (f *fixture) require(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// openStore recovers the store, and expects no transaction to stay prepared.
func (f *fixture) openStore() *Store {
	f.t.Helper()
	return f.openKeeping(nil, nil)
}

// openKeeping recovers the store, and expects expectedKept of keepable and nothing else to stay prepared.
func (f *fixture) openKeeping(keepable, expectedKept []commit.PreparedID) *Store {
	f.t.Helper()
	ctx, closeSessions := context.WithCancel(f.t.Context())
	defer closeSessions()
	store, err := Open(ctx, Config{Server: f.server.Server, Database: pgtest.Database})
	f.require(err)
	f.t.Cleanup(store.Close)
	writer, writerErr := store.Connect(ctx)
	reader, readerErr := store.Connect(ctx)
	f.require(errors.Join(writerErr, readerErr))
	kept, err := commit.Recover(ctx, commit.Recovery{
		Writer: writer, Reader: reader, KeepableGroups: [][]commit.PreparedID{keepable}, ApplyPending: writer.(*session).runBlocks,
	})
	f.require(err)
	if preparedCount := pgtest.QueryValue[int](f.t, f.conn, "SELECT count(*) FROM pg_prepared_xacts"); !slices.Equal(kept, expectedKept) || preparedCount != len(kept) {
		f.t.Fatalf("kept %q of %d prepared transactions; expected only %q", kept, preparedCount, expectedKept)
	}
	return store
}

// runBlocks is a commit.ApplyFunc for blocks that hold SQL.
func (s *session) runBlocks(ctx context.Context, blocks commit.Blocks) error {
	for sql, err := range blocks {
		if err := errors.Join(err, s.runInTransaction(ctx, string(sql))); err != nil {
			return err
		}
	}
	return nil
}

// writeParts opens count sessions that have each inserted one row.
func (f *fixture) writeParts(ctx context.Context, count int) (sessions []*session) {
	store := f.openStore()
	for part := range count {
		opened, err := store.Connect(ctx)
		f.require(err)
		sessions = append(sessions, opened.(*session))
		f.require(sessions[part].runInTransaction(ctx, fmt.Sprintf("INSERT INTO public.item VALUES (%d)", part)))
	}
	return sessions
}

func (f *fixture) crashServer() {
	f.server.Kill()
	f.require(f.server.Start(f.t.Context()))
	f.conn = f.server.Open(f.t)
}

// expectAtomicRecovery recovers, checks that the rows match the position, and reports whether the unit committed.
func (f *fixture) expectAtomicRecovery(partCount int) bool {
	f.t.Helper()
	decision, err := f.openStore().ReadPosition(f.t.Context())
	f.require(err)
	rowCount := pgtest.QueryValue[int](f.t, f.conn, "SELECT count(*) FROM item")
	if decision.History != seededDecision.History ||
		(decision.Position != seededDecision.Position || rowCount != 0) && (decision.Position != nextDecision.Position || rowCount != partCount) {
		f.t.Errorf("recovered to %+v with %d of %d rows", decision, rowCount, partCount)
	}
	if position := pgtest.QueryValue[string](f.t, f.conn, "SELECT slipstream.position()::text"); position != decision.Position.String() {
		f.t.Errorf("slipstream.position() = %s; expected %s", position, decision.Position)
	}
	return decision.Position == nextDecision.Position
}

func TestRecoveryAfterEachStepOfCommit(t *testing.T) {
	t.Parallel()
	const decisionStepCount = 3
	for stepCount := range 8 {
		for _, crashesServer := range []bool{false, true} {
			t.Run(fmt.Sprintf("steps=%d,crash=%t", stepCount, crashesServer), func(t *testing.T) {
				f, ctx := newFixture(t), t.Context()
				sessions := f.writeParts(ctx, 3)
				decision := nextDecision
				decision.PreparedIDs = make([]commit.PreparedID, 2)
				// The result has 7 rows only if each block runs once, in order, after the prepared parts.
				decision.Pending = func(yield func([]byte, error) bool) {
					_ = yield([]byte("INSERT INTO public.item TABLE public.item"), nil) && yield([]byte("INSERT INTO public.item VALUES (3)"), nil)
				}
				steps := []func() (err error){
					func() (err error) { decision.PreparedIDs[0], err = sessions[1].Prepare(ctx); return err },
					func() (err error) { decision.PreparedIDs[1], err = sessions[2].Prepare(ctx); return err },
					func() error { return sessions[0].CommitDecision(ctx, decision) },
					func() error { return sessions[1].CommitPrepared(ctx, decision.PreparedIDs[0]) },
					func() error { return sessions[2].CommitPrepared(ctx, decision.PreparedIDs[1]) },
					func() error { return sessions[0].runBlocks(ctx, decision.Pending) },
					func() error { return sessions[0].CommitPending(ctx) },
				}
				for _, step := range steps[:stepCount] {
					f.require(step())
				}
				if crashesServer {
					f.crashServer()
				}
				// A crash may lose the decision as long as no part has committed.
				isOptional := crashesServer && stepCount == decisionStepCount
				if isCommitted := f.expectAtomicRecovery(7); isCommitted != (stepCount >= decisionStepCount) && !isOptional {
					t.Errorf("committed = %t", isCommitted)
				}
			})
		}
	}
}

// TestRecoveryEndsCommandsInFlight leaves the decision's COMMIT, or a PREPARE, running in a
// stopped backend whose client is gone. It must not take effect after recovery.
func TestRecoveryEndsCommandsInFlight(t *testing.T) {
	t.Parallel()
	for _, isDecision := range []bool{false, true} {
		t.Run(fmt.Sprint("decision=", isDecision), func(t *testing.T) {
			f := newFixture(t)
			pgtest.Exec(t, f.conn, `
				CREATE FUNCTION wait_for_lock() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN NULL; END';
				CREATE CONSTRAINT TRIGGER wait AFTER INSERT ON item INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION wait_for_lock();
				ALTER TABLE item ENABLE ALWAYS TRIGGER wait`)
			ctx, disconnect := context.WithCancel(t.Context())
			defer disconnect()
			sessions, decision := f.writeParts(ctx, 2), nextDecision
			pid, run := sessions[1].ID(), func() error {
				id, err := sessions[1].Prepare(context.Background())
				decision.PreparedIDs = []commit.PreparedID{id}
				return err
			}
			if isDecision {
				f.require(run())
				pid, run = sessions[0].ID(), func() error { return sessions[0].CommitDecision(ctx, decision) }
			}
			// The prepared part holds the lock in shared mode, so the blocker is a table lock in that case.
			blocker := f.server.Open(t)
			if isDecision {
				pgtest.Exec(t, blocker, "BEGIN; LOCK slipstream.progress IN SHARE MODE")
			} else {
				pgtest.Exec(t, blocker, "BEGIN; SELECT pg_advisory_xact_lock(1)")
			}
			result := make(chan error)
			go func() { result <- run() }()
			pgtest.WaitUntil(t, "the command waits", func() bool {
				return pgtest.QueryValue[bool](t, f.conn, "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND pid = $1)", pid)
			})
			f.require(syscall.Kill(int(pid), syscall.SIGSTOP))
			disconnect()
			if err := <-result; err == nil {
				t.Fatal("the command returned without an error")
			}
			if f.expectAtomicRecovery(2) {
				t.Error("the blocked unit committed")
			}
			if err := syscall.Kill(int(pid), 0); !errors.Is(err, syscall.ESRCH) &&
				pgtest.QueryValue[bool](t, f.conn, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE pid = $1)", pid) {
				t.Error("the backend outlived recovery")
			}
		})
	}
}

func TestFlushMakesCommitDurable(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.require(f.writeParts(ctx, 1)[0].CommitDecision(ctx, nextDecision))
	flusher, err := NewFlusher(ctx, f.conn)
	f.require(err)
	f.require(flusher.Flush(ctx, nextDecision.Position))
	f.crashServer()
	if !f.expectAtomicRecovery(1) {
		t.Error("the flushed commit is lost")
	}
	if count := pgtest.QueryValue[int](t, f.conn, "SELECT count(*) FROM slipstream.progress"); count != 1 {
		t.Errorf("%d progress rows remain; expected 1", count)
	}
}
