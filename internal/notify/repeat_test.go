package notify

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestScheduleAlignsAndSkipsMissedTimes(t *testing.T) {
	for period, expected := range map[time.Duration][]int64{50 * time.Millisecond: {75, 125, 255, 275}, 40 * time.Millisecond: {47, 87, 217, 247}} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			time.Sleep(7 * time.Millisecond)
			var actual []int64
			for schedule := NewSchedule(period); len(actual) < len(expected) && schedule.Wait(t.Context()); {
				if actual = append(actual, time.Since(startTime).Milliseconds()); len(actual) == 2 {
					time.Sleep(130 * time.Millisecond)
				}
			}
			if !slices.Equal(actual, expected) {
				t.Errorf("times in ms with the period %s = %v; expected %v", period, actual, expected)
			}
		})
	}
}
