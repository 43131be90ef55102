package router

import "time"

// sequenceHoldTime is how long a session that uses currval or lastval keeps its backend of the primary for the next call.
const sequenceHoldTime = time.Second

// sequenceUse protects the values of currval and lastval, which exist only in a backend: no command restores them without changing
// the sequence. Keeping that backend for good would let as many clients as the pool has slots block all other writers.
type sequenceUse struct {
	// isReader is set from the session's first call on.
	isReader bool
	// awaitsRead is set from a reader's span without a call to the next export, which sets holdsUntil.
	awaitsRead bool
	holdsUntil time.Time
}

// noteSequenceUse follows noteStatement for a request's messages.
func (s *session) noteSequenceUse(backend *primaryBackend, messages []byte) {
	use := &s.primary.sequences
	if !use.isReader && (backend.effects.Calls["currval"] || backend.effects.Calls["lastval"]) {
		use.isReader = true
		s.server.primary.hasSequenceReaders.Store(true)
	}
	if !use.isReader {
		return
	}
	startsSpan := s.routing.Status() == 'I'
	use.awaitsRead = (use.awaitsRead || startsSpan) && !s.classifyRequests(messages).ReadsSequenceState
	use.holdsUntil, backend.hasSequenceReader = time.Time{}, true
}

func (u *sequenceUse) noteExport(now time.Time) {
	if u.awaitsRead {
		u.awaitsRead, u.holdsUntil = false, now.Add(sequenceHoldTime)
	}
}

// getHoldTime returns how long the session keeps its connection while it is busy and others wait.
func (u *sequenceUse) getHoldTime() time.Duration {
	if u.isReader {
		return sequenceHoldTime
	}
	return holdTime
}

// waitForSequenceRead returns when the client has sent more, or the session has released its connection to the primary.
func (s *session) waitForSequenceRead() error {
	if timeout := time.Until(s.primary.sequences.holdsUntil); timeout > 0 {
		if hasInput, err := s.waitForInput(timeout); hasInput || err != nil {
			return err
		}
	}
	s.primary.sequences.holdsUntil = time.Time{}
	s.releaseHeld()
	return nil
}
