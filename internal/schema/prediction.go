package schema

import (
	"cmp"
	"context"
	"errors"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/migration"
	"slipstream/internal/schema/script"
)

// Preflight runs the store's checks of a table's definition on the primary's catalogs, with temporary copies of the store's functions.

// PredictedRefusal is a table that a store with the primary's versions of all libraries refuses.
type PredictedRefusal struct {
	// Name is quoted and schema-qualified.
	Name, Reason string
}

// listComputedTablesSQL has the tables with a partition key or a generated column. It also returns a user-defined function or operator
// class in one of those, for which the store would fail to create the table or the column.
const listComputedTablesSQL = `
SELECT table_oid, table_oid::regclass::text, (SELECT relkind = 'p' FROM pg_class WHERE oid = table_oid), coalesce((
		SELECT sha256(textsend(string_agg(ROW(attname, adbin, ARRAY(SELECT (input.attnum, input.attname, input.atttypid, input.attcollation) FROM pg_attribute input
			WHERE input.attrelid = adrelid AND strpos(adbin::text, format(' :varattno %s ', input.attnum)) > 0 ORDER BY input.attnum))::text, ',' ORDER BY attnum)))
		FROM ` + storedExpressionsSQL + ` WHERE adrelid = table_oid), ''),
	coalesce(min(slipstream.find_user_function(catalog, object_oid)), ''),
	coalesce((SELECT min(slipstream.get_object_name('pg_opclass', class_oid)) FROM pg_partitioned_table, unnest(partclass::oid[]) class_oid
		WHERE partrelid = table_oid AND slipstream.is_user_defined('pg_opclass', class_oid)), '')
FROM (SELECT adrelid, x.* FROM pg_attribute JOIN pg_attrdef d ON adrelid = attrelid AND adnum = attnum,
		-- Before version 15 the dependencies are the column's.
		LATERAL (VALUES (d.tableoid::regclass, d.oid), ('pg_class', attrelid)) x WHERE attgenerated <> ''
	UNION ALL SELECT partrelid, 'pg_class', partrelid FROM pg_partitioned_table) expression(table_oid, catalog, object_oid)
WHERE (SELECT relpersistence FROM pg_class WHERE oid = table_oid) <> 't' GROUP BY 1 ORDER BY 2`

// listMissingTypeUsersSQL has the tables with a type that a store cannot create: the row type of one of the tables $1, or a range
// with a user-defined operator class.
const listMissingTypeUsersSQL = `
SELECT DISTINCT ON (1) attrelid::regclass::text, format('column %I holds type %s, which is not replicated', attname, contained.oid::regtype)
FROM (SELECT DISTINCT atttypid FROM pg_attribute WHERE atttypid >= 16384) used
CROSS JOIN slipstream.expand_types(ARRAY[atttypid]) contained JOIN pg_attribute USING (atttypid) JOIN pg_class c ON c.oid = attrelid
WHERE relkind IN ('r', 'p', 'm') AND relpersistence <> 't' AND contained.oid IN (SELECT reltype FROM pg_class WHERE oid = ANY ($1)
	UNION SELECT rngtypid FROM pg_range WHERE slipstream.is_user_defined('pg_opclass', rngsubopc)) ORDER BY 1, attnum`

const hasPredictionCandidateSQL = `SELECT EXISTS (SELECT FROM pg_partitioned_table)
	OR EXISTS (SELECT FROM pg_attribute WHERE attgenerated <> '') OR EXISTS (SELECT FROM pg_range WHERE rngsubopc >= 16384)`

// predictionSettingsSQL keeps event triggers from firing, as far as the role may.
const predictionSettingsSQL = `SET LOCAL lock_timeout = '100ms'; SET LOCAL slipstream.is_scan = on;
SELECT set_config('session_replication_role', 'replica', true) WHERE current_setting('is_superuser')::boolean;`

// PredictRefusals leaves nothing behind on the primary, which is outside a transaction. It can need the TEMPORARY privilege.
// It skips the check of time zones for a table that is locked exclusively.
func PredictRefusals(ctx context.Context, primary *pgx.Conn) (refusals []PredictedRefusal, err error) {
	if hasCandidate, err := pgclient.QueryValue[bool](ctx, primary, hasPredictionCandidateSQL); !hasCandidate {
		return nil, err
	}
	defer func() {
		_, rollbackErr := primary.Exec(ctx, "ROLLBACK")
		err = cmp.Or(err, rollbackErr)
	}()
	if _, err := primary.Exec(ctx, "BEGIN READ WRITE;"+script.FormatSettings("SET LOCAL ", ";")+predictionSettingsSQL+
		"CREATE TEMPORARY TABLE input_setting (name text, value text);"+
		migration.FormatTemporaryFunctions(
			listComputedTablesSQL+listMissingTypeUsersSQL+hashesEnumSQL+generationRefusalSQL+listGeneratedColumnsSQL)); err != nil {
		return nil, err
	}
	tables, err := pgclient.QueryRows(ctx, primary, pgx.RowToStructByPos[computedTable], migration.UseTemporarySchema(listComputedTablesSQL))
	if err != nil {
		return nil, err
	}
	var incompleteOIDs []uint32
	reasons := map[string]string{"": ""} // The tables of a large schema have few distinct expressions.
	for _, table := range tables {
		reason, err := table.predictCreationFailure(ctx, primary)
		if reason != "" {
			incompleteOIDs = append(incompleteOIDs, table.OID)
		} else if known, isKnown := reasons[string(table.ExpressionHash)]; isKnown {
			reason = known
		} else if err == nil {
			var isComplete bool
			if reason, isComplete, err = table.predictGenerationRefusal(ctx, primary); isComplete {
				reasons[string(table.ExpressionHash)] = reason
			}
		}
		if err != nil {
			return nil, err
		} else if reason != "" {
			refusals = append(refusals, PredictedRefusal{table.Name, reason})
		}
	}
	typeUsers, err := pgclient.QueryRows(ctx, primary, pgx.RowToStructByPos[PredictedRefusal],
		migration.UseTemporarySchema(listMissingTypeUsersSQL), incompleteOIDs)
	return append(refusals, typeUsers...), err
}

// computedTable is a row of listComputedTablesSQL.
type computedTable struct {
	OID           uint32
	Name          string
	IsPartitioned bool
	// ExpressionHash covers all that predictGenerationRefusal reads. It is empty without a stored generated column.
	ExpressionHash              []byte
	UserFunction, OperatorClass string
}

// predictCreationFailure returns why a store cannot create the table with all of its columns, or "".
func (t computedTable) predictCreationFailure(ctx context.Context, primary *pgx.Conn) (string, error) {
	if t.UserFunction != "" {
		return "a generated column or its partition key: " + describeUserFunction(t.UserFunction).Error(), nil
	} else if t.OperatorClass != "" {
		return "its partition key has the user-defined operator class " + t.OperatorClass, nil
	} else if !t.IsPartitioned {
		return "", nil
	}
	hashesEnum, err := pgclient.QueryValue[bool](ctx, primary, migration.UseTemporarySchema(hashesEnumSQL), t.OID)
	return choose(hashesEnum, errHashedEnum.Error(), ""), err
}

// predictGenerationRefusal stands for findGenerationRefusal. isComplete is unset if the table is locked.
func (t computedTable) predictGenerationRefusal(ctx context.Context, primary *pgx.Conn) (reason string, isComplete bool, err error) {
	reason, err = pgclient.QueryValue[string](ctx, primary, migration.UseTemporarySchema(generationRefusalSQL), t.OID)
	if err != nil || reason != "" {
		return reason, true, err
	}
	if _, err := primary.Exec(ctx, "SAVEPOINT deparsing"); err != nil { // Its rollback releases the table's lock.
		return "", false, err
	}
	columns, err := pgclient.QueryRows(ctx, primary, pgx.RowToStructByPos[generatedColumn],
		migration.UseTemporarySchema(listGeneratedColumnsSQL), t.OID)
	if failure, isServerError := errors.AsType[*pgconn.PgError](err); err != nil && (!isServerError || failure.Code != pgerrcode.LockNotAvailable) {
		return "", false, err
	}
	for _, column := range columns {
		reason = cmp.Or(reason, column.findRefusal(column.findZoneDifference()))
	}
	_, err = primary.Exec(ctx, "ROLLBACK TO deparsing; RELEASE deparsing")
	return reason, len(columns) > 0, err
}
