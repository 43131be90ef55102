package bench

import (
	"errors"
	"slices"
	"testing"
	"time"
)

func makeDurations(milliseconds ...int) (durations []time.Duration) {
	for _, value := range milliseconds {
		durations = append(durations, time.Duration(value)*time.Millisecond)
	}
	return durations
}

func makeInterval(startMilliseconds, endMilliseconds int) interval {
	offsets := makeDurations(startMilliseconds, endMilliseconds)
	return interval{offsets[0], offsets[1]}
}

func TestRefusedAndUnseenMarkersCountAsLag(t *testing.T) {
	t.Parallel()
	probe := &lagProbe{schedule: markerSchedule{firstNumber: 100}}
	refusal := errors.New("refused")
	probe.record(makeInterval(0, 1), 99, nil)
	probe.record(makeInterval(3, 4), 100, nil)
	probe.record(makeInterval(11, 12), 100, nil)
	probe.record(makeInterval(15, 16), 0, refusal)
	probe.record(makeInterval(25, 26), 0, refusal)
	probe.record(makeInterval(44, 45), 103, nil)
	probe.record(makeInterval(50, 51), 0, refusal)
	if probe.finish(6, time.Second) {
		t.Error("finish reported that the replica caught up, but it never showed markers 4 and 5")
	}
	if expected := makeDurations(4, 35, 25, 15, 960, 950); !slices.Equal(probe.lags, expected) {
		t.Errorf("lags = %v, expected %v", probe.lags, expected)
	}
	if expected := []interval{makeInterval(15, 45), makeInterval(50, 1000)}; !slices.Equal(probe.refusals, expected) {
		t.Errorf("refusals = %v, expected %v", probe.refusals, expected)
	}
}

func TestPercentilesUseNearestRank(t *testing.T) {
	t.Parallel()
	var durations []time.Duration
	for value := 200; value > 0; value-- {
		durations = append(durations, makeDurations(value)...)
	}
	if actual, expected := summarizeDurations(durations), (Distribution{Count: 200, P50: 100, P99: 198, P999: 200, Max: 200}); actual != expected {
		t.Errorf("summarizeDurations = %+v, expected %+v", actual, expected)
	}
}

func TestTimelineKeepsPeakAndRecoveryFollowsIt(t *testing.T) {
	t.Parallel()
	lags := [][]time.Duration{make([]time.Duration, 60_001), make([]time.Duration, 60_001)}
	lags[1][12_345] = 3 * time.Second
	timeline := buildTimeline(lags)
	peakIndex := slices.IndexFunc(timeline, func(point Point) bool { return point.Value == 3000 })
	if len(timeline) > maxTimelinePoints || peakIndex < 0 || timeline[peakIndex].Seconds < 122 || timeline[peakIndex].Seconds > 123.45 {
		t.Errorf("the timeline has %d points and its peak at index %d, expected at most %d and a peak near 123 s", len(timeline), peakIndex, maxTimelinePoints)
	}
	if actual, expected := findRecoveryTime(lags), 126_450*time.Millisecond; actual != expected {
		t.Errorf("findRecoveryTime = %s, expected %s", actual, expected)
	}
}
