package checker

import (
	"fmt"
	"io"
	"slices"
)

// Migration is a generated migration in a schema of its own, which the model does not cover. Its dashboard query checks the replicas.
type Migration struct {
	Description string   `json:"description"`
	Start       Time     `json:"start"`
	End         Time     `json:"end"`
	Failure     *Failure `json:"failure,omitempty"`
}

// DashboardRead is one run of that query.
type DashboardRead struct {
	Node  string `json:"node"`
	Start Time   `json:"start"`
	End   Time   `json:"end"`
	// IsWrong is set for an answer that no committed state gives.
	IsWrong bool     `json:"wrong,omitempty"`
	Failure *Failure `json:"failure,omitempty"`
}

// validateMigrations rejects a history with migrations that a replica was never checked against.
func validateMigrations(history *History) error {
	for _, node := range history.Run.Replicas {
		if len(history.Migrations) > 0 && !slices.ContainsFunc(history.DashboardReads, func(read DashboardRead) bool { return read.Node == node && read.Failure == nil }) {
			return fmt.Errorf("%s answered no dashboard query", node)
		}
	}
	return nil
}

// checkMigrations requires that no dashboard is wrong (P1), and that a migration fails only during a fault of the primary (P5).
func checkMigrations(history *History) []Violation {
	var violations violationList
	for _, read := range history.DashboardReads {
		if read.IsWrong {
			violations.add(Prefix, read.Node, read.End, "the dashboard of a migration shows a state that the primary never had")
		}
	}
	primaryFaults := history.listFaultsAffecting(PrimaryNode)
	for _, migration := range history.Migrations {
		if migration.Failure != nil && !overlapsAny(primaryFaults, migration.Start, migration.End) {
			violations.add(PrimarySafety, PrimaryNode, migration.End, "the migration %q failed: %s", migration.Description, migration.Failure.Message)
		}
	}
	return violations
}

// MigrationSummary counts the migrations of a run, and their dashboard queries.
type MigrationSummary struct {
	MigrationCount int `json:"migrations"`
	CheckedReads   int `json:"checked_reads"`
	// FailedReadsWithoutFault counts, by SQLSTATE, those that overlapped no fault and no recovery.
	FailedReadsWithoutFault map[string]int `json:"failed_reads_without_fault"`
}

func summarizeMigrations(history *History, episodes map[string][]episode) *MigrationSummary {
	if len(history.Migrations) == 0 {
		return nil
	}
	summary := &MigrationSummary{MigrationCount: len(history.Migrations), FailedReadsWithoutFault: map[string]int{}}
	for _, read := range history.DashboardReads {
		if read.Failure == nil {
			summary.CheckedReads++
		} else if !overlapsEpisode(episodes, []string{read.Node}, read.Start, read.End, acceptEveryEpisode) {
			summary.FailedReadsWithoutFault[read.Failure.SQLState]++
		}
	}
	return summary
}

func (s *MigrationSummary) print(output io.Writer) {
	fmt.Fprintf(output, "migrations: %d; dashboards checked: %d; failed without a fault, by SQLSTATE: %v\n", s.MigrationCount, s.CheckedReads, s.FailedReadsWithoutFault)
}
