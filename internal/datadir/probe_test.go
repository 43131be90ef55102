package datadir

import (
	"os"
	"testing"
	"time"
)

func TestProbeEndsAtEitherLimitAndLeavesNoFile(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	for timeLimit, expectedBytes := range map[time.Duration]int64{time.Hour: probeBlockBytes, 0: 0} {
		writtenBytes, err := ProbeWrites(directory, probeBlockBytes, timeLimit)
		if entries, _ := os.ReadDir(directory); err != nil || writtenBytes != expectedBytes || len(entries) > 0 {
			t.Errorf("a limit of %s gives %d bytes (error %v) and the files %v, expected %d bytes", timeLimit, writtenBytes, err, entries, expectedBytes)
		}
	}
}
