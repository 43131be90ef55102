package allowlist

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/gateway/statement"
)

// isUserFunctionSQL includes the store's wrappers of casts and domain constraints. Its other functions raise their own refusals.
const isUserFunctionSQL = "p.oid >= 16384 AND (pronamespace <> 'slipstream'::regnamespace OR proname ~ '^(cast|check)_[0-9]')"

// definitionsSQL selects everything that is not built in and runs code for a query. It omits the code of the versions in $1.
// An owner is the relation, function or type that has the definition. Texts are bytes, in the database's encoding.
const definitionsSQL = `
	SELECT version, owner, convert_to(name, getdatabaseencoding()), kind, is_volatile,
		CASE WHEN known IS NULL THEN convert_to(concat(tree, further_tree), getdatabaseencoding()) END,
		CASE WHEN known IS NULL THEN convert_to(source, getdatabaseencoding()) END, type_oids
	FROM (
		SELECT r.oid, r.xmin, ev_class, relname, 'view', false, ev_action, NULL::pg_node_tree, '', '{}'::oid[]
		FROM pg_rewrite r, LATERAL (SELECT relname FROM pg_class WHERE oid = ev_class OFFSET 0) c WHERE r.oid >= 16384
		UNION ALL
		SELECT p.oid, p.xmin, polrelid, relname, CASE WHEN polcmd IN ('r', '*') THEN 'read policy' ELSE 'write policy' END, false, polqual, polwithcheck, '', '{}'
		FROM pg_policy p, LATERAL (SELECT relname FROM pg_class WHERE oid = polrelid OFFSET 0) c
		UNION ALL
		SELECT c.oid, c.xmin, contypid, typname, 'domain', false, conbin, NULL, '', '{}'
		FROM pg_constraint c JOIN pg_type t ON t.oid = contypid WHERE contypid >= 16384
		UNION ALL
		SELECT p.oid, p.xmin, p.oid, proname,
			CASE WHEN lanname IN ('c', 'internal') THEN 'native' WHEN lanname IN ('sql', 'plpgsql') THEN lanname::text ELSE 'unknown' END,
			provolatile = 'v', prosqlbody, proargdefaults,
			concat(CASE WHEN lanname IN ('sql', 'plpgsql') THEN prosrc END, CASE WHEN proconfig::text ~ 'information_schema' THEN E'\n; information_schema' END),
			prorettype || coalesce(proallargtypes, proargtypes::oid[])
		FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE ` + isUserFunctionSQL + `
	) definition(oid, xmin, owner, name, kind, is_volatile, tree, further_tree, source, type_oids)
	CROSS JOIN LATERAL (SELECT oid::int8 << 32 | xmin::text::int8) v(version)
	LEFT JOIN unnest($1::int8[]) known ON known = version`

// routesSQL selects the ways in which a text reaches a function: by a name, an operator or an object with an OID.
//
// An operator or a cast runs only on values of its types, so it belongs to one of them that is not built in.
// So does an extension's overload for one of its composite types, as with PostGIS's topologies. No ordinary call of that name then needs the primary.
// The support functions in C of an aggregate or an operator class are often VOLATILE only by default, so they do not count.
const routesSQL = `
	WITH overloaded AS (SELECT proname FROM pg_proc WHERE oid >= 16384 GROUP BY 1 HAVING count(*) > 1)
	SELECT p.oid, CASE WHEN ` + acceptsOneArgumentSQL + ` THEN 'field' ELSE 'call' END, convert_to(proname, getdatabaseencoding()),
		CASE WHEN proname IN (TABLE overloaded) THEN coalesce((
			SELECT max(t.oid) FROM pg_type t, pg_depend d
			WHERE t.oid = ANY (proargtypes::oid[]) AND typtype = 'c' AND d.classid = t.tableoid AND d.objid = t.oid AND deptype = 'e'), 0) ELSE 0 END
	FROM pg_proc p WHERE ` + isUserFunctionSQL + `
	UNION ALL
	SELECT oprcode::oid, 'operator', convert_to(oprname, getdatabaseencoding()), CASE WHEN greatest(oprleft, oprright) >= 16384 THEN greatest(oprleft, oprright) ELSE 0 END
	FROM pg_operator WHERE oid >= 16384
	UNION ALL
	SELECT castfunc, 'operator', '', CASE WHEN greatest(castsource, casttarget) >= 16384 THEN greatest(castsource, casttarget) ELSE 0 END
	FROM pg_cast WHERE oid >= 16384 AND castfunc <> 0
	UNION ALL
	SELECT p.oid, 'operator', '', owner FROM pg_proc p JOIN (
		SELECT unnest(ARRAY[aggtransfn, aggfinalfn, aggcombinefn, aggmtransfn, aggminvtransfn, aggmfinalfn]), aggfnoid::oid FROM pg_aggregate
		UNION ALL SELECT amproc, greatest(amproclefttype, amprocrighttype) FROM pg_amproc
	) support(function_oid, owner) ON p.oid = function_oid WHERE owner >= 16384 AND probin IS NULL`

// typeUsersSQL selects the names of the types among $1, and the relations, types and functions that have values of them.
const typeUsersSQL = `
	SELECT oid, oid, convert_to(typname, getdatabaseencoding()) FROM pg_type WHERE oid = ANY ($1)
	UNION ALL
	SELECT refobjid, user_oid, convert_to(name, getdatabaseencoding())
	FROM pg_depend d, LATERAL (
		SELECT oid, ''::name FROM pg_type WHERE classid = tableoid AND oid = objid
		UNION ALL SELECT unnest(ARRAY[oid, reltype]), relname FROM pg_class WHERE classid = tableoid AND oid = objid AND reltype <> 0
		UNION ALL SELECT oid, '' FROM pg_proc WHERE classid = tableoid AND oid = objid AND (prorettype = refobjid
			OR EXISTS (SELECT FROM unnest(proallargtypes, proargmodes) a(type_oid, mode) WHERE type_oid = refobjid AND mode NOT IN ('i', 'v')))
	) u(user_oid, name)
	WHERE refclassid = 'pg_type'::regclass AND refobjid = ANY ($1)`

// Loader reads a store's catalogs. It parses each version of a definition once. It is not safe for concurrent use.
type Loader struct {
	// RunsSQL reports whether a function in C can run SQL that its arguments give it.
	RunsSQL func(functionName string) bool

	// conn is the connection that has read the other fields. A new seed can repeat OIDs and transaction IDs.
	conn     *pgx.Conn
	builtins *builtins
	// references has those of each definition, by its OID and xmin.
	references map[int64][]statement.Reference
}

// Load returns the allowlist of the store's present catalogs. After an error, the next call need not read the same definitions again.
func (l *Loader) Load(ctx context.Context, conn *pgx.Conn, catalogRevision uint64) (*Index, error) {
	if l.conn != conn {
		loaded, err := loadBuiltins(ctx, conn, l.RunsSQL)
		if err != nil {
			return nil, err
		}
		l.conn, l.builtins, l.references = conn, loaded, map[int64][]statement.Reference{}
	}
	g := &graph{table: maps.Clone(l.builtins.table), users: map[statement.Reference][]edge{}, builtins: l.builtins}
	if err := l.addDefinitions(ctx, g); err != nil {
		return nil, err
	}
	if err := g.addRoutes(ctx, conn); err != nil {
		return nil, err
	}
	if err := g.addTypeUsers(ctx, conn); err != nil {
		return nil, err
	}
	return g.buildIndex(catalogRevision), nil
}

// definition is a row of definitionsSQL.
type definition struct {
	version            int64
	ownerOID           uint32
	name, tree, source []byte
	kind               string
	isVolatile         bool
	typeOIDs           []uint32
}

var policyEdges = map[string]edgeKind{"read policy": edgeReadPolicy, "write policy": edgeWritePolicy}

func (l *Loader) addDefinitions(ctx context.Context, g *graph) error {
	var d definition
	present := map[int64][]statement.Reference{}
	rows, _ := l.conn.Query(ctx, definitionsSQL, slices.AppendSeq([]int64{}, maps.Keys(l.references))) // ForEachRow returns the error.
	_, err := pgx.ForEachRow(rows, []any{&d.version, &d.ownerOID, &d.name, &d.kind, &d.isVolatile, &d.tree, &d.source, &d.typeOIDs}, func() error {
		references, isKnown := l.references[d.version]
		if !isKnown {
			references = l.listReferences(&d)
			l.references[d.version] = references
		}
		present[d.version] = references
		if len(d.typeOIDs) == 0 { // It is no function.
			g.addName(statement.UseName, string(d.name), d.ownerOID)
		}
		for _, used := range references {
			g.addEdge(statement.MakeOIDReference(d.ownerOID), used, policyEdges[d.kind])
		}
		return nil
	})
	if err == nil {
		l.references = present
	}
	return err
}

var (
	hasRoleReference = statement.MakeReference(statement.UseCall, "pg_has_role")
	oidReference     = statement.MakeReference(statement.UseName, "oid")
)

func (l *Loader) listReferences(d *definition) []statement.Reference {
	references := appendTreeReferences(nil, d.tree)
	switch d.kind {
	case "sql":
		references = append(references, listSourceReferences(string(d.source), statement.TextSQLRoutine)...)
	case "plpgsql":
		references = append(references, listSourceReferences(string(d.source), statement.TextProceduralRoutine)...)
	}
	// On the primary, each query of a VOLATILE routine has a new snapshot, so a loop can wait for another session's commit.
	mayPoll := d.isVolatile && slices.Contains(references, statement.MarkLoop)
	isVolatile := d.isVolatile && !slices.Contains(portableFunctions, string(d.name)) // pgcrypto has a gen_random_uuid too.
	if mayPoll || d.kind == "unknown" || d.kind == "native" && (isVolatile || l.RunsSQL(string(d.name))) {
		references = append(references, statement.MarkCommand)
	}
	// A text does not show the types of arguments, and policies often call pg_has_role with the name in a variable or a column.
	if slices.Contains(references, hasRoleReference) && (slices.Contains(d.typeOIDs, pgtype.OIDOID) || slices.Contains(references, oidReference)) {
		references = append(references, statement.MarkServerValue)
	}
	for _, typeOID := range d.typeOIDs {
		if isObjectNameType(typeOID) {
			references = append(references, statement.MarkServerValue)
		}
	}
	slices.Sort(references)
	return slices.Clone(slices.Compact(references))
}

// listSourceReferences covers both values of standard_conforming_strings, which the caller of a routine chooses.
func listSourceReferences(source string, kind statement.TextKind) []statement.Reference {
	references := statement.ListReferences(source, kind, statement.Dialect{})
	if strings.Contains(source, `\'`) {
		references = append(references, statement.ListReferences(source, kind, statement.Dialect{BackslashEscapes: true})...)
	}
	return references
}

func (g *graph) addRoutes(ctx context.Context, conn *pgx.Conn) error {
	var functionOID, ownerOID uint32
	var kind string
	var name []byte
	rows, _ := conn.Query(ctx, routesSQL) // ForEachRow returns the error.
	_, err := pgx.ForEachRow(rows, []any{&functionOID, &kind, &name, &ownerOID}, func() error {
		switch function := statement.MakeOIDReference(functionOID); {
		case ownerOID != 0:
			g.addEdge(statement.MakeOIDReference(ownerOID), function, edgePlain)
		case kind == "operator":
			g.addEdge(statement.MakeOperatorReference(string(name)), function, edgePlain)
		case kind == "field":
			g.addName(statement.UseField, string(name), functionOID)
			fallthrough
		default:
			g.addName(statement.UseCall, string(name), functionOID)
		}
		return nil
	})
	return err
}

// addTypeUsers reads the users of only those types that have needs, because a database can have millions of columns.
func (g *graph) addTypeUsers(ctx context.Context, conn *pgx.Conn) error {
	for isExpanded := maps.Clone(g.builtins.table); ; {
		var oids []uint32
		for reference := range g.table {
			if reference.GetUse() == statement.UseOID && isExpanded[reference] == 0 {
				oids, isExpanded[reference] = append(oids, uint32(reference)), g.table[reference]
			}
		}
		if len(oids) == 0 {
			return nil
		}
		var typeOID, userOID uint32
		var name []byte
		rows, _ := conn.Query(ctx, typeUsersSQL, oids) // ForEachRow returns the error.
		if _, err := pgx.ForEachRow(rows, []any{&typeOID, &userOID, &name}, func() error {
			if g.addEdge(statement.MakeOIDReference(userOID), statement.MakeOIDReference(typeOID), edgePlain); len(name) > 0 {
				g.addName(statement.UseName, string(name), userOID)
			}
			return nil
		}); err != nil {
			return err
		}
	}
}
