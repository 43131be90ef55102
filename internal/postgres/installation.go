// Package postgres finds a PostgreSQL installation and supervises servers as child processes.
package postgres

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
)

// BinDirectoryVariable names the environment variable that selects an installation.
const BinDirectoryVariable = "SLIPSTREAM_PG_BIN"

// MinimumMajorVersion is the oldest supported PostgreSQL.
const MinimumMajorVersion = 14

// Installation is a directory with PostgreSQL's server programs.
type Installation struct {
	BinDirectory string
	MajorVersion int
}

var majorVersionPattern = regexp.MustCompile(`\(PostgreSQL\) (\d+)`)

// Find returns the installation in binDirectory or, if that is empty, in $SLIPSTREAM_PG_BIN.
// Without either it returns the newest one on PATH or in a Debian or Red Hat package directory.
func Find(binDirectory string) (Installation, error) {
	if binDirectory = cmp.Or(binDirectory, os.Getenv(BinDirectoryVariable)); binDirectory != "" {
		return inspectProgram(filepath.Join(binDirectory, "postgres"))
	}
	var programs []string
	if program, err := exec.LookPath("postgres"); err == nil {
		programs = append(programs, program)
	}
	for _, pattern := range []string{"/usr/lib/postgresql/*/bin/postgres", "/usr/pgsql-*/bin/postgres"} {
		matches, _ := filepath.Glob(pattern) // Fails only for a malformed pattern.
		programs = append(programs, matches...)
	}
	var newest Installation
	failures := []error{fmt.Errorf("no PostgreSQL %d or later found on PATH, in /usr/lib/postgresql or in /usr/pgsql-*: install the server package, or set --pg-bin", MinimumMajorVersion)}
	for _, program := range programs {
		installation, err := inspectProgram(program)
		failures = append(failures, err)
		if installation.MajorVersion > newest.MajorVersion {
			newest = installation
		}
	}
	if newest.MajorVersion == 0 {
		return Installation{}, errors.Join(failures...)
	}
	return newest, nil
}

func inspectProgram(program string) (Installation, error) {
	resolved, err := filepath.EvalSymlinks(program)
	if err == nil {
		resolved, err = filepath.Abs(resolved)
	}
	if err != nil {
		return Installation{}, fmt.Errorf("no PostgreSQL server program at %s: %w", program, err)
	}
	output, err := exec.Command(resolved, "--version").Output()
	if err != nil {
		return Installation{}, fmt.Errorf("run %s --version: %w", resolved, err)
	}
	match := majorVersionPattern.FindSubmatch(output)
	if match == nil {
		return Installation{}, fmt.Errorf("%s --version printed %q, which is not a PostgreSQL version", resolved, output)
	}
	majorVersion, err := strconv.Atoi(string(match[1]))
	if err != nil || majorVersion < MinimumMajorVersion {
		return Installation{}, fmt.Errorf("%s is PostgreSQL %s, but %d or later is required", resolved, match[1], MinimumMajorVersion)
	}
	return Installation{BinDirectory: filepath.Dir(resolved), MajorVersion: majorVersion}, nil
}

// GetProgramPath returns the path of one of the installation's programs, such as "psql".
func (i Installation) GetProgramPath(name string) string { return filepath.Join(i.BinDirectory, name) }

// EnableWALCompression sets wal_compression to lz4 in settings, if the server was built with it.
// Page images are most of the WAL after a checkpoint and after a mass update. pglz is too slow for them.
func (i Installation) EnableWALCompression(settings map[string]string) {
	if i.acceptsSetting("wal_compression", "lz4") {
		settings["wal_compression"] = "lz4"
	}
}

// acceptsSetting reports whether the server accepts a value for a parameter.
func (i Installation) acceptsSetting(name, value string) bool {
	// -C prints the parameter and exits before it looks at the data directory.
	return exec.Command(i.GetProgramPath("postgres"), "-C", name, "-c", name+"="+value, "-c", "config_file=/dev/null", "-D", i.BinDirectory).Run() == nil
}
