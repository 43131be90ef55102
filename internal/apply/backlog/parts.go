package backlog

import (
	"encoding/binary"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
)

// Parts is a set of a change's effects. A key change has one on each key, which different workers can apply.
type Parts uint8

// The elements of Parts.
const (
	OldKey Parts = 1 << iota
	NewKey
	BothKeys = OldKey | NewKey

	partsBits = 2
)

// NewParts returns the set with the given elements.
func NewParts(hasOldKey, hasNewKey bool) (parts Parts) {
	if hasOldKey {
		parts |= OldKey
	}
	if hasNewKey {
		parts |= NewKey
	}
	return parts
}

// Select reduces a change to these effects, and reports whether any is left.
func (p Parts) Select(selected *change.Change) bool {
	switch p {
	case OldKey:
		*selected, _ = rowset.SplitUpdate(selected)
	case NewKey:
		_, *selected = rowset.SplitUpdate(selected)
	}
	return p != 0
}

// PartsList has Parts for consecutive ordinals from zero on. Each run is a uvarint: its length times 4, plus its Parts.
type PartsList []byte

// PartsWriter builds a PartsList.
type PartsWriter struct {
	list  PartsList
	parts Parts
	count uint64
}

// Append adds count ordinals.
func (w *PartsWriter) Append(parts Parts, count uint64) {
	if parts != w.parts && count > 0 {
		w.list, w.parts, w.count = w.Finish(), parts, 0
	}
	w.count += count
}

// Finish returns the list.
func (w *PartsWriter) Finish() PartsList {
	if w.count == 0 {
		return w.list
	}
	return binary.AppendUvarint(w.list, w.count<<partsBits|uint64(w.parts))
}

// PartsReader looks up ordinals that never decrease.
type PartsReader struct {
	unread PartsList
	parts  Parts
	end    uint64
}

// NewReader returns a reader at ordinal zero.
func (l PartsList) NewReader() *PartsReader { return &PartsReader{unread: l} }

// FindRun returns the Parts of ordinal, and the end of their run. They are empty after the end of the list.
func (r *PartsReader) FindRun(ordinal uint64) (_ Parts, end uint64) {
	for ordinal >= r.end {
		run, size := binary.Uvarint(r.unread)
		if size <= 0 {
			return 0, ^uint64(0)
		}
		r.unread, r.parts, r.end = r.unread[size:], Parts(run)&BothKeys, r.end+run>>partsBits
	}
	return r.parts, r.end
}
