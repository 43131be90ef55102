package schema

import (
	"slices"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/migration"
	"slipstream/internal/schema/tablestate"
)

func TestMembershipsOfBuiltinRoles(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE ROLE restricted; GRANT restricted TO pg_read_all_stats;
		CREATE ROLE monitor LOGIN IN ROLE pg_monitor; CREATE ROLE loader LOGIN; CREATE ROLE importer LOGIN IN ROLE pg_read_server_files;
		CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2); GRANT SELECT ON t TO PUBLIC; ALTER TABLE t ENABLE ROW LEVEL SECURITY;
		CREATE POLICY all_rows ON t USING (true); CREATE POLICY first_row ON t AS RESTRICTIVE TO restricted, pg_write_all_data USING (id = 1)`)
	p.run("GRANT pg_write_all_data TO loader; GRANT restricted TO pg_read_server_files")
	p.run("REVOKE pg_read_all_settings FROM pg_monitor")
	for _, role := range []string{"monitor", "loader", "importer"} {
		p.checkRoleResult(role, "SELECT id::text FROM t", "1")
	}
	checkError(t, p.openStore("loader"), "INSERT INTO t VALUES (3)", "permission denied")
	checkError(t, p.openStore("monitor"), "SHOW data_directory", "42501")
	pgtest.Exec(t, p.reader, "SHOW data_directory")
}

func TestRevocationsOnUncapturedObjects(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE ROLE analyst LOGIN; CREATE EXTENSION fuzzystrmatch SCHEMA pg_catalog; CREATE TYPE span AS RANGE (SUBTYPE = int)")
	p.pollSQL = "SELECT" // Each change must arrive with its own commit.
	analyst := p.openStore("analyst")
	for privilege, query := range map[string]string{"USAGE ON LANGUAGE plpgsql": "DO 'BEGIN END'",
		"EXECUTE ON FUNCTION soundex": "SELECT soundex('a')", "EXECUTE ON FUNCTION span(int, int)": "SELECT span(1, 2)"} {
		p.run("REVOKE " + privilege + " FROM PUBLIC")
		checkError(t, analyst, query, "permission denied")
		pgtest.Exec(t, p.reader, query)
		p.run("GRANT " + privilege + " TO analyst")
		pgtest.Exec(t, analyst, query)
	}
	p.run("ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC; CREATE TYPE extent AS RANGE (SUBTYPE = int)")
	checkError(t, analyst, "SELECT extent(1, 2)", "permission denied")
}

func TestProxiesAffectOnlyTheirTables(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE ROLE administrator IN ROLE postgres; CREATE ROLE app; CREATE TABLE t (id int PRIMARY KEY); ALTER TABLE t OWNER TO app")
	p.run("CREATE TABLE secured (id int PRIMARY KEY); ALTER TABLE secured ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON t TO postgres USING (true)")
	if p.barrierScope.IsGlobal {
		t.Error("row-level security on two tables has ended all readers")
	}
	p.run("REVOKE ALL ON t FROM app")
	pgtest.Exec(t, p.reader, "TABLE t")
	pgtest.Exec(t, p.store, "UPDATE pg_class SET relacl = '{}' WHERE oid = 'public.t'::regclass; DELETE FROM slipstream.migration WHERE name = '045_empty_acls'")
	p.must(migration.MigrateStore(t.Context(), p.store))
	pgtest.Exec(t, p.reader, "TABLE t")
	p.run("GRANT SELECT ON t TO app")
}

func TestInvalidBytesCostOnlyTheirObject(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE ROLE visitor LOGIN; CREATE TABLE t (id int PRIMARY KEY, note text); CREATE TABLE renamed (id int PRIMARY KEY, note text)")
	author, err := p.connect(p.primaryServer.TCPDSN()+"&app.label=%C3%A9%5C351caf%E9", "postgres")
	p.must(err)
	for _, statement := range []string{
		"ALTER ROLE visitor SET app.label FROM CURRENT", "ALTER DATABASE postgres SET app.other = %L", "CREATE ROLE %I LOGIN",
		"CREATE FUNCTION configured() RETURNS int SET app.label FROM CURRENT RETURN 1", "CREATE VIEW literal AS SELECT %L::text AS label",
		"COMMENT ON TABLE t IS %L", "ALTER TABLE t ALTER note SET DEFAULT %L", "CREATE INDEX ON t (id) WHERE note = %L", "CREATE TYPE e AS ENUM (%L)",
		"CREATE TABLE %I (id int PRIMARY KEY)", "CREATE SCHEMA %I CREATE TABLE nested (id int PRIMARY KEY)", "ALTER TABLE renamed RENAME note TO %I",
	} {
		pgtest.Exec(t, author, "DO $$ BEGIN EXECUTE format($s$"+statement+"$s$, current_setting('app.label') || '___'); END $$")
		if err := p.replay(); err != nil {
			t.Fatalf("%s: %v", statement, err)
		}
	}
	p.checkOnEverySeed(func() {
		p.checkRefused("SELECT configured()", string(errInvalidBytes))
		p.checkRefused("TABLE literal", string(errInvalidBytes))
		p.checkRoleResult("visitor", `SELECT (md5(current_setting('app.label')) = md5('\303\251\\351caf\351'::bytea))::text`, "true")
		for _, table := range p.loadTables() {
			if (table.State == tablestate.Ready) != (table.Name == "t") {
				t.Errorf("table %q is %s, expected only t to be ready", table.Name, table.State)
			}
		}
	})
}

func TestDroppedDomainConstraintAffectsOnlyItsUsers(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE DOMAIN d AS int CONSTRAINT positive CHECK (VALUE > 0); CREATE VIEW v AS SELECT 1::d::int AS n")
	p.run("ALTER DOMAIN d DROP CONSTRAINT positive")
	if scope := p.barrierScope; scope.IsGlobal || !slices.Contains(scope.Names, "d") || !slices.Contains(scope.Names, "v") {
		t.Errorf("the barrier has the scope %v, expected the names d and v", scope)
	}
}

func TestRowTypeInAViewAffectsOnlyThatView(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE t (id int PRIMARY KEY); CREATE VIEW v AS SELECT t FROM t")
	p.run("ALTER TABLE t ADD note text")
	if scope := p.barrierScope; scope.IsGlobal || !slices.Contains(scope.Names, "v") {
		t.Errorf("the barrier has the scope %v, expected the name v", scope)
	}
}
