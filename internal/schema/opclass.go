package schema

import (
	"context"
	"fmt"
)

// classOperatorClass is that of a default B-tree operator class for a user's type that a built-in class would otherwise sort.
// The store has only a placeholder, which the description's storeOID does not record.
const classOperatorClass class = "opclass"

const errDefaultOperatorClass = unsupportedError("replicas cannot sort or group by a user-defined default operator class; put it in an extension")

// createPlaceholderOperatorClass keeps values that come from no table from being sorted or grouped by the built-in class.
// The class, its family and its support function have one name.
func (r *reconciler) createPlaceholderOperatorClass(ctx context.Context, o *object) error {
	typeName, err := r.resolveReference(ctx, o.Type)
	if err != nil {
		return err
	}
	name := getRefusalFunctionName(o)
	support := fmt.Sprintf("%s(%s, %[2]s)", name, typeName)
	if err := r.exec(ctx, "CREATE FUNCTION %[1]s RETURNS integer %[2]s; CREATE FUNCTION %[3]s_operator(%[4]s, %[4]s) RETURNS boolean %[2]s",
		support, formatRefusalBody(o), name, typeName); err != nil {
		return err
	}
	members := "FUNCTION 1 " + support
	for index, operator := range []string{"<", "<=", "=", ">=", ">"} {
		if err := r.exec(ctx, "CREATE OPERATOR slipstream.%s (FUNCTION = %s_operator, LEFTARG = %[3]s, RIGHTARG = %[3]s)", operator, name, typeName); err != nil {
			return err
		}
		members += fmt.Sprintf(", OPERATOR %d slipstream.%s", index+1, operator)
	}
	return r.exec(ctx, "CREATE OPERATOR CLASS %s DEFAULT FOR TYPE %s USING btree AS %s", name, typeName, members)
}

func (r *reconciler) dropPlaceholderOperatorClass(ctx context.Context, o *object) error {
	return r.exec(ctx, "DROP OPERATOR FAMILY IF EXISTS %[1]s USING btree CASCADE; DROP FUNCTION IF EXISTS %[1]s, %[1]s_operator CASCADE", getRefusalFunctionName(o))
}
