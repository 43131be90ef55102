package setup

import (
	"fmt"
	"strings"
)

// Severity says whether a Problem prevents a relay from starting.
type Severity string

// The severities of a Problem.
const (
	// SeverityError blocks the start of a relay.
	SeverityError Severity = "error"
	// SeverityWarning limits what replicas can serve, or needs an operator's attention.
	SeverityWarning Severity = "warning"
)

// Problem is one finding of Preflight.
type Problem struct {
	Severity Severity `json:"severity"`
	Message  string   `json:"message"`
	Fix      string   `json:"fix"`
}

// Report is the result of Preflight.
type Report struct {
	ServerVersion string    `json:"server_version"`
	Database      string    `json:"database"`
	Problems      []Problem `json:"problems"`
	// Source is left to the caller of Preflight.
	Source *SourceChoice `json:"source,omitempty"`
	// AlteredTables are the tables and materialized views that relays will alter on the primary.
	AlteredTables []TableChange `json:"altered_tables"`
	// RefusedTables cannot be read on a replica. Problems has their fixes.
	RefusedTables []RefusedTable `json:"refused_tables"`
	// ComputedTables have stored generated columns. Only a replica can tell whether it computes the primary's values.
	ComputedTables []string `json:"computed_tables,omitempty"`

	refusedNames map[string]bool
}

// SourceChoice is the source that a new relay would use.
type SourceChoice struct {
	Name   string `json:"name"`
	Reason string `json:"reason"`
	// Capacity describes the highest load that the source is known to carry.
	Capacity string `json:"capacity"`
}

// TableChange is a clause of ALTER TABLE that Slipstream will run.
type TableChange struct {
	Name   string `json:"name"`
	Clause string `json:"clause"`
	Reason string `json:"reason"`
}

// RefusedTable says why a replica will refuse reads of a table.
type RefusedTable struct {
	Name   string `json:"name"`
	Reason string `json:"reason"`
}

// Err returns an error that lists the blocking problems with their fixes, or nil if there is none.
func (r Report) Err() error {
	var lines []string
	for _, problem := range r.Problems {
		if problem.Severity == SeverityError {
			lines = append(lines, problem.Message+". Fix: "+problem.Fix)
		}
	}
	if len(lines) == 0 {
		return nil
	}
	return fmt.Errorf("the primary is not ready: %s", strings.Join(lines, "\n"))
}

// AddRefusedTable keeps the first reason of each table. It also adds a warning, unless fix is empty.
func (r *Report) AddRefusedTable(name, reason, fix string) {
	if r.isRefused(name) {
		return
	} else if r.refusedNames == nil {
		r.refusedNames = map[string]bool{}
	}
	r.refusedNames[name], r.RefusedTables = true, append(r.RefusedTables, RefusedTable{name, reason})
	if fix != "" {
		r.AddProblem(SeverityWarning, fix, "%s is not replicated, so reading it on a replica is an error: %s", name, reason)
	}
}

func (r *Report) isRefused(name string) bool { return r.refusedNames[name] }

// AddProblem adds a problem whose message is the result of fmt.Sprintf.
func (r *Report) AddProblem(severity Severity, fix, format string, arguments ...any) {
	r.Problems = append(r.Problems, Problem{Severity: severity, Message: fmt.Sprintf(format, arguments...), Fix: fix})
}
