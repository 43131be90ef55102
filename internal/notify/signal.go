// Package notify provides waits that a context can end: a condition variable for select statements,
// a sleep and a periodic loop.
package notify

import "sync"

// Signal wakes every goroutine that waits for a state to change. The zero value is ready for use.
//
// No wakeup is lost if a waiter calls Changed before it reads the state, and a writer calls
// Broadcast after it has changed the state.
type Signal struct {
	mutex   sync.Mutex
	changed chan struct{}
}

// Changed returns a channel that the next Broadcast closes.
func (s *Signal) Changed() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return s.changed
}

// Broadcast closes the channel that Changed has returned since the last Broadcast.
func (s *Signal) Broadcast() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}
