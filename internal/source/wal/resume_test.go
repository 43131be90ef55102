package wal

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/source"
	"slipstream/internal/source/sourcetest"
	"slipstream/internal/source/wal/xlog"
	"slipstream/internal/testsupport"
)

// A resume point can fall between any two records: inside a TOAST value, a speculative insert, DDL or a savepoint.
func TestDecoderRestoredAfterAnyRecordDeliversTheSameCommits(t *testing.T) {
	t.Parallel()
	b := newBacklog(t, "CREATE TABLE notes (id int PRIMARY KEY, note text); CALL publish('notes')", func(primary *fixture) {
		primary.exec(`BEGIN; INSERT INTO notes VALUES (1, random_text(5000)) ON CONFLICT DO NOTHING;
			SAVEPOINT a; ALTER TABLE notes ADD extra int DEFAULT 7; INSERT INTO notes VALUES (2, 'kept');
			SAVEPOINT b; INSERT INTO notes VALUES (3, 'rolled back'); ROLLBACK TO b; UPDATE notes SET id = 4 WHERE id = 1; PREPARE TRANSACTION 'p'`)
		primary.writeHeartbeat()
		primary.exec("COMMIT PREPARED 'p'")
	})
	from, path := b.loadCheckpoint(), filepath.Join(t.TempDir(), resumePointFileName)
	var batch xlog.Batch
	testsupport.RequireNoError(t, xlog.NewReader(from.Format, from.Position).Parse(slices.Concat(b.messages...), &batch))

	decodeAll := func(restarts bool) []sourcetest.Transaction {
		sink := &follower{recorder: &sourcetest.Recorder{}}
		d, err := newDecoder(from, source.NewAssembler(sink), 0, nil)
		testsupport.RequireNoError(t, errors.Join(err, d.assembler.Reset(from.History)))
		for index, record := range batch.Records {
			_, err := d.decode(batch.Records[index:index+1], endOfWAL)
			testsupport.RequireNoError(t, err)
			if !restarts || record.Manager != xlog.ManagerHeap && record.Manager != xlog.ManagerTransaction {
				continue
			}
			point, err := d.takeResumePoint(from.History, sink)
			var loaded resumePoint
			testsupport.RequireNoError(t, errors.Join(err, saveState(path, point), loadState(path, &loaded)))
			d, err = loaded.restoreDecoder(source.NewAssembler(sink))
			testsupport.RequireNoError(t, err)
		}
		return sink.recorder.GetCommitted()
	}
	expected, actual := decodeAll(false), decodeAll(true)
	if !slices.ContainsFunc(expected, func(c sourcetest.Transaction) bool { return len(c.Changes) == 3 }) || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("the restored decoders delivered %.40v, expected %.40v with a commit of 3 changes", actual, expected)
	}
}

func TestRestartContinuesAnOpenStreamOrFallsBackToTheCheckpoint(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec(itemsSQL)
	f.startReference()
	f.startDecoderWithResumePoints()
	recorder, large := f.decoder.recorder, f.server.Open(t)
	expectCounts := func(resetCount int, resumeCount int64) {
		t.Helper()
		f.catchUp()
		if resets, resumes := recorder.CountRecords(change.KindReset), f.decoder.resumeCount.Load(); resets != resetCount || resumes != resumeCount {
			t.Fatalf("the decoder made %d resets and used %d resume points, expected %d and %d", resets, resumes, resetCount, resumeCount)
		}
	}

	pgtest.Exec(t, large, "BEGIN; INSERT INTO items VALUES (0); SAVEPOINT a; INSERT INTO items SELECT generate_series(100, 20099)")
	f.waitForResumePoint()
	f.decoder.restart()
	expectCounts(1, 1)
	pgtest.Exec(t, large, "ROLLBACK TO a; INSERT INTO items SELECT generate_series(100, 10099)")
	f.waitForResumePoint()
	f.decoder.restart()
	expectCounts(1, 2)

	f.decoder.stop()
	testsupport.RequireNoError(t, os.Truncate(f.getSource().resumePointPath, 100))
	f.decoder.begin()
	expectCounts(2, 2)
	f.waitForResumePoint()
	f.decoder.restart()
	expectCounts(2, 3)
	pgtest.Exec(t, large, "COMMIT")
	f.expectChanges(10001)
}
