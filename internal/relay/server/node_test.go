package server

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/relay"
	"slipstream/internal/source"
	"slipstream/internal/source/wal"
	"slipstream/internal/testsupport"
)

// primaryFixture is a relay that Run runs on a real primary with the table items.
type primaryFixture struct {
	t       *testing.T
	primary *pgtest.Server
	config  Config
	stop    func()
}

func newPrimaryFixture(t *testing.T, sourceName string) *primaryFixture {
	f := &primaryFixture{t: t, primary: pgtest.StartPrimary(t, nil)}
	f.config = Config{
		PrimaryDSN: f.primary.TCPDSN(), DataDirectory: t.TempDir(), Source: sourceName, Logger: newTestLogger(t),
		ListenAddress: fmt.Sprint("127.0.0.1:", pgtest.FindFreePort(t)), AdminAddress: fmt.Sprint("127.0.0.1:", pgtest.FindFreePort(t)),
	}
	f.exec("CREATE TABLE items (id int PRIMARY KEY)")
	f.start()
	t.Cleanup(func() { f.stop() })
	f.waitForState(admin.RelayStreaming)
	return f
}

func forEachSource(t *testing.T, test func(*testing.T, *primaryFixture)) {
	t.Parallel()
	for _, name := range []string{SourcePgoutput, SourceWAL} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if name == SourceWAL {
				pgtest.RequireWALDecoder(t)
			}
			test(t, newPrimaryFixture(t, name))
		})
	}
}

func (f *primaryFixture) start() {
	config := f.config
	f.stop = runInBackground(f.t, func(ctx context.Context) error { return Run(ctx, config) })
}

func (f *primaryFixture) exec(sql string) {
	f.t.Helper()
	conn := f.primary.Open(f.t)
	defer conn.Close(f.t.Context())
	pgtest.Exec(f.t, conn, sql)
}

func (f *primaryFixture) fetch(path string) []byte {
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get("http://" + f.config.AdminAddress + path)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return body
}

func (f *primaryFixture) waitForStatus(description string, condition func(admin.RelayStatus) bool) (status admin.RelayStatus) {
	f.t.Helper()
	pgtest.WaitUntil(f.t, description, func() bool {
		status = admin.RelayStatus{}
		return json.Unmarshal(f.fetch("/status"), &status) == nil && condition(status)
	})
	return status
}

func (f *primaryFixture) waitForState(state admin.RelayState) admin.RelayStatus {
	f.t.Helper()
	return f.waitForStatus("the relay is "+state, func(status admin.RelayStatus) bool { return status.State == state })
}

func (f *primaryFixture) getClientConfig() relay.ClientConfig {
	return relay.ClientConfig{Addresses: []string{f.config.ListenAddress}, Name: "test", AdminURL: "http://[::]:9", Logger: f.config.Logger}
}

// subscribe reads from the start of the log.
func (f *primaryFixture) subscribe() *testSubscriber {
	hold, err := relay.Hold(testsupport.NewContext(f.t), f.getClientConfig())
	testsupport.RequireNoError(f.t, err)
	defer hold.Close()
	return subscribeWith(f.t, f.getClientConfig(), hold.History, hold.CompleteFrom)
}

// checkItems reads up to a proof of freshness, and compares the inserted ids with those from firstID on in the table.
func (f *primaryFixture) checkItems(subscriber *testSubscriber, firstID int32) {
	f.t.Helper()
	position, err := subscriber.requestProof(testsupport.NewContext(f.t))
	testsupport.RequireNoError(f.t, err)
	subscriber.readThrough(position)
	var actual []int32
	for _, transaction := range subscriber.Committed {
		for encoded := transaction.Changes; len(encoded) > 0; {
			var row change.Change
			encoded, err = row.Decode(encoded)
			testsupport.RequireNoError(f.t, err)
			if row.Op == change.OpInsert {
				actual = append(actual, int32(binary.BigEndian.Uint32(change.Value(row.New).Data())))
			}
		}
	}
	slices.Sort(actual)
	expected := pgtest.QueryValue[[]int32](f.t, f.primary.Open(f.t), "SELECT array_agg(id ORDER BY id) FROM items WHERE id >= $1", firstID)
	if !slices.Equal(actual, expected) {
		f.t.Fatalf("the subscriber has %d inserts, which differ from the table's %d rows", len(actual), len(expected))
	}
}

func TestRestartsOfRelayAndPrimaryLoseNothing(t *testing.T) {
	forEachSource(t, func(t *testing.T, f *primaryFixture) {
		subscriber, large := f.subscribe(), f.primary.Open(t)
		pgtest.Exec(t, large, `BEGIN; INSERT INTO items SELECT generate_series(1000, 30000);
			SAVEPOINT a; INSERT INTO items SELECT generate_series(40000, 70000); ROLLBACK TO a`)
		f.exec("INSERT INTO items VALUES (1)")
		f.checkItems(subscriber, 0)
		testsupport.RequireNoError(t, subscriber.readUntil(testsupport.NewContext(t), func() bool { return subscriber.CountOpenStreams() == 1 }))

		f.stop()
		f.exec("INSERT INTO items VALUES (2)")
		f.start()
		f.checkItems(subscriber, 0)
		pgtest.Exec(t, large, "COMMIT")
		f.checkItems(subscriber, 0)

		f.primary.Kill()
		f.stop()
		f.start()
		f.waitForStatus("the relay names the outage", func(status admin.RelayStatus) bool {
			return status.State == admin.RelayConnecting && strings.Contains(status.Reason, "refused")
		})
		testsupport.RequireNoError(t, f.primary.Start(t.Context()))
		f.exec("INSERT INTO items VALUES (3)")
		f.checkItems(subscriber, 0)

		// A promotion starts timeline 2, with the slot intact.
		f.primary.Stop()
		testsupport.RequireNoError(t, os.WriteFile(filepath.Join(f.primary.DataDirectory(), "standby.signal"), nil, 0o644))
		testsupport.RequireNoError(t, f.primary.Start(t.Context()))
		f.exec("SELECT pg_promote()")
		f.exec("INSERT INTO items VALUES (4)")
		f.checkItems(subscriber, 0)
		f.checkItems(f.subscribe(), 0)

		status := f.waitForStatus("the slot is measured", func(status admin.RelayStatus) bool { return status.SlotLimitBytes == 4<<30 })
		if status.Timeline != 2 || status.LogRestarts != 0 || len(status.Subscribers) == 0 || status.Subscribers[0].AdminURL != "http://127.0.0.1:9" {
			t.Errorf("status is %+v", status)
		}
		if metrics := string(f.fetch("/metrics")); !strings.Contains(metrics, "slipstream_relay_commits_total") {
			t.Errorf("metrics lack the commit count:\n%s", metrics)
		}
	})
}

func TestLostSlotOrEmptyDiskIsAGapAndLeavesOneSlot(t *testing.T) {
	forEachSource(t, func(t *testing.T, f *primaryFixture) {
		subscriber, conn := f.subscribe(), f.primary.Open(t)
		for index, injectFault := range []func(){
			func() {
				pgtest.WaitUntil(t, "the slot is dropped", func() bool {
					_, err := conn.Exec(t.Context(), "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
					return err == nil
				})
			},
			func() { testsupport.RequireNoError(t, os.RemoveAll(f.config.DataDirectory)) },
		} {
			f.stop()
			injectFault()
			firstID := int32(10 * (index + 1))
			f.exec(fmt.Sprintf("INSERT INTO items VALUES (%d)", firstID-1))
			f.start()
			subscriber.requireFinalError(change.ErrGap)
			subscriber = f.subscribe()
			f.exec(fmt.Sprintf("INSERT INTO items VALUES (%d)", firstID))
			f.checkItems(subscriber, firstID)
			if index == 0 {
				f.waitForStatus("the status names the lost slot", func(status admin.RelayStatus) bool {
					return strings.Contains(status.LogRestartReason, "replication slot "+status.Slot+" is unusable")
				})
			}
			if count := pgtest.QueryValue[int](t, conn, "SELECT count(*) FROM pg_replication_slots WHERE NOT temporary"); count != 1 {
				t.Fatalf("the primary has %d slots, expected 1", count)
			}
		}
	})
}

func TestSourceChoiceIsKeptUntilAnotherIsNamed(t *testing.T) {
	t.Parallel()
	pgtest.RequireWALDecoder(t)
	f := newPrimaryFixture(t, SourceAuto)
	for _, step := range [][2]string{{SourceAuto, SourceWAL}, {SourcePgoutput, SourcePgoutput}, {SourceAuto, SourcePgoutput}, {SourceWAL, SourceWAL}} {
		f.stop()
		f.config.Source = step[0]
		f.start()
		if status := f.waitForState(admin.RelayStreaming); status.Source != step[1] {
			t.Fatalf("source %s runs as %s, expected %s", step[0], status.Source, step[1])
		}
	}
	subscriber := f.subscribe()
	f.exec("INSERT INTO items VALUES (1)")
	f.checkItems(subscriber, 0)
}

func TestUndecodableValueKeepsTheSourceAndTheLog(t *testing.T) {
	t.Parallel()
	pgtest.RequireWALDecoder(t)
	f := newPrimaryFixture(t, SourceAuto)
	f.exec("CREATE TABLE access (id int PRIMARY KEY, permission aclitem)")
	for id, isFirstStart := range []bool{false, true} {
		if isFirstStart {
			f.stop()
			testsupport.RequireNoError(t, os.RemoveAll(f.config.DataDirectory))
			f.start()
		}
		before := f.waitForStatus("the relay streams", func(status admin.RelayStatus) bool { return status.State == admin.RelayStreaming })
		f.exec(fmt.Sprintf("INSERT INTO access VALUES (%d, '=r/postgres')", id))
		end := pgtest.QueryValue[string](t, f.primary.Open(t), "SELECT pg_current_wal_insert_lsn()::text")
		position, err := change.ParsePosition(end)
		testsupport.RequireNoError(t, err)
		after := f.waitForStatus("the log has the row", func(status admin.RelayStatus) bool { return status.DurableLSN >= position })
		if after.Source != SourceWAL || after.CompleteFromLSN != before.CompleteFromLSN {
			t.Errorf("the relay has source %s and a log from %s, expected wal and %s", after.Source, after.CompleteFromLSN, before.CompleteFromLSN)
		}
	}
}

// failingSource fails each Run with err.
type failingSource struct {
	source.Source
	err error
}

func (s failingSource) Run(context.Context, change.History, change.Position, source.Sink) error {
	return s.err
}

func TestRepeatedDecodingErrorIsAGapAndKeepsTheSource(t *testing.T) {
	t.Parallel()
	config := Config{PrimaryDSN: pgtest.FormatDSN(pgtest.FindFreePort(t)), Source: SourceAuto, Logger: newTestLogger(t)}
	origin, err := newPrimaryOrigin(config, t.TempDir(), &latestHistory{})
	testsupport.RequireNoError(t, err)
	origin.identity.Source = SourceWAL
	for attempt, position := range []int{1, 1, 2, 2, 2} {
		origin.source = failingSource{err: fmt.Errorf("%w at %d", wal.ErrUndecodable, position)}
		err = origin.Run(t.Context(), change.History{}, 0, nil)
		if isGap := errors.Is(err, change.ErrGap); isGap != (attempt == 4) {
			t.Fatalf("attempt %d returned %v, expected a gap only after three equal errors", attempt, err)
		}
	}
	if !strings.Contains(err.Error(), "--source pgoutput") || origin.getIdentity().Source != SourceWAL {
		t.Errorf("the error is %v and the source %s, expected the advice and wal", err, origin.getIdentity().Source)
	}
}

func TestFirstStartOnAnUnsuitablePrimaryNamesTheProblem(t *testing.T) {
	t.Parallel()
	config := Config{
		PrimaryDSN: pgtest.Start(t, nil).TCPDSN(), DataDirectory: t.TempDir(), ListenAddress: "127.0.0.1:0", AdminAddress: "127.0.0.1:0", Logger: newTestLogger(t),
	}
	if err := Run(testsupport.NewContext(t), config); !strings.Contains(fmt.Sprint(err), "wal_level") {
		t.Fatalf("error is %v, expected one about wal_level", err)
	}
}

func TestRestartLateInALargeTransactionDoesNotLogItAgain(t *testing.T) {
	t.Parallel()
	pgtest.RequireWALDecoder(t)
	f := newPrimaryFixture(t, SourceWAL)
	subscriber, large := f.subscribe(), f.primary.Open(t)
	pgtest.Exec(t, large, "BEGIN; INSERT INTO items SELECT generate_series(1000, 100000)")
	pgtest.WaitUntil(t, "a resume point is saved", func() bool {
		f.exec("SELECT pg_logical_emit_message(true, 'filler', repeat('x', 500000)), pg_sleep(0.05)")
		_, err := os.Stat(filepath.Join(f.config.DataDirectory, "source", "wal-resume-point"))
		return err == nil
	})
	for id, interrupt := range []func(){
		func() { f.stop(); f.start() },
		func() { f.exec("SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_replication") },
	} {
		f.exec(fmt.Sprintf("INSERT INTO items VALUES (%d)", id))
		f.checkItems(subscriber, 0)
		before := f.waitForStatus("the log is durable", func(status admin.RelayStatus) bool { return status.DurableLSN >= subscriber.Position })
		interrupt()
		f.checkItems(subscriber, 0)
		after := f.waitForStatus("the log is durable", func(status admin.RelayStatus) bool { return status.DurableLSN >= subscriber.Position })
		if after.LogBytes > before.LogBytes*3/2 || after.OpenStreams != 1 {
			t.Fatalf("interruption %d: the log grew from %d to %d bytes and has %d open streams, expected the same stream once",
				id, before.LogBytes, after.LogBytes, after.OpenStreams)
		}
	}
	pgtest.Exec(t, large, "INSERT INTO items SELECT generate_series(200000, 210000); COMMIT")
	f.checkItems(subscriber, 0)
	f.checkItems(f.subscribe(), 0)
}
