package setup

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary"
	"slipstream/internal/primary/slot"
	"slipstream/internal/testsupport"
)

func TestTeardownFailsNoRunningDDL(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	testsupport.RequireNoError(t, Setup(t.Context(), server.TCPDSN()))
	conn, reader, migration := server.Open(t), server.Open(t), server.Open(t)
	pgtest.Exec(t, conn, "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1); SELECT pg_advisory_lock(1)")
	pgtest.Exec(t, reader, "BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE item")
	pgtest.Exec(t, server.Open(t), "BEGIN; ANALYZE item")
	migrationResult := make(chan error, 1)
	go func() {
		_, err := migration.Exec(t.Context(), "CREATE TABLE report AS SELECT id, pg_advisory_lock(1)::text FROM item")
		migrationResult <- err
	}()
	pgtest.WaitUntil(t, "the migration waits", func() bool {
		return pgtest.QueryValue[bool](t, conn, "SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted)")
	})

	if _, err := Teardown(t.Context(), server.TCPDSN()); err == nil || !strings.Contains(err.Error(), fmt.Sprintf("[%d]", migration.PgConn().PID())) {
		t.Errorf("Teardown beside DDL returned %v, expected an error that names only the migration's process", err)
	}
	if count := pgtest.QueryValue[int](t, conn, "SELECT (SELECT count(*) FROM pg_event_trigger) + (SELECT count(*) FROM pg_publication)"); count != 0 {
		t.Errorf("%d event triggers and publications remain, expected none", count)
	}
	pgtest.Exec(t, conn, "SELECT pg_advisory_unlock(1)")
	testsupport.RequireNoError(t, <-migrationResult)
	if report, err := Teardown(t.Context(), server.TCPDSN()); err != nil || !report.DroppedSchema {
		t.Errorf("Teardown beside a reader returned %+v, %v; expected a dropped schema", report, err)
	}
}

func TestTeardownBesideADatabaseAtItsConnectionLimit(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn := server.Open(t)
	for _, sql := range []string{
		"CREATE ROLE operator LOGIN REPLICATION PASSWORD 'secret'", "CREATE DATABASE archive CONNECTION LIMIT 0",
		`CREATE SCHEMA slipstream AUTHORIZATION operator CREATE TABLE deferred_table (oid oid)
			CREATE TABLE watermark (relay text PRIMARY KEY, id uuid, counter bigint)`,
		"SELECT pg_create_physical_replication_slot('slipstream_' || id) FROM unnest('{00000000000a,00000000000b}'::text[]) id",
	} {
		pgtest.Exec(t, conn, sql)
	}
	testsupport.RequireNoError(t, slot.Claim(t.Context(), conn, "00000000000a"))
	dsn := server.TCPDSN() + "&user=operator&password=secret"
	if report, err := Teardown(t.Context(), dsn); !primary.HasErrorCode(err, pgerrcode.TooManyConnections) || len(report.DroppedSlots) > 0 {
		t.Errorf("Teardown beside a slot of unknown owner returned %+v, %v; expected no dropped slot and SQLSTATE %s", report, err, pgerrcode.TooManyConnections)
	}
	pgtest.Exec(t, conn, "SELECT pg_drop_replication_slot('slipstream_00000000000b')")
	if report, err := Teardown(t.Context(), dsn); err != nil || !slices.Equal(report.DroppedSlots, []string{"slipstream_00000000000a"}) {
		t.Errorf("Teardown returned %+v, %v; expected that it drops this database's slot", report, err)
	}
}
