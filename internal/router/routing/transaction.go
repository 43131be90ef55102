package routing

// IsInReplicaTransaction reports whether the client knows of a transaction block that is not on the primary.
func (s *Session) IsInReplicaTransaction() bool {
	return !s.IsOnPrimary() && (s.status != 'I' || s.group.hasBegun)
}

// MoveTransactionToPrimary makes a READ ONLY transaction that requests a mode of the primary start again there, if its requests can be replayed.
func (s *Session) MoveTransactionToPrimary() {
	isBound := s.isPinned || s.span.isPinned || s.span.hasExternalEffect
	isReplayable := !s.span.isTruncated && !s.span.isInterrupted && !s.group.hasError && s.status != 'E'
	if s.Primary != nil && s.IsInReplicaTransaction() && !isBound && isReplayable {
		s.span.primaryCause = CauseRequired
	}
}

// NoteRefusedBegin precedes FinishFailedGroup for a group that would have left a transaction block open.
func (s *Session) NoteRefusedBegin() { s.group.hasBegun = true }

// EndFailedTransaction leaves a failed transaction that no server has.
func (s *Session) EndFailedTransaction() { s.status, s.span = 'I', span{} }
