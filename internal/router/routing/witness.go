package routing

import (
	"time"

	"slipstream/internal/pgwire/routerlink"
)

// Witness is a store that has followed the primary from SeededAt to FreshAt, when it had reached Point.
//
// A primary that is restored from a disk copy keeps its timeline, and uses the positions of lost commits again. A store with such a commit
// is never fresh again, and one that is seeded later cannot tell. So a replica accepts only a session whose SeenAt follows its seed.
type Witness struct {
	routerlink.Point
	SeededAt, FreshAt time.Time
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
