package tablestate

import "slipstream/internal/change"

// Status is the part of a row of slipstream.table_state that descriptions do not determine. It is zero for a new table.
type Status struct {
	State State
	// Cause is empty for Ready.
	Cause Cause
	// CatchUpFrom is set if the table lacks only a backlog at this position, and the later commits.
	CatchUpFrom change.Position
	// Reason is the text of Cause. No behavior depends on it.
	Reason string
	// Generation increases whenever a running copy of the table becomes invalid.
	Generation int64
}

// IsCatchingUp reports whether a backlog can make the table ready.
func (s Status) IsCatchingUp() bool { return causes[s.Cause].isCatchUp }

// Event is an input of Next.
type Event interface{ apply(old Status) Status }

// Next returns the status that follows event. It is the only function that decides a status: see the invariants in the package's comment.
func Next(old Status, event Event) Status { return event.apply(old) }

// CopyRequest starts or restarts a table's copy. It leaves an unreplicated table alone.
type CopyRequest struct {
	Cause  Cause
	Detail string
}

// CatchUpRequest is a CopyRequest for a table whose rows are complete, except for a backlog at From and the later commits.
type CatchUpRequest struct {
	From change.Position
	// IsSlow is set if the backlog is empty, and only this table's.
	IsSlow bool
}

// Refusal makes a table unreplicated until its next Reconciliation. It leaves an unreplicated table alone.
type Refusal struct {
	Cause  Cause
	Detail string
}

// CopyCompletion follows a copy or a catch-up that began in Generation.
type CopyCompletion struct{ Generation int64 }

// Truncation is a TRUNCATE on the primary.
type Truncation struct {
	// FollowsOwnChange is set if the truncating transaction has itself changed the status.
	FollowsOwnChange bool
}

// Replacement offers a shadow table with all the rows that the table has at this point of the log.
type Replacement struct {
	// IsLoad is set if the shadow table has the rows that the primary has not logged as row changes.
	IsLoad bool
}

// Reconciliation is what one schema change, a seed or a replica's start has learned about a relation.
type Reconciliation struct {
	// Refusal is zero if the relation's definition can be replicated.
	Refusal                    Refusal
	IsLeaf, IsMaterializedView bool
	IsSeeding, IsStarting      bool
	// IsAlwaysCopied is set if the store has rejected a row of the transaction that makes the table ready.
	IsAlwaysCopied bool
	Changes
}

// Changes are the effects of a schema change on a table's rows.
type Changes struct {
	// IsEmpty is set if the primary's table has no rows at this point of the log.
	IsEmpty bool
	// IsAbsent is set if the peer of a seed lacks the rows.
	IsAbsent bool
	// HasUnreliableLog is set if the log can lack rows of an open transaction, or have them in an outdated format.
	HasUnreliableLog                                                 bool
	IsRewritten, IsRepublished, IsWrittenByScript, HasOutdatedValues bool
	// IsRefreshedConcurrently can accompany IsRepublished.
	IsRefreshedConcurrently bool
	// IsAltered is set if a running copy of the table has become invalid.
	IsAltered bool
}

func (s Status) makeReady() Status { return Status{State: Ready, Generation: s.Generation} }

func (s Status) refuse(refusal Refusal) Status {
	return Status{State: Unreplicated, Cause: refusal.Cause, Reason: refusal.Cause.Describe(refusal.Detail), Generation: s.Generation}
}

func (s Status) requireCopy(cause Cause, detail string) Status {
	if s.Cause == CausePartitionViolation && cause != s.Cause {
		return s.keepCause()
	}
	return Status{State: Copying, Cause: cause, Reason: cause.Describe(detail), Generation: s.Generation}
}

func (s Status) keepCause() Status {
	s.State = Copying
	return s
}

func (s Status) invalidateCopies() Status {
	s.Generation++
	return s
}

func (e CopyRequest) apply(old Status) Status {
	if old.State == Unreplicated {
		return old
	}
	return old.requireCopy(e.Cause, e.Detail).invalidateCopies()
}

func (e CatchUpRequest) apply(old Status) Status {
	catchUpCause, copyCause := CauseLargeTransaction, CauseOmittedRows
	if e.IsSlow {
		catchUpCause, copyCause = CauseSlowCatchUp, CauseSlowRows
	}
	switch {
	case old.State == Ready && e.From != 0:
		next := CopyRequest{catchUpCause, e.From.String()}.apply(old)
		next.CatchUpFrom = e.From
		return next
	case old.State == Copying && causes[old.Cause].isPersistent:
		return old.invalidateCopies()
	}
	return CopyRequest{Cause: copyCause}.apply(old)
}

func (e Refusal) apply(old Status) Status {
	if old.State == Unreplicated {
		return old
	}
	return old.refuse(e).invalidateCopies()
}

func (e CopyCompletion) apply(old Status) Status {
	if old.State != Copying || old.Generation != e.Generation {
		return old
	}
	return old.makeReady()
}

func (e Truncation) apply(old Status) Status {
	completion := causes[old.Cause].completion
	switch {
	case old.State != Copying || e.FollowsOwnChange || completion == byCopyOnly:
		return old
	case completion == byTruncation || completion == byLoad:
		return old.makeReady().invalidateCopies()
	}
	return old.requireCopy(CauseTruncated, "")
}

func (e Replacement) apply(old Status) Status {
	completion := causes[old.Cause].completion
	if old.State == Copying && (completion == byReplacement || completion == byLoad && e.IsLoad) {
		return old.makeReady().invalidateCopies()
	}
	return old
}

func (e Reconciliation) apply(old Status) Status {
	next := e.chooseState(old)
	isCopyInvalid := e.IsAltered || e.IsRewritten || e.IsRepublished || e.IsWrittenByScript || e.HasUnreliableLog || e.HasOutdatedValues
	if next.State != old.State || e.IsEmpty || next.State == Copying && isCopyInvalid {
		return next.invalidateCopies()
	}
	return next
}

// chooseState returns the result of apply, but with the old generation.
func (e Reconciliation) chooseState(old Status) Status {
	var cause Cause
	switch {
	case e.Refusal.Cause != "":
		return old.refuse(e.Refusal)
	case !e.IsLeaf:
		return old.makeReady()
	case e.HasUnreliableLog:
		cause = CauseUnreliableLog
	case e.HasOutdatedValues:
		cause = CauseOutdatedValues
	case e.IsEmpty && e.IsAlwaysCopied:
		return old.requireCopy(CauseRejectedRow, "the store has rejected it in the transaction that made the table replicable")
	case e.IsEmpty, e.IsSeeding && !e.IsAbsent:
		return old.makeReady()
	case e.IsSeeding:
		cause = CauseAbsentOnPeer
	case causes[old.Cause].isPersistent: // With one of the next causes, a load would end the copy.
		return old.keepCause()
	case old.Cause == CauseGeneratedMismatch:
		cause = CauseOutdatedValues
	case old.State == "":
		cause = CauseUnloggedRows
	case e.IsRepublished && e.IsRefreshedConcurrently && (old.State == Ready || old.Cause == CauseRefreshedConcurrently):
		cause = CauseRefreshedConcurrently
	case e.IsMaterializedView && e.IsRepublished:
		cause = CauseRefreshed
	case old.State == Unreplicated && e.IsStarting: // An open transaction can have rows whose HasUnreliableLog was ignored.
		cause = CauseReplicableAtStart
	case old.State == Unreplicated, e.IsRepublished:
		cause = CauseRepublished
	case e.IsWrittenByScript:
		cause = CauseExtensionScript
	case e.IsRewritten:
		cause = CauseRewritten
	case e.IsAltered && old.IsCatchingUp():
		cause = CauseOmittedRows
	default:
		return old
	}
	return old.requireCopy(cause, "")
}
