package relay

import (
	"context"
	"sync"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/notify"
	"slipstream/internal/relay/wire"
)

// RetainInterval is the time between two reports of a Retainer whose position has not fallen.
const RetainInterval = 5 * time.Second

// Retainer tells every relay, also those that the node does not read, after which position the node needs the log.
// A relay stores that position, and keeps its log from there while the node is slow, stopped or cut off, within its limits.
// These exchanges also spread the latest timeline between the node and the relays.
// The position is the lowest among that of SetPosition and those of the node's open RetentionHolds.
type Retainer struct {
	// loweredSignal is broadcast when the position may have fallen.
	loweredSignal notify.Signal

	mutex    sync.Mutex
	position change.Position
	holds    map[*RetentionHold]struct{}
}

// NewRetainer returns a Retainer that leaves the position of the node's previous process in place until SetPosition.
func NewRetainer() *Retainer { return &Retainer{holds: map[*RetentionHold]struct{}{}} }

// SetPosition names the position after which the node would need the log if it restarted now. It does not block.
// A caller that lowers it keeps a RetentionHold that covers position, which protects the log until the relays know.
func (r *Retainer) SetPosition(position change.Position) {
	r.mutex.Lock()
	isLower := r.position == 0 || position < r.position
	r.position = position
	r.mutex.Unlock()
	if isLower {
		r.loweredSignal.Broadcast()
	}
}

func (r *Retainer) addHold(hold *RetentionHold) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.holds[hold] = struct{}{}
}

func (r *Retainer) removeHold(hold *RetentionHold) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.holds, hold)
}

func (r *Retainer) getPosition() change.Position {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	position := r.position
	for hold := range r.holds {
		position = min(position, hold.getPosition())
	}
	return position
}

// Run reports the position to the relays of config until ctx ends.
func (r *Retainer) Run(ctx context.Context, config ClientConfig) {
	var reporters sync.WaitGroup
	for _, address := range config.Addresses {
		reporters.Go(func() {
			for ctx.Err() == nil {
				lowered, delay := r.loweredSignal.Changed(), RetainInterval
				// Subscriptions and holds report the unreachable relays. One of the previous release denies the request.
				if _, err := config.SendRequest(ctx, address, wire.Hello{Purpose: wire.PurposeRetain, After: r.getPosition()}); err != nil {
					delay = time.Second
				}
				select {
				case <-lowered:
				case <-time.After(delay):
				case <-ctx.Done():
				}
			}
		})
	}
	reporters.Wait()
}
