package pgoutput

import (
	"errors"
	"fmt"
	"slices"

	"slipstream/internal/change"
	"slipstream/internal/schema/description"
)

// errStaleCatalog means that the walsender would decode a stream with an outdated catalog snapshot.
var errStaleCatalog = errors.New("the walsender may have skipped a schema change")

// snapshotState is what is known of one stream's catalog snapshot.
type snapshotState struct {
	xid uint32
	// missed holds the commits that the snapshot may lack.
	missed catalogHistory
	// suspected holds those that it lacks if the latest chunk was sent while the server decoded the last of them.
	suspected catalogHistory
	// unaffected holds the definitions that have been checked against missed.
	unaffected map[*relation]bool
	// hasSchemaChange is set by the stream's own DDL, which can make any table depend on a missed commit.
	hasSchemaChange bool
	// hasEndWithoutRow is set by a chunk that ends without a row, until one ends with a row of the top-level transaction.
	// mayBeInterrupted is set by a rollback in that time, and by a chunk that ends before the connection's start.
	hasEndWithoutRow, mayBeInterrupted bool
}

// chunkEnd describes a Stream Stop.
type chunkEnd struct {
	snapshot *snapshotState
	// lsn is that of the last change that the server began to process.
	lsn change.Position
	// rowXID is the (sub)transaction of the row that was sent with that LSN, or 0 if there was none.
	rowXID uint32
	// nextStart is the LSN of the first change of the stream's next chunk, or 0 if that is not known.
	nextStart change.Position
}

// snapshotTracker detects the streams whose catalog snapshot has missed a commit that they depend on.
//
// At each commit that changes the catalog, the server queues a new snapshot among the changes of
// every open transaction, so the next complete chunk ends at or after that commit. But when the server
// finds that the subtransaction which it is streaming has since been rolled back, it interrupts the chunk
// without sending the present change, and discards the whole queue. The transaction keeps its old snapshot,
// which is still right for the tables that the missed commits did not affect.
type snapshotTracker struct {
	primary primaryInspector
	history *catalogHistory
	// start is the position after which the connection started. The server has spilled the earlier changes of large transactions.
	start change.Position
	// recentEnds holds the ends that the next commit can have caused.
	recentEnds []chunkEnd
}

// observeChunkStart uses that a chunk empties its stream's queue. So if the next one starts before a commit, the server
// had not reached that commit. lsn is 0 if the server gives none.
func (t *snapshotTracker) observeChunkStart(s *snapshotState, lsn change.Position) {
	if s.suspected.latest != 0 && (lsn == 0 || lsn >= s.suspected.latest) {
		s.addMissedCommits(&s.suspected, 0)
	}
	s.suspected = catalogHistory{}
	t.recentEnds = slices.DeleteFunc(t.recentEnds, func(end chunkEnd) bool { return end.nextStart != 0 && end.nextStart < lsn })
	for index := range t.recentEnds {
		if end := &t.recentEnds[index]; end.snapshot == s && end.nextStart == 0 {
			end.nextStart = lsn
		}
	}
}

func (t *snapshotTracker) observeChunkEnd(end chunkEnd) error {
	// If the top-level transaction has aborted, every later catalog scan for it is interrupted too.
	if end.rowXID == end.snapshot.xid {
		end.snapshot.hasEndWithoutRow = false
		return nil
	}
	end.snapshot.hasEndWithoutRow = end.snapshot.hasEndWithoutRow || end.rowXID == 0
	// No Stream Abort follows an interruption at the last change of a spilled subtransaction.
	end.snapshot.mayBeInterrupted = end.snapshot.mayBeInterrupted || end.lsn < t.start
	t.recentEnds = append(t.recentEnds, end)
	mayHaveMissed, err := t.mayHaveMissedCommit(end)
	if mayHaveMissed {
		end.snapshot.addMissedCommits(t.history, end.lsn)
	}
	return err
}

// observeCommit also examines the chunks just before the commit. Queueing its snapshot can exceed the
// server's memory limit, and the chunks that this causes are sent first.
func (t *snapshotTracker) observeCommit(commitLSN change.Position, impacts []description.Impact) error {
	ends := t.recentEnds
	t.recentEnds = t.recentEnds[:0]
	if len(impacts) == 0 {
		return nil
	}
	for _, impact := range impacts {
		t.history.addImpact(commitLSN, impact)
	}
	for _, end := range ends {
		if end.nextStart != 0 && end.nextStart < commitLSN {
			continue
		}
		switch mayHaveMissed, err := t.mayHaveMissedCommit(end); {
		case err != nil:
			return err
		case mayHaveMissed && end.nextStart == 0:
			end.snapshot.suspected.addCommitsAfter(t.history, end.lsn)
		case mayHaveMissed:
			end.snapshot.addMissedCommits(t.history, end.lsn)
		}
	}
	return nil
}

// mayHaveMissedCommit reports whether a commit follows end, and the chunk can have been interrupted. One that ends
// with a row is complete, unless the server stopped between two rows of one record of an aborted subtransaction.
func (t *snapshotTracker) mayHaveMissedCommit(end chunkEnd) (bool, error) {
	if end.lsn >= t.history.latest || end.rowXID == 0 {
		return end.lsn < t.history.latest, nil
	}
	aborted, err := t.primary.findAborted(slices.Values([]uint32{end.rowXID}))
	return aborted[end.rowXID], err
}

func (s *snapshotState) addMissedCommits(history *catalogHistory, after change.Position) {
	s.missed.addCommitsAfter(history, after)
	s.unaffected = map[*relation]bool{}
}

func (s *snapshotState) observeRollback() {
	s.mayBeInterrupted = s.mayBeInterrupted || s.hasEndWithoutRow
}

// observeSchemaChange also allows for a missed commit that the stream does not show, such as one of CLUSTER or CREATE TRIGGER.
// If it wrote the pg_class row that the stream now alters, the server sees both versions, and can omit a new column.
func (s *snapshotState) observeSchemaChange() error {
	s.hasSchemaChange = true
	if s.mayBeInterrupted {
		return fmt.Errorf("%w in transaction %d: its DDL follows a rollback that can have interrupted a chunk", errStaleCatalog, s.xid)
	}
	return s.checkStream()
}

// checkStream returns an error if any further change of the stream can be wrong or missing.
func (s *snapshotState) checkStream() error {
	switch {
	case s.missed.unbounded != 0:
		return s.newStaleError(s.missed.unbounded, "can have published a table")
	case s.missed.latest != 0 && s.hasSchemaChange:
		return s.newStaleError(s.missed.latest, "overlaps the transaction's own DDL")
	}
	return nil
}

// checkTable returns an error if the stream's definition or rows of table can be wrong.
func (t *snapshotTracker) checkTable(s *snapshotState, table *relation) error {
	if s.missed.latest == 0 || s.unaffected[table] {
		return nil
	}
	if commitLSN := s.missed.tables[table.id]; commitLSN != 0 {
		return s.newStaleError(commitLSN, fmt.Sprintf("changed the table with OID %d", table.id))
	}
	if len(table.userTypes) > 0 && s.missed.userTypes != 0 {
		return s.newStaleError(s.missed.userTypes, fmt.Sprintf("can have changed a type in the table with OID %d", table.id))
	}
	if len(table.userTypes) > 0 && s.missed.rowTypes != 0 {
		hasRowType, err := t.primary.containsRowType(table.userTypes)
		if err != nil {
			return err
		}
		if hasRowType {
			return s.newStaleError(s.missed.rowTypes, fmt.Sprintf("can have changed a row type in the table with OID %d", table.id))
		}
	}
	s.unaffected[table] = true
	return nil
}

func (s *snapshotState) newStaleError(commitLSN change.Position, reason string) error {
	return fmt.Errorf("%w in transaction %d: the commit at %s %s", errStaleCatalog, s.xid, commitLSN, reason)
}
