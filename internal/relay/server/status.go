package server

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"slipstream/internal/admin"
	"slipstream/internal/primary"
	"slipstream/internal/relay"
)

// getStreamingFeed returns the feed if it may be served, and else the reason.
func (n *node) getStreamingFeed() (*logGeneration, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.feed != nil {
		if _, isStreaming := n.feed.getLineage(); isStreaming {
			return n.feed, nil
		}
	}
	if n.failure == nil {
		return nil, fmt.Errorf("the relay is %s", n.phase)
	}
	// Only the text is kept: the relay's own gap or history error must not make a subscriber seed.
	return nil, fmt.Errorf("the relay is not streaming: %s", n.failure.Error())
}

func (n *node) checkReady() error {
	status := n.getStatus()
	if origin, isPrimary := n.origin.(*primaryOrigin); isPrimary && !origin.isSetupSettled.Load() &&
		(status.State == admin.RelayStreaming || status.State == admin.RelayLagging) {
		return errSetupPending
	} else if status.State != admin.RelayStreaming {
		return fmt.Errorf("%s: %s", status.State, status.Reason)
	}
	return nil
}

func (n *node) getStatus() admin.RelayStatus {
	status := admin.RelayStatus{
		Role: "relay", State: admin.RelayStreaming, ListenAddress: n.server.listener.Addr().String(),
		LogRestarts: n.counters.logRestarts.Load(), Subscribers: n.server.listSubscribers(relay.SubscriberSilenceTimeout),
		FollowerURLs: n.server.followers.listURLs(),
	}
	status.MissingFollowerURLs = n.server.known.listMissing(status.FollowerURLs)
	status.Latest = n.server.getLatestLineage().History
	n.origin.describe(&status)
	n.mutex.Lock()
	f, phase, failure := n.feed, n.phase, n.failure
	status.LogRestartReason = n.restart.reason
	n.mutex.Unlock()

	var diskErr, heartbeatErr error
	var delay time.Duration
	isStreaming := false
	if f != nil {
		log := f.log.GetStatus()
		status.CompleteFromLSN, status.ReceivedLSN, status.DurableLSN = log.Start.Position, log.Published.Position, log.Durable.Position
		status.LogBytes, status.OpenStreams, status.Holds = log.DiskBytes, log.OpenStreamCount, log.PinCount
		n.describeHolds(&status, f.log, log)
		status.Timeline = log.Published.History.Timeline
		diskErr, heartbeatErr, delay = log.DiskErr, f.heartbeats.getWriteError(), f.getDelay()
		status.DelaySeconds = delay.Seconds()
		if _, isStreaming = f.getLineage(); isStreaming {
			failure = nil
		}
	}
	explain := func(state admin.RelayState, reason any, nextAction string) {
		status.State, status.Reason, status.NextAction = state, fmt.Sprint(reason), nextAction
	}
	switch anyErr := errors.Join(diskErr, failure); {
	case errors.Is(anyErr, syscall.ENOSPC) || errors.Is(anyErr, syscall.EDQUOT):
		explain(admin.RelayDiskFull, anyErr, "Free space on the disk of the data directory. The relay continues by itself.")
	case diskErr != nil:
		explain(admin.RelayFailed, diskErr, "Check the disk of the data directory. The relay keeps retrying.")
	case errors.Is(failure, primary.ErrCaptureInterrupted):
		explain(phase, failure, "Wait, or end what the reason names. The relay continues by itself, and replicas then seed again.")
	case failure != nil:
		explain(phase, failure, "Remove the cause that the reason names. The relay keeps retrying.")
	case !isStreaming && phase == admin.RelayInitializing:
		explain(phase, "creating the replication slot and a new log", "Wait. The relay reads the write transactions that are open on the primary, or waits for those whose start no slot retains.")
	case !isStreaming:
		explain(phase, "checking the log and connecting to the source", "Wait.")
	case delay > relay.SuspicionDelay && status.WALSender.WaitEvent == standbyWaitEvent:
		explain(admin.RelayLagging, "pgoutput's walsender waits for a standby of the primary's synchronized_standby_slots",
			"Start that standby, or remove its slot from the setting.")
	case delay > relay.SuspicionDelay && status.WALSender.IsSaturated:
		explain(admin.RelayLagging, describeSaturation(status.WALSender),
			"Use --source wal if the primary allows it. Otherwise write less, or divide large jobs into paced transactions. "+
				"If the wait event is always WalSenderWriteData, check the network and the relay's CPU and disk.")
	case delay > relay.SuspicionDelay && heartbeatErr != nil:
		explain(admin.RelayLagging, heartbeatErr, "Check that the relay can connect to the primary and write slipstream.heartbeat.")
	case delay > relay.SuspicionDelay:
		explain(admin.RelayLagging, fmt.Sprintf("no heartbeat has come back for %s", delay.Round(time.Millisecond)),
			"Check the connection to the primary and the relay's CPU and disk.")
	}
	return status
}

func describeSaturation(walSender admin.WALSenderStatus) string {
	reason := fmt.Sprintf("pgoutput's walsender on the primary is saturated, and has %d bytes of WAL to decode", walSender.BacklogBytes)
	if walSender.WaitEvent != "" {
		reason += "; its latest wait event is " + walSender.WaitEvent
	}
	return reason
}

func (n *node) newRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	addCounter := func(name, help string, counter *atomic.Uint64) {
		registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "slipstream_relay_" + name, Help: help},
			func() float64 { return float64(counter.Load()) }))
	}
	addCounter("commits_total", "Transactions appended to the log.", &n.counters.commits)
	addCounter("chunks_total", "Chunks of open transactions appended to the log.", &n.counters.chunks)
	addCounter("change_bytes_total", "Uncompressed bytes of changes appended to the log.", &n.counters.changeBytes)
	addCounter("sent_bytes_total", "Bytes of frames sent to subscribers.", &n.counters.sentBytes)
	addCounter("heartbeats_total", "Heartbeats written on the primary or requested upstream.", &n.counters.heartbeats)
	addCounter("source_failures_total", "Connections of the source that ended or failed.", &n.counters.sourceFailures)
	addCounter("log_restarts_total", "Logs replaced after a gap, damage or a change of history.", &n.counters.logRestarts)

	addGauge := func(name, help string, getValue func(admin.RelayStatus) float64) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "slipstream_relay_" + name, Help: help},
			func() float64 { return getValue(n.getStatus()) }))
	}
	isInState := func(state admin.RelayState) func(admin.RelayStatus) float64 {
		return func(status admin.RelayStatus) float64 {
			if status.State == state {
				return 1
			}
			return 0
		}
	}
	addGauge("streaming", "1 if the relay is connected to its source and current.", isInState(admin.RelayStreaming))
	addGauge("disk_full", "1 if the log cannot be written for lack of space.", isInState(admin.RelayDiskFull))
	addGauge("delay_seconds", "Time for which the relay could not prove that it is current.", func(s admin.RelayStatus) float64 { return s.DelaySeconds })
	addGauge("log_bytes", "Size of the log on disk.", func(s admin.RelayStatus) float64 { return float64(s.LogBytes) })
	addGauge("complete_from_lsn", "Position from which the log is complete.", func(s admin.RelayStatus) float64 { return float64(s.CompleteFromLSN) })
	addGauge("received_lsn", "Position of the last commit in the log.", func(s admin.RelayStatus) float64 { return float64(s.ReceivedLSN) })
	addGauge("durable_lsn", "Position of the last commit on disk.", func(s admin.RelayStatus) float64 { return float64(s.DurableLSN) })
	addGauge("open_streams", "Streamed transactions that are open.", func(s admin.RelayStatus) float64 { return float64(s.OpenStreams) })
	addGauge("max_absence_seconds", "Time for which a replica can stay away without a seed, at the recent growth of the log.", func(s admin.RelayStatus) float64 { return s.MaxAbsenceSeconds })
	addGauge("holds", "Seeds and table copies that hold the log.", func(s admin.RelayStatus) float64 { return float64(s.Holds) })
	addGauge("subscribers", "Connected replicas and relays.", func(s admin.RelayStatus) float64 { return float64(len(s.Subscribers)) })
	addGauge("slot_retained_bytes", "WAL that the relay's slot retains on the primary.", func(s admin.RelayStatus) float64 { return float64(s.SlotRetainedBytes) })
	addGauge("inactive_slot_retained_bytes", "WAL that the oldest slot of a stopped or retired relay retains on the primary.", func(s admin.RelayStatus) float64 {
		var retainedBytes int64
		for _, slot := range s.InactiveSlots {
			retainedBytes = max(retainedBytes, slot.RetainedBytes)
		}
		return float64(retainedBytes)
	})
	addGauge("slot_limit_bytes", "The primary's max_slot_wal_keep_size, or 0 if it is unlimited or unknown.", func(s admin.RelayStatus) float64 { return float64(s.SlotLimitBytes) })
	addGauge("walsender_utilization", "Share of the last 30 s in which pgoutput's walsender was busy.", func(s admin.RelayStatus) float64 { return s.WALSender.Utilization })
	addGauge("walsender_saturated", "1 if pgoutput's walsender is busy and at least 1 s behind the primary.", func(s admin.RelayStatus) float64 {
		if s.WALSender.IsSaturated {
			return 1
		}
		return 0
	})
	addGauge("unready_standbys", "Standbys of the primary DSN whose promotion could make replicas seed again.", func(s admin.RelayStatus) float64 {
		return float64(len(slices.DeleteFunc(s.Standbys, func(standby admin.StandbyStatus) bool { return standby.Ready })))
	})
	return registry
}
