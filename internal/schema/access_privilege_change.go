package schema

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// Functions such as has_table_privilege read the newest catalog. This file finds the calls whose result a reconciliation changes.

var privilegeClasses = map[description.Class]change.PrivilegeClass{
	description.ClassRelation: change.PrivilegeClassRelation, description.ClassColumn: change.PrivilegeClassRelation,
	description.ClassFunction: change.PrivilegeClassFunction, description.ClassSchema: change.PrivilegeClassSchema, description.ClassDatabase: change.PrivilegeClassDatabase,
}

// listDefaultPrivileges returns what acldefault does in the newest version of PostgreSQL.
func listDefaultPrivileges(objectClass description.Class, d *description.Definition) (privileges []description.Privilege) {
	var ownerNames, publicNames []string
	switch {
	case objectClass == description.ClassRelation && d.Kind == description.KindSequence:
		ownerNames = []string{"SELECT", "UPDATE", "USAGE"}
	case objectClass == description.ClassRelation:
		ownerNames = []string{"SELECT", "INSERT", "UPDATE", "DELETE", "TRUNCATE", "REFERENCES", "TRIGGER", "MAINTAIN"}
	case objectClass == description.ClassFunction:
		ownerNames, publicNames = []string{"EXECUTE"}, []string{"EXECUTE"}
	case objectClass == description.ClassSchema:
		ownerNames = []string{"USAGE", "CREATE"}
	case objectClass == description.ClassDatabase:
		ownerNames, publicNames = []string{"CREATE", "CONNECT", "TEMPORARY"}, []string{"CONNECT", "TEMPORARY"}
	}
	for _, name := range ownerNames {
		privileges = append(privileges, description.Privilege{Role: d.Owner, Privilege: name})
	}
	for _, name := range publicNames {
		privileges = append(privileges, description.Privilege{Privilege: name})
	}
	return privileges
}

// listChangedPrivileges returns, for each role of the primary, the names of the privileges that it has gained or lost on o.
func listChangedPrivileges(o *object) map[uint32][]string {
	listGranted := func(d *description.Definition) (granted []description.Privilege) {
		if granted = d.Privileges; granted == nil {
			granted = listDefaultPrivileges(o.Class, d)
		}
		return granted
	}
	present, previous := listGranted(&o.Definition), listGranted(o.previous)
	changed := slices.DeleteFunc(slices.Concat(present, previous), func(granted description.Privilege) bool {
		return slices.Contains(present, granted) && slices.Contains(previous, granted)
	})
	if o.Owner != o.previous.Owner { // An owner has every grant option.
		changed = slices.Concat(changed, listDefaultPrivileges(o.Class, &o.Definition), listDefaultPrivileges(o.Class, o.previous))
	}
	namesByRole := map[uint32][]string{}
	for _, granted := range changed {
		if namesByRole[granted.Role] = append(namesByRole[granted.Role], granted.Privilege); granted.Privilege == "TEMPORARY" {
			namesByRole[granted.Role] = append(namesByRole[granted.Role], "TEMP")
		}
	}
	return namesByRole
}

// privilegeGroup holds objects on which each of grantees, which are roles of the primary, has gained or lost the same privileges.
type privilegeGroup struct {
	change.PrivilegeChange
	grantees []uint32
}

// addObjects adds names to the element of groups that has g's class, privileges and grantees.
func (g privilegeGroup) addObjects(groups map[string]*privilegeGroup, names ...string) {
	slices.Sort(g.grantees)
	key := fmt.Sprint(g)
	if groups[key] == nil {
		groups[key] = &g
	}
	groups[key].ObjectNames = append(groups[key].ObjectNames, names...)
}

func (f *additionFinder) addPrivilegeChanges(ctx context.Context) error {
	groups := map[string]*privilegeGroup{}
	for _, o := range f.changed {
		if f.hasCommittedPrivileges(o) || o.Class == description.ClassDatabase && o.previous != nil {
			if err := f.groupPrivilegeChanges(ctx, groups, o); err != nil {
				return err
			}
		}
	}
	byGrantees := map[string]change.VisibilityChange{}
	for _, group := range groups {
		key := fmt.Sprint(group.grantees)
		added, isKnown := byGrantees[key]
		if !isKnown {
			var err error
			if added, err = f.describeGrantees(ctx, group.grantees); err != nil {
				return err
			}
			byGrantees[key] = added
		}
		group.RoleNames, added.PrivilegeChange = added.PrivilegeChange.RoleNames, &group.PrivilegeChange
		f.additions = append(f.additions, added)
	}
	return nil
}

func (f *additionFinder) groupPrivilegeChanges(ctx context.Context, groups map[string]*privilegeGroup, o *object) (err error) {
	byPrivileges := map[string]privilegeGroup{}
	var usageRoles []uint32
	for role, names := range listChangedPrivileges(o) {
		slices.Sort(names)
		key := fmt.Sprint(names)
		byPrivileges[key] = privilegeGroup{change.PrivilegeChange{Class: privilegeClasses[o.Class], Privileges: names}, append(byPrivileges[key].grantees, role)}
		if o.Class == description.ClassSchema && slices.Contains(names, "USAGE") {
			usageRoles = append(usageRoles, role)
		}
	}
	if o.Class == description.ClassColumn && len(byPrivileges) > 0 {
		if o, err = f.findCreated(ctx, description.ClassRelation, o.OID); o == nil {
			return err
		}
	}
	for _, group := range byPrivileges {
		if o.Class == description.ClassDatabase { // The store does not know its OID, and has no other.
			group.addObjects(groups)
		} else {
			group.addObjects(groups, o.Name, change.FormatOIDName(o.storeOID))
		}
	}
	if len(usageRoles) == 0 {
		return nil
	}
	var memberClass change.PrivilegeClass // A call that has a name must also find it.
	var memberNames []string
	rows, _ := f.conn.Query(ctx, `SELECT $2::text, array_agg(relname::text) FROM pg_class WHERE relnamespace = $1 HAVING count(*) > 0
		UNION ALL SELECT $3, array_agg(proname::text) FROM pg_proc WHERE pronamespace = $1 HAVING count(*) > 0`,
		o.storeOID, string(change.PrivilegeClassRelation), string(change.PrivilegeClassFunction)) // ForEachRow returns the error.
	_, err = pgx.ForEachRow(rows, []any{&memberClass, &memberNames}, func() error {
		privilegeGroup{change.PrivilegeChange{Class: memberClass}, usageRoles}.addObjects(groups, memberNames...)
		return nil
	})
	return err
}

// describeGrantees returns an addition for the sessions and the calls that have the privileges of grantees, which are roles of the primary.
func (f *additionFinder) describeGrantees(ctx context.Context, grantees []uint32) (added change.VisibilityChange, err error) {
	added.Names, added.PrivilegeChange = []string{""}, &change.PrivilegeChange{}
	if added.Roles, err = f.listGainingRoles(ctx, grantees, nil); err != nil {
		return added, err
	}
	if added.MemberRoles, added.DefinerNames, err = f.listIndirectUsers(ctx, added.Roles); err != nil || slices.Contains(grantees, 0) {
		return added, err
	}
	added.PrivilegeChange.RoleNames, err = f.listRoleNames(ctx, added.Roles)
	return added, err
}

// listRoleNames returns the RoleNames of a change that affects roles of the store.
func (f *additionFinder) listRoleNames(ctx context.Context, roles []uint32) ([]string, error) {
	names, err := pgclient.QueryValue[[]string](ctx, f.conn, "SELECT ARRAY(SELECT rolname::text FROM pg_authid WHERE oid = ANY ($1))", roles)
	for _, oid := range roles {
		names = append(names, change.FormatOIDName(oid))
	}
	return names, err
}
