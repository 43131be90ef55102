package storefiles

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"slipstream/internal/postgres"
	"slipstream/internal/store"
	"slipstream/internal/storefiles/backup"
	"slipstream/internal/testsupport"
)

func TestChooseKind(t *testing.T) {
	const gibibyte = 1 << 30
	for _, testCase := range []struct {
		storeCount, databaseBytes, tmpfsBytes, freeMemoryBytes int64
		expected                                               Kind
		reason                                                 string
	}{
		{12, gibibyte, 64 * gibibyte, 120 * gibibyte, Memory, "12 stores of about 3.0 GiB"},
		{2, gibibyte, 64 * gibibyte, 120 * gibibyte, Disk, "fewer than 3"},
		{3, 6 * gibibyte, 64 * gibibyte, 120 * gibibyte, Disk, "--store-memory-limit"},
		{3, 0, 64 << 20, 120 * gibibyte, Disk, "/dev/shm has 64 MiB free"},
		{12, gibibyte, 64 * gibibyte, 80 * gibibyte, Disk, "of memory are available"},
	} {
		machine := capacity{Config{LimitBytes: maxDefaultLimitBytes}.applyDefaults(), testCase.tmpfsBytes, testCase.tmpfsBytes, 128 * gibibyte, testCase.freeMemoryBytes}
		if kind, reason := machine.chooseKind(testCase.storeCount, testCase.databaseBytes); kind != testCase.expected || !strings.Contains(reason, testCase.reason) {
			t.Errorf("%+v: got %s (%s)", testCase, kind, reason)
		}
	}
}

func TestSumCounters(t *testing.T) {
	path := testsupport.WriteFile(t, "counters", "anon 5\nanon_thp 100\nactive_anon 100\nMemAvailable:   20 kB\n")
	if sum := sumCounters(path, "anon", "MemAvailable:", "shmem"); sum != 25 {
		t.Errorf("the sum is %d, expected 25", sum)
	}
}

func TestImageIsDueAfterWorkOrLargeCommit(t *testing.T) {
	for _, schedule := range []imageSchedule{{sessionTime: 2 * time.Minute}, {changeCount: 30_000_000}} {
		wasDue := schedule.isDue()
		if schedule.reset(); !wasDue || schedule.isDue() {
			t.Errorf("an image was due: %t, and is due after it: %t", wasDue, schedule.isDue())
		}
	}
}

func createTestDirectory(t *testing.T, parent, name string, age time.Duration) string {
	path := filepath.Join(parent, name)
	testsupport.RequireNoError(t, errors.Join(os.Mkdir(path, 0o700), os.WriteFile(filepath.Join(path, markerName), nil, 0o600), os.Chtimes(path, time.Time{}, time.Now().Add(-age))))
	return path
}

func holdLock(t *testing.T, path string) string {
	d, err := waitForLock(path)
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { _ = d.lock.Close() })
	return path
}

func requireExistence(t *testing.T, path string, expected bool) {
	t.Helper()
	if _, err := os.Stat(filepath.Join(path, markerName)); (err == nil) != expected {
		t.Errorf("%s exists: %t, expected %t", path, err == nil, expected)
	}
}

func TestOnlyAbandonedDirectoriesAreReclaimed(t *testing.T) {
	parent := t.TempDir()
	storeOwner, err := findOwner(t.TempDir())
	testsupport.RequireNoError(t, err)
	unrelated := createTestDirectory(t, parent, "unrelated", time.Hour)
	testsupport.RequireNoError(t, os.Symlink(unrelated, filepath.Join(parent, storeOwner.prefix+"link")))
	isKept := map[string]bool{
		unrelated: true,
		createTestDirectory(t, parent, directoryPrefix+"abandoned", time.Hour):           false,
		createTestDirectory(t, parent, directoryPrefix+"restarting", time.Second):        true,
		holdLock(t, createTestDirectory(t, parent, directoryPrefix+"paused", time.Hour)): true,
		createTestDirectory(t, parent, storeOwner.prefix+"interrupted", 0):               false,
	}
	storeOwner.reclaimDirectories(parent, "")
	for path, expected := range isKept {
		requireExistence(t, path, expected)
	}
}

func TestForeignDirectoriesAreNotTakenOver(t *testing.T) {
	parent := t.TempDir()
	storeOwner, err := findOwner(t.TempDir())
	testsupport.RequireNoError(t, err)
	readable := createTestDirectory(t, parent, storeOwner.prefix+"readable", 0)
	testsupport.RequireNoError(t, os.Chmod(readable, 0o755))
	for path, expected := range map[string]string{readable: "not private", createTestDirectory(t, parent, directoryPrefix+"other", 0): "another data directory"} {
		if _, err := storeOwner.openDirectory(path); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("opening %s returned %v, expected %q", path, err, expected)
		}
	}
}

func TestReclaimAfterExit(t *testing.T) {
	for _, isTakenOver := range []bool{false, true} {
		path := createTestDirectory(t, t.TempDir(), directoryPrefix+"test", 0)
		input, replica := io.Pipe()
		result := make(chan error)
		go func() { result <- ReclaimAfterExit(t.Context(), input, path, time.Millisecond) }()
		time.Sleep(2 * lockPollPeriod)
		if requireExistence(t, path, true); isTakenOver {
			holdLock(t, path)
		}
		testsupport.RequireNoError(t, errors.Join(replica.Close(), <-result))
		requireExistence(t, path, isTakenOver)
	}
}

func TestOnlyCopyIsNeverReclaimed(t *testing.T) {
	parent := t.TempDir()
	path := createTestDirectory(t, parent, directoryPrefix+"test", time.Hour)
	otherOwner, err := findOwner(t.TempDir())
	testsupport.RequireNoError(t, errors.Join(err, (&memoryDirectory{path: path}).keepUntilRestart()))
	testsupport.RequireNoError(t, ReclaimAfterExit(t.Context(), strings.NewReader(""), path, 0))
	otherOwner.reclaimDirectories(parent, "")
	requireExistence(t, path, true)
}

func TestVerifyPagesFindsTornPage(t *testing.T) {
	installation, err := postgres.Find("")
	testsupport.RequireNoError(t, err)
	server, err := postgres.Open(postgres.Config{Installation: installation, Directory: t.TempDir(), InitdbArguments: []string{"--data-checksums"}})
	testsupport.RequireNoError(t, err)
	defer server.Close()
	testsupport.RequireNoError(t, errors.Join(server.Initialize(t.Context()), verifyPages(t.Context(), server.DataDirectory())))

	path := filepath.Join(server.DataDirectory(), "base/1/1255") // pg_proc
	content, err := os.ReadFile(path)
	testsupport.RequireNoError(t, err)
	copy(content[pageBufferBytes+backup.PageBytes/2:], content[backup.PageBytes/2:backup.PageBytes])
	testsupport.RequireNoError(t, os.WriteFile(path, content, 0o600))
	if err := verifyPages(t.Context(), server.DataDirectory()); !errors.Is(err, store.ErrDamaged) {
		t.Fatalf("verifyPages returned %v, expected store.ErrDamaged", err)
	}
}
