package change

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// maxPastRuns bounds Lineage.PastRuns, which every status of a replica carries.
const maxPastRuns = 8

// EndOfWAL is the PastRun.End of a run that continues under another ResetTime.
const EndOfWAL = Position(math.MaxUint64)

// Run is the time from one start or crash recovery of the primary to the next. Within one Run no position is used twice.
// A later one uses those of lost commits again, also on the same timeline.
type Run struct {
	History
	// StartTime is when the postmaster started, and ResetTime when its statistics were last reset, as each crash recovery does.
	// Both are in microseconds since 1970, or zero if they are unknown.
	StartTime int64 `json:"start_time,omitempty"`
	ResetTime int64 `json:"reset_time,omitempty"`
}

// compareKnown takes zero to equal any time.
func compareKnown(a, b int64) int {
	if a == 0 || b == 0 {
		return 0
	}
	return cmp.Compare(a, b)
}

func (r Run) compareTimes(other Run) int {
	return cmp.Or(compareKnown(r.StartTime, other.StartTime), compareKnown(r.ResetTime, other.ResetTime))
}

// IsSame reports whether the two agree in all that both know.
func (r Run) IsSame(other Run) bool { return r.History == other.History && r.compareTimes(other) == 0 }

// Precedes reports whether other is on a later timeline, or a later run on the same one.
func (r Run) Precedes(other Run) bool {
	return r.CheckTimeline(other.History) != nil || r.History == other.History && r.compareTimes(other) < 0
}

// PastRun states that a lineage has kept the commits of Run through End.
type PastRun struct {
	Run
	End Position `json:"end"`
}

// GetRun returns the primary's present run.
func (l Lineage) GetRun() Run { return Run{l.History, l.StartTime, l.ResetTime} }

// CheckRun returns an error that wraps ErrHistory unless the lineage is known to have every commit that run had at position.
func (l Lineage) CheckRun(run Run, position Position) error {
	if err := l.CheckPosition(run.History, position); err != nil {
		return err
	}
	// A relay of release 4bb018a reports neither ResetTime nor PastRuns, so across timelines only the fork decides.
	if l.GetRun().IsSame(run) || run.StartTime == 0 || l.ResetTime == 0 && l.History != run.History {
		return nil
	}
	if slices.ContainsFunc(l.PastRuns, func(past PastRun) bool { return past.IsSame(run) && position <= past.End }) {
		return nil
	}
	return fmt.Errorf("%w: the primary has restarted since position %s, and no node had received that position before", ErrHistory, position)
}

// Extend returns l with the runs of previous among its PastRuns. The caller has found that l has the commits of previous through end.
func (l Lineage) Extend(previous Lineage, end Position) Lineage {
	if !l.IsSameDatabase(previous.History) || previous.StartTime == 0 {
		return l
	}
	inherited := slices.Clone(previous.PastRuns)
	if !l.GetRun().IsSame(previous.GetRun()) {
		inherited = slices.Insert(inherited, 0, PastRun{previous.GetRun(), end})
		for index := range inherited {
			inherited[index].End = min(inherited[index].End, end)
		}
	}
	merged := slices.Clone(l.PastRuns)
	for _, past := range inherited {
		if index := slices.IndexFunc(merged, func(other PastRun) bool { return other.Run == past.Run }); index >= 0 {
			merged[index].End = max(merged[index].End, past.End)
		} else {
			merged = append(merged, past)
		}
	}
	slices.SortStableFunc(merged, func(a, b PastRun) int { return cmp.Or(cmp.Compare(b.Timeline, a.Timeline), b.compareTimes(a.Run)) })
	l.PastRuns = merged[:min(len(merged), maxPastRuns)]
	return l
}

func (r Run) String() string {
	return fmt.Sprintf("system %d, database OID %d, timeline %d, started at %s, statistics reset at %s", r.SystemID, r.DatabaseOID, r.Timeline,
		time.UnixMicro(r.StartTime).UTC().Format(time.RFC3339Nano), time.UnixMicro(r.ResetTime).UTC().Format(time.RFC3339Nano))
}
