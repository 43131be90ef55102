package tablestate

import (
	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
)

// State says whether the store holds a table's rows.
type State string

// The states of a table.
const (
	// Ready tables hold the primary's rows and receive row changes.
	Ready State = "ready"
	// Copying tables need their rows copied. Reading one is an error.
	Copying State = "copying"
	// Unreplicated tables cannot be replicated or are not selected. Reading one is an error.
	Unreplicated State = "unreplicated"
)

// Table is a table or leaf partition of the primary, as the store has it.
type Table struct {
	ID           change.TableID
	StoreOID     uint32
	Schema, Name string
	Layout       change.Layout
	// Columns are the non-generated columns, in tuple order.
	Columns []string
	// KeyColumns have a unique index on the store. They are empty for a keyless table under
	// REPLICA IDENTITY FULL.
	KeyColumns []string
	Status
	// Revision increases whenever the table's name, columns or key, or the name of a type, may have changed.
	Revision int64
	// RowCheck is nil if the store computes the primary's generated values for every row.
	RowCheck *RowCheck
}

// QualifiedName returns the table's name as SQL.
func (t Table) QualifiedName() string { return pgx.Identifier{t.Schema, t.Name}.Sanitize() }

// FormatName returns the unquoted name that messages and the status show.
func (t Table) FormatName() string { return t.Schema + "." + t.Name }

// FormatNames returns the result of FormatName for each table.
func FormatNames(tables []Table) []string {
	names := make([]string, len(tables))
	for index, table := range tables {
		names[index] = table.FormatName()
	}
	return names
}
