package checker

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestRouterChecks(t *testing.T) {
	const router, second = "router-0", time.Second
	answer := func(session int64, at Time, position LSN) Read {
		return Read{Node: router, Session: session, SessionSetting: session, IsPlain: true, Start: at, End: at, Position: position}
	}
	failure := Read{Node: router, Session: 1, IsPlain: true, Start: 20 * second, End: 20 * second, Failure: &Failure{SQLState: "40001"}}
	leak := answer(1, second, 10)
	leak.SessionSetting = 2
	for _, test := range []struct {
		name           string
		reads          []Read
		lostCount      int // of the first reads
		faults         []Fault
		replicaEpisode []episode
		expected       string
	}{
		{name: "sessions are independent", reads: []Read{answer(1, second, 20), answer(2, 2*second, 10), answer(1, 3*second, 20)}},
		{name: "backwards", reads: []Read{answer(1, second, 20), answer(1, 2*second, 10)}, expected: "position 0/A after 0/14"},
		{name: "setting", reads: []Read{leak}, expected: "setting of session 2"},
		{name: "shared history", reads: []Read{answer(1, second, 150), answer(1, 2*second, 300)}},
		{name: "lost history", reads: []Read{answer(1, second, 150), answer(1, 2*second, 300)}, lostCount: 1, expected: "has lost"},
		{name: "needless failure", reads: []Read{failure}, expected: "replica-0 could answer"},
		{name: "no healthy replica", reads: []Read{failure}, replicaEpisode: []episode{{start: 19 * second, recovered: 30 * second}}},
		{name: "router's fault", reads: []Read{answer(1, second, 10), failure},
			faults: []Fault{{Node: router, Start: 2 * second, End: 3 * second}}},
	} {
		recorded := &History{Run: Run{Routers: []string{router}, Replicas: []string{"replica-0"}}, Reads: test.reads, Faults: test.faults,
			Promotions: []Promotion{{Fork: 100, LostEnd: 200}},
			Samples:    []Sample{{Node: "replica-0", Start: 20 * second, End: 20 * second, State: "serving"}}}
		last := *recorded
		last.Reads = last.Reads[test.lostCount:]
		violations := slices.Concat(checkRouterSessions(recorded, &last),
			checkRouterAvailability(&last, map[string][]episode{"replica-0": test.replicaEpisode}))
		if len(violations) != min(1, len(test.expected)) || len(violations) == 1 && !strings.Contains(violations[0].Message, test.expected) {
			t.Errorf("%s: got %v, expected %q", test.name, violations, test.expected)
		}
	}
}
