package schema

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/capture"
	"slipstream/internal/testsupport"
)

func TestIdentityIndexIsDroppedConcurrentlyWithoutARelay(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE ROLE alice; CREATE TABLE t (id int NOT NULL); CREATE UNIQUE INDEX i ON t (id); CREATE INDEX other ON t (id);
		ALTER TABLE t REPLICA IDENTITY USING INDEX i, OWNER TO alice`)
	reader, migration := p.primaryServer.Open(t), p.primaryServer.Open(t)
	pgtest.Exec(t, migration, "SET ROLE alice")
	pgtest.Exec(t, migration, "DROP INDEX CONCURRENTLY other")
	p.must(p.replayLog())
	p.checkMatch()

	pgtest.Exec(t, reader, "BEGIN; TABLE t")
	pgtest.Exec(t, migration, "SET lock_timeout = '50ms'")
	checkError(t, migration, "DROP INDEX CONCURRENTLY i", "lock timeout") // Its first transaction has committed.
	pgtest.Exec(t, reader, "UPDATE t SET id = 1; COMMIT")
	p.must(p.replayLog())
	p.checkRefused("TABLE t", "index is missing or invalid")
	pgtest.Exec(t, migration, "RESET lock_timeout")
	pgtest.Exec(t, migration, "DROP INDEX CONCURRENTLY i")
	if count := pgtest.QueryValue[int](t, migration, "SELECT count(*) FROM pg_cursors WHERE is_holdable"); count != 0 {
		t.Errorf("the session has %d holdable cursors, expected 0", count)
	}
}

func TestSetUnloggedSucceeds(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE ROLE alice; CREATE TABLE commented (id int PRIMARY KEY); CREATE TABLE delegated (id int PRIMARY KEY);
		CREATE TABLE formatted (id int PRIMARY KEY); CREATE TABLE concatenated (id int PRIMARY KEY);
		CREATE TABLE enclosed (id int PRIMARY KEY); CREATE TABLE dense (id int PRIMARY KEY);
		CREATE TABLE "a;b" (id int PRIMARY KEY); CREATE TABLE literal (id text PRIMARY KEY);
		CREATE FUNCTION unlog() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN ALTER TABLE delegated SET UNLOGGED; END'`)
	for table, sql := range map[string]string{
		"commented":    "ALTER /* a; /* nested */ */ TABLE -- b\n commented SET/**/UNLOGGED",
		"enclosed":     "ALTER TABLE IF EXISTS ONLY (public.enclosed) SET UNLOGGED",
		`"a;b"`:        `ALTER TABLE "a;b" SET UNLOGGED`,
		"literal":      "ALTER TABLE literal ALTER id SET DEFAULT ';', SET UNLOGGED",
		"dense":        `alter table"dense"set unlogged`,
		"delegated":    "SET SESSION AUTHORIZATION alice; SELECT unlog(); RESET SESSION AUTHORIZATION",
		"formatted":    "DO $$ BEGIN EXECUTE format('ALTER TABLE %I.%I SET UNLOGGED', 'public', 'formatted'); END $$",
		"concatenated": "DO $$ DECLARE n text := 'concatenated'; BEGIN EXECUTE 'ALTER TABLE ' || n || ' SET UNLOGGED'; END $$",
	} {
		p.run(sql)
		p.checkRefused("TABLE "+table, "unlogged")
	}
}

func TestPreparedLabelRenameBlocksNoWriter(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TYPE state AS ENUM ('open', 'canceled'); CREATE TABLE booking (id int PRIMARY KEY, state state)")
	p.exec("BEGIN; ALTER TYPE state RENAME VALUE 'canceled' TO 'cancelled'; PREPARE TRANSACTION 'migration'")
	writer := p.primaryServer.Open(t)
	pgtest.Exec(t, writer, "BEGIN; LOCK booking IN ROW EXCLUSIVE MODE NOWAIT; INSERT INTO booking VALUES (1, 'canceled')")
	p.exec("COMMIT PREPARED 'migration'")
	pgtest.Exec(t, writer, "COMMIT")
	p.must(p.replay())
	p.copyTables()
	p.checkMatch()
}

func TestStagingPublicationsAwaitTheReadersOfOlderSlots(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, "")
	p.exec("SET slipstream.is_own_command = on; UPDATE slipstream.capture_state SET staging_xid = NULL, staging_versions = NULL")
	for _, name := range capture.PublicationNames[1:] {
		p.exec("DROP PUBLICATION " + name)
	}
	p.exec("RESET slipstream.is_own_command")
	p.exec("SELECT pg_create_logical_replication_slot('slipstream_older', 'pgoutput')")
	p.exec(capture.InstallSQL())
	isStaged := func() bool {
		defer p.exec("ROLLBACK")
		p.exec("BEGIN; CREATE TABLE t (id int PRIMARY KEY)")
		return pgtest.QueryValue[bool](t, p.primary, "SELECT pubname <> 'slipstream' FROM pg_publication_tables WHERE tablename = 't'")
	}
	const enableSQL = "SELECT slipstream.enable_staging_publications('slipstream_older')"
	if pgtest.QueryValue[bool](t, p.primary, enableSQL) || isStaged() {
		t.Error("a staging publication is used while a slot is older than it")
	}
	p.exec("SELECT pg_copy_logical_replication_slot('slipstream_older', 'saved'), pg_drop_replication_slot('slipstream_older')")
	if isStaged() {
		t.Error("a staging publication is used while an older relay lacks its slot, as after a failover")
	}
	p.exec("SELECT pg_copy_logical_replication_slot('saved', 'slipstream_older')")
	pgtest.WaitUntil(t, "the slot has passed the creation of the publications", func() bool {
		p.exec("CHECKPOINT; SELECT pg_replication_slot_advance('slipstream_older', pg_current_wal_lsn())")
		return pgtest.QueryValue[bool](t, p.primary, enableSQL)
	})
	if actual, expected := isStaged(), p.getPrimaryVersion() >= 15; actual != expected {
		t.Errorf("isStaged = %t, expected %t", actual, expected)
	}
}

func TestTransactionPrefersAnEmptyStagingPublication(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, "")
	p.exec("BEGIN; CREATE TABLE unmoved (id int PRIMARY KEY); SET TRANSACTION READ ONLY; COMMIT")
	pgtest.Exec(t, p.primaryServer.Open(t), "BEGIN; CREATE TABLE job (id int PRIMARY KEY)")
	pgtest.WaitUntil(t, "a poll has moved the committed table", func() bool {
		p.must(capture.UpdateDeferredTables(t.Context(), p.primary))
		return pgtest.QueryValue[bool](t, p.primary, "SELECT pubname = 'slipstream' FROM pg_publication_tables WHERE tablename = 'unmoved'")
	})
}

func TestReadOnlyCommitOfATypeChangeSucceeds(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TYPE state AS ENUM ('a'); CREATE TYPE pair AS (a int);
		CREATE TABLE booking (state state PRIMARY KEY, value pair); INSERT INTO booking VALUES ('a', '(1)')`)
	const commitSQL = "; SET TRANSACTION READ ONLY; COMMIT"
	p.run("BEGIN; ALTER TYPE state RENAME VALUE 'a' TO 'b'" + commitSQL)
	p.run("BEGIN ISOLATION LEVEL SERIALIZABLE; ALTER TYPE state RENAME VALUE 'b' TO 'c'; ALTER TYPE pair ADD ATTRIBUTE b int" + commitSQL)
	p.checkMatch()

	pgtest.Exec(t, p.primaryServer.Open(t), "BEGIN; DELETE FROM booking")
	_, err := p.primary.Exec(t.Context(), "BEGIN; ALTER TYPE state RENAME VALUE 'c' TO 'd'"+commitSQL)
	testsupport.ExpectKnownIssue(t, "A few statements fail on the primary", "read-only transaction", err)
}

func TestParallelRestoreCanBeginWithAnyObject(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, "")
	restore := p.primaryServer.Open(t)
	pgtest.Exec(t, restore, "SELECT set_config('search_path', '', false)")
	statements := []string{
		"CREATE TRIGGER discard_restored_row BEFORE INSERT ON slipstream.heartbeat FOR EACH ROW EXECUTE FUNCTION slipstream.discard_restored_row();",
		"CREATE PUBLICATION slipstream WITH (publish = 'insert, update, delete, truncate');",
		"ALTER TABLE ONLY slipstream.heartbeat\n    ADD CONSTRAINT heartbeat_pkey PRIMARY KEY (relay);",
	}
	for firstIndex := range statements {
		for offset := range statements {
			pgtest.Exec(t, restore, statements[(firstIndex+offset)%len(statements)])
		}
		p.exec(capture.InstallSQL())
	}
}
