package schema

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// The store resolves names and checks privileges in its newest catalog. This file finds what a statement on an older snapshot could use
// although the primary did not have it at that position.

// selectAdditionsSQL groups the rows (schema_oid, name) of the query %s into values of change.Addition, with the Roles $1.
const selectAdditionsSQL = `SELECT names, slipstream.get_explicit_schema((SELECT nspname FROM pg_namespace WHERE oid = schema_oid)) AS schema, $1::oid[] AS roles,
		ARRAY(SELECT oid FROM pg_class WHERE relname = ANY (names::name[]) AND relnamespace = schema_oid) AS object_oids
	FROM (SELECT schema_oid, array_agg(DISTINCT name::text) AS names FROM (%s) n(schema_oid, name)
		WHERE schema_oid <> 'slipstream'::regnamespace GROUP BY schema_oid) grouped`

// additionFinder collects the additions of one reconciliation.
type additionFinder struct {
	*reconciler
	additions []change.VisibilityChange
}

func (r *reconciler) recordAdditions(ctx context.Context) error {
	if r.options.Snapshots == nil {
		return nil
	}
	f := additionFinder{r, r.formerUsers}
	for _, step := range []func(context.Context) error{
		f.addNames, f.addRenamedSchemas, f.addRowTypes, f.addUnnamedDefinitions, f.addExtensionMembers, f.addGrants, f.addRevocations, f.addBuiltinGrants, f.addRoleChanges,
		f.addLabels, f.addConversions, f.addImplicitChanges, f.addPrivilegeChanges,
	} {
		if err := step(ctx); err != nil {
			return fmt.Errorf("find the new definitions and privileges: %w", err)
		}
	}
	if len(f.additions) > 0 {
		r.options.Snapshots.RecordVisibilityChanges(f.additions)
	}
	return nil
}

// addSelected adds the names that query selects for roles. Its arguments start at $2.
func (f *additionFinder) addSelected(ctx context.Context, roles []uint32, query string, arguments ...any) error {
	selected, err := pgclient.QueryRows(ctx, f.conn, pgx.RowToStructByNameLax[change.VisibilityChange], fmt.Sprintf(selectAdditionsSQL, query), append([]any{roles}, arguments...)...)
	f.additions = append(f.additions, selected...)
	return err
}

// addUsers adds the names through which a statement can now use an object of implicitChanges.
func (f *additionFinder) addUsers(ctx context.Context, storeOID uint32) error {
	return f.addSelected(ctx, nil, "SELECT * FROM slipstream.list_using_names($2::text::regclass, $3)", f.implicitChanges[storeOID], storeOID)
}

func (f *additionFinder) addImplicitChanges(ctx context.Context) error {
	for storeOID := range f.implicitChanges {
		f.additions = append(f.additions, change.VisibilityChange{IsImplicit: true})
		if err := f.addUsers(ctx, storeOID); err != nil {
			return err
		}
	}
	return nil
}

// addNames adds the names that have a new meaning. A table's guard does not cover the relation to which its former name now resolves.
func (f *additionFinder) addNames(ctx context.Context) error {
	var named []*description.Definition
	var formerNames []string
	for _, child := range f.newChildren {
		named = append(named, &child.Definition)
	}
	for _, o := range slices.Concat(f.changed, f.dropped) {
		switch {
		case o.previous != nil:
			if (o.Class == description.ClassRelation || o.Class == description.ClassFunction) && o.creator != f.payload.XID && (o.isDropped || o.Name != o.previous.Name || o.Schema != o.previous.Schema) {
				named, formerNames = append(named, o.previous), append(formerNames, o.previous.Name)
			} else if o.creator == f.payload.XID && (o.Class == description.ClassFunction || o.Class == description.ClassRelation && (o.Kind == description.KindView || o.Name != o.previous.Name)) {
				named = append(named, &o.Definition) // excludeReaders skips its rename, and a new child's guard admits older snapshots.
			}
		case o.Member:
		case o.Class == description.ClassFunction, o.Class == description.ClassRelation && o.Kind == description.KindView, slices.Contains([]description.Class{description.ClassCollation, description.ClassDictionary, description.ClassConfiguration}, o.Class):
			named = append(named, &o.Definition)
		case o.Class == description.ClassCheck:
			if domain, err := f.findCreated(ctx, description.ClassType, o.parent); err != nil {
				return err
			} else if domain != nil && domain.creator != f.payload.XID {
				named = append(named, &domain.Definition)
			}
		case o.Class == description.ClassLabel:
			named = append(named, &description.Definition{Name: "enum_range"}, &description.Definition{Name: "enum_first"}, &description.Definition{Name: "enum_last"})
		}
	}
	if len(named) == 0 {
		return nil
	}
	var schemaOIDs []uint32
	var names []string
	namesByDroppedSchema := map[string][]string{}
	for _, d := range named {
		schema, err := f.findCreated(ctx, description.ClassSchema, d.Schema)
		if err != nil {
			return err
		}
		if dropped := f.objects[description.ObjectKey{Class: description.ClassSchema, OID: d.Schema}]; dropped != nil && dropped.isDropped {
			namesByDroppedSchema[dropped.Name] = append(namesByDroppedSchema[dropped.Name], d.Name)
		} else {
			schemaOIDs, names = append(schemaOIDs, cmp.Or(schema, &object{}).storeOID), append(names, d.Name)
		}
	}
	uncoveredOIDs, err := pgclient.QueryValue[[]uint32](ctx, f.conn, `SELECT ARRAY(SELECT oid FROM pg_class WHERE relname = ANY ($1::name[])
		UNION ALL SELECT oid FROM pg_proc WHERE proname = ANY ($1::name[]))`, formerNames)
	firstIndex := len(f.additions)
	err = cmp.Or(err, f.addSelected(ctx, nil, "SELECT * FROM unnest($2::oid[], $3::text[])", schemaOIDs, names))
	for schemaName, droppedNames := range namesByDroppedSchema {
		explicitName, lookupErr := pgclient.QueryValue[string](ctx, f.conn, "SELECT slipstream.get_explicit_schema($1)", schemaName)
		f.additions, err = append(f.additions, change.VisibilityChange{Names: droppedNames, Schema: explicitName}), cmp.Or(err, lookupErr)
	}
	for index := firstIndex; index < len(f.additions); index++ {
		f.additions[index].ObjectOIDs = append(f.additions[index].ObjectOIDs, uncoveredOIDs...)
	}
	return err
}

// addLabels adds the users of each older enum that has a new label.
func (f *additionFinder) addLabels(ctx context.Context) error {
	for _, o := range f.changed {
		enum := f.objects[description.ObjectKey{Class: description.ClassType, OID: o.parent}]
		if o.Class != description.ClassLabel || o.previous != nil || enum == nil || enum.creator == f.payload.XID {
			continue
		}
		firstIndex := len(f.additions)
		if err := f.addSelected(ctx, nil, "SELECT schema_oid, name FROM slipstream.list_dependent_names('pg_type', ARRAY[$2::oid])", enum.storeOID); err != nil {
			return err
		}
		for index := firstIndex; index < len(f.additions); index++ {
			f.additions[index].Label = o.Name
		}
	}
	return nil
}

// addRenamedSchemas adds the objects of each schema that its creating transaction renames. Their earlier additions have its former name.
func (f *additionFinder) addRenamedSchemas(ctx context.Context) (err error) {
	for _, o := range f.changed {
		if err == nil && o.Class == description.ClassSchema && o.previous != nil && o.creator == f.payload.XID && o.isRenamed() {
			err = f.addSelected(ctx, nil, "SELECT schema_oid, name FROM slipstream.list_dependent_names('pg_namespace', ARRAY[$2::oid]) WHERE schema_oid = $2", o.storeOID)
		}
	}
	return err
}

// addRowTypes adds the row types of the guarded tables whose columns have changed, and the functions that take or return them. A guard covers only scans.
func (f *additionFinder) addRowTypes(ctx context.Context) error {
	var tableOIDs []uint32
	for _, o := range slices.Concat(f.changed, f.dropped) {
		if o.Class != description.ClassColumn {
			continue
		}
		if table := f.objects[description.ObjectKey{Class: description.ClassRelation, OID: o.OID}]; table != nil && f.guardedTables[table.storeOID] {
			tableOIDs = append(tableOIDs, table.storeOID)
		}
	}
	if len(tableOIDs) == 0 {
		return nil
	}
	typeOIDs, err := pgclient.QueryValue[[]uint32](ctx, f.conn,
		"SELECT ARRAY(SELECT unnest(ARRAY[t.oid, typarray]) FROM pg_class c JOIN pg_type t ON t.oid = reltype WHERE c.oid = ANY ($1))", tableOIDs)
	f.additions = append(f.additions, change.VisibilityChange{Names: typeArgumentFunctions, ObjectOIDs: typeOIDs})
	firstIndex := len(f.additions)
	err = cmp.Or(err, f.addSelected(ctx, nil, "SELECT relnamespace, relname FROM pg_class WHERE oid = ANY ($2)", tableOIDs))
	for index := firstIndex; index < len(f.additions); index++ {
		f.additions[index].IsRowType, f.additions[index].ObjectOIDs = true, nil
	}
	return cmp.Or(err, f.addSelected(ctx, nil, `SELECT pronamespace, proname FROM pg_proc WHERE oid = ANY (ARRAY(SELECT objid FROM pg_depend
		WHERE refclassid = 'pg_type'::regclass AND refobjid = ANY (ARRAY(SELECT reltype FROM pg_class WHERE oid = ANY ($2))) AND classid::int = 'pg_proc'::regclass::int))`, tableOIDs))
}

// extensionNamesSQL selects the functions and relations of the extension $2. The empty name stands for a cast between
// other types, and for an operator on other types that takes precedence over a polymorphic one, as those of intarray do.
const extensionNamesSQL = `
WITH member AS MATERIALIZED (SELECT array_agg(objid) AS oids FROM pg_depend WHERE refclassid = 'pg_extension'::regclass AND refobjid = $2 AND deptype = 'e')
SELECT pronamespace, proname FROM member, pg_proc WHERE oid = ANY (oids) AND NOT proargtypes::oid[] && oids
UNION ALL SELECT relnamespace, relname FROM member, pg_class WHERE oid = ANY (oids) AND relkind = 'v'
UNION ALL SELECT 0, '' FROM member, pg_cast WHERE oid = ANY (oids) AND NOT ARRAY[castsource, casttarget] && oids
UNION ALL SELECT 0, '' FROM member, pg_operator o WHERE oid = ANY (oids) AND NOT ARRAY[oprleft, oprright] && oids
    AND (SELECT typcategory = 'A' FROM pg_type WHERE oid = o.oprleft)
    AND EXISTS (SELECT FROM pg_operator WHERE oprname = o.oprname AND oprleft IN ('anyarray'::regtype, 'anycompatiblearray'::regtype))`

func (f *additionFinder) addExtensionMembers(ctx context.Context) (err error) {
	for _, o := range f.changed {
		if err == nil && o.Class == description.ClassExtension && o.previous == nil && o.storeOID != 0 {
			err = f.addSelected(ctx, nil, extensionNamesSQL, o.storeOID)
		}
	}
	return err
}

// addBuiltinGrants adds the built-in relations and functions whose privileges have changed.
func (f *additionFinder) addBuiltinGrants(context.Context) error {
	var names []string
	var hasTypeChange bool
	addDifference := func(listed, others []description.BuiltinObject) {
		isUnchanged := map[string]bool{}
		for _, builtin := range others {
			isUnchanged[fmt.Sprint(builtin)] = true
		}
		for _, builtin := range listed {
			if isUnchanged[fmt.Sprint(builtin)] {
				continue
			}
			if hasTypeChange = hasTypeChange || builtin.Class == description.ClassType || builtin.Class == "language"; builtin.Class != description.ClassType {
				names = append(names, builtin.Name)
			}
		}
	}
	for _, o := range f.changed {
		if o.Class == description.ClassBuiltinPrivileges && o.previous != nil {
			addDifference(o.BuiltinObjects, o.previous.BuiltinObjects)
			addDifference(o.previous.BuiltinObjects, o.BuiltinObjects)
		}
	}
	if len(names) > 0 {
		f.additions = append(f.additions, change.VisibilityChange{Names: names})
	}
	if hasTypeChange {
		f.additions = append(f.additions, change.VisibilityChange{Names: []string{""}, PrivilegeChange: &change.PrivilegeChange{Class: change.PrivilegeClassType}})
	}
	return nil
}

// addUnnamedDefinitions adds the users of the types of each new cast or operator, and each new type that can hide another one.
// Many a column has the name of its type, so other new types are not added.
func (f *additionFinder) addUnnamedDefinitions(ctx context.Context) (err error) {
	const typeUsersSQL = `WITH operand AS (SELECT oid FROM unnest((%s)) oid WHERE oid >= 16384)
		SELECT schema_oid, name FROM slipstream.list_dependent_names('pg_type', ARRAY(TABLE operand)) UNION ALL SELECT 0, '' WHERE NOT EXISTS (TABLE operand)`
	for _, o := range f.changed {
		switch {
		case err != nil || o.previous != nil || o.Member || o.storeOID == 0:
		case o.Class == description.ClassCast:
			err = f.addSelected(ctx, nil, fmt.Sprintf(typeUsersSQL, "SELECT ARRAY[castsource, casttarget] FROM pg_cast WHERE oid = $2"), o.storeOID)
		case o.Class == description.ClassOperator:
			// An operator with a new symbol changes the meaning of no valid statement.
			err = f.addSelected(ctx, nil, fmt.Sprintf(typeUsersSQL, "SELECT ARRAY[oprleft, oprright] FROM pg_operator WHERE oid = $2")+
				" AND EXISTS (SELECT FROM pg_operator WHERE oid <> $2 AND oprname = (SELECT oprname FROM pg_operator WHERE oid = $2))", o.storeOID)
		case o.Class == description.ClassType:
			err = f.addSelected(ctx, nil, `SELECT typnamespace, typname FROM pg_type t
				WHERE oid = $2 AND EXISTS (SELECT FROM pg_type WHERE typname = t.typname AND oid <> t.oid)`, o.storeOID)
		}
	}
	return err
}

// listReadingRoles returns the primary's roles that d, the definition of an object of the class, lets read, call or use it.
func listReadingRoles(objectClass description.Class, d *description.Definition) (roles []uint32) {
	if d.Privileges == nil && objectClass != description.ClassColumn {
		return []uint32{choose(objectClass == description.ClassFunction, 0, d.Owner)}
	}
	for _, granted := range d.Privileges {
		if slices.Contains([]string{"SELECT", "EXECUTE", "USAGE"}, granted.Privilege) {
			roles = append(roles, granted.Role)
		}
	}
	return roles
}

// committedReaders holds the results of listReadingRoles from before the transaction xid, for the objects that it has changed.
type committedReaders struct {
	xid      uint64
	byObject map[description.ObjectKey][]uint32
}

// listCommittedReaders disregards the earlier commands of the transaction, so that a REVOKE and a GRANT of one privilege add nothing.
func (f *additionFinder) listCommittedReaders(o *object) []uint32 {
	const dataKey = "slipstream.committed_readers"
	connectionData := f.conn.PgConn().CustomData()
	readers, _ := connectionData[dataKey].(*committedReaders)
	if readers == nil || readers.xid != f.payload.XID || readers.xid == 0 {
		readers = &committedReaders{f.payload.XID, map[description.ObjectKey][]uint32{}}
		connectionData[dataKey] = readers
	}
	if _, isKnown := readers.byObject[o.ObjectKey]; !isKnown {
		readers.byObject[o.ObjectKey] = listReadingRoles(o.Class, o.previous)
	}
	return readers.byObject[o.ObjectKey]
}

// addUncoveredNames adds, for those of formerHolders that have lost USAGE on schema, its names that another schema has too. Their search path now skips it.
func (f *additionFinder) addUncoveredNames(ctx context.Context, schema *object, formerHolders []uint32) error {
	roles, err := f.listGainingRoles(ctx, formerHolders, listReadingRoles(description.ClassSchema, &schema.Definition))
	if len(roles) == 0 {
		return err
	}
	return f.addSelected(ctx, roles, `SELECT schema_oid, name FROM slipstream.list_dependent_names('pg_namespace', ARRAY[$2::oid]) WHERE schema_oid = $2
		AND (EXISTS (SELECT FROM pg_class WHERE relname = name AND relnamespace <> $2) OR EXISTS (SELECT FROM pg_proc WHERE proname = name AND pronamespace <> $2))`, schema.storeOID)
}

// grantGroup holds the objects of one catalog that grantees can now read, and holders could before.
type grantGroup struct {
	catalog                      string
	grantees, holders, storeOIDs []uint32
}

// addObject adds o to the element of groups that has g's catalog and roles.
func (g grantGroup) addObject(groups map[string]*grantGroup, o *object) {
	key := fmt.Sprint(g)
	groups[key] = cmp.Or(groups[key], &g)
	groups[key].storeOIDs = append(groups[key].storeOIDs, o.storeOID)
}

// addRevocations is addGrants in reverse: the grantees of its groups are the former holders.
func (f *additionFinder) addRevocations(ctx context.Context) (err error) {
	groups := map[string]*grantGroup{}
	for _, o := range f.changed {
		if !f.hasCommittedPrivileges(o) {
			continue
		}
		group := grantGroup{holders: listReadingRoles(o.Class, &o.Definition)}
		group.grantees = slices.DeleteFunc(listReadingRoles(o.Class, o.previous), func(role uint32) bool { return slices.Contains(group.holders, role) })
		if len(group.grantees) > 0 && o.Class == description.ClassColumn {
			if o, err = f.findCreated(ctx, description.ClassRelation, o.OID); err != nil {
				return err
			}
		}
		if len(group.grantees) > 0 && o != nil {
			group.catalog = systemCatalogs[o.Class].table
			group.addObject(groups, o)
		}
	}
	firstIndex := len(f.additions)
	for _, group := range groups {
		err = cmp.Or(err, f.addGrantGroup(ctx, group))
	}
	for index := firstIndex; index < len(f.additions); index++ {
		f.additions[index].IsRevocation = true
	}
	return err
}

// hasCommittedPrivileges reports whether o is from an earlier transaction, and a read needs a privilege on it.
func (f *additionFinder) hasCommittedPrivileges(o *object) bool {
	return o.previous != nil && o.creator != f.payload.XID && slices.Contains([]description.Class{description.ClassRelation, description.ClassColumn, description.ClassFunction, description.ClassSchema}, o.Class)
}

func (f *additionFinder) addGrants(ctx context.Context) (err error) {
	groups := map[string]*grantGroup{}
	for _, o := range f.changed {
		if !f.hasCommittedPrivileges(o) {
			continue
		}
		group := grantGroup{holders: f.listCommittedReaders(o)}
		group.grantees = slices.DeleteFunc(append(listReadingRoles(o.Class, &o.Definition), listGrantees(o.SystemColumns)...),
			func(role uint32) bool { return slices.Contains(group.holders, role) })
		if o.Class == description.ClassSchema {
			if err := f.addUncoveredNames(ctx, o, group.holders); err != nil {
				return err
			}
		}
		if len(group.grantees) == 0 {
			continue
		}
		if o.Class == description.ClassColumn {
			if o, err = f.findCreated(ctx, description.ClassRelation, o.OID); err != nil {
				return err
			} else if o == nil || o.previous == nil {
				continue
			}
			group.holders = slices.Concat(group.holders, f.listCommittedReaders(o))
		}
		group.catalog = systemCatalogs[o.Class].table
		group.addObject(groups, o)
	}
	for _, group := range groups {
		if err := f.addGrantGroup(ctx, group); err != nil {
			return err
		}
	}
	return nil
}

// definerFunctionsSQL selects the functions that can run as one of the roles $2. Their bodies can use any object.
const definerFunctionsSQL = "SELECT pronamespace, proname FROM pg_proc WHERE oid >= 16384 AND (prosecdef AND proowner = ANY ($2) OR proconfig::text ~* '[{,\"]role=')"

func (f *additionFinder) addGrantGroup(ctx context.Context, group *grantGroup) error {
	const readAllDataOID = 6181
	if group.catalog != "pg_proc" {
		group.holders = append(group.holders, readAllDataOID)
	}
	roles, err := f.listGainingRoles(ctx, group.grantees, group.holders)
	if len(roles) == 0 {
		return err
	}
	memberRoles, definerNames, err := f.listIndirectUsers(ctx, roles)
	if err != nil {
		return err
	}
	const dependentsSQL = "SELECT schema_oid, name FROM slipstream.list_dependent_names($2::text::regclass, $3)"
	firstIndex := len(f.additions)
	if err := f.addSelected(ctx, roles, dependentsSQL, group.catalog, group.storeOIDs); err != nil {
		return err
	}
	for index := firstIndex; index < len(f.additions); index++ {
		f.additions[index].MemberRoles, f.additions[index].DefinerNames = memberRoles, definerNames
	}
	return f.addSelected(ctx, nil, dependentsSQL+" WHERE executing_role = ANY ($4)", group.catalog, group.storeOIDs, roles)
}

// listIndirectUsers returns the MemberRoles and DefinerNames of an addition with roles.
func (f *additionFinder) listIndirectUsers(ctx context.Context, roles []uint32) (memberRoles []uint32, definerNames []string, err error) {
	err = f.conn.QueryRow(ctx, "SELECT slipstream.list_gaining_roles($2, $1), ARRAY(SELECT DISTINCT proname::text FROM ("+definerFunctionsSQL+") definer)",
		[]uint32{}, roles).Scan(&memberRoles, &definerNames)
	return memberRoles, definerNames, err
}

// listGainingRoles takes roles of the primary, and returns roles of the store.
func (f *additionFinder) listGainingRoles(ctx context.Context, grantees, holders []uint32) ([]uint32, error) {
	const storeRolesSQL = `ARRAY(SELECT coalesce((SELECT store_oid FROM slipstream.object WHERE (class, oid, sub) = ('role', role_oid, 0)),
		CASE WHEN role_oid < 16384 THEN role_oid ELSE 1 END) FROM unnest($%d::oid[]) role_oid)` // No role has the OID 1.
	return pgclient.QueryValue[[]uint32](ctx, f.conn, fmt.Sprintf("SELECT slipstream.list_gaining_roles("+storeRolesSQL+", "+storeRolesSQL+")", 1, 2), grantees, holders)
}

// hasSameRolePrivileges compares two definitions of a role. The loss of a membership counts too, because it can lift a restrictive policy.
func hasSameRolePrivileges(a, b *description.Definition) bool {
	listUsable := func(d *description.Definition) []description.Membership {
		return slices.DeleteFunc(slices.Clone(d.Memberships), func(m description.Membership) bool { return !m.Inherit && !m.Set })
	}
	return a.Superuser && b.Superuser || a.Superuser == b.Superuser && a.BypassRowSecurity == b.BypassRowSecurity && a.Name == b.Name &&
		slices.EqualFunc(listUsable(a), listUsable(b), func(m, n description.Membership) bool {
			return m.Role == n.Role && m.Inherit == n.Inherit && m.Set == n.Set
		})
}

func (f *additionFinder) addRoleChanges(ctx context.Context) error {
	var changedRoles []uint32
	var hasRename bool
	for _, o := range f.changed {
		switch {
		case o.previous == nil || o.Name == "":
		case o.Class == description.ClassRole && !hasSameRolePrivileges(o.previous, &o.Definition):
			changedRoles, hasRename = append(changedRoles, o.OID), hasRename || o.Name != o.previous.Name
		case o.Class == description.ClassDatabase:
			if o.Owner != o.previous.Owner {
				changedRoles = append(changedRoles, o.Owner)
			}
			for _, granted := range slices.Concat(o.BuiltinMemberships, o.previous.BuiltinMemberships) {
				if slices.Contains(o.BuiltinMemberships, granted) != slices.Contains(o.previous.BuiltinMemberships, granted) {
					changedRoles = append(changedRoles, granted.Member)
				}
			}
		}
	}
	if len(changedRoles) == 0 {
		return nil
	}
	roles, err := f.listGainingRoles(ctx, changedRoles, nil)
	if len(roles) == 0 {
		return err
	}
	changed := &change.PrivilegeChange{Class: change.PrivilegeClassRole}
	if !hasRename {
		if changed.RoleNames, err = f.listRoleNames(ctx, roles); err != nil {
			return err
		}
	}
	f.additions = append(f.additions, change.VisibilityChange{Names: []string{""}, Roles: roles}, change.VisibilityChange{PrivilegeChange: changed})
	return f.addSelected(ctx, nil, definerFunctionsSQL+` UNION ALL SELECT relnamespace, relname FROM pg_shdepend JOIN pg_class c ON c.oid = objid
		WHERE refclassid = 'pg_authid'::regclass AND refobjid = ANY ($2) AND deptype = 'o' AND relkind = 'v' AND relowner = refobjid
		UNION ALL SELECT relnamespace, relname FROM pg_class WHERE 16384 > ANY ($2) AND relkind = 'v' AND relowner = ANY ($2)`, roles) // pg_shdepend omits built-in roles.
}
