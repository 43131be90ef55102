package gateway

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"slipstream/internal/postgres/pgtest"
)

var processedPattern = regexp.MustCompile(`actually processed: (\d+)(?s:.*)tps = ([0-9.]+)`)

// BenchmarkPgbench compares the gateway with a direct TCP connection to the same store while
// 100 snapshots a second are published. Run it with -benchtime 1x.
func BenchmarkPgbench(b *testing.B) {
	r := startReplica(b)
	r.exec(`CREATE TABLE account AS SELECT id, id AS balance, repeat('x', 84) AS filler FROM generate_series(1, 200000) id;
		ALTER TABLE account ADD PRIMARY KEY (id); GRANT SELECT ON account TO reader;
		SET password_encryption = md5; ALTER ROLE reader PASSWORD 'secret'`)
	r.exec("VACUUM ANALYZE account")
	r.publish()
	var isFinished atomic.Bool
	var publishing sync.WaitGroup
	publishing.Go(func() {
		for ticker := time.Tick(10 * time.Millisecond); !isFinished.Load(); <-ticker {
			r.publish()
		}
	})
	defer publishing.Wait()
	defer isFinished.Store(true)

	const point = "\\set id random(1, 200000)\nSELECT balance FROM account WHERE id = :id;"
	for _, load := range []struct{ name, script, arguments string }{
		{"point-prepared-8", point, "-M prepared -c 8"},
		{"point-prepared-300", point, "-M prepared -c 300"},
		{"point-simple-300", point, "-M simple -c 300"},
		{"point-paced-300", point, "-M prepared -c 300 -R 3000"},
		{"aggregate-300", "SELECT sum(balance) FROM account WHERE id <= 50000;", "-M prepared -c 300"},
		{"rows-300", "SELECT * FROM account WHERE id <= 10000;", "-M prepared -c 300"},
	} {
		scriptFile := filepath.Join(b.TempDir(), "script.sql")
		if err := os.WriteFile(scriptFile, []byte(load.script), 0o600); err != nil {
			b.Fatal(err)
		}
		arguments := append(strings.Fields(load.arguments), "-n", "-j", "4", "-T", "10", "-f", scriptFile)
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
