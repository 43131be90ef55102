package schema

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/sqltext"
)

// The store computes generated values and partition keys with its own libraries. A result is trusted only if each library that its
// expression uses has the primary's version. Otherwise the primary confirms every row that apply writes (rowcomparison.go), and a table
// whose rows it cannot confirm is refused. A row that fails is left to a copy, which compares the values that the primary has stored.
//
// The primary's versions are in the database's description, which a relay renews before replicas publish a commit that follows a restart.
// Time zone data has no version, so it always counts as different. Apply itself compares the libraries that PostGIS loads.
// Both can differ between two sessions of the primary, so a value that depends on them has to arrive with its row, or pass libraries_files.go.

const zoneRules = "the rules of a time zone, whose version cannot be compared"

// libraryVersions is a result of slipstream.describe_libraries.
type libraryVersions = map[string]string

// getPrimaryLibraries returns only the major version for a description by an earlier release.
func getPrimaryLibraries(database *description.Definition) libraryVersions {
	if database.Libraries == nil && database.MajorVersion != 0 {
		return libraryVersions{"PostgreSQL": strconv.Itoa(database.MajorVersion)}
	}
	return database.Libraries
}

// findDifferences describes each library that has another version in store, by its name. It omits an extension that one server lacks.
func findDifferences(primary, store libraryVersions) map[string]string {
	differences := map[string]string{}
	for name, version := range primary {
		if storeVersion, isInstalled := store[name]; isInstalled && storeVersion != version {
			differences[name] = fmt.Sprintf("%s, whose version is %q on the primary and %q on this replica", name, version, storeVersion)
		}
	}
	return differences
}

// loadLibraryDifferences returns the result of findDifferences for the primary and the store.
func (r *reconciler) loadLibraryDifferences(ctx context.Context) (map[string]string, error) {
	if r.libraryDifferences != nil {
		return r.libraryDifferences, nil
	}
	database, err := r.find(ctx, description.ObjectKey{Class: description.ClassDatabase})
	if database == nil {
		return nil, err
	}
	storeVersions, err := pgclient.QueryValue[libraryVersions](ctx, r.conn, "SELECT slipstream.describe_libraries()")
	if err == nil {
		r.libraryDifferences = findDifferences(getPrimaryLibraries(&database.Definition), storeVersions)
	}
	return r.libraryDifferences, err
}

// libraryUse is what an expression's result depends on.
type libraryUse struct {
	// Libraries is the result of slipstream.list_libraries.
	Libraries []string
	// UsesZones is set if Expression passes the name of a time zone to a function.
	UsesZones  bool
	Expression string
}

// findDifference returns the first library that can give the store another result than the primary, or "".
func (r *reconciler) findDifference(ctx context.Context, use libraryUse) (string, error) {
	if len(use.Libraries) == 0 {
		return "", nil
	}
	differences, err := r.loadLibraryDifferences(ctx)
	for _, name := range use.Libraries {
		if differences[name] != "" {
			return differences[name], nil
		}
	}
	return use.findZoneDifference(), err
}

// findZoneDifference is findDifference for a store that has the primary's versions.
func (u libraryUse) findZoneDifference() string { return choose(len(u.listZones()) > 0, zoneRules, "") }

// generatedColumn is a stored generated column of the store.
type generatedColumn struct {
	Name string
	libraryUse
	Inputs []expressionInput
	// IsBuiltIn is set if Expression has no user-defined function, operator or type, apart from those of Inputs and the column.
	// Nor may it have a mutable function, which PostgreSQL allows in a branch that a constant condition discards:
	// the condition's names can be redefined.
	IsBuiltIn bool
}

// resultCastPattern matches the implicit cast of a whole expression to a domain or a binary-coercible type, which deparsing omits.
const resultCastPattern = ` :resulttype \d+ :resulttypmod \S+ :resultcollid \d+ :(coercion|relabel)format 2 :location -?\d+\}$`

const listGeneratedColumnsSQL = `
SELECT attname::text, slipstream.list_libraries(adbin::text), slipstream.has_variable_zone(adbin::text) IS NOT NULL, pg_get_expr(adbin, adrelid),
	(SELECT json_agg(json_build_object('Name', input.attname, 'Type', (
			WITH RECURSIVE base(oid) AS (SELECT input.atttypid UNION ALL SELECT typbasetype FROM base JOIN pg_type USING (oid) WHERE typtype = 'd')
			SELECT CASE WHEN oid < 16384 THEN format_type(oid, -1) WHEN typname = 'citext' AND typtype = 'b' THEN 'text' END FROM base JOIN pg_type USING (oid) WHERE typtype <> 'd'
		) || concat(' COLLATE ' || nullif(input.attcollation, 0)::regcollation)) ORDER BY input.attnum)
		FROM pg_attribute input WHERE input.attrelid = adrelid AND strpos(adbin::text, format(' :varattno %s ', input.attnum)) > 0),
	adbin::text !~ '\{ROWCOMPARE| :varattno -' AND NOT EXISTS (
		SELECT FROM regexp_matches(regexp_replace(adbin::text, '` + resultCastPattern + `', ''),
			' :(?!vartype)\w*(?:funcid|opno|type|typeid|typid) (\d+)', 'gi') parts WHERE parts[1]::oid >= 16384)
	AND NOT EXISTS (SELECT FROM regexp_matches(adbin::text, ' :(?:op)?funcid (\d+)', 'g') parts
		WHERE (SELECT provolatile <> 'i' AND proname NOT IN ('textanycat', 'anytextcat') FROM pg_proc WHERE oid = parts[1]::oid))
FROM ` + storedExpressionsSQL + " WHERE adrelid = $1 ORDER BY attnum"

// compareLibraries takes a table with stored generated columns, and returns why the store cannot compute its rows, or else its RowCheck or nil.
func (r *reconciler) compareLibraries(ctx context.Context, table *object) (refusal string, _ *tablestate.RowCheck, _ error) {
	columns, err := pgclient.QueryRows(ctx, r.conn, pgx.RowToStructByPos[generatedColumn], listGeneratedColumnsSQL, table.storeOID)
	if err != nil {
		return "", nil, err
	}
	var check tablestate.RowCheck
	var confirmed []generatedColumn
	for _, column := range columns {
		difference, err := r.findDifference(ctx, column.libraryUse)
		switch refusal := column.findRefusal(difference); {
		case err != nil:
			return "", nil, err
		case refusal != "":
			return refusal, nil, nil
		case difference != "":
			check.Difference, confirmed = cmp.Or(check.Difference, difference), append(confirmed, column)
		}
		check.ComparesPostGIS = check.ComparesPostGIS || slices.ContainsFunc(column.Libraries, isPostGISLibrary)
	}
	if addSessionColumns(&check, columns); len(confirmed) > 0 {
		addConfirmation(&check, confirmed)
	} else if !check.ComparesPostGIS {
		return "", nil, nil
	}
	return "", &check, nil
}

// addSessionColumns sets check.SessionColumns and check.SessionInputs.
func addSessionColumns(check *tablestate.RowCheck, columns []generatedColumn) {
	for _, column := range columns {
		if len(column.listZones()) > 0 || slices.ContainsFunc(column.Libraries, isPostGISLibrary) {
			check.SessionColumns = append(check.SessionColumns, column.Name)
			for _, input := range column.Inputs {
				check.SessionInputs = append(check.SessionInputs, input.Name)
			}
		}
	}
}

// findSessionColumns gives the shadow table a RowCheck if it has SessionColumns. Its installation runs the table's other checks.
func (b *shadowBuilder) findSessionColumns(ctx context.Context) error {
	if b.shadow.Projection == nil {
		return nil
	}
	columns, err := pgclient.QueryRows(ctx, b.conn, pgx.RowToStructByPos[generatedColumn], listGeneratedColumnsSQL, b.shadow.StoreOID)
	var check tablestate.RowCheck
	if addSessionColumns(&check, columns); len(check.SessionColumns) > 0 {
		b.shadow.RowCheck = &check
	}
	return err
}

// findRefusal takes the column's result of findDifference, and returns why the store cannot compute its values, or "".
func (c generatedColumn) findRefusal(difference string) string {
	prefix := "its generated column " + sqltext.QuoteIdentifier(c.Name) + " depends on "
	if abbreviation := c.findConstantAbbreviation(); abbreviation != "" {
		return fmt.Sprintf("%sthe time zone abbreviation %q, which the writer's TimeZone or timezone_abbreviations can redefine; "+
			"use the zone's full name", prefix, abbreviation)
	} else if difference != "" && !c.canBeConfirmed() {
		return prefix + difference + "; the primary confirms only expressions of built-in functions and types; " +
			"change the expression or install the primary's version, and then run slipstream resync"
	}
	return ""
}

func isPostGISLibrary(name string) bool { return strings.HasPrefix(name, "extension postgis") }

// compareKeyLibraries returns the RowCheck of a partitioned table, or nil.
func (r *reconciler) compareKeyLibraries(ctx context.Context, table *object) (*tablestate.RowCheck, error) {
	if table.Kind != description.KindPartitioned {
		return nil, nil
	}
	keys, err := pgclient.QueryRows(ctx, r.conn, pgx.RowToStructByPos[libraryUse], `
		SELECT slipstream.list_key_libraries(key), slipstream.has_variable_zone(partexprs::text) IS NOT NULL, concat(pg_get_expr(partexprs, partrelid))
		FROM pg_partitioned_table key WHERE partrelid = $1`, table.storeOID)
	if len(keys) == 0 {
		return nil, err
	}
	difference, err := r.findDifference(ctx, keys[0])
	if difference == "" {
		return nil, err
	}
	return &tablestate.RowCheck{Difference: difference}, nil
}

// guardUntrustedParents follows reconcileTables.
func (r *reconciler) guardUntrustedParents(ctx context.Context) error {
	for oid := range r.tables {
		if table, err := r.findCreated(ctx, description.ClassRelation, oid); err != nil {
			return err
		} else if table != nil && table.Kind == description.KindPartitioned {
			return r.exec(ctx, `SELECT slipstream.install_guard(store_oid, -generation) FROM slipstream.table_state
				WHERE store_oid = ANY (ARRAY(SELECT parent FROM slipstream.list_untrusted_parents() parent
					WHERE NOT EXISTS (SELECT FROM pg_statistic_ext WHERE stxname = ('slipstream_guard_' || parent::text)::name)))`)
		}
	}
	return nil
}

// followLibraries schedules a check of the tables whose libraries can differ, at a start and after a change of the primary's versions.
// Such a change also copies its tables: the log does not tell which of their rows each version has computed.
func (r *reconciler) followLibraries(ctx context.Context) error {
	database := r.findChangedDatabase()
	if database == nil || r.isSeeding {
		return nil
	}
	if !r.isStarting() {
		if database.previous == nil || maps.Equal(database.Libraries, database.previous.Libraries) {
			return nil
		}
		replaced := slices.Collect(maps.Keys(findDifferences(getPrimaryLibraries(&database.Definition), getPrimaryLibraries(database.previous))))
		if err := r.copyTablesByExpression(ctx, func(table *object) (bool, error) { return r.mayHaveRows(ctx, table) },
			"CASE WHEN $1::text[] <> '{}' THEN slipstream.list_libraries(adbin::text) && $1 END", replaced); err != nil {
			return err
		}
	}
	differences, err := r.loadLibraryDifferences(ctx)
	if err != nil {
		return err
	}
	ids, err := pgclient.QueryRows(ctx, r.conn, pgx.RowTo[uint32], `
		SELECT id FROM (SELECT id, row_check, adbin::text AS tree FROM `+storedExpressionsSQL+` JOIN slipstream.table_state ON store_oid = adrelid
			WHERE state <> 'unreplicated' OFFSET 0) e
		WHERE row_check IS NOT NULL OR slipstream.has_variable_zone(tree) IS NOT NULL
			OR CASE WHEN $1::text[] <> '{}' OR tree ~ 'funcid [0-9]{5}' THEN EXISTS (
				SELECT FROM unnest(slipstream.list_libraries(tree)) name WHERE name = ANY ($1) OR starts_with(name, 'extension postgis')) END
		UNION SELECT id FROM pg_partitioned_table key JOIN slipstream.table_state ON store_oid = partrelid
		WHERE row_check IS NOT NULL OR slipstream.has_variable_zone(partexprs::text) IS NOT NULL OR slipstream.list_key_libraries(key) && $1`,
		slices.Collect(maps.Keys(differences)))
	for _, id := range ids {
		r.touchTable(id)
	}
	r.libraryDifferences = nil // A later step can install an extension.
	return err
}

// copyUncheckedRows schedules a copy of a table whose rows have not passed check, unless the primary confirms them.
func (r *reconciler) copyUncheckedRows(ctx context.Context, table *object, check *tablestate.RowCheck) error {
	if check == nil || table.previous == nil || !table.isLeaf() || r.touchTable(table.OID).hasOutdatedValues {
		return nil
	}
	needsCopy, err := pgclient.QueryValue[bool](ctx, r.conn,
		"SELECT NOT EXISTS (SELECT FROM slipstream.table_state WHERE id = $1 AND row_check ->> 'Difference' = $2)", table.OID, check.Difference)
	if needsCopy {
		needsCopy, err = r.mayHaveRows(ctx, table)
	}
	if !needsCopy || err != nil {
		return err
	}
	status, err := r.loadStatus(ctx, table)
	if status.State == tablestate.Ready {
		var failure string
		failure, err = r.attempt(ctx, func() error { return r.compareTable(ctx, r.options.RowComparer, table.storeOID, check) })
		needsCopy = failure != ""
	}
	if needsCopy {
		r.touchTable(table.OID).hasOutdatedValues = true
	}
	return err
}
