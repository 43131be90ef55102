package schema

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/postgres"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/migration"
)

// usedTypesSQL puts types into every kind of expression, constant and statistics. Of its tables, only tagged, spanned and the index of bounded embed one.
const usedTypesSQL = `
	CREATE DOMAIN required AS text NOT NULL;
	CREATE DOMAIN moods AS mood[] CHECK (VALUE <> '{sad,sad}');
	CREATE TYPE couple AS (first mood, second int);
	CREATE TABLE plain (id required PRIMARY KEY, mood mood DEFAULT 'sad' CHECK (mood = ANY ('{sad,glad}')), amount positive, name citext, tags hstore, path ltree,
		wide varchar(16900), is_glad boolean GENERATED ALWAYS AS (mood = 'glad') STORED);
	INSERT INTO plain SELECT n, (enum_range(NULL::mood))[n % 2 + 1], n, 'Name' || n % 7, 'a=>b', 'a.b' FROM generate_series(1, 300) n;
	CREATE INDEX ON plain (name) WHERE mood = ANY ('{glad}');
	CREATE INDEX ON plain USING gin (tags);
	CREATE INDEX ON plain USING gin ((tags || 'c=>d'));
	CREATE INDEX ON plain ((path || 'c'::ltree));
	CREATE STATISTICS plain_statistics ON mood, name FROM plain;
	ALTER TABLE plain ENABLE ROW LEVEL SECURITY;
	CREATE POLICY by_mood ON plain USING (mood <@ '[sad,glad]'::span);
	CREATE TABLE by_mood (mood mood PRIMARY KEY) PARTITION BY LIST (mood);
	CREATE TABLE sad PARTITION OF by_mood FOR VALUES IN ('sad');
	CREATE TABLE by_moods (moods mood[] PRIMARY KEY DEFAULT '{}') PARTITION BY LIST (moods);
	CREATE TABLE tagged PARTITION OF by_moods FOR VALUES IN ('{sad}', '{}');
	CREATE TABLE spanned (id int PRIMARY KEY, moods moods);
	CREATE TABLE summarized (id positive PRIMARY KEY);
	CREATE INDEX ON summarized USING brin (id int4_minmax_multi_ops);
	CREATE TABLE bounded (mood mood PRIMARY KEY);
	CREATE INDEX ON bounded USING gist (span_multirange(span(mood, NULL)));
	INSERT INTO bounded VALUES ('sad'), ('glad');
	CREATE TABLE typed OF couple (PRIMARY KEY (second));
	INSERT INTO sad VALUES ('sad'); INSERT INTO tagged VALUES ('{sad}'); INSERT INTO spanned VALUES (1, '{glad}');
	INSERT INTO summarized VALUES (1); INSERT INTO typed VALUES ('sad', 1);
	CREATE FUNCTION pick(VARIADIC choices mood[] DEFAULT '{glad}', OUT picked mood, OUT others mood[]) BEGIN ATOMIC SELECT choices[1], choices[2:]; END;
	CREATE VIEW expressions AS WITH RECURSIVE chain(mood) AS (VALUES ('sad'::mood) UNION SELECT 'glad'::mood FROM chain)
	SELECT '(sad,1)'::couple AS couple, '{[sad,glad]}'::span_multirange AS spans, '{sad}'::moods AS moods, 'mood'::regtype::oid AS type, NULL::mood[] AS none,
		'{text,mood}'::regtype[]::oid[] AS types, '{{NULL,mood},{couple,int4}}'::regtype[]::oid[] AS sparse_types, '{}'::regtype[] AS no_types, '{}'::couple[] AS empty,
		(SELECT array_agg(mood ORDER BY mood) FROM chain) AS chained, (SELECT max(mood) OVER () FROM plain ORDER BY 1 LIMIT 1) AS highest,
		CASE mood WHEN 'sad' THEN coalesce(name, 'x') END AS name, greatest(mood, 'sad') AS greatest, (ROW(mood, 1)::couple).first, ARRAY[mood] AS list,
		nullif(amount, 2), tags['a'], (pick()).picked, id::text::positive AS number, ARRAY[id]::text[]::positive[] AS numbers, plain AS " :vartype 16900",
		mood IN (SELECT mood FROM sad) AS is_listed, (mood, 1) < ('glad', 2) AS is_lower, r.mood_field
	FROM plain, jsonb_to_record('{"mood_field": "sad"}') r(mood_field mood) WHERE id = '1'`

const deparsedTreesSQL = `SELECT pg_get_viewdef(oid) FROM pg_class WHERE relkind = 'v'
	UNION ALL SELECT pg_get_functiondef(oid) FROM pg_proc WHERE prokind = 'f' AND (pronamespace = 'public'::regnamespace OR prosqlbody IS NOT NULL)
	UNION ALL SELECT pg_get_constraintdef(oid) FROM pg_constraint UNION ALL SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef
	UNION ALL SELECT pg_get_expr(relpartbound, oid) FROM pg_class WHERE relispartition AND relkind = 'r' UNION ALL SELECT qual FROM pg_policies
	UNION ALL SELECT indexdef FROM pg_indexes WHERE tablename = 'plain'
	UNION ALL SELECT attmissingval::text FROM pg_attribute WHERE attrelid = 'public.plain'::regclass AND atthasmissing`

// renumberTypes takes the steps of a replica.
func (p *pair) renumberTypes() error {
	ctx := p.t.Context()
	renumbering, err := PlanRenumbering(ctx, p.store, newTestTypeOIDReader(p.primaryServer.DSN(pgtest.Database)))
	p.must(err)
	restartStore := func(whileStopped func()) {
		p.storeServer.Stop()
		whileStopped()
		p.must(p.storeServer.Start(ctx))
		store, err := p.connectApply(ctx)
		p.must(err)
		p.t.Cleanup(func() { _ = store.Close(context.Background()) })
		p.store = store
	}
	restartStore(func() {
		_, err := p.storeServer.RunProgram(ctx, "pg_resetwal", "--next-oid", fmt.Sprint(FirstStoreOID), postgres.ChildDirectory+"/data")
		p.must(err)
	})
	_, err = renumbering.Run(ctx, p.store)
	restartStore(func() {})
	p.reader = p.openStore("postgres")
	return err
}

func TestTypesOfEarlierStoreAreRenumbered(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, "")
	p.primaryServer.RequireExtensions(t, "hstore", "citext", "ltree", "isn", "lo", "earthdistance", "tablefunc", "pg_buffercache")
	p.exec(extensionsWithTypesSQL + everyKindOfTypeSQL + ";" + usedTypesSQL)
	p.hasEarlierStore = true
	p.seed(p.primary)
	p.run(`ALTER TABLE plain ADD later mood DEFAULT 'glad'; ALTER TABLE spanned ADD later mood[] DEFAULT '{glad}';
		CREATE VIEW nested AS SELECT '{"(sad,1)"}'::couple[]`)
	pgtest.Exec(t, p.store, "ANALYZE")

	if err := p.renumberTypes(); err == nil || !strings.Contains(err.Error(), "nests the OIDs of types") {
		t.Fatalf("renumbering gives %v, expected an error about the view nested", err)
	}
	p.checkLocalTypes("an earlier release has seeded the store")
	p.checkSameResult("SELECT nested::text || item::text FROM nested, item")

	p.run("DROP VIEW nested; CREATE TYPE dropped AS ENUM ()")
	p.exec("DROP TYPE dropped")
	expectedDefinitions := p.queryLines(p.store, deparsedTreesSQL)
	p.must(p.renumberTypes())
	if actual := p.queryLines(p.store, deparsedTreesSQL); !slices.Equal(actual, expectedDefinitions) {
		t.Errorf("the store has the definitions %q, expected %q", actual, expectedDefinitions)
	}
	p.checkLocalTypes("type public.dropped could not get it")
	if copied, expected := p.copyTables(), []string{"bounded", "item", "part", "spanned", "tagged"}; !slices.Equal(copied, expected) {
		t.Errorf("copied the tables %q, expected %q", copied, expected)
	}
	p.run("CREATE DOMAIN added AS required; CREATE TABLE later (id added PRIMARY KEY, couples couple[]); INSERT INTO by_moods DEFAULT VALUES; INSERT INTO plain (id) VALUES ('new')")
	p.checkEveryKindOfType()
	for _, name := range []string{"plain", "by_mood", "by_moods", "spanned", "typed", "expressions"} {
		p.checkSameResult("SELECT record_send(whole_row)::text FROM " + name + " whole_row")
	}
	p.checkSameResult("SELECT count(*)::text FROM plain WHERE mood = 'glad' AND name = 'name1' AND tags ? 'a' UNION ALL SELECT id::text FROM summarized WHERE id = 1")
	p.checkSameResult("SELECT count(*)::text FROM plain WHERE tags || 'c=>d' = 'a=>b,c=>d'")
	if values := pgtest.QueryValue[string](t, p.store, "SELECT most_common_vals::text FROM pg_stats WHERE tablename = 'plain' AND attname = 'later'"); values != "{glad}" {
		t.Errorf("the statistics have the values %s, expected {glad}", values)
	}
	p.run("ALTER TYPE mood ADD VALUE 'calm'; DROP VIEW expressions; DROP TABLE plain, later; DROP DOMAIN required CASCADE; DROP TYPE couple CASCADE")
	p.checkTypeOIDs()
	p.checkTypeReferences()
}

func TestRowIndexThatHashesATypeOIDFollowsTheRenumbering(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, "")
	p.primaryServer.RequireExtensions(t, "citext")
	p.exec("CREATE EXTENSION citext; CREATE TABLE charge (email citext); ALTER TABLE charge REPLICA IDENTITY FULL; INSERT INTO charge VALUES ('a')")
	p.hasEarlierStore = true
	p.seed(p.primary)
	pgtest.Exec(t, p.store, "CREATE INDEX row_index ON public.charge (hash_record_extended(ROW(slipstream.send_record(ROW(email))), 0))")
	p.must(p.renumberTypes())
	if copied := p.copyTables(); !slices.Equal(copied, []string{"charge"}) {
		t.Errorf("copied the tables %q, expected charge", copied)
	}

	// This is the state of a store that release 4bb018a has renumbered.
	const fileSQL = "SELECT pg_relation_filenode('public.row_index')"
	earlierFile := pgtest.QueryValue[uint32](t, p.store, fileSQL)
	pgtest.Exec(t, p.store, `UPDATE slipstream.migration SET name = name WHERE name = '310_type_oids';
		DELETE FROM slipstream.migration WHERE name = '452_renumbered_row_indexes'`)
	p.must(migration.MigrateStore(t.Context(), p.store))
	if pgtest.QueryValue[uint32](t, p.store, fileSQL) == earlierFile {
		t.Error("the migration has not built the index again")
	}
}
