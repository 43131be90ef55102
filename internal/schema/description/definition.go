package description

import (
	"encoding/json"
	"fmt"
)

// Definition is a decoded description. The SQL in capture/sql/primary_describe.sql fills the fields that
// apply to the object's class. OIDs are the primary's. SQL text names objects as they were named
// when it was written, so it is executed only for the change that brought it.
type Definition struct {
	Name   string
	Schema uint32
	Owner  uint32
	// Kind is a relkind, a typtype, a prokind, a castmethod or a polcmd.
	Kind string
	// Privileges is nil for the default privileges.
	Privileges []Privilege
	// Member objects come from an extension or from initdb, which create them on the store too.
	Member bool
	// IsExcluded is set once the object has moved to a system schema in which it is not described.
	IsExcluded bool

	relationDefinition
	ColumnDefinition
	indexDefinition
	policyDefinition
	roleDefinition
	configurationDefinition
	castDefinition
	memberList

	// Sequence orders enum labels, and the parents of a table.
	Sequence float64
	// Create is the statement that creates a function, operator, collation or text search object.
	Create    string
	Signature string
	// DomainDefault is "" for a domain without a default, and nil in the description of an earlier release.
	DomainDefault *string
	// PlannerProperties has those columns of a built-in function's pg_proc row that do not change its results.
	PlannerProperties json.RawMessage
	// UndescribedObjects is the result of the primary's slipstream.list_undescribed_objects.
	UndescribedObjects json.RawMessage
	// Behavior is the result of script/sql/function_behavior.sql.
	Behavior string
	// Bindings are what the object's SQL text has resolved to on the primary, whose version is MajorVersion.
	Bindings     []Binding
	MajorVersion int
	// IsChecked is set by the store, when it receives Bindings with which it can compare its object.
	IsChecked bool
	// Parameters are a sequence's, range's or dictionary's options, a configuration's mapping
	// statements, or a function's or operator's argument list and RETURNS clause.
	Parameters       string
	ExtensionVersion string
	// MemberOIDs, in ascending order, and MemberDigests (script/sql/extension_members.sql) list an extension's members.
	MemberOIDs    []uint32
	MemberDigests []string
	// MemberSignatures is nil in the description of an earlier release.
	MemberSignatures []MemberSignature
	// Expressions is the select list of all that an index or a partition key evaluates.
	Expressions string
	// Multirange names a range's multirange type. The fields for its constructors are not decoded here.
	Multirange RangePart
	// Bound is a link's partition bound, or empty for plain inheritance.
	Bound string
	// Reason says why a table is not published.
	Reason string
	// IsUnexpected is set if nobody has chosen that Reason.
	IsUnexpected bool
	// Key has the attribute numbers of a table's key, or of an index that can be one.
	Key []int64
	// IsValidated is convalidated of a domain's constraint, whose expression is Check.
	IsValidated bool
	// LoadColumns belong to an entry of ClassLoad.
	LoadColumns []LoadColumn
	// StatisticsTarget is that of a column or a statistics object, or empty for the default.
	StatisticsTarget string
	// Text is a comment.
	Text string
	// The remaining fields are those of capture/sql/primary_constraints.sql. Identities has attidentity by attribute number.
	ForeignKeys, Constraints, KeyConstraint json.RawMessage
	Identities                              map[string]string
	ConstraintsHash                         int64
	IsUnique, HasTriggers                   *bool
}

// Values of a relation's Kind.
const (
	KindTable            = "r"
	KindPartitioned      = "p"
	KindView             = "v"
	KindMaterializedView = "m"
	KindForeignTable     = "f"
	KindSequence         = "S"
	KindComposite        = "c"
)

type relationDefinition struct {
	// IsPreexisting is set if an earlier transaction created the table, so that a change describes only parts of it.
	IsPreexisting                 bool
	RowSecurity, ForceRowSecurity bool
	Query                         string
	Options                       []string
	PartitionKey                  string
	// HashesOIDs is set for hash partitioning by an enum, which hashes the labels' OIDs.
	HashesOIDs bool
	// RowWriter is the xmin of a materialized view's row of pg_class, which every refresh writes.
	RowWriter     uint32
	IsUnpopulated bool
	// OfType is the composite type of a typed table, as a relation, or 0.
	OfType uint32
	// OwnedBy has the table and the attribute number of a sequence's column, or is empty.
	OwnedBy []uint32
	// MinAttributeCount is a lower bound of relnatts. A seed has it for a relation whose last column is dropped.
	MinAttributeCount int64
	// SystemColumns are those that have privileges.
	SystemColumns []NamedPrivileges
}

// ColumnDefinition also gives the base type of a domain and the subtype of a range.
type ColumnDefinition struct {
	Type, Collation Reference
	NotNull         bool
	// Compression is attcompression.
	Compression string
	// Generated is attgenerated. Default then holds the generation expression.
	Generated  string
	Default    string
	DefaultOID uint32
	// DefaultVersion is a hash of the parsed Default, which reveals a direct write. It can be unknown, and then is empty.
	DefaultVersion string
	// MissingValue is attmissingval: the value of rows that precede the column, as an array.
	MissingValue string
}

type indexDefinition struct {
	Body     string
	Identity bool
	// Constraint is "p", "u" or empty.
	Constraint string
}

type policyDefinition struct {
	Permissive   bool
	Roles        []uint32
	Using, Check string
}

type roleDefinition struct {
	Login, Superuser, Inherit, BypassRowSecurity bool
	// The store's views of roles show these three, and no session has them.
	CreateDatabase, CreateRole, Replication bool
	ConnectionLimit                         int32
	ValidUntil, Password                    string
	PasswordUnreadable                      bool
	Memberships                             []Membership
	// Settings are "name=value" in ascending order of precedence, the database's included.
	Settings []string
	// OwnSettingRange has the first and the last index, from 1, of those in rolconfig.
	OwnSettingRange [2]int
}

// castDefinition describes a cast from Type. Signature names its function.
type castDefinition struct {
	Target Reference
	// Context is castcontext.
	Context  string
	Function uint32
}

type memberList struct {
	// Indexes also lists statistics objects.
	Indexes, Parents, Children, Tables []uint32
}

type Privilege struct {
	Role      uint32
	Privilege string
	Grantable bool
}

// NamedPrivileges are those on a system column or a parameter.
type NamedPrivileges struct {
	Name       string
	Privileges []Privilege
}

// builtinMembership is a membership of the built-in role Member.
type builtinMembership struct {
	Member uint32
	Membership
}

type Membership struct {
	Role                uint32
	Inherit, Set, Admin bool
}

// Reference names a type or a collation.
type Reference struct {
	// ID and Modifier identify it on the primary.
	ID       uint32
	Modifier int32
	// Class and OID are the described object that defines it, or its element if Array is set.
	Class Class
	OID   uint32
	Array bool
	// SQL names it, for when the store has no such object.
	SQL string
}

// HasSameType reports whether two columns have the same type and collation.
func (c *ColumnDefinition) HasSameType(other *ColumnDefinition) bool {
	return c.Type.ID == other.Type.ID && c.Type.Modifier == other.Type.Modifier && c.Collation.ID == other.Collation.ID
}

// MemberSignature has the fields of a member's definition that createPlaceholder needs.
type MemberSignature struct {
	Class                                   Class
	OID, Schema, Owner                      uint32
	Digest, Name, Kind, Parameters, Context string
	Signature                               string
	// MinimalParameters replaces Parameters if the store lacks a type of the result, or a function of a default value.
	MinimalParameters string
	Type, Target      Reference
}

// RangePart is the name of such a part. Schema is an OID of the primary.
type RangePart struct {
	Name   string
	Schema uint32
}

// configurationDefinition is the part of the database's description that capture/sql/primary_configuration.sql fills.
// Its other fields are read only by sql/store_login.sql.
type configurationDefinition struct {
	ServerSettings []ServerSetting
	// Libraries is the primary's result of slipstream.describe_libraries.
	Libraries map[string]string
	// MonitorRoles are the built-in roles that pg_monitor inherits.
	MonitorRoles []uint32
	// BuiltinMemberships omit those that initdb grants.
	BuiltinMemberships  []builtinMembership
	ParameterPrivileges []NamedPrivileges
	// BuiltinObjects is the description of ClassBuiltinPrivileges.
	BuiltinObjects []BuiltinObject
}

type ServerSetting struct {
	Name string
	// Value is nil if the primary could not determine it.
	Value *string
}

// Binding is an object that a name in a definition has resolved to. script/sql/bindings.sql lists them.
type Binding struct {
	ObjectKey
	// Name is the object's, or that of a column's relation.
	Name string
	// Detail is a column's name, or an operator's operand types.
	Detail string
	// Schema is the object's schema, or the object itself if it is one.
	Schema     uint32
	SchemaName string
	Extension  string
	// UseCount is the number of expressions that call an operator.
	UseCount int
	// IsType is set for a type, also if it is a relation's.
	IsType bool
	// IsRenamed is set if the schema was renamed during deparsing, so that the text can have either name.
	IsRenamed bool
}

func (b Binding) String() string {
	name := fmt.Sprintf("%s %s.%s", b.Class, b.SchemaName, b.Name)
	switch b.Class {
	case ClassSchema:
		return "schema " + b.Name
	case ClassColumn:
		return name + "." + b.Detail
	case ClassOperator:
		return name + "(" + b.Detail + ")"
	}
	return name
}

// BuiltinObject is an object that initdb creates. Its OID can differ between versions.
type BuiltinObject struct {
	Class        Class
	Schema, Name string
	// Detail is the name of a column, or the argument types of a function.
	Detail     string
	Privileges []Privilege
}
