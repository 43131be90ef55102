package schema

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func TestHostRulesTableHasNoDefaultPrivileges(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, "CREATE ROLE app; ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO app, PUBLIC")
	if pgtest.QueryValue[bool](t, p.primary, `SELECT has_table_privilege('app', 'information_schema.slipstream_host_rules',
		'SELECT, INSERT, UPDATE, DELETE, TRUNCATE, REFERENCES, TRIGGER')`) {
		t.Error("role app has a privilege on the table of host rules")
	}
}

func TestStoreKeepsHostRulesThatThePrimaryHasLost(t *testing.T) {
	t.Parallel()
	p := startPair(t, "")
	getRules := func() string {
		return pgtest.QueryValue[string](t, p.store, "SELECT definition ->> 'hostRules' FROM slipstream.object WHERE class = 'database'")
	}
	expected, path := getRules(), filepath.Join(p.primaryServer.DataDirectory(), "pg_hba.conf")
	original, err := os.ReadFile(path)
	p.must(err)
	for _, line := range []string{"host all all all invalid\n", "host all unloaded all md5\n"} {
		pgtest.WaitUntil(t, "the modification time, in whole seconds, follows the load", func() bool {
			p.must(os.WriteFile(path, []byte(string(original)+line), 0o600))
			return pgtest.QueryValue[bool](t, p.primary, "SELECT slipstream.is_edited_since_load(current_setting('hba_file'))")
		})
		p.exec("DELETE FROM information_schema.slipstream_host_rules") // As the recovery after a backend's crash does.
		for _, sql := range []string{"SELECT slipstream.capture_access(false)", "SELECT slipstream.capture_access(true)"} {
			if p.run(sql); getRules() != expected {
				t.Fatalf("with the unloaded line %q the store has %s, expected %s", line, getRules(), expected)
			}
		}
	}
	if p.seed(p.primary); !strings.Contains(getRules(), `"failure"`) {
		t.Fatalf("a seeded store has %s, expected a failure", getRules())
	}
	p.exec("SELECT pg_reload_conf()")
	pgtest.WaitUntil(t, "the store has the reloaded rules", func() bool {
		p.run("SELECT slipstream.capture_access(true)")
		return strings.Contains(getRules(), `"unloaded"`)
	})
}
