package wal

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"slipstream/internal/change"
	"slipstream/internal/schema/description"
	"slipstream/internal/source"
	"slipstream/internal/source/wal/catalog"
	"slipstream/internal/source/wal/datum"
	"slipstream/internal/source/wal/xlog"
)

// maxPooledTransactions bounds the transaction structs that are kept for reuse.
const maxPooledTransactions = 256

// transaction is an open top-level transaction that has written a row or a catalog of the
// database, or has a subtransaction.
type transaction struct {
	xid             uint32
	subtransactions *member
	isPrepared      bool
	// hasRows is set by its first row in the database.
	hasRows bool
	// skipsRows is set if its first row has not been decoded. Its rows are then never needed.
	skipsRows bool
	// delaysCheckpoint is set if it had rows before the pending checkpoint.
	delaysCheckpoint bool
	// isReplayed is set if its records before decoder.replayEnd are decoded.
	isReplayed bool
	// predatesSetup is set if it may have begun before the primary was set up, so that its DDL may not be captured.
	predatesSetup bool
	// hasCatalogChange is maintained only during the bootstrap.
	hasCatalogChange bool
	uncaptured       description.UncapturedWrites
	loads            []load
	// copyRequest is the latest one since the last schema change.
	copyRequest copyRequest

	toast datum.TOASTBuffer
	// speculative is a stack.
	speculative []speculativeInsert
	// failure is why a row of the subtransaction failedXID could not be decoded. It stops the source
	// only if that row commits.
	failure   error
	failedXID uint32
}

// decoder turns WAL records into calls of an Assembler.
type decoder struct {
	format    xlog.Format
	database  uint32
	catalog   *catalog.Catalog
	assembler *source.Assembler
	// position is the end of the latest record.
	position change.Position
	// Rows before after are decoded only for the transactions in resumed, which are open at after. An abort removes its entry.
	after   change.Position
	resumed map[uint32]bool
	// bootstrap is set until a catalog that was read with a snapshot has caught up with position.
	bootstrap *bootstrap
	// The catalog and the transactions are already in the state at replayEnd.
	replayEnd change.Position
	// latestHorizon is the position of the latest record that lists the running transactions, or 0.
	latestHorizon change.Position
	// followsRestart is set from a restart of the primary until the next commit with rows or a payload.
	followsRestart bool

	transactions    map[uint32]*transaction
	subtransactions subtransactionIndex
	// recent caches the lookup of recentXID, which is 0 if there is none.
	recent    *transaction
	recentXID uint32
	pool      []*transaction
	// delayingCount is the number of transactions with delaysCheckpoint.
	delayingCount int
	monitor       catalogMonitor
	logsLoads     bool
	// reportInexactRow, unless it is nil, receives the reason of each row with change.InexactLayout.
	reportInexactRow func(error)

	// The remaining fields are reused by each record.
	heap       xlog.Heap
	completion xlog.Transaction
	converter  datum.Converter
	row        change.Change
	values     []change.Value
}

// newDecoder returns a decoder for the WAL that follows from.Position.
func newDecoder(from *checkpoint, assembler *source.Assembler, after change.Position, resumed map[uint32]bool) (*decoder, error) {
	replayed, err := catalog.New(from.Catalog)
	if err != nil {
		return nil, err
	}
	d := &decoder{
		format: from.Format, database: replayed.GetDatabaseOID(),
		catalog: replayed, assembler: assembler, position: from.Position, after: after, resumed: resumed, latestHorizon: from.Horizon,
		transactions: map[uint32]*transaction{}, subtransactions: subtransactionIndex{groups: map[uint32]*member{}},
		monitor: catalogMonitor{ignoredTuples: map[tupleAddress]bool{}}, followsRestart: from.FollowsRestart,
	}
	for _, saved := range from.Transactions {
		if saved.XID == 0 { // Up to release 4bb018a, decodeHeap took that for a transaction.
			continue
		}
		t := d.openTransaction(saved.XID)
		t.isPrepared, t.hasRows, t.skipsRows, t.predatesSetup = saved.IsPrepared, saved.HasRows, saved.HasRows, saved.PredatesSetup
		t.uncaptured = maps.Clone(saved.Undescribed)
		for _, group := range saved.Subtransactions {
			d.subtransactions.add(t, group)
		}
	}
	d.startReplay(from)
	return d, nil
}

// decode processes records until one ends at or after limit, and returns the remaining ones.
func (d *decoder) decode(records []xlog.Record, limit change.Position) ([]xlog.Record, error) {
	for ; len(records) > 0 && d.position < limit; records = records[1:] {
		if err := d.decodeRecord(&records[0]); err != nil {
			return nil, err
		}
		d.position = records[0].End
	}
	return records, nil
}

func (d *decoder) decodeRecord(record *xlog.Record) error {
	if record.End <= d.replayEnd {
		return d.replayRecord(record)
	}
	if record.TopXID != 0 {
		d.subtransactions.add(d.openTransaction(record.TopXID), getGroup(record.XID))
	}
	switch record.Manager {
	case xlog.ManagerHeap, xlog.ManagerHeap2:
		return d.decodeHeap(record)
	case xlog.ManagerTransaction:
		return d.decodeCompletion(record)
	case xlog.ManagerXLOG:
		return d.decodeServerRecord(record)
	case xlog.ManagerStandby:
		if _, found := record.FindRunningTransactions(); found {
			d.latestHorizon = record.Start
		}
	case xlog.ManagerDatabase:
		if tablespace, found := record.FindNewTablespace(d.database); found {
			d.catalog.SetTablespace(tablespace)
		}
	}
	return nil
}

func (d *decoder) decodeServerRecord(record *xlog.Record) error {
	switch {
	case record.DisablesLogicalLevel():
		return fmt.Errorf("%w: the primary ran with a wal_level below logical from %s", change.ErrGap, record.Start)
	case record.IsRestart() && d.bootstrap != nil:
		// The wal_level can have been lower when a transaction that is still prepared wrote its rows.
		return fmt.Errorf("%w: the primary restarted at %s", change.ErrGap, record.Start)
	case record.IsRestart():
		d.followsRestart = true
		// A transaction that a crash ended has no abort record.
		for _, xid := range slices.Sorted(maps.Keys(d.transactions)) {
			if t := d.transactions[xid]; !t.isPrepared {
				if err := d.abort(t, t.xid); err != nil {
					return err
				}
			}
		}
	case record.IsPageImages() && d.bootstrap == nil:
		for index := range record.Blocks {
			if block := &record.Blocks[index]; block.Fork == 0 && d.catalog.IsReplayed(block.Locator) {
				if err := d.catalog.ReplayPage(block); err != nil {
					return newUndecodableError(record.Start, err)
				}
			}
		}
	}
	return nil
}

func (d *decoder) decodeCompletion(record *xlog.Record) error {
	completion := &d.completion
	if err := completion.Parse(record, d.format); err != nil {
		return newUndecodableError(record.Start, err)
	}
	if completion.Outcome == xlog.OutcomeNone {
		return nil
	}
	d.attributeSharedCatalogWrites()
	t := d.findCompletedTransaction()
	var err error
	switch {
	case t == nil:
	case xlog.Precedes(completion.XID, t.xid) || completion.XID != t.xid && completion.Outcome != xlog.OutcomeAbort:
		return newUndecodableError(record.Start, fmt.Errorf("the rows of transaction %d were attributed to transaction %d", completion.XID, t.xid))
	case completion.Outcome == xlog.OutcomePrepare:
		t.isPrepared = true
	case completion.Outcome == xlog.OutcomeAbort:
		err = d.abort(t, completion.XID)
	default:
		err = d.commit(t, record)
	}
	for _, locator := range completion.DroppedFiles {
		d.catalog.DropFile(locator)
	}
	return err
}

// findCompletedTransaction returns the top level that d.completion belongs to, or nil.
func (d *decoder) findCompletedTransaction() *transaction {
	t := d.findTransaction(d.completion.XID)
	// The abort of a subtransaction that wrote no record of its own does not name its top level.
	for index := 0; t == nil && index < d.completion.CountSubtransactions(); index++ {
		t = d.findTransaction(d.completion.GetSubtransaction(index))
	}
	return t
}

func (d *decoder) commit(t *transaction, record *xlog.Record) error {
	if t.failure != nil {
		return t.failure
	}
	if d.bootstrap != nil {
		if err := d.replayDeferred(t); err != nil {
			return err
		}
	}
	if err := d.resolveRegistryWrites(t, record.End); err != nil {
		return err
	}
	// A restart can load other libraries, and this commit can precede the description of their versions.
	if d.followsRestart && (t.hasRows || d.assembler.HasChanges(t.xid)) {
		d.followsRestart = false
		t.addWrite(description.CatalogWrite{Catalog: "pg_class"}, t.xid)
	}
	commitTime := d.completion.Time
	if t.isUncaptured() && !d.assembler.HasChanges(t.xid) { // The log of a pgoutput relay lacks this commit.
		commitTime = -commitTime
	}
	if err := d.markUncapturedCommit(t, record.End); err != nil {
		return err
	}
	d.catalog.Commit(t.xid)
	err := d.assembler.Commit(t.xid, record.End, commitTime)
	d.closeTransaction(t)
	return err
}

// abort rolls back xid, which is t or one of its subtransactions, and its descendants. Those are
// exactly the ids of t that are not older than xid.
func (d *decoder) abort(t *transaction, xid uint32) error {
	top := t.xid
	d.catalog.Abort(top, xid)
	if d.bootstrap != nil {
		d.bootstrap.dropDeferred(top, xid)
	}
	if xid == top {
		delete(d.resumed, top)
		d.closeTransaction(t)
		return d.assembler.Abort(top)
	}
	t.dropWrites(xid)
	t.dropLoadsOf(xid)
	t.dropSpeculativeInserts(xid)
	t.toast.Reset()
	if !xlog.Precedes(t.failedXID, xid) {
		t.failure = nil
	}
	return d.assembler.AbortSubtransaction(top, xid)
}

// findTransaction returns the top level of xid, or nil.
func (d *decoder) findTransaction(xid uint32) *transaction {
	if t := d.transactions[xid]; t != nil || len(d.subtransactions.groups) == 0 {
		return t
	}
	return d.subtransactions.findTop(xid)
}

// openTransaction returns the top level of xid. An unknown xid is a new top-level transaction.
func (d *decoder) openTransaction(xid uint32) *transaction {
	if xid == d.recentXID && xid != 0 {
		return d.recent
	}
	t := d.findTransaction(xid)
	if t == nil {
		if last := len(d.pool) - 1; last >= 0 {
			t, d.pool = d.pool[last], d.pool[:last]
		} else {
			t = &transaction{}
		}
		t.xid, d.transactions[xid] = xid, t
	}
	d.recent, d.recentXID = t, xid
	return t
}

func (d *decoder) closeTransaction(t *transaction) {
	delete(d.transactions, t.xid)
	d.subtransactions.removeAll(t)
	if d.recentXID = 0; t.delaysCheckpoint {
		d.delayingCount--
	}
	if len(d.pool) < maxPooledTransactions {
		t.toast.Reset()
		t.dropSpeculativeInserts(t.xid)
		*t = transaction{toast: t.toast, speculative: t.speculative}
		d.pool = append(d.pool, t)
	}
}

// findTransactionsWithRows returns the open transactions that have written rows.
func (d *decoder) findTransactionsWithRows() map[uint32]bool {
	found := map[uint32]bool{}
	for _, t := range d.transactions {
		if t.hasRows {
			found[t.xid] = true
		}
	}
	return found
}

func (d *decoder) hasResumedTransaction() bool {
	for xid := range d.resumed {
		if d.transactions[xid] != nil {
			return true
		}
	}
	return false
}

// copyState returns the catalog and the open transactions at d.position.
func (d *decoder) copyState() *checkpoint {
	state := &checkpoint{
		Format: d.format, Position: d.position, Horizon: d.latestHorizon, Catalog: d.catalog.GetState(), FollowsRestart: d.followsRestart,
	}
	for xid, t := range d.transactions {
		state.Transactions = append(state.Transactions, savedTransaction{
			XID: xid, Subtransactions: t.listSubtransactions(), IsPrepared: t.isPrepared, HasRows: t.hasRows, PredatesSetup: t.predatesSetup,
			Undescribed: maps.Clone(t.uncaptured),
		})
	}
	return state
}

// beginCheckpoint returns the state at d.position. Decoding from there misses rows of the
// transactions that are open now, so the checkpoint is usable only once delayingCount is 0.
func (d *decoder) beginCheckpoint() *checkpoint {
	d.delayingCount = 0
	for _, t := range d.transactions {
		if t.delaysCheckpoint = t.hasRows; t.hasRows {
			d.delayingCount++
		}
	}
	return d.copyState()
}

func newUndecodableError(position change.Position, cause error) error {
	if errors.Is(cause, catalog.ErrNoPublication) {
		return fmt.Errorf("%w: %w at %s", change.ErrGap, cause, position)
	}
	return fmt.Errorf("%w at %s: %w", ErrUndecodable, position, cause)
}
