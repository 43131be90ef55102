package schema

import (
	"context"
	"fmt"
	"reflect"

	"github.com/jackc/pgx/v5"
)

// privilegeTarget is something of the store that has an access control list.
type privilegeTarget struct {
	// name is as GRANT takes it. columns is empty, or a column's name in parentheses.
	name, columns string
	// query selects the present list and the default list.
	query string
	// local maps roles of the replica to a privilege that they keep when the list is not the default.
	local map[string]string
}

// reconcilePrivileges follows a change of o's privileges, and of its columns' privileges.
// previous is what the store implements, or nil if that is unknown.
func (r *reconciler) reconcilePrivileges(ctx context.Context, o *object, previous *definition) error {
	isChanged := previous == nil || !reflect.DeepEqual(o.Privileges, previous.Privileges)
	var target privilegeTarget
	var err error
	switch {
	case o.Class == classRelation && o.Kind != kindComposite:
		return r.reconcileRelationPrivileges(ctx, o, isChanged)
	case o.Class == classSchema && isChanged:
		target.name = "SCHEMA " + quoteIdentifier(o.Name)
		target.query = fmt.Sprint("SELECT nspacl, acldefault('n', nspowner) FROM pg_namespace WHERE oid = ", o.storeOID)
	case o.Class == classFunction && isChanged:
		if isRedefined, err := r.isRedefined(ctx, o); err != nil || isRedefined {
			return err
		}
		target.name, err = queryValue[string](ctx, r.conn, "SELECT 'ROUTINE ' || $1::oid::regprocedure", o.storeOID)
		target.query = fmt.Sprint("SELECT proacl, acldefault('f', proowner) FROM pg_proc WHERE oid = ", o.storeOID)
		target.local = map[string]string{superusersRole: "EXECUTE"}
	default:
		return nil
	}
	if err != nil {
		return err
	}
	return r.setPrivileges(ctx, target, o.Privileges)
}

func (r *reconciler) reconcileRelationPrivileges(ctx context.Context, o *object, isChanged bool) error {
	columns, err := r.listChildren(ctx, o.OID, classColumn)
	if err != nil {
		return err
	}
	name, err := r.getQualifiedName(ctx, o)
	if err != nil {
		return err
	}
	if isChanged {
		if err := r.setPrivileges(ctx, privilegeTarget{
			name:  choose(o.Kind == kindSequence, "SEQUENCE ", "TABLE ") + name,
			query: fmt.Sprintf("SELECT relacl, acldefault('%s', relowner) FROM pg_class WHERE oid = %d", choose(o.Kind == kindSequence, "s", "r"), o.storeOID),
		}, o.Privileges); err != nil {
			return err
		}
	}
	for _, column := range columns {
		// Revoking a table privilege revokes it on the columns too, so unchanged lists are checked as well.
		if column.Privileges == nil && (column.previous == nil || column.previous.Privileges == nil) {
			continue
		}
		if err := r.setPrivileges(ctx, privilegeTarget{
			name: "TABLE " + name, columns: "(" + quoteIdentifier(column.Name) + ")",
			query: fmt.Sprintf("SELECT attacl, NULL::aclitem[] FROM pg_attribute WHERE attrelid = %d AND attname = %s", o.storeOID, quoteLiteral(column.Name)),
		}, column.Privileges); err != nil {
			return err
		}
	}
	return nil
}

// setPrivileges grants and revokes the difference. The owner is the grantor of every privilege.
func (r *reconciler) setPrivileges(ctx context.Context, target privilegeTarget, privileges []privilege) error {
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
		WHERE grantee IS NOT NULL ORDER BY is_grant`, pgx.QueryExecModeExec, privileges == nil, roles, names, grantable)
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
