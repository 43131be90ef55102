package schema

import (
	"context"
	"fmt"
	"reflect"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// reconcileBuiltinPrivileges follows the privileges on catalogs and built-in functions. A seed leaves them to
// ApplyOptions, before which the replica has revoked what no reader may have.
func (r *reconciler) reconcileBuiltinPrivileges(ctx context.Context) error {
	if !r.hasBuiltinPrivilegeWork() {
		return nil
	}
	described, err := r.find(ctx, description.ObjectKey{Class: description.ClassBuiltinPrivileges})
	if described == nil {
		return err
	}
	described.setFailure("") // A replica of release d656498 records one for this class.
	isApplied, err := r.restoreChangedBuiltins(ctx, described)
	if err != nil {
		return err
	}
	types := []typeGrantees{}
	for _, builtin := range described.BuiltinObjects {
		if isApplied[builtinKey{builtin.Class, builtin.Schema, builtin.Name, builtin.Detail}] {
			continue
		}
		var roles, privileges []string
		for _, granted := range builtin.Privileges {
			role, err := r.getRoleName(ctx, granted.Role)
			if err != nil {
				return err
			}
			roles, privileges = append(roles, role), append(privileges, granted.Privilege)
		}
		if builtin.Class == description.ClassType {
			types = append(types, typeGrantees{builtin.Schema, builtin.Name, roles})
		} else if _, err := r.conn.Exec(ctx, "SELECT slipstream.set_builtin_privileges($1, $2, $3, $4, $5, $6)",
			builtin.Class, builtin.Schema, builtin.Name, builtin.Detail, roles, privileges); err != nil {
			return fmt.Errorf("set the privileges on %s %s.%s: %w", builtin.Class, builtin.Schema, builtin.Name, err)
		}
	}
	_, err = r.conn.Exec(ctx, "SELECT slipstream.set_type_privileges($1)", types)
	return err
}

// builtinKey identifies a BuiltinObject.
type builtinKey struct {
	Class                description.Class
	Schema, Name, Detail string
}

// restoreChangedBuiltins restores the initial privileges of the objects whose entries have changed, and returns the objects that keep the primary's.
// It compares all entries of a name together, because one entry can apply to several overloads. A start restores all objects.
func (r *reconciler) restoreChangedBuiltins(ctx context.Context, described *object) (map[builtinKey]bool, error) {
	var keptNames []string
	if !r.isStarting() && described.previous != nil {
		previous := groupBuiltinsByName(described.previous.BuiltinObjects)
		for name, entries := range groupBuiltinsByName(described.BuiltinObjects) {
			if reflect.DeepEqual(entries, previous[name]) {
				keptNames = append(keptNames, name)
			}
		}
	}
	keys, err := pgclient.QueryRows(ctx, r.conn, pgx.RowToStructByPos[builtinKey], "SELECT * FROM slipstream.restore_builtin_privileges($1)", keptNames)
	isApplied := make(map[builtinKey]bool, len(keys))
	for _, key := range keys {
		isApplied[key] = true
	}
	return isApplied, err
}

// groupBuiltinsByName omits types, for which slipstream.set_type_privileges finds the difference.
func groupBuiltinsByName(builtins []description.BuiltinObject) map[string][]description.BuiltinObject {
	groups := map[string][]description.BuiltinObject{}
	for _, builtin := range builtins {
		if builtin.Class != description.ClassType {
			groups[builtin.Name] = append(groups[builtin.Name], builtin)
		}
	}
	return groups
}

// typeGrantees is an element of the argument of slipstream.set_type_privileges.
type typeGrantees struct {
	Schema string   `json:"schema_name"`
	Name   string   `json:"type_name"`
	Roles  []string `json:"roles"`
}

func (r *reconciler) hasBuiltinPrivilegeWork() bool {
	return !r.isSeeding && (r.isStarting() || r.hasChanged(description.ClassBuiltinPrivileges))
}

func (r *reconciler) hasChanged(changedClass description.Class) bool {
	return slices.ContainsFunc(r.changed, func(o *object) bool { return o.Class == changedClass })
}
