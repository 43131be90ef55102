//go:build race

package apply

import (
	"runtime"
	"testing"
)

// The timers of a synctest bubble share one context of the race detector (unlockAndRun in Go 1.26's runtime/time.go),
// which crashes if two threads fire timers at once. .ci/run also runs these tests on all CPUs without the detector.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(1)
	m.Run()
}
