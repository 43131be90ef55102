package clustertest

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"slipstream/internal/testsupport"
)

// BuildExecutable returns the path of the slipstream program, built from the module under test.
// It has the race detector if the test does. SLIPSTREAM_TEST_EXECUTABLE names another, for a machine without the module.
func BuildExecutable(t testing.TB) string {
	t.Helper()
	testsupport.SkipIfShort(t)
	if path := os.Getenv("SLIPSTREAM_TEST_EXECUTABLE"); path != "" {
		return path
	}
	if !isRaceEnabled {
		return BuildStaticExecutable(t)
	}
	path, err := buildRaceOnce()
	testsupport.RequireNoError(t, err)
	return path
}

// BuildStaticExecutable builds the program without cgo, as a release does, and so without the race detector.
func BuildStaticExecutable(t testing.TB) string {
	t.Helper()
	testsupport.SkipIfShort(t)
	path, err := buildStaticOnce()
	testsupport.RequireNoError(t, err)
	return path
}

var (
	buildRaceOnce   = sync.OnceValues(func() (string, error) { return buildProgram("test-race", "CGO_ENABLED=1", "-race") })
	buildStaticOnce = sync.OnceValues(func() (string, error) { return buildProgram("test", "CGO_ENABLED=0") })
)

// buildProgram builds into the module's bin directory, so that the test processes of all packages share one link step.
func buildProgram(directoryName, environmentVariable string, flags ...string) (string, error) {
	output, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	moduleDirectory := filepath.Dir(strings.TrimSpace(string(output)))
	if err := errors.Join(visitSources(filepath.Join(moduleDirectory, "cmd")), visitSources(filepath.Join(moduleDirectory, "internal"))); err != nil {
		return "", err
	}

	outputDirectory := filepath.Join(moduleDirectory, "bin", directoryName)
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return "", err
	}
	lock, err := os.Open(outputDirectory)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", fmt.Errorf("lock %s: %w", outputDirectory, err)
	}

	path := filepath.Join(outputDirectory, "slipstream")
	command := exec.Command("go", slices.Concat([]string{"build", "-buildvcs=false", "-o", path}, flags, []string{"./cmd/slipstream"})...)
	command.Dir, command.Env = moduleDirectory, append(os.Environ(), environmentVariable)
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build cmd/slipstream: %w\n%s", err, output)
	}
	return path, nil
}

// visitSources makes every file under directory an input of go test's result cache, which does not see what a child process reads.
func visitSources(directory string) error {
	return filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		_, _ = os.Stat(path)
		return nil
	})
}
