package setup

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary/slot"
	"slipstream/internal/testsupport"
)

const (
	ownSlot   = slot.Prefix + "00000000000a"
	otherSlot = slot.Prefix + "00000000000b"
)

// startSynchronizing returns a function that waits until the error reported for a port contains a text.
func startSynchronizing(t *testing.T, dsn string) (waitForReport func(port int, expected string), stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var reports sync.Map
	var group sync.WaitGroup
	group.Go(func() {
		if err := slot.Synchronize(ctx, dsn, ownSlot, func(report slot.HostReport) { reports.Store(report.Address, fmt.Sprint(report.Err)) }); err != nil {
			t.Error(err)
		}
	})
	stop = func() {
		cancel()
		group.Wait()
	}
	t.Cleanup(stop)
	return func(port int, expected string) {
		t.Helper()
		pgtest.WaitUntil(t, "the host's report is "+expected, func() bool {
			report, found := reports.LoadAndDelete(fmt.Sprintf("127.0.0.1:%d", port))
			return found && strings.Contains(report.(string), expected)
		})
	}, stop
}

func waitForSlots(t *testing.T, conn *pgx.Conn, expected ...string) {
	t.Helper()
	pgtest.WaitUntil(t, fmt.Sprint("the slots are ", expected), func() bool {
		return pgtest.QueryValue[string](t, conn, "SELECT coalesce(string_agg(slot_name, ' ' ORDER BY slot_name), '') FROM pg_replication_slots") == strings.Join(expected, " ")
	})
}

func TestPhysicalSlotsOnStandbys(t *testing.T) {
	t.Parallel()
	server, foreign := pgtest.StartPrimary(t, nil), pgtest.StartPrimary(t, nil).StartStandby(t, nil)
	bounded := server.StartStandby(t, nil)
	unbounded := server.StartStandby(t, map[string]string{"max_slot_wal_keep_size": "-1"})
	conn, boundedConn, unboundedConn, foreignConn := server.Open(t), bounded.Open(t), unbounded.Open(t), foreign.Open(t)
	stopped := server.StartStandby(t, nil)
	stopped.Stop()
	dsn := pgtest.FormatDSN(stopped.Port(), bounded.Port(), unbounded.Port(), foreign.Port(), server.Port())

	pgtest.WaitUntil(t, "both standbys stream", func() bool {
		return pgtest.QueryValue[int](t, conn, "SELECT count(replay_lsn) FROM pg_stat_replication") == 2
	})
	for listed, expectedCount := range map[string]int{server.TCPDSN(): 2, pgtest.FormatDSN(server.Port(), bounded.Port()): 1, dsn: 0} {
		if problems := fmt.Sprint(runPreflight(t, listed).Problems); strings.Count(problems, "is not a reachable host of the DSN") != expectedCount {
			t.Errorf("preflight of %s reports %s, expected %d unlisted standbys", listed, problems, expectedCount)
		}
	}
	assertProblems(t, runPreflight(t, dsn), SeverityWarning, "another database system", "max_slot_wal_keep_size is -1", "connection refused")

	const createSQL = "SELECT pg_create_physical_replication_slot(unnest($1::text[]), true)"
	pgtest.Exec(t, conn, createSQL, []string{ownSlot, otherSlot})
	pgtest.Exec(t, boundedConn, createSQL, []string{otherSlot, slot.Prefix + "00000000000c", "unrelated"})
	pgtest.Exec(t, foreignConn, createSQL, []string{slot.Prefix + "00000000000c"})
	waitForReport, stop := startSynchronizing(t, dsn)
	waitForSlots(t, boundedConn, ownSlot, otherSlot, "unrelated")
	waitForSlots(t, unboundedConn, ownSlot+slot.StandbySuffix)
	waitForReport(foreign.Port(), "another database system")
	waitForReport(stopped.Port(), "connection refused")

	pgtest.Exec(t, conn, "CREATE TABLE item ()")
	position := pgtest.QueryValue[string](t, conn,
		"SELECT min((pg_replication_slot_advance(slot_name, pg_current_wal_flush_lsn())).end_lsn)::text FROM pg_replication_slots")
	for _, standbyConn := range []*pgx.Conn{boundedConn, unboundedConn} {
		pgtest.WaitUntil(t, "the standby's slots have reached "+position, func() bool {
			return pgtest.QueryValue[bool](t, standbyConn, "SELECT min(restart_lsn) >= $1::text::pg_lsn FROM pg_replication_slots WHERE slot_name <> 'unrelated'", position)
		})
	}
	pgtest.Exec(t, conn, "SELECT pg_drop_replication_slot($1)", otherSlot)
	waitForSlots(t, boundedConn, ownSlot, "unrelated")
	stop()
	waitForSlots(t, unboundedConn)

	report, err := Teardown(t.Context(), dsn)
	testsupport.RequireNoError(t, err)
	if len(report.Standbys) != 4 || report.Standbys[0].Error == "" || len(report.Standbys[1].DroppedSlots) != 1 {
		t.Errorf("Teardown reports %+v, expected the stopped standby's error and the next one's slot", report.Standbys)
	}
	waitForSlots(t, boundedConn, "unrelated")
	waitForSlots(t, foreignConn, slot.Prefix+"00000000000c")
}

// The logical slot of a former primary would hold back vacuum, and stop PostgreSQL from synchronizing any slot.
func TestLogicalSlotOfAFormerPrimaryIsAdvancedOrDropped(t *testing.T) {
	t.Parallel()
	settings := map[string]string{"hot_standby_feedback": "on", "autovacuum": "off"}
	server := pgtest.StartPrimary(t, settings)
	standby, version := server.StartStandby(t, settings), server.Installation().MajorVersion
	const createSQL = "SELECT lsn::text FROM pg_create_logical_replication_slot($1, 'pgoutput')"
	pgtest.Exec(t, server.Open(t), createSQL, ownSlot)
	waitForReport, _ := startSynchronizing(t, pgtest.FormatDSN(server.Port(), standby.Port()))
	waitForReport(server.Port(), "<nil>")
	if version < slot.LogicalStandbyMajorVersion {
		waitForReport(standby.Port(), "from PostgreSQL 16")
	} else {
		waitForSlots(t, standby.Open(t), ownSlot+slot.StandbySuffix)
	}
	server.Stop()
	standby.Promote(t)
	position := pgtest.QueryValue[string](t, standby.Open(t), createSQL, ownSlot)
	server.StartAsStandbyOf(t, standby)
	conn := server.Open(t)
	if version < slot.LogicalStandbyMajorVersion {
		waitForSlots(t, conn)
		return
	}
	pgtest.WaitUntil(t, "the former primary's slot has reached "+position, func() bool {
		return pgtest.QueryValue[bool](t, conn, "SELECT confirmed_flush_lsn >= $1::text::pg_lsn FROM pg_replication_slots WHERE slot_name = $2", position, ownSlot)
	})
	pgtest.Exec(t, conn, "ALTER SYSTEM SET hot_standby_feedback = off")
	pgtest.Exec(t, conn, "SELECT pg_reload_conf()")
	pgtest.WaitUntil(t, "preflight warns of hot_standby_feedback", func() bool {
		return strings.Contains(fmt.Sprint(runPreflight(t, pgtest.FormatDSN(server.Port(), standby.Port())).Problems), "hot_standby_feedback is off")
	})
	if version > slot.LogicalStandbyMajorVersion {
		pgtest.Exec(t, conn, "ALTER SYSTEM SET sync_replication_slots = on")
		pgtest.Exec(t, conn, "SELECT pg_reload_conf()")
		waitForSlots(t, conn, ownSlot+slot.StandbySuffix)
	}
}

func TestPreflightNamesTheLibrariesToPreload(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, map[string]string{"shared_preload_libraries": `auto_explain, "$libdir/pg_stat_statements"`})
	pgtest.Exec(t, server.Open(t), "CREATE EXTENSION pg_stat_statements")
	assertProblems(t, runPreflight(t, server.TCPDSN()), SeverityWarning, "preloads pg_stat_statements for", "--store-setting shared_preload_libraries=pg_stat_statements")
}
