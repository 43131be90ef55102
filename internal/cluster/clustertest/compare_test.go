package clustertest

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

// failureRecorder collects the failures that a helper reports, without failing the test.
type failureRecorder struct {
	testing.TB
	failures string
}

func (r *failureRecorder) Fatal(arguments ...any) { r.failures += fmt.Sprint(arguments...) }

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.failures += fmt.Sprintf(format, arguments...)
}

func TestHelpersDetectDifferingRowAndDataRace(t *testing.T) {
	t.Parallel()
	c := Start(t, Options{Fixture: "CREATE TABLE item (id integer PRIMARY KEY, t text); INSERT INTO item VALUES (1, 'seeded')"})
	c.ExecPrimary(t, "INSERT INTO item VALUES (2, 'streamed')")
	c.CompareTables(t)

	store := c.ConnectStore(t, 0)
	if _, err := store.Exec(t.Context(), "UPDATE public.item SET t = 'damaged' WHERE id = 2"); err != nil {
		t.Fatal(err)
	}
	c.ExecPrimary(t, "INSERT INTO item VALUES (3, 'published after the damage')")
	recorder := &failureRecorder{TB: t}
	c.CompareTables(recorder)
	if !strings.Contains(recorder.failures, "(2,damaged): expected 0, found 1") {
		t.Errorf("CompareTables reported %q, expected the damaged row", recorder.failures)
	}
	c.CompareTables(t, "public.item")

	c.Relays[0].Kill()
	if err := os.WriteFile(c.Relays[0].LogPath(), []byte("=====\nWARNING: DATA RACE\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	recorder = &failureRecorder{TB: t}
	c.inspectLogs(recorder)
	if !strings.Contains(recorder.failures, "relay-0 reported") {
		t.Errorf("inspectLogs reported %q, expected the relay's data race", recorder.failures)
	}
	if err := os.Remove(c.Relays[0].LogPath()); err != nil {
		t.Fatal(err)
	}
}
