package pgoutput

import (
	"errors"
	"fmt"
	"slices"

	"slipstream/internal/change"
)

// errStaleCatalog means that the walsender would decode a stream with an outdated catalog snapshot.
var errStaleCatalog = errors.New("the walsender may have skipped a schema change")

// snapshotState is what is known of one stream's catalog snapshot.
type snapshotState struct {
	// err wraps errStaleCatalog once the snapshot may be stale.
	err error
	// errOnRollback becomes err if a subtransaction is rolled back.
	errOnRollback error
}

// chunkEnd describes a Stream Stop.
type chunkEnd struct {
	snapshot *snapshotState
	// lsn is that of the last change that the server began to process.
	lsn change.Position
	// isDelivered is set if a row with that LSN was sent.
	isDelivered bool
}

// snapshotTracker detects the streams whose catalog snapshot has missed a commit.
//
// At each commit that changes the catalog, the server queues a new snapshot among the changes of
// every open transaction, so the next complete chunk ends at or after that commit. But when the server
// finds that the subtransaction which it is streaming has since been rolled back, it ends the chunk
// without sending the present change, and discards the whole queue. The transaction keeps its old snapshot.
type snapshotTracker struct {
	// catalogLSN is the start of the latest commit record that may have changed the catalog.
	catalogLSN change.Position
	// recentEnds holds each stream's first delivered and first undelivered end since the last commit.
	recentEnds []chunkEnd
}

func newStaleError(commitLSN change.Position, end chunkEnd) error {
	return fmt.Errorf("%w at %s: a chunk ended at %s", errStaleCatalog, commitLSN, end.lsn)
}

func (t *snapshotTracker) observeChunkEnd(end chunkEnd) {
	if end.lsn < t.catalogLSN {
		end.snapshot.err = newStaleError(t.catalogLSN, end)
	}
	if !slices.ContainsFunc(t.recentEnds, func(other chunkEnd) bool {
		return other.snapshot == end.snapshot && other.isDelivered == end.isDelivered
	}) {
		t.recentEnds = append(t.recentEnds, end)
	}
}

// observeCommit also examines the chunks just before the commit. Queueing its snapshot can exceed the
// server's memory limit, and the chunks that this causes are sent first. One that ends with a delivered
// row is complete, unless the server stopped between two rows of one record, which a rollback follows.
func (t *snapshotTracker) observeCommit(commitLSN change.Position, changesCatalog bool) {
	if changesCatalog {
		t.catalogLSN = commitLSN
		for _, end := range t.recentEnds {
			switch {
			case end.lsn >= commitLSN:
			case end.isDelivered:
				end.snapshot.errOnRollback = newStaleError(commitLSN, end)
			default:
				end.snapshot.err = newStaleError(commitLSN, end)
			}
		}
	}
	t.recentEnds = t.recentEnds[:0]
}

func (s *snapshotState) observeRollback() {
	if s.err == nil {
		s.err = s.errOnRollback
	}
}
