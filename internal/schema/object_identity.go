package schema

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/sqltext"
)

// systemCatalog says where the store keeps the objects of a class.
type systemCatalog struct{ table, nameColumn, schemaColumn string }

var systemCatalogs = map[description.Class]systemCatalog{
	description.ClassSchema:        {"pg_namespace", "nspname", ""},
	description.ClassExtension:     {"pg_extension", "extname", ""},
	description.ClassCollation:     {"pg_collation", "collname", "collnamespace"},
	description.ClassDictionary:    {"pg_ts_dict", "dictname", "dictnamespace"},
	description.ClassConfiguration: {"pg_ts_config", "cfgname", "cfgnamespace"},
	description.ClassType:          {"pg_type", "typname", "typnamespace"},
	description.ClassFunction:      {"pg_proc", "proname", "pronamespace"},
	description.ClassOperator:      {"pg_operator", "oprname", "oprnamespace"},
	description.ClassCast:          {table: "pg_cast"},
	description.ClassRelation:      {"pg_class", "relname", "relnamespace"},
}

const catalogSchemaOID = 11

// getSchemaName returns the quoted name of a schema of the primary.
func (r *reconciler) getSchemaName(ctx context.Context, oid uint32) (string, error) {
	if oid == catalogSchemaOID {
		return "pg_catalog", nil
	}
	schema, err := r.findCreated(ctx, description.ClassSchema, oid)
	if schema == nil {
		return "", cmp.Or[error](err, pgclient.UnsupportedError(fmt.Sprintf("its schema (OID %d) is not replicated", oid)))
	}
	return sqltext.QuoteIdentifier(schema.Name), nil
}

// getQualifiedName returns the quoted name that o has on the primary.
func (r *reconciler) getQualifiedName(ctx context.Context, o *object) (string, error) {
	schema, err := r.getSchemaName(ctx, o.Schema)
	return schema + "." + sqltext.QuoteIdentifier(o.Name), err
}

// getStoreIdentity returns the store's object as ALTER and DROP name it, such as "TABLE public.t", or ""
// if it no longer exists.
func (r *reconciler) getStoreIdentity(ctx context.Context, o *object) (string, error) {
	var objectType, identity string
	err := r.conn.QueryRow(ctx, "SELECT coalesce(type, ''), coalesce(identity, '') FROM pg_identify_object($1::text::regclass, $2, 0)",
		systemCatalogs[o.Class].table, o.storeOID).Scan(&objectType, &identity)
	if err != nil || identity == "" {
		return "", err
	}
	if objectType == "aggregate" { // That keyword would need (*) for an empty list of arguments.
		objectType = "routine"
	}
	return strings.ToUpper(strings.TrimPrefix(objectType, "composite ")) + " " + identity, nil
}

// execOn runs "<verb> <the store's object> <action>".
func (r *reconciler) execOn(ctx context.Context, verb string, o *object, action string) error {
	identity, err := r.getStoreIdentity(ctx, o)
	if identity == "" {
		return cmp.Or(err, fmt.Errorf("%w: the store has lost %s %q", description.ErrDiverged, o.ObjectKey, o.Name))
	}
	return r.exec(ctx, "%s %s %s", verb, identity, action)
}

// findStoreOID returns the OID of the store's newest object with o's name, or 0.
func (r *reconciler) findStoreOID(ctx context.Context, o *object) (uint32, error) {
	system := systemCatalogs[o.Class]
	query := fmt.Sprintf("SELECT coalesce(max(oid), 0) FROM %s WHERE %s = $1", system.table, system.nameColumn)
	if system.schemaColumn == "" {
		return pgclient.QueryValue[uint32](ctx, r.conn, query, o.Name)
	}
	schema, err := r.getSchemaName(ctx, o.Schema)
	if err != nil {
		return 0, err
	}
	return pgclient.QueryValue[uint32](ctx, r.conn, query+" AND "+system.schemaColumn+" = $2::text::regnamespace", o.Name, schema)
}

// finishCreation records the OID of a new object, and sets its owner and privileges.
func (r *reconciler) finishCreation(ctx context.Context, o *object) error {
	oid, err := r.findStoreOID(ctx, o)
	if oid == 0 {
		return cmp.Or[error](err, pgclient.UnsupportedError("it was renamed while it was being described"))
	}
	o.setStoreOID(oid)
	if err := r.assignTypeOIDs(ctx, o); err != nil {
		return err
	}
	if err := r.setOwner(ctx, o); err != nil {
		return err
	}
	if err := cmp.Or(r.renameRangeParts(ctx, o), r.restoreTypeModifiers(ctx, o)); err != nil {
		return err
	}
	if o.Class == description.ClassRelation {
		if err := r.finishRelation(ctx, o); err != nil {
			return err
		}
	}
	return r.reconcilePrivileges(ctx, o, &description.Definition{})
}

func (r *reconciler) setOwner(ctx context.Context, o *object) error {
	if o.Class == description.ClassExtension {
		return nil
	}
	if isRedefined, err := r.isRedefined(ctx, o); err != nil || isRedefined {
		return err
	}
	owner, err := r.getRoleName(ctx, o.Owner)
	if err != nil {
		return err
	}
	if o.Class == description.ClassRelation && o.Kind != description.KindComposite && o.previous == nil { // This saves the query of execOn.
		name, err := r.getQualifiedName(ctx, o)
		if err != nil {
			return err
		}
		return r.exec(ctx, "ALTER TABLE %s OWNER TO %s", name, owner)
	}
	return r.execOn(ctx, "ALTER", o, "OWNER TO "+owner)
}

// alterIdentity follows a change of name, schema or owner.
func (r *reconciler) alterIdentity(ctx context.Context, o *object) error {
	if !o.isRenamed() && o.Owner == o.previous.Owner && !o.IsExcluded {
		return nil
	}
	if err := r.recordTypeRename(ctx, o); err != nil {
		return err
	}
	if err := checkSystemSchemaMove(o); err != nil {
		return err
	}
	r.isSelectionStale = true
	if err := r.prepareIdentityChange(ctx, o); err != nil {
		return err
	}
	if o.isRenamed() {
		if err := r.runWithIndexTexts(ctx, o, func() error { return r.alterQualifiedName(ctx, o) }); err != nil {
			return err
		}
	}
	if o.Owner != o.previous.Owner {
		return r.setOwner(ctx, o)
	}
	return nil
}

// prepareIdentityChange is prepareChange for alterIdentity. It spares the readers that cannot notice the change.
func (r *reconciler) prepareIdentityChange(ctx context.Context, o *object) error {
	switch {
	case r.barrier == nil || o.creator == r.payload.XID || o.IsExcluded:
	case !o.isRenamed() && slices.Contains([]description.Class{description.ClassSchema, description.ClassType, description.ClassCollation, description.ClassOperator, description.ClassDictionary, description.ClassConfiguration}, o.Class):
		return r.barrier(ctx, change.BarrierScope{}) // Their owner matters to a read only through USAGE on a schema, which addGrants covers.
	case o.Class == description.ClassType:
		r.changedNames = append(r.changedNames, o.Name, "_"+o.Name, o.previous.Name)
		return r.excludeTypeUsers(ctx, []uint32{o.storeOID})
	}
	return r.prepareCompatibleChange(ctx, o, o.isRenamed())
}

// isRenamed reports whether an existing object has a new name or schema.
func (o *object) isRenamed() bool { return o.Name != o.previous.Name || o.Schema != o.previous.Schema }

func (r *reconciler) alterQualifiedName(ctx context.Context, o *object) error {
	if o.Name != o.previous.Name {
		if err := r.renameObject(ctx, o); err != nil {
			return err
		}
	}
	if o.Schema != o.previous.Schema {
		schema, err := r.getSchemaName(ctx, o.Schema)
		if err != nil {
			return err
		}
		if err := r.execOn(ctx, "ALTER", o, "SET SCHEMA "+schema); err != nil {
			return err
		}
	}
	return nil
}

// renameObject gives the store's object o's name, unless an extension's script has done so.
func (r *reconciler) renameObject(ctx context.Context, o *object) error {
	system := systemCatalogs[o.Class]
	isRenamed, err := pgclient.QueryValue[bool](ctx, r.conn,
		fmt.Sprintf("SELECT EXISTS (SELECT FROM %s WHERE oid = $1 AND %s = $2)", system.table, system.nameColumn), o.storeOID, o.Name)
	if err != nil || isRenamed {
		return err
	}
	return r.execOn(ctx, "ALTER", o, "RENAME TO "+sqltext.QuoteIdentifier(o.Name))
}

// reviseDependentTablesSQL increases the revision of the tables that depend on the object $2 of the catalog $1, or on the row type of a
// relation. An index does not depend on the operators of its class, so those affect all tables.
const reviseDependentTablesSQL = `
WITH RECURSIVE dependent(catalog, oid) AS (
	SELECT CASE WHEN reltype IS NULL THEN catalog ELSE 'pg_type' END::oid, coalesce(reltype, $2)
	FROM CAST($1::text AS regclass) catalog LEFT JOIN pg_class ON catalog = tableoid AND oid = $2
	UNION SELECT classid, objid FROM dependent, LATERAL (SELECT * FROM pg_depend WHERE refclassid = catalog AND refobjid = oid OFFSET 0) d)
UPDATE slipstream.table_state SET revision = revision + 1 WHERE store_oid = ANY (ARRAY(
	SELECT coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = oid), oid) FROM dependent WHERE catalog = 'pg_class'::regclass
	UNION ALL SELECT store_oid FROM slipstream.table_state WHERE EXISTS (SELECT FROM dependent WHERE catalog = 'pg_amop'::regclass)))
RETURNING id`

// recordTypeRename increases the Revision of each table for which renaming o changes how its own name, or a column's type,
// collation or equality operator, is written.
func (r *reconciler) recordTypeRename(ctx context.Context, o *object) error {
	if !o.isRenamed() || !slices.Contains([]description.Class{description.ClassSchema, description.ClassExtension, description.ClassCollation, description.ClassType, description.ClassRelation}, o.Class) {
		return nil
	}
	return r.reviseDependentTables(ctx, o)
}

func (r *reconciler) reviseDependentTables(ctx context.Context, o *object) error {
	ids, err := pgclient.QueryRows(ctx, r.conn, pgx.RowTo[change.TableID], reviseDependentTablesSQL, systemCatalogs[o.Class].table, o.storeOID)
	r.revisedTables = append(r.revisedTables, ids...)
	return err
}
