package stream

import (
	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
)

// keySampleStride is prime, so that no short pattern of changes avoids the samples. A second pass that would
// make its table catch up writes dozens of them. maxKeySamples bounds the memory.
const keySampleStride, maxKeySamples = 1021, 1 << 16

// rewriteDetector notices that a stream writes rows twice, from the keys of a sample of its changes. A wrong result costs only time.
type rewriteDetector struct {
	// keys has the rowset.Key.Exact of each of samples, which are in the stream's order.
	keys         map[uint64]struct{}
	samples      []keySample
	skippedCount int
	hasRewrite   bool
}

type keySample struct {
	key      uint64
	sequence int
}

// observeChange takes a change of the chunk with sequence.
func (d *rewriteDetector) observeChange(table *rowset.Table, op change.Op, keys rowset.ChangedKeys, sequence int) {
	hasKey := len(table.Key) > 0 // Otherwise inserts and deletes can have equal rows that are distinct.
	if _, isSampled := d.keys[keys.Old.Exact]; isSampled && (hasKey || op != change.OpInsert) {
		d.hasRewrite = true
	}
	if d.skippedCount++; d.skippedCount < keySampleStride || len(d.samples) == maxKeySamples || !hasKey && op == change.OpDelete {
		return
	}
	d.skippedCount = 0
	if _, isSampled := d.keys[keys.New.Exact]; !isSampled {
		d.keys[keys.New.Exact], d.samples = struct{}{}, append(d.samples, keySample{keys.New.Exact, sequence})
	}
}

// takeRewrite reports whether a change since its previous call has written a sampled row.
func (d *rewriteDetector) takeRewrite() (hasRewrite bool) {
	hasRewrite, d.hasRewrite = d.hasRewrite, false
	return hasRewrite
}

// rewindTo forgets the chunks from sequence on.
func (d *rewriteDetector) rewindTo(sequence int) {
	for last := len(d.samples) - 1; last >= 0 && d.samples[last].sequence >= sequence; last-- {
		delete(d.keys, d.samples[last].key)
		d.samples = d.samples[:last]
	}
}
