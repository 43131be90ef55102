package routing

// TypeOIDs says which OIDs a replica's types have.
type TypeOIDs struct {
	// IsPrimary is set if all are the primary's. Any others are valid only on Replica, and only while it has SeedID.
	IsPrimary bool
	Replica   ReplicaID
	SeedID    int64
}

// keepsTypes reports whether the OIDs of types and the values of ctid that the client may have cached have the same meaning on r.
func (s *Session) keepsTypes(r *Replica) bool {
	previous, next := s.typeOIDs, r.TypeOIDs
	if s.Primary != nil {
		return !s.hasReadTypes || next.IsPrimary
	}
	isSameStore := previous.Replica == next.Replica && previous.SeedID == next.SeedID
	return isSameStore || !s.hasReadRowLocation && (!s.hasReadTypes || previous.IsPrimary && next.IsPrimary)
}

// AdmitTypes precedes each attempt on a connection to r. If it returns false, the session has to end.
func (s *Session) AdmitTypes(r *Replica) bool {
	if !s.keepsTypes(r) {
		return false
	}
	s.typeOIDs = r.TypeOIDs
	return true
}

// NoteUserTypes records that a session with a primary may exchange the OID of a type that is not built in. From then on it uses
// only the primary, and the replicas that have its OIDs.
func (s *Session) NoteUserTypes() { s.hasReadTypes = true }

// lacksTypes reports whether only the OIDs of their types keep the session from the serving replicas.
func (s *Session) lacksTypes(fleet Fleet) (isLacking bool) {
	for index := range fleet {
		if r := &fleet[index]; r.IsServing && s.keepsTypes(r) {
			return false
		} else if r.IsServing {
			isLacking = true
		}
	}
	return isLacking
}
