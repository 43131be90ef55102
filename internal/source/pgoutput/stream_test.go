package pgoutput

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/postgres"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/source/sourcetest"
)

func insertItems(first, last int) string {
	return fmt.Sprintf("INSERT INTO items SELECT id, 'item ' || id FROM generate_series(%d, %d) id;", first, last)
}

func TestRowChanges(t *testing.T) {
	t.Parallel()
	h := newHarness(t, itemsDDL+`;
		CREATE TABLE wide (id int PRIMARY KEY, dropped int, amount numeric, tags text[], twice int GENERATED ALWAYS AS (id * 2) STORED, privilege aclitem);
		ALTER TABLE wide DROP dropped;
		CREATE TABLE copies (id int, body text); ALTER TABLE copies REPLICA IDENTITY FULL`)
	h.start()
	h.exec("INSERT INTO items VALUES (1, ''), (2, NULL), (3, repeat('x', 3000000)), (4, 'deleted')")
	h.exec("UPDATE items SET id = 5 WHERE id = 3; UPDATE items SET body = 'changed' WHERE id = 1; DELETE FROM items WHERE id = 4")
	h.exec("INSERT INTO copies VALUES (1, 'a'), (2, 'b'); UPDATE copies SET body = 'c'; DELETE FROM copies WHERE id = 1")
	h.exec("INSERT INTO wide (id, amount, tags, privilege) VALUES (1, 1.5, '{a}', 'postgres=r/postgres')")
	h.assertTableMatches("items")
	h.assertTableMatches("copies")
	if keyChange := h.listChanges("items")[4]; !h.splitTuple(keyChange.New)[1].IsUnchanged() || !h.splitTuple(keyChange.Old)[1].IsNull() {
		t.Errorf("the key change has Old %x and New %x, expected only the key and an unchanged marker", keyChange.Old, keyChange.New)
	}

	row := h.listChanges("wide")[0]
	if expected := change.HashLayout([]string{"id", "amount", "tags", "privilege"}, []uint32{23, 1700, 1009, 1033}); row.Layout != expected {
		t.Errorf("layout %d, expected %d", row.Layout, expected)
	}
	if text := string(h.splitTuple(row.New)[3].Data()); text != "postgres=r/postgres" {
		t.Errorf("the value of a type without a send function is %q, expected its text", text)
	}

	h.exec("TRUNCATE items, copies;" + insertItems(1, 10))
	h.assertTableMatches("items")
	h.assertTableMatches("copies")
	if count := h.recorder.CountRecords(change.KindChunk); count != 3 {
		t.Errorf("the transactions produced %d chunks, expected only the large value, the rows before it and the row after it", count)
	}
}

func TestValuesKeepTheDatabaseEncoding(t *testing.T) {
	t.Parallel()
	h := newHarness(t, itemsDDL+"; ALTER DATABASE postgres SET client_encoding = 'UTF8'", "--encoding=LATIN1")
	h.start()
	h.exec("INSERT INTO items VALUES (1, chr(233))")
	h.catchUp()
	if text := string(h.splitTuple(h.listChanges("items")[0].New)[1].Data()); text != "\xe9" {
		t.Errorf("value %q, expected the LATIN1 byte", text)
	}
}

func TestSchemaChangeRows(t *testing.T) {
	t.Parallel()
	h := newHarness(t, itemsDDL)
	h.start()
	h.exec(insertItems(1, 1) + `
		INSERT INTO slipstream.schema_change (id, definition) VALUES (-1, 'payload'), (-2, NULL);
		UPDATE slipstream.schema_change SET definition = 'updated' WHERE id < 0;
		DELETE FROM slipstream.schema_change WHERE id < 0;
		SELECT pg_logical_emit_message(true, 'slipstream', 'forged');` + insertItems(2, 2))
	h.catchUp()
	var summary []string
	for _, c := range h.recorder.GetCommitted()[0].Changes {
		summary = append(summary, string(c.Op)+string(c.Payload))
	}
	if expected := []string{"I", "Spayload", "I"}; !slices.Equal(summary, expected) {
		t.Errorf("changes %q, expected %q", summary, expected)
	}
}

func TestStreamedTransactions(t *testing.T) {
	t.Parallel()
	h := newHarness(t, itemsDDL)
	h.start()
	large := h.server.Open(t)
	pgtest.Exec(t, large, "BEGIN;"+insertItems(1, 100)+"SAVEPOINT a; SAVEPOINT b;"+insertItems(101, 10000)+"RELEASE b;"+insertItems(10001, 20000))
	h.catchUp()
	if count := h.recorder.CountOpenChanges(); count < 10000 {
		t.Fatalf("%d changes arrived before the commit, expected at least 10000", count)
	}
	pgtest.Exec(t, large, "ROLLBACK TO a")
	h.exec(insertItems(101, 200))
	pgtest.Exec(t, large, insertItems(201, 9000)+"COMMIT")
	h.assertTableMatches("items")

	for _, ending := range []string{"ROLLBACK", "PREPARE TRANSACTION 'p'"} {
		pgtest.Exec(t, large, "BEGIN;"+insertItems(30000, 40000))
		h.catchUp()
		pgtest.Exec(t, large, ending)
		h.assertTableMatches("items")
	}
	h.exec("COMMIT PREPARED 'p'")
	h.assertTableMatches("items")
	for kind, expected := range map[change.Kind]int{change.KindStreamCommit: 2, change.KindStreamAbort: 1} {
		if count := h.recorder.CountRecords(kind); count != expected {
			t.Errorf("%d records of kind %q, expected %d", count, kind, expected)
		}
	}
}

func TestExceptionBlocks(t *testing.T) {
	t.Parallel()
	h := newHarness(t, itemsDDL)
	h.start()
	h.exec(`DO $$ BEGIN FOR i IN 1..70000 LOOP
		BEGIN INSERT INTO items VALUES (i - (i % 7 = 0)::int, 'v' || i); EXCEPTION WHEN unique_violation THEN NULL; END;
		END LOOP; END $$`)
	h.assertTableMatches("items")
}

func TestLostSubtransactionAbortAfterReconnect(t *testing.T) {
	t.Parallel()
	h := newHarness(t, itemsDDL)
	h.start()
	large := h.server.Open(t)
	pgtest.Exec(t, large, "BEGIN;"+insertItems(1, 1)+"SAVEPOINT a;"+insertItems(2, 50001))
	h.catchUp()
	h.confirmAll()
	h.stop()
	h.start()
	pgtest.Exec(t, large, insertItems(50002, 50002))
	h.catchUp()
	pgtest.Exec(t, large, "ROLLBACK TO a; RELEASE a")
	h.exec(insertItems(2, 10))
	pgtest.Exec(t, large, insertItems(11, 9000)+"COMMIT")
	h.assertTableMatches("items")
}

func TestLostSubtransactionAbortOfToastedValue(t *testing.T) {
	t.Parallel()
	h := newHarness(t, itemsDDL)
	// pg_xact_status takes 64-bit ids, which differ from the stream's only in a later epoch.
	h.server.Stop()
	if output, err := h.server.NewCommand(t.Context(), "pg_resetwal", "--epoch=3", postgres.ChildDirectory+"/data").CombinedOutput(); err != nil {
		t.Fatalf("pg_resetwal: %v\n%s", err, output)
	}
	h.restartServer()
	h.initialize()
	h.start()
	large := h.server.Open(t)
	pgtest.Exec(t, large, "BEGIN;"+insertItems(1, 1)+"SAVEPOINT a; INSERT INTO items VALUES (2, repeat('x', 12000000))")
	h.catchUp()
	pgtest.Exec(t, large, "ROLLBACK TO a; RELEASE a")
	h.exec(insertItems(2, 2))
	pgtest.Exec(t, large, insertItems(3, 3)+"COMMIT")
	h.assertTableMatches("items")
}

// The commit is decoded while pg_xact_status reports its subtransactions as in progress.
func TestCommitThatWaitsForSynchronousStandby(t *testing.T) {
	t.Parallel()
	h := newHarness(t, itemsDDL)
	h.exec("ALTER SYSTEM SET synchronous_standby_names = 'absent'")
	h.restartServer()
	h.start()
	large := h.server.Open(t)
	pgtest.Exec(t, large, "BEGIN; SAVEPOINT a;"+insertItems(1, 9000)+"SAVEPOINT b; INSERT INTO items VALUES (0, repeat('x', 12000000))")
	h.catchUp()
	committed := make(chan error, 1)
	go func() { committed <- large.PgConn().Exec(t.Context(), "ROLLBACK TO b; COMMIT").Close() }()
	h.waitUntil("the commit arrives", func() bool { return h.recorder.CountRecords(change.KindStreamCommit) == 1 })
	if count := pgtest.QueryValue[int](t, h.conn, "SELECT count(*) FROM items"); count != 0 {
		t.Fatalf("%d rows are visible on the primary, expected the commit to be waiting", count)
	}
	h.exec("ALTER SYSTEM RESET synchronous_standby_names")
	h.exec("SELECT pg_reload_conf()")
	h.requireNoError(<-committed)
	h.assertTableMatches("items")
}

func TestRelationDefinitionsOfStreams(t *testing.T) {
	t.Parallel()
	h := newHarness(t, itemsDDL+"; CREATE TABLE others (id int PRIMARY KEY)")
	h.start()
	large := h.server.Open(t)

	// The definition of others reaches the client only inside the stream.
	pgtest.Exec(t, large, "INSERT INTO others SELECT generate_series(1, 5000)")
	h.exec("INSERT INTO others VALUES (0)")
	h.assertTableMatches("others")

	// The stream's definition of items is outdated when it commits.
	pgtest.Exec(t, large, "BEGIN; UPDATE others SET id = id; SAVEPOINT a;"+insertItems(1, 5000))
	h.catchUp()
	pgtest.Exec(t, large, "ROLLBACK TO a")
	h.exec("ALTER TABLE items ADD extra int")
	h.exec("INSERT INTO items VALUES (1, 'a', 1)")
	pgtest.Exec(t, large, "COMMIT")
	h.exec("INSERT INTO items VALUES (2, 'b', 2)")
	h.assertTableMatches("items")

	// The stream's definition is rolled back.
	pgtest.Exec(t, large, "BEGIN; UPDATE others SET id = id; SAVEPOINT a; ALTER TABLE items ADD discarded int;"+insertItems(3, 5000))
	h.catchUp()
	pgtest.Exec(t, large, "ROLLBACK TO a; COMMIT")
	h.exec("INSERT INTO items VALUES (3, 'c', 3)")
	h.assertTableMatches("items")
}

func TestTransactionEndedByCrash(t *testing.T) {
	t.Parallel()
	h := newHarness(t, itemsDDL)
	h.start()
	h.exec(insertItems(1, 20000))
	pgtest.Exec(t, h.server.Open(t), "BEGIN; UPDATE items SET body = 'lost'")
	h.catchUp()
	h.stop()
	// The walsender notices a dead transaction only on a catalog cache miss. This commit fills the cache.
	h.exec(insertItems(0, 0))
	pgtest.Exec(t, h.server.Open(t), "BEGIN;"+insertItems(20001, 40000))
	h.writeHeartbeat()
	h.server.Kill()
	h.restartServer()

	chunkCount := h.recorder.CountRecords(change.KindChunk)
	h.start()
	h.exec("UPDATE items SET body = 'survives' WHERE id < 10")
	h.assertTableMatches("items")
	if count := h.recorder.CountRecords(change.KindChunk) - chunkCount; count != 0 {
		t.Errorf("%d chunks of dead transactions arrived after the crash", count)
	}
}

// The walsender finds that the savepoint was rolled back while it streams it, and discards the
// snapshot that the concurrent DDL has queued. In the first case the wrong row has the right layout.
func TestStreamThatMissedConcurrentDDLIsDecodedAgain(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		ddl        string
		reconnects bool
	}{
		"replaced column":              {"ALTER TABLE target DROP amount, ADD amount int", false},
		"replaced column, reconnected": {"ALTER TABLE target DROP amount, ADD amount int", true},
		"chunk caused by the DDL's commit": {`ALTER TABLE target DROP amount, ADD amount int;
			DO $$ BEGIN FOR i IN 1..100 LOOP EXECUTE format('CREATE TABLE filler_%s (note text)', i); END LOOP; END $$`, false},
		"added column":    {"ALTER TABLE target ADD extra int DEFAULT 7", false},
		"rewritten table": {"VACUUM FULL target", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newHarness(t, itemsDDL+"; CREATE TABLE target (id int PRIMARY KEY, amount int); CREATE TABLE uncached (id int PRIMARY KEY)")
			large := h.server.Open(t)
			pgtest.Exec(t, large, "BEGIN;"+insertItems(1, 1)+"SAVEPOINT a; INSERT INTO uncached VALUES (1)")
			h.exec(test.ddl)
			if test.reconnects {
				h.start()
				h.catchUp()
				h.stop()
			}
			pgtest.Exec(t, large, insertItems(2, 3000)+"ROLLBACK TO a; INSERT INTO target VALUES (1, 42); COMMIT")
			h.start()
			h.assertTableMatches("target")
			h.assertTableMatches("items")

			// Streaming is on again.
			pgtest.Exec(t, large, "BEGIN;"+insertItems(5000, 20000))
			h.waitUntil("the next transaction is streamed", func() bool { h.writeHeartbeat(); return h.recorder.CountOpenChanges() > 0 })
		})
	}
}

// The stream misses ddl and then inserts into target. It is decoded again only if it can depend on ddl.
func TestStreamIsDecodedAgainOnlyIfItDependsOnMissedDDL(t *testing.T) {
	t.Parallel()
	h := newHarness(t, itemsDDL+`; CREATE TYPE state AS ENUM ('open'); CREATE TYPE pair AS (a int); CREATE DOMAIN pairs AS pair[];
		CREATE TABLE others (id int PRIMARY KEY); CREATE TABLE keyless (id int); CREATE TABLE plain (id int PRIMARY KEY);
		CREATE TABLE states (id int PRIMARY KEY, state state DEFAULT 'open'); CREATE TABLE nested (id int PRIMARY KEY, pairs pairs DEFAULT '{(1)}');
		CREATE TABLE uncached (id int PRIMARY KEY)`)
	h.start()
	large := h.server.Open(t)
	for index, test := range []struct {
		ddl, ownDDL, target string
		connectionCount     int
	}{
		{"ALTER TABLE others ADD a int", "", "plain", 0},
		{"ALTER TABLE others ADD b int", "", "states", 0},
		{"TRUNCATE others", "", "nested", 0},
		{"CREATE INDEX ON plain (id)", "", "plain", 0},
		{"CREATE VIEW report AS TABLE plain; CREATE FUNCTION get_one() RETURNS int RETURN 1", "", "plain", 0},
		{"ALTER TYPE state ADD VALUE 'paid'", "", "plain", 0},
		{"ALTER TABLE plain ADD a int DEFAULT 7", "", "plain", 1},
		{"ALTER TYPE state RENAME VALUE 'open' TO 'new'", "", "states", 1},
		{"ALTER TYPE pair ADD ATTRIBUTE b int", "", "nested", 1},
		{"ALTER TABLE others ADD c int", "ALTER TABLE plain ADD other others;", "plain", 1},
		{"ALTER TABLE others ADD FOREIGN KEY (id) REFERENCES plain", "ALTER TABLE plain ADD b int DEFAULT 7;", "plain", 1},
		{"CLUSTER plain USING plain_pkey", "ALTER TABLE plain ADD c int DEFAULT 7;", "plain", 1},
		{"CREATE TRIGGER skip BEFORE UPDATE ON states FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()", "ALTER TABLE states ADD a int DEFAULT 7;", "states", 1},
		{"ALTER TABLE keyless ADD PRIMARY KEY (id)", "", "keyless", 1},
	} {
		h.exec("TRUNCATE others, plain, states, nested, uncached")
		resume := h.suspendWALSender()
		resetCount := h.recorder.CountRecords(change.KindReset)
		first := index * 10000
		pgtest.Exec(t, large, "BEGIN;"+insertItems(first, first)+"SAVEPOINT a; INSERT INTO uncached VALUES (1)")
		h.exec(test.ddl)
		pgtest.Exec(t, large, insertItems(first+1, first+3000)+"ROLLBACK TO a")
		h.writeHeartbeat()
		pgtest.Exec(t, large, test.ownDDL+"INSERT INTO "+test.target+" (id) VALUES (1); COMMIT")
		resume()
		h.assertTableMatches(test.target)
		if count := h.recorder.CountRecords(change.KindReset) - resetCount; count != test.connectionCount {
			t.Errorf("%s, then an insert into %s: %d new connections, expected %d", test.ddl, test.target, count, test.connectionCount)
		}
	}
	h.assertTableMatches("items")
}

// The chunks of an unpublished table end without a row, as an interrupted chunk does.
func TestStreamWithoutRollbackIsNotDecodedAgain(t *testing.T) {
	t.Parallel()
	h := newHarness(t, itemsDDL+"; CREATE TABLE keyless (id int)")
	h.start()
	large := h.server.Open(t)
	pgtest.Exec(t, large, "BEGIN; COMMENT ON TABLE items IS 'own DDL';"+insertItems(1, 1)+"INSERT INTO keyless SELECT generate_series(1, 3000)")
	h.exec("CREATE TABLE created (id int PRIMARY KEY)")
	pgtest.Exec(t, large, "INSERT INTO created VALUES (1); COMMIT")
	h.assertTableMatches("created")
	if count := h.recorder.CountRecords(change.KindReset); count != 1 {
		t.Errorf("%d connections, expected 1", count)
	}
}

// A rolled-back version of a pg_class row is vacuumed, and the same transaction reuses its item pointer. Decoding then takes the
// new version for as old as the discarded one, and finds two rows with one relfilenode (PostgreSQL's bug 19555).
func (h *harness) commitUndecodableTransaction() {
	const pointerSQL = "SELECT ctid::text FROM pg_class WHERE relname = 'renamed'"
	writer := h.server.Open(h.T)
	for isReused := false; !isReused; {
		h.exec("VACUUM (INDEX_CLEANUP on) pg_class")
		pgtest.Exec(h.T, writer, "ROLLBACK; BEGIN; SAVEPOINT a; ALTER TABLE target RENAME TO renamed")
		discarded := pgtest.QueryValue[string](h.T, writer, pointerSQL)
		pgtest.Exec(h.T, writer, "ROLLBACK TO a")
		h.exec("VACUUM (INDEX_CLEANUP on) pg_class")
		pgtest.Exec(h.T, writer, "COMMENT ON TABLE items IS 'a later command'; INSERT INTO target VALUES (1); ALTER TABLE target RENAME TO renamed")
		isReused = pgtest.QueryValue[string](h.T, writer, pointerSQL) == discarded
	}
	pgtest.Exec(h.T, writer, "COMMIT")
}

func TestRepeatedDecodingErrorIsAGap(t *testing.T) {
	t.Parallel()
	h := newHarness(t, itemsDDL+"; CREATE TABLE target (id int PRIMARY KEY)")
	firstFixedVersions := map[int]int{14: 140025, 15: 150020, 16: 160016, 17: 170012, 18: 180007}
	if version := pgtest.QueryValue[int](t, h.conn, "SELECT current_setting('server_version_num')::int"); version >= firstFixedVersions[version/10000] {
		t.Skipf("version %d has the fix", version)
	}
	h.commitUndecodableTransaction()
	for count := 1; count <= maxDecodingFailures; count++ {
		h.start()
		pgtest.WaitUntil(t, "the source stops", func() bool { return len(h.done) > 0 })
		err := h.waitForExit()
		if !strings.Contains(err.Error(), "unexpected duplicate") || errors.Is(err, change.ErrGap) != (count == maxDecodingFailures) {
			t.Fatalf("attempt %d of %d ended with: %v", count, maxDecodingFailures, err)
		}
	}
	h.initialize()
	h.recorder = &sourcetest.Recorder{}
	h.start()
	h.exec(insertItems(1, 10))
	h.assertTableMatches("items")
}
