package admin

import "slipstream/internal/change"

// RouterState is the phase that a router is in.
type RouterState string

// The states of a router.
const (
	// RouterServing: at least one replica is fresh.
	RouterServing RouterState = "serving"
	// RouterStale: only reads with a lower freshness requirement are served.
	RouterStale RouterState = "stale"
	// RouterUnavailable: no replica serves.
	RouterUnavailable RouterState = "unavailable"
)

// RouterStatus is the /status document of a router.
type RouterStatus struct {
	Role  string      `json:"role"`
	State RouterState `json:"state"`
	// Reason and NextAction are set unless the state is RouterServing.
	Reason     string `json:"reason,omitempty"`
	NextAction string `json:"next_action,omitempty"`

	ListenAddress string `json:"listen_address"`
	Clients       int64  `json:"clients"`
	// PinnedClients counts the idle clients that keep a connection, because their state cannot be reproduced on another.
	PinnedClients int64         `json:"pinned_clients"`
	Replicas      []RouteStatus `json:"replicas"`
	// Primary is nil for a router that serves only reads.
	Primary *PrimaryRouteStatus `json:"primary,omitempty"`
}

// PrimaryRouteStatus describes a router's use of the primary.
type PrimaryRouteStatus struct {
	// Address is that of the latest successful login. Reason is set if no host has accepted a later one.
	Address           string `json:"address"`
	Reason            string `json:"reason,omitempty"`
	Connections       int    `json:"connections"`
	ActiveConnections int    `json:"active_connections"`
	WaitingClients    int    `json:"waiting_clients"`
	Transactions      uint64 `json:"transactions"`
	FallbackReads     uint64 `json:"fallback_reads"`
}

// RouteState is how a router sees a replica.
type RouteState string

// The states of a route.
const (
	RouteServing RouteState = "serving"
	RouteStale   RouteState = "stale"
	// RouteUnavailable: the replica answers, but is starting, seeding or shutting down.
	RouteUnavailable RouteState = "unavailable"
	RouteUnreachable RouteState = "unreachable"
)

// RouteStatus describes one replica of a router.
type RouteStatus struct {
	Address string     `json:"address"`
	State   RouteState `json:"state"`
	Reason  string     `json:"reason,omitempty"`

	VisibleLSN       change.Position `json:"visible_lsn"`
	StalenessSeconds *float64        `json:"staleness_seconds"`
	RoundTripSeconds float64         `json:"round_trip_seconds"`
	// Load is the recent mean of ActiveConnections and WaitingClients.
	Load float64 `json:"load"`
	// Clients counts those whose latest transaction has gone to the replica.
	Clients           int64  `json:"clients"`
	Connections       int    `json:"connections"`
	ActiveConnections int    `json:"active_connections"`
	WaitingClients    int    `json:"waiting_clients"`
	Transactions      uint64 `json:"transactions"`
}
