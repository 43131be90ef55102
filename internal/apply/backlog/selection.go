package backlog

import (
	"bytes"
	"encoding/json"
	"fmt"

	"slipstream/internal/change"
)

// selectionPrefix cannot begin a payload of the primary, which is JSON.
const selectionPrefix = "selection 1 "

// Selection names the row changes that a commit has omitted.
type Selection struct {
	// Digest is that of all the commit's changes that have an ordinal.
	Digest Digest
	// FirstOrdinals has the tables. Their earlier changes are not selected.
	FirstOrdinals map[change.TableID]uint64
	// Unapplied has the effects that no worker has applied. They are selected if their table is.
	Unapplied PartsList
}

// Encode returns the Payload of a schema change, as which a selection joins the pending changes of its commit.
func (s *Selection) Encode() []byte {
	encoded, _ := json.Marshal(s) // It has no field that can fail.
	return append([]byte(selectionPrefix), encoded...)
}

// ParseSelection returns nil for the Payload of any other schema change.
func ParseSelection(payload []byte) (*Selection, error) {
	encoded, isSelection := bytes.CutPrefix(payload, []byte(selectionPrefix))
	if !isSelection {
		return nil, nil
	}
	var selection Selection
	if err := json.Unmarshal(encoded, &selection); err != nil {
		return nil, fmt.Errorf("%w: selection: %w", change.ErrMalformed, err)
	}
	return &selection, nil
}

// HasTable accepts a nil Selection.
func (s *Selection) HasTable(id change.TableID) bool {
	if s == nil {
		return false
	}
	_, isFound := s.FirstOrdinals[id]
	return isFound
}
