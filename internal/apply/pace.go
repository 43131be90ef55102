package apply

import "slices"

// defaultPaceCheckIndex is the change at whose arrival a stream's workers are compared with the primary.
// What they have applied by then is cheap to apply again.
const defaultPaceCheckIndex = 300_000

// isOutpacingWorkers reports whether the stream should start again on more workers as next arrives. A mass delete,
// or a mass update of a keyless table, costs the primary far less than the store (journal/untuned-workloads.md).
func (e *Engine) isOutpacingWorkers(open *stream, next chunkHeader) bool {
	if next.Start > e.paceCheckIndex || next.End <= e.paceCheckIndex || open.replay != nil || open.summary.NeedsWhole || e.getEconomyFactor() > 1 {
		return false
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	workerCount := len(open.workers)
	if workerCount == 0 || len(open.segments) > 0 || e.countWorkersForBacklog(e.workerCount-workerCount) < 2*workerCount {
		return false
	}
	// A worker that has had to retry is behind for another reason.
	return !slices.ContainsFunc(open.workers, func(w *worker) bool { return 3*w.next >= 2*len(open.chunks) || w.retryDelay > 0 })
}

// countWorkersForBacklog returns the workers for a stream with needsMoreWorkers. Half of the pool remains for other streams.
func (e *Engine) countWorkersForBacklog(otherWorkerCount int) int {
	return min(e.workersPerReplay, e.config.MaxWorkers/2-otherWorkerCount)
}
