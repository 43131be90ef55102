package replica

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"slipstream/internal/admin"
)

type statusMetric struct {
	description *prometheus.Desc
	valueType   prometheus.ValueType
	getValue    func(*admin.ReplicaStatus) float64
}

func newStatusMetric[T int | uint64 | float64](name, help string, valueType prometheus.ValueType, getValue func(*admin.ReplicaStatus) T) statusMetric {
	description := prometheus.NewDesc("slipstream_replica_"+name, help, nil, nil)
	return statusMetric{description, valueType, func(status *admin.ReplicaStatus) float64 { return float64(getValue(status)) }}
}

var stateDescription = prometheus.NewDesc("slipstream_replica_state", "1 for the replica's present state.", []string{"state"}, nil)

var redoTimeDescription = prometheus.NewDesc("slipstream_replica_estimated_redo_seconds", "Estimated time to replay the store's WAL after a crash.", nil, nil)

var statusMetrics = []statusMetric{
	newStatusMetric("staleness_seconds", "Proven upper bound on the age of the published snapshot; +Inf if unknown.", prometheus.GaugeValue,
		func(status *admin.ReplicaStatus) float64 {
			if status.StalenessSeconds == nil {
				return math.Inf(1)
			}
			return *status.StalenessSeconds
		}),
	newStatusMetric("visible_lsn_bytes", "Position of the published snapshot.", prometheus.GaugeValue,
		func(status *admin.ReplicaStatus) uint64 { return uint64(status.VisibleLSN) }),
	newStatusMetric("durable_lsn_bytes", "Position that survives a power loss.", prometheus.GaugeValue,
		func(status *admin.ReplicaStatus) uint64 { return uint64(status.DurableLSN) }),
	newStatusMetric("open_streams", "Streamed transactions that are open.", prometheus.GaugeValue,
		func(status *admin.ReplicaStatus) int { return len(status.Streams) }),
	newStatusMetric("unavailable_tables", "Tables that are not replicated or are being copied.", prometheus.GaugeValue,
		func(status *admin.ReplicaStatus) int { return len(status.UnavailableTables) }),
	newStatusMetric("pending_indexes", "Indexes that readable tables lack and will get.", prometheus.GaugeValue,
		func(status *admin.ReplicaStatus) int { return status.PendingIndexes }),
	newStatusMetric("default_staleness_overridden", "1 while an operator's default for slipstream.max_staleness is in effect.", prometheus.GaugeValue,
		func(status *admin.ReplicaStatus) int { return min(len(status.DefaultStalenessOverride), 1) }),
	newStatusMetric("applied_transactions_total", "Transactions of the primary that were applied.", prometheus.CounterValue,
		func(status *admin.ReplicaStatus) uint64 { return status.AppliedTransactions }),
	newStatusMetric("applied_rows_total", "Changes in the applied transactions.", prometheus.CounterValue,
		func(status *admin.ReplicaStatus) uint64 { return status.AppliedRows }),
	newStatusMetric("spilled_bytes_total", "Chunk bytes that moved from memory to disk.", prometheus.CounterValue,
		func(status *admin.ReplicaStatus) uint64 { return status.SpilledBytes }),
	newStatusMetric("speculative_rollbacks_total", "Times that an open stream gave way after an error or a lock wait.", prometheus.CounterValue,
		func(status *admin.ReplicaStatus) uint64 { return status.SpeculativeRollbacks }),
	newStatusMetric("watchdog_resolutions_total", "Stalls that the watchdog resolved.", prometheus.CounterValue,
		func(status *admin.ReplicaStatus) uint64 { return status.WatchdogResolutions }),
	newStatusMetric("seeds_total", "Seeds that this process started.", prometheus.CounterValue,
		func(status *admin.ReplicaStatus) uint64 { return status.SeedCount }),
	newStatusMetric("repairs_total", "Failures of committed work after which apply resumed without a seed.", prometheus.CounterValue,
		func(status *admin.ReplicaStatus) uint64 { return status.RepairCount }),
}

// statusCollector exposes the status document as metrics.
type statusCollector struct {
	node *node
}

func (statusCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- stateDescription
	descriptions <- redoTimeDescription
	for _, metric := range statusMetrics {
		descriptions <- metric.description
	}
}

func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	status := c.node.getStatus()
	metrics <- prometheus.MustNewConstMetric(stateDescription, prometheus.GaugeValue, 1, string(status.State))
	metrics <- prometheus.MustNewConstMetric(redoTimeDescription, prometheus.GaugeValue, time.Duration(c.node.estimatedRedoTime.Load()).Seconds())
	for _, metric := range statusMetrics {
		metrics <- prometheus.MustNewConstMetric(metric.description, metric.valueType, metric.getValue(&status))
	}
}
