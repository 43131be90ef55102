package changelog

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/changelog/logtest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func flipByte(t testing.TB, path string, index int) {
	content, err := os.ReadFile(path)
	testsupport.RequireNoError(t, err)
	content[(index+len(content))%len(content)] ^= 0x40
	testsupport.RequireNoError(t, os.WriteFile(path, content, 0o600))
}

// A power loss leaves any part of the unsynced bytes: a prefix, or later blocks after a hole.
func TestTornTailIsCutOff(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, Options{})
	log.appendCommits(3)
	log.sync()
	log.reopen()
	synced, checkpointPath := log.GetStatus().Durable, filepath.Join(log.directory, checkpointName)
	checkpoint, err := os.ReadFile(checkpointPath)
	testsupport.RequireNoError(t, err)
	log.appendReset()
	log.appendCommits(3)
	log.sync()
	log.Close()
	path := log.listSegmentPaths()[0]
	segment, err := os.ReadFile(path)
	testsupport.RequireNoError(t, err)

	for size := int(synced.Offset); size < len(segment)-64; size += 311 {
		withHole := bytes.Clone(segment)
		clear(withHole[size : size+64])
		for _, content := range [][]byte{segment[:size], withHole} {
			testsupport.RequireNoError(t, errors.Join(os.WriteFile(path, content, 0o600), os.WriteFile(checkpointPath, checkpoint, 0o600)))
			log.reopen()
			end := log.GetStatus().Published
			info, err := os.Stat(path)
			testsupport.RequireNoError(t, err)
			if end.Position < synced.Position || end.Offset > Offset(size) || info.Size() != int64(end.Offset) {
				t.Fatalf("damage at byte %d: recovered through %+v with %d bytes, synced through %+v", size, end, info.Size(), synced)
			}
			log.checkContent(logtest.StartPosition)
			log.Close()
		}
	}
}

func TestDamageToDurableDataIsCorruption(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(t *testing.T, directory string, segments []string){
		"payload in an early segment": func(t *testing.T, _ string, segments []string) { flipByte(t, segments[1], 500) },
		"header in an early segment":  func(t *testing.T, _ string, segments []string) { flipByte(t, segments[1], 25) },
		"last byte of the log":        func(t *testing.T, _ string, segments []string) { flipByte(t, segments[len(segments)-1], -1) },
		"first segment missing":       func(t *testing.T, _ string, segments []string) { testsupport.RequireNoError(t, os.Remove(segments[0])) },
		"middle segment missing":      func(t *testing.T, _ string, segments []string) { testsupport.RequireNoError(t, os.Remove(segments[1])) },
		"last segment missing": func(t *testing.T, _ string, segments []string) {
			testsupport.RequireNoError(t, os.Remove(segments[len(segments)-1]))
		},
		"misplaced segment": func(t *testing.T, _ string, segments []string) {
			testsupport.RequireNoError(t, os.Rename(segments[2], segments[1]))
		},
		"manifest": func(t *testing.T, directory string, _ []string) {
			flipByte(t, filepath.Join(directory, manifestName), 30)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log := newTestLog(t, 1, Options{RetentionBytes: 256 << 10})
			log.appendCommits(60)
			log.sync()
			log.Close()
			damage(t, log.directory, log.listSegmentPaths())
			if _, err := Open(log.directory, Options{}); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("error is %v, expected corruption", err)
			}
			if checkpoint, err := ReadCheckpoint(log.directory); err != nil || checkpoint.Position != log.generator.Position {
				t.Fatalf("checkpoint is %+v (%v), expected position %s", checkpoint, err, log.generator.Position)
			}
		})
	}
}

func TestMissingSegmentOfAnOpenStreamIsCorruption(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, Options{RetentionBytes: 64 << 10})
	log.appendRecords(newChunk(9, 0, nil))
	log.appendCommits(60)
	pgtest.WaitUntil(t, "the log is trimmed", func() bool { return log.GetStatus().Start.Offset > 0 })
	log.Close()
	testsupport.RequireNoError(t, os.Remove(getSegmentPath(log.directory, 0)))
	if _, err := Open(log.directory, Options{}); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("error is %v, expected corruption", err)
	}
}

func TestCursorThatFindsDamageEndsTheLog(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, Options{TailBytes: 8 << 10})
	reader := log.openReader(logtest.StartPosition)
	log.appendCommits(30)
	log.sync()
	flipByte(t, log.listSegmentPaths()[0], 10_000)
	if err := reader.readThrough(testsupport.NewContext(t), log.generator.Position); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("error is %v, expected corruption", err)
	}
	testsupport.RequireNoError(t, reader.Compare(log.generator.Committed, logtest.StartPosition))
	if err := log.Append(&change.Record{Kind: change.KindReset}); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("append to a corrupt log: %v", err)
	}
}

func TestRewindDiscardsLaterCommits(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, Options{RetentionBytes: 256 << 10})
	log.appendCommits(60)
	log.sync()
	log.Close()
	if err := Rewind(log.directory, logtest.StartPosition-1); !errors.Is(err, change.ErrGap) {
		t.Fatalf("rewind before the start: %v, expected a gap", err)
	}
	fork := log.generator.Committed[20].Position
	testsupport.RequireNoError(t, Rewind(log.directory, fork))
	log.reopen()
	if _, actual := log.GetAppended(); actual != fork {
		t.Fatalf("log ends at %s, expected %s", actual, fork)
	}
	log.generator.Position, log.generator.Committed = fork, log.generator.Committed[:21]
	log.appendReset()
	log.appendCommits(30)
	log.sync()
	log.reopen()
	log.checkContent(logtest.StartPosition)
}

func TestOpenNamesAMissingLogAndAnotherVersion(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	if _, err := Open(directory, Options{}); !errors.Is(err, ErrMissing) {
		t.Fatalf("error is %v, expected a missing log", err)
	}
	testsupport.RequireNoError(t, os.WriteFile(filepath.Join(directory, manifestName), encodeMetadata(manifest{Version: 99}), 0o600))
	if _, err := Open(directory, Options{}); err == nil || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "version 99") {
		t.Fatalf("error is %v, expected one that names version 99", err)
	}
}
