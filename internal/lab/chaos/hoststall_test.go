package chaos

import (
	"slices"
	"testing"
	"time"

	"slipstream/internal/lab/checker"
)

func TestListHostStallsIgnoresABusyMachine(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for _, probe := range []struct {
		wakeTime, endTime checker.Time
		expected          []checker.HostStall
	}{
		{100 * ms, 110 * ms, nil},
		{599 * ms, 1608 * ms, nil},
		{600 * ms, 610 * ms, []checker.HostStall{{Start: 100 * ms, End: 600 * ms, IsPause: true}}},
		{100 * ms, 1110 * ms, []checker.HostStall{{Start: 110 * ms, End: 1110 * ms}}},
		{900 * ms, 3000 * ms, []checker.HostStall{{Start: 100 * ms, End: 900 * ms, IsPause: true}, {Start: 910 * ms, End: 3000 * ms}}},
	} {
		if actual := listHostStalls(0, probe.wakeTime, probe.endTime); !slices.Equal(actual, probe.expected) {
			t.Errorf("wakeTime %s and endTime %s give %v, expected %v", probe.wakeTime, probe.endTime, actual, probe.expected)
		}
	}
}
