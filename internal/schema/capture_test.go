package schema

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/capture"
	"slipstream/internal/schema/description"
	"slipstream/internal/testsupport"
)

// statementLog has a line for each statement of a session, which starts with the time at which it ended.
type statementLog []string

func (l *statementLog) exec(t *testing.T, conn *pgx.Conn, sql string) error {
	startTime := time.Now()
	_, err := conn.Exec(t.Context(), sql)
	*l = append(*l, fmt.Sprintf("%s backend %d, %v: %s: error %v", time.Now().Format("15:04:05.000000"), conn.PgConn().PID(), time.Since(startTime), sql, err))
	return err
}

func TestRandomConcurrentDDL(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE ROLE alice; CREATE TYPE e AS ENUM (); CREATE TABLE p (id int PRIMARY KEY) PARTITION BY LIST (id)`)
	statements := []string{
		"CREATE TABLE t%[1]d (id int PRIMARY KEY, c%[2]d int)", "CREATE TABLE t%[1]d PARTITION OF p FOR VALUES IN (%[1]d)", "DROP TABLE t%[1]d CASCADE",
		"ALTER TABLE t%[1]d RENAME TO t%[2]d", "ALTER TABLE t%[1]d ADD c%[2]d int DEFAULT 7", "ALTER TABLE t%[1]d DROP c%[2]d CASCADE",
		"ALTER TABLE t%[1]d RENAME c%[1]d TO c%[2]d", "ALTER TABLE t%[1]d ALTER c%[2]d TYPE bigint", "ALTER TABLE p ADD c%[2]d int", "ALTER TABLE p DROP c%[2]d CASCADE",
		"ALTER TABLE p DETACH PARTITION t%[1]d", "ALTER TABLE p ATTACH PARTITION t%[1]d FOR VALUES IN (%[1]d)",
		"CREATE INDEX i%[1]d ON t%[2]d (c%[1]d)", "DROP INDEX i%[1]d", "ALTER INDEX i%[1]d RENAME TO i%[2]d",
		"CREATE OR REPLACE VIEW v%[1]d AS SELECT id FROM t%[2]d", "GRANT SELECT (c%[2]d) ON t%[1]d TO alice", "REVOKE ALL ON t%[1]d FROM alice",
		"ALTER TYPE e ADD VALUE 'l%[1]d'", "ALTER TYPE e RENAME VALUE 'l%[1]d' TO 'm%[2]d'", "INSERT INTO t%[1]d (id) VALUES (%[1]d)",
	}
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	logs := make([]statementLog, 3)
	defer func() { // The seed does not determine the interleaving.
		if t.Failed() {
			lines := slices.Concat(logs...)
			slices.Sort(lines)
			t.Logf("statements:\n%s\npayloads:\n%s", strings.Join(lines, "\n"), bytes.Join(p.payloads, []byte("\n")))
		}
	}()
	var sessions sync.WaitGroup
	for index := range uint64(3) {
		conn := p.primaryServer.Open(t)
		pgtest.Exec(t, conn, "SET lock_timeout = '50ms'")
		sessions.Go(func() {
			random, log := rand.New(rand.NewPCG(seed, index)), &logs[index]
			for range 100 {
				// Most statements fail or conflict, which is part of the test.
				_ = log.exec(t, conn, choose(random.IntN(3) == 0, "BEGIN ISOLATION LEVEL REPEATABLE READ", "BEGIN"))
				for range 3 {
					statement := fmt.Sprintf(statements[random.IntN(len(statements))], random.IntN(4), random.IntN(4))
					if err := log.exec(t, conn, "SAVEPOINT s;"+statement); err != nil {
						_, _ = conn.Exec(t.Context(), "ROLLBACK TO s")
					}
				}
				_ = log.exec(t, conn, choose(random.IntN(8) == 0, "ROLLBACK", "COMMIT"))
			}
		})
	}
	sessions.Wait()
	p.run("")
	p.copyTables()
	p.checkMatch()
}

func TestTypeChangeDuringAWrite(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TYPE e AS ENUM ('a', 'b'); CREATE TYPE c AS (e e);
		CREATE TABLE written (id int PRIMARY KEY, v c[]); CREATE TABLE idle (id int PRIMARY KEY, v c[]); INSERT INTO idle VALUES (0, '{(a)}')`)
	writer := p.primaryServer.Open(t)
	for index, migration := range []string{
		"ALTER TYPE e RENAME VALUE 'a' TO 'swap'; ALTER TYPE e RENAME VALUE 'b' TO 'a'; ALTER TYPE e RENAME VALUE 'swap' TO 'b'",
		"ALTER TYPE c ADD ATTRIBUTE n int",
	} {
		pgtest.Exec(t, writer, fmt.Sprintf("BEGIN; INSERT INTO written VALUES (%d, '{(a)}')", index))
		p.exec(migration)
		pgtest.Exec(t, writer, "COMMIT")
		p.run("")
		if copied := p.copyTables(); !slices.Equal(copied, []string{"written"}) {
			t.Errorf("%s: copied %q, expected only the table with an open writer", migration, copied)
		}
		p.checkMatch()
	}
}

func TestCommandAndRelayPublishTheSameTable(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TYPE e AS ENUM ('a'); CREATE TABLE t (k int PRIMARY KEY, v e); INSERT INTO t VALUES (1, 'a')")
	p.exec(deferTableSQL)
	relay, user := p.primaryServer.Open(t), p.primaryServer.Open(t)
	pgtest.Exec(t, relay, "BEGIN; SELECT slipstream.update_deferred_tables()")
	result := startStatement(t, user, "CREATE CAST (e AS text) WITH INOUT AS IMPLICIT") // It locks no table.
	p.waitUntilBlocked(user, result)
	pgtest.Exec(t, relay, "COMMIT")
	p.must(<-result)
	p.checkConverges()
}

func TestSeedDetectsRenameAfterItsSnapshot(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, `CREATE SCHEMA s; CREATE TYPE e AS ENUM ('a'); CREATE TYPE unused AS ENUM ('a'); CREATE FUNCTION f() RETURNS int RETURN 1;
		CREATE TABLE t (id int PRIMARY KEY, a int, b int); CREATE TABLE "Dropped" (id int PRIMARY KEY, e unused); CREATE VIEW v AS SELECT a FROM t`)
	source := p.primaryServer.Open(t)
	for migration, isRename := range map[string]bool{
		`TRUNCATE t; ALTER TABLE t DROP b; DROP TABLE "Dropped"; DROP TYPE unused; GRANT ALL ON ALL FUNCTIONS IN SCHEMA public TO PUBLIC`: false,
		"ALTER VIEW v RENAME TO w":             true,
		"ALTER TABLE t RENAME a TO c":          true,
		"ALTER FUNCTION f RENAME TO g":         true,
		"ALTER SCHEMA s RENAME TO s2":          true,
		"ALTER TYPE e RENAME VALUE 'a' TO 'b'": true,
	} {
		pgtest.Exec(t, source, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1")
		p.exec(migration)
		if _, err := readDescriptions(t.Context(), source); isRename && !errors.Is(err, ErrConcurrentDDL) || !isRename && err != nil {
			t.Errorf("%s: error %v; expected ErrConcurrentDDL: %t", migration, err, isRename)
		}
		pgtest.Exec(t, source, "ROLLBACK")
	}
}

func TestStatementSucceedsWhenCaptureFails(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
	p.run(skipGuardSQL + "DROP FUNCTION slipstream.describe_indexes")
	p.exec("ALTER TABLE t DROP CONSTRAINT t_pkey; UPDATE t SET id = 2")
	p.exec(capture.InstallSQL())
	if err := p.replay(); !errors.Is(err, description.ErrReseed) {
		t.Fatalf("replay: %v, expected ErrReseed", err)
	}
	p.seed(p.primary)
	p.checkRefused("TABLE t", "no primary key")
}

func TestCaptureIsInvisibleToUsers(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE ROLE alice LOGIN IN ROLE pg_write_all_data; CREATE SCHEMA alice AUTHORIZATION alice; CREATE TABLE other (id int PRIMARY KEY);
		CREATE TABLE audit (id serial PRIMARY KEY, tag text);
		CREATE FUNCTION record_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.audit (tag) VALUES (tg_tag); END';
		CREATE EVENT TRIGGER audit ON ddl_command_end WHEN TAG IN ('ALTER PUBLICATION', 'ALTER TABLE') EXECUTE FUNCTION record_ddl()`)
	alice, err := p.connect(p.primaryServer.TCPDSN(), "alice")
	p.must(err)
	pgtest.Exec(t, alice, "CREATE TABLE t (id int PRIMARY KEY); ALTER TABLE t SET UNLOGGED; ALTER TABLE t SET LOGGED")
	pgtest.Exec(t, alice, "ALTER TABLE t ADD a int /* ; ALTER TABLE other SET UNLOGGED */")
	checkError(t, alice, "INSERT INTO slipstream.schema_change VALUES (1, '{}')", "permission denied")
	checkError(t, alice, "SELECT slipstream.describe_database()", "permission denied")
	p.run("ALTER TABLE audit ADD note text; SET session_replication_role = replica; CREATE TABLE late (id int PRIMARY KEY); RESET ALL")
	if copied := p.copyTables(); len(copied) > 0 {
		t.Errorf("copied %q, expected no table", copied)
	}
	p.checkMatch()
	if tags := p.queryLines(p.primary, "SELECT DISTINCT tag FROM audit"); !slices.Equal(tags, []string{"ALTER TABLE"}) {
		t.Errorf("the user's event trigger saw %q, expected only ALTER TABLE", tags)
	}

	p.exec("CREATE TEMP TABLE scratch (id serial PRIMARY KEY); CREATE INDEX ON scratch (id); CREATE TEMP VIEW w AS TABLE scratch; DROP TABLE scratch CASCADE")
	p.must(capture.RecordAccess(t.Context(), p.primary, true))
	if count := pgtest.QueryValue[int](t, p.primary, `SELECT count(*) FROM pg_logical_slot_peek_binary_changes('test', NULL, NULL,
			'proto_version', '1', 'publication_names', 'slipstream') WHERE get_byte(data, 0) = ascii('I')`); count != 0 {
		t.Errorf("temporary objects and an idle poll made %d schema changes, expected none", count)
	}
}

// The catalog rows that a command reads must not grow with the number of other objects.
func TestCaptureReadsOnlyTouchedObjects(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, `DO $$ BEGIN FOR n IN 1..200 LOOP EXECUTE format('CREATE TABLE t%s (id int PRIMARY KEY, a text)', n); END LOOP; END $$`)
	// The count would also include the dead rows that the slot keeps, and the reads that follow autovacuum's invalidations.
	p.exec("SELECT pg_drop_replication_slot('test')")
	p.exec("ALTER SYSTEM SET autovacuum = off")
	p.primaryServer.Stop()
	testsupport.RequireNoError(t, p.primaryServer.Start(t.Context()))
	p.primary = p.primaryServer.Open(t)
	rowsRead := pgtest.QueryValue[string](t, p.primary, `SELECT format('SELECT sum(pg_stat_get_xact_tuples_returned(o))::bigint FROM unnest(%L::oid[]) o',
		array_agg(oid)) FROM pg_class WHERE relnamespace = 'pg_catalog'::regnamespace`)
	const commands = `CREATE TABLE n (id int PRIMARY KEY); ALTER TABLE n ADD b int; ALTER TABLE n ALTER b SET DEFAULT 1; CREATE INDEX ON n (b); ALTER TABLE n DROP b;
		CREATE VIEW v AS TABLE n; CREATE FUNCTION f() RETURNS int RETURN 1; DROP FUNCTION f; DROP TABLE n CASCADE`
	countRows := func() int {
		p.exec("VACUUM ANALYZE")
		p.exec(commands) // It plans the queries.
		p.exec("BEGIN")
		defer p.exec("COMMIT")
		before := pgtest.QueryValue[int](t, p.primary, rowsRead)
		p.exec(commands)
		return pgtest.QueryValue[int](t, p.primary, rowsRead) - before
	}
	before := countRows()
	p.exec(`DO $$ BEGIN FOR n IN 201..400 LOOP EXECUTE format('CREATE TABLE t%s (id int PRIMARY KEY, a text)', n); END LOOP; END $$`)
	after := countRows()
	if after-before > 300 {
		t.Errorf("the commands read %d catalog rows with 200 tables and %d with 400", before, after)
	}
}

func TestNonUTF8Database(t *testing.T) {
	t.Parallel()
	for encoding, text := range map[string]string{"LATIN1": "caf\xe9\xe2\x80\xa8", "EUC_JP": "\xc6\xfc\xcb\xdc", "SQL_ASCII": "\xc3\xa9\xff"} {
		t.Run(encoding, func(t *testing.T) {
			t.Parallel()
			p := startPrimary(t, fmt.Sprintf(`CREATE TYPE e AS ENUM ('%[1]s'); CREATE TABLE "%[1]s" ("%[1]s" e PRIMARY KEY)`, text), "--encoding", encoding)
			p.seed(p.primary)
			p.run(fmt.Sprintf(`INSERT INTO "%[1]s" VALUES ('%[1]s'); ALTER TABLE "%[1]s" ADD "a%[1]s" text DEFAULT '%[1]s\"'; CREATE VIEW v AS TABLE "%[1]s"`, text))
			p.checkMatch()
			p.seed(p.reader)
			p.checkMatch()
		})
	}
}

func TestDatabaseLocale(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, "", "--locale", "C.utf8")
	p.seed(p.primary)
	p.checkSameResult("SELECT upper(U&'\\00e9') || datcollate || datctype FROM pg_database WHERE datname = current_database()")
}

func FuzzParsePayload(f *testing.F) {
	f.Add([]byte(`{"version": 1, "xid": "7", "snapshot": "5:9:6", "entries": [{"mode": "set", "class": "column", "oid": 1, "sub": 2,
		"definition": {"name": "caf` + "\xe9" + `", "type": {"sql": "text", "id": 25}, "privileges": [{"role": 0}]}}]}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		parsed, err := description.ParsePayload(encoded)
		if err != nil {
			return
		}
		if !parsed.Includes(parsed.XID) {
			t.Errorf("transaction %d does not include itself", parsed.XID)
		}
		for _, e := range parsed.Entries {
			_, _ = e.Definition.Decode()
		}
	})
}

func TestSeedScansNoCatalogPerTable(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, `DO $$ BEGIN FOR n IN 1 .. 60 LOOP EXECUTE format('CREATE TABLE t%s (id serial PRIMARY KEY, a text UNIQUE)', n); END LOOP; END $$`)
	if p.getPrimaryVersion() < 15 {
		t.Skip("pg_stat_force_next_flush requires PostgreSQL 15")
	}
	p.seed(p.primary)
	pgtest.Exec(t, p.store, "SELECT pg_stat_force_next_flush()")
	if scanned := p.queryLines(p.store, "SELECT relname::text FROM pg_stat_sys_tables WHERE seq_scan >= 60 AND seq_tup_read > 1000"); len(scanned) > 0 {
		t.Errorf("the seed scanned %q once per table", scanned)
	}
}
