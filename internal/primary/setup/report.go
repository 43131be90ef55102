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

func (r *Report) addProblem(severity Severity, fix, format string, arguments ...any) {
	r.Problems = append(r.Problems, Problem{Severity: severity, Message: fmt.Sprintf(format, arguments...), Fix: fix})
}
