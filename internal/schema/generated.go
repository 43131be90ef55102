package schema

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"
)

// The log has no values of stored generated columns, so the store computes them. That gives the primary's values
// only if the expression's result never changes. A table is therefore refused if the result depends on the writer's
// session, or if a copy finds other values than it computes, and it is copied when the result can have changed.

// storedExpressionsSQL has a row for each stored generated column of the store.
const storedExpressionsSQL = "pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum AND attgenerated = 's'"

// findGenerationRefusal returns why the store cannot compute one of the table's generated columns, or "".
func (r *reconciler) findGenerationRefusal(ctx context.Context, table *object, columns []*object) (string, error) {
	if !slices.ContainsFunc(columns, func(column *object) bool { return column.Generated == "s" }) {
		return "", nil
	}
	return queryValue[string](ctx, r.conn, `
		SELECT coalesce(min(format('its generated column %I depends on the setting %s of the session that writes it', attname, setting)), '')
		FROM `+storedExpressionsSQL+`, slipstream.find_setting_dependency(adbin::text) setting WHERE adrelid = $1 AND setting IS NOT NULL`, table.storeOID)
}

// touchSettingDependentTables finds the tables that release d656498 has not refused, and findGenerationRefusal does.
func (r *reconciler) touchSettingDependentTables(ctx context.Context) error {
	ids, err := r.listTablesByExpression(ctx, "slipstream.find_setting_dependency(adbin::text) IS NOT NULL")
	for _, id := range ids {
		r.touchTable(id)
	}
	return err
}

// copyTextSearchUsers schedules a copy of each non-empty table whose generated columns use the dictionary or configuration o.
func (r *reconciler) copyTextSearchUsers(ctx context.Context, o *object) error {
	// pg_depend omits the objects of initdb.
	ids, err := r.listTablesByExpression(ctx, `EXISTS (SELECT FROM (
			SELECT format('%L::regdictionary', $1::oid::regdictionary) UNION SELECT format('%L::regconfig', $1::oid::regconfig)
			UNION SELECT format('%L::regconfig', mapcfg::regconfig) FROM pg_ts_config_map WHERE mapdict = $1) c(constant)
		WHERE strpos(pg_get_expr(adbin, adrelid), constant) > 0) AND (state = 'copying' OR pg_relation_size(adrelid) > 0)`, o.storeOID)
	for _, id := range ids {
		r.touchTable(id).hasOutdatedValues = true
	}
	return err
}

// listTablesByExpression returns the replicated tables that have a stored generated column whose pg_attrdef row matches condition.
func (r *reconciler) listTablesByExpression(ctx context.Context, condition string, arguments ...any) ([]uint32, error) {
	return queryRows(ctx, r.conn, pgx.RowTo[uint32], `SELECT id FROM (SELECT id, state, adrelid, adbin FROM `+storedExpressionsSQL+`
		JOIN slipstream.table_state ON store_oid = adrelid AND state <> 'unreplicated' OFFSET 0) e WHERE `+condition, arguments...)
}
