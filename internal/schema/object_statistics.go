package schema

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// statisticsKinds maps the elements of stxkind to SQL.
var statisticsKinds = map[rune]string{'d': "ndistinct", 'f': "dependencies", 'm': "mcv"}

// reconcileStatistics follows what determines the planner's statistics, and has RunMaintenance analyze the affected tables.
func (r *reconciler) reconcileStatistics(ctx context.Context) error {
	hasChangedObjects := map[uint32]bool{}
	for _, o := range slices.Concat(r.changed, r.dropped) {
		if o.hasChangedStatistics() {
			hasChangedObjects[o.parent] = hasChangedObjects[o.parent] || o.Class == description.ClassStatistics
		}
	}
	for oid, hasObjects := range hasChangedObjects {
		table, err := r.findCreated(ctx, description.ClassRelation, oid)
		if table != nil && table.isTable() {
			err = r.reconcileTableStatistics(ctx, table, hasObjects)
		}
		if err != nil {
			return fmt.Errorf("reconcile the statistics of table %d: %w", oid, err)
		}
	}
	return nil
}

func (o *object) hasChangedStatistics() bool {
	if o.Class != description.ClassStatistics && o.Class != description.ClassColumn {
		return false
	}
	previous := cmp.Or(o.previous, &description.Definition{})
	if o.Class == description.ClassColumn {
		return !o.isDropped && (o.StatisticsTarget != previous.StatisticsTarget || !slices.Equal(o.Options, previous.Options))
	}
	return o.isDropped || o.Name != previous.Name || o.Schema != previous.Schema || o.StatisticsTarget != previous.StatisticsTarget
}

func (r *reconciler) reconcileTableStatistics(ctx context.Context, table *object, hasChangedObjects bool) error {
	for _, column := range r.children[childrenKey{table.OID, description.ClassColumn}] {
		if !column.hasChangedStatistics() {
			continue
		}
		// ALTER TABLE would wait for a vacuum or an index build. The default target is NULL from version 17.
		// The other options belong to the server, such as the LSN in pg_attver.
		if _, err := r.conn.Exec(ctx, `UPDATE pg_attribute SET attstattarget = nullif($3::text, '')::integer,
			attoptions = nullif(ARRAY(SELECT o FROM unnest(attoptions) o WHERE NOT starts_with(o, 'n_distinct')) || $4::text[], '{}') WHERE attrelid = $1 AND attname = $2`,
			table.storeOID, column.Name, cmp.Or(column.StatisticsTarget, choose(r.getMajorVersion() < 17, "-1", "")), column.Options); err != nil {
			return err
		}
	}
	if hasChangedObjects {
		if err := r.replaceStatisticsObjects(ctx, table); err != nil {
			return err
		}
	}
	if r.isSeeding {
		return nil
	}
	// Statistics of an empty table would make the planner scan it sequentially after it has grown.
	_, err := r.conn.Exec(ctx, `INSERT INTO slipstream.installed_table (store_oid) SELECT $1::oid
		WHERE EXISTS (SELECT FROM (SELECT $1 UNION ALL SELECT relid FROM pg_partition_tree($1)) r(oid) WHERE pg_relation_size(oid) > 0)
		EXCEPT SELECT store_oid FROM slipstream.installed_table WHERE xmin = pg_current_xact_id()::xid`, table.storeOID)
	return err
}

// replaceStatisticsObjects finds the store's objects by their names, because ALTER COLUMN TYPE gives them other OIDs on both sides.
func (r *reconciler) replaceStatisticsObjects(ctx context.Context, table *object) error {
	described, err := r.listChildren(ctx, table.OID, description.ClassStatistics)
	if err != nil {
		return err
	}
	unchangedNames := []string{}
	for _, o := range described {
		if !o.hasChangedStatistics() {
			unchangedNames = append(unchangedNames, o.Name)
		}
	}
	// The guards are in pg_catalog.
	statements, err := pgclient.QueryValue[string](ctx, r.conn, `SELECT concat(string_agg(format('DROP STATISTICS %s.%I', stxnamespace::regnamespace, stxname), ';'))
		FROM pg_statistic_ext WHERE stxrelid = $1 AND stxnamespace <> $2 AND stxname::text <> ALL ($3)`, table.storeOID, catalogSchemaOID, unchangedNames)
	if err = cmp.Or(err, r.exec(ctx, "%s", statements)); err != nil {
		return err
	}
	for _, o := range described {
		if o.hasChangedStatistics() {
			failure, err := r.attempt(ctx, func() error { return r.createStatisticsObject(ctx, table, o) })
			if o.setFailure(failure); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *reconciler) createStatisticsObject(ctx context.Context, table, o *object) error {
	if o.Schema == catalogSchemaOID {
		return pgclient.UnsupportedError("it is in pg_catalog")
	}
	name, nameError := r.getQualifiedName(ctx, o)
	tableName, err := r.getRelationName(ctx, table.storeOID)
	if err = cmp.Or(nameError, err); err != nil {
		return err
	}
	// The planner evaluates the expressions' constant parts, also in apply's sessions.
	if err := r.checkExpressions(ctx, o.Expressions, tableName); err != nil {
		return err
	}
	var kinds []string
	for _, kind := range o.Kind {
		if statisticsKinds[kind] != "" {
			kinds = append(kinds, statisticsKinds[kind])
		}
	}
	if err := r.exec(ctx, "CREATE STATISTICS %[1]s %s ON %s FROM %s; ALTER STATISTICS %[1]s SET STATISTICS %[5]s",
		name, choose(len(kinds) == 0, "", "("+strings.Join(kinds, ", ")+")"), o.Expressions, tableName, cmp.Or(o.StatisticsTarget, "-1")); err != nil {
		return err
	}
	refusal, err := pgclient.QueryValue[string](ctx, r.conn,
		"SELECT concat(max(slipstream.find_statistics_refusal(stxexprs))) FROM pg_statistic_ext WHERE stxrelid = $1 AND stxname = $2", table.storeOID, o.Name)
	if refusal != "" {
		return pgclient.UnsupportedError(refusal)
	}
	return err
}
