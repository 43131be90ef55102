package source

import (
	"encoding/binary"
	"iter"
)

// run is a sequence of consecutive changes of one subtransaction. It ends where the next begins.
type run struct {
	// xidOffset is the subtransaction's id minus the top-level id, modulo 2^32. It is 0 for the
	// top level and orders subtransactions by assignment, also across an xid wraparound.
	xidOffset  uint32
	firstIndex uint64
}

// runStack holds the runs of one transaction that no abort has removed. Its zero value holds the
// top level's run at index 0. It is the only state that grows with a transaction, so each run is
// stored as two varints relative to its predecessor: typically 2 to 4 bytes.
type runStack struct {
	deltas []byte
	last   run
}

func (s *runStack) push(next run) {
	s.deltas = binary.AppendVarint(s.deltas, int64(next.xidOffset)-int64(s.last.xidOffset))
	s.deltas = binary.AppendVarint(s.deltas, int64(next.firstIndex-s.last.firstIndex))
	s.last = next
}

// pop removes the last run, which must not be the initial one.
func (s *runStack) pop() {
	s.last.firstIndex -= uint64(s.popVarint())
	s.last.xidOffset -= uint32(s.popVarint())
}

func (s *runStack) popVarint() int64 {
	const continuationBit = 0x80
	start := len(s.deltas) - 1
	for start > 0 && s.deltas[start-1]&continuationBit != 0 {
		start--
	}
	value, _ := binary.Varint(s.deltas[start:])
	s.deltas = s.deltas[:start]
	return value
}

// all yields each run with its end index. The last run ends at endIndex.
func (s *runStack) all(endIndex uint64) iter.Seq2[run, uint64] {
	return func(yield func(run, uint64) bool) {
		var current run
		for rest := s.deltas; len(rest) > 0; {
			xidDelta, xidSize := binary.Varint(rest)
			indexDelta, indexSize := binary.Varint(rest[xidSize:])
			rest = rest[xidSize+indexSize:]
			next := run{current.xidOffset + uint32(xidDelta), current.firstIndex + uint64(indexDelta)}
			if !yield(current, next.firstIndex) {
				return
			}
			current = next
		}
		yield(current, endIndex)
	}
}
