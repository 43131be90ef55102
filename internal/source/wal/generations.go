package wal

import (
	"fmt"
	"math/bits"
	"os"

	"slipstream/internal/change"
)

// generationCount is the number of earlier checkpoints that are kept for a failover that loses the WAL of the latest one.
// Each generation but the last is replaced half as often as the one before it.
const generationCount = 9

func (s *physicalSource) listGenerationPaths() (paths []string) {
	for index := range generationCount {
		paths = append(paths, fmt.Sprintf("%s.%d", s.checkpointPath, index))
	}
	return paths
}

// retainCheckpoint links the saved checkpoint as a generation. Generations are optional, so it ignores errors and syncs nothing.
func (s *physicalSource) retainCheckpoint() {
	path := s.listGenerationPaths()[min(bits.TrailingZeros(s.retainedCheckpointCount), generationCount-1)]
	s.retainedCheckpointCount++
	_ = os.Remove(path)
	_ = os.Link(s.checkpointPath, path)
}

// selectCheckpoint returns the latest checkpoint. If a failover has made that unusable, it returns the newest usable generation, if there is one.
func (s *physicalSource) selectCheckpoint(lineage change.Lineage, after change.Position) (*checkpoint, error) {
	isUsable := func(candidate *checkpoint) bool {
		return candidate.CompleteFrom <= after && lineage.CheckPosition(candidate.History, candidate.SettledAt) == nil
	}
	selected, err := loadCheckpoint(s.checkpointPath)
	if err != nil || selected.History == lineage.History || isUsable(selected) {
		return selected, err
	}
	for _, path := range s.listGenerationPaths() {
		if earlier, err := loadCheckpoint(path); err == nil && isUsable(earlier) && (!isUsable(selected) || earlier.Position > selected.Position) {
			selected = earlier
		}
	}
	return selected, nil
}
