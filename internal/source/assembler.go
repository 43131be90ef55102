package source

import (
	"iter"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/changelog"
)

const (
	// maxPooledBytes and maxPooledTransactions bound the buffers kept for later transactions.
	maxPooledBytes        = 64 << 10
	maxPooledTransactions = 1024
)

// assemblerLimits are the thresholds of an Assembler. Tests lower them.
type assemblerLimits struct {
	// chunkChanges and chunkBytes close a batch, whichever is reached first.
	chunkChanges, chunkBytes int
	// withheldBytes bounds the sum over all open transactions.
	withheldBytes int
	// A change with a tuple of largeTupleBytes is a chunk of its own. It is not withheld, and its new tuple is not copied.
	largeTupleBytes int
	// A batch that has been open for a whole checkInterval is closed too, if its
	// transaction is active and has minSlowChanges, or has the part of a chunk that idleDivisor gives.
	checkInterval  time.Duration
	minSlowChanges uint64
	idleDivisor    int
	// The last chunk of a stream has at most finalChanges. Replicas apply it in commit order, and the others ahead of it.
	finalChanges int
}

var defaultLimits = assemblerLimits{
	chunkChanges: 4096, chunkBytes: 1 << 20, withheldBytes: 64 << 20, largeTupleBytes: 2 << 20,
	checkInterval: 100 * time.Millisecond, minSlowChanges: 16, idleDivisor: 8, finalChanges: 32,
}

// transaction is an open top-level transaction. Its changes, in index order, are the emitted
// ones, then sealed, then open.
type transaction struct {
	xid uint32
	// emitted is the number of changes that chunks have carried. It is positive for a stream.
	emitted uint64
	// voidEnd is the index below which rollbacks have voided every emitted change.
	voidEnd uint64
	// sealed is emitted when open is closed.
	sealed, open               batch
	runs                       runStack
	hasHeartbeat               bool
	needsCheck, hasRoleCapture bool
	nonce                      change.Nonce
	// wasChecked is set if the open batch has existed since the latest check.
	wasChecked bool
}

func (t *transaction) withheldBytes() int { return len(t.sealed.encoded) + len(t.open.encoded) }

func (t *transaction) endIndex() uint64 { return t.emitted + uint64(t.sealed.count()+t.open.count()) }

func (t *transaction) hasChanges() bool { return t.endIndex() > t.voidEnd }

// Assembler turns the changes of interleaved transactions into records: one Commit for a small
// transaction, and Chunk, Rollback and StreamCommit or StreamAbort records for a large one.
//
// It withholds between one and two chunks of each transaction's newest changes. Delaying a change
// is always safe, and a rollback within the withheld changes never reaches a replica. Chunks are also bounded
// in time: what is slow on the primary, as a costly index makes it, is as slow on a replica, which must therefore begin early.
//
// An Assembler is not safe for concurrent use. After an error, only Reset may be called.
type Assembler struct {
	sink         Sink
	limits       assemblerLimits
	transactions map[uint32]*transaction
	// completePayload is nil or Config.CompletePayload.
	completePayload func([]byte) ([]byte, error)
	// checker is nil or Config.CommitChecker, and checkCommit calls it.
	checker     CommitChecker
	checkCommit func(xid uint32, isRoleCapture bool) ([]byte, error)
	// recent caches the latest lookup in transactions.
	recent *transaction
	pool   []*transaction
	// withheldBytes is the sum of withheldBytes() over transactions.
	withheldBytes int
	lastCheck     time.Time
	// repeated is the argument of ExpectRepeatedCommit until that commit has arrived.
	repeated changelog.Commit
	// repeatedEnd is the position through which the sink has every commit.
	repeatedEnd change.Position
	// record is reused, because an argument of an interface method escapes to the heap.
	record change.Record
}

// NewAssembler returns an Assembler that appends its records to sink.
func NewAssembler(sink Sink) *Assembler {
	return &Assembler{sink: sink, limits: defaultLimits, transactions: map[uint32]*transaction{}}
}

// AddChange adds a copy of c to the transaction top. sub is the id of the innermost
// subtransaction that made the change; it equals top outside subtransactions.
func (a *Assembler) AddChange(top, sub uint32, c *change.Change) error {
	if a.repeated.Stream != 0 && change.StreamID(top) == a.repeated.Stream {
		return nil
	}
	if c.Op == change.OpSchema && a.completePayload != nil {
		payload, err := a.completePayload(c.Payload)
		if err != nil {
			return err
		}
		c = &change.Change{Op: change.OpSchema, Payload: payload}
	}
	t := a.openTransaction(top)
	t.needsCheck = t.needsCheck || c.Op != change.OpSchema || a.checker != nil && a.checker.IsCheckedPayload(c.Payload)
	t.hasRoleCapture = t.hasRoleCapture || c.Op == change.OpSchema && a.checker != nil && a.checker.IsRoleCapture(c.Payload)
	xidOffset := sub - top
	beginsSubtransaction := xidOffset > t.runs.last.xidOffset
	if xidOffset != t.runs.last.xidOffset {
		t.runs.push(run{xidOffset: xidOffset, firstIndex: t.endIndex()})
	}
	if c = replaceOversized(c); max(len(c.Old), len(c.New)) >= a.limits.largeTupleBytes {
		if err := a.evictTail(t); err != nil {
			return err
		}
		return a.emitChunk(t, 1, change.Record{Savepoint: beginsSubtransaction, Changes: c.AppendPrefix(nil), Suffix: c.New})
	}
	previousSize := len(t.open.encoded)
	t.open.add(c, beginsSubtransaction)
	a.withheldBytes += len(t.open.encoded) - previousSize

	if a.fillsChunk(t.open.count(), len(t.open.encoded)) {
		if err := a.closeBatch(t); err != nil {
			return err
		}
	}
	for a.withheldBytes > a.limits.withheldBytes {
		if err := a.evictTail(a.findLargestTail()); err != nil {
			return err
		}
	}
	return nil
}

// AbortSubtransaction removes the changes of sub and of its descendants. It must be called at the
// abort's position among the transaction's changes, and may be called for the released
// descendants too, in any order. An unknown top or sub is ignored.
//
// Ids are assigned in increasing order and parents first. While a subtransaction is open, every
// later id of its transaction therefore belongs to a descendant and no earlier id makes a change,
// so the aborted changes are exactly the trailing runs whose id is not below sub.
func (a *Assembler) AbortSubtransaction(top, sub uint32) error {
	if sub == top {
		return a.Abort(top)
	}
	t := a.transactions[top]
	if t == nil {
		return nil
	}
	firstIndex := t.endIndex()
	for t.runs.last.xidOffset >= sub-top {
		firstIndex = t.runs.last.firstIndex
		t.runs.pop()
	}

	a.withheldBytes -= t.withheldBytes()
	keepCount := int(max(firstIndex, t.emitted) - t.emitted)
	if keepCount < t.sealed.count() {
		t.sealed, t.open = t.open, t.sealed
		t.sealed.truncate(0)
	}
	t.open.truncate(keepCount - t.sealed.count())
	a.withheldBytes += t.withheldBytes()
	return a.emitRollback(t, firstIndex, t.emitted)
}

// Subtransactions yields the ids of the subtransactions of top whose changes no abort has
// removed. An id can be repeated.
func (a *Assembler) Subtransactions(top uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		t := a.transactions[top]
		if t == nil {
			return
		}
		for current := range t.runs.all(t.endIndex()) {
			if current.xidOffset != 0 && !yield(top+current.xidOffset) {
				return
			}
		}
	}
}

// SetHeartbeat marks top as the transaction that writes the heartbeat with this nonce.
func (a *Assembler) SetHeartbeat(top uint32, nonce change.Nonce) {
	t := a.openTransaction(top)
	t.hasHeartbeat, t.nonce = true, nonce
}

// HasChanges reports whether top has a change that no abort has removed.
func (a *Assembler) HasChanges(top uint32) bool {
	t := a.transactions[top]
	return t != nil && t.hasChanges()
}

// ExpectRepeatedCommit announces that the sink already has the commits through end, and that all are optional except the first,
// commit, which may be zero. They are not emitted, and any other makes Commit return an error that wraps change.ErrRestored.
func (a *Assembler) ExpectRepeatedCommit(commit changelog.Commit, end change.Position) {
	a.repeated, a.repeatedEnd = commit, end
}

func (a *Assembler) skipRepeatedCommit(top uint32, position change.Position, commitTime change.CommitTime) error {
	switch t := a.transactions[top]; {
	case position == a.repeated.Position && commitTime == a.repeated.Time:
		a.repeated = changelog.Commit{}
	case a.repeated.Position != 0 && position >= a.repeated.Position || t != nil && (t.hasChanges() || t.hasHeartbeat):
		return change.NewLostCommitError(a.repeatedEnd)
	}
	return a.Abort(top)
}

// Commit ends the transaction top. It emits nothing for one without changes or a heartbeat.
// A position is emitted once, so a transaction that has both is not a heartbeat.
func (a *Assembler) Commit(top uint32, position change.Position, commitTime change.CommitTime) error {
	if a.repeated.Position != 0 || position <= a.repeatedEnd {
		return a.skipRepeatedCommit(top, position, commitTime)
	}
	t := a.transactions[top]
	if t == nil {
		return nil
	}
	defer a.closeTransaction(t)
	if isRoleCapture := t.hasRoleCapture && !t.needsCheck; isRoleCapture || a.checker != nil && t.needsCheck && t.hasChanges() && a.checker.NeedsCheck(top) {
		if err := a.sink.Flush(); err != nil {
			return err
		}
		if payload, err := a.checkCommit(top, isRoleCapture); err != nil {
			return err
		} else if payload != nil {
			if err := a.AddChange(top, top, &change.Change{Op: change.OpSchema, Payload: payload}); err != nil {
				return err
			}
		}
	}
	switch {
	case t.emitted > 0:
		if err := a.emitFinalChunks(t); err != nil {
			return err
		}
		if !t.hasChanges() { // A relay that had emitted no chunk before the rollback logs no commit.
			commitTime = -commitTime.GetTimestamp()
		}
		return a.emit(change.Record{Kind: change.KindStreamCommit, Stream: change.StreamID(top), Position: position, CommitTime: commitTime})
	case t.sealed.count() > 0:
		return a.emit(change.Record{Kind: change.KindCommit, Stream: change.StreamID(top), Position: position, CommitTime: commitTime, Changes: append(t.sealed.encoded, t.open.encoded...)})
	case t.open.count() > 0:
		return a.emit(change.Record{Kind: change.KindCommit, Stream: change.StreamID(top), Position: position, CommitTime: commitTime, Changes: t.open.encoded})
	case t.hasHeartbeat:
		return a.emit(change.Record{Kind: change.KindHeartbeat, Position: position, CommitTime: commitTime, Nonce: t.nonce})
	}
	return nil
}

// CommitExcept is Commit without the changes of the subtransactions for which isAborted returns
// true. It serves a source that learns of aborts late, when their changes are no longer a suffix.
func (a *Assembler) CommitExcept(top uint32, position change.Position, commitTime change.CommitTime, isAborted func(sub uint32) bool) error {
	t := a.transactions[top]
	if t == nil {
		return a.Commit(top, position, commitTime)
	}
	dead := make([]bool, t.endIndex()-t.emitted)
	// Adjacent aborted runs are merged into the range [firstIndex, endIndex).
	var firstIndex, endIndex uint64
	for current, currentEnd := range t.runs.all(t.endIndex()) {
		if current.xidOffset == 0 || !isAborted(top+current.xidOffset) {
			continue
		}
		for index := max(current.firstIndex, t.emitted); index < currentEnd; index++ {
			dead[index-t.emitted] = true
		}
		if current.firstIndex != endIndex {
			if err := a.emitRollback(t, firstIndex, endIndex); err != nil {
				return err
			}
			firstIndex = current.firstIndex
		}
		endIndex = currentEnd
	}
	if err := a.emitRollback(t, firstIndex, endIndex); err != nil {
		return err
	}

	a.withheldBytes -= t.withheldBytes()
	sealedCount := t.sealed.count()
	t.sealed.retain(func(index int) bool { return !dead[index] })
	t.open.retain(func(index int) bool { return !dead[sealedCount+index] })
	a.withheldBytes += t.withheldBytes()
	return a.Commit(top, position, commitTime)
}

// Abort discards the transaction top. An unknown top is ignored.
func (a *Assembler) Abort(top uint32) error {
	t := a.transactions[top]
	if t == nil {
		return nil
	}
	defer a.closeTransaction(t)
	if t.emitted == 0 {
		return nil
	}
	return a.emit(change.Record{Kind: change.KindStreamAbort, Stream: change.StreamID(top)})
}

// Reset discards every open transaction and emits a Reset that names history.
func (a *Assembler) Reset(history change.History) error {
	for _, t := range a.transactions {
		a.closeTransaction(t)
	}
	return a.emit(change.Record{Kind: change.KindReset, History: history})
}

// NoteProgress passes position to the sink, which has every commit before it.
func (a *Assembler) NoteProgress(position change.Position) { NoteProgress(a.sink, position) }

// Flush closes the batches of slow and idle transactions, so that replicas apply them
// before the commit, and then flushes the sink. A source calls it whenever it has no more input,
// and at least once per second. A small transaction stays withheld, however long it is idle.
func (a *Assembler) Flush() error {
	// A small transaction that is repeated must not become a stream.
	if now := time.Now(); now.Sub(a.lastCheck) >= a.limits.checkInterval && a.repeated.Position == 0 {
		a.lastCheck = now
		for _, t := range a.transactions {
			var err error
			switch isLarge := t.emitted > 0 || a.fillsChunk(a.limits.idleDivisor*int(t.endIndex()), a.limits.idleDivisor*t.withheldBytes()); {
			case !t.wasChecked:
			case t.open.count() > 0 && (isLarge || t.endIndex() >= a.limits.minSlowChanges):
				err = a.closeBatch(t)
			case isLarge:
				err = a.evictTail(t)
			}
			if t.wasChecked = true; err != nil {
				return err
			}
		}
	}
	return a.sink.Flush()
}

func (a *Assembler) fillsChunk(changeCount, byteCount int) bool {
	return changeCount >= a.limits.chunkChanges || byteCount >= a.limits.chunkBytes
}

// closeBatch emits the sealed batch of t, and seals the open one.
func (a *Assembler) closeBatch(t *transaction) error {
	err := a.emitBatch(t, &t.sealed, 0)
	t.sealed, t.open, t.wasChecked = t.open, t.sealed, false
	return err
}

func (a *Assembler) openTransaction(xid uint32) *transaction {
	if a.recent != nil && a.recent.xid == xid {
		return a.recent
	}
	t := a.transactions[xid]
	if t == nil {
		if last := len(a.pool) - 1; last >= 0 {
			t, a.pool = a.pool[last], a.pool[:last]
		} else {
			t = &transaction{}
		}
		t.xid = xid
		a.transactions[xid] = t
	}
	a.recent = t
	return t
}

func (a *Assembler) closeTransaction(t *transaction) {
	delete(a.transactions, t.xid)
	a.recent = nil
	a.withheldBytes -= t.withheldBytes()
	if cap(t.open.encoded)+cap(t.runs.deltas) <= maxPooledBytes && len(a.pool) < maxPooledTransactions {
		t.open.truncate(0)
		*t = transaction{open: t.open, runs: runStack{deltas: t.runs.deltas[:0]}}
		a.pool = append(a.pool, t)
	}
}

func (a *Assembler) findLargestTail() *transaction {
	var largest *transaction
	for _, t := range a.transactions {
		if largest == nil || t.withheldBytes() > largest.withheldBytes() {
			largest = t
		}
	}
	return largest
}

// evictTail emits the withheld changes of t and frees their buffers.
func (a *Assembler) evictTail(t *transaction) error {
	if err := a.emitBatch(t, &t.sealed, 0); err != nil {
		return err
	}
	err := a.emitBatch(t, &t.open, 0)
	t.sealed, t.open = batch{}, batch{}
	return err
}

func (a *Assembler) emitFinalChunks(t *transaction) error {
	if t.open.count() > 0 {
		if err := a.closeBatch(t); err != nil {
			return err
		}
	}
	return a.emitBatch(t, &t.sealed, a.limits.finalChanges)
}

// emitBatch emits b, which holds the oldest withheld changes of t, and empties it. Its last separateCount changes are a chunk of their own.
func (a *Assembler) emitBatch(t *transaction, b *batch, separateCount int) error {
	count, size := max(b.count()-separateCount, 0), len(b.encoded)
	if count < b.count() {
		size = b.starts[count]
	}
	err := a.emitChunk(t, count, change.Record{Savepoint: b.savepointEnd > 0, Changes: b.encoded[:size]})
	if err == nil {
		err = a.emitChunk(t, b.count()-count, change.Record{Savepoint: b.savepointEnd > count, Changes: b.encoded[size:]})
	}
	a.withheldBytes -= len(b.encoded)
	b.truncate(0)
	return err
}

// emitChunk completes and emits a record with the next count changes of t, unless count is zero.
func (a *Assembler) emitChunk(t *transaction, count int, chunk change.Record) error {
	if count == 0 {
		return nil
	}
	chunk.Kind, chunk.Stream, chunk.FirstIndex, chunk.EndIndex = change.KindChunk, change.StreamID(t.xid), t.emitted, t.emitted+uint64(count)
	t.emitted = chunk.EndIndex
	return a.emit(chunk)
}

// emitRollback voids the part of [firstIndex, endIndex) that chunks have carried.
func (a *Assembler) emitRollback(t *transaction, firstIndex, endIndex uint64) error {
	endIndex = min(endIndex, t.emitted)
	if firstIndex >= endIndex {
		return nil
	}
	if firstIndex <= t.voidEnd {
		t.voidEnd = max(t.voidEnd, endIndex)
	}
	return a.emit(change.Record{Kind: change.KindRollback, Stream: change.StreamID(t.xid), FirstIndex: firstIndex, EndIndex: endIndex})
}

func (a *Assembler) emit(record change.Record) error {
	a.record = record
	err := a.sink.Append(&a.record)
	a.record.Changes, a.record.Suffix = nil, nil
	return err
}
