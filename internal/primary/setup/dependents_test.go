package setup

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary"
	"slipstream/internal/primary/slot"
	"slipstream/internal/testsupport"
)

func TestUsersDependentObjectsStopTeardownAndRepair(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn := server.Open(t)
	testsupport.RequireNoError(t, Setup(t.Context(), server.TCPDSN()))
	pgtest.Exec(t, conn, "SELECT pg_create_physical_replication_slot('slipstream_00000000000a')")
	pgtest.Exec(t, conn, `CREATE ROLE backup; GRANT USAGE ON SCHEMA slipstream TO backup; GRANT SELECT ON slipstream.heartbeat TO backup;
		CREATE VIEW slipstream.relay_count AS SELECT count(*) FROM slipstream.heartbeat;
		CREATE TABLE history (id int PRIMARY KEY, heartbeats slipstream.heartbeat[]);
		CREATE FUNCTION is_mine(xid) RETURNS boolean RETURN slipstream.is_own($1)`)
	expectRefusal := func(step string, err error) {
		t.Helper()
		for _, name := range []string{"view slipstream.relay_count", "column heartbeats of table public.history", "function public.is_mine"} {
			if !primary.HasErrorCode(err, pgerrcode.DependentObjectsStillExist) || !strings.Contains(err.Error(), name) {
				t.Errorf("%s returned %v, expected an error that names the %s", step, err, name)
			}
		}
	}
	_, err := Teardown(t.Context(), server.TCPDSN())
	expectRefusal("Teardown", err)
	if count := pgtest.QueryValue[int](t, conn, "SELECT count(*) FROM pg_replication_slots"); count != 1 {
		t.Errorf("the refused Teardown has left %d slots, expected 1", count)
	}
	pgtest.Exec(t, conn, "ALTER TABLE slipstream.watermark ADD note text")
	expectRefusal("the repair", Setup(t.Context(), server.TCPDSN()))

	pgtest.Exec(t, conn, "DROP VIEW slipstream.relay_count; ALTER TABLE history DROP heartbeats; DROP FUNCTION is_mine")
	testsupport.RequireNoError(t, Setup(t.Context(), server.TCPDSN()))
	pgtest.Exec(t, conn, "SET ROLE backup; TABLE slipstream.heartbeat; RESET ROLE")
	if report, err := Teardown(t.Context(), server.TCPDSN()); err != nil || !report.DroppedSchema {
		t.Errorf("Teardown returned %+v, %v; expected that it drops the schema", report, err)
	}
}

func TestTeardownKeepsTheSlotsOfADatabaseThatItCannotRead(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn := server.Open(t)
	pgtest.Exec(t, conn, "CREATE DATABASE other")
	pgtest.Exec(t, conn, "ALTER DATABASE other ALLOW_CONNECTIONS false")
	testsupport.RequireNoError(t, errors.Join(Setup(t.Context(), server.TCPDSN()), slot.Claim(t.Context(), conn, "00000000000a")))
	pgtest.Exec(t, conn, "SELECT pg_create_physical_replication_slot('slipstream_' || id) FROM unnest('{00000000000a,00000000000b}'::text[]) id")
	report, err := Teardown(t.Context(), server.TCPDSN())
	if err != nil || !slices.Equal(report.DroppedSlots, []string{"slipstream_00000000000a"}) || !slices.Equal(report.KeptSlots, []string{"slipstream_00000000000b"}) {
		t.Errorf("Teardown returned %+v, %v; expected that it drops the claimed slot and lists the other", report, err)
	}
}

func TestRelayOfTheFirstReleaseIsRejectedWhileItRuns(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn := server.Open(t)
	pgtest.Exec(t, conn, `CREATE SCHEMA slipstream CREATE TABLE heartbeat (relay text PRIMARY KEY, nonce uuid NOT NULL);
		CREATE FUNCTION slipstream.capture_event() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
		CREATE EVENT TRIGGER "0_slipstream_sql_drop" ON sql_drop EXECUTE FUNCTION slipstream.capture_event();
		INSERT INTO slipstream.heartbeat VALUES ('00000000000a', gen_random_uuid())`)
	testsupport.RequireNoError(t, RejectFirstReleaseRelay(t.Context(), conn))
	// A temporary slot is active.
	pgtest.Exec(t, server.Open(t), "SELECT pg_create_physical_replication_slot('slipstream_00000000000a', temporary => true)")
	if err := RejectFirstReleaseRelay(t.Context(), conn); !errors.Is(err, ErrFirstReleaseRelay) {
		t.Errorf("RejectFirstReleaseRelay returned %v, expected ErrFirstReleaseRelay", err)
	}
	assertProblems(t, runPreflight(t, server.TCPDSN()), SeverityError, "d656498")
}
