package server

import (
	"math"
	"testing"

	"slipstream/internal/change"
)

func TestCommitIndexFindsOnlyPrefixes(t *testing.T) {
	// The ids wrap around: first precedes second.
	const first, second, third, streamed, unknown = math.MaxUint32, 3, 4, 5, 6
	var index commitIndex
	index.reset(100)
	for _, record := range []change.Record{
		{Kind: change.KindChunk, Stream: streamed},
		{Kind: change.KindCommit, Stream: second, Position: 110},
		{Kind: change.KindHeartbeat, Position: 115},
		{Kind: change.KindChunk, Stream: first},
		{Kind: change.KindStreamCommit, Stream: first, Position: 120},
		{Kind: change.KindCommit, Stream: third, Position: 130},
	} {
		index.addRecord(&record)
	}
	for name, test := range map[string]struct {
		snapshot change.Snapshot
		expected change.Position
	}{
		"no commit":                  {change.Snapshot{After: 105, NextXID: first}, 105},
		"every commit":               {change.Snapshot{After: 100, NextXID: 7}, 130},
		"a prefix":                   {change.Snapshot{After: 100, NextXID: third, Running: []uint32{first}}, 110},
		"an overtaken commit":        {change.Snapshot{After: 100, NextXID: 7, Running: []uint32{first}}, 0},
		"active and committed later": {change.Snapshot{After: 110, NextXID: third, Active: []uint32{second, third}}, 120},
		"active and streamed":        {change.Snapshot{After: 100, NextXID: 7, Running: []uint32{streamed}, Active: []uint32{streamed}}, 130},
		"active and unknown":         {change.Snapshot{After: 100, NextXID: 7, Running: []uint32{unknown}, Active: []uint32{unknown}}, 0},
		"invisible before the range": {change.Snapshot{After: 120, NextXID: 7, Running: []uint32{first}, Active: []uint32{first}}, 0},
	} {
		if position, err := index.findPosition(&test.snapshot); err != nil || position != test.expected {
			t.Errorf("%s: the position is %s (%v), expected %s", name, position, err, test.expected)
		}
	}
}

func TestCommitIndexRefusesPositionsBeforeItsStart(t *testing.T) {
	var index commitIndex
	index.reset(0)
	expectStart := func(start change.Position) {
		t.Helper()
		_, earlierErr := index.findPosition(&change.Snapshot{After: start - 1})
		if _, err := index.findPosition(&change.Snapshot{After: start}); err != nil || earlierErr == nil {
			t.Fatalf("the errors at and before %s are %v and %v, expected only the second", start, err, earlierErr)
		}
	}
	for position := range change.Position(maxIndexedCommits + 1) {
		index.addRecord(&change.Record{Kind: change.KindCommit, Stream: 7, Position: position + 1})
	}
	expectStart(maxIndexedCommits / 2)
	index.addRecord(&change.Record{Kind: change.KindCommit, Position: 2 * maxIndexedCommits})
	expectStart(2 * maxIndexedCommits)
}
