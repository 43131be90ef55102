// Package change defines the change model that every stage shares, and its encoding.
//
// The encoding is part of the change log's on-disk format and of the relay's wire format.
// Decoders never copy: the slices of a decoded value point into the input.
package change

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
)

// ErrGap means that the changes after a requested position are no longer available.
var ErrGap = errors.New("gap in the change stream")

// ErrHistory means that a position is not part of the primary's history.
var ErrHistory = errors.New("position is not in the primary's history")

// ErrRestored means that the primary has lost flushed commits without starting a new timeline. Its
// positions then name other commits than before.
var ErrRestored = fmt.Errorf("%w: the primary was restored to an earlier state on the same timeline", ErrHistory)

// ErrFormerPrimary means that a server or relay is on an earlier timeline than one that is known to exist.
// Unlike ErrHistory, it is no reason to discard data.
var ErrFormerPrimary = errors.New("the timeline is that of a former primary")

// CommitTime is the result of NewCommitTime for a commit's WAL record. It distinguishes commits that have the same
// position before and after a restore of the primary. It is zero if it is unknown.
//
// It is negative for an optional commit, which has no rows or definitions and can be missing from another relay's log.
// A log then has the negated time of that commit, and a subscriber that of the last commit that is not optional.
type CommitTime int64

// NewCommitTime takes microseconds since 2000. A replication origin can give a commit any timestamp, and gives it 0 by default.
// The result is always positive, so it is never taken for an unknown or optional one: other timestamps map to beyond the year 148,000.
func NewCommitTime(timestamp int64) CommitTime {
	if timestamp <= 0 {
		return CommitTime(timestamp&math.MaxInt64 | 1<<62)
	}
	return CommitTime(timestamp)
}

// IsOptional reports whether t belongs to an optional commit.
func (t CommitTime) IsOptional() bool { return t < 0 }

// Advance returns the time of a subscriber that had t and receives a commit with the time logged.
func (t CommitTime) Advance(logged CommitTime) CommitTime {
	if logged.IsOptional() {
		return -t.GetTimestamp()
	}
	return logged
}

// GetTimestamp returns t without its sign.
func (t CommitTime) GetTimestamp() CommitTime { return max(t, -t) }

// NewLostCommitError returns the error for a primary that no longer has the commit at position.
func NewLostCommitError(position Position) error {
	return fmt.Errorf("%w, and has lost the commit at %s", ErrRestored, position)
}

// Position is the end LSN of a commit record on the primary. It is valid at any relay.
type Position uint64

// String formats the position as PostgreSQL formats a pg_lsn.
func (p Position) String() string {
	return fmt.Sprintf("%X/%X", uint32(p>>32), uint32(p))
}

// ParsePosition parses the text form of a pg_lsn.
func ParsePosition(text string) (Position, error) {
	highText, lowText, _ := strings.Cut(text, "/")
	high, highErr := strconv.ParseUint(highText, 16, 32)
	low, lowErr := strconv.ParseUint(lowText, 16, 32)
	if highErr != nil || lowErr != nil {
		return 0, fmt.Errorf("invalid LSN %q: expected two hexadecimal numbers such as 0/16B3748", text)
	}
	return Position(high<<32 | low), nil
}

// MarshalText implements encoding.TextMarshaler.
func (p Position) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Position) UnmarshalText(text []byte) (err error) {
	*p, err = ParsePosition(string(text))
	return err
}

// History identifies the sequence of commits that a position belongs to.
type History struct {
	SystemID    uint64 `json:"system_id,string"`
	DatabaseOID uint32 `json:"database_oid"`
	Timeline    uint32 `json:"timeline"`
}

// IsSameDatabase ignores the timelines.
func (h History) IsSameDatabase(other History) bool {
	return h.SystemID == other.SystemID && h.DatabaseOID == other.DatabaseOID
}

// CheckTimeline returns an error that wraps ErrFormerPrimary if known is a later timeline of the same system.
func (h History) CheckTimeline(known History) error {
	if h.SystemID != known.SystemID || h.Timeline >= known.Timeline {
		return nil
	}
	return fmt.Errorf("%w: it is %d, but a promotion has started timeline %d (to abandon the later timeline, restart this node with an empty data directory)",
		ErrFormerPrimary, h.Timeline, known.Timeline)
}

// Fork is the position at which the primary's history left an earlier timeline.
type Fork struct {
	Timeline uint32   `json:"timeline"`
	Position Position `json:"position"`
}

// Lineage is the primary's current history together with the timelines that it descends from.
type Lineage struct {
	History
	Forks []Fork `json:"forks,omitempty"`
	// StartTime and ResetTime are those of the present Run.
	StartTime int64 `json:"start_time,omitempty"`
	ResetTime int64 `json:"reset_time,omitempty"`
	// PastRuns has the latest first.
	PastRuns []PastRun `json:"past_runs,omitempty"`
	// HiddenFrom, unless it is zero, is the first commit that the primary may not show yet, because it awaits a synchronous standby.
	HiddenFrom Position `json:"hidden_from,omitempty"`
}

// CheckPosition returns an error that wraps ErrHistory unless position, read on history,
// is a prefix of the lineage.
func (l Lineage) CheckPosition(history History, position Position) error {
	if !l.IsSameDatabase(history) {
		return fmt.Errorf("%w: position %s is from system %d, database OID %d, but the primary is system %d, database OID %d",
			ErrHistory, position, history.SystemID, history.DatabaseOID, l.SystemID, l.DatabaseOID)
	}
	if history.Timeline == l.Timeline {
		return nil
	}
	for _, fork := range l.Forks {
		if fork.Timeline != history.Timeline {
			continue
		}
		if position > fork.Position {
			return fmt.Errorf("%w: position %s is on timeline %d, which the primary left at %s",
				ErrHistory, position, history.Timeline, fork.Position)
		}
		return nil
	}
	return fmt.Errorf("%w: timeline %d is not an ancestor of the primary's timeline %d", ErrHistory, history.Timeline, l.Timeline)
}
