package setup

import (
	"errors"
	"slices"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pglogrepl"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary"
	"slipstream/internal/testsupport"
)

const countObjectsSQL = `SELECT ARRAY[(SELECT count(*) FROM pg_class), (SELECT count(*) FROM pg_proc), (SELECT count(*) FROM pg_type),
	(SELECT count(*) FROM pg_namespace), (SELECT count(*) FROM pg_publication), (SELECT count(*) FROM pg_event_trigger),
	(SELECT count(*) FROM pg_replication_slots)]::text`

func TestSetupAndTeardown(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn, dsn := server.Open(t), server.TCPDSN()
	pgtest.Exec(t, conn, `CREATE TABLE items (id int PRIMARY KEY); CREATE ROLE ordinary;
		ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO PUBLIC, ordinary; ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO ordinary`)
	objectCounts := pgtest.QueryValue[string](t, conn, countObjectsSQL)

	var group errgroup.Group
	for range 4 {
		group.Go(func() error { return Setup(t.Context(), dsn) })
	}
	testsupport.RequireNoError(t, group.Wait())
	pgtest.Exec(t, conn, SetupSQL())
	testsupport.RequireNoError(t, runPreflight(t, dsn).Err())
	if published := pgtest.QueryValue[string](t, conn, "SELECT string_agg(tablename, ' ' ORDER BY tablename) FROM pg_publication_tables"); published != "heartbeat items schema_change" {
		t.Errorf("published tables: %s", published)
	}
	if pgtest.QueryValue[bool](t, conn, `
		SELECT bool_or(has_table_privilege('ordinary', oid, 'INSERT, UPDATE, DELETE, TRUNCATE, TRIGGER') OR has_schema_privilege('ordinary', relnamespace, 'CREATE'))
		FROM pg_class WHERE relnamespace = 'slipstream'::regnamespace AND relkind = 'r'`) {
		t.Error("an ordinary role can write to the schema slipstream")
	}

	replication, err := primary.ConnectReplication(t.Context(), dsn, false)
	testsupport.RequireNoError(t, err)
	defer primary.Close(replication)
	_, err = pglogrepl.CreateReplicationSlot(t.Context(), replication, "slipstream_seed_1", "", pglogrepl.CreateReplicationSlotOptions{Temporary: true, Mode: pglogrepl.PhysicalReplication})
	testsupport.RequireNoError(t, err)
	pgtest.Exec(t, conn, "SELECT pg_create_logical_replication_slot('slipstream_00000000dead', 'pgoutput')")

	report, err := Teardown(t.Context(), dsn)
	testsupport.RequireNoError(t, err)
	if !report.DroppedSchema || !slices.Equal(report.DroppedSlots, []string{"slipstream_00000000dead", "slipstream_seed_1"}) || !slices.Equal(report.ActiveSlots, []string{"slipstream_seed_1"}) {
		t.Errorf("Teardown returned %+v", report)
	}
	if counts := pgtest.QueryValue[string](t, conn, countObjectsSQL); counts != objectCounts {
		t.Errorf("object counts %s after the teardown, expected %s", counts, objectCounts)
	}
	if report, err := Teardown(t.Context(), dsn); err != nil || report.DroppedSchema || len(report.DroppedSlots) > 0 {
		t.Errorf("the second Teardown returned %+v, %v", report, err)
	}
}

func TestTeardownKeepsTheSlotsOfOtherDatabases(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn, otherDSN := server.Open(t), server.TCPDSN()+"&dbname=other"
	pgtest.Exec(t, conn, "CREATE DATABASE other IS_TEMPLATE true")
	pgtest.Exec(t, conn, "UPDATE pg_database SET datconnlimit = -2, datistemplate = false WHERE datname = 'template1'")
	testsupport.RequireNoError(t, errors.Join(Setup(t.Context(), server.TCPDSN()), Setup(t.Context(), otherDSN)))
	other, err := primary.Connect(t.Context(), otherDSN)
	testsupport.RequireNoError(t, err)
	defer primary.Close(other)
	testsupport.RequireNoError(t, primary.WriteHeartbeat(t.Context(), other, "00000000000a", change.Nonce{1}))
	pgtest.Exec(t, other, "SELECT pg_create_logical_replication_slot('slipstream_00000000000c', 'pgoutput')")
	pgtest.Exec(t, conn, "SELECT pg_create_physical_replication_slot(name) FROM unnest('{slipstream_00000000000a,slipstream_00000000000b,standby}'::name[]) name")

	report, err := Teardown(t.Context(), server.TCPDSN())
	if err != nil || !slices.Equal(report.DroppedSlots, []string{"slipstream_00000000000b"}) {
		t.Errorf("Teardown returned %+v, %v; expected only slipstream_00000000000b", report, err)
	}
}

func TestSetupTimesOutOnALockedTable(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn := server.Open(t)
	pgtest.Exec(t, conn, "CREATE TABLE items (id int PRIMARY KEY)")
	pgtest.Exec(t, conn, "BEGIN; LOCK items")
	if err := Setup(t.Context(), server.TCPDSN()); !primary.HasErrorCode(err, pgerrcode.LockNotAvailable) {
		t.Fatalf("Setup returned %v, expected a lock timeout", err)
	}
	// An open write transaction is no obstacle.
	pgtest.Exec(t, conn, "ROLLBACK; BEGIN; INSERT INTO items VALUES (1)")
	testsupport.RequireNoError(t, Setup(t.Context(), server.TCPDSN()))
}

func TestHeartbeatIsFlushedDespiteSessionDefaults(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, map[string]string{"synchronous_commit": "off", "wal_writer_delay": "10s", "default_transaction_read_only": "on"})
	testsupport.RequireNoError(t, Setup(t.Context(), server.TCPDSN()))
	conn, err := primary.Connect(t.Context(), server.TCPDSN())
	testsupport.RequireNoError(t, err)
	defer primary.Close(conn)
	for value := range byte(3) {
		before := pgtest.QueryValue[string](t, conn, "SELECT pg_current_wal_insert_lsn()::text")
		testsupport.RequireNoError(t, primary.WriteHeartbeat(t.Context(), conn, "relay", change.Nonce{value}))
		if !pgtest.QueryValue[bool](t, conn, "SELECT pg_current_wal_flush_lsn() > $1::text::pg_lsn AND get_byte(uuid_send(nonce), 0) = $2 FROM slipstream.heartbeat", before, int(value)) {
			t.Errorf("heartbeat %d is not flushed", value)
		}
	}
}
