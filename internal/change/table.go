package change

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// EffectKind says what a schema change means for the later rows of a table.
type EffectKind uint8

// The kinds of effect.
const (
	// TableRedefined means that a row change has another effect before the schema change than after it, other than to fail.
	TableRedefined EffectKind = iota
	// TypesRedefined means the same for every table that an earlier effect in the transaction names.
	TypesRedefined
	// TableEmptied means that the table has no rows.
	TableEmptied
	// LoadBegun precedes inserts into new storage of a table that replicas do not apply at present. They count only after LoadEnded.
	LoadBegun
	// LoadEnded means that the table is described, and has exactly the rows since LoadBegun.
	LoadEnded
	// TableDropped means that the table no longer exists.
	TableDropped
)

// TableEffect is one effect of a schema change.
type TableEffect struct {
	Kind  EffectKind
	Table TableID
	// Key is set with LoadEnded. It has the indexes of the key columns in a tuple.
	Key []int
	// HasCheckedRowTypes is set with LoadBegun if the source ends the load only while its row types are unchanged.
	HasCheckedRowTypes bool
}

// TableAction is a step that a replica adds to the pending changes of a transaction. No log has one.
type TableAction struct {
	Table TableID
	// ReplacesRows gives the table the rows of the shadow table Shadow, or no rows if that is empty. IsLoad is set if they follow LoadBegun.
	ReplacesRows, IsLoad bool
	Shadow               string
	// HasCheckedRowTypes is that of the load's TableEffect.
	HasCheckedRowTypes bool `json:",omitempty"`
	// LoadedLayout is set if the rows of the load follow as ordinary changes. Theirs includes any generated columns, and the table is then copied.
	LoadedLayout *Layout `json:",omitempty"`
	// LacksRows is set if the commit omits later row changes of the table.
	LacksRows bool
	// CatchUpFrom, unless it is zero, is the position of the commit. The table may then catch up from there, where it would otherwise be copied.
	CatchUpFrom Position
}

// tableActionPrefix cannot begin a payload of the primary, which is JSON.
const tableActionPrefix = "table action 1 "

// Encode returns an encoded change with OpSchema.
func (a TableAction) Encode() []byte {
	encoded, _ := json.Marshal(a) // It has no field that can fail.
	return (&Change{Op: OpSchema, Payload: append([]byte(tableActionPrefix), encoded...)}).AppendTo(nil)
}

// ParseTableAction returns nil for the Payload of any other schema change.
func ParseTableAction(payload []byte) (*TableAction, error) {
	encoded, isAction := bytes.CutPrefix(payload, []byte(tableActionPrefix))
	if !isAction {
		return nil, nil
	}
	var action TableAction
	if err := json.Unmarshal(encoded, &action); err != nil {
		return nil, fmt.Errorf("%w: table action: %w", ErrMalformed, err)
	}
	return &action, nil
}
