package pgoutput

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
)

const (
	randomRoundCount = 60
	randomStepCount  = 10

	insertSQL = "INSERT INTO %s (id) VALUES (nextval('ids'))"
	updateSQL = "UPDATE %s SET amount = amount + 1 WHERE id = (SELECT id FROM %[1]s ORDER BY id DESC LIMIT 1 FOR UPDATE SKIP LOCKED)"
	// bulkInsertSQL exceeds the logical_decoding_work_mem of smallChunks.
	bulkInsertSQL = "INSERT INTO %s SELECT nextval('ids') FROM generate_series(1, 600)"

	randomSchemaSQL = `
		CREATE TYPE state AS ENUM ('s0'); CREATE TYPE pair AS (a int); CREATE DOMAIN pairs AS pair[]; CREATE SEQUENCE ids;
		CREATE TABLE t0 (id int PRIMARY KEY, amount int DEFAULT 1);
		CREATE TABLE t1 (id int PRIMARY KEY, amount int DEFAULT 1);
		CREATE TABLE t2 (id int PRIMARY KEY, amount int DEFAULT 1, state state DEFAULT 's0');
		CREATE TABLE t3 (id int PRIMARY KEY, amount int DEFAULT 1, pairs pairs DEFAULT '{(1)}');
		CREATE TABLE t4 (id int NOT NULL, amount int DEFAULT 1);
		CREATE TABLE bulk (id int PRIMARY KEY); CREATE TABLE unpublished (id int); CREATE TABLE uncached (id int PRIMARY KEY);
		CREATE TABLE toasted (id int PRIMARY KEY, body text DEFAULT repeat('x', 100000)); ALTER TABLE toasted ALTER body SET STORAGE EXTERNAL`
	randomTableCount = 5
)

// randomSession is a connection, with the row changes that the primary has reported for its open transaction.
type randomSession struct {
	conn    *pgx.Conn
	isOpen  bool
	changes []change.Change
	// savepoints holds the length of changes at each savepoint.
	savepoints []int
}

// randomWorkload interleaves the statements of several sessions, one at a time.
type randomWorkload struct {
	*harness
	random   *rand.Rand
	sessions []*randomSession
	// expected holds the committed row changes in commit order.
	expected []change.Change
	// favoredTable is drawn more often than the others during one round.
	favoredTable int
	// nameCount makes names and default values unique.
	nameCount int
}

// Each round runs while the walsender is stopped, so it decodes savepoints after their rollback. Every row change
// must equal what RETURNING gave its writer. SLIPSTREAM_PGOUTPUT_SEEDS sets the number of seeds.
func TestRandomSavepointsAgainstDDL(t *testing.T) {
	t.Parallel()
	seedCount, err := strconv.Atoi(cmp.Or(os.Getenv("SLIPSTREAM_PGOUTPUT_SEEDS"), "2"))
	if err != nil {
		t.Fatalf("SLIPSTREAM_PGOUTPUT_SEEDS: %v", err)
	}
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := &randomWorkload{harness: newHarness(t, randomSchemaSQL), random: rand.New(rand.NewPCG(seed, 0))}
			for range 3 {
				w.sessions = append(w.sessions, &randomSession{conn: w.server.Open(t)})
				pgtest.Exec(t, w.sessions[len(w.sessions)-1].conn, "SET lock_timeout = '1ms'")
			}
			w.exec("SET lock_timeout = '1ms'")
			w.start()
			for range randomRoundCount {
				w.runRound()
			}
			for _, session := range w.sessions {
				w.endTransaction(session, true)
			}
			for _, index := range w.random.Perm(len(dependentWrites)) {
				w.runDependentRound(dependentWrites[index])
			}
			w.catchUp()
			w.assertChangesMatch()
			t.Logf("%d row changes, %d connections", len(w.expected), w.recorder.CountRecords(change.KindReset))
		})
	}
}

func (w *randomWorkload) runRound() {
	if w.random.IntN(10) == 0 {
		// A new source does not know the earlier schema changes.
		w.stop()
		w.useDSN(w.server.TCPDSN() + smallChunks)
		w.start()
	}
	defer w.suspendWALSender()()
	w.favoredTable = w.random.IntN(randomTableCount)
	for range randomStepCount {
		if w.random.IntN(6) > 0 {
			w.runStep(w.sessions[w.random.IntN(len(w.sessions))])
		} else if w.random.IntN(4) == 0 {
			w.writeHeartbeat()
		} else {
			w.tryStatement(w.conn, w.drawDDL())
		}
	}
}

// dependentWrite is a write whose decoding depends on DDL of another object than its table, or on the writer's own DDL.
type dependentWrite struct {
	setUp, ddl, ownDDL, table string
	// isSpilled makes a new connection spill the savepoint, so that the server sends no Stream Abort.
	isSpilled bool
}

// dependentWrites are too rare among independent draws, so each has a round of its own.
var dependentWrites = []dependentWrite{
	{ddl: "DO $$ BEGIN EXECUTE format('ALTER TYPE state RENAME VALUE %L TO %L', enum_first(NULL::state), 'last'); END $$", table: "t2"},
	{ddl: "ALTER TYPE pair ADD ATTRIBUTE last int", table: "t3"},
	{setUp: "ALTER TABLE t4 REPLICA IDENTITY NOTHING", ddl: "ALTER TABLE t4 REPLICA IDENTITY FULL", table: "t4"},
	{setUp: "CREATE TABLE part (id int PRIMARY KEY)", ddl: "ALTER TABLE part ADD last int", ownDDL: "ALTER TABLE t1 ADD part part DEFAULT '(1,2)'", table: "t1"},
	{ddl: "CLUSTER t2 USING t2_pkey", ownDDL: "ALTER TABLE t2 ADD last int DEFAULT 7", table: "t2"},
	{ddl: "CLUSTER t0 USING t0_pkey", ownDDL: "ALTER TABLE t0 ADD last int DEFAULT 7", table: "t0", isSpilled: true},
}

func (w *randomWorkload) runDependentRound(write dependentWrite) {
	s := w.sessions[w.random.IntN(len(w.sessions))]
	w.exec("RESET lock_timeout;" + write.setUp)
	resume := w.suspendWALSender()
	if write.isSpilled {
		resume()
		resume = w.start
	}
	defer resume()
	pgtest.Exec(w.T, s.conn, "RESET lock_timeout; BEGIN")
	w.writeRows(s, "bulk", bulkInsertSQL)
	w.addSavepoint(s)
	if write.isSpilled {
		for range 8 { // The server reads 4,096 spilled changes at a time.
			w.writeRows(s, "bulk", bulkInsertSQL)
		}
		w.writeRows(s, "uncached", insertSQL)
		w.catchUp()
		w.stop()
		w.exec(write.ddl)
	} else {
		w.writeRows(s, "uncached", insertSQL)
		w.exec(write.ddl)
		w.writeRows(s, "bulk", bulkInsertSQL)
	}
	w.rollBackTo(s, 0)
	pgtest.Exec(w.T, s.conn, write.ownDDL)
	w.writeRows(s, write.table, insertSQL)
	w.endTransaction(s, true)
}

// suspendWALSender waits until a streaming walsender has caught up, and stops it until resume is called.
func (h *harness) suspendWALSender() (resume func()) {
	var pid int
	h.waitUntil("a streaming walsender has caught up", func() bool {
		const pidSQL = `SELECT coalesce(max(pid), 0) FROM pg_stat_activity JOIN pg_replication_slots ON pid = active_pid WHERE query LIKE '%streaming ''true''%'`
		pid = pgtest.QueryValue[int](h.T, h.conn, pidSQL)
		h.catchUp()
		return pid != 0 && pid == pgtest.QueryValue[int](h.T, h.conn, pidSQL)
	})
	// A walsender that is stopped while it holds a lock would block the other sessions.
	h.waitUntil("the walsender is stopped while idle", func() bool {
		h.requireNoError(syscall.Kill(pid, syscall.SIGSTOP))
		isIdle := pgtest.QueryValue[bool](h.T, h.conn, "SELECT coalesce(wait_event ILIKE 'WalSenderWaitForWAL', false) FROM pg_stat_activity WHERE pid = $1", pid)
		if !isIdle {
			h.requireNoError(syscall.Kill(pid, syscall.SIGCONT))
		}
		return isIdle
	})
	return func() { h.requireNoError(syscall.Kill(pid, syscall.SIGCONT)) }
}

func (w *randomWorkload) drawTable() string {
	if w.random.IntN(2) == 0 {
		return fmt.Sprint("t", w.favoredTable)
	}
	return fmt.Sprint("t", w.random.IntN(randomTableCount))
}

func (w *randomWorkload) drawDDL() string {
	statements := []string{
		"ALTER TABLE {table} DROP amount, ADD amount int DEFAULT {n}",
		"ALTER TABLE {table} DROP amount, ADD amount int DEFAULT {n}",
		"ALTER TABLE {table} DROP IF EXISTS extra, ADD extra text DEFAULT 'x{n}'",
		"ALTER TABLE {table} ALTER amount TYPE " + []string{"int", "bigint"}[w.random.IntN(2)],
		"ALTER TABLE {table} REPLICA IDENTITY FULL",
		"ALTER TABLE t4 REPLICA IDENTITY " + []string{"FULL", "NOTHING"}[w.random.IntN(2)],
		"CREATE OR REPLACE TRIGGER skip BEFORE UPDATE ON {table} FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()",
		"DROP TABLE t1; CREATE TABLE t1 (id int PRIMARY KEY, amount int DEFAULT {n})",
		"DROP INDEX IF EXISTS {table}_amount; CREATE INDEX {table}_amount ON {table} (amount)",
		"COMMENT ON TABLE {table} IS '{n}'; GRANT SELECT ON {table} TO PUBLIC",
		"CREATE OR REPLACE FUNCTION get_number() RETURNS int LANGUAGE sql AS 'SELECT {n}'",
		// A type that changes under an open writer makes replicas copy the table, whatever the source has sent.
		"LOCK t2; DO $$ BEGIN EXECUTE format('ALTER TYPE state RENAME VALUE %L TO ''s{n}''', enum_first(NULL::state)); END $$",
		"LOCK t3; ALTER TYPE pair ADD ATTRIBUTE a{n} int",
		"TRUNCATE {table}",
		"CLUSTER t0 USING t0_pkey; CLUSTER t2 USING t2_pkey",
		"ANALYZE {table}",
		// Its invalidation messages exceed the server's memory limit, so its commit causes chunks.
		"ALTER TABLE {table} DROP amount, ADD amount int DEFAULT {n}; DO $$ BEGIN FOR i IN 1..40 LOOP CREATE TEMP TABLE filler (note text); DROP TABLE filler; END LOOP; END $$",
	}
	w.nameCount++
	return strings.NewReplacer("{table}", w.drawTable(), "{n}", strconv.Itoa(w.nameCount)).Replace(statements[w.random.IntN(len(statements))])
}

// tryStatement reports false if sql needs a lock that another session holds.
func (w *randomWorkload) tryStatement(conn *pgx.Conn, sql string) bool {
	const lockNotAvailable, queryCanceled = "55P03", "57014"
	err := conn.PgConn().Exec(w.Context(), sql).Close()
	if state := pgtest.GetSQLState(err); err != nil && state != lockNotAvailable && state != queryCanceled {
		w.Fatalf("%s: %v", sql, err)
	}
	return err == nil
}

func (w *randomWorkload) runStep(s *randomSession) {
	if !s.isOpen {
		pgtest.Exec(w.T, s.conn, "BEGIN")
		s.isOpen = true
	}
	switch choice := w.random.IntN(20); {
	case choice < 4:
		w.rollBackAroundDDL(s)
	case choice < 6:
		w.writeRows(s, w.drawTable(), insertSQL)
	case choice < 7:
		w.writeRows(s, w.drawTable(), updateSQL)
	case choice < 10:
		w.writeBulk(s)
	case choice < 13:
		w.addSavepoint(s)
		w.writeRows(s, w.drawTable(), insertSQL)
	case choice < 16 && len(s.savepoints) > 0:
		w.writeBulk(s)
		w.rollBackTo(s, w.random.IntN(len(s.savepoints)))
		w.writeRows(s, w.drawTable(), insertSQL)
	case choice == 16:
		w.runOwnDDL(s)
	case choice > 16:
		w.endTransaction(s, w.random.IntN(6) > 0)
	}
}

// rollBackAroundDDL makes the stream miss the DDL: the walsender never gets to cache a table that only rolled-back changes use.
func (w *randomWorkload) rollBackAroundDDL(s *randomSession) {
	if w.random.IntN(2) == 0 {
		for _, session := range w.sessions {
			w.endTransaction(session, true)
		}
		pgtest.Exec(w.T, s.conn, "BEGIN")
		s.isOpen = true
	}
	w.addSavepoint(s)
	w.writeRows(s, "uncached", insertSQL)
	for range 1 + w.random.IntN(2) {
		w.tryStatement(w.conn, w.drawDDL())
	}
	if w.random.IntN(4) > 0 {
		w.writeBulk(s)
	}
	w.rollBackTo(s, len(s.savepoints)-1)
	if w.random.IntN(2) == 0 {
		w.writeHeartbeat()
	}
	if w.random.IntN(4) == 0 {
		w.runOwnDDL(s)
	}
	for count := w.random.IntN(4); count > 0 && s.isOpen; count-- {
		w.writeRows(s, w.drawTable(), insertSQL)
	}
}

func (w *randomWorkload) runOwnDDL(s *randomSession) {
	// DDL that is rolled back to a savepoint can cause the error of TestRepeatedDecodingErrorIsAGap.
	// The walsender waits for the lock on a composite type, so that one must not outlast the round.
	if ddl := w.drawDDL(); len(s.savepoints) == 0 && !strings.Contains(ddl, "pair") && !w.tryStatement(s.conn, ddl) {
		w.endTransaction(s, false)
	}
}

// writeBulk makes the server send a chunk, which can end without a row, or spill changes to disk.
func (w *randomWorkload) writeBulk(s *randomSession) {
	switch w.random.IntN(6) {
	case 0:
		w.writeRows(s, "unpublished", bulkInsertSQL)
	case 1:
		w.writeRows(s, "toasted", insertSQL)
	default:
		w.writeRows(s, "bulk", bulkInsertSQL)
	}
}

func (w *randomWorkload) addSavepoint(s *randomSession) {
	pgtest.Exec(w.T, s.conn, fmt.Sprint("SAVEPOINT s", len(s.savepoints)))
	s.savepoints = append(s.savepoints, len(s.changes))
}

func (w *randomWorkload) rollBackTo(s *randomSession, index int) {
	pgtest.Exec(w.T, s.conn, fmt.Sprintf("ROLLBACK TO s%d; RELEASE s%[1]d", index))
	s.changes, s.savepoints = s.changes[:s.savepoints[index]], s.savepoints[:index]
}

func (w *randomWorkload) endTransaction(s *randomSession, commits bool) {
	if commits {
		pgtest.Exec(w.T, s.conn, "COMMIT")
		w.expected = append(w.expected, s.changes...)
	} else {
		pgtest.Exec(w.T, s.conn, "ROLLBACK")
	}
	*s = randomSession{conn: s.conn}
}

// writeRows runs the INSERT or UPDATE in format on table, unless another session's lock prevents it.
func (w *randomWorkload) writeRows(s *randomSession, table, format string) {
	// Reading a size takes a new lock, so the session sees the latest changes of types.
	if !w.tryStatement(s.conn, "SAVEPOINT attempt; SELECT pg_relation_size('pg_am'); LOCK "+table+" IN ROW EXCLUSIVE MODE; RELEASE attempt") {
		pgtest.Exec(w.T, s.conn, "ROLLBACK TO attempt; RELEASE attempt")
		return
	}
	id := pgtest.QueryValue[uint32](w.T, s.conn, "SELECT $1::text::regclass::oid", table)
	isPublished := pgtest.QueryValue[bool](w.T, s.conn, "SELECT slipstream.is_published($1)", id)
	op := change.OpInsert
	if format == updateSQL {
		op = change.OpUpdate
	}
	result := s.conn.PgConn().ExecParams(w.Context(), fmt.Sprintf(format, table)+" RETURNING *", nil, nil, nil, []int16{pgx.BinaryFormatCode})
	first := len(s.changes)
	for result.NextRow() {
		if isPublished {
			s.changes = append(s.changes, change.Change{Op: op, Table: change.TableID(id), New: encodeTuple(result.Values())})
		}
	}
	_, err := result.Close()
	w.requireNoError(err)

	var names []string
	var typeOIDs []uint32
	w.requireNoError(s.conn.QueryRow(w.Context(), `SELECT array_agg(attname::text ORDER BY attnum), array_agg(atttypid ORDER BY attnum)
		FROM pg_attribute WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped`, id).Scan(&names, &typeOIDs))
	for index := first; index < len(s.changes); index++ {
		s.changes[index].Layout = change.HashLayout(names, typeOIDs)
	}
}

func (w *randomWorkload) assertChangesMatch() {
	var actual []change.Change
	for _, committed := range w.recorder.GetCommitted() {
		actual = append(actual, committed.Changes...)
	}
	actual = slices.DeleteFunc(actual, func(c change.Change) bool { return c.Op == change.OpSchema || c.Op == change.OpTruncate })
	for index := range min(len(actual), len(w.expected)) {
		if a, e := actual[index], w.expected[index]; a.Op != e.Op || a.Table != e.Table || a.Layout != e.Layout || !bytes.Equal(a.New, e.New) {
			w.Fatalf("row change %d is %c of table %d with layout %d and row %.200x, expected %c of %d with %d and %.200x",
				index, a.Op, a.Table, a.Layout, a.New, e.Op, e.Table, e.Layout, e.New)
		}
	}
	if len(actual) != len(w.expected) {
		w.Fatalf("%d row changes were decoded, expected %d", len(actual), len(w.expected))
	}
}
