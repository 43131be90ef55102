package routing

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/pgwire/routerlink"
)

const defaultMaxStaleness = 2 * time.Second

// model runs one client against replicas that fail at random, and checks the invariants of doc.go against its own record.
type model struct {
	t       *testing.T
	random  *rand.Rand
	now     time.Time
	fleet   Fleet
	budget  Budget
	session Session
	history []string
	// actionCounts is shared by all seeds.
	actionCounts *[actionCount]int

	// These are the truth about the client.
	hasConnection, isPinned, hasEffect, isTruncated, isClosed bool
	// isTransactionLost is set from an error of the router or an interruption to the end of that transaction.
	isTransactionLost bool
	status            byte
	newestPosition    change.Position
	primaryModel
}

func (m *model) check(isTrue bool, format string, arguments ...any) {
	if !isTrue {
		m.t.Fatalf("%s\nlast events: %q", fmt.Sprintf(format, arguments...), m.history[max(0, len(m.history)-12):])
	}
}

func (m *model) hasChance(percent int) bool { return m.random.IntN(100) < percent }

// changeFleet lets time pass, in which replicas advance, fall behind, fail and return.
func (m *model) changeFleet() {
	elapsed := time.Duration(m.random.IntN(300)) * time.Millisecond
	m.now = m.now.Add(elapsed)
	primary := change.Position(m.now.UnixMilli())
	for index := range m.fleet {
		r := &m.fleet[index]
		if m.hasChance(4) || !r.IsServing && m.hasChance(20) {
			r.IsServing = !r.IsServing
		}
		if r.Previous, r.Load = r.Point, m.random.Float64(); m.hasChance(3) || r.Staleness > time.Second && m.hasChance(85) {
			r.Staleness += time.Second + elapsed
		} else {
			r.Staleness = time.Duration(m.random.IntN(150)) * time.Millisecond
			r.Position = max(r.Position, primary-change.Position(r.Staleness.Milliseconds()))
		}
	}
}

// choose returns false if no replica is left.
func (m *model) choose(refusals map[ReplicaID]int) bool {
	m.check(!m.isPinned, "a pinned session gets another connection")
	id := m.session.Choose(m.fleet, m.now, m.random.Float64)
	if id == 0 {
		m.session.ClearExclusions()
		id = m.session.Choose(m.fleet, m.now, m.random.Float64)
	}
	if id == 0 {
		m.check(!slices.ContainsFunc(m.fleet, func(r Replica) bool { return r.IsServing && refusals[r.ID] == 0 }),
			"a serving replica is left unused")
		return false
	}
	chosen := m.fleet.Find(id)
	m.check(chosen.IsServing, "replica %d does not serve", id)
	m.check(refusals[id] <= 1, "replica %d has refused the request %d times", id, refusals[id])
	if len(m.session.request.tried) == 0 && chosen.Staleness > defaultMaxStaleness {
		m.check(!slices.ContainsFunc(m.fleet, func(r Replica) bool { return r.IsServing && r.Staleness < time.Second }),
			"a stale replica is preferred")
	}
	m.hasConnection = true
	return true
}

func (m *model) deliver(hasBegun bool) {
	point := m.fleet.Find(m.session.Replica).Point
	point.Position = max(point.Position, m.session.Seen.Position) // The gateway has waited for Seen.
	m.check(point.Position >= m.newestPosition, "a read at %s follows one at %s", point.Position, m.newestPosition)
	m.session.NoteDelivery(Delivery{Point: point, HasBegun: hasBegun}, m.now)
	m.newestPosition = point.Position
}

func (m *model) drawFault(isReplay bool) (fault Fault, isFault bool) {
	switch current := m.fleet.Find(m.session.Replica); {
	case isReplay && m.hasChance(30):
		return FaultMismatch, true
	case !current.IsServing:
		return []Fault{FaultSilent, FaultLost, FaultStoreLost}[m.random.IntN(3)], true
	case current.Staleness > defaultMaxStaleness:
		return []Fault{FaultStale, FaultWaiting}[m.random.IntN(2)], true
	}
	return Fault(m.random.IntN(int(FaultMismatch))), m.hasChance(35)
}

// runGroup sends one request that ends with ReadyForQuery.
func (m *model) runGroup() {
	s := &m.session
	if m.status == 'T' && m.hasChance(5) {
		s.NoteTruncation(false)
		m.isTruncated = true
	}
	s.BeginRequest()
	if m.route() {
		return
	}
	refusals := map[ReplicaID]int{}
	var isCanceled, hasDelivered, hasBegun, isReplay, hasRaisedBound bool
	var faultCount, slowCount, lossCount, storeLossCount int
	for {
		m.changeFleet()
		m.check(!m.hasUnexportedState && !m.isPinnedToPrimary, "a span runs on a replica without the session's state on the primary")
		fault, isFault := FaultUnavailable, true
		if m.hasConnection || m.choose(refusals) {
			if m.hasChance(3) {
				s.NoteExternalEffect()
				m.hasEffect = true
			}
			if fault, isFault = m.drawFault(isReplay); fault != FaultMismatch && m.hasChance(10) {
				hasDelivered, hasBegun = true, hasBegun || m.status == 'I' && m.hasChance(50)
				m.deliver(hasBegun)
			}
		}
		if !isFault {
			m.finishGroup(hasBegun, false)
			return
		}
		isCanceled = isCanceled || m.hasChance(3)
		attempt := Attempt{Duration: time.Duration(m.random.IntN(2)) * time.Second, IsCanceled: isCanceled, IsInOutage: m.hasChance(5)}
		attempt.NeedsPrimary = m.hasChance(50)
		attempt.HasHigherBound = attempt.IsInOutage && m.hasChance(50)
		action := s.Decide(fault, attempt, m.fleet, &m.budget, m.now)
		m.history = append(m.history, fmt.Sprintf("%s on %d in %c: %s", fault, s.Replica, m.status, action))
		m.actionCounts[action]++

		isBound, isRefusal := m.isPinned || m.hasEffect, fault.IsRefusal()
		hasFreshReplica := slices.ContainsFunc(m.fleet,
			func(r Replica) bool { return r.ID != s.Replica && r.IsServing && r.Staleness < time.Second })
		isDown := fault == FaultLost || fault == FaultStoreLost || fault == FaultSilent && !m.fleet.Find(s.Replica).IsServing
		if faultCount++; faultCount == 1 && !isBound && !m.isTruncated && !isCanceled && hasFreshReplica && isDown {
			m.check(action == ActionReplay, "the client sees a single fault that another replica could hide")
		}
		if action == ActionReplay || action == ActionInterrupt {
			m.check(!isBound && !isCanceled, "a request is sent again: bound %t, canceled %t", isBound, isCanceled)
			m.hasConnection, isReplay = false, action == ActionReplay && (hasDelivered || m.status != 'I')
			switch {
			case attempt.HasHigherBound && !hasRaisedBound && (fault == FaultStale || fault == FaultWaiting):
				hasRaisedBound = true
			case isRefusal:
				m.check(!hasDelivered, "a refusal is hidden after a part of the response")
				refusals[s.Replica]++
				if fault != FaultMissing { // Each replica gets such a request once, which choose checks.
					slowCount += int(attempt.Duration / time.Second)
				}
			case fault == FaultHistory:
				refusals[s.Replica]++
			case fault != FaultExpired && fault != FaultMismatch:
				lossCount++
			}
			if fault == FaultStoreLost {
				storeLossCount++
			}
			m.check(slowCount <= maxSlowRefusals && lossCount <= maxLossWeight && storeLossCount <= 1,
				"repeated after %d slow refusals, %d losses and %d lost stores", slowCount, lossCount, storeLossCount)
		}
		switch action {
		case ActionContinue:
			m.check(isRefusal || fault == FaultSilent || fault == FaultWaiting, "a lost connection is used on")
			if isRefusal {
				m.finishGroup(hasBegun, true)
				return
			}
		case ActionReplay:
			m.check(!m.isTruncated, "a span is replayed without all its requests")
		case ActionInterrupt:
			m.check(m.status != 'I' && !hasDelivered, "an interruption follows status %c, or a part of the response", m.status)
			m.isTruncated, m.isTransactionLost = false, true
			clear(refusals)
		case ActionFail:
			m.check(!isBound, "a session continues without its state")
			expected := byte('I')
			if m.status != 'I' || hasBegun {
				expected = 'E'
			}
			m.status, m.hasConnection, m.isTruncated, m.isTransactionLost = s.FinishFailedGroup(), false, false, expected == 'E'
			m.check(m.status == expected, "the status after an error is %c, expected %c", m.status, expected)
			return
		case ActionPrimary:
			m.check(!isBound && !isCanceled && !hasDelivered && m.status == 'I', "a span moves to the primary midway")
			m.check(s.GetPrimaryCause() == CauseFallback || fault == FaultPrimary || fault == FaultMissing && attempt.NeedsPrimary,
				"a read goes to the primary for the fault %s without a slot", fault)
			if m.hasConnection = false; m.runOnPrimary() {
				return
			}
		case ActionClose:
			m.check(isBound || fault == FaultHistory, "a session ends although its state can be reproduced")
			m.isClosed = true
			return
		}
	}
}

func (m *model) finishGroup(hasBegun, hasError bool) {
	m.deliver(hasBegun)
	status := byte('I')
	if hasBegun || m.hasChance(50) {
		if status = 'T'; hasError || m.isTransactionLost {
			status = 'E'
		}
	}
	isPinned := status == 'I' && (m.hasEffect || m.hasChance(3) || m.isPinned && m.hasChance(50))
	m.session.NoteReport(&routerlink.Report{IsPinned: isPinned}, m.now)
	m.session.FinishGroup(status)
	if m.status = status; status == 'I' {
		m.isPinned, m.hasConnection, m.hasEffect, m.isTruncated, m.isTransactionLost = isPinned, isPinned, false, false, false
	}
	m.check(m.session.IsPinned() == m.isPinned && m.session.Status() == status, "the session's state differs from the client's")
}

func newFleet(count int) (fleet Fleet) {
	for index := range count {
		fleet = append(fleet, Replica{ID: ReplicaID(index + 1), IsServing: true, DefaultMaxStaleness: defaultMaxStaleness})
	}
	return fleet
}

func TestModel(t *testing.T) {
	var actionCounts [actionCount]int
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := &model{t: t, random: random, now: time.Unix(1000, 0), fleet: newFleet(1 + random.IntN(5)), session: NewSession(), status: 'I',
			history: []string{fmt.Sprint("seed ", seed)}, actionCounts: &actionCounts}
		if seed%2 == 1 {
			m.session.Primary = &PrimaryAccess{FallbackLimit: random.IntN(2)}
		}
		for range 60 {
			if m.runGroup(); m.isClosed {
				break
			}
		}
	}
	if slices.Min(actionCounts[:]) < 100 {
		t.Errorf("the model has not exercised each action: %v", actionCounts)
	}
}

// balance lets sessions of equal load choose for some seconds, and returns their number on each replica.
func balance(fleet Fleet, sessions []Session, now *time.Time, random *rand.Rand) []int {
	const loadPerSession, step = 0.05, 50 * time.Millisecond
	counts := make([]int, len(fleet))
	for range 10 * time.Second / step {
		*now = now.Add(step)
		clear(counts)
		for index := range sessions {
			counts[sessions[index].Choose(fleet, *now, random.Float64)-1]++
		}
		for index := range fleet {
			fleet[index].Load += 0.1 * (loadPerSession*float64(counts[index]) - fleet[index].Load)
		}
	}
	return counts
}

func TestReturningReplicaGetsItsShareAndDistantOneNone(t *testing.T) {
	fleet, sessions := newFleet(4), slices.Repeat([]Session{NewSession()}, 300)
	now, random := time.Unix(0, 0), rand.New(rand.NewPCG(1, 0))
	fleet[2].IsServing, fleet[3].RoundTrip = false, 30*time.Millisecond
	if counts := balance(fleet, sessions, &now, random); min(counts[0], counts[1]) < 125 || counts[2]+counts[3] > 0 {
		t.Errorf("two near replicas and a distant one have the sessions %v", counts)
	}
	fleet[2].IsServing = true
	if counts := balance(fleet, sessions, &now, random); slices.Min(counts[:3]) < 80 || counts[3] > 0 {
		t.Errorf("after the return of the third replica the sessions are %v", counts)
	}
}

func TestEverySessionLeavesADistantRegionAtItsNextComparison(t *testing.T) {
	fleet, random := newFleet(2), rand.New(rand.NewPCG(1, 0))
	fleet[0].Load, fleet[1].RoundTrip, fleet[1].Load = 10, 80*time.Millisecond, 200
	for range 100 {
		session := NewSession()
		if session.Replica = fleet[1].ID; session.Choose(fleet, time.Unix(0, 0), random.Float64) != fleet[0].ID {
			t.Fatal("a session stays in the distant region")
		}
	}
}

func TestBudgetBoundsRepetitionsByCause(t *testing.T) {
	var budget Budget
	fleet, now := newFleet(2), time.Unix(0, 0)
	countReplays := func(fault Fault) (count int) {
		for range 2 * budgetCapacity {
			if session := (Session{Replica: 1, status: 'I'}); session.Decide(fault, Attempt{}, fleet, &budget, now) == ActionReplay {
				count++
			}
		}
		return count
	}
	counts := []int{countReplays(FaultMissing), countReplays(FaultLost)}
	now = now.Add(time.Second)
	if counts = append(counts, countReplays(FaultMissing)); !slices.Equal(counts, []int{budgetCapacity, budgetCapacity, budgetRate}) {
		t.Errorf("got %v repetitions", counts)
	}
}

func TestOutageOfThePrimaryCostsOneWait(t *testing.T) {
	fleet, session := newFleet(3), NewSession()
	for index := range fleet {
		fleet[index].Staleness = time.Minute + time.Duration(index)*50*time.Millisecond
	}
	session.Replica = 3
	if action := session.Decide(FaultStale, Attempt{Duration: time.Second}, fleet, &Budget{}, time.Unix(0, 0)); action != ActionContinue {
		t.Errorf("a refusal in a fleet that is equally stale is followed by %s", action)
	}
}

func TestWitnessesBridgeSeedsButNoRestore(t *testing.T) {
	at := func(seconds int64) time.Time { return time.Unix(seconds, 0) }
	newWitness := func(position change.Position, seededAt, freshAt int64) Witness {
		return Witness{Point: routerlink.Point{Position: position}, SeededAt: at(seededAt), FreshAt: at(freshAt)}
	}
	for name, test := range map[string]struct {
		witnesses []Witness
		expected  int64
	}{
		"overlapping stores":     {[]Witness{newWitness(300, 25, 90), newWitness(200, 0, 30)}, 90},
		"a gap between them":     {[]Witness{newWitness(300, 35, 90), newWitness(200, 0, 30)}, 30},
		"a store that is behind": {[]Witness{newWitness(99, 0, 90)}, 10},
	} {
		session := Session{Seen: routerlink.Point{Position: 100}, SeenAt: at(10)}
		if session.ConfirmSeen(test.witnesses); !session.SeenAt.Equal(at(test.expected)) {
			t.Errorf("%s: got %d, expected %d", name, session.SeenAt.Unix(), test.expected)
		}
	}
}

func TestOutageLastsUntilAReplicaIsFresh(t *testing.T) {
	fleet, isInOutage := newFleet(2), false
	for _, step := range []struct {
		silence, staleness time.Duration
		expected           bool
	}{{0, time.Minute, false}, {2 * time.Second, time.Minute, true}, {0, time.Minute, true}, {0, time.Second, false}} {
		fleet[0].HeartbeatSilence, fleet[0].Staleness = time.Hour, time.Hour
		fleet[1].HeartbeatSilence, fleet[1].Staleness = step.silence, step.staleness
		if isInOutage = fleet.IsInOutage(isInOutage); isInOutage != step.expected {
			t.Errorf("%+v: got %t", step, isInOutage)
		}
	}
}
