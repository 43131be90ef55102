package primary

import (
	"errors"
	"slices"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestTeardownInACopyKeepsTheSlotsOfTheOriginal(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn := server.Open(t)
	getDSN := func(database string) string { return server.TCPDSN() + "&dbname=" + database }
	runRelay := func(database, relayID string, claimsSlot bool) {
		testsupport.RequireNoError(t, Setup(t.Context(), getDSN(database)))
		relayConn, err := Connect(t.Context(), getDSN(database))
		testsupport.RequireNoError(t, err)
		defer Close(relayConn)
		if _, err = AdvanceWatermark(t.Context(), relayConn, relayID, Watermark{}); claimsSlot {
			err = errors.Join(err, ClaimSlot(t.Context(), relayConn, relayID))
		}
		testsupport.RequireNoError(t, errors.Join(err, WriteHeartbeat(t.Context(), relayConn, relayID, change.Nonce{1})))
	}
	pgtest.Exec(t, conn, "CREATE DATABASE original")
	runRelay("original", "present", true)
	runRelay("original", "released", false)
	runRelay("original", "moved", true)
	pgtest.Exec(t, conn, "CREATE DATABASE staging TEMPLATE original")
	pgtest.Exec(t, conn, "CREATE DATABASE successor")
	runRelay("successor", "moved", true)
	pgtest.Exec(t, conn, "SELECT pg_create_physical_replication_slot('slipstream_' || id) FROM unnest('{present,released,moved}'::text[]) id")
	for _, step := range []struct {
		database string
		expected []string
	}{{"staging", nil}, {"original", []string{"slipstream_present", "slipstream_released"}}, {"successor", []string{"slipstream_moved"}}} {
		if report, err := Teardown(t.Context(), getDSN(step.database)); err != nil || !slices.Equal(report.DroppedSlots, step.expected) {
			t.Errorf("Teardown in database %s returned %+v, %v; expected the slots %v", step.database, report, err, step.expected)
		}
	}
}
