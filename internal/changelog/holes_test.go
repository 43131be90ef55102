package changelog

import (
	"errors"
	"os"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/changelog/logtest"
	"slipstream/internal/testsupport"
)

func TestSlowStreamKeepsOnlyItsOwnFrames(t *testing.T) {
	t.Parallel()
	const retentionBytes, chunkCount, commitsPerChunk = 1 << 20, 40, 50
	log := newTestLog(t, 1, Options{RetentionBytes: retentionBytes, TailBytes: 16 << 10})
	overtaken := log.openReader(logtest.StartPosition)
	for index := range uint64(chunkCount) {
		log.appendRecords(newChunk(9, int(index), []byte("row")))
		log.appendCommits(commitsPerChunk)
	}
	log.sync()
	if err := overtaken.readThrough(testsupport.NewContext(t), log.generator.Position); !errors.Is(err, change.ErrGap) {
		t.Errorf("a cursor in the trimmed segments returned %v, expected a gap", err)
	}
	testsupport.RequireNoError(t, log.Context().Err())
	log.reopen()

	var diskBytes int64
	for _, path := range log.listSegmentPaths() {
		info, err := os.Stat(path)
		testsupport.RequireNoError(t, err)
		diskBytes += info.Size() - countHoleBytes(info)
	}
	// A frame can keep two blocks, and so can the ends of its file.
	if limit := int64(retentionBytes + chunkCount*(16<<10)); diskBytes > limit || log.GetStatus().DiskBytes > limit {
		t.Errorf("the segments use %d bytes and the status says %d, expected at most %d", diskBytes, log.GetStatus().DiskBytes, limit)
	}
	cursor, err := log.OpenCursor(log.GetStatus().Published.Position)
	testsupport.RequireNoError(t, err)
	defer cursor.Close()
	for index := range uint64(chunkCount) {
		frames, err := cursor.Next(testsupport.NewContext(t))
		testsupport.RequireNoError(t, err)
		if records, err := frames[0].DecodeRecords(nil); err != nil || records[0].FirstIndex != index {
			t.Fatalf("replayed frame %d has the records %+v, %v", index, records, err)
		}
	}
}
