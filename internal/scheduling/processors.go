// Package scheduling separates the Go runtime's processors for ordinary goroutines from those that threads keep while they wait.
// It also reads and limits the CPU use of other processes.
package scheduling

import (
	"os"
	"runtime"
	"sync"
	"time"
)

// releaseDelay makes changes of GOMAXPROCS rare, because each stops the world.
const releaseDelay = 10 * time.Second

var state struct {
	sync.Mutex
	// baseCount is the original GOMAXPROCS while that is doubled, and else 0.
	baseCount    int
	holderCount  int
	releaseTimer *time.Timer
}

// GetCount returns the number of CPUs that the process should plan for: GOMAXPROCS without the effect of Reserve.
func GetCount() int {
	state.Lock()
	defer state.Unlock()
	if state.baseCount != 0 {
		return state.baseCount
	}
	return runtime.GOMAXPROCS(0)
}

// Reserve doubles GOMAXPROCS until releaseDelay after the last reservation is released.
// All holders together may keep GetCount processors.
func Reserve() (release func()) {
	state.Lock()
	defer state.Unlock()
	if state.baseCount == 0 {
		state.baseCount = runtime.GOMAXPROCS(2 * runtime.GOMAXPROCS(0))
	}
	state.holderCount++
	return func() {
		state.Lock()
		defer state.Unlock()
		state.holderCount--
		if state.releaseTimer != nil {
			state.releaseTimer.Stop()
		}
		state.releaseTimer = time.AfterFunc(releaseDelay, restoreCount)
	}
}

func restoreCount() {
	state.Lock()
	defer state.Unlock()
	if state.holderCount > 0 || state.baseCount == 0 {
		return
	}
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.SetDefaultGOMAXPROCS() // The runtime follows changes of the CPU quota again.
	} else {
		runtime.GOMAXPROCS(state.baseCount)
	}
	state.baseCount = 0
}
