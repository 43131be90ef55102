package schema

import (
	"cmp"
	"context"
	"errors"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/tablestate"
)

// PostGIS's immutable functions read spatial_ref_sys, and a session keeps the projections that it has used. So a trigger rejects
// apply's changes of existing rows there. Apply then starts again with new sessions, without the trigger, and without the index
// entries and generated values that can depend on those rows. RunMaintenance enables the trigger again.

var errRedefinedReferenceSystem = errors.New("a spatial reference system was redefined")

// findRedefinedReferenceSystems returns the ID of spatial_ref_sys if err is that trigger's.
func findRedefinedReferenceSystems(err error) (_ change.TableID, isFound bool) {
	serverError, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || serverError.Code != "SS010" {
		return 0, false
	}
	id, err := strconv.ParseUint(serverError.Detail, 10, 32)
	return change.TableID(id), err == nil
}

func (s session) setReferenceSystemTrigger(ctx context.Context, isEnabled bool) error {
	return s.exec(ctx, "SELECT slipstream.set_reference_system_trigger(%t)", isEnabled)
}

func (s session) discardReferenceSystemUsers(ctx context.Context) error {
	indexOIDs, err := pgclient.QueryRows(ctx, s.conn, pgx.RowTo[uint32], `SELECT indexrelid FROM pg_index JOIN slipstream.table_state ON store_oid = indrelid AND is_leaf
		WHERE CASE WHEN indexprs IS NOT NULL OR indpred IS NOT NULL THEN slipstream.uses_reference_systems(concat(indexprs, indpred)) END`)
	for index := 0; index < len(indexOIDs) && err == nil; index++ {
		err = s.retireIndex(ctx, indexOIDs[index])
	}
	if err != nil {
		return err
	}
	ids, err := newReconciler(s.conn, Options{}).listTablesByExpression(ctx, "slipstream.uses_reference_systems(adbin::text)")
	for index := 0; index < len(ids) && err == nil; index++ {
		err = tablestate.RequestCopy(ctx, s.conn, change.TableID(ids[index]), tablestate.CauseOutdatedValues, "")
	}
	return cmp.Or(err, s.setReferenceSystemTrigger(ctx, false))
}
