package source

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"slipstream/internal/change"
	"slipstream/internal/source/sourcetest"
)

// modelLevel is the top level of a transaction or one of its open savepoints.
type modelLevel struct {
	// xid is assigned at the first change in this level or below, as PostgreSQL does.
	xid    uint32
	hasXID bool
	// released holds the ids of the released descendants.
	released []uint32
	// values identifies the surviving changes of this level and of its released descendants.
	values []uint64
}

type modelTransaction struct {
	levels []modelLevel
	// lost holds the aborted subtransactions that the assembler was not told about.
	lost map[uint32]bool
}

// model is a primary that runs a few interleaved transactions with nested savepoints.
type model struct {
	assembler *Assembler
	sessions  [3]modelTransaction
	nextXID   uint32
	nextValue uint64
	position  change.Position
	expected  map[change.Position][]uint64
}

func requireNoError(t interface{ Fatal(...any) }, err error) {
	if err != nil {
		t.Fatal(err)
	}
}

func (m *model) drawSession(t *rapid.T) *modelTransaction {
	session := &m.sessions[rapid.IntRange(0, len(m.sessions)-1).Draw(t, "session")]
	if session.levels == nil {
		*session = modelTransaction{levels: []modelLevel{{}}, lost: map[uint32]bool{}}
	}
	return session
}

func (m *model) addChanges(t *rapid.T) {
	session := m.drawSession(t)
	for index := range session.levels {
		if level := &session.levels[index]; !level.hasXID {
			m.nextXID += uint32(rapid.IntRange(1, 300).Draw(t, "xidStep"))
			level.xid, level.hasXID = m.nextXID, true
		}
	}
	level := &session.levels[len(session.levels)-1]
	for range rapid.IntRange(1, 9).Draw(t, "changeCount") {
		m.nextValue++
		level.values = append(level.values, m.nextValue)
		payload := append(binary.BigEndian.AppendUint64(nil, m.nextValue), make([]byte, m.nextValue*7%40)...)
		requireNoError(t, m.assembler.AddChange(session.levels[0].xid, level.xid, &change.Change{Op: change.OpSchema, Payload: payload}))
	}
}

func (s *modelTransaction) popLevel() modelLevel {
	level := s.levels[len(s.levels)-1]
	s.levels = s.levels[:len(s.levels)-1]
	return level
}

func (s *modelTransaction) release() {
	child := s.popLevel()
	if parent := &s.levels[len(s.levels)-1]; child.hasXID {
		parent.values = append(parent.values, child.values...)
		parent.released = append(append(parent.released, child.xid), child.released...)
	}
}

func (m *model) rollBackSavepoint(t *rapid.T) {
	session := m.drawSession(t)
	if len(session.levels) == 1 {
		return
	}
	level := session.popLevel()
	if !level.hasXID {
		return
	}
	xids := append(level.released, level.xid)
	switch rapid.SampledFrom([]string{"all", "parent only", "some lost"}).Draw(t, "reportedAborts") {
	case "parent only":
		xids = []uint32{level.xid}
	case "some lost":
		xids = slices.DeleteFunc(xids, func(xid uint32) bool {
			session.lost[xid] = rapid.Bool().Draw(t, "lost")
			return session.lost[xid]
		})
		// A reported child can be hidden behind a later change of its lost parent.
		for _, xid := range xids {
			session.lost[xid] = true
		}
	}
	for _, xid := range rapid.Permutation(xids).Draw(t, "abortOrder") {
		requireNoError(t, m.assembler.AbortSubtransaction(session.levels[0].xid, xid))
	}
}

func (m *model) endTransaction(t *rapid.T) {
	session := m.drawSession(t)
	for len(session.levels) > 1 {
		session.release()
	}
	top := session.popLevel()
	session.levels = nil
	if !top.hasXID {
		return
	}
	if rapid.IntRange(0, 4).Draw(t, "outcome") == 4 {
		requireNoError(t, m.assembler.Abort(top.xid))
		return
	}
	m.position++
	if len(top.values) > 0 {
		m.expected[m.position] = top.values
	}
	aborted := map[uint32]bool{}
	for sub := range m.assembler.Subtransactions(top.xid) {
		if session.lost[sub] {
			aborted[sub] = true
		} else if !slices.Contains(top.released, sub) {
			t.Fatalf("Subtransactions yields %d, expected one of %v", sub, top.released)
		}
	}
	if len(aborted) == 0 {
		requireNoError(t, m.assembler.Commit(top.xid, m.position, 0))
		return
	}
	requireNoError(t, m.assembler.CommitExcept(top.xid, m.position, 0, func(sub uint32) bool { return aborted[sub] }))
}

func (m *model) checkLimits(t *rapid.T) {
	total := 0
	for _, open := range m.assembler.transactions {
		total += open.withheldBytes()
		if count := open.sealed.count() + open.open.count(); count >= 2*m.assembler.limits.chunkChanges {
			t.Fatalf("transaction %d withholds %d changes", open.xid, count)
		}
	}
	if total != m.assembler.withheldBytes || total > m.assembler.limits.withheldBytes {
		t.Fatalf("%d bytes are withheld, %d are accounted for, the limit is %d", total, m.assembler.withheldBytes, m.assembler.limits.withheldBytes)
	}
}

func TestAssemblerMatchesModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		recorder := &sourcetest.Recorder{}
		m := &model{
			assembler: NewAssembler(recorder), expected: map[change.Position][]uint64{},
			nextXID: rapid.SampledFrom([]uint32{700, math.MaxUint32 - 1000, math.MaxInt32 - 1000}).Draw(t, "firstXID"),
		}
		m.assembler.limits = assemblerLimits{
			chunkChanges:    rapid.IntRange(1, 12).Draw(t, "chunkChanges"),
			chunkBytes:      rapid.IntRange(30, 600).Draw(t, "chunkBytes"),
			withheldBytes:   rapid.IntRange(100, 2000).Draw(t, "withheldBytes"),
			largeTupleBytes: rapid.SampledFrom([]int{1, 20, 1000, 1000}).Draw(t, "largeTupleBytes"),
			minSlowChanges:  rapid.Uint64Range(1, 30).Draw(t, "minSlowChanges"),
			idleDivisor:     2,
			finalChanges:    rapid.IntRange(0, 5).Draw(t, "finalChanges"),
		}
		requireNoError(t, m.assembler.Reset(change.History{}))
		for range 300 {
			// The hash makes the actions uniform; rapid prefers small integers.
			switch action := rapid.Uint32().Draw(t, "action") * 2654435761 % 101; {
			case action < 35:
				m.addChanges(t)
			case action < 60:
				session := m.drawSession(t)
				session.levels = append(session.levels, modelLevel{})
			case action < 72:
				if session := m.drawSession(t); len(session.levels) > 1 {
					session.release()
				}
			case action < 88:
				m.rollBackSavepoint(t)
			case action < 95:
				m.endTransaction(t)
			case action < 98:
				restored := NewAssembler(recorder)
				requireNoError(t, restored.RestoreSnapshot(m.assembler.TakeSnapshot()))
				restored.limits, m.assembler = m.assembler.limits, restored
			case action < 100:
				requireNoError(t, m.assembler.Flush())
			default:
				m.sessions = [3]modelTransaction{}
				requireNoError(t, m.assembler.Reset(change.History{}))
			}
			m.checkLimits(t)
		}

		for _, committed := range recorder.GetCommitted() {
			var values []uint64
			for _, c := range committed.Changes {
				values = append(values, binary.BigEndian.Uint64(c.Payload))
			}
			if expected := m.expected[committed.Position]; !slices.Equal(values, expected) {
				t.Fatalf("the commit at %s has the changes %v, expected %v", committed.Position, values, expected)
			}
			delete(m.expected, committed.Position)
		}
		if len(m.expected) > 0 {
			t.Fatalf("missing commits: %v", m.expected)
		}
	})
}
