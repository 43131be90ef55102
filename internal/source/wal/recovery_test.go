package wal

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func (f *fixture) getRestartPosition() change.Position {
	f.t.Helper()
	position, err := change.ParsePosition(pgtest.QueryValue[string](f.t, f.conn, "SELECT restart_lsn::text FROM pg_replication_slots WHERE slot_name = 'slipstream_wal'"))
	testsupport.RequireNoError(f.t, err)
	return position
}

func (f *fixture) expectRunError(history change.History, after change.Position, expected error) {
	f.t.Helper()
	if err := f.decoder.source.Run(f.t.Context(), history, after, discardSink{}); !errors.Is(err, expected) {
		f.t.Fatalf("Run after %s returned %v, expected %v", after, err, expected)
	}
}

func (f *fixture) startServer() {
	f.t.Helper()
	testsupport.RequireNoError(f.t, f.server.Start(f.t.Context()))
	f.conn = f.server.Open(f.t)
}

func TestLargeTransactionIsStreamedAndResumed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec(itemsSQL)
	f.startBoth()
	recorder, large := f.decoder.recorder, f.server.Open(t)
	pgtest.Exec(t, large, "BEGIN; INSERT INTO items VALUES (0); SAVEPOINT a; INSERT INTO items SELECT generate_series(100, 20099)")
	f.exec("INSERT INTO items VALUES (1)")
	f.expectIDs(1)
	f.decoder.waitUntil("the idle transaction is streamed whole", func() bool { return recorder.CountOpenChanges() == 20001 })
	f.decoder.restart()
	pgtest.Exec(t, large, "ROLLBACK TO a; INSERT INTO items VALUES (2); SAVEPOINT b; INSERT INTO items SELECT generate_series(100, 20099); COMMIT")
	f.expectChanges(20003)

	// The checkpoint stays before a delivered transaction, which must not be streamed again.
	f.decoder.stop()
	f.decoder.confirms = false
	f.decoder.begin()
	f.exec("DELETE FROM items")
	f.catchUp()
	chunkCount := recorder.CountRecords(change.KindChunk)
	f.decoder.restart()
	f.expectChanges(2 * 20003)
	if actual := recorder.CountRecords(change.KindChunk); actual != chunkCount {
		t.Fatalf("the recorder has %d chunks after the restart, expected %d", actual, chunkCount)
	}
}

func TestSlotAdvancesOnlyPastConfirmedAndEndedTransactions(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec(itemsSQL)
	f.decoder = newFollower(t, f.newSource())
	f.decoder.confirms = false
	f.decoder.begin()
	expectSlotBefore := func(position change.Position) {
		t.Helper()
		for deadline := time.Now().Add(2 * statusInterval); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			f.exec("CHECKPOINT")
			f.catchUp()
			if actual := f.getRestartPosition(); actual >= position {
				t.Fatalf("the slot advanced to %s, expected a position before %s", actual, position)
			}
		}
	}
	expectSlotBefore(f.catchUp()[0].Position)

	f.exec("BEGIN; INSERT INTO items VALUES (1); PREPARE TRANSACTION 'held'")
	f.catchUp()
	afterPrepare := f.decoder.getPosition()
	f.decoder.stop()
	f.decoder.confirms = true
	f.decoder.begin()
	expectSlotBefore(afterPrepare)
	f.decoder.restart()
	f.exec("COMMIT PREPARED 'held'")
	f.expectIDs(1)
	f.waitForSlotToAdvance()
}

func TestTruncationWithoutATransactionIDDoesNotStopTheSlot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec(itemsSQL + "; CREATE TABLE staging (id int PRIMARY KEY) PARTITION BY RANGE (id)")
	f.decoder = newFollower(t, f.newSource())
	f.decoder.begin()
	f.exec("BEGIN; LOCK staging; SAVEPOINT step; TRUNCATE staging; COMMIT")
	f.catchUp()
	f.waitForSlotToAdvance()
}

func TestGapsAndForeignHistories(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec(itemsSQL)
	f.startDecoder()
	path, history := f.getSource().checkpointPath, f.decoder.history
	oldCheckpoint, err := os.ReadFile(path)
	testsupport.RequireNoError(t, err)
	f.waitForSlotToAdvance()
	f.waitForCheckpoint()
	f.decoder.stop()
	position := f.decoder.getPosition()
	f.exec("INSERT INTO items VALUES (1)")

	foreign := history
	foreign.SystemID++
	f.expectRunError(foreign, position, change.ErrHistory)
	f.expectRunError(history, position+1<<30, change.ErrHistory)
	f.expectRunError(history, position+4, change.ErrHistory)
	f.expectRunError(history, f.decoder.start, change.ErrGap)

	current, err := os.ReadFile(path)
	testsupport.RequireNoError(t, err)
	damaged := slices.Clone(current)
	damaged[len(damaged)/2] ^= 1
	for _, content := range [][]byte{oldCheckpoint, damaged, current[:len(current)-1], bytes.Replace(current, []byte(" 3\n"), []byte(" 4\n"), 1)} {
		testsupport.RequireNoError(t, os.WriteFile(path, content, 0o600))
		f.expectRunError(history, position, change.ErrGap)
	}
	testsupport.RequireNoError(t, os.Remove(path))
	f.expectRunError(history, position, change.ErrGap)

	testsupport.RequireNoError(t, os.WriteFile(path, bytes.Replace(current, []byte(stateHeader), []byte(version1Header), 1), 0o600))
	f.decoder.begin()
	f.expectIDs(1)
	f.decoder.stop()
	f.exec("ALTER SYSTEM SET max_slot_wal_keep_size = 0", "SELECT pg_reload_conf()")
	pgtest.WaitUntil(t, "the slot is invalidated", func() bool {
		f.exec("SELECT pg_logical_emit_message(false, 'a', 'b'), pg_switch_wal()", "CHECKPOINT")
		return pgtest.QueryValue[bool](t, f.conn, "SELECT wal_status = 'lost' FROM pg_replication_slots")
	})
	f.expectRunError(history, f.decoder.getPosition(), change.ErrGap)
	f.exec("SELECT pg_drop_replication_slot('slipstream_wal')")
	f.expectRunError(history, f.decoder.getPosition(), change.ErrGap)
}

func TestCrashAbortsOpenButNotPreparedTransactions(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec(itemsSQL, "CREATE TABLE altered (id int); CALL publish('altered')")
	f.startDecoder()
	pgtest.Exec(t, f.server.Open(t), "BEGIN; ALTER TABLE altered ALTER id TYPE text; SAVEPOINT a; INSERT INTO items SELECT generate_series(10, 20000)")
	f.exec("BEGIN; CREATE TABLE prepared (id int); CALL publish('prepared'); SAVEPOINT a; INSERT INTO prepared VALUES (1); PREPARE TRANSACTION 'survivor'",
		"BEGIN; INSERT INTO items VALUES (2); PREPARE TRANSACTION 'cancelled'")
	f.catchUp()
	f.server.Kill()
	if err := f.decoder.waitForError(); errors.Is(err, change.ErrGap) {
		t.Fatal(err)
	}
	f.startServer()
	f.decoder.begin()
	f.exec("INSERT INTO items VALUES (10)")
	f.expectIDs(10)
	if count := f.decoder.recorder.CountOpenChanges(); count != 0 {
		t.Fatalf("%d changes of the crashed transaction are still open after a later commit", count)
	}
	f.exec("COMMIT PREPARED 'survivor'", "ROLLBACK PREPARED 'cancelled'", "ALTER TABLE altered ADD note text", "INSERT INTO altered VALUES (3)")
	f.expectIDs(10, 1, 3)
	f.waitForCheckpoint()
}

// A crash loses the segment with the end of a record. The server then overwrites that end.
func TestOverwrittenContinuationRecord(t *testing.T) {
	t.Parallel()
	f := newFixture(t, map[string]string{"autovacuum": "off"}, "--wal-segsize=1")
	f.exec(itemsSQL)
	f.startDecoder()
	f.exec("INSERT INTO items VALUES (1)")
	f.catchUp()
	f.decoder.stop()
	f.exec("SELECT pg_switch_wal()")
	segment := pgtest.QueryValue[string](t, f.conn, "SELECT pg_walfile_name(pg_logical_emit_message(true, 'a', repeat('x', 1500000)))")
	f.server.Kill()
	testsupport.RequireNoError(t, os.Remove(filepath.Join(f.server.DataDirectory(), "pg_wal", segment)))
	f.startServer()
	f.exec("INSERT INTO items VALUES (2)", "CREATE EXTENSION pg_walinspect")
	if !pgtest.QueryValue[bool](t, f.conn, "SELECT bool_or(record_type = 'OVERWRITE_CONTRECORD') FROM pg_get_wal_records_info($1::text::pg_lsn, pg_current_wal_flush_lsn())",
		f.decoder.start.String()) {
		t.Fatal("the WAL has no OVERWRITE_CONTRECORD record")
	}
	f.decoder.begin()
	f.expectIDs(1, 2)
}

func TestTimelineSwitches(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec(itemsSQL)
	f.startDecoder()
	f.catchUp()
	f.decoder.stop()
	oldHistory := f.decoder.history
	for id := range 2 {
		pgtest.Exec(t, f.server.Open(t), "BEGIN; INSERT INTO items SELECT generate_series(10, 20000)")
		f.exec(fmt.Sprintf("INSERT INTO items VALUES (%d)", id))
		f.crashAndPromote()
	}
	f.exec("INSERT INTO items VALUES (2)")
	f.decoder.begin()
	f.expectIDs(0, 1, 2)
	if history, count := f.decoder.recorder.GetHistory(), f.decoder.recorder.CountOpenChanges(); history.Timeline != 3 || count != 0 {
		t.Fatalf("timeline is %d with %d open changes, expected timeline 3 and none", history.Timeline, count)
	}
	f.waitForCheckpoint()
	f.decoder.stop()
	f.expectRunError(oldHistory, f.decoder.getPosition(), change.ErrHistory)
	f.decoder.begin()
	f.expectIDs(0, 1, 2)
}

func TestLowerWALLevelIsAGap(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.startDecoder()
	f.exec("ALTER SYSTEM SET wal_level = replica")
	f.server.Stop()
	_ = f.decoder.waitForError()
	f.startServer()
	f.expectRunError(f.decoder.history, f.decoder.getPosition(), change.ErrGap)
	if err := CheckSupport(t.Context(), f.dsn); err == nil {
		t.Fatal("CheckSupport accepted wal_level = replica")
	}
}

func TestPrimaryShutsDownCleanly(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.decoder = newFollower(t, f.newSource())
	f.decoder.confirms = false
	f.decoder.begin()
	f.catchUp()
	f.server.Stop()
	if log, _ := os.ReadFile(f.server.LogPath()); bytes.Count(log, []byte("database system is shut down")) != 1 || bytes.Contains(log, []byte("replication timeout")) {
		t.Fatal("the primary did not shut down by itself")
	}
}

// blockingSink blocks each commit until released is closed.
type blockingSink struct {
	*follower
	released chan struct{}
}

func (s blockingSink) Append(record *change.Record) error {
	if record.IsCommit() {
		<-s.released
	}
	return s.follower.Append(record)
}

func TestConnectionSurvivesBlockedSinkAndDetectsSilentPrimary(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec(itemsSQL)
	f.decoder = newFollower(t, f.newSource())
	f.getSource().streamTimeout = 5 * time.Second
	sink := blockingSink{f.decoder, make(chan struct{})}
	f.decoder.beginWithSink(sink)
	// This is more WAL than the stream's buffers and the socket hold.
	f.exec("INSERT INTO items VALUES (1)", "SELECT pg_logical_emit_message(true, 'a', repeat('x', 30000000))")
	time.Sleep(12 * time.Second)
	close(sink.released)
	f.expectIDs(1)

	walSender := pgtest.QueryValue[int](t, f.conn, "SELECT active_pid FROM pg_replication_slots")
	testsupport.RequireNoError(t, syscall.Kill(walSender, syscall.SIGSTOP))
	if err := f.decoder.waitForError(); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("Run returned %v, expected a timeout", err)
	}
	testsupport.RequireNoError(t, syscall.Kill(walSender, syscall.SIGCONT))
	f.decoder.begin()
	f.expectIDs(1)
}

// The transactions that overlap Initialize are either delivered whole or not at all, and their DDL
// takes effect whether the snapshot sees it or not.
func TestInitializeOverlapsTransactions(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec(itemsSQL, "CREATE TABLE altered (id int); CALL publish('altered'); CREATE TABLE replaced (id int); CALL publish('replaced')")
	f.startReference()
	first, second, third := f.server.Open(t), f.server.Open(t), f.server.Open(t)
	waitForQuery := func(condition string) {
		pgtest.WaitUntil(t, condition, func() bool { return pgtest.QueryValue[bool](t, f.conn, "SELECT EXISTS (SELECT FROM "+condition+")") })
	}
	pgtest.Exec(t, first, "BEGIN; SAVEPOINT a; INSERT INTO items VALUES (1); CREATE TABLE early (id int); CALL publish('early')")
	initialized := make(chan *follower)
	go func() {
		defer close(initialized)
		initialized <- newFollower(t, f.newSource())
	}()
	waitForQuery("pg_stat_activity WHERE query LIKE '%FROM pg_snapshot_xip(%running%' AND pid <> pg_backend_pid()")

	pgtest.Exec(t, second, `BEGIN; INSERT INTO items VALUES (2); ALTER TABLE altered ADD note text DEFAULT 'x';
		SAVEPOINT a; ALTER TABLE replaced RENAME id TO discarded; ROLLBACK TO a; SAVEPOINT b; ALTER TABLE altered RENAME note TO discarded`)
	f.exec("ALTER TABLE replaced RENAME id TO kept", "VACUUM pg_attribute")
	// The record that names the top level of subtransaction a precedes the start of decoding.
	pgtest.Exec(t, first, "INSERT INTO items VALUES (-1); RELEASE a; ALTER TABLE early ADD note text; COMMIT")
	waitForQuery("pg_stat_replication WHERE pid NOT IN (SELECT active_pid FROM pg_replication_slots WHERE active) AND state = 'streaming' AND reply_time IS NOT NULL")

	pgtest.Exec(t, third, "BEGIN; INSERT INTO items VALUES (3)")
	pgtest.Exec(t, second, "ROLLBACK TO b; COMMIT")
	if f.decoder = <-initialized; f.decoder == nil {
		t.FailNow()
	}
	f.decoder.begin()
	pgtest.Exec(t, third, "INSERT INTO early VALUES (4); INSERT INTO altered VALUES (5); INSERT INTO replaced VALUES (6); COMMIT")
	f.expectChanges(4)
	f.expectIDs(3, 4, 5, 6)
}

func TestReplicationRoleSuffices(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec(itemsSQL, "ALTER TABLE items ADD added int DEFAULT 1", "CREATE ROLE relay LOGIN")
	f.dsn = strings.Replace(f.dsn, "postgres@", "relay@", 1)
	if err := CheckSupport(t.Context(), f.dsn); err == nil || !strings.Contains(err.Error(), "physical replication connection") {
		t.Fatalf("CheckSupport returned %v, expected the refused replication connection", err)
	}
	f.exec("ALTER ROLE relay REPLICATION")
	testsupport.RequireNoError(t, CheckSupport(t.Context(), f.dsn))
	f.startDecoder()
	f.exec("INSERT INTO items VALUES (1)")
	f.expectIDs(1)
}

func TestManySubtransactions(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec(itemsSQL)
	f.startDecoder()
	f.exec(`DO $$ BEGIN FOR i IN 1..30000 LOOP
		BEGIN INSERT INTO items VALUES (i / 3); EXCEPTION WHEN unique_violation THEN NULL; END;
	END LOOP; END $$`)
	ids := f.listIDs()
	if len(ids) != 10001 || len(slices.Compact(ids)) != 10001 {
		t.Fatalf("%d rows were delivered, expected 10001 distinct ones", len(ids))
	}
}
