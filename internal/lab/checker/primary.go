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
	// runningRecordInterval is the time between two running-transactions records. A slot's restart_lsn moves only to such a record.
	runningRecordInterval = 15 * time.Second
	// releaseBound limits the retained WAL also where getReleaseTime does not: soon after a fault, and between long transactions.
	releaseBound = 90 * time.Second
	// restartSlack is how long before its oldest open transaction a slot's restart_lsn can be: two such records.
	restartSlack = 2 * runningRecordInterval
	// recoveredReleaseBound is the time after a relay's recovery from which releaseBound applies again: one such record, and a margin.
	recoveredReleaseBound = 20 * time.Second
)

// checkPrimarySafety checks P5:
//   - a write fails only by its own conflict or during a fault of the primary;
//   - Slipstream is never a synchronous standby;
//   - no snapshot outlives snapshotBound unless a fault has hit a relay, or has interrupted a copy.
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

	for _, sample := range history.PrimarySamples {
		if sample.SynchronousStandbys > 0 {
			violations.add(PrimarySafety, PrimaryNode, sample.Time, "%d connections are synchronous standbys", sample.SynchronousStandbys)
		}
		if taken := sample.Time - sample.OldestSnapshotAge; history.getJudgedDuration(taken, sample.Time) > snapshotBound {
			// The primary can end the session with an abandoned copy's lock a few seconds before the one with its snapshot.
			isCopy := history.findLatestPrimarySample(taken+snapshotBound).CopyCount > 0
			// Only a fault makes a copy of this workload slow. The primary has RecoveryBound after the fault
			// to notice that the copy was abandoned.
			interrupted := overlapsEpisode(episodes, history.Run.Replicas, taken, sample.Time, func(e *episode) bool { return sample.Time <= e.healed+RecoveryBound })
			if !overlapsEpisode(episodes, history.Run.Relays, sample.Time-snapshotBound, sample.Time, acceptEveryEpisode) && (!isCopy || !interrupted) {
				violations.add(PrimarySafety, PrimaryNode, sample.Time, "%s has held a snapshot for %s (during a copy: %t; during a replica's fault: %t)",
					sample.OldestSnapshotOwner, sample.OldestSnapshotAge, isCopy, interrupted)
			}
		}
	}
	return violations
}

// findLatestPrimarySample returns the last sample up to at, or the zero value.
func (h *History) findLatestPrimarySample(at Time) PrimarySample {
	if count := sort.Search(len(h.PrimarySamples), func(index int) bool { return h.PrimarySamples[index].Time > at }); count > 0 {
		return h.PrimarySamples[count-1]
	}
	return PrimarySample{}
}

// listLongTransactions returns the periods of the rebills and the jobs.
func (h *History) listLongTransactions() (periods []period) {
	for _, write := range h.FreightWrites {
		if write.Kind != Bookings {
			periods = append(periods, period{write.Start, write.End})
		}
	}
	for _, transaction := range h.Transactions {
		if transaction.IsJob {
			periods = append(periods, period{transaction.Start, transaction.End})
		}
	}
	return periods
}

// listTransactionPeriods returns the periods of the transactions that can matter to a slot.
func (h *History) listTransactionPeriods() []period {
	periods := h.listLongTransactions()
	for _, transaction := range h.Transactions {
		if !transaction.IsJob && transaction.End-transaction.Start > time.Second {
			periods = append(periods, period{transaction.Start, transaction.End})
		}
	}
	return periods
}

// getReleaseTime returns the time whose WAL a slot has released by `at`, if it is at most confirmBound behind: it has passed
// a running-transactions record, and needs the WAL from the record before the oldest transaction that was open then.
func getReleaseTime(transactions []period, at Time) Time {
	at -= confirmBound
	for range 2 {
		oldestStart := at
		for _, open := range transactions {
			if open.contains(at) {
				oldestStart = min(oldestStart, open.start)
			}
		}
		at = oldestStart - runningRecordInterval
	}
	return at
}

// findDurablePosition returns the position in the first of a relay's samples that began after at, or 0.
func findDurablePosition(samples []Sample, at Time) LSN {
	if index := sort.Search(len(samples), func(index int) bool { return samples[index].Start >= at }); index < len(samples) {
		return samples[index].Durable
	}
	return 0
}

// checkSlots checks the part of P5 on slots: none holds back vacuum of user tables, and each advances
// whatever happens to replicas, readers and other relays. It counts the judged samples in report.
func checkSlots(history *History, episodes map[string][]episode, report *Report) []Violation {
	var violations violationList
	samples, longTransactions := history.PrimarySamples, history.listLongTransactions()
	transactions, relaySamples := history.listTransactionPeriods(), map[string][]Sample{}
	for _, relay := range history.Run.Relays {
		relaySamples[relay] = history.listSamples(relay)
	}
	owners := map[string][]string{}
	for _, sample := range history.Samples {
		if sample.Slot != "" && !slices.Contains(owners[sample.Slot], sample.Node) {
			owners[sample.Slot] = append(owners[sample.Slot], sample.Node)
		}
	}
	// findSampleBefore returns the last sample that is at least age older than sample.
	findSampleBefore := func(sample PrimarySample, age time.Duration) (earlier PrimarySample, isFound bool) {
		count := sort.Search(len(samples), func(index int) bool { return history.getJudgedDuration(samples[index].Time, sample.Time) < age })
		if count == 0 {
			return PrimarySample{}, false
		}
		return samples[count-1], true
	}
	for _, sample := range samples {
		// Every slot has to retain an open transaction's WAL, and only a rebill or a job is open for long.
		// One that is younger than releaseBound needs restartSlack too, until the slot has had the time to release it.
		retainedAge := releaseBound
		for _, open := range longTransactions {
			if open.contains(sample.Time-releaseBound) || open.contains(sample.Time-recoveredReleaseBound) {
				retainedAge = max(retainedAge, sample.Time-open.start+restartSlack)
			}
		}
		releaseTime := getReleaseTime(transactions, sample.Time)
		for _, slot := range sample.Slots {
			relays := owners[slot.Name]
			if relays == nil {
				relays = history.Run.Relays
			}
			isHealthySince := func(start Time) bool {
				return !overlapsEpisode(episodes, relays, start, sample.Time, acceptEveryEpisode)
			}
			report.SlotSamples++
			if slot.HoldsXmin {
				violations.add(PrimarySafety, PrimaryNode, sample.Time, "slot %s holds an xmin", slot.Name)
			}
			if slot.Confirmed == 0 && len(relays) == 1 { // A physical slot has no confirmed position.
				slot.Confirmed = findDurablePosition(relaySamples[relays[0]], sample.Time)
			}
			if earlier, isFound := findSampleBefore(sample, confirmBound); isFound && slot.Confirmed != 0 && isHealthySince(earlier.Time) && slot.Confirmed < earlier.Flushed {
				violations.addDelay(PrimarySafety, PrimaryNode, sample.Time, "slot %s has confirmed %s, but %s was flushed %s earlier",
					slot.Name, slot.Confirmed, earlier.Flushed, sample.Time-earlier.Time)
			}
			age := retainedAge
			if isHealthySince(releaseTime) {
				age = min(age, sample.Time-releaseTime)
			}
			earlier, isFound := findSampleBefore(sample, age)
			if !isFound || slot.Restart == 0 || !isHealthySince(sample.Time-recoveredReleaseBound) {
				continue
			}
			if report.JudgedSlotSamples++; slot.Restart < earlier.Flushed {
				violations.addDelay(PrimarySafety, PrimaryNode, sample.Time, "slot %s retains WAL from %s, but %s was flushed %s earlier",
					slot.Name, slot.Restart, earlier.Flushed, sample.Time-earlier.Time)
			}
		}
	}
	return violations
}
