package wal

import (
	"encoding/binary"
	"maps"
	"math"

	"slipstream/internal/change"
	"slipstream/internal/schema/capture"
	"slipstream/internal/schema/description"
	"slipstream/internal/source/wal/xlog"
)

// The decoder tracks the catalog writes of each transaction, and the descriptions that follow them. A write that it takes for
// undescribed by mistake costs an audit, and one that it misses is left to the periodic audit (journal/decisions/capture/catalog-audit.md).

// The files that initdb gives the shared catalogs. VACUUM FULL assigns numbers from change.FirstUserOID on.
const (
	authIDFile           = 1260
	authMembersFile      = 1261
	databaseFile         = 1262
	roleSettingFile      = 2964
	parameterACLFile     = 6243
	sharedDependencySize = 25 // the size of the column data of pg_shdepend, which no row of the five others has

	toastColumnCount        = 3
	functionNamespaceOffset = 68
)

const (
	// commandStartRow is the column data of the row that slipstream.log_command_start inserts.
	commandStartRow = "\x00\x00\x00\x00"
	// frozenSub is a schema.CatalogWrite.Sub that no description of a catalog row has.
	frozenSub = math.MinInt32
)

type tupleAddress struct {
	fileNumber uint32
	tid        xlog.TID
}

// catalogMonitor is the state that the decoder needs only to avoid needless audits, and so does not save.
type catalogMonitor struct {
	// report is nil or source.Config.ReportUncaptured.
	report func(scope capture.Scope, xid uint32)
	// checkTakeover is nil or calls source.Config.CheckTakeover.
	checkTakeover func(xid uint32, tableOIDs []uint32) (bool, error)
	// dependencyFile is that of pg_shdepend, which every temporary table writes, if it has been rewritten.
	dependencyFile uint32
	// ignoredTuples are temporary functions, and chunks of the TOAST tables that FindSystemCatalog takes for pg_proc.
	ignoredTuples map[tupleAddress]bool
	roleChanges   roleChangeSeries
}

func (t *transaction) addWrite(write description.CatalogWrite, xid uint32) {
	if t.uncaptured == nil {
		t.uncaptured = description.UncapturedWrites{}
	}
	if _, isKnown := t.uncaptured[write]; !isKnown {
		t.uncaptured[write] = xid
	}
}

// dropWrites forgets the writes of the subtransaction xid and of its descendants.
func (t *transaction) dropWrites(xid uint32) {
	maps.DeleteFunc(t.uncaptured, func(_ description.CatalogWrite, writer uint32) bool { return !xlog.Precedes(writer, xid) })
}

// freezeWrites keeps the descriptions of later commands from removing the present writes.
func (t *transaction) freezeWrites() {
	for write, xid := range t.uncaptured {
		if write.Sub == frozenSub || !description.IsAuditedCatalog(write.Catalog) {
			continue
		}
		delete(t.uncaptured, write)
		write.Sub = frozenSub
		if earlierXID, isKnown := t.uncaptured[write]; !isKnown || xlog.Precedes(xid, earlierXID) {
			t.uncaptured[write] = xid
		}
	}
}

// monitorSharedCatalog examines d.heap, which changes a shared catalog.
func (d *decoder) monitorSharedCatalog(record *xlog.Record) {
	switch file := d.heap.Locator.Number; {
	case file == authIDFile, file == authMembersFile, file == roleSettingFile, file == parameterACLFile,
		file == databaseFile && d.heap.Operation == xlog.HeapUpdate:
	case file < change.FirstUserOID, file == d.monitor.dependencyFile:
		return
	default:
		if _, data := d.findWholeTuple(record); len(data) == sharedDependencySize && d.heap.Operation == xlog.HeapInsert {
			d.monitor.dependencyFile = file
			return
		}
	}
	d.openTransaction(record.XID).addWrite(description.CatalogWrite{Catalog: description.SharedCatalogs}, record.XID)
}

// attributeSharedCatalogWrites closes the subtransactions of d.completion that monitorSharedCatalog has opened as top levels.
// The decoder's start does not wait for other databases' transactions, so it can follow the record that names their top level.
func (d *decoder) attributeSharedCatalogWrites() {
	write := description.CatalogWrite{Catalog: description.SharedCatalogs}
	for index := range d.completion.CountSubtransactions() {
		t := d.transactions[d.completion.GetSubtransaction(index)]
		if t == nil || t.hasRows || len(t.uncaptured) != 1 || t.uncaptured[write] == 0 {
			continue
		}
		if d.closeTransaction(t); d.completion.Outcome == xlog.OutcomeCommit {
			d.openTransaction(d.completion.XID).addWrite(write, d.completion.XID)
		}
	}
}

// monitorUnreplayedFile examines d.heap, which is not logical and changes no catalog that is replayed.
func (d *decoder) monitorUnreplayedFile(record *xlog.Record) {
	t := d.openTransaction(record.XID)
	name := d.catalog.FindSystemCatalog(t.xid, d.heap.Locator)
	if name == "pg_constraint" && d.isIgnoredConstraintWrite(record) {
		return
	}
	if oid := capture.RegistryCatalogOIDs[name]; oid != 0 && d.heap.Operation != xlog.HeapDelete {
		t.addWrite(description.CatalogWrite{Catalog: description.PossibleRegistries, OID: oid}, record.XID)
	}
	if name != "" && description.IsAuditedCatalog(name) && (name != "pg_proc" || !d.isIgnoredFunctionWrite(t, record)) {
		t.addWrite(description.CatalogWrite{Catalog: name}, record.XID)
	}
}

func (d *decoder) isIgnoredFunctionWrite(t *transaction, record *xlog.Record) bool {
	heap, monitor := &d.heap, &d.monitor
	isIgnored := heap.Operation != xlog.HeapInsert && monitor.ignoredTuples[tupleAddress{heap.Locator.Number, heap.OldTID}]
	if columnCount, data := d.findWholeTuple(record); columnCount == toastColumnCount {
		isIgnored = true
	} else if len(data) >= functionNamespaceOffset+4 {
		isIgnored = d.catalog.IsTemporarySchema(t.xid, binary.LittleEndian.Uint32(data[functionNamespaceOffset:]))
	}
	for _, added := range heap.New {
		if address := (tupleAddress{heap.Locator.Number, added.TID}); isIgnored {
			monitor.ignoredTuples[address] = true
		} else {
			delete(monitor.ignoredTuples, address)
		}
	}
	return isIgnored
}

// isIgnoredConstraintWrite reports whether d.heap is known to add or remove neither a primary key nor a domain's constraint.
func (d *decoder) isIgnoredConstraintWrite(record *xlog.Record) bool {
	const typeOffset = 72
	relationOffset := 76
	if d.format.MajorVersion >= 18 { // It has conenforced.
		relationOffset = 80
	}
	if d.heap.Operation != xlog.HeapInsert {
		return d.heap.Operation == xlog.HeapUpdate
	}
	_, data := d.findWholeTuple(record)
	return len(data) >= relationOffset+4 && data[typeOffset] != 'p' && binary.LittleEndian.Uint32(data[relationOffset:]) != 0
}

// findWholeTuple splits the first tuple that d.heap writes. The results are zero unless the record has all of it.
func (d *decoder) findWholeTuple(record *xlog.Record) (columnCount int, data []byte) {
	if len(d.heap.New) > 0 && d.heap.PrefixSize+d.heap.SuffixSize == 0 && d.heap.RestoreTuples(record) == nil {
		columnCount, _, data, _ = d.heap.New[0].Tuple.Split()
	}
	return columnCount, data
}

// resolveRegistryWrites replaces the writes of description.PossibleRegistries in t, which commits at position,
// by a write of pg_class if an extension may have taken over a table.
func (d *decoder) resolveRegistryWrites(t *transaction, position change.Position) error {
	var tableOIDs []uint32
	for write := range t.uncaptured {
		if write.Catalog == description.PossibleRegistries {
			tableOIDs = append(tableOIDs, write.OID)
			delete(t.uncaptured, write)
		}
	}
	if len(tableOIDs) == 0 || d.monitor.checkTakeover == nil || position <= d.after {
		return nil
	}
	isTakeover, err := d.monitor.checkTakeover(t.xid, tableOIDs)
	if isTakeover {
		t.addWrite(description.CatalogWrite{Catalog: "pg_class"}, t.xid)
	}
	return err
}

func (t *transaction) isUncaptured() bool {
	if len(t.uncaptured) == 0 {
		return false
	}
	scopes, _ := t.uncaptured.EncodeCommit(t.xid)
	return len(scopes) > 0
}

// markUncapturedCommit adds a change to t, which commits at position, if it has changed a catalog without a description.
func (d *decoder) markUncapturedCommit(t *transaction, position change.Position) error {
	if d.monitor.roleChanges.isIncompleteCapture(t.xid) {
		t.addWrite(description.CatalogWrite{Catalog: description.SharedCatalogs}, t.xid)
	}
	if len(t.uncaptured) == 0 || d.monitor.report == nil || position <= d.after {
		return nil
	}
	scopes, payload := t.uncaptured.EncodeCommit(t.xid)
	if len(scopes) == 0 || len(scopes) == 1 && scopes[0] == capture.ScopeAccess && !d.monitor.roleChanges.needsMark(d.completion.Time) {
		return nil
	}
	for _, scope := range scopes {
		d.monitor.report(scope, t.xid)
	}
	return d.assembler.AddChange(t.xid, t.xid, &change.Change{Op: change.OpSchema, Payload: payload})
}
