package pgoutput

import (
	"net"
	"testing"
	"time"

	"slipstream/internal/testsupport"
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

func TestPacingBeginsAfterTheEarlierWindow(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	testsupport.RequireNoError(t, err)
	defer conn.Close()
	p := newPacer(conn)
	p.byteCount = 1 << 20
	for index, step := range []struct{ chosen, expected time.Duration }{{1, 0}, {1, 0}, {1, 1}, {2, 2}, {0, 0}, {1, 0}} {
		if p.setPause(step.chosen, 2<<20); p.pause != step.expected {
			t.Errorf("the pause after sample %d is %s, expected %s", index, p.pause, step.expected)
		}
	}
	if info, err := p.readTCPInfo(); err != nil || info.Rcv_ssthresh > pacedBufferBytes {
		t.Errorf("the socket has %+v, %v; expected a window of at most %d bytes", info, err, pacedBufferBytes)
	}
}

func TestPauseShrinksOnlyWhileTheSenderHasABacklog(t *testing.T) {
	t.Parallel()
	p := pacer{pause: time.Millisecond, pauseFactor: 1, messageCount: 10_000, byteCount: 1_000_000}
	for _, phase := range []struct {
		segmentCount   uint32
		expectedFactor float64
	}{{200, minPauseFactor}, {5000, 1}} {
		for range 20 {
			p.adaptPause(phase.segmentCount, pacedSegmentBytes)
		}
		if p.pauseFactor != phase.expectedFactor {
			t.Errorf("%d segments give the factor %v, expected %v", phase.segmentCount, p.pauseFactor, phase.expectedFactor)
		}
	}
}
