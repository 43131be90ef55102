package routing

import (
	"slices"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/pgwire/routerlink"
)

// Witness is a store that has followed the primary from SeededAt to FreshAt, when it had reached Point.
//
// A primary that is restored from a disk copy keeps its timeline, and uses the positions of lost commits again. A store with such a commit
// is never fresh again, and one that is seeded later cannot tell. So a replica accepts only a session whose SeenAt follows its seed.
// Nor can one that was behind the copy tell, so it also requires that Seen is of its own run, or of one of its PastRuns.
type Witness struct {
	routerlink.Point
	Forks             []change.Fork
	PastRuns          []change.PastRun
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

// contains reports whether the witness's run has the commits of run through position.
func (w *Witness) contains(run change.Run, position change.Position) bool {
	lineage := change.Lineage{History: w.History, Forks: w.Forks, StartTime: w.StartTime, ResetTime: w.ResetTime, PastRuns: w.PastRuns}
	return lineage.CheckRun(run, position) == nil
}

// confirmRun moves Seen to target if a chain of witnesses proves that this run has kept it.
func (s *Session) confirmRun(target change.Run, witnesses []Witness, now time.Time) bool {
	for reached := []change.Run{s.Seen.GetRun()}; len(reached) > 0; reached = reached[1:] {
		run := reached[0]
		if run.IsSame(target) {
			if target.StartTime != s.Seen.StartTime { // Another postmaster shows all commits that it has kept. A reset of the statistics ends no wait.
				s.Seen.HiddenFrom = 0
			}
			s.Seen.History, s.Seen.StartTime, s.Seen.ResetTime, s.SeenAt = target.History, target.StartTime, target.ResetTime, now
			return true
		}
		witnesses = slices.DeleteFunc(slices.Clone(witnesses), func(w Witness) bool {
			isReached := w.StartTime != 0 && w.contains(run, s.Seen.Position)
			if isReached {
				reached = append(reached, w.GetRun())
			}
			return isReached
		})
	}
	return false
}

// ConfirmRestart moves Seen to the run of the session's replica, if that is a later one and other stores prove that it has kept Seen.
func (s *Session) ConfirmRestart(fleet Fleet, listWitnesses func() []Witness, now time.Time) (hasAdvanced bool) {
	r := fleet.Find(s.Replica)
	return r != nil && s.Seen.Position != 0 && !s.Seen.GetRun().IsSame(r.GetRun()) && s.confirmRun(r.GetRun(), listWitnesses(), now)
}
