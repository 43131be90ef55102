package change

import "context"

// BarrierScope selects the readers of older snapshots that must not see a schema change or a truncation.
// The zero value is for a change of tables, whose locks and guards keep those readers out.
type BarrierScope struct {
	// IsGlobal selects all readers.
	IsGlobal bool
	// Names selects those that can use a view, function or type with one of these unqualified names.
	Names []string
}

// Barrier is called before the commit of such a change, and lasts until the next snapshot.
type Barrier func(context.Context, BarrierScope) error
