package schema

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func TestPrivilegesOfExtensionMembers(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE ROLE alice LOGIN; CREATE EXTENSION pg_buffercache; GRANT SELECT ON pg_buffercache TO alice;
		CREATE TABLE added (id int PRIMARY KEY); INSERT INTO added VALUES (1); ALTER EXTENSION pg_buffercache ADD TABLE added`)
	p.run("CREATE EXTENSION pg_trgm; REVOKE ALL ON FUNCTION show_trgm FROM PUBLIC")
	for range 2 {
		p.checkSameResult(`SELECT concat(has_table_privilege('alice', 'pg_buffercache', 'SELECT'),
			has_function_privilege('alice', 'show_trgm(text)', 'EXECUTE'), show_trgm('a'), (TABLE added))`)
		p.seed(p.reader)
	}
	p.run("DROP EXTENSION pg_buffercache, pg_trgm")
	p.checkMatch()
}

// The extension's script fills its table on both servers. The primary's rows must win.
func TestExtensionTable(t *testing.T) {
	t.Parallel()
	p := startPair(t, "")
	if p.getPrimaryVersion() < 18 {
		t.Skip("extension_control_path requires PostgreSQL 18")
	}
	directory, err := os.MkdirTemp("", "extension")
	p.must(err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	p.must(os.Chmod(directory, 0o755))
	p.must(os.Mkdir(filepath.Join(directory, "extension"), 0o755))
	for name, content := range map[string]string{
		"units.control": "default_version = '1'",
		"units--1.sql": `CREATE SCHEMA units; CREATE TYPE units.scale AS (n int); CREATE TABLE units.unit (id int PRIMARY KEY, old int, r float8);
			INSERT INTO units.unit VALUES (1, 1, random()); CREATE VIEW units.v AS SELECT id FROM units.unit`,
		"units--1--2.sql": "ALTER TABLE units.unit ADD name text DEFAULT 'x'; ALTER TABLE units.unit DROP old; DROP VIEW units.v",
	} {
		p.must(os.WriteFile(filepath.Join(directory, "extension", name), []byte(content), 0o644))
	}
	setPath := fmt.Sprintf("SET extension_control_path = '%s:$system'", directory)
	p.exec(setPath)
	pgtest.Exec(t, p.store, setPath)

	p.run("CREATE EXTENSION units")
	if copied := p.copyTables(); !slices.Equal(copied, []string{"unit"}) {
		t.Errorf("copied %q, expected the extension's table", copied)
	}
	p.run("INSERT INTO units.unit VALUES (2)")
	p.checkSameResult("SELECT u::text FROM units.unit u")
	p.run("ALTER EXTENSION units UPDATE TO '2'; INSERT INTO units.unit VALUES (3)")
	p.copyTables()
	p.checkSameResult("SELECT u::text FROM units.unit u")
	p.run("DROP EXTENSION units")
	p.checkMatch()
}
