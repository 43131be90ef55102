package gateway

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sys/unix"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/scheduling"
	"slipstream/internal/testsupport"
)

// hasLowPriority reports whether the process, and its autogroup if the kernel has them, has less weight than the test.
func hasLowPriority(t *testing.T, processID int) bool {
	t.Helper()
	own, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	testsupport.RequireNoError(t, err)
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, processID)
	testsupport.RequireNoError(t, err)
	group, err := os.ReadFile(fmt.Sprintf("/proc/%d/autogroup", processID))
	return priority < own && (err != nil || strings.HasSuffix(string(group), fmt.Sprintf("nice %d\n", scheduling.LowPriorityNiceIncrement)))
}

func TestOnlyLongQueriesOfClientsLoseCPUPriority(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.exec("CREATE TABLE scanned WITH (parallel_workers = 1) AS SELECT generate_series(1, 10000) AS number; GRANT SELECT ON scanned TO PUBLIC")
	r.publish()
	const useWorkers = "SET parallel_setup_cost = 0; SET parallel_tuple_cost = 0"
	findWorker := func(leader uint32) (worker int) {
		pgtest.WaitUntil(t, "a parallel worker runs", func() bool {
			return r.admin.QueryRow(t.Context(), "SELECT pid FROM pg_stat_activity WHERE leader_pid = $1 AND pid <> $1", leader).Scan(&worker) == nil
		})
		return worker
	}
	cancelQuery := func(client *testClient) {
		testsupport.RequireNoError(t, client.conn.CancelRequest(t.Context()))
		client.receive(true)
	}

	direct, sleeping, busy := connectClient(t, r.store.DSN(pgtest.Database)), r.connect(), r.connect()
	sleeping.send(&pgproto3.Query{String: "SELECT pg_sleep(600)"})
	r.waitUntilRunning(sleeping)
	direct.query(useWorkers)
	direct.send(&pgproto3.Query{String: "SELECT count(*) FROM scanned WHERE pg_sleep(number) IS NULL"})
	directWorker := findWorker(direct.conn.PID())
	busy.query(useWorkers)
	busy.send(&pgproto3.Query{String: "SELECT count(*) FROM scanned WHERE md5(repeat('x', 10000000 + number)) = ''"})
	busyWorker := findWorker(busy.conn.PID())

	pgtest.WaitUntil(t, "the busy backend and its worker have a low priority", func() bool {
		return hasLowPriority(t, int(busy.conn.PID())) && hasLowPriority(t, busyWorker)
	})
	for name, processID := range map[string]int{
		"a sleeping backend": int(sleeping.conn.PID()), "the worker of a direct connection": directWorker, "the postmaster": r.store.PID(),
	} {
		if hasLowPriority(t, processID) {
			t.Errorf("%s has a low priority", name)
		}
	}
	for _, client := range []*testClient{busy, direct, sleeping} {
		cancelQuery(client)
	}
}
