package wal

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary"
	"slipstream/internal/primary/setup"
)

const itemsSQL = `CREATE TABLE items (id int PRIMARY KEY, note text); CALL publish('items')`

// rewriteCatalogsSQL rewrites the mapped and the unmapped catalogs that the decoder replays.
const rewriteCatalogsSQL = "VACUUM FULL pg_class, pg_attribute, pg_type, pg_enum, pg_range, pg_namespace, pg_publication, pg_publication_rel"

func TestSchemaChangesEqualPgoutput(t *testing.T) {
	t.Parallel()
	f := newFixture(t, map[string]string{"allow_in_place_tablespaces": "on"})
	f.exec("CREATE TABLESPACE other LOCATION ''", "CREATE DATABASE unrelated")
	f.startBoth()
	changeCount := 0
	for _, scenario := range []struct {
		name        string
		changeCount int
		statements  []string
	}{
		{"DDL between rows", 5, []string{`BEGIN; INSERT INTO items VALUES (1, 'a'); ALTER TABLE items ADD price numeric DEFAULT 1.5;
			INSERT INTO items VALUES (2, 'b', 2); ALTER TABLE items DROP note; UPDATE items SET price = 3;
			ALTER TABLE items RENAME price TO cost; DELETE FROM items WHERE id = 1; COMMIT`}},
		{"rolled-back DDL", 2, []string{
			"BEGIN; ALTER TABLE items ALTER note TYPE int USING 0; INSERT INTO items VALUES (1, 1); ROLLBACK", "INSERT INTO items VALUES (1, 'a')",
			`BEGIN; SAVEPOINT a; SAVEPOINT b; TRUNCATE items; ALTER TABLE items ADD extra int; RELEASE b; SAVEPOINT c; INSERT INTO items VALUES (2, 'b', 2); RELEASE c;
			ROLLBACK TO a; INSERT INTO items VALUES (3, 'c'); COMMIT`,
		}},
		{"rewrites emit no rows", 6, []string{
			"INSERT INTO items VALUES (1, random_text(9000))", "VACUUM FULL items", "INSERT INTO items VALUES (2, random_text(9000))",
			"BEGIN; CLUSTER items USING items_pkey; INSERT INTO items VALUES (3, 'c'); COMMIT",
			"BEGIN; ALTER TABLE items ALTER id TYPE int8, ADD token uuid DEFAULT gen_random_uuid(); UPDATE items SET id = -id; COMMIT",
		}},
		{"truncation", 7, []string{
			"BEGIN; INSERT INTO items VALUES (1); TRUNCATE items; INSERT INTO items VALUES (1); TRUNCATE items; INSERT INTO items VALUES (1); COMMIT",
			"CREATE TABLE unpublished (id int REFERENCES items)", "TRUNCATE items CASCADE", "INSERT INTO items VALUES (1, random_text(9000))",
		}},
		{"TOAST table rewrite", 2, []string{
			"INSERT INTO items VALUES (1, random_text(9000))",
			"DO $$ BEGIN EXECUTE format('CLUSTER %1$s USING %2$I', (SELECT reltoastrelid::regclass FROM pg_class WHERE relname = 'items'), 'pg_toast_' || 'items'::regclass::oid || '_index'); END $$",
			"UPDATE items SET note = random_text(9000)",
		}},
		{"tablespace", 2, []string{"BEGIN; ALTER TABLE items SET TABLESPACE other; INSERT INTO items VALUES (1); COMMIT", "VACUUM FULL items", "INSERT INTO items VALUES (2)"}},
		{"publication membership", 2, []string{
			`BEGIN; INSERT INTO items VALUES (1); ALTER PUBLICATION slipstream DROP TABLE items; INSERT INTO items VALUES (2); COMMIT`,
			"CREATE PUBLICATION other FOR TABLE items", "INSERT INTO items VALUES (3)",
			"BEGIN; INSERT INTO items VALUES (4); CALL publish('items'); INSERT INTO items VALUES (5); COMMIT",
		}},
		{"Slipstream's own tables", 1, []string{
			"VACUUM FULL slipstream.heartbeat, slipstream.schema_change", "TRUNCATE slipstream.heartbeat, slipstream.schema_change",
			"BEGIN; INSERT INTO slipstream.schema_change VALUES (1, random_text(50000)), (2, NULL); UPDATE slipstream.schema_change SET id = -id; DELETE FROM slipstream.schema_change; COMMIT",
		}},
		{"generated columns", 3, []string{
			"ALTER TABLE items ADD doubled int GENERATED ALWAYS AS (id * 2) STORED, ADD last int", "INSERT INTO items (id, last) VALUES (1, 2)",
			"UPDATE items SET id = 2", "ALTER TABLE items ALTER doubled DROP EXPRESSION", "UPDATE items SET id = 3",
		}},
		{"type changes", 4, []string{
			"CREATE TYPE color AS ENUM ('red'); CREATE TYPE paint AS (color color); ALTER TABLE items ADD paints paint[]",
			`INSERT INTO items VALUES (1, NULL, '{(red)}')`, "ALTER TYPE color ADD VALUE 'blue' BEFORE 'red'", `INSERT INTO items VALUES (2, NULL, '{(blue)}')`,
			"BEGIN; ALTER TYPE color RENAME VALUE 'red' TO 'green'; ALTER TYPE paint ADD ATTRIBUTE gloss bool; UPDATE items SET note = 'x'; COMMIT",
		}},
		{"partitions", 5, []string{
			`CREATE TABLE parent (id int PRIMARY KEY, note text) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF parent FOR VALUES FROM (0) TO (10);
			CREATE TABLE high (note text, id int PRIMARY KEY); ALTER TABLE parent ATTACH PARTITION high DEFAULT; CALL publish('low'); CALL publish('high')`,
			"INSERT INTO parent VALUES (1, random_text(9000))", "UPDATE parent SET id = 20", "TRUNCATE parent",
		}},
		{"other relations", 0, []string{
			"CREATE MATERIALIZED VIEW summary AS SELECT random_text(9000); REFRESH MATERIALIZED VIEW summary",
			"CREATE TEMP TABLE scratch AS SELECT 1; CREATE UNLOGGED TABLE unlogged AS SELECT 1; ALTER TABLE unlogged SET LOGGED",
			"CREATE SEQUENCE numbers; SELECT nextval('numbers'), lo_from_bytea(0, 'x'), pg_logical_emit_message(true, 'a', 'b'), pg_switch_wal()",
		}},
	} {
		t.Log(scenario.name)
		f.exec(itemsSQL)
		f.exec(scenario.statements...)
		changeCount += scenario.changeCount
		f.expectChanges(changeCount)
		f.exec("DROP TABLE items CASCADE")
	}

	if pgtest.QueryValue[bool](t, f.conn, "SELECT current_setting('server_version_num')::int >= 180000") {
		f.exec("CREATE TABLE computed (id int, doubled int GENERATED ALWAYS AS (id * 2) VIRTUAL, last int); CALL publish('computed')",
			"INSERT INTO computed (id, last) VALUES (1, 3)")
		changeCount++
	}
	f.exec("VACUUM FULL", "REINDEX DATABASE postgres")

	unrelated, err := f.server.Connect(t.Context(), "unrelated", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer primary.Close(unrelated)
	pgtest.Exec(t, unrelated, setupSQL+itemsSQL+"; INSERT INTO items VALUES (1); TRUNCATE items")
	pgtest.Exec(t, unrelated, rewriteCatalogsSQL)
	f.expectChanges(changeCount)
}

// After a checkpoint, a catalog row is logged only as part of a page image, which may be compressed.
func TestCatalogRewritesAndPageImages(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec(itemsSQL, "CREATE TYPE color AS ENUM ('c0'); ALTER TABLE items ADD color color")
	f.startBoth()
	other := f.server.Open(t)
	changeCount := 0
	for index, method := range []string{"off", "pglz", "lz4", "zstd"} {
		if !f.hasMethod("wal_compression", method) {
			continue
		}
		// The rewrite copies uncommitted and recently dead versions too.
		pgtest.Exec(t, other, "BEGIN; ALTER TABLE items ADD first int; ALTER TABLE items RENAME first TO second; SAVEPOINT s; ALTER TABLE items RENAME second TO third")
		f.exec("SET wal_compression = "+method, fmt.Sprintf("ALTER TYPE color RENAME VALUE '%s' TO 'c%d'", pgtest.QueryValue[string](t, f.conn, "SELECT enum_first(NULL::color)::text"), index+1),
			rewriteCatalogsSQL)
		f.waitForCheckpoint()
		f.decoder.restart()
		pgtest.Exec(t, other, "ROLLBACK TO s; ALTER TABLE items RENAME second TO fourth; INSERT INTO items VALUES (1); COMMIT")
		f.exec("BEGIN; CLUSTER pg_attribute USING pg_attribute_relid_attnum_index; CLUSTER pg_enum USING pg_enum_oid_index; ROLLBACK",
			"CHECKPOINT", "TRUNCATE items", "CHECKPOINT", "ALTER TABLE items DROP fourth",
			"CHECKPOINT", fmt.Sprintf("ALTER TABLE items ADD added_%s text DEFAULT 'x'", method),
			"CHECKPOINT", fmt.Sprintf("CREATE TABLE new_%s (id int); CALL publish('new_%[1]s'); INSERT INTO new_%[1]s VALUES (1)", method),
			"INSERT INTO items VALUES (2, NULL, enum_first(NULL::color))")
		changeCount += 4
		f.expectChanges(changeCount)
	}
}

func TestRowHasTheEnumLabelOfItsWriteTime(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec("CREATE TYPE color AS ENUM ('old'); CREATE TABLE paints (color color); CALL publish('paints')")
	f.startDecoder()
	writer := f.server.Open(t)
	pgtest.Exec(t, writer, "BEGIN; INSERT INTO paints VALUES ('old')")
	f.exec("BEGIN; ALTER TYPE color RENAME VALUE 'old' TO 'new'; INSERT INTO paints VALUES ('new'); COMMIT", "INSERT INTO paints VALUES ('new')")
	pgtest.Exec(t, writer, "INSERT INTO paints VALUES ('new'); COMMIT")
	var labels []string
	for _, commit := range f.catchUp() {
		for _, c := range commit.Changes {
			labels = append(labels, string(change.Value(c.New).Data()))
		}
	}
	if expected := []string{"new", "new", "old", "new"}; !slices.Equal(labels, expected) {
		t.Fatalf("labels are %v, expected %v", labels, expected)
	}
}

func TestDatabaseMovesToAnotherTablespace(t *testing.T) {
	t.Parallel()
	f := newFixture(t, map[string]string{"allow_in_place_tablespaces": "on"})
	f.exec(itemsSQL, "CREATE TABLESPACE other LOCATION ''")
	f.startDecoder()
	f.decoder.stop()
	primary.Close(f.conn)
	maintenance, err := f.server.Connect(t.Context(), "template1", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer primary.Close(maintenance)
	pgtest.Exec(t, maintenance, "ALTER DATABASE postgres SET TABLESPACE other")
	f.conn = f.server.Open(t)
	f.exec("INSERT INTO items VALUES (1)", "ALTER TABLE items SET TABLESPACE pg_default", "INSERT INTO items VALUES (2)")
	f.decoder.begin()
	f.expectIDs(1, 2)
}

func TestDroppedPublicationIsAGap(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec(itemsSQL)
	f.startDecoder()
	f.exec("DROP PUBLICATION slipstream", "INSERT INTO items VALUES (1)")
	if err := f.decoder.waitForError(); !errors.Is(err, change.ErrGap) {
		t.Fatalf("Run returned %v, expected ErrGap", err)
	}
}

func TestEventTriggersOfSetupEqualPgoutput(t *testing.T) {
	t.Parallel()
	pgtest.RequireWALDecoder(t)
	server := pgtest.StartPrimary(t, nil)
	f := &fixture{t: t, server: server, dsn: server.TCPDSN(), conn: server.Open(t)}
	f.exec("CREATE TABLE items (id int PRIMARY KEY)")
	if err := errors.Join(CheckSupport(t.Context(), f.dsn), setup.Setup(t.Context(), f.dsn)); err != nil {
		t.Fatal(err)
	}
	f.startBoth()
	f.exec("INSERT INTO items VALUES (1)", "CREATE TABLE copied AS SELECT 1 AS id", "ALTER TABLE copied ADD PRIMARY KEY (id)",
		"BEGIN; ALTER TABLE items ADD note text; INSERT INTO items VALUES (2); DROP TABLE copied; COMMIT")
	f.compare()
	f.expectIDs(1, 2)
}
