package scheduling

import (
	"runtime"
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

func TestReservationsDoubleGOMAXPROCSUntilAfterTheLastRelease(t *testing.T) {
	baseCount := runtime.GOMAXPROCS(0)
	t.Setenv("GOMAXPROCS", strconv.Itoa(baseCount))
	synctest.Test(t, func(t *testing.T) {
		expectAfter := func(delay time.Duration, expected int) {
			t.Helper()
			if time.Sleep(delay); runtime.GOMAXPROCS(0) != expected || GetCount() != baseCount {
				t.Errorf("GOMAXPROCS is %d and GetCount is %d, expected %d and %d", runtime.GOMAXPROCS(0), GetCount(), expected, baseCount)
			}
		}
		releaseFirst, releaseSecond := Reserve(), Reserve()
		releaseFirst()
		expectAfter(2*releaseDelay, 2*baseCount)
		releaseSecond()
		expectAfter(releaseDelay/2, 2*baseCount)
		expectAfter(releaseDelay, baseCount)
	})
}
