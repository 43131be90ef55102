package checker

import (
	"strings"
	"testing"
)

func TestRoutedWriteChecks(t *testing.T) {
	committed, row := RoutedWrite{Session: 1, Number: 1, End: 1, Outcome: Committed, ReadCount: new(1)}, RoutedRow{Number: 1, SessionSetting: 1}
	failover := []Fault{{Node: PrimaryNode, LosesData: true, End: 2}}
	for _, test := range []struct {
		history  History
		expected string
	}{
		{History{RoutedWrites: []RoutedWrite{committed, {Number: 2, Outcome: Unknown}}, RoutedRows: []RoutedRow{row}}, ""},
		{History{RoutedWrites: []RoutedWrite{committed}, RoutedRows: []RoutedRow{row, row}}, "has run 2 times"},
		{History{RoutedWrites: []RoutedWrite{committed}, RoutedRows: []RoutedRow{{Number: 1, SessionSetting: 2}}}, "setting of session 2"},
		{History{RoutedWrites: []RoutedWrite{{Session: 1, Number: 1, Outcome: Aborted, Failure: &Failure{}}}, RoutedRows: []RoutedRow{row}}, "although"},
		{History{RoutedWrites: []RoutedWrite{{Session: 1, Number: 1, Outcome: Committed, ReadCount: new(0)}}, RoutedRows: []RoutedRow{row}}, "as 0 rows"},
		{History{RoutedWrites: []RoutedWrite{committed}}, "lacks"},
		{History{RoutedWrites: []RoutedWrite{committed}, Faults: failover}, ""},
		{History{RoutedWrites: []RoutedWrite{committed, {Session: 1, Number: 2, Outcome: Committed}}, Faults: failover,
			RoutedRows: []RoutedRow{{Number: 2, SessionSetting: 1}}}, "has continued"},
	} {
		violations := checkRoutedWrites(&test.history)
		if len(violations) != min(1, len(test.expected)) || len(violations) == 1 && !strings.Contains(violations[0].Message, test.expected) {
			t.Errorf("got %v, expected %q", violations, test.expected)
		}
	}
}
