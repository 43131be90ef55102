package schema

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/description"
	"slipstream/internal/sqltext"
)

const extensionFixture = `CREATE SCHEMA "Type ""s"; CREATE EXTENSION citext; CREATE EXTENSION hstore SCHEMA "Type ""s"; CREATE EXTENSION ltree;
	CREATE ROLE alice LOGIN; GRANT USAGE ON SCHEMA "Type ""s" TO alice; SET search_path = public, "Type ""s";`

// formatOperatorObjects returns objects of every kind whose text leaves out an operator of the type. The first two values are equal.
func formatOperatorObjects(name, typeName string, values [3]string) string {
	return strings.NewReplacer("@", name, "TYPE", typeName, "$1", sqltext.QuoteLiteral(values[0]), "$2", sqltext.QuoteLiteral(values[1]), "$3", sqltext.QuoteLiteral(values[2])).Replace(`
		CREATE TABLE @ (id int PRIMARY KEY, v TYPE, fallback bool DEFAULT ($1::TYPE IS DISTINCT FROM $2),
			is_first bool GENERATED ALWAYS AS (CASE v WHEN $1 THEN true ELSE false END) STORED);
		ALTER TABLE @ ADD is_other bool GENERATED ALWAYS AS (v IS DISTINCT FROM $1) STORED;
		CREATE INDEX ON @ ((nullif(v, $1) IS NULL)) WHERE v IS DISTINCT FROM $3;
		INSERT INTO @ VALUES (1, $1), (2, $2), (3, $3), (4, NULL);
		CREATE TABLE @_parent (id int, v TYPE) PARTITION BY LIST ((v IS DISTINCT FROM $1));
		CREATE TABLE @_same PARTITION OF @_parent (PRIMARY KEY (id)) FOR VALUES IN (false);
		CREATE TABLE @_other PARTITION OF @_parent (PRIMARY KEY (id)) FOR VALUES IN (true);
		INSERT INTO @_parent SELECT id, v FROM @;
		CREATE FUNCTION @_mask(value TYPE, is_other bool DEFAULT $1::TYPE IS DISTINCT FROM $2) RETURNS text RETURN concat(nullif(value, $1), is_other);
		CREATE VIEW @_scalars AS SELECT id, v IS DISTINCT FROM $1 AS a, nullif(v, $1) AS b, CASE v WHEN $1 THEN 1 END AS c, v IN ($1, $3) AS d,
			v NOT IN ($1, $1) AS e, v = $1 AS f, @_mask(v) AS g, 'OPERATOR(public.=)' AS "OPERATOR(public.=)" FROM @;
		CREATE VIEW @_rows AS SELECT id, (v, id) > ($1, 1) AS a, (1, v) <= (1, $1) AS b, (v, 1) IS DISTINCT FROM ($1, 1) AS c,
			(v, 1) IN (SELECT v, id FROM @) AS d, (1, v) IN (SELECT id, v FROM @) AS e, (1, v) <> ALL (SELECT id, v FROM @) AS f FROM @;
		CREATE VIEW @_joins AS SELECT (SELECT count(*) FROM @ a JOIN @ b USING (v)) AS a,
			(SELECT count(*) FROM @ NATURAL FULL JOIN (SELECT v FROM @) b) AS b, (SELECT count(DISTINCT v) FROM @) AS c;
		CREATE VIEW @_groups AS SELECT v = $1 AS a, NOT v = $1 AS b, count(*) FROM @ GROUP BY v = $1;
		ALTER TABLE @ ENABLE ROW LEVEL SECURITY; GRANT SELECT ON @ TO alice; CREATE POLICY hide_first ON @ USING (v IS DISTINCT FROM $1);`)
}

func (p *pair) checkRoleResult(role, sql string, expected ...string) {
	p.t.Helper()
	if actual := p.queryLines(p.openStore(role), sql); !slices.Equal(actual, expected) {
		p.t.Errorf("%s as %s: %q, expected %q", sql, role, actual, expected)
	}
}

func TestOperatorsThatTextCannotNameAreThoseOfThePrimary(t *testing.T) {
	t.Parallel()
	p := startPair(t, extensionFixture)
	p.run(formatOperatorObjects("label", "citext", [3]string{"secret", "SECRET", "Zone"}))
	p.run(`
		CREATE TABLE tags (id int PRIMARY KEY, v hstore, label citext); INSERT INTO tags VALUES (1, 'a=>1', 'a'), (2, 'a=>2', 'A');
		CREATE VIEW tag_pairs AS SELECT a.id, nullif(v, 'a=>1'), label IS DISTINCT FROM 'a' AS is_other FROM tags a JOIN tags b USING (v, label)`)
	p.run(formatOperatorObjects("node", "ltree", [3]string{"a.b", "a.b", "c"}))
	p.run("ALTER TABLE tags ADD rank int; CREATE INDEX ON tags (rank) WHERE v IS DISTINCT FROM 'a=>1'")
	p.run("ALTER TABLE tags ALTER rank TYPE bigint") // It parses the index's text again.
	p.copyTables()
	// pg_restore creates views without the extension in its search path, so their implicit comparisons are those of text.
	p.run(`SET search_path = '';
		CREATE VIEW public.restored AS SELECT count(*) FROM public.label a JOIN public.label b USING (v) WHERE v OPERATOR(public.=) 'secret';
		RESET search_path`)
	p.run(`ALTER SCHEMA "Type ""s" RENAME TO renamed; ALTER EXTENSION hstore SET SCHEMA public; ALTER TABLE tags RENAME id TO tag_id;
		ALTER VIEW tag_pairs SET SCHEMA renamed`)
	p.checkOnEverySeed(func() {
		p.checkMatch()
		p.checkRoleResult("alice", "SELECT id::text FROM label", "3", "4")
	})
}

func TestTextThatResolvesToOtherObjectsIsRefused(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE ROLE alice LOGIN; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2); GRANT SELECT ON t TO alice;
		CREATE SCHEMA shadow; CREATE OPERATOR shadow.= (FUNCTION = int4ne, LEFTARG = int, RIGHTARG = int); CREATE FUNCTION replaced() RETURNS int RETURN 1`)
	// A store never puts a schema before pg_catalog.
	p.run(`SET search_path = public, shadow, pg_catalog;
		CREATE VIEW implicit AS SELECT nullif(id, 1) FROM t; CREATE VIEW mixed AS SELECT nullif(id, 1), id = 1 AS a, id OPERATOR(pg_catalog.=) 1 AS b FROM t;
		CREATE VIEW explicit AS SELECT id = 1 AS a FROM t;
		CREATE FUNCTION created() RETURNS int RETURN nullif(1, 1); CREATE OR REPLACE FUNCTION replaced() RETURNS int RETURN nullif(1, 1);
		ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY visible ON t USING (id IS DISTINCT FROM 1); RESET search_path`)
	p.checkOnEverySeed(func() {
		const reason = "operator pg_catalog.=(int4, int4) where the primary has operator shadow.=(int4, int4)"
		for _, query := range []string{"TABLE implicit", "SELECT created()", "SELECT replaced()"} {
			p.checkRefused(query, reason)
		}
		checkError(t, p.openStore("alice"), "TABLE t", reason)
		p.checkRefused("TABLE mixed", "1 uses of operator shadow.=(int4, int4) where the primary has 2")
		p.checkSameResult("SELECT a::text FROM explicit")
	})
	p.run("CREATE OR REPLACE FUNCTION replaced() RETURNS int RETURN 2")
	p.checkSameResult("SELECT replaced()::text")
}

func TestUncommittedDDLKeepsItsObjectsWhenTheirNamesAreSwapped(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE ROLE alice LOGIN")
	other := p.primaryServer.Open(t)
	swapSchemaOf := func(kind, name string) string {
		return fmt.Sprintf("ALTER %[1]s live.%[2]s SET SCHEMA public; ALTER %[1]s staging.%[2]s SET SCHEMA live; ALTER %[1]s public.%[2]s SET SCHEMA staging;", kind, name)
	}
	for _, rename := range []string{
		"ALTER SCHEMA live RENAME TO retired",
		"ALTER SCHEMA live RENAME TO retired; ALTER SCHEMA staging RENAME TO live",
		"ALTER SCHEMA live RENAME TO swap; ALTER SCHEMA staging RENAME TO live; ALTER SCHEMA swap RENAME TO staging",
		swapSchemaOf("FUNCTION", "get_origin") + swapSchemaOf("TYPE", "size") + swapSchemaOf("TYPE", "pair") + swapSchemaOf("TEXT SEARCH CONFIGURATION", "search"),
		"ALTER FUNCTION live.get_origin RENAME TO renamed; CREATE FUNCTION live.get_origin() RETURNS text RETURN 'new'",
	} {
		p.run(`CREATE SCHEMA live; CREATE SCHEMA staging; CREATE EXTENSION citext SCHEMA live;
			CREATE TABLE live.price (origin text PRIMARY KEY); INSERT INTO live.price VALUES ('first');
			CREATE TABLE staging.price (origin text PRIMARY KEY); INSERT INTO staging.price VALUES ('second');
			CREATE FUNCTION live.get_rate() RETURNS int RETURN 1; CREATE FUNCTION staging.get_rate() RETURNS int RETURN 2;
			CREATE FUNCTION live.get_origin() RETURNS text RETURN 'first'; CREATE FUNCTION staging.get_origin() RETURNS text RETURN 'second';
			CREATE TYPE live.size AS ENUM ('s', 'l'); CREATE TYPE staging.size AS ENUM ('l', 's');
			CREATE TYPE live.pair AS (a int, b int); CREATE TYPE staging.pair AS (b int, a int);
			CREATE TEXT SEARCH CONFIGURATION live.search (COPY = english); CREATE TEXT SEARCH CONFIGURATION staging.search (COPY = simple);
			CREATE TABLE guarded (origin text PRIMARY KEY); INSERT INTO guarded VALUES ('first'), ('second');
			ALTER TABLE guarded ENABLE ROW LEVEL SECURITY; GRANT SELECT ON guarded TO alice`)
		p.exec(`BEGIN; CREATE OR REPLACE FUNCTION live.get_rate() RETURNS int LANGUAGE sql AS 'SELECT 100';
			CREATE FUNCTION live.is_large(size live.size) RETURNS bool RETURN size > 's';
			CREATE OPERATOR live.! (FUNCTION = live.is_large, RIGHTARG = live.size); CREATE TYPE live.sizes AS RANGE (SUBTYPE = live.size);
			CREATE POLICY visible ON guarded USING (origin = live.get_origin());
			CREATE TABLE live.article (title live.citext PRIMARY KEY, terms tsvector GENERATED ALWAYS AS (to_tsvector('live.search', title)) STORED);
			INSERT INTO live.article VALUES ('running');
			CREATE VIEW live.report AS SELECT (TABLE live.price) AS a, (TABLE staging.price) AS b, live.get_rate() AS c, staging.get_rate() AS d,
				live.get_origin() AS e, staging.get_origin() AS f, OPERATOR(live.!) 'l' AS g, ('(1,2)'::live.pair).a AS h, '{}'::live.sizes_multirange AS i`)
		_, err := other.Exec(t.Context(), "SET LOCAL lock_timeout = '100ms';"+rename)
		p.run("COMMIT")
		if pgtest.GetSQLState(err) == "55P03" { // The newest minor versions make some renames wait.
			p.run(rename)
		} else {
			p.must(err)
		}
		p.checkMatch()
		p.checkRoleResult("alice", "TABLE guarded", "first")
		if t.Failed() {
			t.Fatalf("after %s", rename)
		}
		p.run("DROP SCHEMA IF EXISTS live, staging, retired CASCADE; DROP TABLE guarded")
	}
}

func TestDeparsedTextQuotesEveryIdentifier(t *testing.T) {
	t.Parallel()
	// These names are keywords from versions 16 and 17. A store of the primary's version passes without the quotes, so the text is checked too.
	p := startPair(t, "CREATE ROLE alice LOGIN")
	p.run(`CREATE TABLE job (id int PRIMARY KEY, "system_user" text, plain_name int DEFAULT 1, next int GENERATED ALWAYS AS (plain_name + 1) STORED);
		INSERT INTO job VALUES (1, NULL), (2, 'backup'); CREATE INDEX ON job (plain_name) WHERE "system_user" IS NULL AND plain_name > 0;
		CREATE TABLE parent (plain_name int, "system_user" text) PARTITION BY RANGE ("system_user", (plain_name + 1));
		ALTER TABLE job ENABLE ROW LEVEL SECURITY; GRANT SELECT ON job TO alice; CREATE POLICY hide ON job USING ("system_user" IS NULL AND plain_name = 1);
		CREATE FUNCTION "json_scalar"("system_user" text) RETURNS text RETURN "system_user" || (SELECT max(plain_name) FROM job);
		CREATE VIEW owner AS SELECT "system_user", "json_scalar"("system_user"), plain_name FROM job`)
	for _, encoded := range p.payloads {
		parsed, err := description.ParsePayload(encoded)
		p.must(err)
		for _, e := range parsed.Entries {
			d, _ := e.Definition.Decode() // Entries of other classes have no SQL text.
			if text := d.Query + d.Create + d.Using + d.Default + d.Body + d.Expressions + d.PartitionKey; strings.Count(text, "plain_name") != strings.Count(text, `"plain_name"`) {
				t.Errorf("%s has an unquoted identifier: %s", e.Key(), text)
			}
		}
	}
	p.checkOnEverySeed(func() {
		p.checkSameResult("SELECT owner::text FROM owner")
		p.checkRoleResult("alice", "SELECT id::text FROM job", "1")
	})
	p.run("CREATE FUNCTION count_system_jobs() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM job WHERE system_user = ''backup''); END'")
	if p.getPrimaryVersion() < 16 && (session{p.store}).getMajorVersion() >= 16 {
		p.checkRefused("SELECT count_system_jobs()", "system_user, which is a keyword")
	} else {
		p.checkSameResult("SELECT count_system_jobs()::text")
	}
}

// repeatUncheckedDefinitions runs RequestUncheckedDefinitions until no object is unchecked, or replay fails.
func (p *pair) repeatUncheckedDefinitions() (err error) {
	p.t.Helper()
	ctx, cancel := context.WithCancel(p.t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() {
		connectPrimary := func(ctx context.Context) (*pgx.Conn, error) {
			return pgx.Connect(ctx, p.primaryServer.DSN(pgtest.Database))
		}
		RequestUncheckedDefinitions(ctx, p.connectApply, connectPrimary, slog.New(slog.NewTextHandler(p.t.Output(), nil)))
	})
	pgtest.WaitUntil(p.t, "every object is checked", func() bool {
		err = p.replayLog()
		return err != nil || pgtest.QueryValue[bool](p.t, p.store, "SELECT NOT bool_or(slipstream.is_unchecked(class, definition)) FROM slipstream.object")
	})
	return err
}

func TestObjectsWithoutBindingsAreCreatedAgain(t *testing.T) {
	t.Parallel()
	p := startPair(t, extensionFixture+formatOperatorObjects("label", "citext", [3]string{"secret", "SECRET", "Zone"})+`RESET search_path;
		CREATE VIEW masked AS SELECT nullif(v, 'secret') AS v FROM label; CREATE VIEW nested AS SELECT v, v = 'ZONE' AS is_zone FROM masked;
		CREATE FUNCTION get_rate() RETURNS int LANGUAGE sql AS 'SELECT 1'`)
	// These are the objects and the descriptions of release d656498.
	const removeBindings = "UPDATE slipstream.object SET definition = definition - '{bindings,majorVersion,isChecked}'::text[];"
	pgtest.Exec(t, p.store, removeBindings+`ALTER POLICY hide_first ON public.label USING (v IS DISTINCT FROM 'secret'::public.citext);
		UPDATE pg_attribute SET atttypid = 'text'::regtype WHERE attrelid IN ('public.masked'::regclass, 'public.nested'::regclass) AND attname = 'v';
		CREATE OR REPLACE VIEW public.masked AS SELECT nullif(v, 'secret'::public.citext) AS v FROM public.label;
		CREATE OR REPLACE FUNCTION public.get_rate() RETURNS int LANGUAGE sql AS 'SELECT 100'`)
	p.checkRoleResult("alice", "SELECT id::text FROM label", "2", "3", "4")
	p.must(p.repeatUncheckedDefinitions())
	p.checkMatch()
	p.checkRoleResult("alice", "SELECT id::text FROM label", "3", "4")

	// The rows of a partitioned table depend on its key, so only a seed can replace that.
	pgtest.Exec(t, p.store, removeBindings+`CREATE TABLE slipstream.sample (id int, v public.citext) PARTITION BY LIST ((v IS DISTINCT FROM 'secret'));
		UPDATE pg_partitioned_table SET partexprs = (SELECT partexprs FROM pg_partitioned_table WHERE partrelid = 'slipstream.sample'::regclass)`)
	if err := p.repeatUncheckedDefinitions(); !errors.Is(err, description.ErrReseed) || !strings.Contains(err.Error(), "its partition key") {
		t.Errorf("replay returned %v, expected ErrReseed for the partition key", err)
	}
}

func TestSchemaSwapDuringDeparsingIsRefusedUntilTheObjectIsDescribedAgain(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE SCHEMA live; CREATE SCHEMA staging; CREATE TABLE t (id int PRIMARY KEY);
		CREATE FUNCTION live.get_rate() RETURNS int RETURN 1; CREATE FUNCTION staging.get_rate() RETURNS int RETURN 2;
		CREATE FUNCTION get_difference() RETURNS bigint RETURN live.get_rate() - staging.get_rate() + (SELECT count(*) FROM t)`)
	// The trigger takes its snapshot before the swap commits, and deparses afterwards.
	migration := p.primaryServer.Open(t)
	p.exec("BEGIN; LOCK t; ALTER SCHEMA live RENAME TO swap; ALTER SCHEMA staging RENAME TO live; ALTER SCHEMA swap RENAME TO staging")
	result := startStatement(t, migration, "ALTER FUNCTION get_difference COST 5")
	p.waitUntilBlocked(migration, result)
	p.exec("COMMIT")
	p.must(<-result)
	p.must(p.replayLog())
	p.checkRefused("SELECT get_difference()", "was renamed while it was being described")
	p.must(p.repeatUncheckedDefinitions())
	p.checkSameResult("SELECT get_difference()::text")
}

func TestRepeatableSampleIsRefused(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE VIEW seeded AS SELECT id FROM t TABLESAMPLE BERNOULLI (50) REPEATABLE (1);
		CREATE VIEW unseeded AS SELECT ') REPEATABLE (' AS label FROM t TABLESAMPLE SYSTEM (100)`)
	p.checkRefused("TABLE seeded", "selects rows by their pages")
	p.checkSameResult("TABLE unseeded")
}

func FuzzRewriteOperatorsKeepsQuotedText(f *testing.F) {
	f.Add(`OPERATOR(public.=)`, `a'"OPERATOR("b".`)
	f.Fuzz(func(t *testing.T, literal, identifier string) {
		quoted := sqltext.QuoteLiteral(literal) + " || " + sqltext.QuoteIdentifier(identifier)
		actual := resolution{[]string{"public"}, true}.rewriteOperators(quoted + " OPERATOR(" + sqltext.QuoteIdentifier(identifier) + ".=) " + quoted)
		if expected := quoted + " OPERATOR(=) " + quoted; actual != expected {
			t.Errorf("%s, expected %s", actual, expected)
		}
	})
}
