package capture

import (
	"syscall"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestAlteredObjectsEndInRightAnswers(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: ledgerFixture})
		seedCount := 1
		// seedReason is empty if no seed is needed. Even a reader that accepts stale data must see no partial transaction.
		check := func(label, seedReason string) {
			t.Helper()
			checkRecovery(t, c, label, func() {
				if difference, err := queryReplica(t, c, "off", invariantSQL); err == nil && difference != "0" {
					t.Fatalf("after %s the replica's total and entries differ by %s", label, difference)
				}
			})
			c.ExecPrimary(t, transferSQL)
			checkRecovery(t, c, label+" and its repair", nil)
			if seedReason != "" {
				seedCount++
			}
			checkSeeds(t, c, label, seedCount, seedReason)
		}
		alter := func(sql, seedReason string) {
			t.Helper()
			c.ExecPrimary(t, "INSERT INTO entry (amount) VALUES (1); "+sql+"; UPDATE total SET amount = amount + 1")
			c.ExecPrimary(t, transferSQL)
			check(sql, seedReason)
		}

		alter("ALTER PUBLICATION slipstream DROP TABLE total", "")
		if c.Installation.MajorVersion >= 15 {
			alter("ALTER PUBLICATION slipstream SET TABLE slipstream.heartbeat, slipstream.schema_change, total WHERE (id < 0), entry (id)", "")
		}
		alter("TRUNCATE slipstream.heartbeat, slipstream.watermark; GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA slipstream TO PUBLIC", "")
		primary := c.ConnectPrimary(t)
		pgtest.WaitUntil(t, "the relay has revoked the privileges", func() bool {
			return pgtest.QueryValue[bool](t, primary, "SELECT NOT has_function_privilege('public', 'slipstream.require_capture_role()', 'EXECUTE')")
		})
		alter("ALTER PUBLICATION slipstream SET (publish = 'delete')", "publication slipstream was altered")
		alter(`ALTER EVENT TRIGGER "0_slipstream_table_rewrite" DISABLE; ALTER TABLE entry ALTER id TYPE int USING -id;
			ALTER EVENT TRIGGER "0_slipstream_table_rewrite" ENABLE ALWAYS`, "0_slipstream_table_rewrite")

		// The relay is down during the change, and a transaction spans the repair.
		c.Relays[0].Kill()
		c.ExecPrimary(t, "DROP PUBLICATION slipstream;"+transferSQL)
		pgtest.Exec(t, primary, "BEGIN; INSERT INTO entry (amount) VALUES (1)")
		testsupport.RequireNoError(t, c.Relays[0].Start())
		waitForRelayReason(t, c, "publication slipstream was dropped or renamed; the relay has repaired it, and continues when the write transaction")
		pgtest.Exec(t, primary, "UPDATE total SET amount = amount + 1; COMMIT")
		check("DROP PUBLICATION", "publication slipstream was dropped")
	})
}

// One relay misses both the alteration and its repair, so every later heartbeat of its own succeeds.
func TestRelayThatMissesARepairServesNoLoss(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: ledgerFixture, RelayCount: 2})
		signal := func(signal syscall.Signal) {
			testsupport.RequireNoError(t, c.Relays[0].Signal(signal))
			testsupport.RequireNoError(t, c.Replicas[0].Signal(signal))
		}
		signal(syscall.SIGSTOP)
		c.ExecPrimary(t, `DROP EVENT TRIGGER "0_slipstream_table_rewrite"; ALTER TABLE total ALTER amount TYPE int USING 7`)
		pgtest.WaitUntil(t, "the second relay has replaced its log", func() bool { return c.GetRelayStatus(t, 1).LogRestarts > 0 })
		c.Relays[1].Kill()
		signal(syscall.SIGCONT)
		checkRecovery(t, c, "a missed repair", nil)
	})
}
