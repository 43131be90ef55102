package schema

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// unlinkProxyRoles precedes the changes of roles. sql/store_proxy_roles.sql explains the proxies.
func (r *reconciler) unlinkProxyRoles(ctx context.Context) error {
	if !r.hasRoleWork() {
		return nil
	}
	return r.exec(ctx, "SELECT slipstream.unlink_proxy_roles()")
}

func (r *reconciler) hasRoleWork() bool {
	return r.isStarting() || slices.ContainsFunc(r.changed, func(o *object) bool {
		return o.Class == description.ClassRole && !o.hasOnlyNewLoginOptions() ||
			o.previous != nil && (!slices.Equal(o.MonitorRoles, o.previous.MonitorRoles) || !slices.Equal(o.BuiltinMemberships, o.previous.BuiltinMemberships))
	})
}

// reconcileProxyRoles keeps the members of a superuser role from inheriting its access to everything. It reads the saved descriptions.
func (r *reconciler) reconcileProxyRoles(ctx context.Context) error {
	if len(r.changed)+len(r.dropped)+len(r.tables) == 0 {
		return nil
	}
	hasCreated, obsoleteProxies := false, []uint32{}
	if r.hasRoleWork() {
		if err := r.conn.QueryRow(ctx, "SELECT * FROM slipstream.link_proxy_roles($1)", readOnlyBuiltinRoles).Scan(&hasCreated, &obsoleteProxies); err != nil {
			return err
		}
		if err := r.exec(ctx, "SELECT slipstream.link_superusers_to_all_roles(), slipstream.link_monitor_role(), slipstream.link_builtin_roles()"); err != nil {
			return err
		}
	}
	if hasProxies, err := pgclient.QueryValue[bool](ctx, r.conn, "SELECT EXISTS (SELECT FROM slipstream.list_proxy_roles())"); !hasProxies {
		return err
	}
	database := r.findChangedDatabase()
	hasNewDatabaseOwner := database != nil && database.previous != nil && database.Owner != database.previous.Owner
	var objectOIDs []uint32 // nil means all.
	if !hasCreated && len(obsoleteProxies) == 0 && !hasNewDatabaseOwner && !r.hasBuiltinPrivilegeWork() {
		objectOIDs = []uint32{}
		for _, o := range r.objects {
			if o.Class == description.ClassRelation || o.Class == description.ClassFunction {
				objectOIDs = append(objectOIDs, o.storeOID)
			}
		}
	}
	statements, err := r.prepareProxyPolicies(ctx, objectOIDs, obsoleteProxies)
	if err != nil {
		return err
	}
	if _, err := r.conn.Exec(ctx, "SELECT slipstream.copy_proxy_privileges($1, $2)", objectOIDs, obsoleteProxies); err != nil {
		return err
	}
	drops, err := pgclient.QueryRows(ctx, r.conn, pgx.RowTo[string], "SELECT 'DROP ROLE ' || unnest($1::oid[])::regrole", obsoleteProxies)
	for _, statement := range append(statements, drops...) {
		if err == nil {
			err = r.exec(ctx, "%s", statement)
		}
	}
	return err
}

// prepareProxyPolicies excludes the readers of the tables whose proxies' policies are outdated, and returns the statements that update those.
func (r *reconciler) prepareProxyPolicies(ctx context.Context, relationOIDs, obsoleteProxies []uint32) (statements []string, _ error) {
	type policyChange struct {
		TableOID  uint32
		Statement string
	}
	changes, err := pgclient.QueryRows(ctx, r.conn, pgx.RowToStructByPos[policyChange], "SELECT * FROM slipstream.list_proxy_policy_statements($1, $2)", relationOIDs, obsoleteProxies)
	for _, next := range changes {
		if statements = append(statements, next.Statement); err == nil && r.barrier != nil {
			err = r.excludeTableReaders(ctx, next.TableOID)
		}
	}
	return statements, err
}
