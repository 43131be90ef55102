package clustertest

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
)

// BuildExecutable returns the path of the slipstream program, built from the module under test.
// It has the race detector if the test does.
func BuildExecutable(t testing.TB) string {
	t.Helper()
	path, err := buildOnce()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// buildOnce builds into the module's bin directory, so that the test processes of all packages share one link step.
var buildOnce = sync.OnceValues(func() (string, error) {
	output, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	moduleDirectory := filepath.Dir(strings.TrimSpace(string(output)))
	if err := errors.Join(visitSources(filepath.Join(moduleDirectory, "cmd")), visitSources(filepath.Join(moduleDirectory, "internal"))); err != nil {
		return "", err
	}

	outputDirectory := filepath.Join(moduleDirectory, "bin", "test")
	arguments := []string{"build", "-buildvcs=false"}
	if isRaceEnabled {
		outputDirectory += "-race"
		arguments = append(arguments, "-race")
	}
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
	command := exec.Command("go", append(arguments, "-o", path, "./cmd/slipstream")...)
	command.Dir = moduleDirectory
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build cmd/slipstream: %w\n%s", err, output)
	}
	return path, nil
})

// visitSources makes every file under directory an input of go test's result cache, which does not see what a child process reads.
func visitSources(directory string) error {
	return filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		_, _ = os.Stat(path)
		return nil
	})
}
