package routing

import (
	"errors"
	"testing"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/pgwire/routerlink"
)

func newRun(timeline uint32, startTime, resetTime int64) change.Run {
	return change.Run{History: change.History{SystemID: 1, Timeline: timeline}, StartTime: startTime, ResetTime: resetTime}
}

func newRunPoint(run change.Run, position change.Position) routerlink.Point {
	return routerlink.Point{History: run.History, Position: position, StartTime: run.StartTime, ResetTime: run.ResetTime}
}

func TestPrimaryMustHaveWhatTheSessionHasSeen(t *testing.T) {
	seen, recovered, restarted, promoted := newRun(1, 7, 2), newRun(1, 7, 3), newRun(1, 8, 2), newRun(2, 5, 1)
	newWitness := func(run change.Run, fork change.Position, pastRuns ...change.PastRun) Witness {
		return Witness{Point: newRunPoint(run, 500), Forks: []change.Fork{{Timeline: 1, Position: fork}}, PastRuns: pastRuns}
	}
	newPast := func(run change.Run, end change.Position) change.PastRun { return change.PastRun{Run: run, End: end} }
	for name, test := range map[string]struct {
		primary change.Run
		// The first witness is also the only replica.
		witnesses []Witness
		expected  error
	}{
		"the same run": {seen, []Witness{newWitness(seen, 0)}, nil},
		"a backend from before a statistics reset": {newRun(1, 7, 1), []Witness{newWitness(seen, 0)}, nil},
		"a restart of which no replica knows":      {restarted, []Witness{newWitness(seen, 0)}, ErrHistoryUnknown},
		"a restart that no witness bridges":        {restarted, []Witness{newWitness(restarted, 0), newWitness(seen, 0)}, ErrHistoryLost},
		"a restart after the position":             {restarted, []Witness{newWitness(restarted, 0, newPast(seen, 100))}, nil},
		"a crash recovery before the position":     {recovered, []Witness{newWitness(recovered, 0, newPast(seen, 99))}, ErrHistoryLost},
		"a failover of which no replica knows":     {promoted, []Witness{newWitness(seen, 0)}, ErrHistoryUnknown},
		"a failover after the position":            {promoted, []Witness{newWitness(promoted, 100, newPast(seen, 100))}, nil},
		"a failover before the position":           {promoted, []Witness{newWitness(promoted, 99, newPast(seen, 100))}, ErrHistoryLost},
		"a switchover after a crash": {promoted,
			[]Witness{newWitness(promoted, 300, newPast(recovered, 300), newPast(seen, 99))}, ErrHistoryLost},
		"a chain of witnesses": {promoted,
			[]Witness{newWitness(promoted, 300, newPast(restarted, 300)), newWitness(restarted, 0, newPast(seen, 100))}, nil},
	} {
		session, fleet := Session{Seen: newRunPoint(seen, 100)}, Fleet{{IsServing: true, Point: test.witnesses[0].Point}}
		err := session.CheckPrimaryHistory(newRunPoint(test.primary, 0), fleet, func() []Witness { return test.witnesses }, time.Time{})
		if !errors.Is(err, test.expected) {
			t.Errorf("%s: got %v, expected %v", name, err, test.expected)
		}
	}
}

func TestOnlyTheFollowedPrimaryIsUsed(t *testing.T) {
	var histories Histories
	followed, otherSystem := newRun(2, 7, 1), newRun(2, 7, 1)
	otherSystem.SystemID++
	histories.NoteReport(Reporter{ReporterReplica, "replica"}, followed.History)
	fresh, stale := Fleet{{IsServing: true, Point: newRunPoint(followed, 1)}}, Fleet{{IsServing: true, Point: newRunPoint(followed, 1), Staleness: time.Minute}}
	for _, step := range []struct {
		description, address string
		run                  change.Run
		fleet                Fleet
		isAdmitted           bool
	}{
		{"an earlier timeline", "first", newRun(1, 7, 1), stale, false},
		{"another system", "first", otherSystem, stale, false},
		{"another primary beside the followed one", "first", newRun(2, 8, 1), fresh, false},
		{"another primary beside stale replicas", "first", newRun(2, 8, 1), stale, false},
		{"the followed primary", "second", followed, fresh, true},
		{"another host during an outage", "first", newRun(2, 8, 1), stale, false},
		{"a restart during an outage", "second", newRun(2, 9, 1), stale, true},
		{"a host that a replica has followed", "first", followed, stale, true},
		{"a host whose rivals are standbys", "only", newRun(2, 10, 1), stale, true},
		{"a promoted standby", "third", newRun(3, 5, 1), fresh, true},
		{"its predecessor", "first", followed, fresh, false},
	} {
		if err := histories.AdmitPrimary(step.address, step.address == "only", step.run, step.fleet); (err == nil) != step.isAdmitted {
			t.Errorf("%s: got %v", step.description, err)
		}
	}
}

func TestExpectedHistoryFollowsItsReporters(t *testing.T) {
	var histories Histories
	newHistory := func(systemID uint64, timeline uint32) change.History {
		return change.History{SystemID: systemID, Timeline: timeline}
	}
	for index, step := range []struct {
		reporter           Reporter
		reported, expected change.History
	}{
		{Reporter{ReporterReplica, "a"}, newHistory(9, 4), newHistory(9, 4)},
		{Reporter{ReporterReplica, "b"}, newHistory(1, 1), newHistory(9, 4)},
		{Reporter{ReporterRelay, "a"}, newHistory(1, 1), newHistory(1, 1)},
		{Reporter{ReporterRelay, "b"}, newHistory(1, 2), newHistory(1, 2)},
		{Reporter{ReporterRelay, "b"}, change.History{}, newHistory(1, 2)},
		{Reporter{ReporterRelay, "b"}, newHistory(2, 1), newHistory(1, 1)},
		{Reporter{ReporterRelay, "a"}, newHistory(2, 1), newHistory(2, 1)},
	} {
		if histories.NoteReport(step.reporter, step.reported); histories.GetExpected() != step.expected {
			t.Errorf("step %d: the router expects %+v instead of %+v", index, histories.GetExpected(), step.expected)
		}
	}
}
