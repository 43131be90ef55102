package change

import (
	"context"
	"fmt"
	"time"
)

// DefaultGraceTime is how long a schema change waits for the readers that block it. It is also the longest such wait that delays all tables.
const DefaultGraceTime = 200 * time.Millisecond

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

// VisibilityChange is a new definition or privilege, which a statement on an older snapshot must not use. Unlike a barrier, it affects no other statement.
type VisibilityChange struct {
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
	// ObjectOIDs are the store's tables and built-in functions with those names, or the types that they can convert to. Computed SQL reveals only their OIDs.
	ObjectOIDs []uint32
	// IsRowType is set if Names are those of tables, and affect only the statements that use them as types.
	IsRowType bool
	// IsEnum is the same for enums, except that Label covers the cast of a constant or an argument.
	IsEnum bool
	// Label is a new label of an enum. Only the statements that have all its words, or convert a document, are affected.
	Label string
	// IsImplicit is set if Names only lead to a changed object. Computed SQL, an earlier cursor and a failed lookup can use it without a trace.
	IsImplicit bool
	// PrivilegeChange, unless it is nil, restricts the addition to the statements that can ask a function such as has_table_privilege about it.
	// Roles does not restrict the calls that name another role than the session's.
	PrivilegeChange *PrivilegeChange
}

// PrivilegeChange describes privileges that roles have gained or lost. A nil list stands for all values.
type PrivilegeChange struct {
	Class PrivilegeClass
	// RoleNames and ObjectNames also have the results of FormatOIDName.
	RoleNames, ObjectNames, Privileges []string
}

// PrivilegeClass is the kind of object that a privilege function takes.
type PrivilegeClass string

// The values of PrivilegeClass. A change of PrivilegeClassRole, such as a membership, can affect each privilege of those roles.
const (
	PrivilegeClassRelation PrivilegeClass = "relation"
	PrivilegeClassFunction PrivilegeClass = "function"
	PrivilegeClassSchema   PrivilegeClass = "schema"
	PrivilegeClassDatabase PrivilegeClass = "database"
	// PrivilegeClassType includes languages.
	PrivilegeClassType PrivilegeClass = "type"
	PrivilegeClassRole PrivilegeClass = "role"
)

// FormatOIDName returns the name that stands for a constant OID of the store in a stored call of a privilege function.
func FormatOIDName(storeOID uint32) string { return fmt.Sprint("slipstream_oid_", storeOID) }
