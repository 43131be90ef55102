package pgoutput

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary"
	"slipstream/internal/primary/setup"
	"slipstream/internal/source"
	"slipstream/internal/source/sourcetest"
)

const (
	testSlot    = "slipstream_test"
	itemsDDL    = "CREATE TABLE items (id int PRIMARY KEY, body text); ALTER TABLE items ALTER body SET STORAGE EXTERNAL"
	smallChunks = "&logical_decoding_work_mem=64kB"
)

// harness is a prepared primary with an initialized source.
type harness struct {
	*testing.T
	server   *pgtest.Server
	conn     *pgx.Conn
	source   source.Source
	recorder *sourcetest.Recorder
	history  change.History
	initial  change.Position
	// done receives the result of the running Source.Run. It is nil while none runs.
	done   chan error
	cancel context.CancelFunc
}

func newHarness(t *testing.T, ddl string, initdbArguments ...string) *harness {
	t.Helper()
	server := pgtest.StartPrimary(t, nil, initdbArguments...)
	h := &harness{T: t, server: server, conn: server.Open(t), recorder: &sourcetest.Recorder{}}
	h.exec(ddl)
	h.requireNoError(setup.Setup(t.Context(), server.TCPDSN()))
	h.useDSN(server.TCPDSN() + smallChunks)
	h.initialize()
	t.Cleanup(func() {
		if h.done != nil {
			h.cancel()
			_ = h.waitForExit()
		}
	})
	return h
}

func (h *harness) initialize() {
	var err error
	h.history, h.initial, err = h.source.Initialize(h.Context())
	h.requireNoError(err)
}

// restartServer stops the primary if it is running, and starts it.
func (h *harness) restartServer() {
	h.server.Stop()
	h.requireNoError(h.server.Start(h.Context()))
	h.conn = h.server.Open(h.T)
}

func (h *harness) useDSN(dsn string) {
	h.source = New(source.Config{PrimaryDSN: dsn, SlotName: testSlot})
}

func (h *harness) requireNoError(err error) {
	h.Helper()
	if err != nil {
		h.Fatal(err)
	}
}

func (h *harness) exec(sql string) {
	h.Helper()
	pgtest.Exec(h.T, h.conn, sql)
}

func (h *harness) getPosition() change.Position {
	if committed := h.recorder.GetCommitted(); len(committed) > 0 {
		return committed[len(committed)-1].Position
	}
	return h.initial
}

// start runs the source from the recorder's last commit.
func (h *harness) start() { h.startWithSink(h.recorder) }

func (h *harness) startWithSink(sink source.Sink) {
	ctx, cancel := context.WithCancel(h.Context())
	done, after := make(chan error, 1), h.getPosition()
	h.cancel, h.done = cancel, done
	go func() { done <- h.source.Run(ctx, h.history, after, sink) }()
}

func (h *harness) waitForExit() error {
	err := <-h.done
	h.cancel()
	h.done = nil
	return err
}

func (h *harness) stop() {
	h.Helper()
	h.cancel()
	if err := h.waitForExit(); !errors.Is(err, context.Canceled) {
		h.Fatalf("Run returned %v, expected context.Canceled", err)
	}
}

// waitUntil waits for condition, and fails if the source stops.
func (h *harness) waitUntil(description string, condition func() bool) {
	h.Helper()
	pgtest.WaitUntil(h.T, description, func() bool {
		if len(h.done) > 0 {
			h.Fatalf("Run returned while waiting until %s: %v", description, h.waitForExit())
		}
		return condition()
	})
}

func (h *harness) writeHeartbeat() change.Nonce {
	h.Helper()
	var nonce change.Nonce
	_, _ = rand.Read(nonce[:])
	h.requireNoError(primary.WriteHeartbeat(h.Context(), h.conn, "test", nonce))
	return nonce
}

// catchUp waits until the source has processed all WAL written so far.
func (h *harness) catchUp() {
	h.Helper()
	nonce := h.writeHeartbeat()
	h.waitUntil("the heartbeat arrives", func() bool {
		return slices.ContainsFunc(h.recorder.GetCommitted(), func(t sourcetest.Transaction) bool { return t.Nonce == nonce })
	})
}

func (h *harness) confirmAll() {
	h.Helper()
	position := h.getPosition()
	h.source.Confirm(position)
	h.waitUntil("the slot is confirmed", func() bool { return h.getConfirmed() == position.String() })
}

func (h *harness) getConfirmed() string {
	return pgtest.QueryValue[string](h.T, h.conn, "SELECT confirmed_flush_lsn::text FROM pg_replication_slots")
}

// listChanges returns the committed changes of a table.
func (h *harness) listChanges(table string) []change.Change {
	id := change.TableID(pgtest.QueryValue[uint32](h.T, h.conn, "SELECT $1::text::regclass::oid", table))
	var changes []change.Change
	for _, committed := range h.recorder.GetCommitted() {
		for _, c := range committed.Changes {
			if c.Table == id {
				changes = append(changes, c)
			}
		}
	}
	return changes
}

func (h *harness) splitTuple(tuple change.Tuple) []change.Value {
	values, err := tuple.Split(nil)
	h.requireNoError(err)
	return values
}

// replayTable returns the rows that the committed changes produce in a table whose first column is its key.
func (h *harness) replayTable(table string) map[string]string {
	h.Helper()
	rows := map[string]string{}
	for _, c := range h.listChanges(table) {
		if c.Op == change.OpTruncate {
			clear(rows)
			continue
		}
		oldValues, newValues := h.splitTuple(c.Old), h.splitTuple(c.New)
		key := string(slices.Concat(oldValues, newValues)[0])
		previous, exists := rows[key]
		if exists == (c.Op == change.OpInsert) {
			h.Fatalf("change %q of key %x: row exists = %t", c.Op, key, exists)
		}
		delete(rows, key)
		var row []byte
		for index, value := range newValues {
			if value.IsUnchanged() {
				value = h.splitTuple(change.Tuple(previous))[index]
			}
			row = append(row, value...)
		}
		if c.Op != change.OpDelete {
			rows[string(newValues[0])] = string(row)
		}
	}
	return rows
}

func encodeTuple(values [][]byte) (tuple change.Tuple) {
	for _, value := range values {
		if value == nil {
			tuple = tuple.AppendNull()
		} else {
			tuple = tuple.AppendData(value)
		}
	}
	return tuple
}

// assertTableMatches compares the replayed table with the primary's, in binary format.
func (h *harness) assertTableMatches(table string) {
	h.Helper()
	h.catchUp()
	result := h.conn.PgConn().ExecParams(h.Context(), "TABLE "+table, nil, nil, nil, []int16{pgx.BinaryFormatCode})
	expected := map[string]string{}
	for result.NextRow() {
		row := encodeTuple(result.Values())
		expected[string(h.splitTuple(row)[0])] = string(row)
	}
	_, err := result.Close()
	h.requireNoError(err)
	if actual := h.replayTable(table); !maps.Equal(actual, expected) {
		h.Fatalf("table %s: the %d replayed rows differ from the primary's %d rows", table, len(actual), len(expected))
	}
}
