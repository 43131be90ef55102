package postgres_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"slipstream/internal/postgres"
	"slipstream/internal/postgres/pgtest"
)

func TestServerKeepsDataAcrossStopAndKill(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, map[string]string{"application_name": `it's \ text`})
	pgtest.Exec(t, server.Open(t), "CREATE TABLE item AS SELECT 7 AS value")
	for _, stop := range []func(){server.Stop, server.Kill} {
		postmaster, children := server.FindProcesses()
		if postmaster != server.PID() || len(children) == 0 {
			t.Fatalf("FindProcesses() = %d, %v; expected postmaster %d and its children", postmaster, children, server.PID())
		}
		if err := syscall.Kill(children[0], syscall.SIGSTOP); err != nil {
			t.Fatal(err)
		}
		segmentID := pgtest.QueryValue[string](t, server.Open(t), `SELECT substring(split_part(pg_read_file('postmaster.pid'), E'\n', 7) FROM '\d+$')`)
		mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pgtest.QueryValue[int](t, server.Open(t), "SELECT pg_backend_pid()")))
		if err != nil && !errors.Is(err, fs.ErrPermission) { // Root may lack the capability to inspect another account's process.
			t.Fatal(err)
		}
		dynamicSegments := regexp.MustCompile(`/dev/shm/PostgreSQL\.\d+`).FindAllString(string(mappings), -1)
		if err == nil && len(dynamicSegments) == 0 {
			t.Fatal("the backend maps no dynamic shared memory")
		}
		stop()
		for _, path := range dynamicSegments {
			if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
				t.Fatalf("%s remains (error %v)", path, err)
			}
		}
		if postmaster, children := server.FindProcesses(); postmaster != 0 || len(children) != 0 {
			t.Fatalf("processes %d and %v are still running", postmaster, children)
		}
		pgtest.WaitUntil(t, "shared memory segment "+segmentID+" is removed", func() bool {
			segments, err := os.ReadFile("/proc/sysvipc/shm")
			return err == nil && !regexp.MustCompile(`(?m)^ *\S+ +`+segmentID+` `).Match(segments)
		})
		if err := server.Start(t.Context()); err != nil {
			t.Fatal(err)
		}
		if value := pgtest.QueryValue[string](t, server.Open(t), "SELECT value || current_setting('application_name') FROM item"); value != `7it's \ text` {
			t.Fatalf("value = %q", value)
		}
	}
	if err := server.Sync(t.Context()); err != nil {
		t.Fatal(err)
	}
}

func TestFindNamesMissingDirectory(t *testing.T) {
	t.Parallel()
	if _, err := postgres.Find("/nonexistent/bin"); err == nil || !strings.Contains(err.Error(), "/nonexistent/bin") {
		t.Fatalf("error = %v", err)
	}
}
