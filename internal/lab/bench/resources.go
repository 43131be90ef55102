package bench

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"

	"slipstream/internal/admin"
	"slipstream/internal/datadir"
	"slipstream/internal/lab/workload"
	"slipstream/internal/notify"
)

const (
	resourceInterval = 2 * time.Second
	// ticksPerSecond is the unit of the CPU times in /proc.
	ticksPerSecond = 100
)

// usageCounters are the cumulative use of a process, of a server or of the machine.
type usageCounters struct{ cpuSeconds, writtenBytes float64 }

// processGroup accumulates the counters of processes that may exit and be replaced.
type processGroup struct {
	ProcessUsage
	// counters maps a process to its counters at the first and at the latest sample.
	counters map[int][2]usageCounters
}

// resourceMonitor samples the processes of a run.
type resourceMonitor struct {
	*deployment
	primary       *session
	groups        []*processGroup
	phase         samplePhase
	peakDiskBytes int64
}

type samplePhase int

const (
	firstSample samplePhase = iota
	laterSample
	// memorySample follows the measured time and records no CPU time. It walks the page tables of every backend, which is slow.
	memorySample
)

// monitorResources measures from its call until ctx ends.
func (r *run) monitorResources(ctx context.Context) Resources {
	m := &resourceMonitor{deployment: r.deployment, primary: &session{dsn: r.writerDSN}}
	defer m.primary.close()
	startTime, machineStart := time.Now(), readMachineCounters()
	m.sample(r.ctx, firstSample)
	for notify.Sleep(ctx, resourceInterval) {
		m.sample(r.ctx, laterSample)
	}
	seconds, machineEnd := time.Since(startTime).Seconds(), readMachineCounters()
	m.sample(r.ctx, laterSample)
	m.sample(r.ctx, memorySample)

	resources := Resources{
		MachineCores: (machineEnd.cpuSeconds - machineStart.cpuSeconds) / seconds, MachineWriteRate: (machineEnd.writtenBytes - machineStart.writtenBytes) / seconds,
		PeakDiskBytes: m.peakDiskBytes,
	}
	for _, group := range m.groups {
		for _, samples := range group.counters {
			group.Cores += (samples[1].cpuSeconds - samples[0].cpuSeconds) / seconds
			group.WriteRate += (samples[1].writtenBytes - samples[0].writtenBytes) / seconds
		}
		resources.Processes = append(resources.Processes, group.ProcessUsage)
	}
	return resources
}

func (m *resourceMonitor) record(name string, kind ProcessKind, pid int, counters usageCounters, memoryBytes uint64) {
	index := slices.IndexFunc(m.groups, func(group *processGroup) bool { return group.Name == name && group.Kind == kind })
	if index < 0 {
		index = len(m.groups)
		m.groups = append(m.groups, &processGroup{ProcessUsage{Name: name, Kind: kind}, map[int][2]usageCounters{}})
	}
	group := m.groups[index]
	switch m.phase {
	case firstSample:
		group.counters[pid] = [2]usageCounters{counters, counters}
	case laterSample:
		group.counters[pid] = [2]usageCounters{group.counters[pid][0], counters}
	}
	group.MemoryBytes = max(group.MemoryBytes, memoryBytes)
}

func (m *resourceMonitor) sample(ctx context.Context, phase samplePhase) {
	m.phase = phase
	m.recordOwnProcess("load generator", ProcessLab, os.Getpid())
	if m.cluster == nil {
		m.sampleMetrics(ctx)
		return
	}
	table := readProcessTable()
	recordServer := func(name string, pid int) {
		if postmaster, exists := table.processes[pid]; exists {
			cpuSeconds, memoryBytes := table.measureServer(postmaster, phase == memorySample)
			counters := usageCounters{cpuSeconds, readWrittenBytes(pid)}
			for _, child := range table.children[pid] {
				counters.writtenBytes += readWrittenBytes(child.PID)
			}
			m.record(name, ProcessPostgres, pid, counters, memoryBytes)
		}
	}
	recordServer("primary", m.cluster.Primary.PID())
	m.sampleReplicationBackends(ctx, table)
	for _, node := range m.cluster.Nodes() {
		m.recordOwnProcess(node.Name, ProcessGo, node.PID())
		for _, child := range table.children[node.PID()] {
			if child.Comm == "postgres" {
				recordServer(node.Name, child.PID)
			}
		}
	}
	for _, target := range m.targets {
		if target.server != nil {
			recordServer(target.name, target.server.PID())
		}
	}
	m.peakDiskBytes = max(m.peakDiskBytes, datadir.MeasureSize(m.cluster.Directory))
}

func (m *resourceMonitor) recordOwnProcess(name string, kind ProcessKind, pid int) {
	if cpuSeconds, peakBytes, err := measureProcess(pid); err == nil {
		m.record(name, kind, pid, usageCounters{cpuSeconds, readWrittenBytes(pid)}, peakBytes)
	}
}

// sampleReplicationBackends attributes to Slipstream every connection to the primary that is neither the lab's nor a peer's.
func (m *resourceMonitor) sampleReplicationBackends(ctx context.Context, table processTable) {
	// After an error the next sample makes up for this one, because the CPU times are cumulative.
	_, _ = m.primary.read(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		rows, _ := conn.Query(ctx, `SELECT pid, application_name FROM pg_stat_activity
			WHERE backend_type IN ('walsender', 'client backend') AND application_name <> $1 AND (datname IS NOT NULL OR usename IS NOT NULL)`, workload.ApplicationName)
		var pid int
		var system string
		_, err := pgx.ForEachRow(rows, []any{&pid, &system}, func() error {
			if !slices.ContainsFunc(m.targets, func(target target) bool { return target.system == system }) {
				system = SystemSlipstream
			}
			if backend, exists := table.processes[pid]; exists {
				m.record(system, ProcessReplication, pid, usageCounters{cpuSeconds: backend.CPUTime()}, 0)
			}
			return nil
		})
		return err
	})
}

// sampleMetrics reads the Go processes of an existing deployment, which may be on other machines, through /metrics.
func (m *resourceMonitor) sampleMetrics(ctx context.Context) {
	sampleNode := func(name, adminURL string) {
		var text string
		if admin.Call(ctx, http.MethodGet, adminURL, "/metrics", nil, &text) != nil {
			return
		}
		values := map[string]float64{}
		for line := range strings.Lines(text) {
			if fields := strings.Fields(line); len(fields) == 2 {
				values[fields[0]], _ = strconv.ParseFloat(fields[1], 64)
			}
		}
		m.record(name, ProcessGo, int(values["process_start_time_seconds"]), usageCounters{cpuSeconds: values["process_cpu_seconds_total"]}, uint64(values["process_resident_memory_bytes"]))
	}
	for index, relay := range m.manifest.Relays {
		sampleNode(fmt.Sprintf("relay-%d", index), relay.AdminURL)
	}
	for _, target := range m.targets {
		if target.adminURL != "" {
			sampleNode(target.name, target.adminURL)
		}
	}
}

// measureProcess returns the CPU time of a process and its exited children, and its peak resident size.
func measureProcess(pid int) (cpuSeconds float64, peakBytes uint64, err error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, 0, err
	}
	stat, err := process.Stat()
	if err != nil {
		return 0, 0, err
	}
	status, err := process.NewStatus()
	return stat.CPUTime() + float64(stat.CUTime+stat.CSTime)/ticksPerSecond, status.VmHWM, err
}

type processTable struct {
	processes map[int]procfs.ProcStat
	children  map[int][]procfs.ProcStat
}

func readProcessTable() processTable {
	table := processTable{map[int]procfs.ProcStat{}, map[int][]procfs.ProcStat{}}
	processes, _ := procfs.AllProcs()
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil {
			table.processes[stat.PID] = stat
			table.children[stat.PPID] = append(table.children[stat.PPID], stat)
		}
	}
	return table
}

// measureServer sums over a postmaster and its children. The CPU time includes the children that have exited.
func (t processTable) measureServer(postmaster procfs.ProcStat, includeMemory bool) (cpuSeconds float64, memoryBytes uint64) {
	cpuSeconds = float64(postmaster.CUTime+postmaster.CSTime) / ticksPerSecond
	for _, stat := range append([]procfs.ProcStat{postmaster}, t.children[postmaster.PID]...) {
		cpuSeconds += stat.CPUTime()
		if !includeMemory {
			continue
		}
		if process, err := procfs.NewProc(stat.PID); err == nil {
			memory, _ := process.ProcSMapsRollup() // Zero if it has exited.
			memoryBytes += memory.Pss
		}
	}
	return cpuSeconds, memoryBytes
}

// readWrittenBytes returns the size of the disk-backed pages that a process and its exited children have dirtied, or zero if it has exited.
func readWrittenBytes(pid int) float64 {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	counters, _ := process.IO()
	return float64(counters.WriteBytes)
}

func readMachineCounters() (counters usageCounters) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return counters
	}
	stat, _ := filesystem.Stat()
	total := stat.CPUTotal
	counters.cpuSeconds = total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ
	statistics, _ := os.ReadFile("/proc/vmstat")
	for line := range strings.Lines(string(statistics)) {
		if value, isFound := strings.CutPrefix(line, "pgpgout "); isFound {
			kibibytes, _ := strconv.ParseFloat(strings.TrimSpace(value), 64)
			counters.writtenBytes = 1024 * kibibytes
		}
	}
	return counters
}
