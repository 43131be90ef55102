package routing

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/pgwire/routerlink"
)

// ReporterKind is the kind of a server that tells a router of a history.
type ReporterKind uint8

// The kinds of reporter.
const (
	ReporterRelay ReporterKind = iota
	ReporterReplica
	ReporterHost
)

// Reporter is a relay, a replica or a host of the primary.
type Reporter struct {
	Kind    ReporterKind
	Address string
}

// Histories decides which history a router uses. It keeps the last report of each server, also of one that has stopped answering.
// So a timeline is abandoned, and the database replaced, only when every server that has reported it reports another one.
type Histories struct {
	reports  map[Reporter]change.History
	expected change.History
	// primaryAddress is that of the latest admitted login, which has found primaryRun.
	primaryAddress string
	primaryRun     change.Run
}

// GetExpected returns the fleet's database with the latest known timeline, or zero.
func (h *Histories) GetExpected() change.History { return h.expected }

// NoteReport ignores a zero history. Relays decide which database is the fleet's, and replicas only until a relay has reported.
func (h *Histories) NoteReport(reporter Reporter, history change.History) {
	if history.SystemID == 0 || h.reports[reporter] == history {
		return
	}
	if h.reports == nil {
		h.reports = map[Reporter]change.History{}
	}
	h.reports[reporter] = history
	deciding := ReporterReplica
	for other := range h.reports {
		deciding = min(deciding, other.Kind)
	}
	isKept := false
	for other, reported := range h.reports {
		isKept = isKept || other.Kind == deciding && reported.IsSameDatabase(h.expected)
	}
	if !isKept && reporter.Kind == deciding {
		h.expected = history
	}
	h.expected.Timeline = 0
	for _, reported := range h.reports {
		if reported.IsSameDatabase(h.expected) {
			h.expected.Timeline = max(h.expected.Timeline, reported.Timeline)
		}
	}
}

// CheckHistory returns why a server on history must not be used, if the router expects another one.
func CheckHistory(history, expected change.History) error {
	switch {
	case expected.SystemID == 0:
	case !history.IsSameDatabase(expected):
		return fmt.Errorf("it has system %d, database OID %d, but the fleet has system %d, database OID %d; restart the router if that one is retired",
			history.SystemID, history.DatabaseOID, expected.SystemID, expected.DatabaseOID)
	case history.Timeline < expected.Timeline:
		return fmt.Errorf("it is on timeline %d, but a promotion has started timeline %d", history.Timeline, expected.Timeline)
	}
	return nil
}

// AdmitPrimary follows each login on the writable server at address. It returns an error unless that is the fleet's primary.
//
// Two servers can have one timeline number, as a disk copy and its original do. Only the relays decide between them,
// so the router moves to another host on one timeline only after a replica has. That includes its first choice among several hosts.
// isOnlyCandidate is set if all other hosts are standbys.
func (h *Histories) AdmitPrimary(address string, isOnlyCandidate bool, run change.Run, fleet Fleet) error {
	h.NoteReport(Reporter{ReporterHost, address}, run.History)
	if err := fleet.CheckPrimary(run, h.expected); err != nil {
		return err
	}
	mayHaveRival := slices.ContainsFunc(fleet, func(r Replica) bool { return r.History == run.History })
	if run.History == h.primaryRun.History {
		mayHaveRival = address != h.primaryAddress && run.StartTime != h.primaryRun.StartTime
	}
	if mayHaveRival && !isOnlyCandidate && !slices.ContainsFunc(fleet, func(r Replica) bool { return r.followsPostmaster(run) }) {
		return fmt.Errorf("no replica follows it, and another host can be the primary of timeline %d", run.Timeline)
	}
	h.primaryAddress, h.primaryRun = address, run
	return nil
}

func (r *Replica) followsPostmaster(run change.Run) bool {
	return r.GetRun().IsSame(change.Run{History: run.History, StartTime: run.StartTime})
}

// CheckPrimary returns an error unless a writable server in run can be the primary that the replicas follow.
func (f Fleet) CheckPrimary(run change.Run, expected change.History) error {
	if err := CheckHistory(run.History, expected); err != nil {
		return err
	}
	var err error
	for index := range f {
		switch r := &f[index]; {
		case !r.IsServing || r.History != run.History || r.Staleness > outageSilence:
		case r.followsPostmaster(run):
			return nil
		default:
			err = fmt.Errorf("the replicas follow another primary of timeline %d", run.Timeline)
		}
	}
	return err
}

// Errors of CheckPrimaryHistory.
var (
	ErrHistoryUnknown = errors.New("no replica has confirmed that the primary has kept what the session has read or written")
	ErrHistoryLost    = errors.New("the primary may have lost commits that the session has read or written")
	ErrCommitHidden   = errors.New("it does not show a commit that the session has read, which awaits a synchronous standby")
)

// CheckPrimaryHistory returns nil if a backend whose login has found origin has all that the session has seen.
func (s *Session) CheckPrimaryHistory(origin routerlink.Point, fleet Fleet, listWitnesses func() []Witness, now time.Time) error {
	run, seen := origin.GetRun(), s.Seen.GetRun()
	if seen.StartTime == run.StartTime && seen.ResetTime > run.ResetTime { // A crash since its login would have ended the backend.
		run.ResetTime = seen.ResetTime
	}
	if seen.IsSame(run) || s.Seen.Position == 0 || s.confirmRun(run, listWitnesses(), now) {
		return s.checkVisibility(fleet)
	}
	if slices.ContainsFunc(fleet, func(r Replica) bool { return r.IsServing && r.Staleness <= outageSilence && r.GetRun().IsSame(run) }) {
		return ErrHistoryLost
	}
	return ErrHistoryUnknown
}

// checkVisibility returns nil once the primary, which is in the run of Seen, shows all its commits.
func (s *Session) checkVisibility(fleet Fleet) error {
	seen := s.Seen
	if seen.MayHide(seen.Position) && !slices.ContainsFunc(fleet, func(r Replica) bool {
		return r.IsServing && r.GetRun().IsSame(seen.GetRun()) && r.Position >= seen.Position && !r.MayHide(seen.Position)
	}) {
		return ErrCommitHidden
	}
	s.Seen.HiddenFrom = 0
	return nil
}
