package checker

import (
	"slices"
	"sort"
	"time"
)

const (
	// snapshotBound is the longest that Slipstream may hold back vacuum without a running copy.
	snapshotBound = 10 * time.Second
	// confirmBound is the longest that a healthy relay may leave flushed WAL unconfirmed.
	confirmBound = 15 * time.Second
	// releaseBound is the longest that a healthy relay may retain WAL. PostgreSQL moves a logical
	// slot's restart_lsn only at running-transactions records, which it writes every 15 s.
	releaseBound = 90 * time.Second
	// restartSlack is how long before its oldest open transaction a slot's restart_lsn can be: two such records.
	restartSlack = 30 * time.Second
)

// checkPrimarySafety checks P5:
//   - a write fails only by its own conflict or during a fault of the primary;
//   - Slipstream is never a synchronous standby, and no relay's slot holds back vacuum of user tables;
//   - no snapshot outlives snapshotBound unless a copy can be running;
//   - the slots advance whatever happens to replicas and readers.
func checkPrimarySafety(history *History, episodes map[string][]episode) []Violation {
	var violations violationList
	primaryFaults := history.listFaultsAffecting(PrimaryNode)
	for _, transaction := range history.Transactions {
		failure := transaction.Failure
		if failure == nil || overlapsAny(primaryFaults, transaction.Start, transaction.End) {
			continue
		}
		if isConflict := failure.SQLState == "23505" || failure.SQLState == "40P01"; !isConflict || !transaction.MayConflict {
			violations.add(PrimarySafety, PrimaryNode, transaction.End, "%s transaction %d failed: %s", transaction.Kind, transaction.ID, failure.Message)
		}
	}

	copyRequests := filter(history.Transactions, func(transaction Transaction) bool {
		return slices.ContainsFunc(transaction.Operations, func(operation Operation) bool { return operation.Kind == Rewrite })
	})
	samples := history.PrimarySamples
	// getFlushedBefore returns the flush position that was sampled at least age before sample.
	getFlushedBefore := func(sample PrimarySample, age time.Duration) (earlier PrimarySample, relaysHealthy bool) {
		count := sort.Search(len(samples), func(index int) bool { return samples[index].Time > sample.Time-age })
		if count == 0 {
			return PrimarySample{}, false
		}
		earlier = samples[count-1]
		return earlier, !overlapsEpisode(episodes, history.Run.Relays, earlier.Time, sample.Time, acceptEveryEpisode)
	}
	for _, sample := range samples {
		if sample.SynchronousStandbys > 0 {
			violations.add(PrimarySafety, PrimaryNode, sample.Time, "%d connections are synchronous standbys", sample.SynchronousStandbys)
		}
		if taken := sample.Time - sample.OldestSnapshotAge; sample.OldestSnapshotAge > snapshotBound {
			mayCopy := overlapsEpisode(episodes, history.Run.Replicas, taken, taken, (*episode).losesData) ||
				slices.ContainsFunc(copyRequests, func(request Transaction) bool {
					return request.Start <= taken && taken <= request.End+RecoveryBound
				})
			// Only a fault makes a copy of this workload slow. The primary has RecoveryBound after the fault
			// to notice that the copy was abandoned.
			interrupted := overlapsEpisode(episodes, history.Run.Replicas, taken, sample.Time, func(e *episode) bool { return sample.Time <= e.healed+RecoveryBound })
			if !overlapsEpisode(episodes, history.Run.Relays, sample.Time-snapshotBound, sample.Time, acceptEveryEpisode) && (!mayCopy || !interrupted) {
				violations.add(PrimarySafety, PrimaryNode, sample.Time, "%s has held a snapshot for %s", sample.OldestSnapshotOwner, sample.OldestSnapshotAge)
			}
		}
		// Every slot has to retain an open transaction's WAL, and only a rebill is open for longer than releaseBound.
		retainedAge := releaseBound
		if rebill := history.findOpenRebill(sample.Time - releaseBound); rebill != nil {
			retainedAge = sample.Time - rebill.Start + restartSlack
		}
		for _, slot := range sample.Slots {
			if slot.HoldsXmin {
				violations.add(PrimarySafety, PrimaryNode, sample.Time, "slot %s holds an xmin", slot.Name)
			}
			if earlier, healthy := getFlushedBefore(sample, confirmBound); healthy && slot.Confirmed != 0 && slot.Confirmed < earlier.Flushed {
				violations.addDelay(PrimarySafety, PrimaryNode, sample.Time, "slot %s has confirmed %s, but %s was flushed %s earlier",
					slot.Name, slot.Confirmed, earlier.Flushed, sample.Time-earlier.Time)
			}
			if earlier, healthy := getFlushedBefore(sample, retainedAge); healthy && slot.Restart != 0 && slot.Restart < earlier.Flushed {
				violations.addDelay(PrimarySafety, PrimaryNode, sample.Time, "slot %s retains WAL from %s, but %s was flushed %s earlier",
					slot.Name, slot.Restart, earlier.Flushed, sample.Time-earlier.Time)
			}
		}
	}
	return violations
}
