package wal

import (
	"errors"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/changelog"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/source"
	"slipstream/internal/source/pgoutput"
)

// logSink is a source.LogSink.
type logSink struct {
	source.Sink
	lastCommit changelog.Commit
}

func (s logSink) GetLastCommit() changelog.Commit { return s.lastCommit }

// A restored primary can have another commit at the same position, which only its time distinguishes.
func TestBothSourcesCompareTheTimeOfTheLastCommit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec("CREATE TABLE item (id serial PRIMARY KEY)", "CALL publish('item')", "SELECT pg_replication_origin_create('upstream')")
	f.startReference()
	f.logical.stop()
	f.decoder = newFollower(t, f.newSource())
	const insertSQL = "INSERT INTO item DEFAULT VALUES"
	insertWithOrigin := func(timeSQL string) []string {
		return []string{"SELECT pg_replication_origin_session_setup('upstream')",
			"SELECT pg_replication_origin_xact_setup('1/1', " + timeSQL + ");" + insertSQL, "SELECT pg_replication_origin_session_reset()"}
	}
	for _, statements := range [][]string{
		{insertSQL},
		{"INSERT INTO item SELECT FROM generate_series(1, 20000)"},
		{"BEGIN", insertSQL, "PREPARE TRANSACTION 'last'", "COMMIT PREPARED 'last'"},
		// An origin chooses the time. PostgreSQL counts it from 2000, so it can be negative or zero.
		insertWithOrigin("'2020-01-01'"), insertWithOrigin("'epoch'"), insertWithOrigin("'2000-01-01 00:00 UTC'"), insertWithOrigin("'-infinity'"),
	} {
		for _, followed := range []*follower{f.logical, f.decoder} {
			f.beginAfter(followed, changelog.Commit{})
			earlier := followed.waitForNonce(f.writeHeartbeat())
			f.exec(statements...)
			followed.waitUntil("the commit arrives", func() bool { return len(followed.recorder.GetCommitted()) > len(earlier) })
			followed.stop()
			delivered := followed.recorder.GetCommitted()[len(earlier)]
			last := changelog.Commit{Position: delivered.Position, Previous: earlier[len(earlier)-1].Position, Time: delivered.Time + 1}

			f.beginAfter(followed, last)
			f.writeHeartbeat()
			waitUntilEndOrCommit(followed, last.Position)
			if len(followed.result) == 0 || !errors.Is(followed.waitForError(), change.ErrRestored) || delivered.Time == 0 {
				t.Fatalf("%T did not report a restored primary after %q with the commit time %d", followed.source, statements, delivered.Time)
			}

			last.Time = delivered.Time
			f.beginAfter(followed, last)
			followed.waitForNonce(f.writeHeartbeat())
			followed.stop()
		}
	}
	f.beginAfter(f.logical, changelog.Commit{})
	f.decoder.begin()
	f.expectChanges(2 * 20006)
}

func waitUntilEndOrCommit(followed *follower, after change.Position) {
	pgtest.WaitUntil(followed.t, "Run returns or delivers a commit", func() bool { return len(followed.result) > 0 || followed.getPosition() > after })
}

func (f *fixture) beginAfter(followed *follower, last changelog.Commit) {
	pgtest.WaitUntil(followed.t, "the logical slot is free", func() bool {
		return !pgtest.QueryValue[bool](followed.t, f.conn, "SELECT active FROM pg_replication_slots WHERE slot_name = 'slipstream_logical'")
	})
	followed.beginWithSink(logSink{followed.recorder, last})
}

func TestBothSourcesNoticeARestoreAfterAnOptionalCommit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec("CREATE TABLE item (id serial PRIMARY KEY)", "CALL publish('item')")
	f.logical = newFollower(t, pgoutput.New(source.Config{PrimaryDSN: f.dsn, SlotName: "slipstream_logical"}))
	f.decoder = newFollower(t, f.newSource())
	for _, followed := range []*follower{f.logical, f.decoder} {
		f.beginAfter(followed, changelog.Commit{})
		f.writeHeartbeat()
		count := len(followed.waitForNonce(f.writeHeartbeat()))
		f.exec("BEGIN", "SAVEPOINT undone", "INSERT INTO item SELECT FROM generate_series(1, 30000)", "SELECT pg_switch_wal()")
		followed.waitUntil("a chunk arrives", func() bool { return followed.recorder.CountOpenChanges() > 0 })
		f.exec("ROLLBACK TO undone", "COMMIT")
		followed.waitUntil("the commit arrives", func() bool { return len(followed.recorder.GetCommitted()) > count })
		followed.stop()
		commits := followed.recorder.GetCommitted()[count-2:]
		describeLast := func(timeError change.CommitTime) changelog.Commit {
			return changelog.Commit{Position: commits[2].Position, Previous: commits[1].Position, Time: commits[2].Time + timeError,
				LastRequired: &changelog.Commit{Position: commits[1].Position, Previous: commits[0].Position, Time: commits[1].Time + timeError}}
		}

		f.beginAfter(followed, describeLast(1))
		f.writeHeartbeat()
		waitUntilEndOrCommit(followed, commits[2].Position)
		if len(followed.result) == 0 || !errors.Is(followed.waitForError(), change.ErrRestored) || !commits[2].Time.IsOptional() {
			t.Fatalf("%T did not report a restored primary after the commit time %d", followed.source, commits[2].Time)
		}
		f.beginAfter(followed, describeLast(0))
		followed.waitForNonce(f.writeHeartbeat())
		followed.stop()
	}
}
