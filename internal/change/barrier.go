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

// Addition is a new definition or privilege, which a statement on an older snapshot must not use. Unlike a barrier, it affects no other statement.
type Addition struct {
	// Names are the unqualified names through which a statement can use it. An empty name stands for all.
	Names []string
	// IsRevocation is set if Roles lose a privilege instead. That counts only if snapshots are suspended for role changes before the next one: a missing membership may replace it.
	IsRevocation bool
	// Schema, unless it is empty, has those names, and is in a search path only if the session has put it there.
	Schema string
	// Roles, unless it is nil, holds the store's OIDs of the only roles that are affected, in ascending order.
	Roles []uint32
	// MemberRoles, in ascending order, are affected too if their session may have one of Roles.
	MemberRoles []uint32
	// DefinerNames are those of the functions that run as one of Roles. Their callers are affected too.
	DefinerNames []string
	// ObjectOIDs are the store's tables and built-in functions with those names. Computed SQL reveals only their OIDs.
	ObjectOIDs []uint32
	// IsRowType is set if Names are those of tables, and affect only the statements that use them as types.
	IsRowType bool
	// Label is a new label of an enum. Only the statements that have all its words are affected.
	Label string
	// IsImplicit is set if Names only lead to a changed object. Computed SQL, an earlier cursor and a failed lookup can use it without a trace.
	IsImplicit bool
	// IsPrivilegeCheck is set if Names only report privileges. Unknown names in computed SQL do not count as their use.
	IsPrivilegeCheck bool
}

// These stand in Addition.Names for the definitions that call pg_has_role, or a function such as has_table_privilege, for another role than the session's.
const (
	MembershipCheckName = "slipstream_membership_check"
	PrivilegeCheckName  = "slipstream_privilege_check"
)
