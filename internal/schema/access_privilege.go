package schema

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/sqltext"
)

// privilegeTarget is something of the store that has an access control list.
type privilegeTarget struct {
	// name is as GRANT takes it. columns is empty, or a column's name in parentheses.
	name, columns string
	// query selects the present list and the default list. Its parameters, from $5 on, are arguments.
	query     string
	arguments []any
	// local maps roles of the replica to a privilege that they keep when the list is not the default.
	local map[string]string
}

// reconcilePrivileges follows a change of o's privileges, and of its columns' privileges.
// previous is what the store implements, or nil if that is unknown.
func (r *reconciler) reconcilePrivileges(ctx context.Context, o *object, previous *description.Definition) error {
	isChanged := previous == nil || !reflect.DeepEqual(o.Privileges, previous.Privileges)
	var target privilegeTarget
	switch {
	case o.Class == description.ClassRelation && o.Kind != description.KindComposite:
		return r.reconcileRelationPrivileges(ctx, o, isChanged)
	case o.Class == description.ClassSchema && isChanged:
		target.name = "SCHEMA " + sqltext.QuoteIdentifier(o.Name)
		target.query, target.arguments = "SELECT nspacl, acldefault('n', nspowner) FROM pg_namespace WHERE oid = $5", []any{o.storeOID}
	case o.Class == description.ClassFunction && isChanged:
		if isRedefined, err := r.isRedefined(ctx, o); err != nil || isRedefined {
			return err
		}
		return r.setSharedPrivileges(ctx, []*object{o})
	default:
		return nil
	}
	return r.setPrivileges(ctx, target, o.Privileges)
}

func (r *reconciler) reconcileRelationPrivileges(ctx context.Context, o *object, isChanged bool) error {
	columns, err := r.listChildren(ctx, o.OID, description.ClassColumn)
	if err != nil {
		return err
	}
	name, err := r.getQualifiedName(ctx, o)
	if err != nil {
		return err
	}
	if isChanged {
		if err := r.setSharedPrivileges(ctx, []*object{o}); err != nil {
			return err
		}
	}
	lists := mapPrivileges(cmp.Or(o.previous, &description.Definition{}).SystemColumns, o.SystemColumns)
	for _, column := range columns {
		// Revoking a table privilege revokes it on the columns too, so unchanged lists are checked as well.
		if column.Privileges == nil && (column.previous == nil || column.previous.Privileges == nil) {
			continue
		}
		lists[column.Name] = column.Privileges
	}
	for columnName, privileges := range lists {
		if err := r.setPrivileges(ctx, privilegeTarget{
			name: "TABLE " + name, columns: "(" + sqltext.QuoteIdentifier(columnName) + ")",
			query: "SELECT attacl, NULL::aclitem[] FROM pg_attribute WHERE attrelid = $5 AND attname = $6", arguments: []any{o.storeOID, columnName},
		}, privileges); err != nil {
			return err
		}
	}
	return nil
}

// mapPrivileges returns the present lists by name, and nil for each name that only previous has.
func mapPrivileges(previous, present []description.NamedPrivileges) map[string][]description.Privilege {
	lists := map[string][]description.Privilege{}
	for _, named := range previous {
		lists[named.Name] = nil
	}
	for _, named := range present {
		lists[named.Name] = named.Privileges
	}
	return lists
}

func listGrantees(lists []description.NamedPrivileges) (roles []uint32) {
	for _, named := range lists {
		for _, granted := range named.Privileges {
			roles = append(roles, granted.Role)
		}
	}
	return roles
}

// isGrantableParameterSQL excludes the parameters that the store lacks, and those that can load code, hide damage or silence the store's reports.
const isGrantableParameterSQL = `SELECT coalesce((SELECT category !~ 'Developer Options|Preloading'
	AND name !~ '_path$|^log_(min_messages|error_verbosity)$' FROM pg_settings WHERE lower(name) = $1), strpos($1, '.') > 0)`

func (r *reconciler) reconcileParameterPrivileges(ctx context.Context, database *object) error {
	for name, privileges := range mapPrivileges(cmp.Or(database.previous, &description.Definition{}).ParameterPrivileges, database.ParameterPrivileges) {
		isGrantable, err := pgclient.QueryValue[bool](ctx, r.conn, isGrantableParameterSQL, name)
		if isGrantable { // It fails if a library of the store has reserved the name's prefix.
			_, err = r.attempt(ctx, func() error {
				return r.setPrivileges(ctx, privilegeTarget{name: "PARAMETER " + pgx.Identifier(strings.Split(name, ".")).Sanitize(), arguments: []any{name},
					query: `SELECT array_agg(item), NULL::aclitem[] FROM pg_parameter_acl, unnest(paracl) item
						WHERE parname = $5 AND split_part(item::text, '=', 1) NOT IN (current_user, '` + superusersRole + `')`}, privileges)
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// hasOnlyNewPrivileges reports whether the change has brought nothing but the result of a GRANT or REVOKE for a relation or function.
func (o *object) hasOnlyNewPrivileges() bool {
	return (o.Class == description.ClassRelation && o.Kind != description.KindComposite || o.Class == description.ClassFunction && !o.Member) && o.storeOID != 0 &&
		len(o.received) == 2 && o.received["privileges"] != nil && o.received["owner"] != nil && o.Owner == o.previous.Owner
}

// reconcileGrants handles the objects that satisfy hasOnlyNewPrivileges. One statement can have changed thousands.
func (r *reconciler) reconcileGrants(ctx context.Context) error {
	groups := map[string][]*object{}
	var relations []uint32
	for _, o := range r.changed {
		if o.hasOnlyNewPrivileges() && !o.isDropped && !reflect.DeepEqual(o.Privileges, o.previous.Privileges) {
			key := string(o.Class) + string(o.received["privileges"])
			if groups[key] = append(groups[key], o); o.Class == description.ClassRelation {
				relations = append(relations, o.OID)
			}
		}
	}
	for _, group := range groups {
		if err := r.setSharedPrivileges(ctx, group); err != nil {
			return fmt.Errorf("set the privileges on %s %q: %w", group[0].ObjectKey, group[0].Name, err)
		}
	}
	if len(relations) == 0 {
		return nil
	}
	return r.restoreColumnPrivileges(ctx, relations)
}

// restoreColumnPrivileges follows a REVOKE on relations, which also applies to their columns.
func (r *reconciler) restoreColumnPrivileges(ctx context.Context, relations []uint32) error {
	if _, err := r.load(ctx, "sub > 0 AND definition -> 'privileges' <> 'null' AND oid = ANY ($1)", relations); err != nil {
		return err
	}
	for _, oid := range relations {
		if r.objects[description.ObjectKey{Class: description.ClassRelation, OID: oid}].SystemColumns != nil ||
			slices.ContainsFunc(r.children[childrenKey{oid, description.ClassColumn}], func(column *object) bool { return column.Privileges != nil }) {
			if err := r.reconcileRelationPrivileges(ctx, r.objects[description.ObjectKey{Class: description.ClassRelation, OID: oid}], false); err != nil {
				return err
			}
		}
	}
	return nil
}

// setSharedPrivileges takes relations, or functions, that have the same Privileges. Those whose present lists are equal too need the same statements.
func (r *reconciler) setSharedPrivileges(ctx context.Context, objects []*object) error {
	storeOIDs := make([]uint32, len(objects))
	for index, o := range objects {
		storeOIDs[index] = o.storeOID
	}
	listsSQL := `SELECT oid, CASE relkind WHEN 'S' THEN 'SEQUENCE ' ELSE 'TABLE ' END, oid::regclass::text, relacl,
		acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner) FROM pg_class`
	var local map[string]string
	if objects[0].Class == description.ClassFunction {
		listsSQL, local = "SELECT oid, 'ROUTINE ', oid::regprocedure::text, proacl, acldefault('f', proowner) FROM pg_proc", map[string]string{superusersRole: "EXECUTE"}
	}
	listsSQL = "(" + listsSQL + ") l(oid, keyword, name, present, standard)"
	type group struct {
		Names    string
		FirstOID uint32
	}
	groups, err := pgclient.QueryRows(ctx, r.conn, pgx.RowToStructByPos[group],
		"SELECT keyword || string_agg(name, ', '), min(oid) FROM "+listsSQL+" WHERE oid = ANY ($1) GROUP BY keyword, present::text, standard::text", storeOIDs)
	for _, g := range groups {
		target := privilegeTarget{name: g.Names, query: "SELECT present, standard FROM " + listsSQL + " WHERE oid = $5", arguments: []any{g.FirstOID}, local: local}
		if err := r.setPrivileges(ctx, target, objects[0].Privileges); err != nil {
			return err
		}
	}
	return err
}

// setPrivileges grants and revokes the difference. The owner is the grantor of every privilege.
func (r *reconciler) setPrivileges(ctx context.Context, target privilegeTarget, privileges []description.Privilege) error {
	roles, names, grantable := []string{}, []string{}, []bool{}
	for _, granted := range privileges {
		role, err := r.getRoleName(ctx, granted.Role)
		if err != nil {
			return err
		}
		roles, names, grantable = append(roles, role), append(names, granted.Privilege), append(grantable, granted.Grantable)
	}
	for role, name := range target.local {
		if privileges != nil {
			roles, names, grantable = append(roles, role), append(names, name), append(grantable, false)
		}
	}
	type difference struct {
		IsGrant, IsGrantable bool
		Role, Privilege      string
	}
	rows, err := r.conn.Query(ctx, `
		WITH list(present, standard) AS (`+target.query+`),
		actual AS (SELECT grantee, privilege_type, bool_or(is_grantable) FROM list, aclexplode(nullif(coalesce(present, standard), '{}')) GROUP BY 1, 2),
		expected AS (
			SELECT grantee, privilege_type, is_grantable FROM list, aclexplode(standard) WHERE $1
			UNION ALL
			SELECT CASE role WHEN 'PUBLIC' THEN 0 ELSE to_regrole(role)::oid END, privilege, bool_or(grantable)
			FROM unnest($2::text[], $3::text[], $4::boolean[]) p(role, privilege, grantable) GROUP BY 1, 2)
		SELECT is_grant, grantable, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END, privilege
		FROM ((SELECT false, * FROM actual EXCEPT SELECT false, * FROM expected)
			UNION ALL (SELECT true, * FROM expected EXCEPT SELECT true, * FROM actual)) d(is_grant, grantee, privilege, grantable)
		WHERE grantee IS NOT NULL ORDER BY is_grant`, append([]any{privileges == nil, roles, names, grantable}, target.arguments...)...)
	if err != nil {
		return err
	}
	differences, err := pgx.CollectRows(rows, pgx.RowToStructByPos[difference])
	var statements string
	for _, d := range differences {
		if d.IsGrant {
			statements += fmt.Sprintf("GRANT %s %s ON %s TO %s %s;", d.Privilege, target.columns, target.name, d.Role, choose(d.IsGrantable, "WITH GRANT OPTION", ""))
		} else {
			statements += fmt.Sprintf("REVOKE %s %s ON %s FROM %s CASCADE;", d.Privilege, target.columns, target.name, d.Role)
		}
	}
	if statements == "" {
		return err
	}
	return r.exec(ctx, "%s", statements)
}
