package changelog

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/changelog/logtest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// newSummarizedLog returns a log that is held from its start, with streams and resets, and the paths of its summaries.
func newSummarizedLog(t *testing.T, seed uint64) (*testLog, []string) {
	log := newTestLog(t, seed, Options{
		RetentionBytes: 64 << 10, segmentBytes: 8 << 10 << (3 * (seed % 3)),
		ListHeldPositions: func() []change.Position { return []change.Position{logtest.StartPosition} },
	})
	for log.GetStatus().DiskBytes < 4*log.options.segmentBytes+256<<10 {
		log.appendRandom(500)
		log.appendReset()
		log.appendRandom(100)
		log.sync()
	}
	var paths []string
	pgtest.WaitUntil(t, "each held segment has a summary", func() bool {
		paths, _ = filepath.Glob(filepath.Join(log.directory, "*.summary"))
		log.mutex.Lock()
		defer log.mutex.Unlock()
		segments := log.index.segments
		return len(paths)+1 == len(segments) || log.durable.Offset-segments[len(paths)].Offset <= 64<<10
	})
	return log, paths
}

func TestSummariesGiveTheSameIndexAsFrames(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		log, paths := newSummarizedLog(t, seed)
		log.reopen()
		log.checkContent(logtest.StartPosition)
		log.Close()
		summarized, err := recoverLog(log.directory, math.MaxUint64)
		testsupport.RequireNoError(t, err)
		testsupport.RequireNoError(t, os.WriteFile(paths[1], []byte("damaged"), 0o600))
		mixed, err := recoverLog(log.directory, math.MaxUint64)
		testsupport.RequireNoError(t, err)
		for _, path := range paths {
			testsupport.RequireNoError(t, os.Remove(path))
		}
		scanned, err := recoverLog(log.directory, math.MaxUint64)
		testsupport.RequireNoError(t, err)
		if !reflect.DeepEqual(summarized, scanned) || !reflect.DeepEqual(mixed, scanned) {
			t.Fatalf("seed %d: the index from %d summaries differs from that of the frames", seed, len(paths))
		}
	}
}

func TestDamageInASummarizedSegmentIsFoundByItsReader(t *testing.T) {
	t.Parallel()
	log, _ := newSummarizedLog(t, 0)
	log.Close()
	path := log.listSegmentPaths()[1]
	content, err := os.ReadFile(path)
	testsupport.RequireNoError(t, err)
	content[len(content)-1] ^= 1
	testsupport.RequireNoError(t, os.WriteFile(path, content, 0o600))
	log.reopen() // It would fail if it read that segment.
	if err := log.openReader(logtest.StartPosition).readThrough(testsupport.NewContext(t), log.generator.Position); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("the reader has the error %v, expected the damage", err)
	}
}

func TestRewindIntoASummarizedSegmentDiscardsItsSummary(t *testing.T) {
	t.Parallel()
	log, paths := newSummarizedLog(t, 0)
	log.Close()
	limit := log.index.segments[3].Position - 1
	testsupport.RequireNoError(t, Rewind(log.directory, limit))
	recovered, err := recoverLog(log.directory, math.MaxUint64)
	testsupport.RequireNoError(t, err)
	remaining, _ := filepath.Glob(filepath.Join(log.directory, "*.summary"))
	if recovered.index.end.Position > limit || len(remaining) >= len(log.listSegmentPaths()) {
		t.Fatalf("after a rewind to %s the log ends at %s, with %d of %d summaries", limit, recovered.index.end.Position, len(remaining), len(paths))
	}
}
