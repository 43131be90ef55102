package changelog

import (
	"context"
	"math"
	"path/filepath"
	"testing"

	"go.uber.org/goleak"

	"slipstream/internal/change"
	"slipstream/internal/changelog/logtest"
	"slipstream/internal/testsupport"
)

func TestMain(m *testing.M) {
	// The fuzzing engine installs a signal handler.
	goleak.VerifyTestMain(m, goleak.IgnoreAnyFunction("os/signal.NotifyContext.func1"))
}

// testLog is a log together with the generator of its records.
type testLog struct {
	*Log
	t         testing.TB
	generator *logtest.Generator
}

func newTestLog(t testing.TB, seed uint64, options Options) *testLog {
	directory := filepath.Join(t.TempDir(), "log")
	testsupport.RequireNoError(t, Create(directory, logtest.History, logtest.StartPosition))
	log, err := Open(directory, options)
	testsupport.RequireNoError(t, err)
	l := &testLog{Log: log, t: t, generator: logtest.NewGenerator(seed)}
	t.Cleanup(func() { l.Close() })
	l.appendReset()
	return l
}

func (l *testLog) appendRecords(records ...change.Record) {
	l.t.Helper()
	for _, record := range records {
		testsupport.RequireNoError(l.t, l.Append(&record))
	}
}

func (l *testLog) appendReset() {
	l.appendRecords(change.Record{Kind: change.KindReset, History: logtest.History})
	l.appendRecords(l.generator.ListOpenRecords()...)
}

func (l *testLog) appendRandom(count int) {
	for range count {
		l.appendRecords(l.generator.NewRecord())
	}
}

// appendCommits appends commits of about 2 KiB on disk, each in its own frame.
func (l *testLog) appendCommits(count int) {
	for range count {
		l.appendRecords(l.generator.NewCommit(l.generator.NewPayload(4 << 10)))
		testsupport.RequireNoError(l.t, l.appender.drain(l.t.Context()))
	}
}

func (l *testLog) sync() {
	l.t.Helper()
	testsupport.RequireNoError(l.t, l.Sync(testsupport.NewContext(l.t)))
}

func (l *testLog) reopen() {
	l.t.Helper()
	l.Close()
	log, err := Open(l.directory, l.options)
	testsupport.RequireNoError(l.t, err)
	l.Log = log
}

func (l *testLog) listSegmentPaths() []string {
	paths, err := filepath.Glob(filepath.Join(l.directory, "*"+segmentSuffix))
	testsupport.RequireNoError(l.t, err)
	return paths
}

// testReader reads a cursor as a subscription does.
type testReader struct {
	logtest.Reader
	cursor   *Cursor
	bookmark Bookmark
	after    change.Position
}

func (l *testLog) openReader(after change.Position) *testReader {
	l.t.Helper()
	cursor, err := l.OpenCursor(after)
	testsupport.RequireNoError(l.t, err)
	reader := &testReader{Reader: logtest.Reader{Position: after}, cursor: cursor, bookmark: cursor.GetStart(), after: after}
	l.t.Cleanup(func() { reader.cursor.Close() })
	testsupport.RequireNoError(l.t, reader.Apply(change.Record{Kind: change.KindReset}))
	return reader
}

// readBatch applies at most maxFrames frames of one batch.
func (r *testReader) readBatch(ctx context.Context, maxFrames int) error {
	frames, err := r.cursor.Next(ctx)
	if err != nil {
		return err
	}
	for _, frame := range frames[:min(len(frames), maxFrames)] {
		if err := r.bookmark.Advance(frame); err != nil {
			return err
		}
		records, err := append(Frame(nil), frame...).DecodeRecords(nil)
		if err != nil {
			return err
		}
		for _, record := range records {
			if record.IsCommit() && record.Position <= r.after {
				continue
			}
			if err := r.Apply(record); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *testReader) readThrough(ctx context.Context, position change.Position) error {
	for r.Position < position {
		if err := r.readBatch(ctx, math.MaxInt); err != nil {
			return err
		}
	}
	return nil
}

// checkContent reads the log from after to its end and compares it with what was generated.
func (l *testLog) checkContent(after change.Position) {
	l.t.Helper()
	reader := l.openReader(after)
	defer reader.cursor.Close()
	testsupport.RequireNoError(l.t, reader.readThrough(testsupport.NewContext(l.t), l.GetStatus().Published.Position))
	testsupport.RequireNoError(l.t, reader.Compare(l.generator.Committed, after))
}
