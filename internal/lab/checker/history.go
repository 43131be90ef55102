// Package checker decides whether a recorded history satisfies promises P1 to P5.
//
// A history holds what clients sent and received, the commit order that PostgreSQL's logical
// decoding reported, samples of each node's status, and the injected faults. The package imports no
// other package of this module, so a defect in the product cannot hide itself in the oracle.
package checker

import (
	"fmt"
	"slices"
	"time"
)

// Time is the time since the start of the run, on the recording process's monotonic clock.
type Time = time.Duration

// LSN is a position in the primary's WAL.
type LSN uint64

// ParseLSN parses PostgreSQL's "16/B374D848" notation.
func ParseLSN(text string) (LSN, error) {
	var high, low uint32
	if _, err := fmt.Sscanf(text, "%X/%X", &high, &low); err != nil {
		return 0, fmt.Errorf("parse LSN %q: %w", text, err)
	}
	return LSN(high)<<32 | LSN(low), nil
}

func (l LSN) String() string { return fmt.Sprintf("%X/%X", uint32(l>>32), uint32(l)) }

// PrimaryNode is the node name of the primary in reads and faults.
const PrimaryNode = "primary"

// ExternalSource is the Run.Source of a deployment that the recording did not start.
const ExternalSource = "external"

// Run describes the deployment that a history was recorded from.
type Run struct {
	FormatVersion int       `json:"format_version"`
	Seed          uint64    `json:"seed"`
	Source        string    `json:"source"`
	StartedAt     time.Time `json:"started_at"` // wall clock at Time 0
	Relays        []string  `json:"relays"`
	Replicas      []string  `json:"replicas"`
	Routers       []string  `json:"routers,omitempty"`
	// WritingRouters are those of Routers that have the primary.
	WritingRouters []string     `json:"writing_routers,omitempty"`
	Freight        *FreightLoad `json:"freight,omitempty"`
	// Upstreams lists the relays of each following relay, and of each replica that does not list every relay.
	Upstreams map[string][]string `json:"upstreams,omitempty"`
	// JobRowCount is the size of the bulk jobs, or 0 if none ran.
	JobRowCount int64 `json:"job_rows,omitempty"`
	// Overloaded declares that the load exceeded what the deployment sustains, so that delays are reported but not judged.
	Overloaded bool `json:"overloaded,omitempty"`
}

// Outcome is what a client learned about its transaction.
type Outcome string

// The outcomes of a transaction. Unknown means that COMMIT was sent and no answer arrived.
const (
	Committed Outcome = "committed"
	Aborted   Outcome = "aborted"
	Unknown   Outcome = "unknown"
)

// Failure is an error that a client received. SQLState is empty for a connection error or timeout.
type Failure struct {
	SQLState string `json:"sqlstate,omitempty"`
	Message  string `json:"message"`
}

// Transaction is one write transaction on the primary.
type Transaction struct {
	ID         int64       `json:"id"`
	Kind       string      `json:"kind"`
	Start      Time        `json:"start"`
	End        Time        `json:"end"`
	Operations []Operation `json:"operations,omitempty"`
	Outcome    Outcome     `json:"outcome"`
	// CommitStart precedes the COMMIT statement. It is 0 if none was sent, and in the history of an earlier release.
	CommitStart Time `json:"commit_start,omitempty"`
	// Asynchronous transactions ran with synchronous_commit=off; a crash of the primary may lose them.
	Asynchronous bool `json:"asynchronous,omitempty"`
	// IsJob marks a part of a bulk job, which Kind names.
	IsJob bool `json:"is_job,omitempty"`
	// MayConflict transactions contend for rows, so unique violations and deadlocks are their own doing.
	MayConflict bool     `json:"may_conflict,omitempty"`
	Failure     *Failure `json:"failure,omitempty"`
}

func (t Transaction) hasOperation(kind OperationKind) bool {
	return slices.ContainsFunc(t.Operations, func(operation Operation) bool { return operation.Kind == kind })
}

// Commit is the end LSN of a transaction's commit record.
type Commit struct {
	TransactionID int64 `json:"transaction_id"`
	Position      LSN   `json:"position"`
	// Timeline is the number of earlier promotions.
	Timeline int `json:"timeline,omitempty"`
}

// Read is one read-only transaction. Start precedes its first query.
type Read struct {
	Node  string `json:"node"`
	Start Time   `json:"start"`
	End   Time   `json:"end"`
	// Session numbers the client's connection. SessionSetting is the number that a plain read has found in its session's setting.
	Session        int64 `json:"session,omitempty"`
	SessionSetting int64 `json:"session_setting,omitempty"`
	// IsPlain marks a single statement, with the default freshness requirement, whose faults a router has to hide.
	IsPlain bool `json:"is_plain,omitempty"`
	// HasDDLTables is set if the read asked for a relation whose definition the workload changes.
	HasDDLTables bool `json:"has_ddl_tables,omitempty"`
	// MaxStaleness is the demanded slipstream.max_staleness; 0 means off, and 1 ns a requirement of 0.
	MaxStaleness time.Duration `json:"max_staleness,omitempty"`
	// MinLSN is the demanded slipstream.min_lsn, taken after AfterTransaction was acknowledged.
	MinLSN           LSN   `json:"min_lsn,omitempty"`
	AfterTransaction int64 `json:"after_transaction,omitempty"`
	// UsesNewFunction is set if the read calls a function that AfterTransaction created.
	UsesNewFunction bool `json:"uses_new_function,omitempty"`
	// Position and Digests hold whatever was received, also when a later statement failed.
	Position LSN              `json:"position,omitempty"`
	Digests  map[Table]Digest `json:"digests,omitempty"`
	Failure  *Failure         `json:"failure,omitempty"`
}

func (r Read) hasDigests(tables []Table) bool {
	return !slices.ContainsFunc(tables, func(table Table) bool {
		_, wasRead := r.Digests[table]
		return !wasRead
	})
}

// Sample is one response, or failure to respond, of a node's status endpoint.
type Sample struct {
	Node      string `json:"node"`
	Start     Time   `json:"start"`
	End       Time   `json:"end"`
	Reachable bool   `json:"reachable"`
	// Incarnation increases when the node's process has restarted.
	Incarnation int64  `json:"incarnation,omitempty"`
	State       string `json:"state,omitempty"`
	Reason      string `json:"reason,omitempty"`
	// Healthy means that the node reports itself connected and streaming.
	Healthy bool `json:"healthy,omitempty"`
	Seeding bool `json:"seeding,omitempty"`
	// Restoring means that a store in memory is starting, which can include the replay of its log.
	Restoring bool `json:"restoring,omitempty"`
	// Upstream is the address of a replica's relay, and Relay that relay's node name, if it is known.
	Upstream string `json:"upstream,omitempty"`
	Relay    string `json:"relay,omitempty"`
	// Slot is the name of a relay's slot.
	Slot                string `json:"slot,omitempty"`
	Visible             LSN    `json:"visible,omitempty"`
	Durable             LSN    `json:"durable,omitempty"`
	WatchdogResolutions int64  `json:"watchdog_resolutions,omitempty"`
	SpilledBytes        int64  `json:"spilled_bytes,omitempty"`
	ReaderDeadlocks     int64  `json:"reader_deadlocks,omitempty"`
}

// Slot is a relay's replication slot as the primary reports it.
type Slot struct {
	Name      string `json:"name"`
	Confirmed LSN    `json:"confirmed"`
	Restart   LSN    `json:"restart"`
	HoldsXmin bool   `json:"holds_xmin,omitempty"`
}

// PrimarySample is what Slipstream holds on the primary at one time.
type PrimarySample struct {
	Time    Time   `json:"time"`
	Flushed LSN    `json:"flushed"`
	Slots   []Slot `json:"slots,omitempty"`
	// OldestSnapshotAge is the age of the oldest transaction that holds back vacuum and is not the workload's.
	OldestSnapshotAge   time.Duration `json:"oldest_snapshot_age,omitempty"`
	OldestSnapshotOwner string        `json:"oldest_snapshot_owner,omitempty"`
	SynchronousStandbys int           `json:"synchronous_standbys,omitempty"`
	// CopyCount is the number of seeds and table copies that are reading the primary. Each holds an advisory lock there.
	CopyCount int `json:"copy_count,omitempty"`
}

// Fault is one injected fault. It is in force from Start to End.
type Fault struct {
	Kind   string `json:"kind"`
	Node   string `json:"node"`
	Detail string `json:"detail,omitempty"`
	Start  Time   `json:"start"`
	End    Time   `json:"end"`
	// LosesData marks faults that destroy a disk or a slot, after which a replica may seed again.
	LosesData bool `json:"loses_data,omitempty"`
	// StallsApply marks faults that the replica must overcome within StallBound of their start.
	StallsApply bool `json:"stalls_apply,omitempty"`
	// LosesCommits marks a promotion of a standby that may lack commits. It implies LosesData.
	LosesCommits bool `json:"loses_commits,omitempty"`
}

// Exit is the exit of a node's process that no fault caused.
type Exit struct {
	Node   string `json:"node"`
	Time   Time   `json:"time"`
	Status string `json:"status"`
}

// History is the complete record of a run.
type History struct {
	Run            Run
	Transactions   []Transaction
	Commits        []Commit
	Reads          []Read
	Samples        []Sample
	PrimarySamples []PrimarySample
	Faults         []Fault
	Exits          []Exit
	Promotions     []Promotion
	HostStalls     []HostStall
	RoutedWrites   []RoutedWrite
	RoutedRows     []RoutedRow

	FreightWrites    []FreightWrite
	FreightReads     []FreightRead
	FreightChecksums []FreightChecksums

	Migrations     []Migration
	DashboardReads []DashboardRead

	// LoadEnd is the time at which the writers were told to stop; 0 if the recording is incomplete.
	LoadEnd Time
}

// affects reports whether fault can delay node: it hit that node, or a node upstream of it.
func (h *History) affects(fault Fault, node string) bool {
	return fault.Node == node || fault.Node == PrimaryNode ||
		slices.ContainsFunc(h.listUpstreams(node), func(relay string) bool { return h.affects(fault, relay) })
}

// listUpstreams returns the relays that node can follow.
func (h *History) listUpstreams(node string) []string {
	if relays, isListed := h.Run.Upstreams[node]; isListed || !slices.Contains(h.Run.Replicas, node) {
		return relays
	}
	return h.Run.Relays
}

// listFaultsAffecting returns the faults that can delay node, ordered by start.
func (h *History) listFaultsAffecting(node string) []Fault {
	faults := filter(h.Faults, func(fault Fault) bool { return h.affects(fault, node) })
	slices.SortStableFunc(faults, func(a, b Fault) int { return int(a.Start - b.Start) })
	return faults
}

// listReads returns the reads of node, ordered by end.
func (h *History) listReads(node string) []Read {
	reads := filter(h.Reads, func(read Read) bool { return read.Node == node })
	slices.SortStableFunc(reads, func(a, b Read) int { return int(a.End - b.End) })
	return reads
}

// listSamples returns the samples of node in time order. One node's samples do not overlap.
func (h *History) listSamples(node string) []Sample {
	samples := filter(h.Samples, func(sample Sample) bool { return sample.Node == node })
	slices.SortStableFunc(samples, func(a, b Sample) int { return int(a.End - b.End) })
	return samples
}

func filter[T any](values []T, keep func(T) bool) []T {
	var kept []T
	for _, value := range values {
		if keep(value) {
			kept = append(kept, value)
		}
	}
	return kept
}
