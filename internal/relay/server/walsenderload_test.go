package server

import (
	"testing"
	"time"

	"slipstream/internal/admin"
)

func TestWALSenderIsSaturatedOnlyIfBusyAndBehind(t *testing.T) {
	var monitor walSenderMonitor
	now := time.Now()
	for index, step := range []struct {
		sample   walSenderSample
		expected admin.WALSenderStatus
	}{
		{walSenderSample{isBusy: true, decoded: 10, flushed: 100}, admin.WALSenderStatus{Utilization: 1. / 30, BacklogBytes: 90}},
		{walSenderSample{isBusy: true, decoded: 100, flushed: 200}, admin.WALSenderStatus{Utilization: 2. / 30, BacklogBytes: 100}},
		{walSenderSample{isBusy: true, decoded: 199, flushed: 300}, admin.WALSenderStatus{IsSaturated: true, Utilization: 3. / 30, BacklogBytes: 101}},
		{walSenderSample{decoded: 199, flushed: 400}, admin.WALSenderStatus{Utilization: 3. / 30, BacklogBytes: 201}},
	} {
		if monitor.addSample(step.sample, now); monitor.getStatus(now) != step.expected {
			t.Errorf("sample %d gives %+v, expected %+v", index, monitor.getStatus(now), step.expected)
		}
	}
	for range 2 * utilizationSampleCount {
		monitor.addSample(walSenderSample{isBusy: true}, now)
	}
	if recent, outdated := monitor.getStatus(now), monitor.getStatus(now.Add(time.Minute)); recent.Utilization != 1 || outdated.Utilization != 0 {
		t.Errorf("the utilization is %v and a minute later %v, expected 1 and 0", recent.Utilization, outdated.Utilization)
	}
}
