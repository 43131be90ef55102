package checker

import (
	"errors"
	"fmt"
	"slices"
)

// Promise names one of the promises.
type Promise string

// The promises.
const (
	Prefix        Promise = "P1"
	Durability    Promise = "P2"
	Liveness      Promise = "P3"
	Freshness     Promise = "P4"
	PrimarySafety Promise = "P5"
	// Routing and SessionIsolation are the promises of a router.
	Routing          Promise = "R1"
	SessionIsolation Promise = "R2"
	// ReadErrors is the promise that a read fails only for a documented reason.
	ReadErrors Promise = "errors"
)

// Violation is evidence that a promise was broken.
type Violation struct {
	Promise Promise `json:"promise"`
	Node    string  `json:"node"`
	Time    Time    `json:"time"`
	Message string  `json:"message"`
	// IsDelay marks a missed bound on the progress of replication, which no deployment meets under overload.
	IsDelay bool `json:"is_delay,omitempty"`
}

type violationList []Violation

func (l *violationList) add(promise Promise, node string, at Time, format string, arguments ...any) {
	*l = append(*l, Violation{Promise: promise, Node: node, Time: at, Message: fmt.Sprintf(format, arguments...)})
}

func (l *violationList) addDelay(promise Promise, node string, at Time, format string, arguments ...any) {
	l.add(promise, node, at, format, arguments...)
	(*l)[len(*l)-1].IsDelay = true
}

// Check checks history against every promise. It returns an error if the history is incomplete or
// inconsistent in itself, so that neither a pass nor a violation would mean anything.
func Check(recorded *History) (*Report, error) {
	history, oracle, lostViolations, err := separateLostHistories(recorded)
	if err == nil {
		err = validateHistory(history, oracle)
	}
	if err != nil {
		return nil, fmt.Errorf("the history cannot be checked: %w", err)
	}
	episodes := buildEpisodes(history, oracle, keepEveryFault)
	report := buildReport(history, oracle, episodes)
	report.Violations = slices.Concat(
		lostViolations,
		checkPrefix(history, oracle),
		checkReadErrors(history, oracle, episodes),
		checkReaderDeadlocks(history, episodes),
		checkDurability(history, episodes),
		checkLiveness(history, oracle, episodes, report),
		checkFreshness(history, oracle),
		checkPrimarySafety(history, episodes),
		checkSlots(history, episodes, report),
		checkFreight(history),
		checkMigrations(history),
		checkRouterSessions(recorded, history),
		checkRoutedWrites(recorded),
		checkRouterAvailability(history, episodes),
		checkOutages(history, episodes, report),
	)
	slices.SortStableFunc(report.Violations, func(a, b Violation) int { return int(a.Time - b.Time) })
	if history.Run.Overloaded {
		report.Delays = filter(report.Violations, func(violation Violation) bool { return violation.IsDelay })
		report.Violations = filter(report.Violations, func(violation Violation) bool { return !violation.IsDelay })
	}
	return report, nil
}

// validateHistory checks the oracle against the primary's own final state, and rejects an empty test.
func validateHistory(history *History, oracle *oracle) error {
	if history.LoadEnd == 0 {
		return errors.New("the recording did not finish")
	}
	primaryReads := history.listReads(PrimaryNode)
	if len(primaryReads) == 0 {
		return errors.New("the primary's final state was not read")
	}
	for _, read := range primaryReads {
		if mismatch := findMismatch(read, oracle); mismatch != "" {
			return fmt.Errorf("the oracle disagrees with the primary: %s", mismatch)
		}
	}
	for _, node := range history.Run.Replicas {
		if !slices.ContainsFunc(history.Reads, func(read Read) bool { return read.Node == node && read.hasDigests(Tables) }) {
			return fmt.Errorf("%s answered no read of all tables", node)
		}
		if history.Run.JobRowCount > 0 && len(history.listJobReads(node)) == 0 {
			return fmt.Errorf("%s answered no read of the jobs' tables", node)
		}
	}
	for _, node := range history.Run.Routers {
		if !slices.ContainsFunc(history.Reads, func(read Read) bool { return read.Node == node && read.IsPlain && read.Failure == nil }) {
			return fmt.Errorf("%s answered no plain read", node)
		}
	}
	for _, node := range history.Run.WritingRouters {
		if !slices.ContainsFunc(history.RoutedWrites, func(write RoutedWrite) bool { return write.Node == node && write.ReadCount != nil }) {
			return fmt.Errorf("%s answered no read after a write", node)
		}
	}
	return errors.Join(validateFreight(history), validateMigrations(history))
}
