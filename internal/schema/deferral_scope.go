package schema

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/scheduling"
	"slipstream/internal/schema/capture"
	"slipstream/internal/schema/description"
)

// DeferralScope holds the objects whose changes wait in the deferred queue of package apply. It keeps these invariants:
//
//  1. The queued schema changes alter no object outside the scope. So the store's committed description of any other object is current,
//     however far the queue has been applied, and the scope is computed from committed descriptions without a lock.
//  2. With a table, it has the whole inheritance tree. Writing a partition can lock its ancestors, and reading a parent reads its children.
//  3. Besides relations, it has only functions, dropped schemas, and the schemas, enums and domains that the queued changes create.
//     No row or state of a table outside the scope depends on those. A change of any other object is not deferrable.
//  4. Its names include each name that one of its objects has had, those of all dependent definitions, and those of the catalogs that they can change.
//  5. A queued audit finds no difference outside the scope, except one that only the catalogs show. So snapshots can resume before it is applied.
type DeferralScope struct {
	options Options
	// objects has the latest name of each object, which is zero if that is unknown.
	objects map[description.ObjectKey]scopedName
	// names holds those that have been announced, and explicitSchemas the results of slipstream.get_explicit_schema.
	names           map[schemaAndName]bool
	explicitSchemas map[string]string
	// uncapturedXIDs is that of auditState after the queued changes, and nil before the first extension.
	uncapturedXIDs map[capture.Scope]uint32
	// hasSchema is set if objects has one.
	hasSchema bool
	// typedObjects are those whose rows of pg_type change.
	typedObjects map[description.ObjectKey]bool
}

type scopedName struct {
	schemaOID uint32
	name      string
}

// schemaAndName has an empty Schema for a name that any statement can use.
type schemaAndName struct{ Schema, Name string }

// NewDeferralScope returns an empty scope. Its extensions suspend and resume options.Snapshots in place of the deferred changes.
func NewDeferralScope(options Options) *DeferralScope {
	return &DeferralScope{options: options, objects: map[description.ObjectKey]scopedName{}, names: map[schemaAndName]bool{}, explicitSchemas: map[string]string{},
		typedObjects: map[description.ObjectKey]bool{}}
}

func newNotDeferrableError(key description.ObjectKey, reason string) error {
	return fmt.Errorf("%w: %s %s", change.ErrNotDeferrable, key, reason)
}

// scopePlanner finds one extension of a DeferralScope.
type scopePlanner struct {
	scope  *DeferralScope
	conn   *pgx.Conn
	stored *catalog
	// objects are new in the scope, or have a new name. namedObjects has all their names.
	objects      map[description.ObjectKey]scopedName
	namedObjects []scopedName
	names        []schemaAndName
	// addedRelations and the stored addedFunctions are new in the scope.
	addedRelations []uint32
	addedFunctions []*object
	// droppedIndexNames are those of indexes without a stored description.
	droppedIndexNames []string
	captureEvents     []captureEvent
	addsSchema        bool
	typedObjects      map[description.ObjectKey]bool
	// loadedTables and droppedTables are those of change.ScopeExtension.
	loadedTables, droppedTables []change.TableID
	// typeCreations has the payload that creates each new type.
	typeCreations map[uint32]*description.Payload
}

// PlanExtension returns what deferring the schema changes in encoded, and the other changes of tables, would add to the scope.
// The error can wrap change.ErrNotDeferrable. store is outside a transaction.
func (s *DeferralScope) PlanExtension(ctx context.Context, store *pgx.Conn, encoded [][]byte, tables []change.TableID) (*change.ScopeExtension, error) {
	p := &scopePlanner{scope: s, conn: store, stored: newCatalog(store), objects: map[description.ObjectKey]scopedName{}, typeCreations: map[uint32]*description.Payload{}}
	p.stored.isReadOnly, p.typedObjects = true, map[description.ObjectKey]bool{}
	for _, id := range tables {
		p.addRelation(uint32(id))
	}
	err := p.addPayloads(ctx, encoded)
	for _, step := range []func(context.Context) error{p.addTablesOfDroppedIndexes, p.addStoredRelations, p.addFunctionUsers, p.resolveNames} {
		if err == nil {
			err = step(ctx)
		}
	}
	if err != nil {
		return nil, err
	}
	return p.buildExtension(ctx)
}

func (p *scopePlanner) addPayloads(ctx context.Context, encoded [][]byte) error {
	payloads := make([]*description.Payload, len(encoded))
	var parsing errgroup.Group
	parsing.SetLimit(scheduling.GetCount())
	for index := range encoded {
		parsing.Go(func() (err error) {
			payloads[index], err = description.ParsePayload(encoded[index])
			return err
		})
	}
	if err := parsing.Wait(); err != nil {
		return fmt.Errorf("%w: %w", change.ErrNotDeferrable, err) // Apply reports it.
	}
	var entries []description.Entry
	for _, payload := range payloads {
		for _, e := range payload.Entries {
			e.Origin = payload
			entries = append(entries, e)
		}
	}
	return p.addEntries(ctx, entries)
}

func (p *scopePlanner) addEntries(ctx context.Context, entries []description.Entry) error {
	var keys []description.ObjectKey
	for index := range entries {
		if e := &entries[index]; e.Mode != description.ModeEvent && (e.Class == description.ClassRelation || len(listOwningRelations(e.Key(), e.Parent)) == 0) {
			keys = append(keys, e.Key())
		}
	}
	err := p.stored.loadKeys(ctx, keys...)
	for index := 0; index < len(entries) && err == nil; index++ {
		err = p.addEntry(ctx, &entries[index])
	}
	return err
}

// listOwningRelations returns the relations that an entry or an object is, or belongs to. The entry of a dropped part has no parent.
func listOwningRelations(key description.ObjectKey, parent uint32) []uint32 {
	switch key.Class {
	case description.ClassRelation, description.ClassColumn, description.ClassReplication, description.ClassComment, description.ClassMembers,
		description.ClassRewrite, description.ClassEmpty, description.ClassCopyRequired, description.ClassLoad, description.ClassLoaded:
		return []uint32{key.OID}
	case description.ClassInheritance:
		return []uint32{key.OID, uint32(key.Sub)}
	case description.ClassIndex, description.ClassPolicy, description.ClassStatistics:
		return choose(parent == 0, nil, []uint32{parent})
	default:
		return nil
	}
}

func (p *scopePlanner) findName(key description.ObjectKey) (name scopedName, isInScope bool) {
	if name, isInScope = p.objects[key]; !isInScope {
		name, isInScope = p.scope.objects[key]
	}
	return name, isInScope
}

func (p *scopePlanner) isInScope(class description.Class, oid uint32) bool {
	_, isInScope := p.findName(description.ObjectKey{Class: class, OID: oid})
	return isInScope
}

func (p *scopePlanner) addRelation(oid uint32) {
	if !p.isInScope(description.ClassRelation, oid) {
		p.objects[description.ObjectKey{Class: description.ClassRelation, OID: oid}], p.addedRelations = scopedName{}, append(p.addedRelations, oid)
	}
}

// scopeFields are the fields of a definition that decide its effect on a scope.
type scopeFields struct {
	Name, Kind string
	Schema     uint32
	Member     bool
}

func decodeScopeFields(fields description.Fields) (decoded scopeFields, _ error) {
	selected := description.Fields{}
	for _, name := range []string{"name", "kind", "schema", "member"} {
		if fields[name] != nil {
			selected[name] = fields[name]
		}
	}
	return decoded, description.DecodeJSON(selected.Encode(), &decoded)
}

// addName adds an object to the scope, with the name and the schema in its fields. One that is missing stays as it is.
func (p *scopePlanner) addName(ctx context.Context, key description.ObjectKey, fields description.Fields) error {
	described, err := decodeScopeFields(fields)
	isComposite := key.Class == description.ClassRelation && described.Kind == description.KindComposite
	if err != nil || described.Member || described.Schema == catalogSchemaOID || isComposite {
		return newNotDeferrableError(key, "is a composite type, belongs to an extension or is in pg_catalog")
	} else if described.Name == "" && described.Schema == 0 {
		return nil
	}
	earlier, _ := p.findName(key)
	if earlier == (scopedName{}) && key.Class != description.ClassSchema && (described.Name == "" || described.Schema == 0) {
		stored, err := p.stored.find(ctx, key)
		if stored == nil {
			return err // The reconciler ignores a patch of an unknown object.
		}
		earlier = scopedName{stored.Schema, stored.Name}
	}
	name := scopedName{cmp.Or(described.Schema, earlier.schemaOID), cmp.Or(described.Name, earlier.name)}
	p.objects[key], p.namedObjects = name, append(p.namedObjects, name)
	if key.Class == description.ClassType || key.Class == description.ClassRelation {
		p.namedObjects = append(p.namedObjects, scopedName{name.schemaOID, "_" + name.name})
	}
	return nil
}

func (p *scopePlanner) addEntry(ctx context.Context, e *description.Entry) error {
	stored := p.stored.objects[e.Key()]
	relations := listOwningRelations(e.Key(), e.Parent)
	if len(relations) == 0 && stored != nil {
		relations = listOwningRelations(e.Key(), stored.parent)
	}
	for _, oid := range relations {
		p.addRelation(oid)
	}
	switch e.Class {
	case description.ClassLoad:
		p.loadedTables = append(p.loadedTables, change.TableID(e.OID))
	case description.ClassRelation:
		if e.Mode == description.ModeDrop {
			p.droppedTables = append(p.droppedTables, change.TableID(e.OID))
		}
		return cmp.Or(p.addName(ctx, e.Key(), e.Definition), p.addTypeChange(ctx, e.Key(), e.Definition, e.Mode == description.ModeDrop))
	case description.ClassColumn:
		var columnType description.Reference
		if encoded := e.Definition["type"]; encoded != nil && (description.DecodeJSON(encoded, &columnType) != nil || columnType.Class == description.ClassRelation) {
			return newNotDeferrableError(e.Key(), "has the row type of another relation")
		}
	case description.ClassIndex:
		if len(relations) == 0 {
			dropped, err := decodeScopeFields(e.Definition)
			p.droppedIndexNames = append(p.droppedIndexNames, dropped.Name)
			return err
		}
	case description.ClassPolicy, description.ClassStatistics: // If it is not stored, its table is in the scope.
	case description.ClassAudit:
		return p.addAudit(ctx, e)
	case description.ClassInventory:
		return p.addInventory(ctx, e)
	case description.ClassUncaptured, description.ClassCaptured:
		event, err := decodeCaptureEvent(e)
		p.captureEvents = append(p.captureEvents, event)
		return err
	default:
		if len(relations) == 0 {
			return p.addOtherEntry(ctx, e, stored)
		}
	}
	return nil
}

// addOtherEntry takes an entry that concerns no relation, and its stored object or nil.
func (p *scopePlanner) addOtherEntry(ctx context.Context, e *description.Entry, stored *object) error {
	isInScope, isDrop := p.isInScope(e.Class, e.OID), e.Mode == description.ModeDrop
	isUnchanged := e.Mode == description.ModeObserve && stored != nil && stored.fields.Includes(e.Definition)
	isNew := e.Mode == description.ModeSet && stored == nil && string(e.Definition["isPreexisting"]) != "true"
	var isDeferrable bool
	switch e.Class {
	case description.ClassBuiltinPrivileges:
		isDeferrable = isUnchanged
	case description.ClassLabel, description.ClassCheck: // A later change of a label would outdate the rows of a load.
		isDeferrable = isUnchanged || e.Origin != nil && p.typeCreations[e.Parent] == e.Origin ||
			// An enum in the scope is new, so all its users are in the scope too. A rename also emits ClassRelabel, which is not deferrable.
			e.Class == description.ClassLabel && e.Mode == description.ModeSet && p.isInScope(description.ClassType, e.Parent)
	case description.ClassType:
		kind := string(e.Definition["kind"])
		if isNew && !isInScope && (kind == `"e"` || kind == `"d"`) {
			p.typeCreations[e.OID], isInScope = e.Origin, true
		}
		if isInScope {
			return cmp.Or(p.addName(ctx, e.Key(), e.Definition), p.addTypeChange(ctx, e.Key(), e.Definition, true))
		}
		isDeferrable = isUnchanged || isDrop && stored == nil // A row type or an array is not stored.
	case description.ClassFunction:
		if stored != nil && !isInScope {
			p.addedFunctions = append(p.addedFunctions, stored)
			return cmp.Or(p.addName(ctx, e.Key(), stored.fields), p.addName(ctx, e.Key(), e.Definition))
		} else if isInScope || isNew {
			return p.addName(ctx, e.Key(), e.Definition)
		}
	case description.ClassSchema:
		if isNew && !isInScope || isDrop {
			p.addsSchema = true
			return p.addName(ctx, e.Key(), e.Definition)
		}
		// The announced names rely on the name of their schema.
		described, err := decodeScopeFields(e.Definition)
		earlier, _ := p.findName(e.Key())
		isDeferrable = isUnchanged || isInScope && err == nil && cmp.Or(described.Name, earlier.name) == earlier.name
	default:
	}
	if !isDeferrable {
		return newNotDeferrableError(e.Key(), "is no relation, no function, and no new schema, enum or domain")
	}
	return nil
}

// addAudit adds the relations for which the audit differs from the stored descriptions.
func (p *scopePlanner) addAudit(ctx context.Context, e *description.Entry) error {
	var relationsInScope []uint32
	for key := range p.scope.objects {
		if key.Class == description.ClassRelation {
			relationsInScope = append(relationsInScope, key.OID)
		}
	}
	audit, err := listAuditDifferences(ctx, p.conn, e, relationsInScope)
	for index := 0; index < len(audit.Entries) && err == nil; index++ {
		different := &audit.Entries[index]
		relations := listOwningRelations(different.Key(), different.Parent)
		for _, oid := range relations {
			p.addRelation(oid)
		}
		isTypePart := different.Class == description.ClassLabel || different.Class == description.ClassCheck
		if len(relations) == 0 && !p.isInScope(different.Class, different.OID) && (!isTypePart || !p.isInScope(description.ClassType, different.Parent)) {
			return newNotDeferrableError(different.Key(), "differs from its audit")
		}
		if len(relations) == 0 || different.Class != description.ClassRelation && different.Definition["creation"] == nil {
			continue // The queue creates any other object of the scope before it applies the audit.
		}
		var row auditedRow
		if err = description.DecodeJSON(different.Definition.Encode(), &row); err == nil && different.Class == description.ClassRelation {
			fields := choose(row.Compared == nil, different.Definition, row.Compared)
			err = cmp.Or(p.addName(ctx, different.Key(), fields), p.addTypeChange(ctx, different.Key(), fields, true))
		}
		if err == nil {
			err = p.addEntries(ctx, row.Creation)
		}
	}
	return err
}

// addInventory adds the relations of the objects that the inventory drops.
func (p *scopePlanner) addInventory(ctx context.Context, e *description.Entry) error {
	var listed inventory
	if err := description.DecodeJSON(e.Definition.Encode(), &listed); err != nil || listed.ListedClass == constraintListsClass || partClasses[listed.ListedClass] != "" {
		return err // Only the catalogs show constraints, indexes and comments.
	}
	unlisted, err := p.stored.loadUnlisted(ctx, listed)
	for _, o := range unlisted {
		if err == nil && e.Origin.Includes(o.writer) && o.Reason == "" && !p.isInScope(o.Class, o.OID) {
			err = p.addEntry(ctx, &description.Entry{Mode: description.ModeDrop, Class: o.Class, OID: o.OID, Sub: o.Sub, Parent: o.parent, Definition: o.fields})
		}
	}
	return err
}

// addTablesOfDroppedIndexes covers the indexes that findDroppedIndex finds by their names.
func (p *scopePlanner) addTablesOfDroppedIndexes(ctx context.Context) error {
	if len(p.droppedIndexNames) == 0 {
		return nil
	}
	oids, err := pgclient.QueryRows(ctx, p.conn, pgx.RowTo[uint32],
		"SELECT parent FROM slipstream.object WHERE class = 'index' AND definition ->> 'name' = ANY ($1)", p.droppedIndexNames)
	for _, oid := range oids {
		p.addRelation(oid)
	}
	return err
}

// listTreesSQL selects the stored relations $1 and all that links connect to them, and whether the changes of each are deferrable.
const listTreesSQL = `
WITH RECURSIVE tree(oid) AS (SELECT unnest($1::oid[]) UNION SELECT linked FROM tree, LATERAL (
	SELECT parent FROM slipstream.object WHERE class = 'link' AND oid = tree.oid
	UNION ALL SELECT oid FROM slipstream.object WHERE class = 'link' AND parent = tree.oid OFFSET 0) l(linked))
SELECT tree.oid, store_oid, (definition -> 'schema')::bigint::oid, definition ->> 'name', definition ->> 'kind' <> 'c' AND definition -> 'member' IS DISTINCT FROM 'true'
	AND NOT EXISTS (SELECT FROM pg_class WHERE oid = store_oid AND ` + isColumnTypeSQL + `)
FROM tree, LATERAL (SELECT * FROM slipstream.object WHERE (class, oid, sub) = ('relation', tree.oid, 0) OFFSET 0) o`

// addStoredRelations adds the trees of addedRelations, their stored names, and the names of the definitions that depend on them.
func (p *scopePlanner) addStoredRelations(ctx context.Context) error {
	if len(p.addedRelations) == 0 {
		return nil
	}
	type storedRelation struct {
		OID, StoreOID, SchemaOID uint32
		Name                     string
		IsDeferrable             bool
	}
	relations, err := pgclient.QueryRows(ctx, p.conn, pgx.RowToStructByPos[storedRelation], listTreesSQL, p.addedRelations)
	var storeOIDs []uint32
	for _, relation := range relations {
		key, name := description.ObjectKey{Class: description.ClassRelation, OID: relation.OID}, scopedName{relation.SchemaOID, relation.Name}
		if !relation.IsDeferrable {
			return newNotDeferrableError(key, "is a composite type, belongs to an extension or is the type of a column")
		}
		if p.addRelation(relation.OID); p.objects[key] == (scopedName{}) && p.scope.objects[key] == (scopedName{}) {
			p.objects[key] = name
		}
		p.namedObjects, storeOIDs = append(p.namedObjects, name), append(storeOIDs, relation.StoreOID)
	}
	if len(storeOIDs) == 0 {
		return err
	}
	return p.addDependentNames(ctx, "pg_class", storeOIDs)
}

// addFunctionUsers adds the names of the views, policies and functions that call addedFunctions. Any other user, such as an index, needs a table's state.
func (p *scopePlanner) addFunctionUsers(ctx context.Context) error {
	for _, function := range p.addedFunctions {
		hasOtherUser, err := pgclient.QueryValue[bool](ctx, p.conn, `SELECT EXISTS (SELECT FROM ONLY pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid = $1
			AND classid <> ALL ('{pg_rewrite,pg_policy,pg_proc}'::regclass[]))`, function.storeOID)
		if hasOtherUser || function.failure != "" {
			return newNotDeferrableError(function.ObjectKey, "is refused, or used by another object than a view, a policy or a function")
		} else if err = cmp.Or(err, p.addDependentNames(ctx, "pg_proc", []uint32{function.storeOID})); err != nil {
			return err
		}
	}
	return nil
}

func (p *scopePlanner) addDependentNames(ctx context.Context, catalogName string, storeOIDs []uint32) error {
	dependents, err := pgclient.QueryRows(ctx, p.conn, pgx.RowToStructByPos[schemaAndName], `SELECT DISTINCT coalesce((SELECT nspname::text FROM pg_namespace WHERE oid = schema_oid), ''), name::text
		FROM slipstream.list_dependent_names($1::text::regclass, $2)`, catalogName, storeOIDs)
	p.names = append(p.names, dependents...)
	return err
}

// resolveNames adds namedObjects to names, and empties each schema that a statement can use without naming it.
func (p *scopePlanner) resolveNames(ctx context.Context) error {
	for _, named := range p.namedObjects {
		key := description.ObjectKey{Class: description.ClassSchema, OID: named.schemaOID}
		schema, isInScope := p.findName(key)
		if !isInScope && named.schemaOID != 0 {
			if stored, err := p.stored.find(ctx, key); err != nil {
				return err
			} else if stored != nil {
				schema.name = stored.Name
			}
		}
		p.names = append(p.names, schemaAndName{schema.name, named.name})
	}
	if slices.ContainsFunc(p.names, func(named schemaAndName) bool { return named.Name == "pg_type" }) { // A search path can prefer it to the catalog.
		p.names = append(p.names, schemaAndName{Name: change.AnyTypeKey})
	}
	addsFirstSchema, addsFirstType := p.addsSchema && !p.scope.hasSchema, len(p.typedObjects) > 0 && len(p.scope.typedObjects) == 0
	// A role change adds no object, so a series of those does not repeat this search of the catalogs.
	if addsFirstObject := len(p.objects) > 0 && len(p.scope.objects) == 0; addsFirstObject || addsFirstSchema || addsFirstType {
		catalogNames, err := pgclient.QueryRows(ctx, p.conn, pgx.RowToStructByPos[schemaAndName], listCatalogNamesSQL, addsFirstSchema, addsFirstSchema || addsFirstType)
		if p.names = append(p.names, catalogNames...); err != nil {
			return err
		}
	}
	for index, named := range p.names {
		explicit, isKnown := p.scope.explicitSchemas[named.Schema]
		if !isKnown {
			var err error
			if explicit, err = pgclient.QueryValue[string](ctx, p.conn, "SELECT slipstream.get_explicit_schema($1)", named.Schema); err != nil {
				return err
			}
			p.scope.explicitSchemas[named.Schema] = explicit
		}
		p.names[index].Schema = explicit
	}
	return nil
}

// listCatalogNamesSQL selects the built-in relations, functions and types that can show a relation's definition, the users' definitions
// that use one of those, and what a seeding peer reads. pg_depend omits built-in objects, so it searches the stored trees.
// $1 adds those that show only schemas, such as the keyword current_schema, which is operation 14 in a tree. $2 adds those that show only types.
const listCatalogNamesSQL = `
WITH name_type AS MATERIALIZED (SELECT oid, typnamespace, typname FROM pg_type WHERE oid < 16384 AND typname ~ '^_?reg(class|type|proc|procedure|namespace)$'
	AND ($2 OR typname !~ 'regtype')),
builtin(oid, schema_oid, name) AS MATERIALIZED (
	SELECT oid, relnamespace, relname FROM pg_class WHERE oid < 16384 AND relkind IN ('r', 'v') AND relname <> ALL ('{pg_settings,pg_roles,pg_user,pg_authid,
		pg_auth_members,pg_database,pg_stat_activity,pg_stat_database,pg_stat_replication,pg_stat_wal_receiver,pg_stat_ssl,pg_timezone_names,pg_timezone_abbrevs,
		pg_am,pg_collation,pg_extension,pg_available_extensions,pg_language,pg_range,pg_tablespace,pg_replication_slots,pg_stat_archiver,pg_stat_bgwriter,pg_stat_database_conflicts}')
		AND ($1 OR relname <> 'pg_namespace') AND ($2 OR relname NOT IN ('pg_type', 'pg_enum'))
	UNION ALL SELECT oid, pronamespace, proname FROM pg_proc WHERE oid < 16384 AND provolatile <> 'i'
		AND proname <> ALL ('{pg_has_role,pg_get_userbyid,pg_typeof,nextval,currval,setval}') AND ($2 OR proname <> 'format_type')
		AND ((proargtypes::oid[] || prorettype) && ARRAY(SELECT oid FROM name_type) OR 'oid'::regtype = ANY (proargtypes)
			OR proname ~ '^(has_|pg_get_|row_security_active|pg_input_|to_regtypemod)|_to_xmlschema$' OR $1 AND proname ~ '^current_schema')
	UNION ALL TABLE name_type),
definition(catalog, oid, tree) AS (
	SELECT tableoid, oid, ev_action::text FROM pg_rewrite WHERE oid >= 16384 UNION ALL SELECT tableoid, oid, polqual::text FROM pg_policy
	UNION ALL SELECT tableoid, oid, concat(prosqlbody, proargdefaults) FROM pg_proc WHERE oid >= 16384 AND pronamespace <> 'slipstream'::regnamespace
	UNION ALL SELECT tableoid, oid, conbin::text FROM pg_constraint WHERE contypid >= 16384),
caller AS (SELECT catalog, array_agg(oid) AS oids FROM definition WHERE $1 AND strpos(tree, 'SQLVALUEFUNCTION :op 14 ') > 0 OR EXISTS (
	SELECT FROM regexp_matches(tree, ':(?:relid|funcid|resulttype|consttype) ([0-9]{4,5}|24) ', 'g') m WHERE m[1]::oid IN (SELECT oid FROM builtin)) GROUP BY catalog
	UNION ALL SELECT tableoid, array_agg(oid) FROM pg_proc WHERE oid >= 16384 AND pronamespace <> 'slipstream'::regnamespace
		AND coalesce(proallargtypes, proargtypes::oid[]) || prorettype && ARRAY(SELECT oid FROM name_type) GROUP BY tableoid
	UNION ALL SELECT tableoid, array_agg(oid) FROM pg_type WHERE oid >= 16384 AND (typbasetype IN (SELECT oid FROM name_type)
		OR typtype = 'c' AND typrelid IN (SELECT attrelid FROM pg_class c JOIN pg_attribute ON attrelid = c.oid WHERE relkind = 'c' AND atttypid IN (SELECT oid FROM name_type))) GROUP BY tableoid)
SELECT coalesce((SELECT nspname::text FROM pg_namespace WHERE oid = schema_oid), ''), name::text FROM (
	SELECT schema_oid, name FROM builtin UNION SELECT schema_oid, name FROM caller, slipstream.list_dependent_names(catalog, oids)
	UNION SELECT 'slipstream'::regnamespace, unnest('{export_objects,object,table_state}'::name[])) named`

func (p *scopePlanner) buildExtension(ctx context.Context) (*change.ScopeExtension, error) {
	s, uncapturedXIDs := p.scope, p.scope.uncapturedXIDs
	if uncapturedXIDs == nil {
		state, err := readAuditState(ctx, p.conn)
		if err != nil {
			return nil, err
		}
		uncapturedXIDs = state.UncapturedXIDs
	}
	extension := &change.ScopeExtension{LoadedTables: p.loadedTables, DroppedTables: p.droppedTables, ControlsSnapshots: len(p.captureEvents) > 0}
	for _, oid := range p.addedRelations {
		extension.Tables = append(extension.Tables, change.TableID(oid))
	}
	newNames, namesBySchema := map[schemaAndName]bool{}, map[string][]string{}
	for _, named := range p.names {
		if !s.names[named] && !newNames[named] {
			newNames[named], namesBySchema[named.Schema] = true, append(namesBySchema[named.Schema], named.Name)
		}
	}
	for schema, names := range namesBySchema {
		extension.Names = append(extension.Names, change.NameGroup{Schema: schema, Names: names})
	}
	extension.Accept = func() {
		maps.Copy(s.objects, p.objects)
		maps.Copy(s.names, newNames)
		maps.Copy(s.typedObjects, p.typedObjects)
		s.uncapturedXIDs, s.hasSchema = uncapturedXIDs, s.hasSchema || p.addsSchema
		for _, event := range p.captureEvents {
			event.apply(uncapturedXIDs, s.options.Snapshots)
		}
	}
	return extension, nil
}
