// Package catalog keeps a copy of the system catalogs that describe tables and types, and updates
// it by replaying their WAL records. It answers what a transaction saw when it wrote a row.
//
// The copy has the visibility rule of the original: a transaction sees the committed rows and its
// own changes. Replaying the catalogs needs no event trigger, so TRUNCATE, VACUUM FULL and CLUSTER
// are followed like any other DDL.
package catalog

import (
	"slices"

	"slipstream/internal/source/wal/xlog"
)

// File identifies the main file of a relation in the database. Tablespace is 0 for the default.
type File struct {
	Tablespace, Number uint32
}

// Address is where a row version is stored.
type Address struct {
	File File
	TID  xlog.TID
}

// Writer is an uncommitted (sub)transaction and its top-level transaction, or zero.
type Writer struct {
	Top, XID uint32
}

// MissingValue is the default that a column was added with. Either Stored or Sent is set.
type MissingValue struct {
	// Stored is the on-disk form, from the WAL.
	Stored []byte
	// Sent is the send format with its length, from a query.
	Sent []byte
	// IsInexact is set if Sent can differ from the stored value.
	IsInexact bool
	// Definitions are those with which Sent was written.
	Definitions *sentDefinitions
}

// row is one version of a catalog row. Its exported fields are saved in a State.
type row struct {
	Kind kind
	// Data is the column data. It is never modified. Unless IsComplete, it has only the fixed-size
	// part, because no query returns the stored bytes of the rest.
	Data       []byte
	IsComplete bool
	// Missing is set in a pg_attribute row whose attmissingval is not NULL.
	Missing *MissingValue
	// HasCopiedFile is set in a pg_class row whose file SET TABLESPACE has filled with the pages of the previous one.
	HasCopiedFile bool
	// InsertXID is the xmin, which identifies the version when VACUUM FULL moves it.
	InsertXID uint32
	// Addresses has two elements while the catalog is being rewritten.
	Addresses         []Address
	Inserter, Deleter Writer
}

func (r *row) isVisible(top uint32) bool {
	return (r.Inserter.Top == 0 || r.Inserter.Top == top) && (r.Deleter.Top == 0 || r.Deleter.Top != top)
}

// removeAddresses replaces the slice, which a State may share.
func (r *row) removeAddresses(isRemoved func(Address) bool) {
	r.Addresses = slices.DeleteFunc(slices.Clone(r.Addresses), isRemoved)
}

// heapFile is the file of a catalog.
type heapFile struct {
	kind kind
	rows map[xlog.TID]*row
}

type indexKey struct {
	field field
	value uint32
}

// write is an uncommitted insert or delete of a row version.
type write struct {
	row      *row
	xid      uint32
	isDelete bool
}

// transaction is an open transaction that has changed a catalog.
type transaction struct {
	// writes is ordered such that those of an open subtransaction and its descendants are a suffix.
	writes []write
	view   *view
}

// Catalog is the replayed copy of one database's catalogs. It is not safe for concurrent use.
type Catalog struct {
	*definition
	database Database
	files    map[File]*heapFile
	index    map[indexKey][]*row
	open     map[uint32]*transaction
	// committed is the view of the transactions that are not in open.
	committed *view
	// state caches the result of GetState until the next change.
	state *State
}

// Database holds the properties of the replicated database.
type Database struct {
	OID, Tablespace uint32
}

// GetDatabaseOID returns the OID of the replicated database.
func (c *Catalog) GetDatabaseOID() uint32 { return c.database.OID }

// SetTablespace records a new default tablespace of the database.
func (c *Catalog) SetTablespace(tablespace uint32) { c.database.Tablespace, c.state = tablespace, nil }

func (c *Catalog) getFile(locator xlog.Locator) File {
	if locator.Tablespace == c.database.Tablespace {
		return File{Number: locator.Number}
	}
	return File{locator.Tablespace, locator.Number}
}

// IsReplayed reports whether locator is the file of a catalog that this package replays.
func (c *Catalog) IsReplayed(locator xlog.Locator) bool {
	return locator.Database == c.database.OID && c.files[c.getFile(locator)] != nil
}

// Commit makes the changes of the transaction top visible to every transaction.
func (c *Catalog) Commit(top uint32) {
	t := c.open[top]
	if t == nil {
		return
	}
	for _, w := range t.writes {
		if w.isDelete {
			c.removeRow(w.row)
		} else {
			w.row.Inserter = Writer{}
		}
	}
	delete(c.open, top)
	c.committed, c.state = nil, nil
	for _, other := range c.open {
		other.view = nil
	}
}

// Abort undoes the changes of xid, which is top or a subtransaction of it, and of its descendants.
func (c *Catalog) Abort(top, xid uint32) {
	t := c.open[top]
	if t == nil {
		return
	}
	for len(t.writes) > 0 && !xlog.Precedes(t.writes[len(t.writes)-1].xid, xid) {
		w := t.writes[len(t.writes)-1]
		if t.writes = t.writes[:len(t.writes)-1]; w.isDelete {
			w.row.Deleter = Writer{}
		} else {
			c.removeRow(w.row)
		}
	}
	if t.view, c.state = nil, nil; len(t.writes) == 0 {
		delete(c.open, top)
	}
}

// DropFile forgets a deleted file. VACUUM FULL of a catalog deletes the old one when it commits
// and the new one when it aborts.
func (c *Catalog) DropFile(locator xlog.Locator) {
	if locator.Database == c.database.OID {
		c.dropFile(c.getFile(locator))
	}
}

func (c *Catalog) dropFile(file File) {
	if c.files[file] == nil {
		return
	}
	for _, r := range c.files[file].rows {
		r.removeAddresses(func(address Address) bool { return address.File == file })
	}
	delete(c.files, file)
	c.state = nil
}

func (c *Catalog) addWrite(top uint32, w write) {
	t := c.open[top]
	if t == nil {
		t = &transaction{}
		c.open[top] = t
	}
	t.writes, t.view, c.state = append(t.writes, w), nil, nil
}

func (c *Catalog) addRow(r *row) {
	for _, address := range r.Addresses {
		rows := c.files[address.File].rows
		// After a rewrite, a row can also have the address of a dead version, which is reused.
		if previous := rows[address.TID]; previous != nil {
			previous.removeAddresses(func(other Address) bool { return other == address })
		}
		rows[address.TID] = r
	}
	for _, f := range systemTables[r.Kind].keys {
		// Relations without storage have file number 0, and nothing looks them up by it.
		if key := (indexKey{f, c.getOID(r, f)}); key.value != 0 {
			c.index[key] = append(c.index[key], r)
		}
	}
}

// removeRow is idempotent.
func (c *Catalog) removeRow(r *row) {
	for _, address := range r.Addresses {
		delete(c.files[address.File].rows, address.TID)
	}
	for _, f := range systemTables[r.Kind].keys {
		key := indexKey{f, c.getOID(r, f)}
		if c.index[key] = slices.DeleteFunc(c.index[key], func(other *row) bool { return other == r }); len(c.index[key]) == 0 {
			delete(c.index, key)
		}
	}
	r.Addresses = nil
}
