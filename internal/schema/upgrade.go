package schema

import (
	"cmp"
	"context"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// The files upgrade*.go repair the objects that earlier releases have created on a store. docs/formats.md lists all migrations.

// repairEarlierReleases precedes the reconciliation at each start of a replica, which completes what its steps schedule.
func (r *reconciler) repairEarlierReleases(ctx context.Context) error {
	for _, step := range []func(context.Context) error{
		r.retryFailedAdoptions, r.recheckDeniedBuiltins, r.discardIndexesOfEarlierRelease, r.dropUnsafeStatistics,
	} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// discardIndexesOfEarlierRelease runs once after an upgrade. It discards each index that a change which the store has followed can have outdated.
func (r *reconciler) discardIndexesOfEarlierRelease(ctx context.Context) error {
	if result, err := r.conn.Exec(ctx, "UPDATE slipstream.catalog_version SET may_have_outdated_indexes = false WHERE may_have_outdated_indexes"); result.RowsAffected() == 0 {
		return err
	}
	textSearchOIDs, err := pgclient.QueryRows(ctx, r.conn, pgx.RowTo[uint32], "SELECT store_oid FROM slipstream.object WHERE class IN ('dictionary', 'configuration') AND writer <> '0'")
	if len(textSearchOIDs) > 0 {
		err = r.discardTextSearchIndexes(ctx, textSearchOIDs...)
	}
	// The other functions have only names that resolve in pg_catalog.
	if err = cmp.Or(err, r.discardIndexes(ctx, `SELECT unnest(indexes) FROM slipstream.list_indexed_functions(), slipstream.list_pure_functions(function_oid) functions
		WHERE EXISTS (SELECT FROM pg_proc WHERE oid = ANY (functions) AND prosqlbody IS NULL AND (proconfig IS NOT NULL OR strpos(prosrc, '.') > 0))`)); err != nil {
		return err
	}
	type alteredRelation struct {
		OID              uint32
		HasDroppedColumn bool
	}
	relations, err := pgclient.QueryRows(ctx, r.conn, pgx.RowToStructByPos[alteredRelation], `
		SELECT o.oid, has_dropped_column FROM slipstream.object o JOIN pg_class c ON c.oid = store_oid,
			LATERAL (SELECT EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attisdropped)) a(has_dropped_column)
		WHERE class = 'relation' AND `+isColumnTypeSQL+`
			AND (has_dropped_column OR EXISTS (SELECT FROM slipstream.object WHERE parent = o.oid AND class = 'column' AND writer <> '0'))`)
	for _, relation := range relations {
		users, err := r.findTypeUsers(ctx, description.ClassRelation, relation.OID)
		if err = cmp.Or(err, r.discardRowTypeIndexes(ctx, users, choose(relation.HasDroppedColumn, attributeRemoved, attributeAdded))); err != nil {
			return err
		}
	}
	return err
}

// dropUnsafeStatistics drops the objects that an earlier release has created, and createStatisticsObject refuses.
func (r *reconciler) dropUnsafeStatistics(ctx context.Context) error {
	type unsafeObject struct {
		TableID                      uint32
		Name, QualifiedName, Refusal string
	}
	unsafeObjects, err := pgclient.QueryRows(ctx, r.conn, pgx.RowToStructByPos[unsafeObject], `
		SELECT id, stxname::text, format('%s.%I', stxnamespace::regnamespace, stxname), refusal
		FROM (SELECT * FROM pg_statistic_ext WHERE stxnamespace <> $1 OFFSET 0) s JOIN slipstream.table_state ON store_oid = stxrelid,
			slipstream.find_statistics_refusal(stxexprs) refusal WHERE refusal IS NOT NULL`, catalogSchemaOID)
	for _, found := range unsafeObjects {
		described, err := r.listChildren(ctx, found.TableID, description.ClassStatistics)
		if err = cmp.Or(err, r.exec(ctx, "DROP STATISTICS %s", found.QualifiedName)); err != nil {
			return err
		}
		for _, o := range described {
			if o.Name == found.Name {
				o.setFailure(found.Refusal)
			}
		}
	}
	return err
}
