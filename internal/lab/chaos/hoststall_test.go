package chaos

import (
	"slices"
	"testing"
	"time"

	"slipstream/internal/lab/checker"
)

func TestHostStallsExcludeTheLoadOfTheNodes(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for _, test := range []struct {
		probe        hostProbe
		nodeCPUShare float64
		expected     []checker.HostStall
	}{
		{hostProbe{0, 100 * ms, 209 * ms}, 0, nil},
		{hostProbe{0, 100 * ms, 210 * ms}, 0, []checker.HostStall{{Start: 110 * ms, End: 210 * ms}}},
		{hostProbe{0, 599 * ms, 1110 * ms}, 0.75, []checker.HostStall{{Start: 860 * ms, End: 1110 * ms}}},
		{hostProbe{0, 599 * ms, 1110 * ms}, 1.1, nil},
		{hostProbe{0, 600 * ms, 610 * ms}, 1, []checker.HostStall{{Start: 100 * ms, End: 600 * ms, IsPause: true}}},
		{hostProbe{0, 900 * ms, 3000 * ms}, 0, []checker.HostStall{{Start: 100 * ms, End: 900 * ms, IsPause: true}, {Start: 910 * ms, End: 3000 * ms}}},
	} {
		if actual := test.probe.listStalls(test.nodeCPUShare); !slices.Equal(actual, test.expected) {
			t.Errorf("probe %v with nodeCPUShare %g gives %v, expected %v", test.probe, test.nodeCPUShare, actual, test.expected)
		}
	}
}

func TestCPUShareCountsNewProcessesAndNoExitedOne(t *testing.T) {
	t.Parallel()
	previous := cpuSample{time.Unix(10, 0), map[int]time.Duration{1: 5 * time.Second, 2: time.Minute, 3: time.Minute}}
	current := cpuSample{time.Unix(12, 0), map[int]time.Duration{1: 8 * time.Second, 3: 0, 4: time.Second}}
	if share := current.computeShareSince(previous, 4); share != 0.5 {
		t.Errorf("the share is %g, expected 0.5", share)
	}
}
