package schema

import (
	"context"
	"fmt"
	"strings"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/sqltext"
)

// A cast ignores search_path, so any statement of the store's superuser could call its function.
// The store's cast therefore has a wrapper as its function. In the superuser's sessions the wrapper
// converts through the text form, as PostgreSQL does without a cast. In others it calls the
// caller, a function whose parsed body refers to the user's function by OID. The wrapper is in
// PL/pgSQL, which does not plan a branch that it skips: planning can evaluate functions.
const callerSuffix = "_caller"

var castContexts = map[string]string{"a": "AS ASSIGNMENT", "i": "AS IMPLICIT"}

func getWrapperName(cast *object) string { return fmt.Sprint("slipstream.cast_", cast.OID) }

// castTypes are the store's names of a cast's types.
type castTypes struct{ source, target string }

func (r *reconciler) resolveCastTypes(ctx context.Context, cast *object) (types castTypes, err error) {
	if types.source, err = r.resolveReference(ctx, cast.Type); err != nil {
		return types, err
	}
	types.target, err = r.resolveReference(ctx, cast.Target)
	return types, err
}

func (r *reconciler) createCast(ctx context.Context, cast *object) error {
	types, err := r.resolveCastTypes(ctx, cast)
	if err != nil {
		return err
	}
	if cast.Member { // The store's script has created it, unless it was added to the extension.
		oid, err := pgclient.QueryValue[uint32](ctx, r.conn, `SELECT coalesce(max(objid), 0) FROM pg_cast k JOIN pg_depend ON classid = k.tableoid AND objid = k.oid AND deptype = 'e'
			WHERE castsource = $1::text::regtype AND casttarget = $2::text::regtype`, types.source, types.target)
		if cast.setStoreOID(oid); oid != 0 || err != nil {
			return err
		}
	}
	if cast.Function == 0 {
		return r.defineCast(ctx, cast, types, choose(cast.Kind == "i", "WITH INOUT", "WITHOUT FUNCTION"))
	}
	function, err := r.find(ctx, description.ObjectKey{Class: description.ClassFunction, OID: cast.Function})
	if err != nil {
		return err
	}
	signature := cast.Signature
	if function != nil {
		if signature, err = pgclient.QueryValue[string](ctx, r.conn, "SELECT $1::oid::regprocedure::text", function.storeOID); err != nil {
			return err
		}
	}
	var name, attributes string
	var argumentTypes []string
	// The wrapper is never IMMUTABLE, so no index or generated column can contain it.
	if err := r.conn.QueryRow(ctx, `
		SELECT coalesce(max(format('%s.%I', pronamespace::regnamespace, proname)), ''),
		       coalesce(max(CASE provolatile WHEN 'v' THEN 'VOLATILE' ELSE 'STABLE' END || CASE proparallel WHEN 's' THEN ' PARALLEL SAFE' ELSE '' END), ''),
		       max(ARRAY(SELECT format_type(t, -1) FROM unnest(proargtypes::oid[]) t))
		FROM pg_proc WHERE oid = to_regprocedure(nullif($1, '-'))`, signature).Scan(&name, &attributes, &argumentTypes); err != nil {
		return err
	}
	if name == "" {
		return pgclient.UnsupportedError("its function " + cast.Signature + " is not replicated")
	}
	// A cast's function can also take the type modifier, and whether the cast is explicit.
	extraArguments := strings.Join([]string{"", ", $2", ", $3"}[:len(argumentTypes)], "")
	parameters := strings.Join(append([]string{types.source}, argumentTypes[1:]...), ", ")
	caller := getWrapperName(cast) + callerSuffix
	if err := r.exec(ctx, "CREATE FUNCTION %s(%s) RETURNS %s %s RETURN %s($1::%s%s)",
		caller, parameters, types.target, attributes, name, argumentTypes[0], extraArguments); err != nil {
		return err
	}
	return r.defineWrappedCast(ctx, cast, types, parameters, attributes, "RETURN "+caller+"($1"+extraArguments+")")
}

// createPlaceholderCast keeps a cast to or from a string type from using the text form instead.
func (r *reconciler) createPlaceholderCast(ctx context.Context, cast *object) error {
	types, err := r.resolveCastTypes(ctx, cast)
	if err != nil {
		return err
	}
	return r.defineWrappedCast(ctx, cast, types, types.source, "STABLE", formatRefusal(cast))
}

// defineWrappedCast creates the cast with a wrapper that runs readerStatement in readers' sessions.
func (r *reconciler) defineWrappedCast(ctx context.Context, cast *object, types castTypes, parameters, attributes, readerStatement string) error {
	targetOID, err := pgclient.QueryValue[uint32](ctx, r.conn, "SELECT $1::text::regtype::oid", types.target)
	if err != nil {
		return err
	}
	wrapper := getWrapperName(cast) + "(" + parameters + ")"
	body := fmt.Sprintf(`DECLARE
		converted record;
	BEGIN
		IF session_user OPERATOR(pg_catalog.<>) 'slipstream_store' THEN
			%s;
		END IF;
		EXECUTE pg_catalog.format('SELECT %%L::%%s AS value', $1, pg_catalog.format_type(%d, -1)) INTO converted;
		RETURN converted.value;
	END`, readerStatement, targetOID)
	if err := r.exec(ctx, "CREATE FUNCTION %s RETURNS %s %s LANGUAGE plpgsql AS %s", wrapper, types.target, attributes, sqltext.QuoteLiteral(body)); err != nil {
		return err
	}
	return r.defineCast(ctx, cast, types, "WITH FUNCTION "+wrapper)
}

func (r *reconciler) defineCast(ctx context.Context, cast *object, types castTypes, method string) error {
	if err := r.exec(ctx, "CREATE CAST (%s AS %s) %s %s", types.source, types.target, method, castContexts[cast.Context]); err != nil {
		return err
	}
	oid, err := pgclient.QueryValue[uint32](ctx, r.conn, "SELECT oid FROM pg_cast WHERE castsource = $1::text::regtype AND casttarget = $2::text::regtype",
		types.source, types.target)
	cast.setStoreOID(oid)
	return err
}

// dropCastFunctions drops a dropped cast's wrapper and caller, unless an object still calls the
// wrapper: on the primary, a view outlives the casts that it uses.
func (r *reconciler) dropCastFunctions(ctx context.Context, cast *object) error {
	_, err := r.tryExec(ctx, "DROP FUNCTION IF EXISTS %[1]s, %[1]s%[2]s RESTRICT", getWrapperName(cast), callerSuffix)
	return err
}
