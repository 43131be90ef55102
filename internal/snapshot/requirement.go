package snapshot

import (
	"fmt"
	"math"
	"time"

	"slipstream/internal/change"
)

// AnyStaleness is the value of Demand.MaxStaleness that accepts any prefix.
const AnyStaleness = time.Duration(math.MaxInt64)

// FreshnessRequirement is what a read requires of its snapshot.
type FreshnessRequirement struct {
	// MaxStaleness is also met by a snapshot that holds everything committed before the read
	// arrived, so zero and other values below one heartbeat round trip can be satisfied.
	MaxStaleness time.Duration
	// IsDefault is set if the reader has not stated MaxStaleness.
	IsDefault   bool
	MinPosition change.Position
	// NeedsConfirmation is set if the reader must call ConfirmHistory before it relies on MinPosition.
	NeedsConfirmation bool
	WaitTimeout       time.Duration
}

// Raise makes d require the freshness of other too.
func (d *FreshnessRequirement) Raise(other FreshnessRequirement) {
	d.IsDefault = d.IsDefault && d.MaxStaleness < other.MaxStaleness
	d.MaxStaleness, d.MinPosition = min(d.MaxStaleness, other.MaxStaleness), max(d.MinPosition, other.MinPosition)
}

func (d FreshnessRequirement) isMetBy(position change.Position, freshAsOf, arrivedAt, now Instant) bool {
	if position < d.MinPosition {
		return false
	}
	return d.MaxStaleness == AnyStaleness ||
		freshAsOf != 0 && (freshAsOf >= arrivedAt || now.Sub(freshAsOf) <= d.MaxStaleness)
}

// explainRefusal describes a snapshot that does not meet the requirement.
func (d FreshnessRequirement) explainRefusal(position change.Position, freshAsOf, now Instant) *RefusedError {
	switch {
	case position < d.MinPosition:
		return &RefusedError{CauseMinPosition, fmt.Sprintf("the snapshot's position %s is before slipstream.min_lsn = %s", position, d.MinPosition)}
	case freshAsOf == 0:
		return &RefusedError{CauseStaleness, fmt.Sprintf(
			"the snapshot's staleness is unknown because no heartbeat has arrived, and slipstream.max_staleness = %s", d.MaxStaleness)}
	default:
		return &RefusedError{CauseStaleness, fmt.Sprintf("the snapshot's staleness %s exceeds slipstream.max_staleness = %s",
			now.Sub(freshAsOf).Round(100*time.Microsecond), d.MaxStaleness)}
	}
}

// RefusalCause classifies a RefusedError.
type RefusalCause string

// The causes of a refusal.
const (
	CauseStaleness   RefusalCause = "max_staleness"
	CauseMinPosition RefusalCause = "min_lsn"
	CauseBarrier     RefusalCause = "schema_change"
	CauseWithdrawn   RefusalCause = "withdrawn"
)

// RefusedError means that no snapshot meets a read's requirement.
type RefusedError struct {
	Cause  RefusalCause
	Reason string
}

func (e *RefusedError) Error() string { return e.Reason }
