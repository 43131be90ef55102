package changelog

import (
	"slices"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/testsupport"
)

func TestCopyKeepsStreamThatIsOpenAtTrimmedPosition(t *testing.T) {
	directory, history := t.TempDir(), change.History{SystemID: 1, Timeline: 1}
	testsupport.RequireNoError(t, Create(directory, history, 10))
	log, err := OpenCopy(directory)
	testsupport.RequireNoError(t, err)
	log.options.segmentBytes = 1
	frames := []Frame{EncodeReset(history)}
	for _, record := range []change.Record{
		{Kind: change.KindChunk, Stream: 1, EndIndex: 1, Position: 5}, // A relay replays it with the position that it had there.
		{Kind: change.KindCommit, Position: 20},
		{Kind: change.KindCommit, Position: 30},
		{Kind: change.KindCommit, Position: 40},
		{Kind: change.KindStreamCommit, Stream: 1, Position: 50},
	} {
		frame := encodeFrame(record.Kind, record.Stream, record.AppendTo(nil))
		frame.completeHeader(1<<40, record.Position)
		frames = append(frames, frame)
	}
	testsupport.RequireNoError(t, log.AppendFrames(t.Context(), frames[:2]))
	if end := log.GetStatus().Published.Position; end != 10 {
		t.Errorf("the log ends at %s after a replayed chunk, expected 0/A", end)
	}
	testsupport.RequireNoError(t, log.AppendFrames(t.Context(), frames[2:]))
	log.TrimThrough(39)
	log.Close()

	log, err = OpenCopy(directory)
	testsupport.RequireNoError(t, err)
	defer log.Close()
	if start := log.GetStatus().Start.Position; start != 30 {
		t.Errorf("the log starts at %s, expected 0/1E", start)
	}
	cursor, err := log.OpenCursor(39)
	testsupport.RequireNoError(t, err)
	defer cursor.Close()
	var kinds []change.Kind
	for !slices.Contains(kinds, change.KindStreamCommit) {
		frames, err := cursor.Next(testsupport.NewContext(t))
		testsupport.RequireNoError(t, err)
		for _, frame := range frames {
			kinds = append(kinds, frame.kind())
		}
	}
	if expected := []change.Kind{change.KindCommit, change.KindChunk, change.KindStreamCommit}; !slices.Equal(kinds, expected) {
		t.Errorf("the cursor returned frames of the kinds %q, expected %q", kinds, expected)
	}
}
