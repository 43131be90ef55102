package catalog

import (
	"bytes"
	"fmt"
	"slices"

	"slipstream/internal/schema/description"
	"slipstream/internal/source/wal/datum"
	"slipstream/internal/source/wal/xlog"
)

// ReplayHeap applies a heap record of the transaction top. heap is its parsed form, and
// IsReplayed(heap.Locator) must be true. It calls report with each write that needs a description.
func (c *Catalog) ReplayHeap(top uint32, record *xlog.Record, heap *xlog.Heap, report func(description.CatalogWrite)) error {
	if err := heap.RestoreTuples(record); err != nil {
		return err
	}
	examine := func(old, updated *row) {
		if write, isSignificant := c.getUncachedView(top).findWrite(old, updated); isSignificant {
			report(write)
		}
	}
	file := c.getFile(heap.Locator)
	stored, writer := c.files[file], Writer{top, record.XID}
	var old *row
	if heap.Operation == xlog.HeapUpdate || heap.Operation == xlog.HeapDelete {
		if old = stored.rows[heap.OldTID]; old == nil || !old.isVisible(top) {
			return fmt.Errorf("transaction %d changes the unknown row %v of %s", top, heap.OldTID, systemTables[stored.kind].name)
		}
		if old.Inserter == writer {
			// No outcome of the subtransaction makes this version visible again.
			c.removeRow(old)
		}
		old.Deleter = writer
		c.addWrite(top, write{old, record.XID, true})
	}
	if heap.Operation == xlog.HeapDelete {
		examine(old, nil)
	}

	for _, added := range heap.New {
		r, err := c.buildRow(stored.kind, added.Tuple, old, heap.PrefixSize, heap.SuffixSize)
		if err != nil {
			return fmt.Errorf("row %v of %s: %w", added.TID, systemTables[stored.kind].name, err)
		}
		r.InsertXID, r.Inserter, r.Addresses = record.XID, writer, []Address{{file, added.TID}}
		r.HasCopiedFile = r.Kind == pgClass && old != nil && c.hasCopiedFile(old, r)
		c.addRow(r)
		c.addWrite(top, write{r, record.XID, false})
		examine(old, r)
		if r.Kind == pgClass && old == nil {
			c.addRewrittenFile(r)
		}
	}
	return nil
}

// buildRow returns the version that tuple describes. An update omits the first prefixSize and the
// last suffixSize bytes of column data, which are those of old.
func (c *Catalog) buildRow(current kind, tuple xlog.Tuple, old *row, prefixSize, suffixSize int) (*row, error) {
	columnCount, bitmap, logged, err := tuple.Split()
	if err != nil {
		return nil, err
	}
	r := &row{Kind: current, IsComplete: true}
	switch {
	case prefixSize+suffixSize == 0:
		r.Data = slices.Clone(logged)
	case old.IsComplete && prefixSize+suffixSize <= len(old.Data):
		r.Data = slices.Concat(old.Data[:prefixSize], logged, old.Data[len(old.Data)-suffixSize:])
	case old.IsComplete:
		return nil, fmt.Errorf("%w: update keeps %d bytes of %d", xlog.ErrMalformed, prefixSize+suffixSize, len(old.Data))
	default:
		// The old length is unknown, so the suffix is taken from the same offsets. That is wrong only
		// for a column that changes together with the row's length and then matches the old row's end.
		// attisdropped and atthasmissing can, so they are never read.
		r.Data, r.IsComplete = slices.Clone(old.Data), false
		copy(r.Data[min(prefixSize, len(r.Data)):], logged)
	}
	if len(r.Data) < c.fixedSizes[current] || columnCount != len(c.columns[current]) {
		return nil, fmt.Errorf("%w: row has %d bytes and %d columns", xlog.ErrMalformed, len(r.Data), columnCount)
	}
	if current != pgAttribute || xlog.IsNull(bitmap, columnCount-1) {
		return r, nil
	}
	// A missing value is set once, by the command that adds its column, and never changes.
	if old != nil && old.Missing != nil {
		r.Missing = old.Missing
		return r, nil
	}
	r.Missing, err = c.readMissingValue(r, bitmap)
	return r, err
}

func (c *Catalog) readMissingValue(r *row, bitmap []byte) (*MissingValue, error) {
	var payload []byte
	var err error
	offset := 0
	for index, column := range c.columns[pgAttribute] {
		if xlog.IsNull(bitmap, index) {
			continue
		}
		if payload, offset, err = column.Storage.ReadInline(r.Data, offset); err != nil {
			return nil, fmt.Errorf("column %s: %w", column.Name, err)
		}
	}
	value, err := datum.ReadOnlyElement(payload, c.getColumnStorage(r))
	return &MissingValue{Stored: value}, err
}

func (c *Catalog) getColumnStorage(attribute *row) datum.Storage {
	return datum.NewStorage(c.getInt16(attribute, attributeLength), c.getChar(attribute, attributeAlignment))
}

// addRewrittenFile starts to replay the new file if class is the transient table into which
// VACUUM FULL or CLUSTER copies a catalog. A new relation's file number is its OID; relfilenode
// cannot be used, because it is 0 for a mapped catalog.
func (c *Catalog) addRewrittenFile(class *row) {
	for current, table := range systemTables {
		if table.oid == c.getOID(class, classRewrite) {
			file := File{c.getOID(class, classTablespace), c.getOID(class, classOID)}
			c.dropFile(file)
			c.files[file] = &heapFile{kind(current), map[xlog.TID]*row{}}
		}
	}
}

// ReplayPage learns the new addresses of the rows on a page that VACUUM FULL or CLUSTER wrote.
// IsReplayed(block.Locator) must be true. The page also holds dead versions, which match no row.
func (c *Catalog) ReplayPage(block *xlog.Block) error {
	page, err := block.RestoreImage()
	if err != nil {
		return err
	}
	file := c.getFile(block.Locator)
	stored := c.files[file]
	for offsetNumber := uint16(1); offsetNumber <= page.CountItems(); offsetNumber++ {
		tuple, found := page.FindTuple(offsetNumber)
		if !found || tuple.DeleteXID == tuple.InsertXID {
			continue
		}
		_, _, data, err := tuple.Tuple.Split()
		if err != nil || len(data) < c.fixedSizes[stored.kind] {
			return fmt.Errorf("%w: invalid row %d on page %d of %s", xlog.ErrMalformed, offsetNumber, block.PageNumber, systemTables[stored.kind].name)
		}
		moved, tid := &row{Data: data}, xlog.TID{PageNumber: block.PageNumber, OffsetNumber: offsetNumber}
		key := systemTables[stored.kind].keys[0]
		// Of several versions with one xmin, only the last can be visible again: released savepoints have replaced the others.
		for _, r := range slices.Backward(c.index[indexKey{key, c.getOID(moved, key)}]) {
			if r.InsertXID == tuple.InsertXID && c.hasSameKey(r, moved) && stored.rows[tid] == nil {
				stored.rows[tid], r.Addresses = r, append(slices.Clip(r.Addresses), Address{file, tid})
			}
		}
	}
	c.state = nil
	return nil
}

// hasSameKey compares the primary keys: the first column, and attnum in pg_attribute.
func (c *Catalog) hasSameKey(r, other *row) bool {
	return bytes.Equal(r.Data[:4], other.Data[:4]) &&
		(r.Kind != pgAttribute || c.getInt16(r, attributeNumber) == c.getInt16(other, attributeNumber))
}
