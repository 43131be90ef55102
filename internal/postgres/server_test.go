package postgres_test

import (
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
		stop()
		if postmaster, children := server.FindProcesses(); postmaster != 0 || len(children) != 0 {
			t.Fatalf("processes %d and %v are still running", postmaster, children)
		}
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
