package wal

import (
	"errors"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/changelog"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/source"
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
	begin := func(followed *follower, last changelog.Commit) {
		pgtest.WaitUntil(t, "the logical slot is free", func() bool {
			return !pgtest.QueryValue[bool](t, f.conn, "SELECT active FROM pg_replication_slots WHERE slot_name = 'slipstream_logical'")
		})
		followed.beginWithSink(logSink{followed.recorder, last})
	}
	const insertSQL = "INSERT INTO item DEFAULT VALUES"
	for _, statements := range [][]string{
		{insertSQL},
		{"INSERT INTO item SELECT FROM generate_series(1, 20000)"},
		{"BEGIN", insertSQL, "PREPARE TRANSACTION 'last'", "COMMIT PREPARED 'last'"},
		{"SELECT pg_replication_origin_session_setup('upstream')", "SELECT pg_replication_origin_xact_setup('1/1', '2020-01-01');" + insertSQL, "SELECT pg_replication_origin_session_reset()"},
	} {
		for _, followed := range []*follower{f.logical, f.decoder} {
			begin(followed, changelog.Commit{})
			earlier := followed.waitForNonce(f.writeHeartbeat())
			f.exec(statements...)
			followed.waitUntil("the commit arrives", func() bool { return len(followed.recorder.GetCommitted()) > len(earlier) })
			followed.stop()
			delivered := followed.recorder.GetCommitted()[len(earlier)]
			last := changelog.Commit{Position: delivered.Position, Previous: earlier[len(earlier)-1].Position, Time: delivered.Time + 1}

			begin(followed, last)
			f.writeHeartbeat()
			waitUntilEndOrCommit(followed, last.Position)
			if len(followed.result) == 0 || !errors.Is(followed.waitForError(), change.ErrRestored) || delivered.Time == 0 {
				t.Fatalf("%T did not report a restored primary after %q with the commit time %d", followed.source, statements, delivered.Time)
			}

			last.Time = delivered.Time
			begin(followed, last)
			followed.waitForNonce(f.writeHeartbeat())
			followed.stop()
		}
	}
	begin(f.logical, changelog.Commit{})
	f.decoder.begin()
	f.expectChanges(2 * 20003)
}

func waitUntilEndOrCommit(followed *follower, after change.Position) {
	pgtest.WaitUntil(followed.t, "Run returns or delivers a commit", func() bool { return len(followed.result) > 0 || followed.getPosition() > after })
}
