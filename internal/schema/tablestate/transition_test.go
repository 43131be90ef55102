package tablestate

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/change"
)

// listReconciliations returns every combination of the fields.
func listReconciliations() (events []Event) {
	const fieldCount = 15
	for bits := range 1 << fieldCount {
		var e Reconciliation
		var isRefused bool
		for index, field := range [fieldCount]*bool{&isRefused, &e.IsLeaf, &e.IsMaterializedView, &e.IsSeeding, &e.IsStarting, &e.IsAlwaysCopied,
			&e.IsEmpty, &e.IsAbsent, &e.HasUnreliableLog, &e.IsRewritten, &e.IsRepublished, &e.IsWrittenByScript, &e.HasOutdatedValues, &e.IsAltered,
			&e.IsRefreshedConcurrently} {
			*field = bits>>index&1 == 1
		}
		if isRefused {
			e.Refusal = Refusal{CauseIneligible, "it is unlogged"}
		}
		events = append(events, e)
	}
	return events
}

// listOtherEvents returns the events that can follow a table's first Reconciliation.
func listOtherEvents(generation int64) []Event {
	events := []Event{CopyCompletion{generation}, CopyCompletion{generation - 1}, Truncation{}, Truncation{true}, Replacement{}, Replacement{true},
		CatchUpRequest{}, CatchUpRequest{IsSlow: true}, CatchUpRequest{From: 7}, CatchUpRequest{From: 7, IsSlow: true}}
	for _, cause := range []Cause{CauseResync, CauseRejectedRow, CauseShadowFailure, CauseChangedDuringSeed, CauseLaterSnapshot, CauseOutdatedValues, CausePartitionViolation} {
		events = append(events, CopyRequest{cause, "detail"})
	}
	for _, cause := range []Cause{CauseValue, CauseGeneratedMismatch, CausePartitionViolation} {
		events = append(events, Refusal{cause, "detail"})
	}
	return events
}

// findViolatedInvariant returns the number of an invariant in the package's comment, or 0.
func findViolatedInvariant(old Status, event Event, next Status) int {
	reconciliation, isReconciliation := event.(Reconciliation)
	_, isRequest := event.(CopyRequest)
	_, isKnownCause := causes[next.Cause]
	isCompletion := event == Event(CopyCompletion{old.Generation})
	isReady, isNewGeneration := next.State == Ready, next.Generation > old.Generation
	hasAllRows := isReconciliation && (!reconciliation.IsLeaf || reconciliation.IsEmpty || reconciliation.IsSeeding && !reconciliation.IsAbsent)
	isReplaced := slices.Contains([]Event{Truncation{}, Replacement{}, Replacement{true}}, event)
	wasPersistent := slices.Contains([]Cause{CauseUnreliableLog, CauseOutdatedValues, CausePartitionViolation}, old.Cause)
	switch {
	case isReady == isKnownCause, isReady != (next.Reason == ""), (next.CatchUpFrom != 0) != (next.IsCatchingUp() && next.State == Copying):
		return 1
	case next.Generation < old.Generation, next.State != old.State && !isCompletion && !isNewGeneration:
		return 2
	case isReady && old.State != Ready && !isCompletion && !hasAllRows && !isReplaced:
		return 3
	case next.IsCatchingUp() && old.State != Ready && next != old:
		return 4
	case old.State == Unreplicated && !isReconciliation && next != old:
		return 5
	case wasPersistent && next.State != Unreplicated && !causes[next.Cause].isPersistent &&
		!isCompletion && !isRequest && !hasAllRows && !reconciliation.IsSeeding,
		isRequest && slices.Contains([]completion{byLoad, byTruncation}, causes[next.Cause].completion):
		return 6
	case old.Cause == CausePartitionViolation && next.State == Copying && next.Cause != old.Cause:
		return 7
	}
	return 0
}

func TestEveryReachableTransitionKeepsTheInvariants(t *testing.T) {
	t.Parallel()
	const generation = 5
	reconciliations := listReconciliations()
	pending := []Status{{}, {Copying, CauseMigrated, 0, "text", generation}, {Unreplicated, CauseMigrated, 0, "text", generation}}
	type stateKey struct {
		state State
		cause Cause
	}
	isReached := map[stateKey]bool{}
	for index := 0; index < len(pending); index++ {
		old, events := pending[index], reconciliations
		if old.State != "" {
			events = append(listOtherEvents(generation), events...)
		}
		reworded := old
		reworded.Reason = "another text"
		for _, event := range events {
			next := Next(old, event)
			if number := findViolatedInvariant(old, event, next); number != 0 {
				t.Fatalf("invariant %d is violated by %+v -> %T%+v -> %+v", number, old, event, event, next)
			}
			other := Next(reworded, event)
			if other.Reason = next.Reason; other != next {
				t.Fatalf("after %T%+v, the text of %+v decides between %+v and %+v", event, event, old, next, other)
			}
			if key := (stateKey{next.State, next.Cause}); !isReached[key] {
				next.Generation = generation
				isReached[key], pending = true, append(pending, next)
			}
		}
	}
	for cause, traits := range causes {
		if traits.completion != byLaterTruncation && !isReached[stateKey{Copying, cause}] {
			t.Errorf("no sequence of events reaches a copy for cause %q", cause)
		}
	}
}

// model tracks which rows the store has, without looking at a cause.
type model struct {
	status Status
	// isComplete is set if the store has the primary's rows, and backlog if it lacks only those of that position.
	isComplete bool
	backlog    change.Position
	// isLogUnreliable is set while a transaction can be open whose rows the log lacks.
	isLogUnreliable bool
	copies          []modelCopy
	trace           []string
}

type modelCopy struct {
	generation int64
	isValid    bool
}

func (m *model) send(event Event) {
	m.status = Next(m.status, event)
	m.trace = append(m.trace, fmt.Sprintf("%T%+v -> %+v", event, event, m.status))
}

// loseRows follows an event after which the store and each running copy lack rows.
func (m *model) loseRows() {
	m.isComplete, m.backlog = false, 0
	for index := range m.copies {
		m.copies[index].isValid = false
	}
}

// replaceRows sends an event after which the log has all the table's rows, unless it is unreliable.
func (m *model) replaceRows(event Event) {
	wasReady := m.status.State == Ready
	if m.send(event); !wasReady && m.status.State == Ready {
		m.loseRows()
		m.isComplete = !m.isLogUnreliable
	}
}

func (m *model) reconcile(changes Changes) { m.send(Reconciliation{IsLeaf: true, Changes: changes}) }

func (m *model) runStep(random *rand.Rand, position change.Position) {
	switch random.IntN(12) {
	case 0:
		m.reconcile([]Changes{{IsRewritten: true}, {IsRepublished: true}, {IsWrittenByScript: true}, {HasOutdatedValues: true}}[random.IntN(4)])
		m.loseRows()
	case 1:
		m.reconcile(Changes{HasUnreliableLog: true})
		m.loseRows()
		m.isLogUnreliable = true
	case 2:
		wasComplete := m.isComplete && m.status.State == Ready
		m.reconcile(Changes{IsAltered: true})
		m.loseRows()
		m.isComplete = wasComplete
	case 3:
		m.reconcile(Changes{})
	case 4: // The model omits the open transaction whose cause a refusal or a request replaces: see invariant 6.
		m.send([]Event{Refusal{CauseValue, "a value"}, CopyRequest{Cause: CauseResync}}[random.IntN(2)])
		m.loseRows()
		m.isLogUnreliable = false
	case 5:
		wasComplete := m.isComplete
		m.send(CatchUpRequest{From: position, IsSlow: random.IntN(2) == 0})
		if m.loseRows(); wasComplete {
			m.backlog = position
		}
	case 6:
		m.replaceRows([]Event{Truncation{}, Replacement{}, Replacement{IsLoad: true}}[random.IntN(3)])
	case 7, 8:
		if m.status.State == Copying {
			m.copies = append(m.copies, modelCopy{m.status.Generation, !m.status.IsCatchingUp() || m.status.CatchUpFrom == m.backlog})
		}
	default:
		if len(m.copies) > 0 {
			index, wasReady := random.IntN(len(m.copies)), m.status.State == Ready
			if m.send(CopyCompletion{m.copies[index].generation}); !wasReady && m.status.State == Ready {
				m.isComplete, m.isLogUnreliable = m.copies[index].isValid, false
			}
			m.copies = slices.Delete(m.copies, index, index+1)
		}
	}
}

func TestReadyTableHasThePrimarysRows(t *testing.T) {
	t.Parallel()
	var recoveryCount int
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := &model{isComplete: true}
		m.reconcile(Changes{IsEmpty: true})
		for step := range change.Position(40) {
			wasReady := m.status.State == Ready
			if m.runStep(random, step+1); m.status.State == Ready && !m.isComplete {
				t.Fatalf("seed %d: the table is ready without its rows after\n%s", seed, strings.Join(m.trace, "\n"))
			} else if m.status.State == Ready && !wasReady {
				recoveryCount++
			}
		}
		m.reconcile(Changes{})
		if m.send(CopyCompletion{m.status.Generation}); m.status.State != Ready {
			t.Fatalf("seed %d: an undisturbed copy does not make the table ready after\n%s", seed, strings.Join(m.trace, "\n"))
		}
	}
	if recoveryCount < 500 {
		t.Errorf("tables became ready only %d times, so the model checks little", recoveryCount)
	}
}
