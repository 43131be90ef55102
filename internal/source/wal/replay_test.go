package wal

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary"
	"slipstream/internal/testsupport"
)

// waitForSlotToAdvance waits until the slot retains nothing that has been written so far. The checkpoint logs a horizon.
func (f *fixture) waitForSlotToAdvance() {
	f.t.Helper()
	f.catchUp()
	position := f.decoder.getPosition()
	f.exec("CHECKPOINT")
	f.decoder.waitUntil("the slot advances", func() bool { return f.getRestartPosition() >= position })
}

// replaceDecoder starts a decoder that has the slot of the present one, but none of its files.
func (f *fixture) replaceDecoder() {
	f.t.Helper()
	f.decoder.stop()
	f.startDecoder()
}

// startInitialization returns when Initialize is waiting for an open transaction.
func (f *fixture) startInitialization() (finish func()) {
	initialized := make(chan *follower, 1)
	go func() {
		defer close(initialized)
		initialized <- newFollower(f.t, f.newSource())
	}()
	// An attempt to replay commits two transactions, and the wait after it a third.
	firstXID := pgtest.QueryValue[int64](f.t, f.conn, "SELECT pg_snapshot_xmax(pg_current_snapshot())::text::int8")
	pgtest.WaitUntil(f.t, "Initialize gives up the replay", func() bool {
		return len(initialized) > 0 || pgtest.QueryValue[bool](f.t, f.conn, "SELECT pg_snapshot_xmax(pg_current_snapshot())::text::int8 >= $1", firstXID+3)
	})
	if len(initialized) > 0 {
		f.t.Fatal("Initialize returned while the transaction was open")
	}
	return func() {
		if f.decoder = <-initialized; f.decoder == nil {
			f.t.FailNow()
		}
		f.decoder.begin()
	}
}

func TestInitializeReplaysOpenTransactions(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec(itemsSQL, "CREATE TABLE altered (id int); CALL publish('altered'); INSERT INTO items VALUES (0, random_text(9000))", "CREATE DATABASE other")
	f.startBoth()
	config := f.conn.Config()
	config.Database = "other"
	foreign, err := pgx.ConnectConfig(t.Context(), config)
	testsupport.RequireNoError(t, err)
	defer primary.Close(foreign)
	pgtest.Exec(t, foreign, "BEGIN; CREATE TABLE unrelated (id int)")
	f.waitForSlotToAdvance()

	large, small := f.server.Open(t), f.server.Open(t)
	pgtest.Exec(t, large, `BEGIN; UPDATE items SET note = random_text(8000); INSERT INTO items SELECT generate_series(100, 20099);
		SAVEPOINT a; INSERT INTO altered SELECT generate_series(1, 10000); SAVEPOINT b; INSERT INTO items VALUES (-1); ROLLBACK TO a;
		INSERT INTO items VALUES (100) ON CONFLICT (id) DO UPDATE SET note = 'again'; SAVEPOINT c; INSERT INTO items VALUES (-2)`)
	pgtest.Exec(t, small, "BEGIN; INSERT INTO items VALUES (1) ON CONFLICT DO NOTHING")
	f.exec("ALTER TABLE altered ALTER id TYPE text", "VACUUM FULL pg_class", "INSERT INTO items VALUES (2)",
		"BEGIN; INSERT INTO items VALUES (3); PREPARE TRANSACTION 'held'", "CHECKPOINT")
	f.catchUp()
	f.replaceDecoder()

	if saved, err := loadCheckpoint(f.getSource().checkpointPath); err != nil || saved.ReplayFrom == 0 {
		t.Fatalf("the checkpoint replays no transaction (%v)", err)
	}
	pgtest.Exec(t, small, "COMMIT")
	f.expectIDs(1)
	f.decoder.restart()
	f.exec("COMMIT PREPARED 'held'")
	f.expectIDs(1, 3)
	// The slot still covers the transaction for the next decoder.
	f.replaceDecoder()
	pgtest.Exec(t, large, "ROLLBACK TO c; INSERT INTO altered VALUES ('new'); COMMIT")
	f.expectChanges(20003)
	f.waitForSlotToAdvance()
}

func TestInitializeCopiesTheSlotOfAnotherRelay(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec(itemsSQL)
	peerSource := f.newSource()
	peerSource.config.SlotName = "slipstream_0123456789ab"
	peer := newFollower(t, peerSource)
	peer.begin()
	f.exec("CHECKPOINT")
	writer := f.server.Open(t)
	pgtest.Exec(t, writer, "BEGIN; INSERT INTO items VALUES (1)")
	f.exec("SELECT pg_switch_wal()", "CHECKPOINT")
	peer.waitForNonce(f.writeHeartbeat())
	f.startDecoder()
	pgtest.Exec(t, writer, "COMMIT")
	f.expectIDs(1)
}

func TestInitializeWaitsForOpenCatalogChanges(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]string{"layout": "ALTER TABLE items ADD added int", "deletion": "DROP FUNCTION random_text"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, map[string]string{"autovacuum": "off"})
			f.exec(itemsSQL, "CHECKPOINT")
			writer := f.server.Open(t)
			pgtest.Exec(t, writer, "BEGIN; INSERT INTO items VALUES (1); "+statement)
			finish := f.startInitialization()
			pgtest.Exec(t, writer, "COMMIT")
			finish()
			f.exec("INSERT INTO items VALUES (2)")
			f.expectIDs(2)
		})
	}
}

func TestDDLOfATransactionThatPredatesThePublicationIsAGap(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec(itemsSQL, "DROP PUBLICATION slipstream", "CHECKPOINT")
	writer, migration := f.server.Open(t), f.server.Open(t)
	pgtest.Exec(t, writer, "BEGIN; INSERT INTO items VALUES (1)")
	pgtest.Exec(t, migration, "BEGIN; SELECT pg_current_xact_id()")
	f.exec("CREATE PUBLICATION slipstream FOR TABLE slipstream.heartbeat, items")
	f.startDecoder()
	pgtest.Exec(t, writer, "SAVEPOINT a; CREATE SCHEMA discarded; ROLLBACK TO a; COMMIT")
	f.expectIDs(1)
	f.waitForCheckpoint()
	f.decoder.restart()
	pgtest.Exec(t, migration, "CREATE SCHEMA uncaptured; COMMIT")
	if err := f.decoder.waitForError(); !errors.Is(err, change.ErrGap) {
		t.Fatalf("Run returned %v, expected a gap", err)
	}
}

func TestInitializeWaitsForATransactionPreparedUnderALowerWALLevel(t *testing.T) {
	t.Parallel()
	f := newFixture(t, map[string]string{"autovacuum": "off"})
	f.exec(itemsSQL, "INSERT INTO items VALUES (1)", "SELECT pg_create_physical_replication_slot('slipstream_wal', true)")
	restartWith := func(statement string) {
		f.exec(statement)
		f.server.Stop()
		f.startServer()
	}
	restartWith("ALTER SYSTEM SET wal_level = replica")
	f.exec("CHECKPOINT", "BEGIN; DELETE FROM items; PREPARE TRANSACTION 'held'")
	restartWith("ALTER SYSTEM RESET wal_level")
	finish := f.startInitialization()
	f.exec("COMMIT PREPARED 'held'")
	finish()
	f.expectIDs()
}
