package schema

import (
	"context"
	"fmt"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/sqltext"
)

// classOperatorClass is that of a default B-tree or hash operator class, which is its Kind. Earlier releases omit the Kind of a B-tree class.
// The store has only a placeholder, which the description's storeOID does not record.
const classOperatorClass description.Class = "opclass"

const errDefaultOperatorClass = pgclient.UnsupportedError("replicas cannot sort or group by a user-defined default operator class; put it in an extension")

// createPlaceholderOperatorClass makes the sorting or grouping of values that come from no table a refusal.
// Without it a built-in class would apply, or the parser would raise an error that a handler can hide.
// The class, its family and its support function have one name.
func (r *reconciler) createPlaceholderOperatorClass(ctx context.Context, o *object) error {
	typeName, err := r.resolveReference(ctx, o.Type)
	if err != nil {
		return err
	}
	name := getRefusalFunctionName(o)
	if o.Kind == "hash" {
		return r.exec(ctx, `CREATE FUNCTION %[1]s(%[2]s) RETURNS integer %[3]s; CREATE FUNCTION %[1]s_1(%[2]s, %[2]s) RETURNS boolean %[3]s;
			CREATE OPERATOR slipstream.== (FUNCTION = %[1]s_1, LEFTARG = %[2]s, RIGHTARG = %[2]s, HASHES);
			CREATE OPERATOR CLASS %[1]s DEFAULT FOR TYPE %[2]s USING hash AS OPERATOR 1 slipstream.==, FUNCTION 1 %[1]s(%[2]s)`, name, typeName, formatRefusalBody(o))
	}
	support := fmt.Sprintf("%s(%s, %[2]s)", name, typeName)
	if err := r.exec(ctx, "CREATE FUNCTION %s RETURNS integer %s", support,
		formatComparisonBody(o, "CASE WHEN $1 OPERATOR(pg_catalog.<) $2 THEN -1 WHEN $1 OPERATOR(pg_catalog.>) $2 THEN 1 ELSE 0 END")); err != nil {
		return err
	}
	members := "FUNCTION 1 " + support
	for index, operator := range []string{"<", "<=", "=", ">=", ">"} {
		if err := r.exec(ctx, `CREATE FUNCTION %[2]s_%[3]d(%[4]s, %[4]s) RETURNS boolean %[5]s;
			CREATE OPERATOR slipstream.%[1]s (FUNCTION = %[2]s_%[3]d, LEFTARG = %[4]s, RIGHTARG = %[4]s)`,
			operator, name, index+1, typeName, formatComparisonBody(o, "$1 OPERATOR(pg_catalog."+operator+") $2")); err != nil {
			return err
		}
		members += fmt.Sprintf(", OPERATOR %d slipstream.%s", index+1, operator)
	}
	return r.exec(ctx, "CREATE OPERATOR CLASS %s DEFAULT FOR TYPE %s USING btree AS %s", name, typeName, members)
}

func (r *reconciler) dropPlaceholderOperatorClass(ctx context.Context, o *object) error {
	return r.exec(ctx, `DROP OPERATOR FAMILY IF EXISTS %[1]s USING btree CASCADE; DROP OPERATOR FAMILY IF EXISTS %[1]s USING hash CASCADE;
		DROP FUNCTION IF EXISTS %[1]s, %[1]s_1, %[1]s_2, %[1]s_3, %[1]s_4, %[1]s_5 CASCADE`, getRefusalFunctionName(o))
}

// formatComparisonBody is formatRefusalBody, except that Slipstream's own statements, which sort built-in types, get builtinExpression.
func formatComparisonBody(o *object, builtinExpression string) string {
	if o.Type.ID >= change.FirstUserOID {
		return formatRefusalBody(o)
	}
	return "LANGUAGE plpgsql AS " + sqltext.QuoteLiteral(
		"BEGIN IF SESSION_USER OPERATOR(pg_catalog.=) 'slipstream_store' THEN RETURN "+builtinExpression+"; END IF; "+formatRefusal(o)+"; END")
}
