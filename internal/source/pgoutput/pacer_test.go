package pgoutput

import (
	"testing"
	"time"
)

func TestPacingIsOnlyForManySmallMessagesNearby(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		messageCount, messageBytes int
		roundTrip                  time.Duration
		expectPause                bool
	}{
		"busy":      {100_000, 100, 50 * time.Microsecond, true},
		"idle":      {0, 0, 50 * time.Microsecond, false},
		"light":     {5_000, 100, 50 * time.Microsecond, false},
		"wide rows": {100_000, 2000, 50 * time.Microsecond, false},
		"distant":   {100_000, 100, 2 * time.Millisecond, false},
	} {
		pause := choosePause(test.messageCount, test.messageCount*test.messageBytes, time.Second, test.roundTrip)
		if (pause > 0) != test.expectPause || pause > maxPause {
			t.Errorf("%s: pause %s", name, pause)
		}
	}
}
