package changelog

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"slipstream/internal/change"
	"slipstream/internal/changelog/logtest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// Readers start at random positions and resume after random frames, in logs that have been reset,
// reopened and trimmed, and that are served partly from memory and partly from disk.
func TestReaderAtAnyPositionGetsExactlyTheLaterTransactions(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			ctx, random := testsupport.NewContext(t), rand.New(rand.NewPCG(seed, 1))
			log := newTestLog(t, seed, Options{RetentionBytes: 128 << 10 << (seed % 4), TailBytes: 32 << 10 << (seed % 3)})
			for range 8 {
				log.appendRandom(300)
				log.sync()
				switch random.IntN(4) {
				case 0:
					log.reopen()
					log.appendReset()
				case 1:
					log.appendReset()
				}
				log.appendRandom(100)
				log.sync()
				pin, end := log.Pin(), log.generator.Position
				log.checkContent(pin.CompleteFrom)
				for range 3 {
					after := pin.CompleteFrom + change.Position(random.Uint64N(uint64(end-pin.CompleteFrom)+1))
					reader := log.openReader(after)
					for reader.Position < end {
						if random.IntN(8) > 0 {
							testsupport.RequireNoError(t, reader.readBatch(ctx, math.MaxInt))
							continue
						}
						testsupport.RequireNoError(t, reader.readBatch(ctx, 1+random.IntN(40)))
						cursor, err := log.ResumeCursor(reader.bookmark)
						testsupport.RequireNoError(t, err)
						reader.cursor.Close()
						reader.cursor = cursor
					}
					testsupport.RequireNoError(t, reader.Compare(log.generator.Committed, after))
				}
				pin.Release()
			}
			if seed%4 == 0 && log.GetStatus().Start.Offset == 0 {
				t.Error("retention never trimmed the log")
			}
		})
	}
}

func newChunk(stream change.StreamID, index int, payload []byte) change.Record {
	changes := (&change.Change{Op: change.OpSchema, Payload: payload}).AppendTo(nil)
	return change.Record{Kind: change.KindChunk, Stream: stream, FirstIndex: uint64(index), EndIndex: uint64(index + 1), Changes: changes}
}

func TestCommitsDoNotWaitForTheReplayOfAnOpenStream(t *testing.T) {
	t.Parallel()
	const chunkCount = 200
	log := newTestLog(t, 1, Options{})
	for index := range chunkCount {
		log.appendRecords(newChunk(9, index, []byte{1}))
	}
	log.appendCommits(2)
	reader, ctx := log.openReader(log.generator.Committed[0].Position), testsupport.NewContext(t)
	for range 2 {
		testsupport.RequireNoError(t, reader.readBatch(ctx, math.MaxInt))
	}
	if reader.Position != log.generator.Position || reader.CountOpenStreams() != 1 {
		t.Fatalf("after two batches the reader is at %s with %d streams, expected %s and 1", reader.Position, reader.CountOpenStreams(), log.generator.Position)
	}
	end := log.generator.Position + 1
	log.appendRecords(newChunk(9, chunkCount, []byte{1}), change.Record{Kind: change.KindStreamCommit, Stream: 9, Position: end})
	testsupport.RequireNoError(t, reader.readThrough(ctx, end))
	if actual, expected := len(reader.Committed[1].Changes), (chunkCount+1)*len(newChunk(9, 0, []byte{1}).Changes); actual != expected {
		t.Fatalf("the stream has %d bytes, expected %d", actual, expected)
	}
}

func TestRetentionKeepsOnlyTheSegmentsOfAnIdleStream(t *testing.T) {
	t.Parallel()
	const retentionBytes = 64 << 10
	log := newTestLog(t, 1, Options{RetentionBytes: retentionBytes, TailBytes: 16 << 10})
	log.appendRecords(newChunk(9, 0, []byte("first")))
	log.appendCommits(300)
	log.sync()
	log.reopen() // The stream is now known from the manifest alone.
	var diskBytes int64
	for _, path := range log.listSegmentPaths() {
		info, err := os.Stat(path)
		testsupport.RequireNoError(t, err)
		diskBytes += info.Size() - countHoleBytes(info)
	}
	status := log.GetStatus()
	if diskBytes > retentionBytes*5/4 || diskBytes != status.DiskBytes {
		t.Fatalf("segments have %d bytes and the status says %d, with a retention of %d", diskBytes, status.DiskBytes, retentionBytes)
	}
	if _, err := log.OpenCursor(status.Start.Position - 1); !errors.Is(err, change.ErrGap) {
		t.Fatalf("cursor before the start: %v, expected a gap", err)
	}
	reader := log.openReader(status.Published.Position)
	testsupport.RequireNoError(t, reader.readBatch(testsupport.NewContext(t), 1))
	if reader.CountOpenStreams() != 1 {
		t.Fatal("the idle stream was not replayed")
	}

	log.appendReset()
	log.appendCommits(100)
	pgtest.WaitUntil(t, "the stream's segment is deleted", func() bool { return log.listSegmentPaths()[0] != getSegmentPath(log.directory, 0) })
}

func TestPinSuspendsRetentionAndACursorDoesNot(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, Options{RetentionBytes: 64 << 10, TailBytes: 16 << 10})
	pin, reader := log.Pin(), log.openReader(logtest.StartPosition)
	log.appendCommits(200)
	log.sync()
	log.checkContent(pin.CompleteFrom)
	pin.Release()
	pgtest.WaitUntil(t, "the log is trimmed", func() bool { return log.GetStatus().DiskBytes <= 64<<10 })
	if err := reader.readThrough(testsupport.NewContext(t), log.generator.Position); !errors.Is(err, change.ErrGap) {
		t.Fatalf("overtaken cursor: %v, expected a gap", err)
	}
	testsupport.RequireNoError(t, log.Context().Err())
}

func TestFramesAreServedBeforeTheyAreDurableAndConfirmedAfter(t *testing.T) {
	t.Parallel()
	var confirmed atomic.Uint64
	release := make(chan struct{})
	log := newTestLog(t, 1, Options{
		OnDurable: func(position change.Position) { confirmed.Store(uint64(position)) },
		syncFile:  func(file *os.File) error { <-release; return file.Sync() },
	})
	log.appendCommits(20)
	log.checkContent(logtest.StartPosition)
	early := confirmed.Load()
	close(release)
	if early != 0 {
		t.Fatalf("position %d was confirmed before any sync", early)
	}
	pgtest.WaitUntil(t, "the end is confirmed", func() bool { return confirmed.Load() == uint64(log.generator.Position) })
}

func TestFullDiskBlocksAppendsAndHeals(t *testing.T) {
	t.Parallel()
	const tailBytes = 64 << 10
	var isFull atomic.Bool
	isFull.Store(true)
	log := newTestLog(t, 1, Options{TailBytes: tailBytes, syncFile: func(file *os.File) error {
		if isFull.Load() {
			// A failed fsync may drop what was written.
			return errors.Join(syscall.ENOSPC, file.Truncate(0))
		}
		return file.Sync()
	}})
	var records []change.Record
	for range 3000 {
		records = append(records, log.generator.NewRecord())
	}
	appended := make(chan error, 1)
	go func() {
		var err error
		for index := 0; index < len(records) && err == nil; index++ {
			err = log.Append(&records[index])
		}
		appended <- err
	}()
	pgtest.WaitUntil(t, "the tail is full and the error is reported", func() bool {
		status := log.GetStatus()
		return errors.Is(status.DiskErr, syscall.ENOSPC) && status.Published.Offset >= tailBytes
	})
	if status := log.GetStatus(); status.Durable.Offset != 0 || status.Published.Offset > 2*tailBytes || len(appended) > 0 {
		t.Errorf("status on a full disk is %+v, and %d appenders have finished", status, len(appended))
	}
	isFull.Store(false)
	testsupport.RequireNoError(t, <-appended)
	log.sync()
	pgtest.WaitUntil(t, "the error is cleared", func() bool { return log.GetStatus().DiskErr == nil })
	log.reopen()
	if actual := log.GetStatus().Published.Position; actual != log.generator.Position {
		t.Fatalf("recovered through %s, expected %s", actual, log.generator.Position)
	}
	log.checkContent(logtest.StartPosition)
}

func TestAppendRefusesAnInvalidSequence(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, Options{})
	log.appendRecords(newChunk(9, 0, nil))
	for expected, record := range map[string]change.Record{
		"does not increase":         {Kind: change.KindCommit, Position: logtest.StartPosition},
		"expected one from index 1": newChunk(9, 2, nil),
		"stream 8 is not open":      {Kind: change.KindStreamCommit, Stream: 8, Position: 1000},
		"index range [3, 1)":        {Kind: change.KindRollback, Stream: 9, FirstIndex: 3, EndIndex: 1},
		"unknown kind":              {Kind: '?'},
	} {
		if err := log.Append(&record); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
	log.reopen()
	if err := log.Append(&change.Record{Kind: change.KindCommit, Position: 1000}); err == nil {
		t.Error("a reopened log accepted a commit before a reset")
	}
}

func TestInvalidBookmarkIsRefusedWithoutEndingTheLog(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, Options{TailBytes: 4 << 10})
	log.appendCommits(20)
	log.sync()
	for _, bookmark := range []Bookmark{{Incarnation: "other"}, {Incarnation: log.incarnation, Next: 1}, {Incarnation: log.incarnation, Next: 1 << 40}} {
		if _, err := log.ResumeCursor(bookmark); err == nil {
			t.Errorf("bookmark %+v was accepted", bookmark)
		}
	}
	log.checkContent(logtest.StartPosition)
}

func TestRecordLargerThanEveryBufferRoundTrips(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, Options{TailBytes: 64 << 10})
	log.appendRecords(log.generator.NewCommit(append(log.generator.NewPayload(1<<20), make([]byte, pipelineBytes)...)))
	log.appendCommits(2)
	log.sync()
	log.reopen()
	log.checkContent(logtest.StartPosition)
}

func TestChunkFollowsTheOpenBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, first := newTestLog(t, 1, Options{}), logtest.StartPosition+1
		l.appendRecords(
			change.Record{Kind: change.KindCommit, Position: first},
			change.Record{Kind: change.KindChunk, Stream: 7},
			change.Record{Kind: change.KindCommit, Position: first + 1},
			change.Record{Kind: change.KindStreamCommit, Stream: 7, Position: first + 2},
		)
		testsupport.RequireNoError(t, l.Sync(t.Context()))
		cursor, err := l.OpenCursor(logtest.StartPosition)
		testsupport.RequireNoError(t, err)
		defer cursor.Close()
		frames, err := cursor.Next(t.Context())
		testsupport.RequireNoError(t, err)
		var actual []string
		for _, frame := range frames {
			actual = append(actual, fmt.Sprintf("%c%d", frame.kind(), frame.Position()-first))
		}
		if expected := []string{"C1", "K1", "c2"}; !slices.Equal(actual, expected) {
			t.Errorf("kinds and positions of the frames = %q; expected %q", actual, expected)
		}
	})
}

func TestHeldPositionsKeepTheLogWithinTheLimit(t *testing.T) {
	t.Parallel()
	var earlier, later, limit atomic.Int64
	limit.Store(math.MaxInt64)
	earlier.Store(int64(logtest.StartPosition))
	log := newTestLog(t, 1, Options{
		RetentionBytes: 64 << 10, TailBytes: 16 << 10, GetHoldLimit: func(int64) int64 { return limit.Load() },
		ListHeldPositions: func() []change.Position {
			return []change.Position{change.Position(earlier.Load()), change.Position(later.Load())}
		},
	})
	log.appendCommits(300)
	log.sync()
	later.Store(int64(log.generator.Position))
	log.appendCommits(300)
	log.sync()
	log.checkContent(logtest.StartPosition)

	// Once the earlier position is lost, the log shrinks to the later one, and not only to the limit.
	laterBytes, _ := log.MeasureBytesAfter(change.Position(later.Load()))
	limit.Store(log.GetStatus().DiskBytes - 1)
	log.requestFlush()
	pgtest.WaitUntil(t, "the log is trimmed", func() bool { return log.GetStatus().DiskBytes < laterBytes+32<<10 })
	log.checkContent(change.Position(later.Load()))

	limit.Store(0)
	log.requestFlush()
	pgtest.WaitUntil(t, "the log has only its retention", func() bool { return log.GetStatus().DiskBytes <= 64<<10 })
}
