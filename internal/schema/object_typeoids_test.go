package schema

import (
	"context"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres/pgtest"
)

// userTypesSQL omits the names of array types, which depend on the order of creation if they collide.
const userTypesSQL = `SELECT concat_ws(' ', oid, CASE WHEN typarray <> 0 THEN typname END, typtype, typarray, typelem) FROM pg_type
	WHERE oid >= 16384 AND typnamespace::regnamespace::text !~ '^(slipstream$|pg_temp_|pg_slipstream$)'`

// checkTypeOIDs compares the OIDs of all types.
func (p *pair) checkTypeOIDs() {
	p.t.Helper()
	p.checkSameResult(userTypesSQL)
	p.checkLocalTypes("")
}

func (p *pair) checkLocalTypes(expected string) {
	p.t.Helper()
	if reason, err := DescribeLocalTypes(p.t.Context(), p.store); reason != expected || err != nil {
		p.t.Errorf("DescribeLocalTypes = %q, %v; expected %q", reason, err, expected)
	}
}

// checkTypeReferences fails if a catalog column has an OID that pg_type lacks.
func (p *pair) checkTypeReferences() {
	p.t.Helper()
	queries := p.queryLines(p.store, `SELECT format('SELECT %L || value::text FROM (SELECT %s FROM %s) r(value) WHERE value <> 0 AND value NOT IN (SELECT oid FROM pg_type)',
		format('%s.%s ', fktable, fkcols[1]), format(CASE WHEN is_array THEN 'unnest(%I::oid[])' ELSE '%I' END, fkcols[1]), fktable)
		FROM pg_get_catalog_foreign_keys() WHERE pktable = 'pg_type'::regclass`)
	for _, reference := range [][3]string{{"pg_depend", "classid", "objid"}, {"pg_depend", "refclassid", "refobjid"}, {"pg_shdepend", "classid", "objid"},
		{"pg_description", "classoid", "objoid"}, {"pg_init_privs", "classoid", "objoid"}} {
		queries = append(queries, "SELECT r::text FROM "+reference[0]+" r WHERE "+reference[1]+" = 'pg_type'::regclass AND "+reference[2]+" NOT IN (SELECT oid FROM pg_type)")
	}
	for _, query := range queries {
		if dangling := p.queryLines(p.store, query); len(dangling) > 0 {
			p.t.Errorf("references to missing types: %q", dangling)
		}
	}
}

const everyKindOfTypeSQL = `
	CREATE TYPE mood AS ENUM ('sad', 'glad');
	CREATE DOMAIN positive AS int CHECK (VALUE > 0);
	CREATE TYPE span AS RANGE (SUBTYPE = mood);
	CREATE TYPE pair AS (first mood, second positive[]);
	CREATE TABLE item (id int PRIMARY KEY, moods mood[], pair pair, span span, spans span_multirange, tags hstore, name citext);
	CREATE TABLE parted (id int PRIMARY KEY, item item) PARTITION BY RANGE (id);
	CREATE TABLE part PARTITION OF parted DEFAULT;
	CREATE VIEW whole AS SELECT item, span_multirange(span, span) AS joined, span::span_multirange AS converted FROM item;
	CREATE MATERIALIZED VIEW summary AS SELECT 1 AS one WITH NO DATA;
	INSERT INTO item VALUES (1, '{sad}', ('glad', '{1}'), '[sad,glad]', '{[sad,sad]}', 'a=>b', 'Name');
	INSERT INTO parted SELECT 1, item FROM item`

const extensionsWithTypesSQL = `CREATE EXTENSION hstore; CREATE EXTENSION citext; CREATE EXTENSION ltree; CREATE EXTENSION isn; CREATE EXTENSION lo;
	CREATE EXTENSION earthdistance CASCADE; CREATE EXTENSION tablefunc; CREATE EXTENSION pg_buffercache;`

func (p *pair) checkEveryKindOfType() {
	p.t.Helper()
	p.checkTypeOIDs()
	p.checkTypeReferences()
	p.checkSameResult(`SELECT concat_ws(' ', record_send(parted), array_send(ARRAY[parted]), record_send(whole), array_send(ARRAY[joined]),
		pg_typeof(converted)::oid, array_send(ARRAY['a.b'::ltree]), array_send(ARRAY[ll_to_earth(0, 0)])) FROM parted, whole`)
}

func TestTypesHavePrimaryOIDs(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, "")
	p.primaryServer.RequireExtensions(t, "hstore", "citext", "ltree", "isn", "lo", "earthdistance", "tablefunc", "pg_buffercache")
	p.seed(p.primary)
	p.run(extensionsWithTypesSQL + everyKindOfTypeSQL)
	p.checkEveryKindOfType()

	p.run("ALTER TYPE mood RENAME TO temper; ALTER TABLE item RENAME TO article; ALTER TYPE temper ADD VALUE 'calm'")
	p.seed(p.primary)
	p.checkEveryKindOfType()
	p.seed(p.reader)
	p.checkEveryKindOfType()

	p.run("DROP TABLE parted, article CASCADE; DROP TYPE temper, positive, pair CASCADE; DROP EXTENSION hstore, cube CASCADE")
	p.checkTypeOIDs()
	p.checkTypeReferences()
	if count := pgtest.QueryValue[int](t, p.store, "SELECT count(*) FROM pg_event_trigger"); count != 0 {
		t.Errorf("the store has %d event triggers, expected 0", count)
	}
}

func newTestTypeOIDReader(dsn string) *TypeOIDReader {
	return NewTypeOIDReader(func(ctx context.Context) (*pgx.Conn, error) { return pgx.Connect(ctx, dsn) })
}

func TestSeedCompletesTypeOIDsOfEarlierPeer(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, "")
	p.primaryServer.RequireExtensions(t, "hstore", "citext", "ltree", "isn", "lo", "earthdistance", "tablefunc", "pg_buffercache")
	p.exec(extensionsWithTypesSQL + everyKindOfTypeSQL)
	p.seed(p.primary)
	pgtest.Exec(t, p.store, "UPDATE slipstream.object SET definition = definition - '{"+typeOIDsField+","+memberTypesField+"}'::text[]")

	p.options.TypeOIDReader = newTestTypeOIDReader(p.primaryServer.DSN("no_such_database"))
	peer := p.reader
	p.startStore(peer)
	pgtest.Exec(t, peer, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
	if _, err := CreateObjects(t.Context(), peer, p.store, p.options); err == nil || !strings.Contains(err.Error(), "waiting for the primary") {
		t.Errorf("a seed without the primary gives %v, expected an error about the primary", err)
	}
	pgtest.Exec(t, peer, "ROLLBACK")

	p.options.TypeOIDReader = newTestTypeOIDReader(p.primaryServer.DSN(pgtest.Database))
	p.seed(p.reader)
	p.checkEveryKindOfType()
}

func TestTypeInUseKeepsStoreOIDs(t *testing.T) {
	t.Parallel()
	p := startPair(t, "")
	p.run(`CREATE TABLE keyed (id int) PARTITION BY LIST ((keyed)); CREATE TABLE first PARTITION OF keyed FOR VALUES IN ('(1)');
		ALTER TABLE first ADD PRIMARY KEY (id); INSERT INTO keyed VALUES (1)`)
	p.checkLocalTypes("type public.keyed could not get it")
	p.checkSameResult("SELECT keyed::text FROM keyed WHERE keyed = '(1)'::keyed")
	p.run("DROP TABLE keyed")
	p.checkTypeOIDs()
}

// The refused table rolls back a shared savepoint, so one session creates the others twice, with the same OIDs of their types.
func TestTypeOIDsAreAssignedAgainAfterRollback(t *testing.T) {
	t.Parallel()
	p := startPair(t, "")
	p.exec(`DO $$ BEGIN FOR n IN 1 .. 40 LOOP EXECUTE replace($sql$CREATE TABLE item_# (id int PRIMARY KEY); CREATE VIEW whole_# AS SELECT ROW(#)::item_# AS item, '(1)'::item_# AS one$sql$, '#', n::text);
		END LOOP; CREATE TABLE refused (id int PRIMARY KEY, origin oid GENERATED ALWAYS AS (tableoid) STORED); END $$`)
	p.applyJoinedPayloads()
	p.checkRefused("TABLE refused", "is not replicated")
	p.checkTypeOIDs()
	p.checkSameResult("SELECT concat(record_send(whole_1), record_send(whole_40)) FROM whole_1, whole_40")
}

func TestLocalTypeIsAnnouncedBeforeItsCommit(t *testing.T) {
	t.Parallel()
	p := startPair(t, "")
	observer := p.openStore("slipstream_store")
	var announced *LocalTypes
	p.options.OnLocalTypes = func(ctx context.Context, local LocalTypes) {
		announced = &local
		if refreshed, err := announced.Refresh(ctx, observer); refreshed != announced || err != nil {
			t.Errorf("before the commit, Refresh = %+v, %v; expected %+v", refreshed, err, announced)
		}
	}
	p.run("CREATE TYPE mood AS ENUM ()")
	if announced != nil {
		t.Fatalf("announced %+v for a type with the primary's OID", announced)
	}
	p.run("CREATE TABLE keyed (id int) PARTITION BY LIST ((keyed))")
	if expected := "type public.keyed could not get it"; announced == nil || announced.Reason != expected {
		t.Fatalf("announced %+v, expected the reason %q", announced, expected)
	}
	p.run("DROP TABLE keyed")
	if refreshed, err := announced.Refresh(t.Context(), observer); err != nil || refreshed.Reason != "" {
		t.Errorf("after the drop, Refresh = %+v, %v; expected no reason", refreshed, err)
	}
}
