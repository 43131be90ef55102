package pgoutput

import (
	"fmt"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
)

// startStandby starts a physical standby that can synchronize failover slots.
func (h *harness) startStandby() *pgtest.Server {
	settings := map[string]string{"hot_standby_feedback": "on"}
	if h.server.Installation().MajorVersion >= failoverMajorVersion {
		settings["sync_replication_slots"] = "on"
	}
	return h.server.StartStandby(h.T, settings, "--create-slot", "--slot=standby")
}

func TestFailover(t *testing.T) {
	t.Parallel()
	h := newHarness(t, itemsDDL)
	hasFailoverSlots := h.server.Installation().MajorVersion >= failoverMajorVersion
	standby := h.startStandby()
	standbyConn := standby.Open(t)
	h.useDSN(fmt.Sprintf("host=127.0.0.1,127.0.0.1 port=%d,%d user=postgres dbname=postgres sslmode=disable", standby.Port(), h.server.Port()))
	h.start()
	h.exec(insertItems(1, 10))
	h.waitUntil("the standby has the slot", func() bool {
		if !hasFailoverSlots {
			return true
		}
		h.exec("SELECT pg_log_standby_snapshot()")
		h.catchUp()
		h.source.Confirm(h.getPosition())
		return pgtest.QueryValue[bool](t, standbyConn, "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE synced AND NOT temporary)")
	})
	h.exec(insertItems(11, 20))
	h.catchUp()
	h.stop()
	h.exec(insertItems(21, 30))
	fork := pgtest.QueryValue[string](t, h.conn, "SELECT pg_current_wal_flush_lsn()::text")
	pgtest.WaitUntil(t, "the standby has replayed the WAL", func() bool {
		return pgtest.QueryValue[bool](t, standbyConn, "SELECT pg_last_wal_replay_lsn() >= $1::text::pg_lsn", fork)
	})
	h.server.Kill()
	pgtest.Exec(t, standbyConn, "SELECT pg_promote()")
	h.conn = standbyConn
	h.exec(insertItems(31, 5000))

	// This position exists on the new timeline, but the old timeline's commit there is another one.
	pastFork, err := change.ParsePosition(pgtest.QueryValue[string](t, h.conn, "SELECT pg_current_wal_flush_lsn()::text"))
	h.requireNoError(err)
	h.assertRunFails(h.history, pastFork, change.ErrHistory)
	if !hasFailoverSlots {
		h.assertRunFails(h.history, h.getPosition(), change.ErrGap)
		return
	}
	h.start()
	h.assertTableMatches("items")
	if timeline := h.recorder.GetHistory().Timeline; timeline != 2 {
		t.Errorf("Reset names timeline %d, expected 2", timeline)
	}
}
