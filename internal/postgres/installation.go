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
	"slices"
	"strconv"
)

// BinDirectoryVariable names the environment variable that selects an installation.
const BinDirectoryVariable = "SLIPSTREAM_PG_BIN"

// The major versions that are tested, for a primary and for a store.
const (
	MinimumMajorVersion = 14
	MaximumMajorVersion = 18
)

// IsSupported reports whether majorVersion is a tested one.
func IsSupported(majorVersion int) bool {
	return majorVersion >= MinimumMajorVersion && majorVersion <= MaximumMajorVersion
}

// Installation is a directory with PostgreSQL's server programs.
type Installation struct {
	BinDirectory string
	MajorVersion int
}

var majorVersionPattern = regexp.MustCompile(`\(PostgreSQL\) (\d+)`)

// Find returns the newest installation of List.
func Find(binDirectory string) (Installation, error) {
	installations, err := List(binDirectory)
	if err != nil {
		return Installation{}, err
	}
	return installations[len(installations)-1], nil
}

// List returns the installation in binDirectory or, if that is empty, in $SLIPSTREAM_PG_BIN. Without either it returns
// one for each supported major version on PATH or in a Debian or Red Hat package directory, oldest first, and at least one.
// If there is none, it returns those that scripts/find-postgres has installed.
func List(binDirectory string) ([]Installation, error) {
	if binDirectory = cmp.Or(binDirectory, os.Getenv(BinDirectoryVariable)); binDirectory != "" {
		installation, err := inspectProgram(filepath.Join(binDirectory, "postgres"))
		return []Installation{installation}, err
	}
	programs := findPrograms("/usr/lib/postgresql/*/bin/postgres", "/usr/pgsql-*/bin/postgres")
	if program, err := exec.LookPath("postgres"); err == nil {
		programs = slices.Insert(programs, 0, program)
	}
	return listWithFallback(programs, getCacheDirectory())
}

// getCacheDirectory returns the directory into which scripts/find-postgres installs for this account.
func getCacheDirectory() string {
	if directory, err := os.UserCacheDir(); err == nil && os.Geteuid() != 0 {
		return filepath.Join(directory, "slipstream")
	}
	return "/var/cache/slipstream"
}

func findPrograms(patterns ...string) (programs []string) {
	for _, pattern := range patterns {
		matches, _ := filepath.Glob(pattern) // Fails only for a malformed pattern.
		programs = append(programs, matches...)
	}
	return programs
}

// listWithFallback returns the installations of programs or, if none is supported, those in cacheDirectory.
func listWithFallback(programs []string, cacheDirectory string) ([]Installation, error) {
	if installations, err := inspectPrograms(programs); err == nil {
		return installations, nil
	}
	return inspectPrograms(append(programs, findPrograms(filepath.Join(cacheDirectory, "postgresql-*/bin/postgres"))...))
}

func inspectPrograms(programs []string) ([]Installation, error) {
	var installations []Installation
	failures := []error{fmt.Errorf("no PostgreSQL %d to %d found on PATH, in /usr/lib/postgresql or in /usr/pgsql-*: "+
		"install the server package, or set --pg-bin", MinimumMajorVersion, MaximumMajorVersion)}
	for _, program := range programs {
		if installation, err := inspectProgram(program); err != nil {
			failures = append(failures, err)
		} else {
			installations = append(installations, installation)
		}
	}
	if len(installations) == 0 {
		return nil, errors.Join(failures...)
	}
	slices.SortStableFunc(installations, func(a, b Installation) int { return a.MajorVersion - b.MajorVersion })
	return slices.CompactFunc(installations, func(a, b Installation) bool { return a.MajorVersion == b.MajorVersion }), nil
}

// SelectForPrimary returns the element of a result of List that answers most like a primary: the oldest that is not older than it.
// If there is none it returns the newest.
func SelectForPrimary(installations []Installation, primaryMajorVersion int) Installation {
	for _, installation := range installations {
		if installation.MajorVersion >= primaryMajorVersion {
			return installation
		}
	}
	return installations[len(installations)-1]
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
	if err != nil || !IsSupported(majorVersion) {
		return Installation{}, fmt.Errorf("%s is PostgreSQL %s, but only %d to %d are supported",
			resolved, match[1], MinimumMajorVersion, MaximumMajorVersion)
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
