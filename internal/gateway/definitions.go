package gateway

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/snapshot"
)

// CatalogVersionQuery is the value of snapshot.Config.CatalogVersionQuery that the gateway needs.
const CatalogVersionQuery = "SELECT version FROM slipstream.catalog_version"

// definitionsSQL selects everything that is not built in and can run code for a query. An owner is the
// relation, function or type that has the definition. An empty name means that a query needs no word to use it.
const definitionsSQL = `(
	SELECT r.tableoid AS catalog, r.oid, r.xmin, ev_class AS owner, relname AS name, true AS is_mutable, ev_action::text AS tree, '' AS source
	FROM pg_rewrite r, LATERAL (SELECT relname FROM pg_class WHERE oid = ev_class OFFSET 0) c WHERE r.oid >= 16384
	UNION ALL
	SELECT p.tableoid, p.oid, p.xmin, polrelid, relname, true, polqual::text, ''
	FROM pg_policy p, LATERAL (SELECT relname FROM pg_class WHERE oid = polrelid OFFSET 0) c
	UNION ALL
	SELECT tableoid, oid, xmin, oid, proname, provolatile <> 'i', concat(prosqlbody, proargdefaults), prosrc FROM pg_proc WHERE oid >= 16384
	UNION ALL
	SELECT tableoid, oid, xmin, oid, typname, true, '', '' FROM pg_type WHERE oid >= 16384 AND typtype IN ('d', 'r', 'm')
	UNION ALL
	SELECT c.tableoid, c.oid, c.xmin, contypid, typname, true, conbin::text, '' FROM pg_constraint c JOIN pg_type t ON t.oid = contypid WHERE contypid >= 16384
	UNION ALL
	SELECT c.tableoid, c.oid, c.xmin, c.oid, '', false, '', ''
	FROM (SELECT tableoid, oid, xmin, oprcode::oid FROM pg_operator UNION ALL SELECT tableoid, oid, xmin, castfunc FROM pg_cast) c
	JOIN pg_proc p ON p.oid = oprcode JOIN pg_language l ON l.oid = prolang WHERE c.oid >= 16384 AND lanname NOT IN ('c', 'internal')
) definition`

const listDefinitionsSQL = "SELECT oid, xmin, owner, name::text FROM " + definitionsSQL + " ORDER BY oid"

// pg_depend omits built-in objects. Those with traits are set_config, the functions of standby_functions.sql, the catalogs of large objects, and one view.
const describeDefinitionsSQL = `
	SELECT oid, is_mutable, concat_ws(' ', source,
		(SELECT string_agg(coalesce(m[1]::oid::regproc::text, m[2]::oid::regclass::text), ' ')
		 FROM regexp_matches(tree, concat(':funcid (2078|11[0-9]{3}) |:relid (2613|2995|', 'pg_stat_wal_receiver'::regclass::oid, ') '), 'g') m),
		CASE WHEN tree ~ ':varattno -[2-5] ' THEN 'xmin' END,
		CASE WHEN tree ~ ':vartype 28 ' AND tree ~ ':relid (1[0-5]|[1-9])[0-9]{3} ' THEN 'relfrozenxid' END),
		ARRAY(SELECT DISTINCT refobjid FROM pg_depend WHERE classid = catalog AND objid = definition.oid),
		(SELECT proconfig FROM pg_proc p WHERE p.oid = definition.oid)
	FROM ` + definitionsSQL + " WHERE oid = ANY ($1)"

// sourceTraits holds the words that have further traits in the source of a function.
var sourceTraits = makeTraitIndex(map[traits]string{changesSettings: "set reset execute"})

// definitionVersion identifies one version of a row of definitionsSQL.
type definitionVersion struct {
	OID, Xmin, OwnerOID uint32
	Name                string
}

// definitionBody is what a definition does and uses.
type definitionBody struct {
	traits         traits
	words          []statement.Word
	referencedOIDs []uint32
	clauseDemand   snapshot.Demand
}

var noDemand = snapshot.Demand{MaxStaleness: snapshot.AnyStaleness}

type revisionedIndex struct {
	*traitIndex
	catalogRevision uint64
}

// definitionCache derives the traits of names from the store's views, policies, functions, types, operators and casts.
type definitionCache struct {
	catalog *catalog
	current atomic.Pointer[revisionedIndex]
	// The catalog's lock guards the other fields. conn is the connection that read versions and bodies.
	conn     *pgx.Conn
	versions []definitionVersion
	bodies   map[definitionVersion]definitionBody
}

// getIndex returns nil unless the definitions of catalogRevision are loaded.
func (c *definitionCache) getIndex(catalogRevision uint64) *traitIndex {
	if current := c.current.Load(); current != nil && current.catalogRevision >= catalogRevision {
		return current.traitIndex
	}
	return nil
}

// loadIndex reads the definitions that have changed.
func (c *definitionCache) loadIndex(catalogRevision uint64) (*traitIndex, error) {
	if err := c.catalog.run(func(ctx context.Context, conn *pgx.Conn) error {
		if c.getIndex(catalogRevision) != nil {
			return nil
		}
		rows, _ := conn.Query(ctx, listDefinitionsSQL) // CollectRows returns the error.
		versions, err := pgx.CollectRows(rows, pgx.RowToStructByPos[definitionVersion])
		if err != nil {
			return err
		}
		index := c.getIndex(0)
		if c.conn != conn {
			index, c.bodies = nil, nil // A new seed can repeat OIDs and transaction IDs.
		}
		if index == nil || !slices.Equal(versions, c.versions) {
			if err := c.loadBodies(ctx, conn, versions); err != nil {
				return err
			}
			index = buildTraitIndex(c.bodies)
		}
		c.conn, c.versions = conn, versions
		c.current.Store(&revisionedIndex{index, catalogRevision})
		return nil
	}); err != nil {
		return nil, &sqlError{codeSnapshotTooOld, fmt.Sprintf("the replica refuses the read: could not read its store's definitions: %v", err),
			"Retry the transaction, here or on another replica."}
	}
	return c.getIndex(catalogRevision), nil
}

func (c *definitionCache) loadBodies(ctx context.Context, conn *pgx.Conn, versions []definitionVersion) error {
	bodies, missing := make(map[definitionVersion]definitionBody, len(versions)), map[uint32]definitionVersion{}
	for _, version := range versions {
		if body, isLoaded := c.bodies[version]; isLoaded {
			bodies[version] = body
		} else {
			missing[version.OID] = version
		}
	}
	var oid uint32
	var isMutable bool
	var source string
	var referencedOIDs []uint32
	var clauses []string
	rows, _ := conn.Query(ctx, describeDefinitionsSQL, slices.Collect(maps.Keys(missing))) // ForEachRow returns the error.
	_, err := pgx.ForEachRow(rows, []any{&oid, &isMutable, &source, &referencedOIDs, &clauses}, func() error {
		body := definitionBody{words: statement.CompactWords(statement.AppendWords(nil, source)), referencedOIDs: slices.Clone(referencedOIDs)}
		body.clauseDemand = parseClauseDemand(clauses)
		if body.traits = sourceTraits.getTraits(body.words); isMutable {
			body.traits |= dependsOnTransaction
		}
		bodies[missing[oid]] = body
		return nil
	})
	if err == nil {
		c.bodies = bodies
	}
	return err
}

// parseClauseDemand reads the elements of pg_proc.proconfig. An invalid max_staleness demands every commit.
func parseClauseDemand(clauses []string) snapshot.Demand {
	demand := noDemand
	for _, clause := range clauses {
		name, value, _ := strings.Cut(clause, "=")
		if name = statement.LowerASCII(name); name == maxStalenessSetting || name == minLSNSetting {
			_ = applySetting(&demand, name, value)
		}
	}
	return demand
}

// buildTraitIndex gives each name the traits of everything that its definitions can reach.
func buildTraitIndex(bodies map[definitionVersion]definitionBody) *traitIndex {
	index := &traitIndex{byWord: maps.Clone(builtinTraits.byWord), graph: buildDefinitionGraph(bodies)}
	byOwner := map[uint32]traits{}
	var global traits
	for isChanged := true; isChanged; {
		isChanged = false
		for version, body := range bodies {
			found := byOwner[version.OwnerOID] | body.traits | index.getTraits(body.words)
			if body.clauseDemand != noDemand {
				found |= index.addClauseDemand(body.clauseDemand)
			}
			for _, oid := range body.referencedOIDs {
				found |= byOwner[oid]
			}
			isChanged = isChanged || found != byOwner[version.OwnerOID]
			byOwner[version.OwnerOID] = found
			if word := getNameWord(version.Name); word != implicitWord {
				index.byWord[word] |= found
			} else {
				global |= found
			}
		}
	}
	index.global = global
	return index
}
