package trace

import (
	"regexp"
	"strconv"
	"strings"
	"time"

	"slipstream/internal/admin"
	"slipstream/internal/change"
)

// ReplicaUsage describes what a replica's apply did during an interval.
type ReplicaUsage struct {
	AdminURL string             `json:"admin_url"`
	State    admin.ReplicaState `json:"state"`
	// LeaderSamples counts the samples by what the leader waited for. A wait for the store ends with the state of its backends.
	LeaderSamples map[string]int `json:"leader_samples"`
	// ApplyDelays has, in milliseconds, the time from a sample's received position to the first sample at which it was visible.
	ApplyDelays []int64 `json:"apply_delays_ms"`
	// StreamBacklog is the largest number of changes of open large transactions that were received and not yet applied.
	StreamBacklog uint64 `json:"stream_backlog"`
	// StreamedChanges is the largest number of received changes of open large transactions.
	StreamedChanges uint64 `json:"streamed_changes"`
}

// leaderIdle counts the samples in which the leader awaits neither the store nor a worker: it waits for the log, or runs Go code.
const leaderIdle = "log or Go code"

var leaderWaitPattern = regexp.MustCompile(`^leader -> (?:store sessions \[([\d ]*)\]|workers of stream \d+): (.*)$`)

type receipt struct {
	position change.Position
	time     time.Time
}

// replicaTracer turns the samples of one replica's status into a ReplicaUsage.
type replicaTracer struct {
	// getProcessState returns the letter of a process's state in /proc.
	getProcessState func(pid int) string
	usage           ReplicaUsage
	invisible       []receipt
}

func (r *replicaTracer) record(status *admin.ReplicaStatus, now time.Time) {
	r.usage.State = status.State
	if r.usage.LeaderSamples == nil {
		r.usage.LeaderSamples = map[string]int{}
	}
	r.usage.LeaderSamples[r.describeLeaderWait(status.WaitGraph)]++

	if status.ReceivedLSN != 0 {
		r.invisible = append(r.invisible, receipt{status.ReceivedLSN, now})
	}
	for ; len(r.invisible) > 0 && r.invisible[0].position <= status.VisibleLSN; r.invisible = r.invisible[1:] {
		r.usage.ApplyDelays = append(r.usage.ApplyDelays, now.Sub(r.invisible[0].time).Milliseconds())
	}

	var received, applied uint64
	for _, stream := range status.Streams {
		received, applied = received+stream.ReceivedChanges, applied+stream.AppliedChanges
	}
	r.usage.StreamedChanges, r.usage.StreamBacklog = max(r.usage.StreamedChanges, received), max(r.usage.StreamBacklog, received-applied)
}

func (r *replicaTracer) describeLeaderWait(waitGraph []string) string {
	if len(waitGraph) == 0 {
		return leaderIdle
	}
	match := leaderWaitPattern.FindStringSubmatch(waitGraph[0])
	if match == nil {
		return leaderIdle
	}
	var states string
	for session := range strings.FieldsSeq(match[1]) {
		pid, _ := strconv.Atoi(session) // The pattern admits only digits.
		states += r.getProcessState(pid)
	}
	switch {
	case strings.Contains(states, "R"):
		return match[2] + ": runnable"
	case strings.Contains(states, "D"):
		return match[2] + ": disk"
	case states != "":
		return match[2] + ": sleeping"
	}
	return match[2]
}

// takeUsage returns the usage since its previous call.
func (r *replicaTracer) takeUsage() ReplicaUsage {
	usage := r.usage
	r.usage = ReplicaUsage{AdminURL: usage.AdminURL}
	return usage
}
