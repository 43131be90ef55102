package trace

import (
	"reflect"
	"testing"
	"time"

	"slipstream/internal/admin"
)

func TestTracerAttributesDelaysAndWaits(t *testing.T) {
	tracer := &replicaTracer{getProcessState: func(pid int) string { return map[int]string{1: "S", 2: "R", 3: "D"}[pid] }}
	startTime := time.Now()
	for index, status := range []admin.ReplicaStatus{
		{ReceivedLSN: 10, VisibleLSN: 5, WaitGraph: []string{"leader -> store sessions [1 2 3]: write"}},
		{ReceivedLSN: 20, VisibleLSN: 5, WaitGraph: []string{"leader -> store sessions [1 3]: write"}},
		{ReceivedLSN: 30, VisibleLSN: 20, WaitGraph: []string{"leader -> workers of stream 7: finish"}, Streams: []admin.StreamStatus{{ReceivedChanges: 9, AppliedChanges: 6}}},
		{ReceivedLSN: 30, VisibleLSN: 20, WaitGraph: []string{"stream 7 worker 0 -> a chunk"}},
	} {
		tracer.record(&status, startTime.Add(time.Duration(index)*10*time.Millisecond))
	}
	expected := ReplicaUsage{
		LeaderSamples: map[string]int{"write: runnable": 1, "write: disk": 1, "finish": 1, leaderIdle: 1},
		ApplyDelays:   []int64{20, 10}, StreamBacklog: 3, StreamedChanges: 9,
	}
	if usage := tracer.takeUsage(); !reflect.DeepEqual(usage, expected) {
		t.Errorf("usage = %+v, expected %+v", usage, expected)
	}

	tracer.record(&admin.ReplicaStatus{ReceivedLSN: 30, VisibleLSN: 30}, startTime.Add(50*time.Millisecond))
	expected = ReplicaUsage{LeaderSamples: map[string]int{leaderIdle: 1}, ApplyDelays: []int64{30, 20, 0}}
	if usage := tracer.takeUsage(); !reflect.DeepEqual(usage, expected) {
		t.Errorf("usage of the next interval = %+v, expected %+v", usage, expected)
	}
}
