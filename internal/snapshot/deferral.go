package snapshot

import (
	"context"
	"slices"
	"sync"
	"time"

	"slipstream/internal/change"
)

// DeferredNames are those of the objects that a snapshot does not have as of its position, because apply has deferred their changes.
// No statement on that snapshot may use them, also after the changes have been applied. The value is immutable.
type DeferredNames struct {
	groups []change.NameGroup
	// deferralID is equal for the values from one DeferNames to the next EndDeferral.
	deferralID uint64
	indexOnce  sync.Once
	index      any
}

// GetDeferralID returns a number other than 0 that is equal for the values of one deferral.
func (d *DeferredNames) GetDeferralID() uint64 { return d.deferralID }

// GetIndex returns the result of build, which only its first caller runs.
func (d *DeferredNames) GetIndex(build func([]change.NameGroup) any) any {
	d.indexOnce.Do(func() { d.index = build(d.groups) })
	return d.index
}

// DeferNames adds names to the DeferredNames of all snapshots from the next one on. A global barrier then lasts until EndDeferral.
func (p *Publisher) DeferNames(names []change.NameGroup) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.deferredNames == nil {
		p.deferralCount++
		p.deferredNames = &DeferredNames{groups: slices.Clone(names), deferralID: p.deferralCount}
	} else if len(names) > 0 {
		p.deferredNames = &DeferredNames{groups: append(p.deferredNames.groups, names...), deferralID: p.deferralCount}
	}
}

// EndDeferral follows the commit of all deferred changes. The next snapshot has no DeferredNames.
func (p *Publisher) EndDeferral() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.deferredNames = nil
}

// GetDeferredNames returns those of the newest snapshot, or nil.
func (p *Publisher) GetDeferredNames() *DeferredNames {
	if newest := p.state.Load().snapshot; newest != nil {
		return newest.deferredNames
	}
	return nil
}

// GetDeferredNames returns those of the leased snapshot, or nil.
func (l *Lease) GetDeferredNames() *DeferredNames { return l.snapshot.deferredNames }

// WaitForDeferredChanges waits until the newest snapshot has the changes that names stand for, timeout has passed or ctx ends.
func (p *Publisher) WaitForDeferredChanges(ctx context.Context, names *DeferredNames, timeout time.Duration) {
	for deadline := time.Now().Add(timeout); ; {
		current, remaining := p.state.Load(), time.Until(deadline)
		if current.snapshot == nil || current.snapshot.deferredNames == nil || current.snapshot.deferredNames.deferralID != names.deferralID ||
			remaining <= 0 || current.waitForReplacement(ctx, remaining) != nil {
			return
		}
	}
}
