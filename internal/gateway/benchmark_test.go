package gateway

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/notify"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

var processedPattern = regexp.MustCompile(`actually processed: (\d+)(?s:.*)tps = ([0-9.]+)`)

const publicationInterval = 10 * time.Millisecond

const pointScript = "\\set id random(1, 200000)\nSELECT balance FROM account WHERE id = :id;"

// startPublishingReplica returns a replica with the table account that publishes 100 snapshots a second.
func startPublishingReplica(b *testing.B) *testReplica {
	r := startReplica(b)
	r.exec(`CREATE TABLE account AS SELECT id, id AS balance, repeat('x', 84) AS filler FROM generate_series(1, 200000) id;
		ALTER TABLE account ADD PRIMARY KEY (id); GRANT SELECT ON account TO reader;
		SET password_encryption = md5; ALTER ROLE reader PASSWORD 'secret'`)
	r.exec("VACUUM ANALYZE account")
	r.exec("CHECKPOINT")
	var publishing sync.WaitGroup
	publishing.Go(func() {
		_ = notify.RepeatPeriodically(b.Context(), publicationInterval, func() error {
			return r.publisher.Publish(context.Background(), change.Position(r.position.Add(1)))
		})
	})
	b.Cleanup(publishing.Wait)
	return r
}

// BenchmarkLowRate measures the CPU time per published snapshot, and the further time per query of
// 25 clients that send 450 queries a second together. Run it with -benchtime 1x.
func BenchmarkLowRate(b *testing.B) {
	const duration, queryRate = 3 * time.Second, 450
	r := startPublishingReplica(b)
	measureCPU := func() (gateway, store float64) {
		time.Sleep(time.Second) // Connecting and preparing are not measured.
		storeBefore, gatewayBefore := readBackendCPU(b, r), readOwnCPU()
		time.Sleep(duration)
		return float64((readOwnCPU() - gatewayBefore).Microseconds()), float64((readBackendCPU(b, r) - storeBefore).Microseconds())
	}
	idleGateway, idleStore := measureCPU()
	pgbench := exec.Command(r.store.Installation().GetProgramPath("pgbench"),
		"-n", "-M", "prepared", "-c", "25", "-R", strconv.Itoa(queryRate), "-T", "5", "-f", testsupport.WriteFile(b, "script.sql", pointScript), r.getDSN())
	if err := pgbench.Start(); err != nil {
		b.Fatal(err)
	}
	gateway, store := measureCPU()
	if err := pgbench.Wait(); err != nil {
		b.Fatal(err)
	}
	snapshotCount, queryCount := float64(duration/publicationInterval), queryRate*duration.Seconds()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(idleGateway/snapshotCount, "gateway-µs/snapshot")
	b.ReportMetric(idleStore/snapshotCount, "store-µs/snapshot")
	b.ReportMetric((gateway-idleGateway)/queryCount, "gateway-µs/query")
	b.ReportMetric((store-idleStore)/queryCount, "store-µs/query")
}

// readBackendCPU returns the CPU time of the postmaster's running children.
func readBackendCPU(b *testing.B, r *testReplica) (total time.Duration) {
	_, children := r.store.FindProcesses()
	for _, processID := range children {
		var used time.Duration
		if text, err := os.ReadFile(fmt.Sprintf("/proc/%d/schedstat", processID)); err == nil {
			if _, err := fmt.Sscan(string(text), &used); err != nil {
				b.Fatal(err)
			}
		}
		total += used
	}
	return total
}

// BenchmarkPgbench compares the gateway with a direct TCP connection to the same store. Run it with -benchtime 1x.
func BenchmarkPgbench(b *testing.B) {
	r := startPublishingReplica(b)
	for _, load := range []struct{ name, script, arguments string }{
		{"point-prepared-8", pointScript, "-M prepared -c 8"},
		{"point-prepared-300", pointScript, "-M prepared -c 300"},
		{"point-simple-300", pointScript, "-M simple -c 300"},
		{"point-paced-300", pointScript, "-M prepared -c 300 -R 3000"},
		{"aggregate-300", "SELECT sum(balance) FROM account WHERE id <= 50000;", "-M prepared -c 300"},
		{"rows-300", "SELECT * FROM account WHERE id <= 10000;", "-M prepared -c 300"},
	} {
		arguments := append(strings.Fields(load.arguments), "-n", "-j", "4", "-T", "10", "-f", testsupport.WriteFile(b, "script.sql", load.script))
		b.Run(load.name+"/direct", func(b *testing.B) { runPgbench(b, r, append(arguments, r.store.TCPDSN())) })
		b.Run(load.name+"/gateway", func(b *testing.B) {
			runPgbench(b, r, append(arguments, r.getDSN("options='-c slipstream.max_staleness=1min'")))
		})
	}
}

func runPgbench(b *testing.B, r *testReplica, arguments []string) {
	gatewayBefore, storeBefore := readOwnCPU(), readExitedBackendCPU(b, r)
	pgbench := exec.Command(r.store.Installation().GetProgramPath("pgbench"), arguments...)
	output, err := pgbench.CombinedOutput()
	match := processedPattern.FindSubmatch(output)
	if err != nil || match == nil {
		b.Fatalf("pgbench: %v\n%s", err, output)
	}
	queryCount, _ := strconv.ParseFloat(string(match[1]), 64)
	rate, _ := strconv.ParseFloat(string(match[2]), 64)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(rate, "queries/s")
	for name, used := range map[string]time.Duration{
		"gateway": readOwnCPU() - gatewayBefore,
		"store":   readExitedBackendCPU(b, r) - storeBefore,
		"client":  pgbench.ProcessState.UserTime() + pgbench.ProcessState.SystemTime(),
	} {
		b.ReportMetric(float64(used.Microseconds())/queryCount, name+"-µs/query")
	}
}

func readOwnCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// readExitedBackendCPU returns the CPU time of the postmaster's children once the clients' have exited.
func readExitedBackendCPU(b *testing.B, r *testReplica) time.Duration {
	pgtest.WaitUntil(b, "the clients' backends have exited", func() bool {
		_, children := r.store.FindProcesses()
		return len(children) < 16
	})
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", r.store.PID()))
	if err != nil {
		b.Fatal(err)
	}
	fields := strings.Fields(string(stat))
	userTicks, _ := strconv.Atoi(fields[15])
	systemTicks, _ := strconv.Atoi(fields[16])
	return time.Duration(userTicks+systemTicks) * 10 * time.Millisecond
}
