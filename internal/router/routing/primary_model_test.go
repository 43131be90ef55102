package routing

import (
	"testing"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire/routerlink"
)

// primaryModel is the truth about the client's connection to the primary.
type primaryModel struct{ hasUnexportedState, isPinnedToPrimary bool }

// route reports whether the group has ended on the primary.
func (m *model) route() bool {
	s, target := &m.session, statement.Target(max(0, m.random.IntN(8)-5))
	if s.Primary != nil {
		m.check(s.Primary.fallbackCount == 0, "a span has kept its slot")
	}
	if s.Route(target, m.fleet, m.now) {
		m.check(m.hasUnexportedState, "an export is repeated")
		m.hasUnexportedState, m.isPinnedToPrimary = false, m.hasChance(20)
		s.NoteExport(m.isPinnedToPrimary, m.now)
		m.check(!s.Route(target, m.fleet, m.now), "an export is repeated")
	}
	canMove := s.Primary != nil && m.status == 'I' && !m.isPinned
	m.check(canMove || !s.IsOnPrimary(), "a span moves to the primary midway, or without the session's state")
	m.check(!canMove || target != statement.TargetPrimary || s.IsOnPrimary(), "a write goes to a replica")
	m.check(s.GetPrimaryCause() != CauseRequired || target == statement.TargetPrimary || m.isPinnedToPrimary,
		"a read goes to the primary without a slot")
	return s.IsOnPrimary() && m.runOnPrimary()
}

// runOnPrimary runs the span to its end. It returns false if that returns to the replicas instead.
func (m *model) runOnPrimary() bool {
	s := &m.session
	m.check(s.Primary.fallbackCount <= s.Primary.FallbackLimit, "%d reads have fallen back", s.Primary.fallbackCount)
	isRequired, isSent := s.GetPrimaryCause() == CauseRequired, false
	for status := byte('T'); status != 'I'; {
		m.changeFleet()
		fault := []Fault{FaultUnavailable, FaultCanceled, FaultHistory}[m.random.IntN(3)]
		if isSent || m.hasChance(90) {
			s.NoteSentToPrimary()
			fault, isSent, m.hasUnexportedState = FaultLost, true, true
		}
		if !isSent || m.hasChance(3) {
			action := s.Decide(fault, Attempt{}, m.fleet, &m.budget, m.now)
			m.history = append(m.history, fault.String()+" on the primary: "+action.String())
			isStateLost := (m.hasUnexportedState || m.isPinnedToPrimary) && fault != FaultCanceled
			m.check((action == ActionClose) == (isSent || isStateLost || fault == FaultHistory), "a span is sent again, or a session loses its state")
			m.check(action != ActionReplay || !isRequired && !s.IsOnPrimary(), "a write returns to the replicas")
			if m.isClosed = action == ActionClose; action == ActionFail {
				m.status = s.FinishFailedGroup()
			}
			return action != ActionReplay
		}
		status = "ITE"[m.random.IntN(3)]
		s.NoteDelivery(Delivery{}, m.now)
		if s.FinishGroup(status); status != 'I' {
			s.BeginRequest()
			m.check(!s.Route(statement.TargetReplica, m.fleet, m.now) && s.IsOnPrimary(), "a transaction leaves the primary midway")
		}
	}
	m.newestPosition = max(m.newestPosition, change.Position(m.now.UnixMilli()))
	s.NotePrimaryPoint(routerlink.Point{Position: m.newestPosition}, m.now)
	return true
}

func newPoint(timeline uint32, position change.Position, startTime int64) routerlink.Point {
	return routerlink.Point{History: change.History{SystemID: 1, Timeline: timeline}, Position: position, StartTime: startTime}
}

func TestRoleWritesCoverCommitsWithoutAPosition(t *testing.T) {
	var writes RoleWrites
	at := func(seconds int64) time.Time { return time.Unix(seconds, 0) }
	for index, step := range []struct {
		point, expected routerlink.Point
		readAt          int64
	}{
		{newPoint(1, 100, 7), newPoint(1, 100, 7), 0},
		{newPoint(1, 90, 7), newPoint(1, 100, 7), 0},
		{routerlink.Point{}, routerlink.Point{}, 0},
		{newPoint(1, 110, 7), routerlink.Point{}, 2}, // It was read before that commit.
		{newPoint(2, 50, 8), newPoint(2, 50, 8), 4},
		{newPoint(1, 120, 7), routerlink.Point{}, 5},
	} {
		now := at(int64(index + 1))
		writes.NoteCommit(step.point, at(step.readAt), now)
		if point, latestAt := writes.GetLatest(); point != step.expected || !latestAt.Equal(now) {
			t.Errorf("step %d: got %+v at %s", index, point, latestAt)
		}
	}
}

func TestUserTypesKeepASessionFromOtherOIDs(t *testing.T) {
	for _, isPrimary := range []bool{false, true} {
		fleet, session := newFleet(2), NewSession()
		session.Primary, fleet[1].TypeOIDs.IsPrimary = &PrimaryAccess{}, isPrimary
		session.NoteUserTypes()
		if session.Route(statement.TargetReplica, fleet, time.Time{}); session.IsOnPrimary() == isPrimary || session.AdmitTypes(&fleet[0]) {
			t.Errorf("with a replica that has the primary's OIDs (%t), the span is on the primary: %t", isPrimary, session.IsOnPrimary())
		}
	}
}
