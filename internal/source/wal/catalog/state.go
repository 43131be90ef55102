package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"slipstream/internal/source/wal/xlog"
)

// State is an immutable copy of a Catalog, uncommitted changes included. It can be encoded with
// encoding/gob.
type State struct {
	Database Database
	Columns  [kindCount][]Column
	Files    map[File]kind
	Rows     []row
}

// GetState returns the current state. It returns the same pointer until the catalog changes.
func (c *Catalog) GetState() *State {
	if c.state != nil {
		return c.state
	}
	c.state = &State{Database: c.database, Columns: c.columns, Files: map[File]kind{}}
	rowCount := 0
	for file, stored := range c.files {
		c.state.Files[file] = stored.kind
		rowCount += len(stored.rows)
	}
	c.state.Rows = make([]row, 0, rowCount)
	for key, rows := range c.index {
		if key.field != systemTables[fieldColumns[key.field].kind].keys[0] {
			continue
		}
		for _, r := range rows {
			c.state.Rows = append(c.state.Rows, *r)
		}
	}
	return c.state
}

// New returns the Catalog that state describes.
func New(state *State) (*Catalog, error) {
	definition, err := newDefinition(state.Columns)
	if err != nil {
		return nil, err
	}
	c := &Catalog{
		definition: definition, database: state.Database,
		files: map[File]*heapFile{}, index: map[indexKey][]*row{}, open: map[uint32]*transaction{},
	}
	for file, current := range state.Files {
		c.files[file] = &heapFile{current, map[xlog.TID]*row{}}
	}
	isUnknown := func(address Address) bool { return c.files[address.File] == nil }
	for index, r := range state.Rows {
		if r.Kind >= kindCount || len(r.Data) < c.fixedSizes[r.Kind] || slices.ContainsFunc(r.Addresses, isUnknown) {
			return nil, fmt.Errorf("catalog row %d has kind %d, %d bytes and the addresses %v", index, r.Kind, len(r.Data), r.Addresses)
		}
		c.addRow(&r)
		if r.Inserter.Top != 0 {
			c.addWrite(r.Inserter.Top, write{&r, r.Inserter.XID, false})
		}
		if r.Deleter.Top != 0 {
			c.addWrite(r.Deleter.Top, write{&r, r.Deleter.XID, true})
		}
	}
	for top, t := range c.open {
		slices.SortFunc(t.writes, func(a, b write) int { return cmp.Compare(a.xid-top, b.xid-top) })
	}
	c.state = state
	c.recordSentDefinitions() // A state of an earlier release lacks them.
	return c, nil
}
