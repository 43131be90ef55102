package cli

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"slipstream/internal/replica"
	"slipstream/internal/testsupport"
)

func TestIndexOptionsFollowOnlyCompleteFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "replica.toml")
	writeFile := func(text string, modificationTime time.Time) {
		testsupport.RequireNoError(t, os.WriteFile(path, []byte(text), 0o600))
		testsupport.RequireNoError(t, os.Chtimes(path, modificationTime, modificationTime))
	}
	writeFile(`exclude-index = ["first"]`, time.Now())
	command, _, err := newRootCommand().Find([]string{"replica"})
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, command.ParseFlags([]string{"--config", path}))
	const statement = "CREATE INDEX ON item (amount)"
	testsupport.RequireNoError(t, loadSettings(command, []string{"SLIPSTREAM_REPLICA_INDEX=" + statement}))
	load, err := followIndexOptions(command, replica.IndexOptions{ReplicaIndexes: []string{statement}}, slog.New(slog.DiscardHandler))
	testsupport.RequireNoError(t, err)
	expectPatterns := func(expected ...string) {
		t.Helper()
		if options := load(); !slices.Equal(options.ExcludeIndexes, expected) || !slices.Equal(options.ReplicaIndexes, []string{statement}) {
			t.Fatalf("the options are %q, expected the patterns %q and the variable's statement", options, expected)
		}
	}

	startTime, past := time.Now().Add(minConfigurationAge/2), time.Now().Add(-time.Hour)
	writeFile("", startTime)
	if options := load(); len(options.ExcludeIndexes) == 0 && time.Since(startTime) < minConfigurationAge {
		t.Fatal("a file that has just been truncated took effect")
	}
	writeFile("exclude-index = ['second,third']\nreplica-index = ['ignored']", past)
	expectPatterns("second", "third")
	for _, invalid := range []string{"exclude-index = [", "exclude-indx = []", "exclude-index = ['.']", "exclude-index = [['nested']]"} {
		writeFile(invalid, past)
		expectPatterns("second", "third")
	}
	writeFile("", past)
	expectPatterns()
}
