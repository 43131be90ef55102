package schema

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
)

// checkCalls fails unless the store has bound o's SQL text to the user-defined functions that it
// calls on the primary. The text can also parse with another overload, or without a cast.
// oidQuery selects the OID of the store's object in the system catalog.
func (r *reconciler) checkCalls(ctx context.Context, o *object, catalog, oidQuery string, arguments ...any) error {
	actual, err := queryRows(ctx, r.conn, pgx.RowTo[uint32], `
		SELECT function_oid FROM (SELECT DISTINCT coalesce((
			SELECT c.refobjid FROM pg_proc w JOIN pg_proc caller ON caller.pronamespace = w.pronamespace AND caller.proname = (w.proname || '`+callerSuffix+`')::name
			JOIN pg_depend c ON c.classid = 'pg_proc'::regclass AND c.objid = caller.oid AND c.refclassid = 'pg_proc'::regclass
			WHERE w.oid = d.refobjid AND w.pronamespace = 'slipstream'::regnamespace LIMIT 1), d.refobjid)
		FROM pg_depend d WHERE classid = '`+catalog+`'::regclass AND objid = (`+oidQuery+`) AND refclassid = 'pg_proc'::regclass OFFSET 0) f(function_oid)
		WHERE slipstream.is_user_function(function_oid) ORDER BY 1`, arguments...)
	if err != nil {
		return err
	}
	var expected []uint32
	for _, oid := range o.Calls {
		function, err := r.findCreated(ctx, classFunction, oid)
		if err != nil {
			return err
		} else if function == nil {
			return unsupportedError(fmt.Sprintf("it calls a function (OID %d on the primary) that is not replicated", oid))
		}
		expected = append(expected, function.storeOID)
	}
	if slices.Sort(expected); !slices.Equal(actual, expected) {
		return unsupportedError("its text calls other functions than on the primary, because a cast was created or dropped after it; create it again")
	}
	return nil
}

func (r *reconciler) checkFunctionCalls(ctx context.Context, function *object) error {
	return r.checkCalls(ctx, function, "pg_proc", "$1::oid", function.storeOID)
}

// replaceFunction follows a new definition. A placeholder stays if the store cannot create that either.
func (r *reconciler) replaceFunction(ctx context.Context, function *object) error {
	replace := func() error {
		if err := r.checkCatalogOverload(ctx, function); err != nil {
			return err
		}
		if err := r.exec(ctx, "%s", function.Create); err != nil {
			return err
		}
		return r.checkFunctionCalls(ctx, function)
	}
	if function.failure == "" {
		return replace()
	}
	failure, err := r.attempt(ctx, replace)
	function.setFailure(failure)
	return err
}
