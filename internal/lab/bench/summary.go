package bench

import (
	"math"
	"slices"
	"strings"
	"time"

	"slipstream/internal/storefiles"
)

// maxTimelinePoints bounds a system's lag timeline. Each point is the maximum of its markers, so no peak is lost.
const maxTimelinePoints = 600

// summarize turns the samples of a finished load into the run's result. The probes stopped at finishOffset.
func (l *loadRun) summarize(finishOffset time.Duration) {
	load := &l.load
	// Every marker after the warm-up counts, so each refusal under load is part of the lag.
	firstIndex, endIndex := int(l.measured.start/markerInterval), len(l.commitTimes)
	load.Seconds, load.SynchronousCommit, load.BookingRates = l.toSeconds(l.measured.end), "off", l.bookingRates
	load.MarkerCommit = summarizeDurations(l.commitTimes[firstIndex:endIndex])
	if l.options.RebillContention && l.options.RebillCount > 0 {
		load.ContendedShare = l.workload.ContendedShare()
	}
	for index := range load.Rebills {
		rebill := &load.Rebills[index]
		rebill.LowestBookingRate = rebill.BookingRate
		for _, point := range load.BookingRates {
			if point.Seconds > rebill.StartSeconds && point.Seconds-1 < rebill.EndSeconds {
				rebill.LowestBookingRate = min(rebill.LowestBookingRate, point.Value)
			}
		}
	}

	lagsBySystem := map[string][][]time.Duration{}
	for index, target := range l.targets {
		if lagsBySystem[target.system] == nil {
			load.Systems = append(load.Systems, SystemResult{Name: target.system, Reads: l.recorders[target.system].summarize()})
		}
		probe, status := l.probes[index], l.statuses[index].Load()
		replica := ReplicaResult{
			Name: target.name, CaughtUp: probe.finish(len(l.commitTimes), finishOffset), SpilledBytes: status.SpilledBytes,
			SpeculativeRollbacks: status.SpeculativeRollbacks, WatchdogResolutions: status.WatchdogResolutions, SeedCount: status.SeedCount,
		}
		replica.StoreMedium = status.StoreMedium
		replica.StoreMedium.ImageCount -= min(status.StoreMedium.ImageCount, l.initialImageCounts[index]) // A restart resets the count.
		lags := probe.lags[firstIndex:endIndex]
		replica.Lag = summarizeDurations(lags)
		for _, refusal := range probe.refusals {
			seconds := max(0, refusal.end-max(refusal.start, l.measured.start)).Seconds()
			replica.RefusedSeconds += seconds
			replica.LongestRefusalSeconds = max(replica.LongestRefusalSeconds, seconds)
		}
		system := &load.Systems[slices.IndexFunc(load.Systems, func(system SystemResult) bool { return system.Name == target.system })]
		system.Replicas = append(system.Replicas, replica)
		if l.availability != nil {
			system.UnavailableSeconds = max(system.UnavailableSeconds, l.availability[index].unavailable.Seconds())
		}
		lagsBySystem[target.system] = append(lagsBySystem[target.system], lags)
	}
	for index := range load.Systems {
		system := &load.Systems[index]
		system.Lag = summarizeDurations(slices.Concat(lagsBySystem[system.Name]...))
		system.LagTimeline = buildTimeline(lagsBySystem[system.Name])
	}
	if load.Kill != nil {
		load.Kill.RecoverySeconds = max(0, findRecoveryTime(lagsBySystem[SystemSlipstream]).Seconds()-load.Kill.Seconds)
	}
	l.result.Load = load
	l.addLoadFigures()
}

// buildTimeline returns the largest lag of any replica for equal ranges of markers.
func buildTimeline(replicaLags [][]time.Duration) (timeline []Point) {
	markerCount := len(replicaLags[0])
	step := max(10, (markerCount+maxTimelinePoints-1)/maxTimelinePoints)
	for first := 0; first < markerCount; first += step {
		var largest time.Duration
		for _, lags := range replicaLags {
			largest = max(largest, slices.Max(lags[first:min(first+step, markerCount)]))
		}
		timeline = append(timeline, Point{getMarkerOffset(first).Seconds(), toMilliseconds(largest)})
	}
	return timeline
}

// findRecoveryTime returns when the last marker with a lag of lagBound or more became visible.
func findRecoveryTime(replicaLags [][]time.Duration) (recoveryTime time.Duration) {
	for _, lags := range replicaLags {
		for index, lag := range lags {
			if lag >= lagBound {
				recoveryTime = max(recoveryTime, getMarkerOffset(index)+lag)
			}
		}
	}
	return recoveryTime
}

func (l *loadRun) addLoadFigures() {
	load := &l.load
	l.addFigure("bookings_per_s", load.BookingRate)
	if len(load.Rebills) > 0 {
		lowestRate := math.Inf(1)
		for _, rebill := range load.Rebills {
			lowestRate = min(lowestRate, rebill.BookingRate)
		}
		l.addFigure("bookings_during_rebill_per_s", lowestRate)
	}
	for _, system := range load.Systems {
		prefix := strings.ReplaceAll(system.Name, "-", "_")
		l.addFigure(prefix+"_p50_ms", system.Lag.P50)
		l.addFigure(prefix+"_p99_ms", system.Lag.P99)
		l.addFigure(prefix+"_max_ms", system.Lag.Max)
		if l.availability != nil {
			l.addFigure(prefix+"_unavailable_s", system.UnavailableSeconds)
		}
		if system.Name != SystemSlipstream {
			continue
		}
		var longestRefusal float64
		var watchdogResolutions uint64
		for _, replica := range system.Replicas {
			longestRefusal = max(longestRefusal, replica.LongestRefusalSeconds)
			watchdogResolutions += replica.WatchdogResolutions
		}
		l.addFigure("longest_refusal_s", longestRefusal)
		l.addFigure("failed_reads", float64(system.countFailedReads()))
		l.addFigure("watchdog_resolutions", float64(watchdogResolutions))
		l.addMediumFigures(system.Replicas)
	}
	if load.Kill != nil {
		l.addFigure("recovery_s", load.Kill.RecoverySeconds)
	}
	var peakBytes uint64
	var replicaUsage ProcessUsage
	for _, process := range load.Resources.Processes {
		if slices.ContainsFunc(l.targets, func(target target) bool { return target.name == process.Name && target.system == SystemSlipstream }) {
			replicaUsage.Cores += process.Cores / float64(l.options.ReplicaCount)
			replicaUsage.WriteRate += process.WriteRate / float64(l.options.ReplicaCount)
		}
		if process.Kind == ProcessGo {
			peakBytes = max(peakBytes, process.MemoryBytes)
		}
	}
	if l.cluster != nil && l.options.ReplicaCount > 0 {
		l.addFigure("replica_cores", replicaUsage.Cores)
		l.addFigure("replica_write_mb_per_s", replicaUsage.WriteRate/1e6)
	}
	if peakBytes > 0 {
		l.addFigure("go_peak_mib", float64(peakBytes)/(1<<20))
	}
}

// addMediumFigures describes the stores that are in memory at the end of the load.
func (l *loadRun) addMediumFigures(replicas []ReplicaResult) {
	var imageCounts []uint64
	var fileBytes, imageBytes int64
	for _, replica := range replicas {
		if status := replica.StoreMedium; status.Kind == string(storefiles.Memory) {
			imageCounts, fileBytes, imageBytes = append(imageCounts, status.ImageCount), max(fileBytes, status.FileBytes), max(imageBytes, status.ImageBytes)
		}
	}
	if l.addFigure("memory_stores", float64(len(imageCounts))); len(imageCounts) > 0 {
		l.addFigure("min_new_images", float64(slices.Min(imageCounts)))
		l.addFigure("store_files_mib", float64(fileBytes>>20))
		l.addFigure("image_mib", float64(imageBytes>>20))
	}
}
