package notify

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestPacerAllowsBurstAndBoundsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pacer Pacer
		for range 2 {
			var delays []time.Duration
			for range 5 {
				delays = append(delays, max(pacer.GetDelay(), 0))
				time.Sleep(pacer.GetDelay())
				pacer.RecordEvent(time.Second)
			}
			if expected := []time.Duration{0, 0, 0, time.Second, time.Second}; !slices.Equal(delays, expected) {
				t.Errorf("delays = %v; expected %v", delays, expected)
			}
			time.Sleep(time.Minute)
		}
	})
}
