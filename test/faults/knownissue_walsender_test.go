package faults_test

import (
	"syscall"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestStoppedWALSenderIsReplaced(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source})
		conn, reader := c.ConnectPrimary(t), c.ConnectReplicaWithLongWait(t, 0)
		// The timeout exceeds that after which a relay leaves a silent walsender.
		pgtest.Exec(t, reader, "SET slipstream.wait_timeout = '15s'")
		var walSenderPID int
		pgtest.WaitUntil(t, "the relay's slot is active", func() bool {
			walSenderPID = pgtest.QueryValue[int](t, conn, "SELECT coalesce(max(active_pid), 0) FROM pg_replication_slots WHERE NOT temporary")
			return walSenderPID != 0
		})
		testsupport.RequireNoError(t, syscall.Kill(walSenderPID, syscall.SIGSTOP))
		defer func() { testsupport.RequireNoError(t, syscall.Kill(walSenderPID, syscall.SIGCONT)) }()
		_, err := reader.Exec(t.Context(), "SET slipstream.max_staleness = 0; SELECT count(*) FROM pg_class")
		testsupport.ExpectKnownIssue(t, "A stopped walsender is never replaced", "SQLSTATE 72000", err)
	})
}
