package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/semaphore"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
)

// CatalogVersionQuery is the value of snapshot.Config.CatalogVersionQuery that the gateway needs.
const CatalogVersionQuery = "SELECT version FROM slipstream.catalog_version"

// definitionBatchSize keeps each run of describeDefinitionsSQL well within catalogTimeout, unless the definitions are huge.
const definitionBatchSize = 64

// incompleteTableWord is the source that definitionsSQL gives each ancestor of an unreadable partition.
const incompleteTableWord = "slipstream_incomplete_table"

// transactionColumnWord is the word that describeDefinitionsSQL gives a stored query tree with xmin, xmax, cmin or cmax.
const transactionColumnWord = "slipstream_transaction_column"

// sessionValueWord is the word that describeDefinitionsSQL gives a stored query tree that may read the role,
// call current_setting or pg_has_role, or read pg_settings or pg_stat_activity.
const sessionValueWord = "slipstream_session_value"

// relationCatalogWord has no effect in a function of schema slipstream, none of which returns a partition's bound to a query.
var relationCatalogWord = getNameWord("pg_class")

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
	UNION ALL
	SELECT tableoid, oid, xmin, oid, relname, false, '', '` + incompleteTableWord + `' FROM pg_class
	WHERE oid = ANY (ARRAY(SELECT relid FROM slipstream.table_state, pg_partition_ancestors(store_oid) WHERE is_leaf AND state <> 'ready' AND relid <> store_oid))
	UNION ALL
	SELECT tableoid, oid, CASE WHEN is_distinct THEN xmin ELSE '0' END, oid, relname, false, '',
		CASE WHEN is_distinct THEN '` + distinctSequenceWord + `' ELSE '` + ambiguousSequenceWord + `' END
	FROM pg_class c, LATERAL (SELECT CASE WHEN relname !~ '^[A-Za-z_][A-Za-z0-9_]{0,26}_seq[0-9]?$' THEN false
		WHEN EXISTS (SELECT FROM pg_depend WHERE classid = c.tableoid AND objid = c.oid AND refobjsubid > 0 OFFSET 0) THEN true
		ELSE relname NOT IN (SELECT attname FROM pg_attribute WHERE attname LIKE '%seq%') END OFFSET 0) d(is_distinct)
	WHERE relkind = 'S'
) definition`

// Texts are read as bytes, because they may have no equivalent in the connection's encoding.
const listDefinitionsSQL = "SELECT oid, xmin, owner, convert_to(name, getdatabaseencoding()) FROM " + definitionsSQL +
	" ORDER BY 1, 4"

// pg_depend omits built-in objects. Those with effects are setseed, set_config, the functions that run SQL or convert values, those of standby_functions.sql,
// pg_class, pg_authid, the catalogs of large objects, and two views. A tree has a constant as decimal bytes; the pattern matches "slipstream." and "transaction_".
// The last column has the arguments of deparsePrivilegeCall.
// A function in C has its name as a word, so a tree that calls it by its OID gets the effects of that name.
// Any word of another procedural language can run SQL or catch an error. Regular expressions are slow on a large tree, so they get only its parts that can match.
const describeDefinitionsSQL = `
	SELECT oid, is_mutable, convert_to(concat_ws(' ', source, CASE WHEN prolang = 13 THEN name END,
		(SELECT string_agg(coalesce(m[1]::oid::regproc::text, m[2]::oid::regclass::text), ' ')
		 FROM regexp_matches(excerpt, concat(':funcid (1599|2078|292[3-9]|293[0-8]|3685|3689|3690|11[0-9]{3}|` + conversionFunctionOIDs + `) |:relid (1259|1260|2613|2995|',
			'pg_stat_wal_receiver'::regclass::oid, '|', 'pg_sequences'::regclass::oid, ') '), 'g') m),
		CASE WHEN strpos(tree, ' :relkind S ') > 0 THEN '` + distinctSequenceWord + `' END,
		CASE WHEN strpos(tree, '{SQLVALUEFUNCTION ') > 0
			OR excerpt ~ concat(':funcid (2077|3294|2709|2710) |:relid (', 'pg_settings'::regclass::oid, '|', 'pg_stat_activity'::regclass::oid, ') ')
			THEN '` + sessionValueWord + `' END,
		CASE WHEN excerpt ~ ':varattno -[2-5] ' THEN 'xmin ` + transactionColumnWord + `' END,
		(SELECT string_agg((SELECT 'information_schema.' || relname FROM pg_class WHERE oid = m[1]::oid AND relnamespace = to_regnamespace('information_schema')), ' ')
		 FROM regexp_matches(excerpt, ':relid (1[0-9]{4}) ', 'g') m),
		(SELECT string_agg(DISTINCT (SELECT proname FROM pg_proc WHERE oid = m[1]::oid AND proacl IS NOT NULL), ' ')
		 FROM regexp_matches(excerpt, ':funcid ([0-9]{4}) ', 'g') m),
		CASE WHEN prosecdef AND pronamespace <> 'slipstream'::regnamespace AND pg_has_role(proowner, 'slipstream_superusers', 'USAGE')
			THEN '` + superuserWord + `' END,
		CASE WHEN prosecdef THEN '` + definerWord + `' END,
		CASE WHEN prolang IN (12, 13) AND provolatile = 'v' THEN '` + nativeCodeWord + `' END,
		CASE WHEN excerpt ~ ':vartype 28 ' AND excerpt ~ ':relid (1[0-5]|[1-9])[0-9]{3} ' THEN 'relfrozenxid' END,
		(SELECT string_agg((SELECT string_agg(chr(code::int), '') FROM string_to_table(m[1], ' ') code), ' ')
		 FROM regexp_matches(excerpt, '(?:115 108 105 112 115 116 114 101 97 109 46|116 114 97 110 115 97 99 116 105 111 110 95)(?: (?:9[5-9]|1[01][0-9]|12[0-2])\M)+', 'g') m
		 WHERE excerpt ~ ':funcid 2078 '),
		(SELECT 'exception when execute' FROM pg_language WHERE oid = prolang AND lanname NOT IN ('c', 'internal', 'sql', 'plpgsql'))), getdatabaseencoding()),
		ARRAY(SELECT DISTINCT refobjid FROM pg_depend WHERE classid = catalog AND objid = definition.oid),
		ARRAY(SELECT convert_to(clause, getdatabaseencoding()) FROM unnest(proconfig) clause),
		prolang IN (12, 14) IS TRUE, catalog = 'pg_constraint'::regclass, pronamespace IS NOT DISTINCT FROM 'slipstream'::regnamespace,
		ARRAY(SELECT convert_to(concat(proname, ' ', left(piece, 4096)), getdatabaseencoding())
			FROM (SELECT DISTINCT m[1]::oid FROM regexp_matches(excerpt, ':funcid ([0-9]{4}) ', 'g') m) f(function_oid),
				LATERAL (SELECT proname, string_to_array(tree, concat(':funcid ', function_oid, ' ')) FROM pg_proc
					WHERE oid = function_oid AND (proname = 'pg_has_role' OR starts_with(proname, 'has_')) OFFSET 0) called(proname, pieces),
				unnest(pieces[2:]) piece)
	FROM ` + definitionsSQL + `
	LEFT JOIN LATERAL (SELECT proconfig, provolatile, prolang, pronamespace, prosecdef, proowner FROM pg_proc p WHERE p.oid = definition.oid OFFSET 0) p ON true,
	LATERAL (SELECT CASE WHEN octet_length(tree) <= 65536 THEN tree ELSE (
		SELECT string_agg(marker || substr(piece, 1, size), '|')
		FROM (SELECT tree || '' OFFSET 0) detoasted(large_tree), (VALUES (':funcid ', 12), (':relid ', 12), (':varattno -', 2), (':vartype 28 ', 0),
				('115 108 105 112 115 116 114 101 97 109 46', 256), ('116 114 97 110 115 97 99 116 105 111 110 95', 256)) m(marker, size),
			string_to_table(CASE WHEN strpos(large_tree, marker) > 0 THEN large_tree END, marker) WITH ORDINALITY pieces(piece, number)
		WHERE number > 1) END OFFSET 0) e(excerpt)
	WHERE oid = ANY ($1)`

// sourceEffects holds the words that have further effects in the source of a function.
var sourceEffects = makeEffectIndex(map[statementEffects]string{
	changesSettings:               "set reset",
	changesSettings | computesSQL: "execute",
})

// inlineCodeEffects replaces codePatterns for a DO block, of which only the words are kept.
var inlineCodeEffects = makeEffectIndex(map[statementEffects]string{catchesErrors: "exception"})

// The source of a stored query tree has only the words of describeDefinitionsSQL, and so never matches codePattern.
var (
	codePattern        = regexp.MustCompile(`(?i)\b(begin|select)\b`)
	relationUsePattern = regexp.MustCompile(`(?i)(from|table|copy|execute|fetch)\b|'|\$\w*\$`)
)

// definitionVersion identifies one version of a row of definitionsSQL.
type definitionVersion struct {
	OID, Xmin, OwnerOID uint32
	Name                string
}

// definitionBody is what a definition does and uses.
type definitionBody struct {
	effects        statementEffects
	words          []statement.TokenHash
	referencedOIDs []uint32
	// hasUntracedCalls is set for an aggregate, and for an SQL function, which the planner may inline without a query tree.
	hasUntracedCalls, isDomainCheck bool
	// isOwn is set for a function of schema slipstream.
	isOwn bool
	// isImmutable is set for a user's IMMUTABLE function.
	isImmutable bool
	// hasClauses is set for a function with a SET clause.
	hasClauses bool
	// readsNoRelation is set if its own code names no relation, and has no string that can become SQL.
	readsNoRelation bool
	// setsOnlySession is the result of statement.SetsOnlySession.
	setsOnlySession bool
	// state is nil for Slipstream's own functions.
	state *definitionState
}

// inspectSource derives the effects of a user's definition.
func (b *definitionBody) inspectSource(source string, clauses [][]byte) {
	commands := statement.FindPossibleCommands(b.words)
	if isOtherLanguage := strings.HasSuffix(source, " execute"); commands != 0 && !isOtherLanguage { // See describeDefinitionsSQL.
		commands = statement.FindCommands(source, statement.Dialect{})
	}
	b.effects |= sourceEffects.getEffects(b.words) | getCommandEffects(commands)
	b.readsNoRelation = codePattern.MatchString(source) && !relationUsePattern.MatchString(source)
	if b.words = append(b.words, statement.ListPrivilegeTokens(source, b.words)...); informationSchemaPattern.MatchString(source) {
		b.addPrivilegeTokens(informationSchemaCalls)
	}
	if typeViewPattern.MatchString(source) {
		b.addPrivilegeTokens("has_type_privilege(oid, name)")
	}
	b.setsOnlySession = statement.SetsOnlySession(source)
	b.effects |= findCodeEffects(slices.Concat([]byte(source+" "), bytes.Join(clauses, []byte(" "))))
}

type revisionedIndex struct {
	*effectIndex
	catalogRevision uint64
}

// definitionCache derives the effects of names from the store's views, policies, functions, types, operators and casts.
type definitionCache struct {
	catalog *catalog
	current atomic.Pointer[revisionedIndex]
	// lock guards the other fields. conn is the connection that read bodies, and versions lists the definitions of current.
	lock        *semaphore.Weighted
	conn        *pgx.Conn
	versions    []definitionVersion
	unavailable []unavailableObject
	// hasImport caches importsSymbol.
	hasImport map[libraryImport]bool
	bodies    map[definitionVersion]definitionBody
	// batchTimeout doubles whenever a batch exceeds it, so that definitions of any size are loaded.
	batchTimeout time.Duration
}

func newDefinitionCache(source *catalog) *definitionCache {
	return &definitionCache{catalog: source, lock: semaphore.NewWeighted(1), batchTimeout: catalogTimeout}
}

// getIndex returns nil unless the definitions of catalogRevision are loaded.
func (c *definitionCache) getIndex(catalogRevision uint64) *effectIndex {
	if current := c.current.Load(); current != nil && current.catalogRevision >= catalogRevision {
		return current.effectIndex
	}
	return nil
}

// loadIndex reads the definitions that have changed. After an error or the end of ctx, the next call continues.
func (c *definitionCache) loadIndex(ctx context.Context, catalogRevision uint64) (*effectIndex, error) {
	if !c.lock.TryAcquire(1) && c.lock.Acquire(ctx, 1) != nil {
		return nil, context.Cause(ctx)
	}
	defer c.lock.Release(1)
	if index := c.getIndex(catalogRevision); index != nil {
		return index, nil
	}
	versions, unavailable, err := c.listVersions()
	if err != nil {
		return nil, describeLoadFailure(err)
	}
	missing := slices.DeleteFunc(slices.Clone(versions), func(version definitionVersion) bool {
		_, isLoaded := c.bodies[version]
		return isLoaded
	})
	for batch := range slices.Chunk(missing, definitionBatchSize) {
		startedAt := time.Now()
		if err := c.catalog.runWithTimeout(c.batchTimeout, func(ctx context.Context, conn *pgx.Conn) error { return c.loadBodies(ctx, conn, batch) }); err != nil {
			if time.Since(startedAt) >= c.batchTimeout {
				c.batchTimeout *= 2
			}
			return nil, describeLoadFailure(err)
		}
		if len(batch) == definitionBatchSize && ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
	}
	index := c.getIndex(0)
	if c.versions == nil || !slices.Equal(versions, c.versions) || !slices.Equal(unavailable, c.unavailable) {
		bodies := make(map[definitionVersion]definitionBody, len(versions))
		for _, version := range versions {
			if body, isLoaded := c.bodies[version]; isLoaded {
				bodies[version] = body
			}
		}
		index, c.bodies = buildEffectIndex(bodies, unavailable), bodies
	}
	c.versions, c.unavailable, c.batchTimeout = versions, unavailable, catalogTimeout
	c.current.Store(&revisionedIndex{index, catalogRevision})
	return index, nil
}

func describeLoadFailure(err error) *pgwire.Error {
	return &pgwire.Error{Code: pgerrcode.SnapshotTooOld, Message: fmt.Sprintf("the replica refuses the read: could not read its store's definitions: %v", err),
		Hint: "Retry the transaction, here or on another replica."}
}

func (c *definitionCache) listVersions() (versions []definitionVersion, unavailable []unavailableObject, err error) {
	err = c.catalog.run(func(ctx context.Context, conn *pgx.Conn) error {
		if c.conn != conn { // A new seed can repeat OIDs and transaction IDs.
			c.conn, c.versions, c.bodies, c.hasImport = conn, nil, map[definitionVersion]definitionBody{}, map[libraryImport]bool{}
		}
		if unavailable, err = c.listUnavailableObjects(ctx, conn); err != nil {
			return err
		}
		rows, _ := conn.Query(ctx, listDefinitionsSQL) // CollectRows returns the error.
		versions, err = pgx.CollectRows(rows, func(row pgx.CollectableRow) (version definitionVersion, err error) {
			var name []byte
			err = row.Scan(&version.OID, &version.Xmin, &version.OwnerOID, &name)
			version.Name = string(name)
			return version, err
		})
		return err
	})
	return versions, unavailable, err
}

func (c *definitionCache) loadBodies(ctx context.Context, conn *pgx.Conn, versions []definitionVersion) error {
	if conn != c.conn {
		return errors.New("the connection was lost")
	}
	missing := map[uint32]definitionVersion{}
	for _, version := range versions {
		missing[version.OID] = version
	}
	var oid uint32
	var isMutable, hasUntracedCalls, isDomainCheck, isOwn bool
	var source []byte
	var referencedOIDs []uint32
	var clauses, privilegeCalls [][]byte
	rows, _ := conn.Query(ctx, describeDefinitionsSQL, slices.Collect(maps.Keys(missing))) // ForEachRow returns the error.
	_, err := pgx.ForEachRow(rows, []any{&oid, &isMutable, &source, &referencedOIDs, &clauses, &hasUntracedCalls, &isDomainCheck, &isOwn, &privilegeCalls}, func() error {
		words := statement.AppendNameTokens(statement.AppendWords(nil, source), string(source))
		for _, clause := range clauses {
			name, _, _ := bytes.Cut(clause, []byte("="))
			words = statement.AppendNameTokens(statement.AppendWords(words, name), string(name))
		}
		body := definitionBody{words: statement.CompactWords(words), referencedOIDs: slices.Clone(referencedOIDs), hasClauses: len(clauses) > 0}
		if body.hasUntracedCalls, body.isDomainCheck, body.isOwn = hasUntracedCalls, isDomainCheck, isOwn; isOwn {
			body.effects = sourceEffects.getEffects(body.words) & changesSettings
			body.words = slices.DeleteFunc(body.words, func(word statement.TokenHash) bool { return word == relationCatalogWord })
		} else {
			body.isImmutable = !isMutable && missing[oid].Name != "" // An operator or a cast has no name.
			body.inspectSource(string(source), clauses)
			for _, call := range privilegeCalls {
				body.addPrivilegeTokens(deparsePrivilegeCall(string(call)))
			}
		}
		body.inspectState(missing[oid].Name, string(source), clauses)
		if isMutable {
			body.effects |= dependsOnTransaction
		}
		c.bodies[missing[oid]] = body
		return nil
	})
	return err
}

// buildEffectIndex gives each name the effects of everything that its definitions can reach.
func buildEffectIndex(bodies map[definitionVersion]definitionBody, unavailable []unavailableObject) *effectIndex {
	index := &effectIndex{
		byWord: maps.Clone(builtinEffects.byWord), graph: buildDefinitionGraph(bodies),
		byOwner: map[uint32]statementEffects{}, byCall: map[uint32]statementEffects{},
	}
	index.addUnavailableObjects(unavailable)
	byOwner, global := index.byOwner, index.global
	index.global = 0
	for isChanged := true; isChanged; {
		isChanged = false
		for version, body := range bodies {
			found := index.getEffects(body.words)
			if body.readsNoRelation && found&computesSQL == 0 && !index.hasDefinitionWithEffect(body.words, readsUnreplicatedData) {
				found &^= readsUnreplicatedData
			}
			if found&namesSequence != 0 && index.selectsWholeSequence(body.words) {
				found |= readsSequence
			}
			if found&namesSuperuserParameter != 0 && body.hasClauses {
				found |= needsSuperuser
			}
			if body.isOwn {
				found &^= handlerEffects | namesRequirement | readsSessionValue
			}
			found |= byOwner[version.OwnerOID] | body.effects
			for _, oid := range body.referencedOIDs {
				found |= byOwner[oid]
			}
			word := getNameWord(version.Name)
			if body.isImmutable && found&readsSessionValue != 0 {
				found |= plansSessionValue
			}
			isChanged = isChanged || found != byOwner[version.OwnerOID] || word != implicitWord && found&^index.byWord[word] != 0
			if byOwner[version.OwnerOID] = found; word == implicitWord {
				global |= found
			} else {
				index.byWord[word] |= found
			}
			if body.isDomainCheck { // A query needs no word to use a domain inside another type.
				global |= found & changesSettings
			}
			if body.hasUntracedCalls && found&callsDeniedFunction != 0 {
				index.byCall[version.OID] |= callsDeniedFunction
			}
		}
	}
	index.global = global
	return index
}
