package gateway

import (
	"runtime"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sys/unix"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// TestOnLoops repeats the tests of waits and interruptions. startReplica recognizes its name and pins every session.
func TestOnLoops(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(*testing.T){
		"RevocationEndsOpenSessions":              TestRevocationEndsOpenSessions,
		"TLSWithChannelBinding":                   TestTLSWithChannelBinding,
		"CancelRequest":                           TestCancelRequest,
		"WithdrawalAndStoreRestart":               TestWithdrawalAndStoreRestart,
		"ShutdownDrainsTransactions":              TestShutdownDrainsTransactions,
		"Limits":                                  TestLimits,
		"RetainedBlockIsInvisibleAndReleased":     TestRetainedBlockIsInvisibleAndReleased,
		"BarrierEndsOlderReaders":                 TestBarrierEndsOlderReaders,
		"ReadersNeverSeeHalfOfAChange":            TestReadersNeverSeeHalfOfAChange,
		"MaxSnapshotAge":                          TestMaxSnapshotAge,
		"ClientsShareAnExportedSnapshot":          TestClientsShareAnExportedSnapshot,
		"ResponsesMatchADirectConnection":         TestResponsesMatchADirectConnection,
		"LongPipelineDoesNotDeadlock":             TestLongPipelineDoesNotDeadlock,
		"StaleReplicaRefusesReads":                TestStaleReplicaRefusesReads,
		"MinLSNNeedsAHeartbeatAfterItsAssignment": TestMinLSNNeedsAHeartbeatAfterItsAssignment,
	} {
		t.Run(name, test)
	}
}

func TestBackendIsPinnedOnlyWhileItsQueriesAreFrequentAndShort(t *testing.T) {
	t.Parallel()
	if runtime.NumCPU() < 2 {
		t.Skip("pinning is not visible on one CPU")
	}
	r := startReplica(t)
	client := r.connect()
	isPinned := func() bool {
		var cpus unix.CPUSet
		testsupport.RequireNoError(t, unix.SchedGetaffinity(int(client.conn.PID()), &cpus))
		return cpus.Count() == 1
	}
	queryUntilPinned := func() {
		pgtest.WaitUntil(t, "the backend is pinned", func() bool {
			for range 1000 {
				client.expect(readCounter, "1 I")
			}
			return isPinned()
		})
	}
	queryUntilPinned()
	pgtest.WaitUntil(t, "the idle backend is not pinned", func() bool { return !isPinned() })

	queryUntilPinned()
	client.send(&pgproto3.Query{String: "SELECT pg_sleep(600)"})
	r.waitUntilRunning(client)
	pgtest.WaitUntil(t, "the backend of a long query is not pinned", func() bool { return !isPinned() })
	testsupport.RequireNoError(t, client.conn.CancelRequest(t.Context()))
	client.expectResponse("the canceled query", "!57014 I")
	client.expect(readCounter, "1 I")
}
