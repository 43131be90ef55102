package schema

import (
	"cmp"
	"context"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// A conversion to a type uses its newest definition. This file finds the statements that can convert a value to a type whose labels,
// constraints or columns an older snapshot lacks. Those that only read stored values of it are not affected.

// listContainersSQL selects the type $1, and the arrays, domains, ranges and row types that contain it at any depth.
const listContainersSQL = `
WITH RECURSIVE container(oid) AS (SELECT $1::oid UNION SELECT outer_oid FROM container, LATERAL (
	SELECT CASE WHEN classid = 'pg_class'::regclass THEN (SELECT reltype FROM pg_class WHERE oid = objid) ELSE objid END FROM ONLY pg_depend
	WHERE refclassid = 'pg_type'::regclass AND refobjid = container.oid AND classid IN ('pg_class'::regclass, 'pg_type'::regclass) OFFSET 0) d(outer_oid)
	WHERE outer_oid <> 0)
SELECT array_agg(oid) FROM container`

// listConvertersSQL selects the functions that take or return one of the types $2, the definitions whose tree has a cast to one, and the users of both.
const listConvertersSQL = `
SELECT d.schema_oid, d.name FROM slipstream.list_dependent_names('pg_proc', ARRAY(SELECT objid FROM ONLY pg_depend
	WHERE refclassid = 'pg_type'::regclass AND refobjid = ANY ($2) AND classid::int = 'pg_proc'::regclass::int)) d
UNION ALL SELECT * FROM slipstream.list_matching_names(':resulttype (' || array_to_string($2::oid[], '|') || ') ')`

// typeArgumentFunctions get the type of their conversion as a value. The gateway finds their calls in stored trees (describeDefinitionsSQL).
var typeArgumentFunctions = []string{"pg_input_is_valid", "pg_input_error_info", "record_in", "array_in", "domain_in", "enum_in"}

// addConversions covers each older enum with a new label, and each older domain with a new constraint.
func (f *additionFinder) addConversions(ctx context.Context) error {
	isAdded := map[uint32]bool{}
	for _, o := range f.changed {
		if o.Class != description.ClassLabel && o.Class != description.ClassCheck || o.previous != nil || isAdded[o.parent] {
			continue
		}
		isAdded[o.parent] = true
		changedType, err := f.findCreated(ctx, description.ClassType, o.parent)
		if err == nil && changedType != nil && changedType.creator != f.payload.XID {
			err = f.addTypeConversions(ctx, changedType.storeOID)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *additionFinder) addTypeConversions(ctx context.Context, typeOID uint32) error {
	typeOIDs, err := pgclient.QueryValue[[]uint32](ctx, f.conn, listContainersSQL, typeOID)
	if err != nil {
		return err
	}
	f.additions = append(f.additions, change.VisibilityChange{Names: typeArgumentFunctions, ObjectOIDs: typeOIDs})
	// The name of a table or an enum is usually that of a relation or a column, so only its use as a type counts.
	const listTypesSQL = `SELECT typnamespace, typname FROM pg_type WHERE oid = ANY ($2) AND $3 = CASE WHEN typtype = 'e' THEN 'enum'
		WHEN EXISTS (SELECT FROM pg_class WHERE oid = typrelid AND relkind <> 'c') THEN 'table' ELSE 'other' END`
	for _, kind := range []string{"enum", "table"} {
		firstIndex := len(f.additions)
		if err := f.addSelected(ctx, nil, listTypesSQL, typeOIDs, kind); err != nil {
			return err
		}
		for index := firstIndex; index < len(f.additions); index++ {
			f.additions[index].IsEnum, f.additions[index].IsRowType, f.additions[index].ObjectOIDs = kind == "enum", kind == "table", nil
		}
	}
	return cmp.Or(f.addSelected(ctx, nil, listTypesSQL, typeOIDs, "other"), f.addSelected(ctx, nil, listConvertersSQL, typeOIDs))
}
