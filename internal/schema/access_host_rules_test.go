package schema

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/capture"
)

func TestStoreTakesHostRulesOnlyAfterAReloadOrWithoutAny(t *testing.T) {
	t.Parallel()
	p := startPair(t, "")
	path := filepath.Join(p.primaryServer.DataDirectory(), "pg_hba.conf")
	original, err := os.ReadFile(path)
	p.must(err)
	getRules := func() string {
		return pgtest.QueryValue[string](t, p.store, "SELECT definition ->> 'hostRules' FROM slipstream.object WHERE class = 'database'")
	}
	appendLine := func(line string) { p.must(os.WriteFile(path, append(bytes.Clone(original), line+"\n"...), 0o600)) }
	loadedRules := getRules()
	checkUnchanged := func(step string) {
		t.Helper()
		if p.run("ALTER ROLE postgres PASSWORD 'changed'"); getRules() != loadedRules {
			t.Fatalf("after %s the store has %s, expected %s", step, getRules(), loadedRules)
		}
	}
	appendLine("host all unloaded all md5")
	checkUnchanged("an edit")
	appendLine("host all all all invalid")
	p.reloadConfiguration()
	checkUnchanged("a reload of an invalid file")
	appendLine("host all unloaded all md5")
	checkUnchanged("a correction without a reload")
	p.reloadConfiguration()
	if p.run("SELECT"); !strings.Contains(getRules(), `"unloaded"`) {
		t.Fatalf("after a reload the store has %s, expected the new rule", getRules())
	}

	appendLine("host all all all invalid")
	p.run("SELECT")
	if p.seed(p.primary); !strings.Contains(getRules(), `"failure"`) {
		t.Fatalf("a store that was seeded beside an invalid file has %s, expected a failure", getRules())
	}
	appendLine("host all corrected_rule all md5")
	if p.run("SELECT"); !strings.Contains(getRules(), `"corrected_rule"`) {
		t.Errorf("after a correction that store has %s, expected the new rule", getRules())
	}
}

// A commit is in the WAL before it is visible, so a relay can read the secrets with a snapshot that precedes their capture.
func TestStoreTakesHostRulesOfACaptureThatIsNotVisibleYet(t *testing.T) {
	t.Parallel()
	p := startPair(t, "")
	p.run("SELECT")
	path := filepath.Join(p.primaryServer.DataDirectory(), "pg_hba.conf")
	original, err := os.ReadFile(path)
	p.must(err)
	p.must(os.WriteFile(path, append(original, "host all added_rule all reject\n"...), 0o600))
	p.reloadConfiguration()

	writer := p.primary
	p.primary = p.primaryServer.Open(t)
	p.exec("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
	p.must(capture.RecordAccess(t.Context(), writer, true))
	p.must(p.replayLog())
	rules := pgtest.QueryValue[string](t, p.store, "SELECT definition ->> 'hostRules' FROM slipstream.object WHERE class = 'database'")
	if !strings.Contains(rules, `"added_rule"`) {
		t.Errorf("after a reload the store has %s, expected the new rule", rules)
	}
}

func (p *pair) reloadConfiguration() {
	p.t.Helper()
	loadTime := pgtest.QueryValue[string](p.t, p.primary, "SELECT pg_conf_load_time()::text")
	p.exec("SELECT pg_reload_conf()")
	pgtest.WaitUntil(p.t, "the primary has reloaded", func() bool {
		return pgtest.QueryValue[string](p.t, p.primary, "SELECT pg_conf_load_time()::text") != loadTime
	})
}

func TestHostRulesStayOutOfTheWAL(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, "")
	p.exec("SELECT slipstream.capture_access(true)")
	payloads := strings.Join(p.queryLines(p.primary, `SELECT encode(data, 'escape')
		FROM pg_logical_slot_peek_binary_changes('test', NULL, NULL, 'proto_version', '1', 'publication_names', 'slipstream')`), "")
	if !strings.Contains(payloads, `"class": "database"`) || strings.Contains(payloads, `"lineNumber"`) {
		t.Errorf("a logical slot has received %.300q, expected the database without its rules", payloads)
	}
}
