package schema

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/postgres"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/capture"
	"slipstream/internal/schema/description"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/sqltext"
)

// storeBinVariable names the binaries of the tests' stores, to test a store of a newer version.
const storeBinVariable = "SLIPSTREAM_TEST_STORE_PG_BIN"

// pair is a primary and a store. It replays schema changes, inserts and truncations in the test's
// goroutine, so a test decides when a change arrives and when a table is copied.
type pair struct {
	t             *testing.T
	primaryServer *pgtest.Server
	storeServer   *postgres.Server
	primary       *pgx.Conn
	store         *pgx.Conn
	// reader is the primary's superuser on the store.
	reader  *pgx.Conn
	options Options
	// barrierScope is the union of the barriers, or nil without one.
	barrierScope *change.BarrierScope
	// payloads are the schema changes that replay has applied.
	payloads [][]byte
	// pollSQL, unless it is empty, replaces the poll of this release's relay.
	pollSQL string
	// hasOlderSlot makes the log omit the staging publications.
	hasOlderSlot bool
	// hasEarlierStore makes seed create a store whose types keep their own OIDs.
	hasEarlierStore bool
	// observeStore, unless it is nil, is called at the start and at the end of each replayed transaction.
	observeStore func()
}

func startPrimary(t *testing.T, fixture string, initdbArguments ...string) *pair {
	t.Helper()
	p := &pair{t: t, primaryServer: pgtest.StartPrimary(t, map[string]string{"shared_buffers": "16MB", "log_min_messages": "fatal"}, initdbArguments...)}
	p.primary = p.primaryServer.Open(t)
	p.exec(fixture)
	p.exec(capture.InstallSQL())
	p.exec("SELECT pg_create_logical_replication_slot('test', 'pgoutput')")
	return p
}

// startPair runs the fixture on a new primary, and seeds a new store from it.
func startPair(t *testing.T, fixture string) *pair {
	t.Helper()
	p := startPrimary(t, fixture)
	p.seed(p.primary)
	return p
}

func (p *pair) must(err error) {
	p.t.Helper()
	if err != nil {
		p.t.Fatal(err)
	}
}

func (p *pair) exec(sql string) {
	p.t.Helper()
	pgtest.Exec(p.t, p.primary, sql)
}

func (p *pair) getPrimaryVersion() int { return session{p.primary}.getMajorVersion() }

func (p *pair) connect(dsn, user string) (*pgx.Conn, error) {
	config, err := pgx.ParseConfig(dsn)
	p.must(err)
	config.User = user
	conn, err := pgx.ConnectConfig(p.t.Context(), config)
	if err == nil {
		p.t.Cleanup(func() { _ = conn.Close(context.Background()) })
	}
	return conn, err
}

func (p *pair) openStore(user string) *pgx.Conn {
	p.t.Helper()
	conn, err := p.connect(p.storeServer.DSN(pgtest.Database), user)
	p.must(err)
	return conn
}

func (p *pair) connectApply(ctx context.Context) (*pgx.Conn, error) {
	return p.storeServer.Connect(ctx, pgtest.Database, map[string]string{"search_path": "pg_catalog", "session_replication_role": "replica"})
}

// startStore replaces the store with an empty one for the database of source.
func (p *pair) startStore(source *pgx.Conn) {
	t, ctx := p.t, p.t.Context()
	t.Helper()
	installation, err := postgres.Find(os.Getenv(storeBinVariable))
	p.must(err)
	server, err := postgres.Open(postgres.Config{Installation: installation, Directory: t.TempDir(), Superuser: "slipstream_store", FirstOID: choose[uint32](p.hasEarlierStore, 0, FirstStoreOID),
		Settings: map[string]string{"shared_buffers": "16MB", "fsync": "off"}})
	p.must(err)
	t.Cleanup(func() {
		server.Kill()
		_ = server.Close()
	})
	p.must(server.Initialize(ctx))
	p.must(os.WriteFile(server.DataDirectory()+"/pg_hba.conf", []byte("local all all trust\n"), 0o600))
	p.must(server.Start(ctx))
	p.storeServer = server

	database, err := ReadDatabase(ctx, source)
	p.must(err)
	maintenance, err := server.Connect(ctx, "template1", nil)
	p.must(err)
	p.must(database.Create(ctx, maintenance))
	p.must(maintenance.Close(ctx))
	store, err := p.connectApply(ctx)
	p.must(err)
	t.Cleanup(func() { _ = store.Close(context.Background()) })
	p.store = store
}

// seed replaces the pair's store by a new one that is seeded from source.
func (p *pair) seed(source *pgx.Conn) {
	p.t.Helper()
	p.startStore(source)
	t, ctx, store := p.t, p.t.Context(), p.store
	pgtest.Exec(t, source, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
	plan, err := CreateObjects(ctx, source, store, p.options)
	p.must(err)
	for _, table := range plan.Tables {
		if table.State == tablestate.Ready {
			p.copyRows(source, table)
			pgtest.Exec(t, store, strings.Join(plan.IndexStatements[table.ID], ";"))
		}
	}
	pgtest.Exec(t, source, "COMMIT")
	p.must(FinishSeed(ctx, store, p.options))
	p.reader = p.openStore("postgres")
}

func formatTableName(table tablestate.Table) string {
	return pgx.Identifier{table.Schema, table.Name}.Sanitize()
}

func formatColumnList(table tablestate.Table) string {
	names := make([]string, len(table.Columns))
	for index, name := range table.Columns {
		names[index] = sqltext.QuoteIdentifier(name)
	}
	return choose(len(names) == 0, "", "("+strings.Join(names, ", ")+")")
}

func (p *pair) copyRows(source *pgx.Conn, table tablestate.Table) {
	p.t.Helper()
	var rows bytes.Buffer
	target := formatTableName(table) + formatColumnList(table)
	_, err := source.PgConn().CopyTo(p.t.Context(), &rows,
		"COPY (SELECT "+strings.Trim(formatColumnList(table), "()")+" FROM ONLY "+formatTableName(table)+") TO STDOUT")
	p.must(err)
	_, err = p.store.PgConn().CopyFrom(p.t.Context(), &rows, "COPY "+target+" FROM STDIN")
	p.must(err)
}

func (p *pair) loadTables() []tablestate.Table {
	p.t.Helper()
	tables, err := tablestate.LoadTables(p.t.Context(), p.store)
	p.must(err)
	return tables
}

func (p *pair) getTable(name string) tablestate.Table {
	p.t.Helper()
	for _, table := range p.loadTables() {
		if table.Name == name {
			return table
		}
	}
	p.t.Fatalf("the store has no table %q", name)
	return tablestate.Table{}
}

// copyTables copies the tables that need it, and returns their names.
func (p *pair) copyTables() (names []string) {
	p.t.Helper()
	for _, table := range p.loadTables() {
		if table.State == tablestate.Copying {
			pgtest.Exec(p.t, p.store, "TRUNCATE ONLY "+formatTableName(table))
			p.copyRows(p.primary, table)
			p.must(tablestate.MarkReady(p.t.Context(), p.store, table.ID, table.Generation))
			names = append(names, table.Name)
		}
	}
	slices.Sort(names)
	return names
}

// run executes SQL on the primary and replays the result.
func (p *pair) run(sql string) {
	p.t.Helper()
	p.exec(sql)
	if err := p.replay(); err != nil {
		p.t.Fatalf("replay of %s: %v", sql, err)
	}
}

// replay does a relay's poll and audit, and then replayLog.
func (p *pair) replay() error {
	if p.pollSQL != "" {
		p.exec(p.pollSQL)
		return p.replayLog()
	}
	p.must(capture.RecordAccess(p.t.Context(), p.primary, true))
	p.must(capture.UpdateDeferredTables(p.t.Context(), p.primary))
	_, err := capture.AuditCatalogs(p.t.Context(), p.primary, false)
	p.must(err)
	return p.replayLog()
}

func (p *pair) replayLog() error {
	ctx := p.t.Context()
	messages, err := pgclient.QueryRows(ctx, p.primary, pgx.RowTo[[]byte],
		"SELECT data FROM pg_logical_slot_get_binary_changes('test', NULL, NULL, 'proto_version', '1', 'publication_names', $1)",
		choose(p.hasOlderSlot, capture.PublicationName, strings.Join(capture.PublicationNames, ",")))
	p.must(err)
	observeStore := choose(p.observeStore != nil, p.observeStore, func() {})
	relations := map[uint32]*pglogrepl.RelationMessage{}
	for _, encoded := range messages {
		message, err := pglogrepl.Parse(encoded)
		p.must(err)
		switch m := message.(type) {
		case *pglogrepl.BeginMessage:
			pgtest.Exec(p.t, p.store, "BEGIN")
			observeStore()
		case *pglogrepl.CommitMessage:
			observeStore()
			pgtest.Exec(p.t, p.store, "COMMIT")
		case *pglogrepl.RelationMessage:
			relations[m.RelationID] = m
		case *pglogrepl.TruncateMessage:
			for _, table := range p.loadTables() {
				if table.State == tablestate.Ready && slices.Contains(m.RelationIDs, uint32(table.ID)) {
					pgtest.Exec(p.t, p.store, "TRUNCATE ONLY "+formatTableName(table))
				}
			}
		case *pglogrepl.InsertMessage:
			if relations[m.RelationID].RelationName != "schema_change" {
				p.replayInsert(relations[m.RelationID], m.Tuple)
				continue
			}
			payload := m.Tuple.Columns[1].Data
			if description.LacksSecrets(payload) {
				payload, err = description.AddSecrets(ctx, p.primary, payload)
				p.must(err)
			}
			p.payloads = append(p.payloads, payload)
			if _, err := Apply(ctx, p.store, payload, p.options, func(_ context.Context, scope change.BarrierScope) error {
				if earlier := p.barrierScope; earlier != nil {
					scope = change.BarrierScope{IsGlobal: earlier.IsGlobal || scope.IsGlobal, Names: append(earlier.Names, scope.Names...)}
				}
				p.barrierScope = &scope
				return nil
			}); err != nil {
				pgtest.Exec(p.t, p.store, "ROLLBACK")
				return err
			}
		}
	}
	return nil
}

func (p *pair) replayInsert(relation *pglogrepl.RelationMessage, tuple *pglogrepl.TupleData) {
	var names, values []string
	var typeOIDs []uint32
	for index, column := range relation.Columns {
		names, typeOIDs = append(names, column.Name), append(typeOIDs, column.DataType)
		values = append(values, choose(tuple.Columns[index].DataType == 'n', "NULL", sqltext.QuoteLiteral(string(tuple.Columns[index].Data))))
	}
	for _, table := range p.loadTables() {
		if uint32(table.ID) != relation.RelationID || table.State != tablestate.Ready {
			continue
		}
		projection, err := tablestate.LoadProjection(p.t.Context(), p.store, table)
		if err != nil {
			p.t.Fatal(err)
		}
		expected := change.HashLayout(names, typeOIDs)
		if projection != nil && projection.From == expected { // The store computes the generated values.
			expected = projection.To
			for index, isGenerated := range slices.Backward(projection.IsGenerated) {
				if isGenerated {
					values = slices.Delete(values, index, index+1)
				}
			}
		}
		if table.Layout != expected {
			p.t.Fatalf("table %s has layout %x of %q; the change has %x of %q", table.Name, table.Layout, table.Columns, expected, names)
		}
		pgtest.Exec(p.t, p.store, fmt.Sprintf("INSERT INTO %s %s OVERRIDING SYSTEM VALUE VALUES (%s)", formatTableName(table), formatColumnList(table), strings.Join(values, ", ")))
	}
}

// schemaSummarySQL lists what must be equal on the primary and the store.
const schemaSummarySQL = `
WITH n AS (SELECT * FROM pg_namespace WHERE nspname !~ '^(pg_|slipstream$|information_schema$)'),
c AS (SELECT c.*, c.oid::regclass::text AS name FROM pg_class c JOIN n ON n.oid = relnamespace
	WHERE relkind IN ('r', 'p', 'v', 'c', 'S') AND NOT EXISTS (SELECT FROM pg_depend WHERE objid = c.oid AND deptype = 'e')),
f AS (SELECT p.* FROM pg_proc p JOIN n ON n.oid = pronamespace WHERE NOT EXISTS (SELECT FROM pg_depend WHERE objid = p.oid AND deptype IN ('e', 'i')))
SELECT format('schema %s %s', nspname, nspowner::regrole) FROM n
UNION ALL SELECT format('relation %s %s %s %s %s %s %s', name, relkind, relowner::regrole, relrowsecurity, relforcerowsecurity,
	pg_get_expr(relpartbound, oid), CASE relkind WHEN 'p' THEN pg_get_partkeydef(oid) WHEN 'v' THEN reloptions::text END) FROM c
UNION ALL SELECT format('columns %s %s', name, array_agg(format('%s %s %s %s %s %s', attname, attcompression, format_type(atttypid, atttypmod),
	attcollation::regcollation, attnotnull, attgenerated) ORDER BY attnum))
	FROM c JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped GROUP BY name
UNION ALL SELECT format('default %s %s %s', name, attname, pg_get_expr(adbin, adrelid))
	FROM c JOIN pg_attrdef ON adrelid = c.oid JOIN pg_attribute ON attrelid = c.oid AND attnum = adnum
UNION ALL SELECT format('parent %s %s', name, inhparent::regclass) FROM c JOIN pg_inherits ON inhrelid = c.oid
UNION ALL SELECT replace(pg_get_indexdef(indexrelid), 'UNIQUE ', '') FROM c JOIN pg_index ON indrelid = c.oid WHERE indexrelid::regclass::text !~ 'slipstream_drop'
UNION ALL SELECT format('constraint %s %s %s', name, conname, contype) FROM c JOIN pg_constraint ON conrelid = c.oid AND contype IN ('p', 'u')
UNION ALL SELECT format('enum %s %s', enumtypid::regtype, array_agg(enumlabel ORDER BY enumsortorder)) FROM pg_enum GROUP BY enumtypid
UNION ALL SELECT format('type %s %s %s', t.oid::regtype, typowner::regrole, typbasetype::regtype) FROM pg_type t JOIN n ON n.oid = typnamespace
	WHERE typtype IN ('e', 'd', 'r') AND NOT EXISTS (SELECT FROM pg_depend WHERE objid = t.oid AND deptype = 'e')
UNION ALL SELECT format('function %s %s %s %s %s', oid::regprocedure, proowner::regrole, prosecdef, proconfig, prosrc) FROM f
UNION ALL SELECT format('extension %s', extname) FROM pg_extension
UNION ALL SELECT format('comment %s %s', name, description) FROM c JOIN pg_description ON objoid = c.oid AND classoid = 'pg_class'::regclass
UNION ALL SELECT format('policy %s', p) FROM pg_policies p
UNION ALL SELECT format('privilege %s %s %s %s', name, grantee::regrole, privilege_type, is_grantable) FROM (
		SELECT name, coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner)) FROM c
		UNION ALL SELECT name || '.' || attname, attacl FROM c JOIN pg_attribute ON attrelid = c.oid AND NOT attisdropped
		UNION ALL SELECT oid::regprocedure::text, coalesce(proacl, acldefault('f', proowner)) FROM f
		UNION ALL SELECT nspname, coalesce(nspacl, acldefault('n', nspowner)) FROM n) o(name, acl), aclexplode(nullif(acl, '{}'))
	WHERE grantee::regrole::text <> 'slipstream_superusers' AND privilege_type <> 'MAINTAIN'`

func (p *pair) queryLines(conn *pgx.Conn, sql string) []string {
	p.t.Helper()
	lines, err := pgclient.QueryRows(p.t.Context(), conn, pgx.RowTo[string], sql, pgx.QueryExecModeExec)
	if err != nil {
		p.t.Fatalf("%s: %v", sql, err)
	}
	slices.Sort(lines)
	return lines
}

func (p *pair) checkSameResult(sql string) {
	p.t.Helper()
	expected, actual := p.queryLines(p.primary, sql), p.queryLines(p.reader, sql)
	if slices.Equal(expected, actual) {
		return
	}
	subtract := func(a, b []string) string {
		return strings.Join(slices.DeleteFunc(slices.Clone(a), func(line string) bool { return slices.Contains(b, line) }), "\n")
	}
	p.t.Errorf("%.80s: %d rows, expected %d\nonly on the primary:\n%s\nonly on the store:\n%s",
		sql, len(actual), len(expected), subtract(expected, actual), subtract(actual, expected))
}

// checkMatch compares the schemas, and the rows of every table and view.
func (p *pair) checkMatch() {
	p.t.Helper()
	p.checkSameResult(schemaSummarySQL)
	p.checkTypeOIDs()
	for _, name := range p.queryLines(p.primary, `SELECT oid::regclass::text FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v')
			AND relnamespace <> 'slipstream'::regnamespace AND relpersistence <> 't'`) {
		p.checkSameResult("SELECT ROW(whole_row.*)::text FROM " + name + " whole_row")
	}
}

// checkRefused expects the query to fail on the store with a message that contains reason.
func (p *pair) checkRefused(sql, reason string) {
	p.t.Helper()
	checkError(p.t, p.reader, sql, reason)
}

func checkError(t *testing.T, conn *pgx.Conn, sql, reason string) {
	t.Helper()
	if _, err := conn.Exec(t.Context(), sql); err == nil || !strings.Contains(err.Error(), reason) {
		t.Errorf("%s: error %v, expected one with %q", sql, err, reason)
	}
}
