package store

import (
	"slipstream/internal/apply"
	"slipstream/internal/scheduling"
)

// PreferLowLatency implements apply.LatencyTuner.
func (s *session) PreferLowLatency() { scheduling.UseShortSlices(int(s.ID())) }

var _ apply.LatencyTuner = (*session)(nil)
