package schema

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/sqltext"
)

// The log has no values of stored generated columns, so the store computes them. That gives the primary's values
// only if the expression's result never changes. A table is therefore refused if the result depends on the writer's
// session, or if a copy finds other values than it computes, and it is copied when the result can have changed.

// storedExpressionsSQL has a row for each stored generated column of the store.
const storedExpressionsSQL = "pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum AND attgenerated = 's'"

// generationDependencySQL names what keeps the store from computing such a column, or is NULL. compareLibraries covers a column of time zones.
const generationDependencySQL = `coalesce('the setting ' || slipstream.find_setting_dependency(adbin::text) || ' of the session that writes it',
	slipstream.find_input_dependency(adbin::text, false))`

// generationRefusalSQL returns the reason that generationDependencySQL gives for table $1, or "".
const generationRefusalSQL = `SELECT coalesce(min(format('its generated column %I depends on %s', attname, dependency)), '')
	FROM ` + storedExpressionsSQL + ", " + generationDependencySQL + " dependency WHERE adrelid = $1 AND dependency IS NOT NULL"

// findGenerationRefusal returns why the store cannot compute one of the table's generated columns, or else "" and its RowCheck or nil.
func (r *reconciler) findGenerationRefusal(ctx context.Context, table *object, columns []*object) (string, *tablestate.RowCheck, error) {
	keyCheck, err := r.compareKeyLibraries(ctx, table)
	if err != nil || !slices.ContainsFunc(columns, func(column *object) bool { return column.Generated == "s" }) {
		return "", keyCheck, err
	}
	refusal, err := pgclient.QueryValue[string](ctx, r.conn, generationRefusalSQL, table.storeOID)
	if refusal != "" || err != nil || !table.isLeaf() {
		return refusal, keyCheck, err
	}
	return r.compareLibraries(ctx, table)
}

// touchSettingDependentTables finds the tables that findGenerationRefusal refuses, which an earlier release or other settings may have allowed.
func (r *reconciler) touchSettingDependentTables(ctx context.Context) error {
	ids, err := r.listTablesByExpression(ctx, generationDependencySQL+" IS NOT NULL")
	for _, id := range ids {
		r.touchTable(id)
	}
	return err
}

// copyTextSearchUsers schedules a copy of each table that isAffected accepts, and whose generated columns use the dictionary or configuration o.
func (r *reconciler) copyTextSearchUsers(ctx context.Context, o *object, isAffected func(table *object) (bool, error)) error {
	return r.copyTablesByExpression(ctx, isAffected, "slipstream.uses_text_search(adbin::text, slipstream.add_text_search_users($1))", []uint32{o.storeOID})
}

// copyRowTypeUsers schedules a copy of each table that may have computed a generated value from a whole value of a changed row type.
func (r *reconciler) copyRowTypeUsers(ctx context.Context, users typeUsers) error {
	return r.copyTablesByExpression(ctx, func(table *object) (bool, error) { return r.mayHaveRows(ctx, table) },
		"slipstream.uses_whole_values(adbin::text, $1)", users.typeOIDs)
}

// copyTablesByExpression takes a condition on the pg_attrdef row of a stored generated column, with one parameter.
func (r *reconciler) copyTablesByExpression(ctx context.Context, isAffected func(table *object) (bool, error), condition string, argument any) error {
	storeOIDs, err := pgclient.QueryRows(ctx, r.conn, pgx.RowTo[uint32], "SELECT adrelid FROM (SELECT adrelid, adbin FROM "+storedExpressionsSQL+" OFFSET 0) e WHERE "+condition, argument)
	if err != nil {
		return err
	}
	ids, err := r.findPrimaryRelations(ctx, storeOIDs)
	for _, id := range ids {
		table, err := r.findCreated(ctx, description.ClassRelation, id)
		var needsCopy bool
		if table != nil && table.isLeaf() {
			needsCopy, err = isAffected(table)
		}
		if err != nil {
			return err
		} else if needsCopy {
			r.touchTable(id).hasOutdatedValues = true
		}
	}
	return err
}

// mayHaveRows reports whether the store has rows of a leaf table, or is about to get them.
func (r *reconciler) mayHaveRows(ctx context.Context, table *object) (bool, error) {
	if status, err := r.loadStatus(ctx, table); err != nil || status.State != tablestate.Ready {
		return status.State == tablestate.Copying, err
	}
	name, err := r.getRelationName(ctx, table.storeOID)
	if err != nil {
		return false, err
	}
	return pgclient.QueryValue[bool](ctx, r.conn, "SELECT EXISTS (SELECT FROM ONLY "+name+")")
}

// mayChangeGeneratedValues reports whether the new type of a generated column can compute other values than the leaf table has.
// varchar(n) cuts trailing spaces only from results that have more than n characters. A large table is not searched for one, because apply would wait.
func (r *reconciler) mayChangeGeneratedValues(ctx context.Context, table, column *object) (bool, error) {
	before, after := column.previous.Type, column.Type
	isWiderVarchar := before.ID == pgtype.VarcharOID && (after.ID == pgtype.VarcharOID || after.ID == pgtype.TextOID) &&
		(after.Modifier == -1 || after.Modifier > before.Modifier)
	if keepsValues := column.keepsGeneratedValues(); keepsValues || !isWiderVarchar {
		return !keepsValues, nil
	}
	if status, err := r.loadStatus(ctx, table); err != nil || status.State != tablestate.Ready {
		return true, err
	}
	name, err := r.getRelationName(ctx, table.storeOID)
	if err != nil {
		return false, err
	}
	// Deparsing omits the implicit cast to the column's type.
	expressions, err := pgclient.QueryRows(ctx, r.conn, pgx.RowTo[string],
		"SELECT pg_get_expr(adbin, adrelid) FROM "+storedExpressionsSQL+" WHERE adrelid = $1 AND attname = $2", table.storeOID, column.Name)
	if len(expressions) == 0 {
		return true, err
	}
	const headerBytes = 4 // The modifier of varchar includes them.
	var hasCutValue bool
	failure, err := r.attempt(ctx, func() (err error) {
		hasCutValue, err = pgclient.QueryValue[bool](ctx, r.conn, fmt.Sprintf(`SELECT CASE WHEN slipstream.is_large($1) THEN true
			ELSE EXISTS (SELECT FROM ONLY %s WHERE CASE WHEN length(%s::text) = $2 THEN length((%s)::varchar) > $2 END) END`,
			name, sqltext.QuoteIdentifier(column.Name), expressions[0]), table.storeOID, before.Modifier-headerBytes)
		return err
	})
	return hasCutValue || failure != "", err
}

// keepsGeneratedValues reports whether the column's new type computes what converting the values of its previous type gives.
// The primary only converts them, so they keep the rounding or truncation of that type.
func (c *object) keepsGeneratedValues() bool {
	before, after := c.previous.Type, c.Type
	integers := []uint32{pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID}
	texts := []uint32{pgtype.TextOID, pgtype.VarcharOID}
	return before.ID == after.ID && (before.Modifier == after.Modifier || before.Modifier == -1) ||
		// The lower half of the modifier of numeric is its scale.
		before.ID == pgtype.NumericOID && after.ID == before.ID && after.Modifier != -1 && uint16(before.Modifier) == uint16(after.Modifier) ||
		slices.Contains(integers, before.ID) && slices.Contains(integers, after.ID) ||
		slices.Contains(texts, before.ID) && slices.Contains(texts, after.ID) && before.Modifier == -1
}

// listTablesByExpression returns the replicated tables that have a stored generated column whose pg_attrdef row matches condition.
func (r *reconciler) listTablesByExpression(ctx context.Context, condition string, arguments ...any) ([]uint32, error) {
	return pgclient.QueryRows(ctx, r.conn, pgx.RowTo[uint32], `SELECT id FROM (SELECT id, adbin FROM `+storedExpressionsSQL+`
		JOIN slipstream.table_state ON store_oid = adrelid AND state <> 'unreplicated' OFFSET 0) e WHERE `+condition, arguments...)
}
