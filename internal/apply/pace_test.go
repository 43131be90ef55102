package apply

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestStreamGetsMoreWorkersOnlyIfItOutpacesThemAndCPUsAreIdle(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		chunkInterval       time.Duration
		cpuPressure         float64
		expectedWorkerCount int
	}{
		"slow primary": {time.Second, 0, 2},
		"fast primary": {time.Millisecond, 0, 8},
		"busy CPUs":    {time.Millisecond, 1, 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newScenario(t, Config{WorkersPerTransaction: 2, GetCPUPressure: func() float64 { return test.cpuPressure }})
				s.engine.workersPerReplay, s.engine.paceCheckIndex, s.store.maxDelay = 8, 50, 20*time.Millisecond
				s.start()
				s.commitInserts(0, 1)
				s.deliverAndExpectPublished(time.Minute)
				large := s.primary.beginStream()
				for key := 1; key <= 100; key++ {
					s.writeRows(large.addInsert, key, key+1)
					s.primary.emitChunk(large)
					s.deliverAndExpectPublished(test.chunkInterval)
				}
				s.deliverAndExpectPublished(time.Minute)
				if actual := s.engine.GetStatus().Streams[0].WorkerCount; actual != test.expectedWorkerCount {
					t.Errorf("the stream has %d workers; expected %d", actual, test.expectedWorkerCount)
				}
				s.primary.commit(large)
				s.deliverAndExpectPublished(time.Minute)
			})
		})
	}
}
