package apply

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/crashpoint"
	"slipstream/internal/postgres/pgtest"
)

// waitUntilDurable waits until the relay's log has everything that is committed on disk.
func (s *scenario) waitUntilDurable() (position string) {
	position = pgtest.QueryValue[string](s.T, s.conn, "SELECT pg_current_wal_insert_lsn()::text")
	pgtest.WaitUntil(s.T, "the relay's log is durable", func() bool {
		return pgtest.QueryValue[bool](s.T, s.conn, "SELECT $1::text::pg_lsn >= $2::text::pg_lsn", s.cluster.GetRelayStatus(s.T, 0).DurableLSN.String(), position)
	})
	return position
}

// waitUntilConfirmed waits until the relay has advanced its slot as far as open transactions allow.
func (s *scenario) waitUntilConfirmed() {
	position := s.waitUntilDurable()
	pgtest.Exec(s.T, s.conn, "CHECKPOINT") // A physical slot advances to the list of running transactions that it logs.
	pgtest.WaitUntil(s.T, "the slot is confirmed", func() bool {
		// A physical slot stays at the oldest open transaction.
		return pgtest.QueryValue[bool](s.T, s.conn, `
			SELECT coalesce(confirmed_flush_lsn, restart_lsn) >= $1::text::pg_lsn
			    OR slot_type = 'physical' AND EXISTS (SELECT FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND state = 'idle in transaction')
			FROM pg_replication_slots WHERE NOT temporary`, position)
	})
}

func TestRestarts(t *testing.T) {
	runCases(t, clustertest.Options{StoreSettings: map[string]string{"commit_delay": "100000", "commit_siblings": "0"}}, []testCase{
		{"lost_abort_after_reconnect", "", func(s *scenario) {
			continueLarge := s.begin(insertItems(1, 1) + "SAVEPOINT a;" + insertItems(2, 50001))
			s.waitUntilConfirmed()
			s.restartNode(s.cluster.Relays[0])
			continueLarge(insertItems(50002, 50002))
			s.waitForChanges(50002)
			s.waitForStreams(1)
			continueLarge("ROLLBACK TO a; RELEASE a")
			s.exec(insertItems(2, 10))
			s.compareTables()
			continueLarge(insertItems(11, 9000) + "COMMIT")
		}},
		{"replica_restarts_after_a_rollback", insertItems(1, 200), func(s *scenario) {
			continueLarge := s.begin(updateItems(1, 100, "kept") + "SAVEPOINT a;" + deleteItems(101, 200) + pad)
			s.waitForStreams(1)
			continueLarge("ROLLBACK TO a")
			s.exec(updateItems(101, 200, "small"))
			s.compareTables()
			s.restartNode(s.cluster.Replicas[0])
			continueLarge(pad + "COMMIT")
		}},
		{"primary_crashes_during_a_stream", insertItems(1, 100), func(s *scenario) {
			s.begin(updateItems(1, 100, "lost") + pad)
			s.waitForStreams(1)
			s.cluster.Primary.Kill()
			s.requireNoError(s.cluster.Primary.Start(s.Context()))
			s.conn = s.connectPrimary()
			s.exec(updateItems(1, 50, "small"), updateItems(25, 100, "large")+pad)
			s.cluster.AwaitReady(s.T)
			s.waitForStreams(0)
		}},
		// commit_delay keeps PREPARE and COMMIT in flight. A keyless table shows a repeated insert.
		{"replica_is_killed_while_it_commits", copiesFixture, func(s *scenario) {
			for round := range 3 {
				continueLarge := s.begin(fmt.Sprintf("INSERT INTO copies SELECT '%d ' || n FROM generate_series(1, 9000) n", round))
				s.waitForStreams(1)
				continueLarge("COMMIT")
				s.waitUntilDurable()
				time.Sleep(time.Duration(round) * 100 * time.Millisecond)
				s.restartNode(s.cluster.Replicas[0])
			}
		}},
		// Without their removal, the inserts would be duplicates after the restart, and cause a seed.
		{"replica_is_killed_after_early_inserts", insertItems(1, 100), func(s *scenario) {
			replica := s.cluster.Replicas[0]
			s.compareTables()
			s.requireNoError(replica.Stop())
			for first := 101; first < 4000; first += 200 { // A larger first write of a table would be partitioned.
				s.exec(insertItems(first, first+199) + updateItems(1, 10, "decided later"))
			}
			s.waitUntilDurable()
			s.crashReplica(crashpoint.AfterEarlyInserts, func() {})
		}},
		{"relay_is_restored_from_an_old_disk", "", func(s *scenario) {
			relay, replica := s.cluster.Relays[0], s.cluster.Replicas[0]
			backup := filepath.Join(s.TempDir(), "relay")
			s.requireNoError(replica.Stop())
			s.requireNoError(relay.Stop())
			s.requireNoError(os.CopyFS(backup, os.DirFS(relay.DataDirectory)))
			s.requireNoError(relay.Start())
			s.exec(insertItems(1, 100))
			s.waitUntilConfirmed()
			s.requireNoError(relay.Stop())
			s.requireNoError(os.RemoveAll(relay.DataDirectory))
			s.requireNoError(os.CopyFS(relay.DataDirectory, os.DirFS(backup)))
			s.exec(insertItems(101, 200))
			s.requireNoError(relay.Start())
			s.requireNoError(replica.Start())
			s.cluster.AwaitReady(s.T)
			// The first 100 rows are in no log.
			s.seedCount = 1
		}},
	})
}
