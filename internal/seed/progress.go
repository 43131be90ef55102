package seed

import (
	"sync"
	"time"

	"slipstream/internal/admin"
)

// The phases of a seed. While it waits for a snapshot, the phase says for what.
const (
	phaseConnecting = "connecting"
	phaseSchema     = "creating the schema"
	phaseCopying    = "copying rows"
	phaseIndexing   = "building indexes"
	phaseCatchingUp = "applying the changes since the copy"
	phaseComplete   = "complete"
)

// Progress is the state of a running seed. The zero value is ready for use, by any goroutine.
type Progress struct {
	mutex     sync.Mutex
	state     admin.SeedProgress
	copyStart time.Time
	// Work is measured in table bytes: a table's size once for its copy, and a share of it for each
	// later step.
	totalWork, completedWork int64
	lastCompletion           time.Time
}

// Get returns the present state, with an estimate that extrapolates the rate so far.
func (p *Progress) Get() admin.SeedProgress {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state := p.state
	if p.completedWork > 0 {
		duration := p.lastCompletion.Sub(p.copyStart).Seconds() * float64(p.totalWork) / float64(p.completedWork)
		remaining := max(0, duration-time.Since(p.copyStart).Seconds())
		state.RemainingSeconds = &remaining
	}
	return state
}

func (p *Progress) update(change func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change()
}

func (p *Progress) start(source string) {
	p.update(func() {
		p.state, p.totalWork, p.completedWork = admin.SeedProgress{Phase: phaseConnecting, Source: source}, 0, 0
	})
}

func (p *Progress) setPhase(phase string) { p.update(func() { p.state.Phase = phase }) }

// startCopy takes the work that remains.
func (p *Progress) startCopy(totalBytes, missingBytes, totalWork int64) {
	p.update(func() {
		p.state.Phase, p.state.TotalBytes, p.state.CopiedBytes = phaseCopying, totalBytes, totalBytes-missingBytes
		p.totalWork, p.completedWork, p.copyStart = totalWork, 0, time.Now()
	})
}

func (p *Progress) addCopied(bytes, rowCount int64) {
	p.update(func() {
		p.state.CopiedBytes += bytes
		p.state.CopiedRows += rowCount
	})
	p.addWork(bytes)
}

func (p *Progress) addWork(work int64) {
	p.update(func() {
		p.completedWork += work
		p.lastCompletion = time.Now()
	})
}
