package schema

import (
	"fmt"
	"slices"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/capture"
	"slipstream/internal/testsupport"
)

// hookingFixture makes tcn look like an extension with hooks. The primary has one session, so the setting stands for a preloaded library.
const hookingFixture = `CREATE EXTENSION tcn; SET session_preload_libraries = '$libdir/tcn.so';
	CREATE SCHEMA chunks; CREATE TABLE chunks.by_oid (relation regclass); CREATE TABLE chunks.by_name (schema_name name, table_name name PRIMARY KEY);
	ALTER EXTENSION tcn ADD SCHEMA chunks; ALTER EXTENSION tcn ADD TABLE chunks.by_oid; ALTER EXTENSION tcn ADD TABLE chunks.by_name;`

func (p *pair) listTablesWithCause(cause capture.RefusalCause) (names []string) {
	p.t.Helper()
	tables, err := capture.ListIneligibleTables(p.t.Context(), p.primary, true)
	p.must(err)
	for _, table := range tables {
		if table.Cause == cause {
			names = append(names, table.Name)
		}
	}
	return names
}

func TestTablesThatAPreloadedExtensionManagesAreRefused(t *testing.T) {
	t.Parallel()
	p := startPair(t, hookingFixture+`
		CREATE TABLE plain (id int PRIMARY KEY); CREATE TABLE chunks.in_schema (LIKE plain INCLUDING ALL);
		CREATE TABLE "Named" (LIKE plain INCLUDING ALL); INSERT INTO chunks.by_name VALUES ('public', 'Named'), ('other', 'plain');
		CREATE TABLE listed (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE listed_part PARTITION OF listed DEFAULT;
		INSERT INTO chunks.by_oid VALUES ('listed'), (NULL);
		CREATE TABLE parent (LIKE plain INCLUDING ALL); CREATE TABLE triggered (PRIMARY KEY (id)) INHERITS (parent);
		CREATE TRIGGER hook AFTER INSERT ON triggered FOR EACH ROW EXECUTE FUNCTION triggered_change_notification();
		CREATE TABLE labeled (LIKE plain INCLUDING ALL); INSERT INTO pg_seclabel VALUES ('labeled'::regclass, 'pg_class'::regclass, 1, 'tcn', 'MASKED');
		CREATE FUNCTION handle(internal) RETURNS table_am_handler LANGUAGE internal AS 'heap_tableam_handler';
		CREATE ACCESS METHOD columnar TYPE TABLE HANDLER handle; CREATE TABLE columnar (id int PRIMARY KEY) USING columnar;
		CREATE ACCESS METHOD alias TYPE TABLE HANDLER heap_tableam_handler; CREATE TABLE aliased (id int PRIMARY KEY) USING alias;
		CREATE VIEW report AS TABLE "Named"`)
	for _, name := range []string{"chunks.in_schema", `"Named"`, "listed", "parent", "triggered", "labeled", "report"} {
		p.checkRefused("TABLE "+name, "the extension tcn manages it")
	}
	p.checkRefused("TABLE columnar", "columnar manages it")
	for _, name := range []string{"plain", "aliased", "ONLY parent", "chunks.by_name"} {
		p.checkSameResult("SELECT t::text FROM " + name + " t")
	}

	probe := func() string {
		version, err := capture.ProbeCatalogs(t.Context(), p.primary)
		p.must(err)
		return version
	}
	before := probe()
	if p.exec("INSERT INTO chunks.by_oid VALUES ('plain')"); probe() == before {
		t.Error("the probe misses that the extension has taken over a published table")
	}
	p.run("SELECT")
	p.checkRefused("TABLE plain", "the extension tcn manages it")
	p.run("SELECT")
	if pgtest.QueryValue[bool](t, p.primary, "SELECT slipstream.is_published('plain'::regclass)") {
		t.Error("a managed table is still published")
	}

	for _, settings := range []string{"RESET session_preload_libraries", "SET session_preload_libraries = tcn; SET slipstream_capture.passive_extensions = 'a, tcn'"} {
		p.exec(settings)
		if actual := p.listTablesWithCause(capture.CauseManaged); !slices.Equal(actual, []string{"public.columnar"}) {
			t.Errorf("after %s the managed tables are %q, expected only public.columnar", settings, actual)
		}
	}
	p.exec("BEGIN; RESET ALL; CREATE ROLE masked; ALTER ROLE masked SET session_preload_libraries = tcn")
	if actual := p.listTablesWithCause(capture.CauseManaged); !slices.Contains(actual, "public.labeled") {
		t.Errorf("with a library of one role the managed tables are %q, expected public.labeled among them", actual)
	}
	p.exec("ROLLBACK")
	p.run("INSERT INTO plain VALUES (1)")
	p.run("SELECT")
	p.copyTables()
	p.checkSameResult("SELECT id::text FROM plain")
}

func TestRoleThatCannotReadThePreloadedLibrariesFindsManagedTables(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, `CREATE EXTENSION pg_trgm; LOAD 'pg_trgm'; CREATE ROLE service; CREATE SCHEMA chunks; ALTER EXTENSION pg_trgm ADD SCHEMA chunks;
		CREATE TABLE chunks.secret (relation regclass); ALTER EXTENSION pg_trgm ADD TABLE chunks.secret; CREATE TABLE chunks.chunk (id int PRIMARY KEY)`)
	p.exec("SET ROLE service")
	if actual := p.listTablesWithCause(capture.CauseManaged); !slices.Equal(actual, []string{"chunks.chunk"}) {
		t.Errorf("the managed tables are %q, expected chunks.chunk", actual)
	}
}

func TestManagedTablesChangeWithoutTriggersAndWithoutASeed(t *testing.T) {
	t.Parallel()
	p := startPair(t, hookingFixture+"CREATE TABLE reading (id int PRIMARY KEY, amount int DEFAULT 1)")
	const columnsSQL = `SELECT concat_ws(' ', attrelid::regclass, attname, atttypid::regtype) FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
		WHERE relkind = 'r' AND relname ~ '^(reading|chunk)' AND attnum > 0 AND NOT attisdropped`
	for _, sql := range []string{
		"CREATE TABLE chunks.chunk_1 (PRIMARY KEY (id)) INHERITS (reading)",
		"CREATE TABLE chunks.chunk_packed (id int, amount bytea)", "ALTER TABLE chunks.chunk_packed ADD note text, DROP amount",
		"ALTER TABLE chunks.chunk_packed RENAME note TO remark", "ALTER TABLE chunks.chunk_packed ALTER id TYPE bigint, ENABLE ROW LEVEL SECURITY",
		"ALTER TABLE chunks.chunk_packed RENAME TO chunk_2",
	} {
		p.execWithoutTriggers(sql)
		p.run("SELECT")
		p.checkSameResult(columnsSQL)
		p.checkRefused("TABLE reading", "the extension tcn manages it")
	}

	p.execWithoutTriggers("CREATE TABLE chunks.chunk_altered (PRIMARY KEY (id)) INHERITS (reading)")
	p.run("ALTER TABLE reading ADD note text")
	p.execWithoutTriggers("CREATE TABLE chunks.chunk_locked (PRIMARY KEY (id)) INHERITS (reading)")
	holder := p.primaryServer.Open(t)
	pgtest.Exec(t, holder, "BEGIN; LOCK chunks.chunk_locked")
	p.run("SELECT")
	pgtest.Exec(t, holder, "COMMIT")
	p.checkSameResult(columnsSQL)

	p.execWithoutTriggers("DROP TABLE chunks.chunk_1, chunks.chunk_altered, chunks.chunk_locked")
	p.run("SELECT")
	p.checkSameResult("SELECT r::text FROM reading r")
}

func TestTableCreatedWithoutTriggersIsCopiedAlone(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1)")
	p.run("SELECT")
	p.execWithoutTriggers(`CREATE TABLE event_2 PARTITION OF event FOR VALUES IN (2); INSERT INTO event VALUES (2);
		CREATE SCHEMA queue; CREATE TABLE queue.job (id serial PRIMARY KEY, body text UNIQUE DEFAULT 'a', size int GENERATED ALWAYS AS (length(body)) STORED);
		INSERT INTO queue.job DEFAULT VALUES; CREATE POLICY own ON queue.job USING (id = 1); ALTER TABLE queue.job ENABLE ROW LEVEL SECURITY;
		CREATE TABLE queue.log (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE queue.log_rest PARTITION OF queue.log DEFAULT`)
	p.run("SELECT")
	p.checkRefused("TABLE event", "waiting to be published")
	p.run("SELECT")
	if copied, expected := p.copyTables(), []string{"event_2", "job"}; !slices.Equal(copied, expected) {
		t.Errorf("copied tables %q, expected %q", copied, expected)
	}
	p.execWithoutTriggers("CREATE TABLE queue.indexed (id int PRIMARY KEY, body text DEFAULT 'a'); INSERT INTO queue.indexed VALUES (1)")
	p.run("CREATE INDEX ON queue.indexed (body)")
	p.run("SELECT")
	p.copyTables()
	p.run("INSERT INTO queue.job (body) VALUES ('bb'); INSERT INTO queue.log VALUES (1)")
	for _, sql := range []string{"SELECT e::text FROM event e", "SELECT j::text FROM queue.job j", "SELECT l::text FROM queue.log l",
		"SELECT i::text FROM queue.indexed i", "SELECT qual FROM pg_policies WHERE policyname = 'own'"} {
		p.checkSameResult(sql)
	}
}

func TestTableThatCanBecomeAHypertableIsPublishedOnceItHasRows(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE EXTENSION tcn; UPDATE pg_extension SET extname = 'timescaledb' WHERE extname = 'tcn'")
	p.run(`CREATE TABLE reading (sensor serial, taken_at timestamptz, PRIMARY KEY (sensor, taken_at)); CREATE TABLE tick (number bigint PRIMARY KEY);
		CREATE TABLE account (id serial PRIMARY KEY, opened_at date); CREATE TABLE token (id uuid PRIMARY KEY DEFAULT gen_random_uuid())`)
	const publishedSQL = "SELECT string_agg(tablename, ' ' ORDER BY tablename) FROM pg_publication_tables WHERE schemaname = 'public'"
	if actual := pgtest.QueryValue[string](t, p.primary, publishedSQL); actual != "account token" {
		t.Errorf("published tables %q, expected account and token", actual)
	}
	p.checkRefused("TABLE reading", "hypertable")

	holder := p.primaryServer.Open(t)
	pgtest.Exec(t, holder, "BEGIN; LOCK tick")
	p.run("INSERT INTO reading (taken_at) VALUES ('2020-01-01')")
	p.run("SELECT")
	p.copyTables()
	p.checkSameResult("SELECT sensor::text FROM reading")
	p.run("TRUNCATE reading; ALTER TABLE reading ADD amount int")
	p.checkSameResult("SELECT sensor::text FROM reading")
}

func TestCommentOfTableCreatedWithoutTriggers(t *testing.T) {
	t.Parallel()
	p := startPair(t, "SELECT")
	p.run("SELECT")
	p.execWithoutTriggers("CREATE TABLE job (id int PRIMARY KEY); COMMENT ON TABLE job IS 'a'; COMMENT ON COLUMN job.id IS 'b'")
	p.run("SELECT")
	p.checkSameResult("SELECT concat(obj_description('job'::regclass), col_description('job'::regclass, 1))")
}

func TestFunctionsTypesAndViewsCreatedWithoutTriggersCauseNoSeed(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
	p.run("SELECT")
	p.execWithoutTriggers(`CREATE SCHEMA queue; CREATE TYPE queue.state AS ENUM ('new', 'done'); CREATE DOMAIN queue.weight AS int CHECK (VALUE > 0);
		CREATE TYPE queue.message AS (state queue.state, weight queue.weight); CREATE TYPE queue.span AS RANGE (subtype = int);
		CREATE FUNCTION queue.count_items() RETURNS bigint RETURN (SELECT count(*) FROM item);
		CREATE AGGREGATE queue.total(int) (SFUNC = int4pl, STYPE = int);
		CREATE TABLE queue.job (id int PRIMARY KEY, message queue.message); INSERT INTO queue.job VALUES (1, '(done,2)');
		CREATE VIEW queue.summary AS SELECT queue.count_items(), queue.total(id), '[1,2)'::queue.span FROM item`)
	p.run("SELECT")
	p.run("SELECT")
	p.copyTables()
	p.checkSameResult("SELECT concat(summary, job, enum_range(NULL::queue.state)) FROM queue.summary, queue.job")
	p.checkMatch()
	p.run("ALTER TYPE queue.state ADD VALUE 'lost'; DROP VIEW queue.summary; DROP FUNCTION queue.count_items")
	p.checkMatch()
}

// The command with event triggers precedes the first audit of the object that it uses. Its result must not stay incomplete.
func TestUseOfObjectCreatedWithoutTriggers(t *testing.T) {
	t.Parallel()
	const issue = "A few changes without event triggers still cause a seed"
	p := startPair(t, "SELECT")
	p.run("SELECT")
	p.execWithoutTriggers("CREATE SEQUENCE counter")
	p.run("CREATE TABLE ticket (id int PRIMARY KEY DEFAULT nextval('counter'))")
	p.run("SELECT")
	p.checkSameResult("SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'ticket'::regclass")

	// Each audit sends only the new rows, so one store can reject them all.
	for _, test := range []struct{ creation, use string }{
		{"CREATE TABLE event (id int PRIMARY KEY) PARTITION BY LIST (id)", "CREATE TABLE event_1 PARTITION OF event DEFAULT"},
		{"CREATE TABLE log (id int) PARTITION BY LIST (id)", "CREATE VIEW recent AS TABLE log"},
		{"CREATE TABLE pair (id int) PARTITION BY LIST (id)", "CREATE TABLE box (id int PRIMARY KEY, p pair)"},
		{"CREATE TABLE own (id int) PARTITION BY LIST (id)", "CREATE POLICY visible ON own USING (true)"},
		{"CREATE TABLE result (id int) PARTITION BY LIST (id)", "CREATE FUNCTION get_result() RETURNS result RETURN NULL::result"},
		{"CREATE SCHEMA queue", "CREATE TABLE queue.job (id int PRIMARY KEY)"},
		{"CREATE VIEW one AS SELECT 1 AS n", "CREATE VIEW two AS TABLE one"},
		{"CREATE TYPE mood AS ENUM ('sad')", "CREATE TABLE diary (id int PRIMARY KEY, moods mood[])"},
		{"CREATE TYPE color AS ENUM ('red')", "ALTER TYPE color ADD VALUE 'blue'"},
		{"CREATE TYPE point3 AS (x int)", "CREATE TABLE corner (id int PRIMARY KEY, p point3)"},
		{"CREATE FUNCTION get_one() RETURNS int RETURN 1", "CREATE VIEW three AS SELECT get_one()"},
		{"CREATE FUNCTION is_visible() RETURNS boolean RETURN true", "CREATE POLICY visible ON ticket USING (is_visible())"},
	} {
		p.execWithoutTriggers(test.creation)
		p.exec(test.use)
		p.must(p.replayLog())
		testsupport.ExpectKnownIssue(t, issue+": "+test.creation, "seed again.*without an event trigger", p.replay())
		p.run("SELECT")
	}
}

// TimescaleDB's create_hypertable fails on a published table.
func TestKnownIssueConvertibleTableIsPublished(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE EXTENSION tcn; UPDATE pg_extension SET extname = 'timescaledb' WHERE extname = 'tcn'")
	p.run(`CREATE TABLE by_serial (id bigserial PRIMARY KEY);
		CREATE TABLE with_rows (taken_at date PRIMARY KEY); INSERT INTO with_rows VALUES ('2020-01-01')`)
	p.run("SELECT")
	for _, name := range []string{"by_serial", "with_rows"} {
		var err error
		if pgtest.QueryValue[bool](t, p.primary, "SELECT EXISTS (SELECT FROM pg_publication_rel WHERE prrelid = $1::text::regclass)", name) {
			err = fmt.Errorf("table %s is published", name)
		}
		testsupport.ExpectKnownIssue(t, "`create_hypertable` fails on a published table", "is published", err)
	}
}
