package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"slipstream/internal/admin"
	"slipstream/internal/gateway"
	"slipstream/internal/snapshot"
)

var nextActions = map[admin.ReplicaState]string{
	admin.ReplicaStarting: "wait; if this lasts, read store/postgres.log in the data directory",
	admin.ReplicaSeeding:  "wait for the seed to finish",
	admin.ReplicaStale:    "wait; the replica seeds when others have finished, or at once after a restart",
	admin.ReplicaDiskFull: "free space in the data directory's file system; the replica then resumes by itself",
	admin.ReplicaFailed:   "remove the cause; the replica retries by itself",
}

func (n *node) setPhase(phase admin.ReplicaState, reason string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.phase, n.phaseReason = phase, reason
}

// withdraw refuses reads and connections until the store is open again.
func (n *node) withdraw(phase admin.ReplicaState, reason string) {
	n.mutex.Lock()
	n.phase, n.phaseReason, n.database = phase, reason, ""
	n.mutex.Unlock()
	n.publisher.Withdraw(fmt.Sprintf("the replica is %s: %s", phase, reason))
}

func isFresh(published snapshot.Status, maxStaleness time.Duration) bool {
	return published.Published && (maxStaleness == snapshot.AnyStaleness || published.StalenessKnown && published.Staleness <= maxStaleness)
}

// checkReady returns nil if a read with the default demand would be served.
func (n *node) checkReady(runCtx context.Context) error {
	if runCtx.Err() != nil {
		return errors.New("the replica is shutting down")
	}
	if !isFresh(n.publisher.GetStatus(), n.gateway.DefaultMaxStaleness()) || n.getConnectionError() != nil {
		return n.describeState()
	}
	// A rolling upgrade that went on now could make such a table unreadable on every replica.
	if n.isCopyingRenumberedTables.Load() {
		return errors.New("the replica is copying the tables whose values had an earlier release's OIDs of types")
	}
	return nil
}

// describeState returns the error for a request that the replica's present state rules out.
func (n *node) describeState() error {
	status := n.getStatus()
	return fmt.Errorf("the replica is %s: %s", status.State, status.Reason)
}

func (n *node) getStatus() admin.ReplicaStatus {
	published := n.publisher.GetStatus()
	status := admin.ReplicaStatus{
		Role: "replica", GatewayAddress: n.gateway.Address(), VisibleLSN: published.Position, DurableLSN: n.getDurablePosition(),
		AppliedTransactions: n.counters.Transactions.Load(), AppliedRows: n.counters.Changes.Load(), SpilledBytes: n.counters.SpilledBytes.Load(),
		SpeculativeRollbacks: n.counters.SpeculativeRollbacks.Load(), WatchdogResolutions: n.counters.Watchdog.Resolutions.Load(),
		Streams: []admin.StreamStatus{}, WaitGraph: []string{}, StoreMedium: n.medium.GetStatus(), ReaderDeadlocks: n.gateway.GetDeadlockCount(),
	}
	n.mutex.Lock()
	status.State, status.Reason, status.Database = n.phase, n.phaseReason, n.database
	status.SeedCount, status.SeedReason, status.UnavailableTables = n.seedCount, n.seedReason, n.unavailableTables
	status.SchemaProblems, status.RepairCount, status.RepairReason = n.schemaProblems, n.repairCount, n.repairReason
	if n.isCopyingTables {
		status.TableCopy = new(n.seedProgress.Get())
	}
	if n.tableCopyError != nil {
		status.TableCopyError = n.tableCopyError.Error()
	}
	n.mutex.Unlock()
	backlog := n.indexMonitor.GetBacklog()
	status.PendingIndexes, status.BuildingIndexes = backlog.PendingCount, backlog.RunningCount
	status.SchemaProblems = slices.Concat(status.SchemaProblems, n.indexMonitor.ListFailures())
	status.DefaultStalenessOverride = n.formatStalenessOverride()
	if local := n.localTypes.Load(); local != nil {
		status.LocalTypesReason = local.Reason
	}
	status.RouterURLs = n.gateway.ListRouterURLs()
	status.CloneReceiver = n.cloneSource.GetReceiver()
	if refusal := n.cloneRefusal.Load(); refusal != nil {
		status.CloneRefusal = *refusal
	}
	status.NextAction = nextActions[status.State]
	if n.isStoreRunning() {
		status.StorePID = n.server.PID()
	}
	if published.StalenessKnown {
		status.StalenessSeconds = new(published.Staleness.Seconds())
	}
	if graph := n.counters.Watchdog.StallGraph.Load(); graph != nil {
		status.StallGraph = *graph
	}
	engine, subscription := n.engine.Load(), n.subscription.Load()
	if engine == nil || subscription == nil {
		if status.State == admin.ReplicaSeeding {
			status.Seed = new(n.seedProgress.Get())
			if receiver := n.cloneReceiver.Load(); receiver != nil {
				status.Seed = new(receiver.GetStatus())
			}
		}
		return status
	}

	applied, connection := engine.GetStatus(), subscription.GetStatus()
	status.ReceivedLSN, status.WaitGraph = applied.Received, append(status.WaitGraph, applied.WaitGraph...)
	for _, open := range applied.Streams {
		status.Streams = append(status.Streams, admin.StreamStatus{
			TransactionID: uint32(open.ID), ReceivedChanges: open.ReceivedChanges, AppliedChanges: open.AppliedChanges,
			WorkerCount: open.WorkerCount, RetainedBytes: open.RetainedBytes,
		})
	}
	if connection.Connected {
		status.RelayAddress = connection.Address
	}
	switch connectionErr := n.getConnectionError(); {
	case connectionErr != nil && status.State != admin.ReplicaDiskFull:
		status.State, status.Reason, status.NextAction = admin.ReplicaFailed, connectionErr.Error(), nextActions[admin.ReplicaFailed]
	case isFresh(published, gateway.DefaultMaxStaleness):
		status.State, status.Reason, status.NextAction = admin.ReplicaServing, "", ""
	case status.State == admin.ReplicaDiskFull && n.isDiskFull():
	case applied.Committed < n.medium.GetReplayEnd():
		status.State, status.NextAction = admin.ReplicaStarting, "wait"
		status.Reason = fmt.Sprintf("the store has replayed the replica's own change log through %s of %s", applied.Committed, n.medium.GetReplayEnd())
	case !connection.Connected:
		status.State, status.NextAction = admin.ReplicaStale, "check the relays and the network"
		status.Reason = fmt.Sprintf("not connected to a relay: %v", connection.LastError)
	default:
		status.State, status.NextAction = admin.ReplicaStale, "wait; if staleness keeps growing, check the relay's status and this machine's CPU and disk"
		status.Reason = fmt.Sprintf("no heartbeat of the last %s has been applied", gateway.DefaultMaxStaleness)
		if published.IsSuspended {
			status.Reason += "; " + published.Reason
		} else if applied.Activity != "" {
			status.Reason += "; " + applied.Activity
		}
	}
	return status
}
