package checker

import "testing"

func TestWrongDashboardAndFailedMigrationAreViolations(t *testing.T) {
	history := &History{
		Run:            Run{Replicas: []string{"replica-0"}},
		Migrations:     []Migration{{Start: 1, End: 2}},
		DashboardReads: []DashboardRead{{Node: "replica-0", Failure: &Failure{SQLState: "40001"}}},
	}
	if violations := checkMigrations(history); len(violations) != 0 || validateMigrations(history) == nil {
		t.Errorf("a history with only a refused dashboard has the violations %v, or is valid", violations)
	}
	history.Migrations[0].Failure, history.DashboardReads[0] = &Failure{SQLState: "40P01"}, DashboardRead{Node: "replica-0", IsWrong: true}
	if violations := checkMigrations(history); len(violations) != 2 || validateMigrations(history) != nil {
		t.Errorf("the violations are %v, expected the dashboard and the migration in a valid history", violations)
	}
}
