package routing

// TypeOIDs says which OIDs a replica's types have.
type TypeOIDs struct {
	// IsPrimary is set if all are the primary's. Any others are valid only on Replica, and only while it has SeedID.
	IsPrimary bool
	Replica   ReplicaID
	SeedID    int64
}

// keepsTypes reports whether the OIDs of types that the client may have cached have the same meaning on r.
func (s *Session) keepsTypes(r *Replica) bool {
	previous, next := s.typeOIDs, r.TypeOIDs
	return !s.hasReadTypes || previous.IsPrimary && next.IsPrimary || previous.Replica == next.Replica && previous.SeedID == next.SeedID
}

// AdmitTypes precedes each attempt on a connection to r. If it returns false, the session has to end.
func (s *Session) AdmitTypes(r *Replica) bool {
	if !s.keepsTypes(r) {
		return false
	}
	s.typeOIDs = r.TypeOIDs
	return true
}
