package wal

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

const largeInsertSQL = "BEGIN; INSERT INTO items SELECT generate_series(100, 20099)"

func (f *fixture) startDecoderWithResumePoints() {
	f.decoder = newFollower(f.t, f.newSource())
	f.getSource().resumeDistance = 0
	f.decoder.begin()
}

func (f *fixture) waitForResumePoint() {
	f.t.Helper()
	f.catchUp()
	position := f.decoder.getPosition()
	f.decoder.waitUntil("a resume point is saved", func() bool {
		f.writeHeartbeat()
		var point resumePoint
		return loadState(f.getSource().resumePointPath, &point) == nil && point.Decoder.Position >= position
	})
}

// crashAndPromote starts a new timeline on the same server.
func (f *fixture) crashAndPromote() {
	f.t.Helper()
	f.server.Kill()
	testsupport.RequireNoError(f.t, os.WriteFile(filepath.Join(f.server.DataDirectory(), "standby.signal"), nil, 0o644))
	f.startServer()
	f.server.Promote(f.t)
}

func TestPromotionStreamsAgainOnlyTheTransactionsThatSurviveIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "--wal-segsize=1")
	f.exec(itemsSQL)
	f.startDecoderWithResumePoints()
	recorder := f.decoder.recorder

	pgtest.Exec(t, f.server.Open(t), largeInsertSQL)
	segment := pgtest.QueryValue[string](t, f.conn, "SELECT pg_walfile_name(pg_switch_wal() - 1)")
	f.waitForResumePoint()
	f.decoder.stop()
	chunkCount := recorder.CountRecords(change.KindChunk)
	f.exec("CHECKPOINT", "INSERT INTO items VALUES (1)")
	f.crashAndPromote()
	// The decoder must not read the aborted transaction again.
	testsupport.RequireNoError(t, os.Remove(filepath.Join(f.server.DataDirectory(), "pg_wal", segment)))
	f.decoder.begin()
	f.expectIDs(1)
	if actual := recorder.CountRecords(change.KindChunk); actual != chunkCount || recorder.CountOpenChanges() != 0 {
		t.Fatalf("the recorder has %d chunks and %d open changes, expected %d and 0", actual, recorder.CountOpenChanges(), chunkCount)
	}

	for index, end := range []string{"COMMIT", "PREPARE TRANSACTION 'held'"} {
		f.waitForCheckpoint()
		writer := f.server.Open(t)
		pgtest.Exec(t, writer, largeInsertSQL)
		f.waitForResumePoint()
		f.decoder.stop()
		pgtest.Exec(t, writer, "DELETE FROM items; "+end)
		f.crashAndPromote()
		f.decoder.begin()
		if f.catchUp(); end != "COMMIT" {
			f.exec("COMMIT PREPARED 'held'")
		}
		if actual, expected := len(f.listIDs()), 1+(index+1)*20000; actual != expected {
			t.Fatalf("%d inserts were delivered after %s, expected %d", actual, end, expected)
		}
	}
}

func TestPromotedStandbyWithoutTheSlotServesWhileItHasTheWAL(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec(itemsSQL)
	f.startDecoder()
	promoteWithoutSlot := func() {
		f.catchUp()
		f.decoder.stop()
		f.crashAndPromote()
		f.exec("SELECT pg_drop_replication_slot('slipstream_wal')")
	}
	promoteWithoutSlot()
	f.exec("INSERT INTO items VALUES (1)")
	f.decoder.begin()
	f.expectIDs(1)
	f.waitForCheckpoint()

	promoteWithoutSlot()
	f.exec("INSERT INTO items VALUES (2)", "SELECT pg_switch_wal()", "CHECKPOINT")
	f.expectRunError(f.decoder.recorder.GetHistory(), f.decoder.getPosition(), change.ErrGap)
}

// The first list of running transactions after a restart can follow the start of a long transaction.
func TestRestartOfThePrimaryIsAHorizon(t *testing.T) {
	t.Parallel()
	f := newFixture(t, map[string]string{"autovacuum": "off", "bgwriter_delay": "10s"})
	f.exec(itemsSQL, "CHECKPOINT")
	f.startDecoder()
	for id, restart := range []func(){func() { f.server.Stop(); f.startServer() }, func() { f.server.Kill(); f.startServer() }, f.crashAndPromote} {
		f.decoder.stop()
		restart()
		writer := f.server.Open(t)
		pgtest.Exec(t, writer, "BEGIN")
		pgtest.Exec(t, writer, "INSERT INTO items VALUES ($1)", id)
		pgtest.Exec(t, writer, "SET LOCAL idle_in_transaction_session_timeout = '2min'") // It ends an Initialize that waits.
		f.startDecoder()
		pgtest.Exec(t, writer, "CREATE TEMPORARY TABLE captured (); COMMIT")
		f.expectIDs(int32(id))
	}
}

func TestSlotReleasesATransactionWhileTheNextOneIsOpen(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec(itemsSQL)
	f.decoder = newFollower(t, f.newSource())
	f.getSource().resumeDistance, f.getSource().checkpointInterval = 0, 200*time.Millisecond
	f.decoder.begin()
	writer := f.server.Open(t)
	pgtest.Exec(t, writer, "BEGIN; INSERT INTO items VALUES (1)")
	for _, beginNext := range []func(){
		func() { pgtest.Exec(t, writer, "ROLLBACK; BEGIN; INSERT INTO items VALUES (2)") },
		func() {
			f.decoder.stop()
			f.server.Kill()
			f.startServer()
			writer = f.server.Open(t)
			pgtest.Exec(t, writer, "BEGIN; INSERT INTO items VALUES (3)")
			f.writeHeartbeat()
			f.decoder.begin()
		},
	} {
		f.waitForResumePoint()
		position := f.decoder.getPosition()
		f.exec("CHECKPOINT")
		f.waitForResumePoint()
		beginNext()
		f.catchUp()
		f.decoder.waitUntil("the slot has passed the ended transaction", func() bool { return f.getRestartPosition() >= position })
	}
	f.decoder.restart()
	pgtest.Exec(t, writer, "COMMIT")
	f.expectIDs(3)
}
