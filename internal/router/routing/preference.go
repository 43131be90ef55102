package routing

import "time"

// MayPreferPrimary reports whether a statement that a replica could answer too may try the primary first.
func (s *Session) MayPreferPrimary(now time.Time) bool {
	return s.Primary != nil && !s.isPinned && !s.request.hasLeftPrimary && s.Primary.admit(false, now)
}

// PreferPrimary moves the span of such a statement to the primary, and reports whether it has. It requires CanMoveToPrimary.
func (s *Session) PreferPrimary(now time.Time) bool { return s.enterPrimary(CauseCatalog, now) }
