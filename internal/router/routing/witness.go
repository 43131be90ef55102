package routing

import (
	"slices"
	"time"

	"slipstream/internal/pgwire/routerlink"
)

// Witness is a store that has followed the primary from SeededAt to FreshAt, when it had reached Point.
//
// A primary that is restored from a disk copy keeps its timeline, and uses the positions of lost commits again. A store with such a commit
// is never fresh again, and one that is seeded later cannot tell. So a replica accepts only a session whose SeenAt follows its seed.
// Nor can one that was behind the copy tell, so it also requires that Seen has its own StartTime.
type Witness struct {
	routerlink.Point
	SeededAt, FreshAt time.Time
	Replica           ReplicaID
}

// ConfirmSeen advances SeenAt as far as witnesses prove that the primary has kept Seen.
func (s *Session) ConfirmSeen(witnesses []Witness) {
	for hasAdvanced := true; hasAdvanced; {
		hasAdvanced = false
		for _, w := range witnesses {
			if w.History == s.Seen.History && w.Position >= s.Seen.Position && w.SeededAt.Before(s.SeenAt) && w.FreshAt.After(s.SeenAt) {
				s.SeenAt, hasAdvanced = w.FreshAt, true
			}
		}
	}
}

// ConfirmRestart advances Seen.StartTime if a store that had Seen has followed the primary through a restart without a seed.
func (s *Session) ConfirmRestart(witnesses []Witness) (hasAdvanced bool) {
	seen := s.Seen
	for _, later := range witnesses {
		if seen.StartTime == 0 || later.History != seen.History || later.StartTime <= s.Seen.StartTime {
			continue
		}
		if later.Replica == s.seenOn && later.SeededAt.Before(s.SeenAt) || slices.ContainsFunc(witnesses, func(earlier Witness) bool {
			return earlier.Replica == later.Replica && earlier.History == seen.History && earlier.StartTime == seen.StartTime &&
				earlier.Position >= seen.Position && later.SeededAt.Before(earlier.FreshAt)
		}) {
			s.Seen.StartTime = later.StartTime
		}
	}
	return s.Seen != seen
}
