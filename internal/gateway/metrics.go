package gateway

import "github.com/prometheus/client_golang/prometheus"

type metrics struct {
	sessions             prometheus.Gauge
	pinnedSessions       prometheus.Gauge
	failedLogins         prometheus.Counter
	importedSnapshots    prometheus.Counter
	reusedSnapshots      prometheus.Counter
	refusals, routedPins *prometheus.CounterVec
	waitSeconds          prometheus.Histogram
}

func newMetrics() metrics {
	const prefix = "slipstream_gateway_"
	newCounter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	return metrics{
		sessions:          prometheus.NewGauge(prometheus.GaugeOpts{Name: prefix + "sessions", Help: "Open client sessions."}),
		pinnedSessions:    prometheus.NewGauge(prometheus.GaugeOpts{Name: prefix + "pinned_sessions", Help: "Busy sessions that are pinned to a CPU with their backends."}),
		failedLogins:      newCounter("failed_logins_total", "Connections that failed password authentication."),
		importedSnapshots: newCounter("snapshot_imports_total", "Client transactions that imported a snapshot."),
		reusedSnapshots:   newCounter("snapshot_reuses_total", "Client transactions that reused their session's previous import."),
		refusals: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "refused_reads_total", Help: "Reads refused with SQLSTATE 72000.",
		}, []string{"cause"}),
		routedPins: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "routed_pins_total", Help: "Times that a router's session has become pinned to its connection, by the state that has caused it.",
		}, []string{"cause"}),
		waitSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "snapshot_wait_seconds", Help: "Waiting time of the reads that had to wait for a snapshot.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
		}),
	}
}

func (m metrics) register(registerer prometheus.Registerer) error {
	if registerer == nil {
		return nil
	}
	for _, collector := range []prometheus.Collector{m.sessions, m.pinnedSessions, m.failedLogins, m.importedSnapshots, m.reusedSnapshots, m.refusals, m.routedPins, m.waitSeconds} {
		if err := registerer.Register(collector); err != nil {
			return err
		}
	}
	return nil
}
