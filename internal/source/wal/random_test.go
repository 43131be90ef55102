package wal

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/change"
	"slipstream/internal/notify"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/source/sourcetest"
	"slipstream/internal/testsupport"
)

const (
	randomTableCount   = 6
	randomSessionCount = 5
	// stableColumnCount counts the columns after the key that no DDL changes.
	stableColumnCount = 5
	randomKeyCount    = 60
)

// layoutsSQL makes each statement on a table first log the table's columns, as the primary sees them.
const layoutsSQL = `
CREATE TABLE layouts (relation oid, columns text); CALL publish('layouts');
CREATE FUNCTION log_layout() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
	INSERT INTO layouts SELECT TG_RELID, string_agg(attname || ' ' || atttypid, ' ' ORDER BY attnum)
	FROM pg_attribute WHERE attrelid = TG_RELID AND attnum > 0 AND NOT attisdropped AND attgenerated = '';
	RETURN NULL;
END $$`

func readIntegerVariable(t testing.TB, name string, defaultValue int) int {
	value, err := strconv.Atoi(cmp.Or(os.Getenv(name), strconv.Itoa(defaultValue)))
	if err != nil {
		t.Fatalf("%s: %v", name, err)
	}
	return value
}

// generator writes random SQL for tables with these stable column types.
type generator struct {
	*rand.Rand
	tables [][]typeSample
}

func (g generator) pickSample() typeSample { return typeSamples[g.IntN(len(typeSamples))] }

func (g generator) pickValue(sample typeSample) string {
	if g.IntN(5) == 0 {
		return "NULL::" + sample.name
	}
	return sample.getExpression(g.IntN(100))
}

func (g generator) pickText(choices ...string) string { return choices[g.IntN(len(choices))] }

func (g generator) generateDML() string {
	number := g.IntN(len(g.tables))
	table, key := fmt.Sprint("table_", number), g.IntN(randomKeyCount)
	var values []string
	for _, sample := range g.tables[number] {
		values = append(values, g.pickValue(sample))
	}
	column := g.IntN(stableColumnCount)
	insert := fmt.Sprintf("INSERT INTO %s SELECT id, %s FROM generate_series(%d, %d) id", table, strings.Join(values, ", "), key, key+g.IntN(3))
	switch g.IntN(8) {
	case 0:
		return insert
	case 1:
		return insert + " ON CONFLICT DO NOTHING"
	case 2, 3:
		return fmt.Sprintf("%s ON CONFLICT (id) DO UPDATE SET c%d = excluded.c%[2]d", insert, column)
	case 4:
		return fmt.Sprintf("UPDATE %s SET id = %d WHERE id = %d", table, g.IntN(randomKeyCount), key)
	case 5:
		return fmt.Sprintf("DELETE FROM %s WHERE id = %d", table, key)
	}
	return fmt.Sprintf("UPDATE %s SET c%d = %s WHERE id BETWEEN %d AND %d", table, column, values[column], key, key+g.IntN(10))
}

func (g generator) generateDDL() string {
	number := g.IntN(len(g.tables))
	alter, extra, sample := fmt.Sprintf("ALTER TABLE table_%d ", number), fmt.Sprint("extra_", g.IntN(3)), g.pickSample()
	scratch := fmt.Sprint("scratch_", g.IntN(4))
	return g.pickText(
		fmt.Sprintf("%sADD %s %s DEFAULT %s", alter, extra, sample.name, g.pickValue(sample)),
		fmt.Sprintf("%sADD %s changing DEFAULT enum_last(NULL::changing)", alter, extra),
		fmt.Sprintf("%sADD %s int GENERATED ALWAYS AS (id + 1) STORED", alter, extra),
		fmt.Sprintf("%sALTER %s DROP DEFAULT, ALTER %[2]s TYPE %s USING %s", alter, extra, sample.name, g.pickValue(sample)),
		fmt.Sprintf("%sRENAME %s TO extra_%d", alter, extra, g.IntN(3)),
		alter+"DROP "+extra,
		alter+"REPLICA IDENTITY "+g.pickText("FULL", "DEFAULT"),
		alter+g.pickText("SET (fillfactor = 50)", "RESET (fillfactor)", "OWNER TO reader", "OWNER TO postgres"),
		fmt.Sprintf(g.pickText("GRANT SELECT (%s) ON table_%d TO reader", "REVOKE SELECT (%s) ON table_%d FROM reader"), extra, number),
		fmt.Sprintf(g.pickText("TRUNCATE table_%d", "CLUSTER table_%d USING table_%[1]d_pkey", "ANALYZE table_%d"), number),
		// The label that pgoutput sends for a row that overlaps a rename depends on its caches, so writers are excluded.
		fmt.Sprintf("LOCK table_0, table_1, table_2, table_3, table_4, table_5 IN SHARE MODE; ALTER TYPE changing RENAME VALUE 'v%d' TO 'v%d'", g.IntN(4), g.IntN(4)),
		fmt.Sprintf("ALTER TYPE changing ADD VALUE 'w%d'", g.IntN(1000)),
		fmt.Sprintf("CREATE TABLE %s (value %s); CALL publish('%[1]s'); INSERT INTO %[1]s VALUES (%[3]s)", scratch, sample.name, g.pickValue(sample)),
		"DROP TABLE "+scratch,
		"CREATE TEMP TABLE temporary (id int PRIMARY KEY); DROP TABLE temporary",
	)
}

// runTransaction runs one transaction of a random shape. A failed statement rolls back to the
// innermost savepoint, or the whole transaction.
func (g generator) runTransaction(execute func(string) bool, preparedName string) {
	if g.IntN(12) == 0 {
		execute(g.pickText("CHECKPOINT", "CHECKPOINT", "VACUUM pg_class, pg_attribute, pg_type", "SELECT pg_switch_wal()",
			fmt.Sprint("VACUUM FULL table_", g.IntN(len(g.tables))), "VACUUM FULL "+g.pickText("pg_class", "pg_attribute", "pg_type", "pg_enum", "pg_publication_rel")))
		return
	}
	execute("BEGIN")
	depth := 0
	for range 1 + g.IntN(14) {
		statement := g.generateDML()
		switch choice := g.IntN(100); {
		case choice < 22:
			statement, depth = "SAVEPOINT s", depth+1
		case choice < 28 && depth > 0:
			statement, depth = "RELEASE s", depth-1
		case choice < 34 && depth > 0:
			statement = "ROLLBACK TO s"
		case choice < 48:
			// The pgoutput source relies on the row that the event triggers add.
			statement = g.generateDDL() + "; INSERT INTO slipstream.schema_change VALUES (nextval('change_ids'), 'DDL')"
		case choice < 49:
			statement = "INSERT INTO bulk SELECT generate_series(1, 9000)"
		}
		if !execute(statement) && (depth == 0 || !execute("ROLLBACK TO s")) {
			break
		}
	}
	if g.IntN(6) > 0 {
		execute(g.pickText("COMMIT", "COMMIT", "COMMIT", "ROLLBACK"))
	} else if execute("PREPARE TRANSACTION " + preparedName) {
		for !execute(g.pickText("COMMIT", "COMMIT", "ROLLBACK")+" PREPARED "+preparedName) && execute("SELECT 1 / count(*) FROM pg_prepared_xacts WHERE gid = "+preparedName) {
			time.Sleep(time.Millisecond)
		}
	}
}

// Concurrent sessions run random DML and DDL while the decoder restarts and further decoders are
// initialized. Each must equal pgoutput and the layouts that the primary logged, and the first must
// reproduce the tables' contents.
// SLIPSTREAM_WAL_SEED repeats a run's SQL, and SLIPSTREAM_WAL_TRANSACTIONS lengthens it.
func TestRandomWorkloadEqualsPgoutputAndTables(t *testing.T) {
	t.Parallel()
	seed := uint64(readIntegerVariable(t, "SLIPSTREAM_WAL_SEED", rand.IntN(1<<30)))
	t.Logf("SLIPSTREAM_WAL_SEED=%d", seed)
	f := newFixture(t, map[string]string{"deadlock_timeout": "20ms", "log_min_messages": "log", "log_checkpoints": "off", "max_wal_senders": "30"}, "--wal-segsize=1")
	f.exec(userTypesSQL, layoutsSQL, "CREATE SEQUENCE change_ids; CREATE ROLE reader; CREATE TYPE changing AS ENUM ('v0', 'v1'); CREATE TABLE bulk (id int); CALL publish('bulk')")
	schema := generator{Rand: rand.New(rand.NewPCG(seed, 0))}
	for number := range randomTableCount {
		definition := "id int PRIMARY KEY"
		var samples []typeSample
		for column := range stableColumnCount {
			samples = append(samples, schema.pickSample())
			definition += fmt.Sprintf(", c%d %s", column, samples[column].name)
		}
		schema.tables = append(schema.tables, samples)
		f.exec(fmt.Sprintf("CREATE TABLE table_%d (%s); CALL publish('table_%[1]d')", number, definition),
			fmt.Sprintf("CREATE TRIGGER log_layout BEFORE INSERT OR UPDATE OR DELETE ON table_%d EXECUTE FUNCTION log_layout()", number))
	}
	f.startBoth()
	// A walsender that is behind knows which subtransactions will be rolled back, which takes other paths in it.
	f.logical.stop()

	ctx, cancel := context.WithCancel(t.Context())
	var sessions sync.WaitGroup
	defer sessions.Wait()
	defer cancel()
	for session := range uint64(randomSessionCount) {
		conn, g := f.server.Open(t), generator{rand.New(rand.NewPCG(seed, 1+session)), schema.tables}
		pgtest.Exec(t, conn, "SET lock_timeout = '100ms'")
		for setting, value := range map[string]string{"wal_compression": g.pickText("off", "pglz", "lz4", "zstd"), "default_toast_compression": g.pickText("pglz", "lz4")} {
			if f.hasMethod(setting, value) {
				pgtest.Exec(t, conn, "SET "+setting+" = "+value)
			}
		}
		execute := func(statement string) bool {
			_, err := conn.Exec(ctx, statement)
			var serverErr *pgconn.PgError
			if err != nil && ctx.Err() == nil && (!errors.As(err, &serverErr) || serverErr.Code == "42601") {
				t.Errorf("%s: %v", statement, err)
			}
			return err == nil
		}
		transactionCount := readIntegerVariable(t, "SLIPSTREAM_WAL_TRANSACTIONS", 150)
		sessions.Go(func() {
			for index := 0; index < transactionCount && ctx.Err() == nil; index++ {
				g.runTransaction(execute, fmt.Sprintf("'session_%d'", session))
			}
		})
	}
	go func() {
		sessions.Wait()
		cancel()
	}()

	decoders := []*follower{f.decoder}
	for notify.Sleep(ctx, time.Duration(schema.IntN(300))*time.Millisecond) {
		if len(decoders) < 5 {
			late := f.newSource()
			late.config.SlotName += strconv.Itoa(len(decoders))
			if len(decoders)%2 == 1 {
				late.resumeDistance = 0
			}
			decoders = append(decoders, newFollower(t, late))
			decoders[len(decoders)-1].begin()
		}
		decoders[schema.IntN(len(decoders))].restart()
	}
	nonce := f.writeHeartbeat()
	f.logical.begin()
	copiedChangeCount := f.completeReference(nonce)
	for index, decoder := range decoders {
		if positions := f.findWrongLayouts(decoder, nonce); len(positions) > 0 {
			t.Fatalf("decoder %d delivered wrong layouts in the commits at %v", index, positions)
		}
		changeCount := f.compareFollower(decoder, nonce)
		if t.Logf("decoder %d delivered %d changes and used %d resume points", index, changeCount, decoder.resumeCount.Load()); index == 0 && changeCount-copiedChangeCount < 100 {
			t.Fatal("fewer than 100 changes were compared with pgoutput")
		}
	}
	for number := range randomTableCount {
		f.compareTable(fmt.Sprint("table_", number))
	}
}

// maxDecodingErrors is far above the number of distinct errors that the workload has by chance. One can recur at many commits.
const maxDecodingErrors = 5

// completeReference waits until pgoutput has delivered the heartbeat with nonce. PostgreSQL's own decoding fails at a few
// commits, which is a known issue. The reference takes each of those from the first decoder, and continues after it.
func (f *fixture) completeReference(nonce change.Nonce) (copiedChangeCount int) {
	messages := map[string]bool{}
	for {
		pgtest.WaitUntil(f.t, "pgoutput fails or delivers the heartbeat", func() bool {
			return len(f.logical.result) > 0 || slices.ContainsFunc(f.logical.recorder.GetCommitted(), func(c sourcetest.Transaction) bool { return c.Nonce == nonce })
		})
		if len(f.logical.result) == 0 {
			return copiedChangeCount
		}
		err, commits := f.logical.waitForError(), f.decoder.waitForNonce(nonce)
		index := slices.IndexFunc(commits, func(c sourcetest.Transaction) bool {
			return c.Position > f.logical.getPosition() && (len(c.Changes) > 0 || c.Nonce == nonce)
		})
		messages[fmt.Sprint(err)] = true
		if pgtest.GetSQLState(err) != "XX000" || index < 0 || len(messages) > maxDecodingErrors {
			f.t.Fatalf("distinct error %d of pgoutput: %v", len(messages), err)
		}
		record := change.Record{Kind: change.KindCommit, Position: commits[index].Position, CommitTime: commits[index].Time}
		if commits[index].Nonce == nonce {
			record.Kind, record.Nonce = change.KindHeartbeat, nonce
		}
		for _, copied := range commits[index].Changes {
			record.Changes, copiedChangeCount = copied.AppendTo(record.Changes), copiedChangeCount+1
		}
		f.t.Logf("PostgreSQL failed to decode the commit at %s: %v", record.Position, err)
		testsupport.RequireNoError(f.t, f.logical.Append(&record))
		if record.Kind != change.KindHeartbeat {
			f.logical.begin()
		}
	}
}

// findWrongLayouts returns the commits with a row whose layout is not the one that its statement logged.
func (f *fixture) findWrongLayouts(followed *follower, nonce change.Nonce) []change.Position {
	layoutsID := change.TableID(pgtest.QueryValue[uint32](f.t, f.conn, "SELECT 'layouts'::regclass::oid"))
	var positions []change.Position
	for _, commit := range followed.waitForNonce(nonce) {
		logged := map[change.TableID]change.Layout{}
		for _, c := range commit.Changes {
			if expected, found := logged[c.Table]; found && c.Op != change.OpTruncate && c.Layout != expected {
				positions = append(positions, commit.Position)
				break
			}
			if c.Table != layoutsID {
				continue
			}
			values, err := c.New.Split(nil)
			testsupport.RequireNoError(f.t, err)
			var names []string
			var typeOIDs []uint32
			for column := range slices.Chunk(strings.Fields(string(values[1].Data())), 2) {
				oid, err := strconv.ParseUint(column[1], 10, 32)
				testsupport.RequireNoError(f.t, err)
				names, typeOIDs = append(names, column[0]), append(typeOIDs, uint32(oid))
			}
			logged[change.TableID(binary.BigEndian.Uint32(values[0].Data()))] = change.HashLayout(names, typeOIDs)
		}
	}
	return positions
}

// compareTable applies the decoder's changes to a map, and compares its stable columns with the table.
func (f *fixture) compareTable(table string) {
	f.t.Helper()
	id := change.TableID(pgtest.QueryValue[uint32](f.t, f.conn, "SELECT $1::text::regclass::oid", table))
	rows := map[string][]change.Value{}
	for _, commit := range f.catchUp() {
		for _, c := range commit.Changes {
			if c.Table == id {
				f.applyChange(rows, c)
			}
		}
	}
	result := f.conn.PgConn().ExecParams(f.t.Context(), "SELECT id, c0, c1, c2, c3, c4 FROM "+table, nil, nil, nil, []int16{pgx.BinaryFormatCode}).Read()
	testsupport.RequireNoError(f.t, result.Err)
	if len(rows) != len(result.Rows) {
		f.t.Fatalf("%s has %d rows after applying the changes, expected %d", table, len(rows), len(result.Rows))
	}
	for _, expected := range result.Rows {
		if !slices.EqualFunc(rows[string(expected[0])], expected, func(actual change.Value, expected []byte) bool {
			return actual.IsNull() == (expected == nil) && bytes.Equal(actual.Data(), expected)
		}) {
			f.t.Fatalf("row %x of %s is %.100q, expected %.100q", expected[0], table, rows[string(expected[0])], expected)
		}
	}
}

func (f *fixture) applyChange(rows map[string][]change.Value, c change.Change) {
	if c.Op == change.OpTruncate {
		clear(rows)
		return
	}
	oldValues, oldErr := c.Old.Split(nil)
	newValues, newErr := c.New.Split(nil)
	testsupport.RequireNoError(f.t, errors.Join(oldErr, newErr))
	key := string(slices.Concat(oldValues, newValues)[0].Data())
	previous, exists := rows[key]
	if exists == (c.Op == change.OpInsert) {
		f.t.Fatalf("%c of key %x, whose existence is %t", c.Op, key, exists)
	}
	if delete(rows, key); c.Op == change.OpDelete {
		return
	}
	newValues = newValues[:1+stableColumnCount]
	for index, value := range newValues {
		if value.IsUnchanged() {
			newValues[index] = previous[index]
		}
	}
	rows[string(newValues[0].Data())] = newValues
}
