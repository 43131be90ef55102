package snapshot

// Some changes keep older snapshots usable, because the store's planner decides by the reader's snapshot what they mean: a concurrent
// detach, and the copy after a concurrent refresh. A cached plan has that decision. So each such change begins a plan epoch,
// and a session discards its plans before it uses a snapshot of another epoch.

// BeginPlanEpoch precedes the commit of such a change.
func (p *Publisher) BeginPlanEpoch() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.planEpoch++
}

// GetPlanEpochs returns the oldest epoch that a present or future lease can have, and the latest one that has begun.
func (p *Publisher) GetPlanEpochs() (oldest, latest uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	oldest = p.planEpoch
	if newest := p.state.Load().snapshot; newest != nil {
		oldest = newest.planEpoch
	}
	for lease := range p.leases {
		oldest = min(oldest, lease.snapshot.planEpoch)
	}
	return oldest, p.planEpoch
}

// GetPlanEpoch returns that of the leased snapshot, which is not 0.
func (l *Lease) GetPlanEpoch() uint64 { return l.snapshot.planEpoch }
