package router

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"slipstream/internal/admin"
	"slipstream/internal/router/routing"
)

func (s *server) getStatus() admin.RouterStatus {
	status := admin.RouterStatus{Role: "router", State: admin.RouterServing, ListenAddress: s.listener.Addr().String(),
		Clients: s.clientCount.Load(), PinnedClients: s.pinnedCount.Load(), Replicas: []admin.RouteStatus{}}
	if s.primary != nil {
		status.Primary = s.primary.getStatus()
	}
	s.fleet.mutex.Lock()
	defer s.fleet.mutex.Unlock()
	for _, r := range s.fleet.replicas {
		h := &r.health
		route := admin.RouteStatus{Address: r.address, State: admin.RouteServing, Reason: h.reason, VisibleLSN: h.Position,
			RoundTripSeconds: h.RoundTrip.Seconds(), Load: h.Load, Clients: r.sessionCount.Load(), Transactions: r.transactionCount.Load()}
		route.Connections, route.ActiveConnections, route.WaitingClients = r.connections.getCounts()
		if h.isAnswering && h.Staleness != routing.UnknownStaleness {
			route.StalenessSeconds = new(h.Staleness.Seconds())
		}
		switch {
		case !h.isAnswering:
			route.State = admin.RouteUnreachable
		case !h.IsServing:
			route.State = admin.RouteUnavailable
		case h.Staleness > h.DefaultMaxStaleness:
			route.State, route.Reason = admin.RouteStale, fmt.Sprintf("its staleness exceeds %s", h.DefaultMaxStaleness)
		}
		status.Replicas = append(status.Replicas, route)
	}
	hasState := func(state admin.RouteState) bool {
		return slices.ContainsFunc(status.Replicas, func(route admin.RouteStatus) bool { return route.State == state })
	}
	switch {
	case hasState(admin.RouteServing):
	case hasState(admin.RouteStale):
		status.State, status.Reason, status.NextAction = admin.RouterStale, "every replica is stale", "check the relays and the primary"
		if bound := s.config.OutageStaleness; bound > 0 && s.fleet.view.Load().isInOutage {
			status.Reason += fmt.Sprintf(", and --outage-staleness allows reads that are up to %s old", bound)
		}
	case len(status.Replicas) > 0:
		first := status.Replicas[0]
		status.State, status.Reason = admin.RouterUnavailable, fmt.Sprintf("no replica serves (%s: %s)", first.Address, first.Reason)
		status.NextAction = "check the replicas, the network, and that they have the router's token"
	default:
		status.State, status.Reason, status.NextAction = admin.RouterUnavailable, "no replica is known", "check --relay and --replica"
		if err := s.fleet.discoveryError; err != nil {
			status.Reason += ": " + err.Error()
		}
	}
	return status
}

// checkReady accepts stale replicas: another router would have no fresher ones.
func (s *server) checkReady(runCtx context.Context) error {
	if runCtx.Err() != nil {
		return errors.New("the router is shutting down")
	}
	if status := s.getStatus(); status.State == admin.RouterUnavailable {
		return errors.New(status.Reason)
	}
	return nil
}

const metricPrefix = "slipstream_router_"

type metrics struct {
	faults, primaryPins                                      *prometheus.CounterVec
	openedConnections, restorations, exports, refusedClients prometheus.Counter
}

func newMetrics() metrics {
	newCounter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	m := metrics{
		faults: prometheus.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + "faults_total",
			Help: "Attempts that a fault has ended, by what followed. Only the actions replay and primary hide it from the client."},
			[]string{"fault", "action"}),
		primaryPins: prometheus.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + "primary_pins_total",
			Help: "Times that a session has become pinned to its connection to the primary, by the state that has caused it."}, []string{"cause"}),
		openedConnections: newCounter("opened_connections_total", "Logins on replicas and on the primary."),
		restorations:      newCounter("restorations_total", "Requests that gave a connection the settings or prepared statements of a session."),
		exports:           newCounter("exports_total", "Reads of a session's state from the primary."),
		refusedClients:    newCounter("refused_clients_total", "Clients that exceeded --max-clients."),
	}
	for _, action := range []routing.Action{routing.ActionReplay, routing.ActionInterrupt, routing.ActionFail, routing.ActionClose} {
		m.faults.WithLabelValues(routing.FaultLost.String(), action.String()) // A rate needs the sample before the first event.
	}
	return m
}

func (s *server) newRegistry() *prometheus.Registry {
	registry, m := prometheus.NewRegistry(), &s.metrics
	registry.MustRegister(m.faults, m.primaryPins, m.openedConnections, m.restorations, m.exports, m.refusedClients, statusCollector{s})
	return registry
}

// statusCollector exports the values of /status.
type statusCollector struct{ server *server }

func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(output chan<- prometheus.Metric) {
	status := c.server.getStatus()
	var labels prometheus.Labels
	send := func(name, help string, valueType prometheus.ValueType, value float64) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, labels), valueType, value)
	}
	send("clients", "Connected clients.", prometheus.GaugeValue, float64(status.Clients))
	send("max_clients", "The value of --max-clients.", prometheus.GaugeValue, float64(c.server.config.MaxClients))
	send("pinned_clients", "Idle clients that keep a connection.", prometheus.GaugeValue, float64(status.PinnedClients))
	servingCount := 0.0
	for _, route := range status.Replicas {
		labels = prometheus.Labels{"replica": route.Address}
		isServing := 0.0
		if route.State == admin.RouteServing {
			isServing, servingCount = 1, servingCount+1
		}
		send("replica_serving", "1 if the replica answers and is fresh.", prometheus.GaugeValue, isServing)
		send("replica_round_trip_seconds", "The recent minimum of the probes' round trips.", prometheus.GaugeValue, route.RoundTripSeconds)
		send("connections", "Connections to the replica.", prometheus.GaugeValue, float64(route.Connections))
		send("active_connections", "Those of them that run a transaction.", prometheus.GaugeValue, float64(route.ActiveConnections))
		send("waiting_clients", "Clients that wait for one of them.", prometheus.GaugeValue, float64(route.WaitingClients))
		send("transactions_total", "Transactions that the replica has answered.", prometheus.CounterValue, float64(route.Transactions))
	}
	labels = nil
	if primary := status.Primary; primary != nil {
		send("primary_connections", "Connections to the primary.", prometheus.GaugeValue, float64(primary.Connections))
		hasFailed := 0.0
		if primary.Reason != "" {
			hasFailed = 1
		}
		send("primary_unreachable", "1 from a login that has found no primary to the next request that reaches one.", prometheus.GaugeValue, hasFailed)
		send("primary_waiting_clients", "Clients that wait for one of them.", prometheus.GaugeValue, float64(primary.WaitingClients))
		send("primary_transactions_total", "Transactions that the primary has answered.", prometheus.CounterValue, float64(primary.Transactions))
		send("fallback_reads_total", "Those of them that no replica was fresh enough for.", prometheus.CounterValue, float64(primary.FallbackReads))
	}
	isInOutage := 0.0
	if c.server.fleet.view.Load().isInOutage {
		isInOutage = 1
	}
	send("outage", "1 while no replica can be fresh.", prometheus.GaugeValue, isInOutage)
	send("serving_replicas", "Replicas that answer and are fresh.", prometheus.GaugeValue, servingCount)
}
