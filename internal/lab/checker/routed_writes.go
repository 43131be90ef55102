package checker

import (
	"slices"
)

// RoutedWrite is one insert of a row with Number through a router, and the same session's read of it.
type RoutedWrite struct {
	Node    string `json:"node"`
	Session int64  `json:"session"`
	Number  int64  `json:"number"`
	Start   Time   `json:"start"`
	End     Time   `json:"end"`
	// Outcome is Unknown if the connection has ended.
	Outcome Outcome  `json:"outcome"`
	Failure *Failure `json:"failure,omitempty"`
	// ReadCount is the number of such rows that the read has found, or nil if it has failed or the write has.
	ReadCount *int `json:"read_count,omitempty"`
}

// RoutedRow is a row of a RoutedWrite that the primary has at the end. SessionSetting is what the write has found in its session's setting.
type RoutedRow struct {
	Number         int64 `json:"number"`
	SessionSetting int64 `json:"session_setting"`
}

// checkRoutedWrites checks that a write runs at most once and with its own session's setting (R2), and that its session reads it (R1).
func checkRoutedWrites(recorded *History) []Violation {
	var violations violationList
	rows := map[int64][]RoutedRow{}
	for _, row := range recorded.RoutedRows {
		rows[row.Number] = append(rows[row.Number], row)
	}
	// lostAt has the end of each session's first acknowledged write that the primary lacks.
	lostAt := map[int64]Time{}
	for _, write := range recorded.RoutedWrites {
		found, node := rows[write.Number], write.Node
		switch {
		case len(found) > 1:
			violations.add(SessionIsolation, node, write.End, "write %d has run %d times", write.Number, len(found))
		case len(found) == 1 && found[0].SessionSetting != write.Session:
			violations.add(SessionIsolation, node, write.End, "session %d has written with the setting of session %d", write.Session, found[0].SessionSetting)
		case len(found) == 1 && write.Outcome == Aborted:
			violations.add(SessionIsolation, node, write.End, "write %d has committed although its client got: %s", write.Number, write.Failure.Message)
		case len(found) == 1 && lostAt[write.Session] != 0:
			violations.add(Routing, node, write.End, "session %d has continued after the loss of its write", write.Session)
		case write.ReadCount != nil && *write.ReadCount != 1:
			violations.add(Routing, node, write.End, "session %d has read its write %d as %d rows", write.Session, write.Number, *write.ReadCount)
		case len(found) == 0 && write.Outcome == Committed:
			if lostAt[write.Session] = write.End; !slices.ContainsFunc(recorded.Faults, func(fault Fault) bool {
				return fault.Node == PrimaryNode && fault.LosesData && fault.End >= write.Start
			}) {
				violations.add(Routing, node, write.End, "the primary lacks the acknowledged write %d", write.Number)
			}
		}
	}
	return violations
}
