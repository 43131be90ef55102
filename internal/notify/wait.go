package notify

import (
	"context"
	"sync"
)

// WaitUntil evaluates condition with lock held, at first and after each Broadcast, until it is
// true. It returns the cause of ctx if that ends first.
func (s *Signal) WaitUntil(ctx context.Context, lock sync.Locker, condition func() bool) error {
	for {
		changed := s.Changed()
		lock.Lock()
		isMet := condition()
		lock.Unlock()
		if isMet {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
