package schema

import (
	"context"
	"fmt"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/sqltext"
)

// reconcileTextSearch gives the store's dictionary the options of o, or its configuration the mappings of o.
func (r *reconciler) reconcileTextSearch(ctx context.Context, o *object) error {
	isEqual, err := pgclient.QueryValue[bool](ctx, r.conn, "SELECT $2 = coalesce("+
		choose(o.Class == description.ClassDictionary, "(SELECT dictinitoption FROM pg_ts_dict WHERE oid = $1)", "slipstream.get_mapping_statements($1)")+", '')",
		o.storeOID, o.Parameters)
	if err != nil || isEqual {
		return err
	}
	// Readers know a member even if its first description arrives now.
	if err := choose(o.Member, r.excludeImplicitUsers, r.excludeReaders)(ctx, o); err != nil {
		return err
	}
	if err := r.invalidateTextSearchUsers(ctx, o); err != nil {
		return err
	}
	if o.Class == description.ClassDictionary {
		return r.exec(ctx, "UPDATE pg_ts_dict SET dictinitoption = nullif(%s, '') WHERE oid = %d", sqltext.QuoteLiteral(o.Parameters), o.storeOID)
	}
	return r.exec(ctx, `DELETE FROM pg_ts_config_map WHERE mapcfg = %[1]d;
		DELETE FROM pg_depend WHERE classid = 'pg_ts_config'::regclass AND objid = %[1]d AND refclassid = 'pg_ts_dict'::regclass;
		%[2]s`, o.storeOID, o.Parameters)
}

// invalidateTextSearchUsers precedes a change of o. That waits for no writer on the primary, so an empty table is copied too,
// unless no other transaction can see it yet.
func (r *reconciler) invalidateTextSearchUsers(ctx context.Context, o *object) error {
	if r.isSeeding {
		return nil
	}
	r.recordTypeChange(o)
	if err := r.discardTextSearchIndexes(ctx, o.storeOID); err != nil {
		return err
	}
	return r.copyTextSearchUsers(ctx, o, func(table *object) (bool, error) {
		if table.creator != r.payload.XID {
			return true, nil
		}
		return r.mayHaveRows(ctx, table)
	})
}

func (o *object) isTextSearch() bool {
	return o.Class == description.ClassDictionary || o.Class == description.ClassConfiguration
}

// refuseBuiltinTextSearch renames the store's own dictionary or configuration, if it has one that could not be made
// to match o. Its name then raises an error, where it would otherwise give other results than on the primary.
func (r *reconciler) refuseBuiltinTextSearch(ctx context.Context, o *object) (isRefused bool, err error) {
	if !o.isTextSearch() || !o.Member {
		return false, nil
	}
	oid, err := r.findStoreOID(ctx, o)
	if oid == 0 {
		return false, choose(pgclient.DescribeFailure(err) == "", err, nil)
	}
	if !r.isSeeding { // Existing objects refer to it by its OID.
		return false, fmt.Errorf("%w: %s", description.ErrReseed, o.failure)
	}
	return true, r.execOn(ctx, "ALTER", &object{ObjectKey: o.ObjectKey, storeOID: oid}, fmt.Sprint("RENAME TO slipstream_refused_", oid))
}
