// Package job loads, generates and runs bulk jobs: pairs of SQL scripts, of which one prepares tables and the other writes them.
package job

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"slipstream/internal/postgres"
)

// The suffixes of a job's two files.
const (
	SetUpSuffix  = ".setup.sql"
	ScriptSuffix = ".job.sql"
)

// The prefixes of the comment lines that configure a job.
const (
	pgbenchDirective   = "pgbench:"
	probeDirective     = "probe:"
	dashboardDirective = "dashboard:"
	undoDirective      = "undo:"
)

// Job is a pair of scripts.
type Job struct {
	Name string `json:"name"`
	// SetUp runs in psql before the replicas attach.
	SetUp string `json:"-"`
	// Script runs in psql or, if it has a line "-- pgbench: OPTIONS", in pgbench.
	Script string `json:"-"`
}

// Load reads the job in the file path, or those in the directory path. The set-up of NAME.job.sql is NAME.setup.sql, if that exists.
// A non-empty setUpPath replaces it.
func Load(path, setUpPath string) ([]Job, error) {
	paths := []string{path}
	if entries, err := os.ReadDir(path); err == nil {
		paths = nil
		for _, entry := range entries {
			if strings.HasSuffix(entry.Name(), ScriptSuffix) {
				paths = append(paths, filepath.Join(path, entry.Name()))
			}
		}
		if len(paths) == 0 {
			return nil, fmt.Errorf("the directory %s has no file NAME%s", path, ScriptSuffix)
		}
	}
	var jobs []Job
	for _, path := range paths {
		job, err := loadFile(path, setUpPath)
		if err != nil {
			return nil, err
		}
		jobs = append(jobs, job)
	}
	return jobs, nil
}

func loadFile(path, setUpPath string) (job Job, err error) {
	stem := strings.TrimSuffix(strings.TrimSuffix(path, ScriptSuffix), ".sql")
	job.Name = filepath.Base(stem)
	if job.Script, err = readScript(path); err != nil {
		return job, err
	}
	if strings.TrimSpace(job.Script) == "" {
		return job, fmt.Errorf("the job %s is empty", path)
	}
	if setUpPath != "" {
		job.SetUp, err = readScript(setUpPath)
	} else if job.SetUp, err = readScript(stem + SetUpSuffix); os.IsNotExist(err) {
		err = nil
	}
	return job, err
}

func readScript(path string) (string, error) {
	content, err := os.ReadFile(path)
	return strings.TrimPrefix(string(content), "\uFEFF"), err
}

// Save writes the files that Load reads.
func (j Job) Save(directory string) error {
	if err := os.WriteFile(filepath.Join(directory, j.Name+SetUpSuffix), []byte(j.SetUp), 0o644); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, j.Name+ScriptSuffix), []byte(j.Script), 0o644)
}

// GetProbe returns the query of the script's line "-- probe: QUERY", which reads a table that the job may make unavailable.
func (j Job) GetProbe() string {
	query, _ := j.findDirective(probeDirective)
	return query
}

// GetDashboard returns the query of the line "-- dashboard: QUERY", which is true in every committed state.
func (j Job) GetDashboard() string {
	query, _ := j.findDirective(dashboardDirective)
	return query
}

// GetUndo returns the statement of the line "-- undo: SQL", after which the set-up and the script can run again.
func (j Job) GetUndo() string {
	sql, _ := j.findDirective(undoDirective)
	return sql
}

func (j Job) findDirective(prefix string) (value string, exists bool) {
	for line := range strings.Lines(j.Script) {
		if comment, isComment := strings.CutPrefix(strings.TrimSpace(line), "--"); isComment {
			if value, exists = strings.CutPrefix(strings.TrimSpace(comment), prefix); exists {
				return strings.TrimSpace(value), true
			}
		}
	}
	return "", false
}

// Runner runs scripts on one database.
type Runner struct {
	Installation    postgres.Installation
	DSN             string
	ApplicationName string
}

// RunSetUp runs the job's set-up, and stops at its first error.
func (r Runner) RunSetUp(ctx context.Context, job Job) error {
	_, err := r.runPsql(ctx, job.Name+SetUpSuffix, job.SetUp)
	return err
}

// timingPattern matches the output of psql's \timing.
var timingPattern = regexp.MustCompile(`(?m)^Time: ([0-9.]+) ms`)

// RunScript runs the job's script, and stops at its first error. It returns the durations of the statements that ran under psql's \timing.
func (r Runner) RunScript(ctx context.Context, job Job) (durations []time.Duration, _ error) {
	if options, exists := job.findDirective(pgbenchDirective); exists {
		_, err := r.runProgram(ctx, job.Name+ScriptSuffix, job.Script, "pgbench", append(strings.Fields(options), "--no-vacuum")...)
		return nil, err
	}
	output, err := r.runPsql(ctx, job.Name+ScriptSuffix, job.Script)
	for _, match := range timingPattern.FindAllSubmatch(output, -1) {
		if duration, err := time.ParseDuration(string(match[1]) + "ms"); err == nil {
			durations = append(durations, duration)
		}
	}
	return durations, err
}

func (r Runner) runPsql(ctx context.Context, name, script string) (output []byte, _ error) {
	return r.runProgram(ctx, name, script, "psql", "--no-psqlrc", "--quiet", "--set=ON_ERROR_STOP=1", "--output="+os.DevNull)
}

func (r Runner) runProgram(ctx context.Context, name, script, program string, arguments ...string) (output []byte, _ error) {
	dsn, err := url.Parse(r.DSN)
	if err != nil || dsn.Scheme == "" {
		return nil, fmt.Errorf("%s: the primary's DSN must be a URL", name)
	}
	environment := append(os.Environ(), "PGAPPNAME="+r.ApplicationName, "LC_ALL=C.UTF-8")
	// Other users can read a process's arguments, but not its environment.
	if password, isSet := dsn.User.Password(); isSet {
		dsn.User, environment = url.User(dsn.User.Username()), append(environment, "PGPASSWORD="+password)
	}
	command := exec.CommandContext(ctx, r.Installation.GetProgramPath(program), append(arguments, "--file=-", dsn.String())...)
	command.Stdin, command.Env = strings.NewReader(script), environment
	if output, err = command.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%s: %s: %w: %s", name, program, err, output[max(0, len(output)-2000):])
	}
	return output, nil
}
