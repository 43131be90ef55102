package schema

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/sqltext"
)

const (
	bootstrapRoleOID = 10
	// superusersRole holds the read privileges of the primary's superusers.
	superusersRole = "slipstream_superusers"
	// ReaderRole is the replica's own role that reads every table. It may not exist yet.
	ReaderRole = "slipstream_reader"
)

// readOnlyBuiltinRoles are the built-in roles whose membership is replicated. The others would let
// a client run programs, touch files, or disturb apply, so their members get a proxy instead.
var readOnlyBuiltinRoles = []string{"pg_read_all_data", "pg_read_all_settings", "pg_read_all_stats", "pg_stat_scan_tables", "pg_monitor", "pg_signal_backend"}

func isBuiltinRole(oid uint32) bool { return oid != bootstrapRoleOID && oid < change.FirstUserOID }

// getStoreRoleName returns the role's unquoted name on the store. A role with an empty definition is
// a placeholder: it is referenced but not yet described, or it was dropped but still owns something.
func getStoreRoleName(oid uint32, d *description.Definition) string {
	if slices.Contains([]string{"", "slipstream_store", ReaderRole, superusersRole}, d.Name) || strings.HasPrefix(d.Name, "slipstream_role_") || hasInvalidBytes(d.Name) {
		return fmt.Sprint("slipstream_role_", oid)
	}
	return d.Name
}

// getRoleName returns the quoted name on the store of a role of the primary, or PUBLIC for OID 0.
func (r *reconciler) getRoleName(ctx context.Context, oid uint32) (string, error) {
	if oid == 0 {
		return "PUBLIC", nil
	}
	if isBuiltinRole(oid) { // These have the same OID in every version.
		return pgclient.QueryValue[string](ctx, r.conn, "SELECT $1::oid::regrole::text", oid)
	}
	role, err := r.find(ctx, description.ObjectKey{Class: description.ClassRole, OID: oid})
	if role == nil {
		return "", cmp.Or(err, fmt.Errorf("%w: role %d of the primary is unknown", description.ErrDiverged, oid))
	}
	return sqltext.QuoteIdentifier(getStoreRoleName(oid, &role.Definition)), nil
}

// retireMissingRoles empties the definitions of dropped roles. Entries that describe the database
// describe all roles.
func (r *reconciler) retireMissingRoles(ctx context.Context, entries []description.Entry) error {
	if r.isSeeding || !slices.ContainsFunc(entries, func(e description.Entry) bool { return e.Class == description.ClassDatabase }) {
		return nil
	}
	described := []uint32{}
	for _, e := range entries {
		if e.Class == description.ClassRole {
			described = append(described, e.OID)
		}
	}
	roles, err := r.load(ctx, `class = 'role' AND oid = ANY (ARRAY(
		SELECT oid FROM slipstream.object WHERE class = 'role' EXCEPT SELECT unnest($1::oid[])))`, described)
	for _, role := range roles {
		if role.Name != "" {
			role.Definition, role.fields, role.dirty = description.Definition{}, description.Fields{}, true
			r.changed = append(r.changed, role)
		}
	}
	return err
}

// addPlaceholderRoles adds a placeholder for each unknown role that the objects refer to.
func (r *reconciler) addPlaceholderRoles(ctx context.Context, objects []*object) error {
	for _, o := range objects {
		oids := append([]uint32{o.Owner}, o.Roles...)
		for _, granted := range o.Privileges {
			oids = append(oids, granted.Role)
		}
		for _, builtin := range o.BuiltinObjects {
			for _, granted := range builtin.Privileges {
				oids = append(oids, granted.Role)
			}
		}
		oids = append(oids, listGrantees(slices.Concat(o.SystemColumns, o.ParameterPrivileges))...)
		for _, member := range o.Memberships {
			oids = append(oids, member.Role)
		}
		for _, oid := range slices.DeleteFunc(oids, isBuiltinRole) {
			key := description.ObjectKey{Class: description.ClassRole, OID: oid}
			role, err := r.find(ctx, key)
			if err != nil {
				return err
			}
			if role == nil {
				role = &object{ObjectKey: key, fields: description.Fields{}, dirty: true}
				r.add(role)
				r.changed = append(r.changed, role)
			}
		}
	}
	return nil
}

// reconcileRoles runs each step for all changed roles in turn, so that swapped names and reversed
// memberships do not conflict.
func (r *reconciler) reconcileRoles(ctx context.Context) error {
	if err := r.addPlaceholderRoles(ctx, r.changed); err != nil {
		return err
	}
	if err := r.unlinkProxyRoles(ctx); err != nil {
		return err
	}
	roles := slices.DeleteFunc(slices.Clone(r.changed), func(o *object) bool { return o.Class != description.ClassRole })
	if slices.ContainsFunc(roles, func(role *object) bool { return role.Name != "" }) {
		if err := r.dropScriptRoles(ctx); err != nil {
			return err
		}
	}
	relinked := slices.DeleteFunc(slices.Clone(roles), (*object).hasOnlyNewLoginOptions)
	for _, step := range []struct {
		run   func(context.Context, []*object) error
		roles []*object
	}{
		{r.createRoles, relinked}, {r.resetRoles, relinked},
		{r.setRoleAttributes, slices.DeleteFunc(slices.Clone(roles), (*object).hasOnlyNewSettings)}, {r.grantMemberships, relinked},
	} {
		if len(step.roles) == 0 {
			continue
		}
		if err := step.run(ctx, step.roles); err != nil {
			return fmt.Errorf("reconcile role %q and %d others: %w", step.roles[0].Name, len(step.roles)-1, err)
		}
	}
	return r.setRoleSettings(ctx, roles)
}

// hasOnlyNewSettings holds for every login role after an ALTER DATABASE SET.
func (o *object) hasOnlyNewSettings() bool {
	if o.previous == nil {
		return false
	}
	previous := *o.previous
	previous.Settings, previous.OwnSettingRange = o.Settings, o.OwnSettingRange
	return reflect.DeepEqual(&previous, &o.Definition)
}

// hasOnlyNewLoginOptions reports whether the role keeps its name, its memberships and every attribute that affects its privileges.
func (o *object) hasOnlyNewLoginOptions() bool {
	if o.previous == nil {
		return false
	}
	previous := *o.previous
	previous.Settings, previous.Login, previous.ConnectionLimit = o.Settings, o.Login, o.ConnectionLimit
	previous.CreateDatabase, previous.CreateRole, previous.Replication = o.CreateDatabase, o.CreateRole, o.Replication
	previous.Password, previous.ValidUntil, previous.OwnSettingRange = o.Password, o.ValidUntil, o.OwnSettingRange
	return reflect.DeepEqual(&previous, &o.Definition)
}

func (o *object) getPlaceholderName() string {
	return getStoreRoleName(o.OID, &description.Definition{})
}

// createRoles creates the missing roles under their placeholder names. An interrupted seed can have left some behind.
func (r *reconciler) createRoles(ctx context.Context, roles []*object) error {
	var batch pgx.Batch
	for _, role := range roles {
		if role.storeOID == 0 {
			role.dirty = true
			batch.Queue("SELECT coalesce((SELECT max(oid) FROM (SELECT oid FROM pg_authid WHERE $3 AND rolname IN ($1, $2) OFFSET 0) r), slipstream.create_role($1))",
				role.getPlaceholderName(), getStoreRoleName(role.OID, &role.Definition), r.isSeeding).QueryRow(func(row pgx.Row) error { return row.Scan(&role.storeOID) })
		}
	}
	return r.conn.SendBatch(ctx, &batch).Close()
}

// resetRoles gives the roles their placeholder names and no memberships.
func (r *reconciler) resetRoles(ctx context.Context, roles []*object) error {
	var batch pgx.Batch
	var storeOIDs []uint32
	for _, role := range roles {
		storeOIDs = append(storeOIDs, role.storeOID)
		batch.Queue("UPDATE pg_authid SET rolname = $2 WHERE oid = $1 AND rolname <> $2", role.storeOID, role.getPlaceholderName())
	}
	// Each REVOKE reads all members of its group, so there is one for each group.
	var revocations string
	batch.Queue(`SELECT coalesce(string_agg(format('REVOKE %s FROM %s;', roleid::regrole, members), ''), '') FROM (
		SELECT roleid, string_agg(DISTINCT member::regrole::text, ', ') FROM pg_auth_members WHERE member = ANY ($1) GROUP BY roleid) g(roleid, members)`,
		storeOIDs).QueryRow(func(row pgx.Row) error { return row.Scan(&revocations) })
	if err := r.conn.SendBatch(ctx, &batch).Close(); err != nil {
		return err
	}
	return r.exec(ctx, "%s", revocations)
}

// setRoleAttributes uses parameters, which keeps the password verifier out of logged statements.
func (r *reconciler) setRoleAttributes(ctx context.Context, roles []*object) error {
	var batch pgx.Batch
	for _, role := range roles {
		role.setFailure(choose(role.PasswordUnreadable && role.Login, "its password is unknown, because Slipstream's role on the primary cannot read pg_authid", ""))
		password := choose(role.PasswordUnreadable, "", role.Password) // An earlier one can have been changed since.
		batch.Queue(`
			UPDATE pg_authid SET rolname = $2, rolcanlogin = $3, rolinherit = $4, rolbypassrls = $5, rolconnlimit = $6,
				rolvaliduntil = nullif($7::text, '')::timestamptz, rolpassword = nullif($8::text, '') WHERE oid = $1`,
			role.storeOID, getStoreRoleName(role.OID, &role.Definition), role.Login && !hasInvalidBytes(role.Name), role.Inherit || role.Superuser,
			role.BypassRowSecurity || role.Superuser, role.getConnectionLimit(), role.ValidUntil, password)
		if role.previous != nil && role.previous.Name != role.Name {
			batch.Queue("INSERT INTO slipstream.renamed_role VALUES ($1) ON CONFLICT DO NOTHING", role.storeOID)
		}
	}
	return r.conn.SendBatch(ctx, &batch).Close()
}

func (o *object) getConnectionLimit() int32 {
	if o.Superuser {
		return -1
	}
	return o.ConnectionLimit
}

// grantMemberships runs one statement for all new members of a group with the same options.
func (r *reconciler) grantMemberships(ctx context.Context, roles []*object) error {
	type grant struct{ group, options string }
	members := map[grant][]string{}
	for _, role := range roles {
		addMember := func(key grant) {
			members[key] = append(members[key], sqltext.QuoteIdentifier(getStoreRoleName(role.OID, &role.Definition)))
		}
		for _, granted := range role.Memberships {
			group, err := r.getRoleName(ctx, granted.Role)
			if err != nil {
				return err
			}
			if !isBuiltinRole(granted.Role) || slices.Contains(readOnlyBuiltinRoles, group) {
				addMember(grant{group, choose(r.getMajorVersion() >= 16,
					fmt.Sprintf(" WITH INHERIT %t, SET %t, ADMIN %t", granted.Inherit, granted.Set, granted.Admin), choose(granted.Admin, " WITH ADMIN OPTION", ""))})
			}
		}
		if role.Superuser {
			addMember(grant{group: superusersRole})
		}
	}
	for key, names := range members {
		if err := r.exec(ctx, "GRANT %s TO %s%s", key.group, strings.Join(names, ", "), key.options); err != nil {
			return err
		}
	}
	return nil
}

// setRoleSettings stores the database's settings with each role, because settings of the database would reach apply's sessions too.
func (r *reconciler) setRoleSettings(ctx context.Context, roles []*object) error {
	settings := map[string][]string{}
	for _, role := range roles {
		settings[getStoreRoleName(role.OID, &role.Definition)] = choose(role.Login, role.Settings, nil)
	}
	return r.storeRoleSettings(ctx, settings)
}

// dropRetiredRoles drops the roles that the primary has dropped, unless an object still refers to them.
func (r *reconciler) dropRetiredRoles(ctx context.Context) error {
	return r.dropUnusedRoles(ctx, slices.DeleteFunc(slices.Clone(r.changed), func(o *object) bool {
		return o.Class != description.ClassRole || o.Name != "" || o.previous == nil
	}))
}

// dropUnusedRoles tries one statement for all roles, and after a failure one for each.
func (r *reconciler) dropUnusedRoles(ctx context.Context, roles []*object) error {
	if len(roles) == 0 {
		return nil
	}
	names := make([]string, len(roles))
	for index, role := range roles {
		names[index] = role.getPlaceholderName()
	}
	failure, err := r.tryExec(ctx, "DROP ROLE %s", strings.Join(names, ", "))
	for index := 0; index < len(roles) && err == nil; index++ {
		if roles[index].isDropped = failure == ""; failure != "" && len(roles) > 1 {
			err = r.dropUnusedRoles(ctx, roles[index:index+1])
		}
	}
	return err
}

func (r *reconciler) reconcileDatabase(ctx context.Context, database *object) error {
	owner, err := r.getRoleName(ctx, database.Owner)
	if err != nil {
		return err
	}
	return r.withPlaceholderDatabaseName(ctx, func(name string) error {
		if err := r.exec(ctx, "ALTER DATABASE %s OWNER TO %s", name, owner); err != nil {
			return err
		}
		if err := r.reconcileParameterPrivileges(ctx, database); err != nil {
			return err
		}
		return r.setPrivileges(ctx, privilegeTarget{
			name:  "DATABASE " + name,
			query: "SELECT datacl, acldefault('d', datdba) FROM pg_database WHERE datname = current_database()",
			local: map[string]string{superusersRole: "CONNECT", ReaderRole: "CONNECT"},
		}, database.Privileges)
	})
}
