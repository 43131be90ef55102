package transport

import (
	"math"
	"math/rand/v2"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"slipstream/internal/scheduling"
)

// sessionsPerCPU is the mean number of busy sessions up to which a quarter of the CPUs get no loop. Loops
// with so few sessions spin, and other threads would then find no idle CPU.
const sessionsPerCPU = 2

// LoopPool assigns busy sessions to CPUs. A CPU has a loop only while it has sessions.
type LoopPool struct {
	// PinsEverySession makes every session count as busy. It is for tests.
	PinsEverySession bool

	mutex                        sync.Mutex
	loops                        map[int]*loop // by CPU number
	sessionCount, processorCount int
}

// NewLoopPool returns an empty pool.
func NewLoopPool() *LoopPool { return &LoopPool{loops: make(map[int]*loop)} }

// listCPUs returns the members of set.
func listCPUs(set *unix.CPUSet) []int {
	cpus := make([]int, 0, set.Count())
	for cpu := 0; len(cpus) < cap(cpus); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}

// pinToCPU restricts a process, or for ID 0 the calling thread, to one CPU.
func pinToCPU(processID, cpu int) error {
	var set unix.CPUSet
	set.Set(cpu)
	return os.NewSyscallError("sched_setaffinity", unix.SchedSetaffinity(processID, &set))
}

// countSessions requires mutex.
func (p *LoopPool) countSessions(cpu int) int {
	if running := p.loops[cpu]; running != nil {
		return running.sessionCount
	}
	return 0
}

// findLeastUsedCPU returns the member of cpus that should get a further session. It breaks ties at
// random, because other replicas may share the machine. It requires mutex.
func (p *LoopPool) findLeastUsedCPU(cpus []int) int {
	maxLoopCount := min(len(cpus), p.processorCount)
	if p.sessionCount <= sessionsPerCPU*maxLoopCount {
		maxLoopCount -= maxLoopCount / 4
	}
	getCost := func(cpu int) int {
		if p.loops[cpu] == nil && len(p.loops) >= maxLoopCount {
			return math.MaxInt
		}
		return p.countSessions(cpu)
	}
	offset := rand.IntN(len(cpus))
	best := cpus[offset]
	for index := range cpus {
		if cpu := cpus[(offset+index)%len(cpus)]; getCost(cpu) < getCost(best) {
			best = cpu
		}
	}
	return best
}

// acquireLoop returns the loop of the least used of cpus, which runs until the matching releaseLoop.
func (p *LoopPool) acquireLoop(cpus []int) (*loop, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.processorCount = scheduling.GetCount()
	cpu := p.findLeastUsedCPU(cpus)
	if p.loops[cpu] == nil {
		started, err := startLoop(cpu)
		if err != nil {
			return nil, err
		}
		p.loops[cpu] = started
	}
	p.sessionCount++
	p.loops[cpu].sessionCount++
	return p.loops[cpu], nil
}

func (p *LoopPool) releaseLoop(released *loop) {
	p.mutex.Lock()
	p.sessionCount--
	released.sessionCount--
	isUnused := released.sessionCount == 0
	if isUnused {
		delete(p.loops, released.cpu)
	}
	p.mutex.Unlock()
	if isUnused {
		released.stop()
	}
}

// isOverloaded reports whether one session less on the loop would spread the sessions more evenly over cpus.
func (p *LoopPool) isOverloaded(current *loop, cpus []int) bool {
	if !p.mutex.TryLock() {
		return false // A loop must not wait. The session asks again after its next window.
	}
	defer p.mutex.Unlock()
	return current.sessionCount > p.countSessions(p.findLeastUsedCPU(cpus))+1
}
