package differential

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

const (
	userSchemaPattern = "'^(pg_|information_schema$|slipstream$)'"
	userSchemasSQL    = "(SELECT oid FROM pg_namespace WHERE nspname !~ " + userSchemaPattern + ")"
	// Before PostgreSQL 18, the name of a NOT NULL constraint has OIDs. Those of domains are left out: see docs/catalogs.md.
	namedConstraintSQL = `constraint_schema !~ ` + userSchemaPattern + ` AND constraint_name !~ '^[0-9_]+_not_null$'
		AND constraint_name NOT IN (SELECT conname FROM pg_constraint WHERE contypid <> 0)`
)

// metadataQueries are what tools read about tables.
var metadataQueries = []string{
	// A view of a materialized view counts as updatable on a replica.
	"SELECT to_jsonb(c) - 'is_updatable' FROM information_schema.columns c WHERE table_schema !~ " + userSchemaPattern,
	"SELECT * FROM information_schema.sequences WHERE sequence_schema !~ " + userSchemaPattern,
	"SELECT * FROM information_schema.table_constraints WHERE " + namedConstraintSQL,
	"SELECT * FROM information_schema.key_column_usage WHERE " + namedConstraintSQL,
	"SELECT * FROM information_schema.referential_constraints WHERE " + namedConstraintSQL,
	"SELECT * FROM information_schema.constraint_column_usage WHERE " + namedConstraintSQL,
	"SELECT * FROM information_schema.constraint_table_usage WHERE " + namedConstraintSQL,
	"SELECT * FROM information_schema.check_constraints WHERE " + namedConstraintSQL,
	`SELECT conrelid::regclass, conname, pg_get_constraintdef(oid), pg_get_constraintdef(oid, true), conislocal OR contype IN ('p', 'u'),
		contype = 'f' AND conparentid <> 0 FROM pg_constraint WHERE conrelid <> 0 AND contype NOT IN ('x', 't')
		AND connamespace IN ` + userSchemasSQL,
	`SELECT c.oid::regclass, attname, attidentity, obj_description(c.oid, 'pg_class'), col_description(c.oid, attnum)
		FROM pg_class c JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
		WHERE relkind IN ('r', 'p', 'v', 'm') AND relnamespace IN ` + userSchemasSQL,
	"SELECT oid, oid::regtype, typtype, typarray, typelem, typbasetype FROM pg_type WHERE typnamespace IN " + userSchemasSQL,
}

// uniqueIndexesSQL needs every index to be built.
const uniqueIndexesSQL = `SELECT pg_get_indexdef(indexrelid), indisprimary FROM pg_index JOIN pg_class c ON c.oid = indrelid
	WHERE indisunique AND relnamespace IN ` + userSchemasSQL

func (e *episode) compareMetadata(role string, otherQueries ...string) {
	e.Helper()
	e.compareAnswers(role, slices.Concat(metadataQueries, otherQueries))
}

// compareAnswers accepts neither an error nor a refusal.
func (e *episode) compareAnswers(role string, queries []string) {
	e.Helper()
	standby := e.newStandbyReader(role)
	defer standby.close()
	for _, node := range e.cluster.Replicas {
		replica := e.newReader(node.DSN(), role)
		for _, query := range queries {
			expected, actual := standby.runQueryWithRetries(e.Context(), query), replica.runQueryWithRetries(e.Context(), query)
			if expected.err != nil || actual.err != nil || !slices.Equal(expected.lines, actual.lines) {
				e.Errorf("%s differs for %s: %.100s\nerrors: %v and %v\nonly on the standby: %s\nonly on the replica: %s", node.Name, role, query,
					expected.err, actual.err, findMissingLine(expected.lines, actual.lines), findMissingLine(actual.lines, expected.lines))
			}
		}
		replica.close()
	}
}

// execSince runs sql if the primary has at least the major version.
func (e *episode) execSince(version int, sql string) {
	e.Helper()
	if e.cluster.Installation.MajorVersion >= version {
		pgtest.Exec(e.T, e.writer, sql)
		e.script = append(e.script, sql)
	}
}

const applicationSchemaSQL = `
	GRANT ALL ON SCHEMA public, sales, archive TO role_1; SET ROLE role_1;
	CREATE FUNCTION next_code() RETURNS text LANGUAGE sql IMMUTABLE RETURN 'code';
	CREATE TYPE state AS ENUM ('open', 'closed');
	CREATE TABLE customer (removed int, id int GENERATED ALWAYS AS IDENTITY (START 5) PRIMARY KEY, email text NOT NULL UNIQUE,
		region text DEFAULT 'north', code text DEFAULT next_code(), notes text, login text, UNIQUE (code, region),
		CONSTRAINT has_at CHECK (email LIKE '%@%' OR code = next_code()));
	ALTER TABLE customer DROP removed, ALTER notes SET STORAGE EXTERNAL;
	CREATE UNIQUE INDEX customer_login ON customer (login); CREATE UNIQUE INDEX customer_lower ON customer (lower(email)) WHERE region <> '';
	CREATE TABLE invoice (id bigserial PRIMARY KEY, customer_id int NOT NULL REFERENCES customer ON DELETE CASCADE, region text, code text,
		state state DEFAULT 'open' CHECK (state <> 'closed' OR id > 0),
		FOREIGN KEY (region, code) REFERENCES customer (region, code) MATCH FULL DEFERRABLE INITIALLY DEFERRED) PARTITION BY RANGE (id);
	CREATE TABLE invoice_0 PARTITION OF invoice FOR VALUES FROM (0) TO (10);
	CREATE TABLE sales."Line" (id uuid PRIMARY KEY, number bigint GENERATED ALWAYS AS IDENTITY, invoice_id bigint REFERENCES invoice,
		"Login" text REFERENCES customer (login) ON UPDATE SET NULL, position int, UNIQUE (invoice_id, position) DEFERRABLE);
	CREATE TABLE log (id int GENERATED BY DEFAULT AS IDENTITY, email text REFERENCES customer (email));
	CREATE VIEW northern AS SELECT email, region FROM customer WHERE region = 'north';
	COMMENT ON TABLE customer IS 'A customer'; COMMENT ON COLUMN customer.email IS 'It''s unique';
	INSERT INTO customer (email, code, login, notes) VALUES ('a@x', 'a', 'a', repeat('a', 9000)), ('b@x', 'b', 'b', repeat('b', 9000));
	INSERT INTO sales."Line" (id, position) SELECT gen_random_uuid(), n FROM generate_series(1, 5) n;
	RESET ROLE`

func TestMetadataEqualsTheStandbys(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		e := startEpisode(t, source, 0)
		compare := func() {
			t.Helper()
			e.waitForServers()
			e.compareMetadata("role_1", uniqueIndexesSQL, "TABLE customer", `TABLE sales."Line"`)
			if t.Failed() {
				t.FailNow()
			}
		}
		e.execSince(14, applicationSchemaSQL)
		e.addRelay()
		e.addReplica()
		compare()
		e.execSince(14, "SET ROLE role_1")
		for _, step := range []struct {
			version int
			sql     string
		}{
			// Apply merges these into updates that assign an identity column, or that violate a unique index in passing.
			{14, `UPDATE customer SET id = DEFAULT WHERE login = 'a'; UPDATE sales."Line" SET position = position + 1;
				UPDATE sales."Line" SET number = DEFAULT WHERE position < 4;
				UPDATE customer SET email = 'c@x' WHERE login = 'a'; UPDATE customer SET email = 'a@x' WHERE login = 'b';
				UPDATE customer SET email = 'b@x' WHERE login = 'a'`},
			{14, "CREATE TABLE invoice_1 PARTITION OF invoice FOR VALUES FROM (10) TO (20)"},
			{14, "ALTER TABLE customer ALTER id TYPE bigint, ALTER login TYPE varchar(40); ALTER TABLE customer RENAME code TO label"},
			{14, "ALTER FUNCTION next_code RENAME TO next_label; ALTER TYPE state RENAME VALUE 'closed' TO 'paid'; ALTER TABLE invoice RENAME TO bill"},
			{14, `ALTER TABLE bill ADD CONSTRAINT known CHECK (region <> '') NOT VALID, ADD email text REFERENCES customer (email);
				ALTER INDEX customer_email_key RENAME TO one_email; ALTER TABLE customer RENAME CONSTRAINT has_at TO "Is valid"`},
			{14, "ALTER TABLE bill VALIDATE CONSTRAINT known; ALTER TABLE log SET SCHEMA archive; ALTER VIEW northern ALTER region SET DEFAULT 'north'"},
			{14, `ALTER TABLE archive.log ALTER id SET GENERATED ALWAYS; ALTER TABLE sales."Line" ALTER number DROP IDENTITY, ALTER number SET DEFAULT 1;
				UPDATE sales."Line" SET number = 7`},
			{14, `ALTER TABLE sales."Line" ALTER number DROP DEFAULT, ALTER number ADD GENERATED ALWAYS AS IDENTITY; UPDATE sales."Line" SET position = 0`},
			{14, "ALTER TABLE bill DETACH PARTITION invoice_1"},
			{14, "ALTER TABLE bill ATTACH PARTITION invoice_1 FOR VALUES FROM (10) TO (20)"},
			{14, "CREATE DOMAIN amount AS int NOT NULL; CREATE TABLE price (id int PRIMARY KEY, amount amount, CHECK (amount > 0) NO INHERIT)"},
			{15, `ALTER TABLE sales."Line" ADD region text, ADD label text,
				ADD FOREIGN KEY (label, region) REFERENCES customer (label, region) ON DELETE SET NULL (label)`},
			{17, `CREATE TABLE event (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY) PARTITION BY HASH (id);
				CREATE TABLE event_0 PARTITION OF event FOR VALUES WITH (MODULUS 1, REMAINDER 0); INSERT INTO event DEFAULT VALUES`},
			{17, "ALTER TABLE event DETACH PARTITION event_0"},
			{18, `CREATE TABLE booking (room int4range, during daterange, twice int GENERATED ALWAYS AS (upper(room) * 2) NOT NULL, guest int,
					PRIMARY KEY (room, during WITHOUT OVERLAPS), FOREIGN KEY (guest) REFERENCES price NOT ENFORCED);
				CREATE TABLE stay (id int PRIMARY KEY, room int4range, during daterange, FOREIGN KEY (room, PERIOD during) REFERENCES booking);
				ALTER TABLE stay ADD CONSTRAINT has_room NOT NULL room NOT VALID`},
			{14, "ALTER FUNCTION next_label RENAME TO get_label; ALTER TYPE state RENAME TO status"},
			{14, "-- A peer seeds"},
			{14, "DROP FUNCTION get_label CASCADE; ALTER TABLE customer DROP CONSTRAINT one_email CASCADE; DROP INDEX customer_login CASCADE"},
			{14, "DROP TABLE bill CASCADE; ALTER TABLE archive.log DROP id"},
		} {
			if strings.HasPrefix(step.sql, "--") {
				e.addReplica()
			}
			e.execSince(step.version, step.sql)
			compare()
		}
		e.compareMetadata("postgres")
		e.compareMetadata("role_2")
		e.checkSeedCounts()
	})
}

func TestStoreOfAnEarlierReleaseGetsTheMetadataWithoutASeed(t *testing.T) {
	t.Parallel()
	e := startEpisode(t, "", 0)
	e.execSince(14, applicationSchemaSQL)
	e.addRelay()
	e.addReplica()
	e.execSince(14, "REINDEX INDEX CONCURRENTLY customer_login")
	e.waitForServers()
	const downgradeSQL = `SELECT FROM slipstream.catalog_version FOR UPDATE;
		UPDATE slipstream.object SET definition = definition - '{constraints,identities,hasTriggers,isUnique,keyConstraint}'::text[];
		SELECT slipstream.clear_displayed_flags(ARRAY(SELECT store_oid FROM slipstream.table_state));
		DELETE FROM slipstream.displayed_constraint; DELETE FROM slipstream.displayed_default; DELETE FROM slipstream.displayed_dependency`
	// Apply terminates a session that blocks it, as this one can an audit.
	pgtest.WaitUntil(t, "the store has the state of the earlier release", func() bool {
		_, err := e.cluster.ConnectStore(t, 0).Exec(t.Context(), downgradeSQL)
		if pgtest.GetSQLState(err) != "57P01" {
			testsupport.RequireNoError(t, err)
		}
		return err == nil
	})
	store := e.cluster.ConnectStore(t, 0)
	pgtest.WaitUntil(t, "the primary has described the tables again", func() bool {
		return pgtest.QueryValue[bool](t, store, "SELECT NOT EXISTS (SELECT FROM slipstream.list_tables_without_constraint_list())")
	})
	e.execSince(14, `UPDATE sales."Line" SET position = -position`)
	e.waitForServers()
	e.compareMetadata("role_1", uniqueIndexesSQL, `TABLE sales."Line"`)
	e.checkSeedCounts()
}

// compareProgram runs a program of testdata, whose arguments are the port and the database, on the standby and on the replica.
func (e *episode) compareProgram(t *testing.T, expectedSubstrings []string, program string, arguments ...string) {
	t.Helper()
	var outputs [][]string
	for _, config := range []*pgconn.Config{e.newStandbyReader("role_1").config, e.newReader(e.cluster.Replicas[0].DSN(), "role_1").config} {
		command := exec.CommandContext(t.Context(), program, append(arguments, fmt.Sprint(config.Port), config.Database)...)
		command.Env = append(os.Environ(), "PGUSER="+config.User, "PGPASSWORD="+config.Password)
		outputs = append(outputs, strings.Split(testsupport.RunProgram(t, command), "\n"))
	}
	if !slices.Equal(outputs[0], outputs[1]) {
		t.Errorf("only the standby has %s\nonly the replica has %s", findMissingLine(outputs[0], outputs[1]), findMissingLine(outputs[1], outputs[0]))
	}
	for _, expected := range expectedSubstrings {
		if output := strings.Join(outputs[1], "\n"); !strings.Contains(output, expected) {
			t.Errorf("the output lacks %q:\n%.5000s", expected, output)
		}
	}
}

func TestToolsReadTheStandbysMetadata(t *testing.T) {
	t.Parallel()
	e := startEpisode(t, "", 0)
	e.addRelay()
	e.addReplica()
	e.execSince(14, applicationSchemaSQL)
	e.waitForServers()
	t.Run("jdbc", func(t *testing.T) {
		const driver = "/usr/share/java/postgresql.jar"
		_, compilerErr := exec.LookPath("javac")
		if _, driverErr := os.Stat(driver); driverErr != nil || compilerErr != nil {
			t.Skip("a JDK or the JDBC driver is not installed (Debian packages default-jdk-headless and libpostgresql-jdbc-java)")
		}
		e.compareProgram(t, []string{"FK_NAME=Line_Login_fkey", "IS_AUTOINCREMENT=YES", "COLUMN_DEF=next_code()", "REMARKS=It's unique"},
			"java", "-cp", driver, "testdata/PrintMetadata.java")
	})
	t.Run("django", func(t *testing.T) {
		if exec.Command("/usr/bin/python3", "-c", "import django, psycopg2").Run() != nil {
			t.Skip("Django is not installed (Debian packages python3-django and python3-psycopg2)")
		}
		e.compareProgram(t, []string{"models.ForeignKey(Customer", "login = models.TextField(unique=True", "unique_together"},
			"/usr/bin/python3", "testdata/inspect_database.py")
	})
	t.Run("psql", func(t *testing.T) {
		// Before version 18, psql lists foreign keys only on a table that has triggers. CHECK constraints are not listed either.
		output := testsupport.RunProgram(t, exec.CommandContext(t.Context(), e.cluster.Installation.GetProgramPath("psql"),
			"-X", "-v", "ON_ERROR_STOP=on", "-c", `\d+ customer`, "-c", `\d+ invoice*`, e.cluster.Replicas[0].DSN()))
		for _, expected := range []string{"generated always as identity", `"customer_login" UNIQUE`, "UNIQUE CONSTRAINT", "REFERENCES customer(id)"} {
			if !strings.Contains(output, expected) {
				t.Errorf("the output lacks %q:\n%s", expected, output)
			}
		}
	})
}
