package wal

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/changelog"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/source"
	"slipstream/internal/source/pgoutput"
	"slipstream/internal/source/sourcetest"
)

// setupSQL creates Slipstream's objects without event triggers, so tests control the publication.
const setupSQL = `
CREATE SCHEMA slipstream;
CREATE TABLE slipstream.heartbeat (relay text PRIMARY KEY, nonce uuid NOT NULL);
CREATE TABLE slipstream.schema_change (id bigint PRIMARY KEY, definition text);
CREATE PUBLICATION slipstream FOR TABLE slipstream.heartbeat, slipstream.schema_change;
CREATE PROCEDURE public.publish(name regclass) LANGUAGE plpgsql AS $$
BEGIN EXECUTE format('ALTER PUBLICATION slipstream ADD TABLE %s', name); END $$;
CREATE FUNCTION public.random_text(size int) RETURNS text LANGUAGE sql AS $$
	SELECT left(string_agg(md5(random()::text), ''), size) FROM generate_series(0, size / 32) $$;`

// follower runs a source as a relay does, and records what it delivers.
type follower struct {
	t        testing.TB
	source   source.Source
	recorder *sourcetest.Recorder
	history  change.History
	start    change.Position
	// confirms is set if each commit is confirmed as soon as it is flushed.
	confirms    bool
	cancel      context.CancelFunc
	result      chan error
	resumeCount atomic.Int64
}

func newFollower(t testing.TB, followed source.Source) *follower {
	t.Helper()
	f := &follower{t: t, source: followed, recorder: &sourcetest.Recorder{}, confirms: true}
	var err error
	if f.history, f.start, err = followed.Initialize(t.Context()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(f.stop)
	return f
}

func (f *follower) Append(record *change.Record) error { return f.recorder.Append(record) }

func (f *follower) Flush() error {
	if f.confirms {
		f.source.Confirm(f.getPosition())
	}
	return nil
}

var errRewound = errors.New("the recorder was rewound")

func (f *follower) MarkEnd() (changelog.Mark, error) {
	return changelog.Mark{Point: changelog.Point{Offset: changelog.Offset(f.recorder.GetLength()), Position: f.getPosition()}}, nil
}

func (f *follower) WaitUntilDurable(context.Context, changelog.Mark) error { return nil }

func (f *follower) CheckMark(mark changelog.Mark) error {
	if int(mark.Offset) > f.recorder.GetLength() {
		return errors.New("the mark is after the last record")
	}
	return nil
}

func (f *follower) RewindTo(mark changelog.Mark) error {
	if int(mark.Offset) == f.recorder.GetLength() {
		return nil
	}
	return cmp.Or(f.recorder.Truncate(int(mark.Offset)), errRewound)
}

func (f *follower) Resume() error {
	f.resumeCount.Add(1)
	return nil
}

func (f *follower) getPosition() change.Position {
	if committed := f.recorder.GetCommitted(); len(committed) > 0 {
		return committed[len(committed)-1].Position
	}
	return f.start
}

// run retries only after a rewind, and while the previous walsender still holds the slot.
func (f *follower) run(ctx context.Context, sink source.Sink) error {
	for {
		if history := f.recorder.GetHistory(); history.Timeline != 0 {
			f.history = history
		}
		err := f.source.Run(ctx, f.history, f.getPosition(), sink)
		if !errors.Is(err, errRewound) && !strings.Contains(err.Error(), "SQLSTATE 55006") {
			return err
		}
	}
}

func (f *follower) begin() { f.beginWithSink(f) }

func (f *follower) beginWithSink(sink source.Sink) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	f.cancel, f.result = cancel, result
	go func() { result <- f.run(ctx, sink) }()
}

func (f *follower) stop() {
	if f.result != nil {
		f.cancel()
		if err := f.waitForError(); err != context.Canceled && !f.t.Failed() { //nolint:errorlint // Run returns it unwrapped.
			f.t.Logf("Run had ended: %v", err)
		}
	}
}

func (f *follower) restart() {
	f.stop()
	f.begin()
}

func (f *follower) waitForError() error {
	f.t.Helper()
	select {
	case err := <-f.result:
		f.cancel()
		f.result = nil
		return err
	case <-time.After(2 * time.Minute):
		f.t.Fatal("timeout while waiting for Run to return")
		return nil
	}
}

// waitUntil fails the test if Run returns first.
func (f *follower) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	pgtest.WaitUntil(f.t, description, func() bool {
		if len(f.result) > 0 {
			f.t.Fatalf("Run returned while waiting until %s: %v", description, f.waitForError())
		}
		return condition()
	})
}

// waitForNonce returns the commits up to the heartbeat with nonce.
func (f *follower) waitForNonce(nonce change.Nonce) []sourcetest.Transaction {
	f.t.Helper()
	var committed []sourcetest.Transaction
	f.waitUntil("the heartbeat arrives", func() bool {
		committed = f.recorder.GetCommitted()
		committed = committed[:1+slices.IndexFunc(committed, func(c sourcetest.Transaction) bool { return c.Nonce == nonce })]
		return len(committed) > 0
	})
	return committed
}

// fixture is a primary that the WAL decoder follows, and optionally pgoutput as a reference.
type fixture struct {
	t                testing.TB
	server           *pgtest.Server
	dsn              string
	conn             *pgx.Conn
	decoder, logical *follower
}

func newFixture(t testing.TB, settings map[string]string, initdbArguments ...string) *fixture {
	t.Helper()
	pgtest.RequireWALDecoder(t)
	server := pgtest.StartPrimary(t, settings, initdbArguments...)
	f := &fixture{t: t, server: server, dsn: server.TCPDSN(), conn: server.Open(t)}
	f.exec(setupSQL)
	return f
}

// exec runs each statement in its own query.
func (f *fixture) exec(statements ...string) {
	f.t.Helper()
	for _, statement := range statements {
		pgtest.Exec(f.t, f.conn, statement)
	}
}

func (f *fixture) newSource() *physicalSource {
	created := New(source.Config{PrimaryDSN: f.dsn, SlotName: "slipstream_wal", StateDirectory: f.t.TempDir(), Logger: slog.New(slog.DiscardHandler)}).(*physicalSource)
	created.checkpointInterval = 10 * time.Millisecond
	return created
}

func (f *fixture) getSource() *physicalSource { return f.decoder.source.(*physicalSource) }

func (f *fixture) startDecoder() {
	f.t.Helper()
	f.decoder = newFollower(f.t, f.newSource())
	f.decoder.begin()
}

func (f *fixture) startReference() {
	f.t.Helper()
	// The reference streams only on request, because it is simpler without.
	dsn := f.dsn + "&logical_decoding_work_mem=" + cmp.Or(os.Getenv("SLIPSTREAM_WAL_REFERENCE_MEMORY"), "1GB")
	f.logical = newFollower(f.t, pgoutput.New(source.Config{PrimaryDSN: dsn, SlotName: "slipstream_logical"}))
	f.logical.begin()
}

func (f *fixture) startBoth() {
	f.t.Helper()
	f.startReference()
	f.startDecoder()
}

func (f *fixture) writeHeartbeat() change.Nonce {
	f.t.Helper()
	var nonce change.Nonce
	_, _ = rand.Read(nonce[:])
	// primary.WriteHeartbeat would refuse the fixture, which has only a part of the set-up.
	pgtest.Exec(f.t, f.conn, `INSERT INTO slipstream.heartbeat SELECT 'test', $1 FROM set_config('synchronous_commit', 'local', true)
		ON CONFLICT (relay) DO UPDATE SET nonce = excluded.nonce`, [16]byte(nonce))
	return nonce
}

// catchUp returns every commit that the decoder has delivered, after it has caught up.
func (f *fixture) catchUp() []sourcetest.Transaction {
	f.t.Helper()
	return f.decoder.waitForNonce(f.writeHeartbeat())
}

// waitForCheckpoint waits until the decoder has saved a checkpoint after the present position.
func (f *fixture) waitForCheckpoint() {
	f.t.Helper()
	f.catchUp()
	position := f.decoder.getPosition()
	f.decoder.waitUntil("a checkpoint is saved", func() bool {
		saved, err := loadCheckpoint(f.getSource().checkpointPath)
		return err == nil && saved.Position >= position
	})
}

// compare requires the same commits from both sources, and returns the number of their changes.
func (f *fixture) compare() int {
	f.t.Helper()
	return f.compareFollower(f.decoder, f.writeHeartbeat())
}

func (f *fixture) compareFollower(decoder *follower, nonce change.Nonce) int {
	f.t.Helper()
	return f.compareCommits(decoder, nonce, f.logical.waitForNonce(nonce))
}

// compareCommits requires that the commits of decoder begin with reference.
func (f *fixture) compareCommits(decoder *follower, nonce change.Nonce, reference []sourcetest.Transaction) int {
	f.t.Helper()
	isEarlier := func(c sourcetest.Transaction) bool { return c.Position <= max(decoder.start, f.logical.start) }
	actual := slices.DeleteFunc(slices.Clone(decoder.waitForNonce(nonce)), isEarlier)
	expected := slices.DeleteFunc(slices.Clone(reference), isEarlier)
	// Whether a transaction whose changes were all rolled back is delivered depends on the chunk boundaries.
	isEmpty := func(c sourcetest.Transaction) bool { return len(c.Changes) == 0 && c.Nonce == change.Nonce{} }
	actual, expected = slices.DeleteFunc(actual, isEmpty), slices.DeleteFunc(expected, isEmpty)
	changeCount := 0
	for index, commit := range expected {
		if index >= len(actual) || actual[index].Position != commit.Position || actual[index].Nonce != commit.Nonce || len(actual[index].Changes) != len(commit.Changes) {
			other := actual[min(index, len(actual)-1)]
			f.t.Fatalf("commit %d is at %s with %d changes, expected %s with %d changes", index, other.Position, len(other.Changes), commit.Position, len(commit.Changes))
		}
		if actualTime := actual[index].Time; actualTime != 0 && actualTime != commit.Time {
			f.t.Fatalf("the commit at %s has the time %d, expected %d", commit.Position, actualTime, commit.Time)
		}
		for changeIndex, expectedChange := range commit.Changes {
			if actualChange := actual[index].Changes[changeIndex]; !bytes.Equal(actualChange.AppendTo(nil), expectedChange.AppendTo(nil)) {
				f.t.Fatalf("change %d of the commit at %s differs: %s", changeIndex, commit.Position, describeDifference(actualChange, expectedChange))
			}
		}
		changeCount += len(commit.Changes)
	}
	return changeCount
}

func (f *fixture) expectChanges(expected int) {
	f.t.Helper()
	if actual := f.compare(); actual != expected {
		f.t.Fatalf("both sources delivered %d changes, expected %d", actual, expected)
	}
}

// listIDs returns the first column, an int4, of each insert that the decoder has delivered.
func (f *fixture) listIDs() []int32 {
	f.t.Helper()
	var ids []int32
	for _, commit := range f.catchUp() {
		for _, c := range commit.Changes {
			if c.Op == change.OpInsert {
				ids = append(ids, int32(binary.BigEndian.Uint32(change.Value(c.New).Data())))
			}
		}
	}
	return ids
}

func (f *fixture) expectIDs(expected ...int32) {
	f.t.Helper()
	if actual := f.listIDs(); !slices.Equal(actual, expected) {
		f.t.Fatalf("inserted ids are %v, expected %v", actual[:min(len(actual), 20)], expected)
	}
}

func describeDifference(actual, expected change.Change) string {
	actualValues, _ := slices.Concat(actual.Old, actual.New).Split(nil)
	expectedValues, _ := slices.Concat(expected.Old, expected.New).Split(nil)
	for index := range min(len(actualValues), len(expectedValues)) {
		if !bytes.Equal(actualValues[index], expectedValues[index]) {
			return fmt.Sprintf("%c on table %d: value %d is\n%.300q, expected\n%.300q", expected.Op, expected.Table, index, actualValues[index], expectedValues[index])
		}
	}
	const format = "%c on table %d with layout %d and %d values"
	return fmt.Sprintf(format+", expected "+format,
		actual.Op, actual.Table, actual.Layout, len(actualValues), expected.Op, expected.Table, expected.Layout, len(expectedValues))
}

// hasMethod reports whether an enum setting, such as wal_compression, accepts a value in this build.
func (f *fixture) hasMethod(setting, value string) bool {
	return pgtest.QueryValue[bool](f.t, f.conn, "SELECT $2 = ANY (enumvals) FROM pg_settings WHERE name = $1", setting, value)
}
