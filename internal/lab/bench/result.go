package bench

import (
	"math"
	"slices"
	"time"

	"slipstream/internal/admin"
)

// resultFormatVersion is increased when a field of Result changes its meaning or is removed.
const resultFormatVersion = 1

// Result is what a run measured and checked.
type Result struct {
	FormatVersion int       `json:"format_version"`
	StartTime     time.Time `json:"start_time"`
	Options       Options   `json:"options"`
	Machine       Machine   `json:"machine"`
	// StoreMedium is a sentence about the medium on which the run has started its stores.
	StoreMedium string `json:"store_medium,omitempty"`
	// Source is the one that the first relay picked.
	Source       string      `json:"source,omitempty"`
	SetUpSeconds float64     `json:"set_up_seconds"`
	Load         *LoadResult `json:"load,omitempty"`
	// Figures are the headline values, in the order of the summary line.
	Figures []Figure `json:"figures"`
	// VerifiedTableCount tables had equal checksums on the primary and on each of VerifiedReplicaCount replicas.
	VerifiedTableCount   int `json:"verified_tables"`
	VerifiedReplicaCount int `json:"verified_replicas"`
	// UnreplicatedTables maps the tables of a job that were not verified to the reason that replicas give.
	UnreplicatedTables map[string]string `json:"unreplicated_tables,omitempty"`
	// Failures lists the wrong answers, and the replicas that seeded again or did not catch up. A run with any has failed.
	Failures []string `json:"failures"`
}

// Machine describes where the run took place.
type Machine struct {
	CPUCount        int    `json:"cpus"`
	MemoryBytes     int64  `json:"memory_bytes"`
	PostgresVersion string `json:"postgres_version"`
}

// Figure is a named value. The name ends with the unit.
type Figure struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
}

// LoadResult describes the measured time of a run under load. Times count from its start.
type LoadResult struct {
	Seconds float64 `json:"seconds"`
	// SynchronousCommit is the setting that the bookings commit with.
	SynchronousCommit string  `json:"synchronous_commit"`
	BookingRate       float64 `json:"booking_rate"`
	// ContendedShare is the fraction of bookings that wait for a rebill's row locks.
	ContendedShare float64 `json:"contended_share"`
	// MarkerCommit is the time from a lag marker's scheduled time to its acknowledgement. The lag includes it.
	MarkerCommit Distribution     `json:"marker_commit"`
	Rebills      []RebillResult   `json:"rebills"`
	Kill         *KillResult      `json:"kill,omitempty"`
	Migration    *MigrationResult `json:"migration,omitempty"`
	Systems      []SystemResult   `json:"systems"`
	Resources    Resources        `json:"resources"`
	// BookingRates has one point per second.
	BookingRates []Point `json:"booking_rates"`
}

// Point is a value at a time.
type Point struct {
	Seconds float64 `json:"t"`
	Value   float64 `json:"value"`
}

// RebillResult describes one round of rebills, or a job, and the bookings during it.
type RebillResult struct {
	// Job is empty for a round of rebills. A job has no RowCount.
	Job          string  `json:"job,omitempty"`
	StartSeconds float64 `json:"start_seconds"`
	EndSeconds   float64 `json:"end_seconds"`
	RowCount     int64   `json:"rows"`
	BookingRate  float64 `json:"booking_rate"`
	// LowestBookingRate is the rate of the worst second.
	LowestBookingRate float64 `json:"lowest_booking_rate"`
}

// KillResult describes an injected SIGKILL.
type KillResult struct {
	Node    string  `json:"node"`
	Seconds float64 `json:"seconds"`
	// RecoverySeconds is the time from the kill until every replica's lag stayed under 2 s.
	RecoverySeconds float64 `json:"recovery_seconds"`
}

// SystemResult combines the replicas of one system.
type SystemResult struct {
	Name string       `json:"name"`
	Lag  Distribution `json:"lag"`
	// Reads is keyed by the kind of query.
	Reads    map[string]ReadResult `json:"reads"`
	Replicas []ReplicaResult       `json:"replicas"`
	// UnavailableSeconds is the longest total time in which a replica refused or blocked the probe query of a job.
	UnavailableSeconds float64 `json:"unavailable_seconds,omitempty"`
	// LagTimeline is the largest lag of any replica, in milliseconds, by commit time.
	LagTimeline []Point `json:"lag_timeline"`
}

func (s SystemResult) countFailedReads() (count int) {
	for _, reads := range s.Reads {
		count += reads.ErrorCount
	}
	return count
}

// ReadResult describes one kind of query. Latency covers the answered ones.
type ReadResult struct {
	Latency    Distribution `json:"latency"`
	ErrorCount int          `json:"errors"`
	FirstError string       `json:"first_error,omitempty"`
}

// ReplicaResult describes one replica.
type ReplicaResult struct {
	Name string       `json:"name"`
	Lag  Distribution `json:"lag"`
	// CaughtUp is false if the replica had not shown the last marker at the timeout. Lag is then a lower bound.
	CaughtUp              bool    `json:"caught_up"`
	RefusedSeconds        float64 `json:"refused_seconds"`
	LongestRefusalSeconds float64 `json:"longest_refusal_seconds"`
	// The remaining fields are a Slipstream replica's own counters since the start of its process.
	SpilledBytes         uint64 `json:"spilled_bytes"`
	SpeculativeRollbacks uint64 `json:"speculative_rollbacks"`
	WatchdogResolutions  uint64 `json:"watchdog_resolutions"`
	SeedCount            uint64 `json:"seeds"`
	// StoreMedium is the status at the end of the load. Its ImageCount omits the images before the load.
	StoreMedium admin.MediumStatus `json:"store_medium,omitzero"`
}

// Resources is the use of the machine during the measured time.
type Resources struct {
	// MachineCores and MachineWriteRate, in bytes per second, include programs that are not part of the run.
	MachineWriteRate float64        `json:"machine_write_bytes_per_second"`
	MachineCores     float64        `json:"machine_cores"`
	PeakDiskBytes    int64          `json:"peak_disk_bytes"`
	Processes        []ProcessUsage `json:"processes"`
}

// ProcessKind classifies a ProcessUsage.
type ProcessKind string

// The kinds of process.
const (
	// ProcessGo is a relay's or a replica's own process.
	ProcessGo ProcessKind = "go"
	// ProcessPostgres is a whole PostgreSQL server.
	ProcessPostgres ProcessKind = "postgres"
	// ProcessReplication is the primary's backends that serve the named system. The primary's own figure includes them.
	ProcessReplication ProcessKind = "replication"
	// ProcessLab is the load generator with its clients and probes.
	ProcessLab ProcessKind = "lab"
)

// ProcessUsage is the mean CPU use and the memory of a group of processes.
type ProcessUsage struct {
	Name  string      `json:"name"`
	Kind  ProcessKind `json:"kind"`
	Cores float64     `json:"cores"`
	// WriteRate is the bytes per second that the processes cause to be written to a disk.
	WriteRate float64 `json:"write_bytes_per_second"`
	// MemoryBytes is the peak resident size of a Go process, and the final proportional set size of a server.
	MemoryBytes uint64 `json:"memory_bytes"`
}

// Distribution summarizes durations, in milliseconds.
type Distribution struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
}

// summarizeDurations returns nearest-rank percentiles.
func summarizeDurations(durations []time.Duration) Distribution {
	if len(durations) == 0 {
		return Distribution{}
	}
	sorted := slices.Clone(durations)
	slices.Sort(sorted)
	getPercentile := func(perMille int) float64 {
		return toMilliseconds(sorted[(len(sorted)*perMille+999)/1000-1])
	}
	return Distribution{Count: len(sorted), P50: getPercentile(500), P99: getPercentile(990), P999: getPercentile(999), Max: getPercentile(1000)}
}

func toMilliseconds(duration time.Duration) float64 {
	return math.Round(duration.Seconds()*1e6) / 1e3
}
