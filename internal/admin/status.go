package admin

import "slipstream/internal/change"

// ReplicaState is the phase that a replica is in.
type ReplicaState string

// The states of a replica.
const (
	// ReplicaStarting: the store is starting or recovering.
	ReplicaStarting ReplicaState = "starting"
	// ReplicaSeeding: the store is being filled from the primary or from a peer.
	ReplicaSeeding ReplicaState = "seeding"
	// ReplicaServing: the published snapshot meets the default freshness requirement.
	ReplicaServing ReplicaState = "serving"
	// ReplicaStale: only reads with a lower freshness requirement are served.
	ReplicaStale ReplicaState = "stale"
	// ReplicaDiskFull: apply resumes when space returns.
	ReplicaDiskFull ReplicaState = "disk_full"
	// ReplicaFailed: the latest attempt to start or to seed failed, and is repeated.
	ReplicaFailed ReplicaState = "failed"
)

// ReplicaStatus is the /status document of a replica.
type ReplicaStatus struct {
	Role  string       `json:"role"`
	State ReplicaState `json:"state"`
	// Reason and NextAction are set unless the state is ReplicaServing.
	Reason     string `json:"reason,omitempty"`
	NextAction string `json:"next_action,omitempty"`

	GatewayAddress string `json:"gateway_address"`
	RelayAddress   string `json:"relay_address,omitempty"`
	Database       string `json:"database,omitempty"`
	StorePID       int    `json:"store_pid,omitempty"`

	StoreMedium MediumStatus `json:"store_medium"`

	ReceivedLSN change.Position `json:"received_lsn"`
	VisibleLSN  change.Position `json:"visible_lsn"`
	// DurableLSN survives a crash or a power loss. It is 0/0 during a seed.
	DurableLSN change.Position `json:"durable_lsn"`
	// StalenessSeconds is null until a heartbeat has proven the published snapshot's freshness.
	StalenessSeconds *float64 `json:"staleness_seconds"`

	AppliedTransactions uint64 `json:"applied_transactions"`
	AppliedRows         uint64 `json:"applied_rows"`
	// SpilledBytes counts the chunk bytes that have moved from memory to chunk files.
	SpilledBytes uint64 `json:"spilled_bytes"`
	// SpeculativeRollbacks counts the times that a stream gave way after an error or a lock wait.
	SpeculativeRollbacks uint64 `json:"speculative_rollbacks"`
	WatchdogResolutions  uint64 `json:"watchdog_resolutions"`
	// ReaderDeadlocks counts the deadlocks between a reader and apply that the store's detector has ended.
	ReaderDeadlocks uint64 `json:"reader_deadlocks"`
	// SeedCount counts the seeds that this process has started, and SeedReason explains the latest.
	SeedCount  uint64 `json:"seed_count"`
	SeedReason string `json:"seed_reason,omitempty"`
	// RepairCount counts the failures of committed work that this process has answered with a retry, an index
	// build or a table copy instead of a seed. RepairReason is the latest.
	RepairCount  uint64 `json:"repair_count"`
	RepairReason string `json:"repair_reason,omitempty"`

	Streams []StreamStatus `json:"streams"`
	// WaitGraph has one line per current wait; StallGraph is the graph of the latest stall.
	WaitGraph  []string `json:"wait_graph"`
	StallGraph []string `json:"stall_graph,omitempty"`

	Seed *SeedProgress `json:"seed,omitempty"`
	// CloneRefusal says why the latest seed of this process copies rows instead of a peer's files.
	CloneRefusal string `json:"clone_refusal,omitempty"`
	// CloneReceiver is the host of the replica that is cloning this one's files.
	CloneReceiver string `json:"clone_receiver,omitempty"`
	// UnavailableTables lists the tables that are not replicated or are being copied.
	UnavailableTables []TableStatus `json:"unavailable_tables,omitempty"`
	// SchemaProblems says which views, functions, indexes and other objects are not replicated, and why.
	SchemaProblems []string `json:"schema_problems,omitempty"`
	// LocalTypesReason, unless it is empty, says why a type has another OID than on the primary.
	LocalTypesReason string `json:"local_types_reason,omitempty"`
	// TableCopy describes the running copy of single tables, and TableCopyError why the latest attempt failed.
	TableCopy      *SeedProgress `json:"table_copy,omitempty"`
	TableCopyError string        `json:"table_copy_error,omitempty"`
	// PendingIndexes counts the indexes that readable tables lack and will get, and BuildingIndexes those of them whose build is running.
	PendingIndexes  int `json:"pending_indexes"`
	BuildingIndexes int `json:"building_indexes"`
	// DefaultStalenessOverride is an operator's default for slipstream.max_staleness.
	DefaultStalenessOverride string `json:"default_staleness_override,omitempty"`
	// RouterURLs are the admin URLs of the routers that use the replica.
	RouterURLs []string `json:"router_urls,omitempty"`
}

// StreamStatus describes one open streamed transaction on a replica.
type StreamStatus struct {
	TransactionID   uint32 `json:"xid"`
	ReceivedChanges uint64 `json:"received_changes"`
	// AppliedChanges is the index that the slowest worker has reached.
	AppliedChanges uint64 `json:"applied_changes"`
	WorkerCount    int    `json:"workers"`
	RetainedBytes  int64  `json:"retained_bytes"`
}

// TableStatus explains why a table cannot be read.
type TableStatus struct {
	Name   string `json:"name"`
	State  string `json:"state"`
	Reason string `json:"reason"`
	// IsUnexpected is set for a table that is not replicated although nobody has chosen that.
	IsUnexpected bool `json:"unexpected,omitempty"`
}

// SeedProgress describes a running seed.
type SeedProgress struct {
	Phase       string `json:"phase"`
	Source      string `json:"source,omitempty"`
	CopiedBytes int64  `json:"copied_bytes"`
	TotalBytes  int64  `json:"total_bytes"`
	CopiedRows  int64  `json:"copied_rows"`
	// RemainingSeconds is an estimate, and null until there is a basis for one.
	RemainingSeconds *float64 `json:"remaining_seconds"`
}

// RelayState is the phase that a relay is in.
type RelayState = string

// The states of a relay.
const (
	// RelayStarting: the primary and the log are being checked.
	RelayStarting RelayState = "starting"
	// RelayInitializing: the slot and a new log are being created.
	RelayInitializing RelayState = "initializing"
	// RelayConnecting: the source is not connected, and nothing is served.
	RelayConnecting RelayState = "connecting"
	// RelayStreaming: the source is connected and heartbeats come back.
	RelayStreaming RelayState = "streaming"
	// RelayLagging: the source is connected, but a heartbeat has been outstanding for over a second.
	RelayLagging RelayState = "lagging"
	// RelayDiskFull: the log is written again when space returns.
	RelayDiskFull RelayState = "disk_full"
	// RelayFailed: the log cannot be written or created, which is retried.
	RelayFailed RelayState = "failed"
)

// RelayStatus is the /status document of a relay.
type RelayStatus struct {
	Role       string     `json:"role"`
	State      RelayState `json:"state"`
	Reason     string     `json:"reason,omitempty"`
	NextAction string     `json:"next_action,omitempty"`

	Source       string `json:"source"`
	SourceReason string `json:"source_reason,omitempty"`

	CompleteFromLSN change.Position `json:"complete_from_lsn"`
	ReceivedLSN     change.Position `json:"received_lsn"`
	DurableLSN      change.Position `json:"durable_lsn"`
	LogBytes        int64           `json:"log_bytes"`
	Timeline        uint32          `json:"timeline"`
	// Latest is the database that the relay follows, with the latest timeline that it knows of.
	Latest change.History `json:"latest,omitzero"`
	// DelaySeconds is how long the relay has been unable to prove that it is current.
	DelaySeconds float64 `json:"delay_seconds"`
	OpenStreams  int     `json:"open_streams"`
	// Holds counts the seeds and table copies that hold the log.
	Holds int `json:"holds"`
	// MaxAbsenceSeconds is the time for which a replica can stay away without a seed, at the recent growth of the log.
	MaxAbsenceSeconds float64 `json:"max_absence_seconds"`
	// Retentions are the positions from which the relay keeps its log for known nodes.
	Retentions []RetentionStatus `json:"retentions,omitempty"`
	// LogRestarts counts the logs that this process has replaced after a gap, damage or a change of history.
	LogRestarts uint64 `json:"log_restarts"`
	// UndescribedCommits counts the commits in which the WAL source has seen a catalog change that fired no event trigger.
	UndescribedCommits int `json:"undescribed_commits"`
	// LogRestartReason is the gap or the change of history that caused the last one.
	LogRestartReason string `json:"log_restart_reason,omitempty"`

	Slot string `json:"slot_name,omitempty"`
	// SlotRetainedBytes is the WAL that the slot retains, and SlotLimitBytes is max_slot_wal_keep_size.
	SlotRetainedBytes int64 `json:"slot_retained_bytes"`
	SlotLimitBytes    int64 `json:"slot_limit_bytes"`
	// InactiveSlots are those of stopped or retired relays that retain WAL on the primary.
	InactiveSlots []InactiveSlot `json:"inactive_slots,omitempty"`
	// WALSender is zero unless the source is pgoutput.
	WALSender WALSenderStatus `json:"walsender,omitzero"`
	// Standbys are the hosts of the primary DSN other than the primary.
	Standbys []StandbyStatus `json:"standbys,omitempty"`

	ListenAddress string             `json:"listen_address"`
	Subscribers   []SubscriberStatus `json:"subscribers"`
	// FollowerURLs are the admin URLs of the subscribers, and of the nodes that are seeding or wait for the relay to stream.
	FollowerURLs []string `json:"follower_urls,omitempty"`
	// MissingFollowerURLs are those of the nodes that have left within a week, unless an operator has had them forgotten.
	MissingFollowerURLs []string `json:"missing_follower_urls,omitempty"`
}

// InactiveSlot is a slot of another relay from which nothing streams.
type InactiveSlot struct {
	Name          string `json:"name"`
	RetainedBytes int64  `json:"retained_bytes"`
}

// WALSenderStatus describes the process on the primary that runs pgoutput.
type WALSenderStatus struct {
	// IsSaturated is set if it is at least 1 s behind, and does not wait for WAL.
	IsSaturated bool `json:"saturated"`
	// Utilization is the share of the last 30 samples, one a second, in which it did not wait for WAL.
	Utilization float64 `json:"utilization"`
	// BacklogBytes is the WAL that it has yet to decode.
	BacklogBytes int64 `json:"backlog_bytes"`
	// WaitEvent is the type and the name that pg_stat_activity shows, or empty if it is running.
	WaitEvent string `json:"wait_event,omitempty"`
}

// RetentionStatus describes the log that a relay keeps for one node.
type RetentionStatus struct {
	AdminURL string          `json:"admin_url"`
	LSN      change.Position `json:"lsn"`
	LogBytes int64           `json:"log_bytes"`
	// RemainingSeconds is the time until the limits end the retention, if the node does not advance.
	RemainingSeconds float64 `json:"remaining_seconds"`
}

// StandbyStatus describes a relay's slot on a physical standby.
type StandbyStatus struct {
	Address string `json:"address"`
	// Ready is set if the slot lets the relay continue after a switchover. Otherwise Reason is.
	Ready  bool   `json:"ready"`
	Reason string `json:"reason,omitempty"`
}

// SubscriberStatus describes a replica or a relay that follows a relay.
type SubscriberStatus struct {
	Name           string          `json:"name"`
	GatewayAddress string          `json:"gateway_address,omitempty"`
	AdminURL       string          `json:"admin_url,omitempty"`
	DurableLSN     change.Position `json:"durable_lsn"`
}
