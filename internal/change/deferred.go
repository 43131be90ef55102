package change

import "errors"

// ErrNotDeferrable is wrapped by the reason for which the leader has to apply a schema change itself.
var ErrNotDeferrable = errors.New("not deferrable")

// DeferredCommit is the part of a commit that the leader leaves to the deferred queue: see package apply.
type DeferredCommit struct {
	Position Position
	Changes  []byte
}

// NameGroup holds unqualified names. Schema is as in VisibilityChange.
type NameGroup struct {
	Schema string
	Names  []string
}

// ScopeExtension is what the deferral of one commit makes unavailable, in addition to that of the earlier ones.
type ScopeExtension struct {
	// Tables are the relations whose later changes have to be deferred too.
	Tables []TableID
	// Names are those through which a statement can use them, or see their definitions.
	Names []NameGroup
	// LoadedTables has the table of each load in the commit, and DroppedTables the relations that it drops.
	LoadedTables, DroppedTables []TableID
	// ControlsSnapshots is set if Accept suspends or resumes snapshots.
	ControlsSnapshots bool
	// Accept adds the extension to its scope. Until then, nothing has changed.
	Accept func()
}
