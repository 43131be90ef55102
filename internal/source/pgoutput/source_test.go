package pgoutput

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/postgres"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary"
	"slipstream/internal/primary/slot"
	"slipstream/internal/source"
)

func (h *harness) assertRunFails(history change.History, after change.Position, expected error) {
	h.Helper()
	ctx, cancel := context.WithTimeout(h.Context(), time.Minute)
	defer cancel()
	if err := h.source.Run(ctx, history, after, h.recorder); !errors.Is(err, expected) {
		h.Fatalf("Run after %s returned %v, expected %v", after, err, expected)
	}
}

func TestResumeDeliversEachCommitOnce(t *testing.T) {
	t.Parallel()
	h := newHarness(t, itemsDDL)
	initial := h.getConfirmed()
	for round := range 4 {
		h.exec(insertItems(2*round, 2*round))
		h.start()
		h.exec(insertItems(2*round+1, 2*round+1))
		h.assertTableMatches("items")
		if round == 1 {
			if confirmed := h.getConfirmed(); confirmed != initial {
				t.Errorf("the slot advanced to %s without Confirm", confirmed)
			}
			h.confirmAll()
		}
		h.stop()
	}
	if history := h.recorder.GetHistory(); history != h.history {
		t.Errorf("Reset names %+v, expected %+v", history, h.history)
	}
}

func TestGapsAndForeignHistories(t *testing.T) {
	t.Parallel()
	h := newHarness(t, itemsDDL)
	h.start()
	h.catchUp()
	h.confirmAll()
	h.stop()
	position := h.getPosition()

	h.assertRunFails(h.history, h.initial, change.ErrGap)
	h.assertRunFails(h.history, position+1<<32, change.ErrHistory)
	foreign := h.history
	foreign.SystemID++
	h.assertRunFails(foreign, position, change.ErrHistory)

	h.exec("ALTER SYSTEM SET max_slot_wal_keep_size = '1MB'")
	h.exec("SELECT pg_reload_conf()")
	pgtest.WaitUntil(t, "the slot is invalidated", func() bool {
		h.writeHeartbeat()
		h.exec("SELECT pg_switch_wal(); CHECKPOINT")
		return pgtest.QueryValue[bool](t, h.conn, "SELECT wal_status = 'lost' FROM pg_replication_slots")
	})
	h.assertRunFails(h.history, position, change.ErrGap)
	h.requireNoError(slot.Drop(t.Context(), h.conn, testSlot))
	h.assertRunFails(h.history, position, change.ErrGap)
	h.exec("SELECT pg_create_physical_replication_slot('" + testSlot + "')")
	h.assertRunFails(h.history, position, change.ErrGap)

	history, initial, err := h.source.Initialize(t.Context())
	if err != nil || history != h.history || initial <= position {
		t.Fatalf("Initialize returned %+v, %s, %v; expected a position after %s", history, initial, err, position)
	}
}

// blockingSink blocks each commit until release is closed.
type blockingSink struct {
	source.Sink
	blocked atomic.Bool
	release <-chan struct{}
}

func (s *blockingSink) Append(record *change.Record) error {
	if record.IsCommit() {
		s.blocked.Store(true)
		<-s.release
	}
	return s.Sink.Append(record)
}

func (h *harness) startBlocked() (release func()) {
	ctx, release := context.WithCancel(h.Context())
	sink := &blockingSink{Sink: h.recorder, release: ctx.Done()}
	h.startWithSink(sink)
	h.writeHeartbeat()
	h.waitUntil("the sink blocks", sink.blocked.Load)
	return release
}

func TestConnectionSurvivesBlockedSink(t *testing.T) {
	t.Parallel()
	h := newHarness(t, itemsDDL)
	release := h.startBlocked()
	h.exec("INSERT INTO items SELECT id, repeat('x', 1000) FROM generate_series(1, 20000) id")
	time.Sleep(primary.WALSenderTimeout + 2*time.Second)
	release()
	h.assertTableMatches("items")
}

func TestPrimaryShutsDownCleanly(t *testing.T) {
	t.Parallel()
	for _, blocked := range []bool{false, true} {
		t.Run(fmt.Sprintf("blocked=%t", blocked), func(t *testing.T) {
			t.Parallel()
			h := newHarness(t, itemsDDL)
			release := func() {}
			if blocked {
				release = h.startBlocked()
			} else {
				h.start()
				h.catchUp()
			}
			// The walsender's end of WAL is now past everything that can be confirmed.
			h.exec(insertItems(1, 10) + "CREATE TEMPORARY TABLE scratch ()")
			h.server.Stop()
			release()
			err := h.waitForExit()
			if !blocked && !strings.Contains(err.Error(), "ended replication") {
				t.Errorf("Run returned %v, expected the walsender to end the stream", err)
			}
			output, err := h.server.NewCommand(t.Context(), "pg_controldata", postgres.ChildDirectory+"/data").CombinedOutput()
			if err != nil || !strings.Contains(string(output), " shut down\n") {
				t.Fatalf("the primary did not shut down cleanly: %v\n%s", err, output)
			}
			h.restartServer()
			h.start()
			h.assertTableMatches("items")
		})
	}
}

func TestNeverBecomesSynchronousStandby(t *testing.T) {
	t.Parallel()
	h := newHarness(t, itemsDDL)
	h.start()
	h.catchUp()
	h.exec("ALTER SYSTEM SET synchronous_standby_names = '*'")
	h.exec("SELECT pg_reload_conf()")
	if err := h.waitForExit(); !errors.Is(err, primary.ErrSynchronousStandby) {
		t.Fatalf("Run returned %v, expected ErrSynchronousStandby", err)
	}
	h.assertRunFails(h.history, h.getPosition(), primary.ErrSynchronousStandby)
}

// discardingWriter drops its input once discard is set.
type discardingWriter struct {
	io.Writer
	discard *atomic.Bool
}

func (w discardingWriter) Write(data []byte) (int, error) {
	if w.discard.Load() {
		return len(data), nil
	}
	return w.Writer.Write(data)
}

// startProxy forwards connections to the primary. Once discard is set, the first connection, which
// is the replication connection, loses what the primary sends.
func (h *harness) startProxy(discard *atomic.Bool) (dsn string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	h.requireNoError(err)
	var group sync.WaitGroup
	forward := func(writer io.Writer, from, to net.Conn) {
		_, _ = io.Copy(writer, from)
		_ = to.Close()
	}
	group.Go(func() {
		for ; ; discard = new(atomic.Bool) {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			server, err := net.Dial("tcp", fmt.Sprintf("127.0.0.1:%d", h.server.Port()))
			if err != nil {
				h.Error(err)
				return
			}
			downstream := discardingWriter{client, discard}
			group.Go(func() { forward(server, client, server) })
			group.Go(func() { forward(downstream, server, client) })
		}
	})
	h.Cleanup(func() {
		_ = listener.Close()
		group.Wait()
	})
	return fmt.Sprintf("postgres://postgres@%s/postgres?sslmode=disable", listener.Addr())
}

func TestHalfOpenConnectionTimesOut(t *testing.T) {
	t.Parallel()
	h := newHarness(t, itemsDDL)
	var discard atomic.Bool
	h.useDSN(h.startProxy(&discard))
	h.start()
	h.catchUp()
	discard.Store(true)
	h.exec(insertItems(1, 10))
	if err := h.waitForExit(); !strings.Contains(err.Error(), "has sent nothing") {
		t.Fatalf("Run returned %v, expected a timeout", err)
	}
	h.start()
	h.assertTableMatches("items")
}

func TestSilentBusyWALSenderIsKept(t *testing.T) {
	t.Parallel()
	h := newHarness(t, itemsDDL)
	h.start()
	h.catchUp()
	// The walsender blocks on the catalog when it first looks up the table's publications.
	locker := h.server.Open(t)
	writer := h.server.Open(t)
	pgtest.Exec(t, writer, "BEGIN;"+insertItems(1, 1))
	pgtest.Exec(t, locker, "BEGIN; LOCK pg_publication_rel")
	pgtest.Exec(t, writer, "COMMIT")
	h.waitUntil("the walsender blocks", func() bool {
		return pgtest.QueryValue[bool](t, h.conn, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'walsender' AND wait_event_type = 'Lock')")
	})
	time.Sleep(primary.WALSenderTimeout/2 + 2*time.Second)
	pgtest.Exec(t, locker, "ROLLBACK")
	h.assertTableMatches("items")
}

// flushCountingSink counts the calls of Flush.
type flushCountingSink struct {
	source.Sink
	flushCount atomic.Int64
}

func (s *flushCountingSink) Flush() error {
	s.flushCount.Add(1)
	return s.Sink.Flush()
}

func TestTLSRecordsAreReadInBatches(t *testing.T) {
	t.Parallel()
	h := newHarness(t, itemsDDL)
	_, key, err := ed25519.GenerateKey(nil)
	h.requireNoError(err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour)}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	h.requireNoError(errors.Join(certificateErr, keyErr))
	// The server exports the files, so that its account owns them.
	for name, block := range map[string]*pem.Block{"server.crt": {Type: "CERTIFICATE", Bytes: certificate}, "server.key": {Type: "PRIVATE KEY", Bytes: encodedKey}} {
		oid := pgtest.QueryValue[uint32](t, h.conn, "SELECT lo_from_bytea(0, $1)", pem.EncodeToMemory(block))
		pgtest.Exec(t, h.conn, "SELECT lo_export($1, $2)", oid, name)
		h.requireNoError(os.Chmod(filepath.Join(h.server.DataDirectory(), name), 0o600))
	}
	h.exec("ALTER SYSTEM SET ssl = on")
	h.restartServer()

	const rowCount = 50000
	h.exec(insertItems(1, rowCount))
	h.useDSN(strings.Replace(h.server.TCPDSN(), "sslmode=disable", "sslmode=require", 1))
	sink := &flushCountingSink{Sink: h.recorder}
	h.startWithSink(sink)
	h.assertTableMatches("items")
	if count := sink.flushCount.Load(); count == 0 || count >= rowCount {
		t.Errorf("%d flushes for %d rows, expected one per read from the socket", count, rowCount)
	}
}
