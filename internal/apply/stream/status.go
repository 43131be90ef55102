package stream

import (
	"fmt"

	"slipstream/internal/change"
)

// Status describes a stream.
type Status struct {
	ID change.StreamID
	// AppliedChanges is the index that the slowest worker has reached.
	ReceivedChanges, AppliedChanges uint64
	WorkerCount                     int
	RetainedBytes                   int64
	// Table is the name of a table that the slowest worker writes next, or "".
	Table string
}

// GetStatus returns the present state.
func (s *Stream) GetStatus() Status {
	slowest := len(s.chunks)
	for _, w := range s.workers {
		slowest = min(slowest, w.next)
	}
	status := Status{ID: s.ID, ReceivedChanges: s.getEndIndex(), AppliedChanges: s.getFirstIndex(slowest), WorkerCount: len(s.workers), RetainedBytes: s.byteCount}
	if slowest < len(s.routes) && s.routes[slowest].table != nil {
		status.Table = s.routes[slowest].table.Name
	}
	return status
}

// ListWorkers returns the stream's workers. The caller must not modify the slice.
func (s *Stream) ListWorkers() []*Worker { return s.workers }

// DescribeWait says what the worker waits for.
func (w *Worker) DescribeWait() string {
	switch w.state {
	case stepping:
		return fmt.Sprintf("store: apply the chunks before %d", w.writtenEnd)
	case rewinding:
		return fmt.Sprintf("store: roll back to chunk %d", w.rewindTarget)
	case preparing:
		return fmt.Sprintf("store: prepare the chunks before %d", w.writtenEnd)
	case failed:
		return "nothing: it has failed"
	default:
		return w.findBlockReason()
	}
}
