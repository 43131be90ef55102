package schema

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// loginTrigger is an enabled event trigger on login.
type loginTrigger struct {
	Name     string
	Function uint32
}

// reconcileLoginTriggers creates the primary's login event triggers, which the store then fires in readers' sessions as a standby does.
// They do not fire for the store's superuser, whose session_replication_role is replica.
func (r *reconciler) reconcileLoginTriggers(ctx context.Context, triggers []loginTrigger) error {
	names, functionOIDs := make([]string, len(triggers)), make([]uint32, len(triggers))
	for index, trigger := range triggers {
		function, err := r.findCreated(ctx, classFunction, trigger.Function)
		if err != nil {
			return err
		}
		if names[index] = trigger.Name; function != nil {
			functionOIDs[index] = function.storeOID
		}
	}
	statements, err := queryRows(ctx, r.conn, pgx.RowTo[string], `
		WITH actual AS (SELECT evtname, evtfoid FROM pg_event_trigger WHERE evtevent = 'login'),
		expected AS (
			SELECT name::name, coalesce(p.oid, 'slipstream.refuse_login'::regproc) FROM unnest($1::text[], $2::oid[]) t(name, function_oid)
			LEFT JOIN pg_proc p ON p.oid = function_oid AND prorettype = 'event_trigger'::regtype)
		SELECT format(template, name, function_oid::regprocedure) FROM (
			SELECT 1, 'DROP EVENT TRIGGER %I', * FROM (TABLE actual EXCEPT TABLE expected) dropped
			UNION ALL SELECT 2, 'CREATE EVENT TRIGGER %I ON login EXECUTE FUNCTION %s', * FROM (TABLE expected EXCEPT TABLE actual) created
		) s(step, template, name, function_oid) ORDER BY step`, names, functionOIDs)
	for _, statement := range statements {
		if err := r.exec(ctx, "%s", statement); err != nil {
			return fmt.Errorf("%s: %w", statement, err)
		}
	}
	return err
}
