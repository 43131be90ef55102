package source

import (
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/source/sourcetest"
)

// Another relay can lack the commit of a stream whose changes were all rolled back, and must not take that for a restored primary.
func TestStreamWithoutChangesIsOptional(t *testing.T) {
	const top, sub, commitTime = 10, 11, 77
	for firstWriter, expected := range map[uint32]change.CommitTime{top: commitTime, sub: -commitTime} {
		recorder := &sourcetest.Recorder{}
		assembler := NewAssembler(recorder)
		assembler.limits.chunkChanges = 1
		requireNoError(t, assembler.Reset(change.History{}))
		for _, writer := range []uint32{firstWriter, sub, sub, sub} {
			requireNoError(t, assembler.AddChange(top, writer, &change.Change{Op: change.OpTruncate, Table: 1}))
		}
		requireNoError(t, assembler.AbortSubtransaction(top, sub))
		requireNoError(t, assembler.Commit(top, 1, commitTime))
		if actual := recorder.GetCommitted()[0].Time; actual != expected {
			t.Errorf("with the first change by transaction %d the commit time is %d, expected %d", firstWriter, actual, expected)
		}
	}
}
