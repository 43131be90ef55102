package setup

import (
	"errors"
	"slices"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary"
	"slipstream/internal/primary/slot"
	"slipstream/internal/testsupport"
)

func TestTeardownInACopyKeepsTheSlotsOfTheOriginal(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn := server.Open(t)
	getDSN := func(database string) string { return server.TCPDSN() + "&dbname=" + database }
	runRelay := func(database, relayID string, claimsSlot bool) {
		testsupport.RequireNoError(t, Setup(t.Context(), getDSN(database)))
		relayConn, err := primary.Connect(t.Context(), getDSN(database))
		testsupport.RequireNoError(t, err)
		defer primary.Close(relayConn)
		if _, err = primary.AdvanceWatermark(t.Context(), relayConn, relayID, primary.Watermark{}); claimsSlot {
			err = errors.Join(err, slot.Claim(t.Context(), relayConn, relayID))
		}
		testsupport.RequireNoError(t, errors.Join(err, primary.WriteHeartbeat(t.Context(), relayConn, relayID, change.Nonce{1})))
	}
	pgtest.Exec(t, conn, "CREATE DATABASE original")
	runRelay("original", "00000000000a", true)
	runRelay("original", "00000000000b", false)
	runRelay("original", "00000000000c", true)
	pgtest.Exec(t, conn, "CREATE DATABASE staging TEMPLATE original")
	// A dump of another server has a claim with a later position and, by chance, the OID of the database that it is restored in.
	staging, err := primary.Connect(t.Context(), getDSN("staging"))
	testsupport.RequireNoError(t, err)
	defer primary.Close(staging)
	testsupport.RequireNoError(t, slot.Claim(t.Context(), staging, "00000000000a"))
	pgtest.Exec(t, staging, `UPDATE slipstream.watermark SET relay = replace(relay, system_identifier::text, '1')
		FROM pg_control_system(), pg_database WHERE datname = 'staging' AND split_part(relay, '@', 2) = oid::text`)
	pgtest.Exec(t, conn, "CREATE DATABASE successor")
	runRelay("successor", "00000000000c", true)
	pgtest.Exec(t, conn, "SELECT pg_create_physical_replication_slot('slipstream_' || id) FROM unnest('{00000000000a,00000000000b,00000000000c}'::text[]) id")
	for _, step := range []struct {
		database string
		expected []string
	}{{"staging", nil}, {"original", []string{"slipstream_00000000000a", "slipstream_00000000000b"}}, {"successor", []string{"slipstream_00000000000c"}}} {
		if report, err := Teardown(t.Context(), getDSN(step.database)); err != nil || !slices.Equal(report.DroppedSlots, step.expected) {
			t.Errorf("Teardown in database %s returned %+v, %v; expected the slots %v", step.database, report, err, step.expected)
		}
	}
}
