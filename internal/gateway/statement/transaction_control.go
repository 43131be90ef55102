package statement

import "iter"

// Modes holds the transaction modes that a statement requests.
type Modes struct {
	IsReadOnly, IsReadWrite bool
	// HasIsolationLevel is set for any level, and Serializable for that one.
	HasIsolationLevel, Serializable bool
}

// NeedsPrimary reports whether a replica cannot provide one of the modes.
func (m Modes) NeedsPrimary() bool { return m.IsReadWrite || m.Serializable }

// getAssignedModes returns the modes of an assignment for whose name IsTransactionMode is true. An unknown value counts as the strictest.
func getAssignedModes(assignment Assignment) Modes {
	value := LowerASCII(assignment.Value.Value)
	switch LowerASCII(assignment.Name.Value) {
	case "transaction_isolation":
		return Modes{HasIsolationLevel: true, Serializable: value == "serializable" || !assignment.Value.IsKnown && !assignment.IsReset}
	case "transaction_read_only":
		isReadOnly := value == "on" || value == "true" || value == "yes" || value == "1"
		return Modes{IsReadOnly: isReadOnly, IsReadWrite: !isReadOnly}
	}
	return Modes{}
}

// Control is what a statement does to the transaction block.
type Control uint8

// The controls. COMMIT AND CHAIN and ROLLBACK TO SAVEPOINT stay in a block with the same modes, so they are ControlNone.
const (
	ControlNone Control = iota
	ControlBegin
	ControlEnd
)

// ListControls yields the Control of each statement of sql, with the offset of the next statement, or len(sql) after the last one.
func ListControls(sql string, dialect Dialect) iter.Seq2[Control, int] {
	return func(yield func(Control, int) bool) {
		for s := NewScanner(sql, dialect); s.HasNext(); {
			control, nextOffset := s.classifyControl(), len(sql)
			if s.skipStatement(); s.HasNext() {
				nextOffset = s.current.offset
			}
			if !yield(control, nextOffset) {
				return
			}
		}
	}
}

// GetControl returns the Control of the first statement of sql. It reads only the first token of any other statement.
func GetControl(sql string, dialect Dialect) Control {
	s := NewScanner(sql, dialect)
	s.HasNext()
	return s.classifyControl()
}

var controlKeywords = []string{"begin", "start", "commit", "end", "rollback", "abort"}

func (s *Scanner) classifyControl() Control {
	for _, keyword := range controlKeywords {
		if !s.current.isWord(keyword) {
			continue
		}
		command := s.classify()
		if command.Kind == Begin {
			return ControlBegin
		}
		if (command.Kind == Commit || command.Kind == Rollback) && !command.Chain {
			return ControlEnd
		}
		break
	}
	return ControlNone
}
