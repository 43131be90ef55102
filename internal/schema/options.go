package schema

import (
	"context"

	"slipstream/internal/change"
	"slipstream/internal/schema/tablestate"
)

// Options selects what a replica holds.
type Options struct {
	// IncludeTables and ExcludeTables are patterns of the form "table" or "schema.table", in
	// which * matches any characters. An empty IncludeTables selects every table. A partition
	// matches if it or one of its ancestors does.
	IncludeTables, ExcludeTables []string
	// ReplicaIndexes and ExcludeIndexes are those of IndexOptions. ReloadIndexes, unless it is nil, returns their present values.
	ReplicaIndexes, ExcludeIndexes []string
	ReloadIndexes                  func() IndexOptions
	// IndexMonitor, unless it is nil, receives the state of RunMaintenance's work on indexes.
	IndexMonitor *IndexMonitor
	// AlwaysCopiedTables are copied when they become replicable, even without rows. The transaction that creates
	// a table can then not fail with a RejectedRowError, whose resolution needs the table to exist.
	AlwaysCopiedTables []change.TableID
	// ConfigurationFile receives the primary's server settings, except those whose lower-case names are in OverriddenSettings.
	ConfigurationFile  ConfigurationFile
	OverriddenSettings []string
	// Snapshots, unless it is nil, is told when the store lacks the changes of an uncaptured commit.
	Snapshots SnapshotControl
	// GetSource, unless it is nil, returns the source that feeds the replica's relay.
	GetSource func() Source
	// FatalScripts, unless it is nil, keeps the script of an extension from ending every attempt.
	FatalScripts *FatalScripts
	// RowComparer, unless it is nil, spares a table the copy after rows that its RowCheck selects.
	RowComparer *RowComparer
	// TypeOIDReader, unless it is nil, supplies the OIDs of types that the descriptions of an earlier release lack.
	TypeOIDReader *TypeOIDReader
	// OnLocalTypes, unless it is nil, precedes the commit of a schema change that can have added a type without the primary's OID.
	OnLocalTypes func(context.Context, LocalTypes)
}

// IndexOptions are the options that can change while a replica runs.
type IndexOptions struct {
	// ReplicaIndexes are CREATE INDEX statements for indexes that exist on this replica only.
	ReplicaIndexes []string
	// ExcludeIndexes are patterns like those of Options.ExcludeTables, for the primary's indexes that this replica omits.
	ExcludeIndexes []string
}

func (o Options) loadIndexOptions() IndexOptions {
	if o.ReloadIndexes != nil {
		return o.ReloadIndexes()
	}
	return IndexOptions{o.ReplicaIndexes, o.ExcludeIndexes}
}

// SeedPlan is the work that remains after CreateObjects.
type SeedPlan struct {
	// Tables lists every table. The seed copies those whose State is Ready.
	Tables []tablestate.Table
	// IndexStatements are run on the store, in any order, after the table's rows are copied.
	// FinishSeed deals with an index whose error satisfies IsDefinitionFailure.
	IndexStatements map[change.TableID][]string
	// ExtensionTables are copied first, because their extension's input functions and index functions can read them.
	ExtensionTables []change.TableID
}
