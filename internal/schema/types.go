package schema

import (
	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
)

// Options selects what a replica holds.
type Options struct {
	// IncludeTables and ExcludeTables are patterns of the form "table" or "schema.table", in
	// which * matches any characters. An empty IncludeTables selects every table. A partition
	// matches if it or one of its ancestors does.
	IncludeTables, ExcludeTables []string
	// ReplicaIndexes are CREATE INDEX statements for indexes that exist on this replica only.
	ReplicaIndexes []string
	// AlwaysCopiedTables are copied when they become replicable, even without rows. The transaction that creates
	// a table can then not fail with a RejectedRowError, whose resolution needs the table to exist.
	AlwaysCopiedTables []change.TableID
	// ConfigurationFile receives the primary's server settings, except those whose lower-case names are in OverriddenSettings.
	ConfigurationFile  ConfigurationFile
	OverriddenSettings []string
	// Snapshots, unless it is nil, is told when the store lacks the changes of an undescribed commit.
	Snapshots SnapshotControl
	// RowComparer, unless it is nil, spares a table the copy after rows that its RowCheck selects.
	RowComparer *RowComparer
}

// TableState says whether the store holds a table's rows.
type TableState string

// The states of a table.
const (
	// TableReady tables hold the primary's rows and receive row changes.
	TableReady TableState = "ready"
	// TableCopying tables need their rows copied. Reading one is an error.
	TableCopying TableState = "copying"
	// TableUnreplicated tables cannot be replicated or are not selected. Reading one is an error.
	TableUnreplicated TableState = "unreplicated"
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
	State      TableState
	// Reason says why State is not TableReady.
	Reason string
	// Generation increases whenever a running copy of the table becomes invalid.
	Generation int64
	// Revision increases whenever the table's name, columns or key, or the name of a type, may have changed.
	Revision int64
	// RowCheck is nil if the store computes the primary's generated values for every row.
	RowCheck *RowCheck
}

// QualifiedName returns the table's name as SQL.
func (t Table) QualifiedName() string { return pgx.Identifier{t.Schema, t.Name}.Sanitize() }

// FormatName returns the unquoted name that messages and the status show.
func (t Table) FormatName() string { return t.Schema + "." + t.Name }

// SeedPlan is the work that remains after CreateObjects.
type SeedPlan struct {
	// Tables lists every table. The seed copies those whose State is TableReady.
	Tables []Table
	// IndexStatements are run on the store, in any order, after the table's rows are copied.
	// FinishSeed deals with an index whose error satisfies IsDefinitionFailure.
	IndexStatements map[change.TableID][]string
	// ExtensionTables are copied first, because their extension's input functions and index functions can read them.
	ExtensionTables []change.TableID
}
