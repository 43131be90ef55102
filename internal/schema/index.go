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

const (
	// inlineIndexBytes is the largest table on which apply builds a non-key index itself.
	inlineIndexBytes = 1 << 20
	// costlyIndexFactor divides that limit for an index with expressions, or with another method than B-tree.
	costlyIndexFactor = 4
	// maxRetiredIndexes bounds those that a loop of CREATE INDEX and DROP INDEX leaves on a table. Each slows down its later commands.
	maxRetiredIndexes = 8
	// Indexes with these name prefixes are being built, or wait to be dropped, in the background.
	buildingIndexPrefix = "slipstream_build_"
	retiredIndexPrefix  = "slipstream_drop_"
)

// AnalyzeCommand starts an ANALYZE that runs in an implicit transaction block. Outside a block it would
// clear relhasindex of a partitioned table, because the store's indexes of such a table are not live.
const AnalyzeCommand = "SELECT; ANALYZE"

// storeIndex is an index as the store has it. The store finds a described index by its name.
type storeIndex struct {
	OID        uint32
	Name       string
	IsUnique   bool
	Constraint string
	// IsUpToDate is false if the constraint's name is outdated or a partitioned index is still live or has not moved with its table.
	IsUpToDate   bool
	UserFunction string
}

func (s session) loadIndexes(ctx context.Context, tableOID uint32) (map[string]storeIndex, error) {
	byTable, err := s.loadIndexesOfTables(ctx, []uint32{tableOID})
	return byTable[tableOID], err
}

// loadIndexesOfTables has a map for each of the tables, also after an error.
func (s session) loadIndexesOfTables(ctx context.Context, tableOIDs []uint32) (map[uint32]map[string]storeIndex, error) {
	type tableIndex struct {
		TableOID uint32
		storeIndex
	}
	indexes, err := pgclient.QueryRows(ctx, s.conn, pgx.RowToStructByPos[tableIndex], `
		SELECT indrelid, c.oid, relname::text, indisunique AND indimmediate, coalesce(contype::text, ''),
		       coalesce(conname = relname, true) AND NOT (relkind = 'I' AND (indislive OR relnamespace <> (SELECT relnamespace FROM pg_class WHERE oid = indrelid))),
		       coalesce(slipstream.find_impure_function('pg_class', c.oid), '')
		FROM pg_index JOIN pg_class c ON c.oid = indexrelid
		LEFT JOIN ONLY pg_constraint ON conrelid = indrelid AND conindid = indexrelid AND contype IN ('p', 'u')
		WHERE indrelid = ANY ($1)`, tableOIDs)
	byTable := make(map[uint32]map[string]storeIndex, len(tableOIDs))
	for _, oid := range tableOIDs {
		byTable[oid] = map[string]storeIndex{}
	}
	for _, index := range indexes {
		byTable[index.TableOID][index.Name] = index.storeIndex
	}
	return byTable, err
}

func (s session) setIndexRole(ctx context.Context, oid uint32, isUnique bool, constraint string) error {
	_, err := s.conn.Exec(ctx, "SELECT slipstream.set_index_role($1, $2, $3)", oid, isUnique, constraint)
	return err
}

// findKeyIndex returns the one index that the store keeps unique, or nil.
func findKeyIndex(indexes []*object, key []int64) *object {
	var found *object
	for _, index := range indexes {
		if len(key) > 0 && slices.Equal(index.Key, key) && (found == nil || index.Identity || index.Constraint == "p" && !found.Identity) {
			found = index
		}
	}
	return found
}

// reconcileIndexes renames the table's indexes, creates those that cannot wait or cost little, and
// makes the key's index the only unique one. RunMaintenance builds those that are left missing.
// With isPlanned, it only lists the statements that create them.
func (r *reconciler) reconcileIndexes(ctx context.Context, table *object, name string, indexes []*object, keyIndex *object, isPlanned bool) error {
	if len(indexes) == 0 {
		return nil
	}
	existing, err := r.loadIndexes(ctx, table.storeOID)
	if err != nil {
		return err
	}
	for _, index := range indexes {
		if index.previous == nil || index.previous.Name == index.Name {
			continue
		}
		if old, exists := existing[index.previous.Name]; exists {
			if err := r.renameIndex(ctx, old.OID, index.Name); err != nil {
				return err
			}
			delete(existing, old.Name)
			old.IsUpToDate = old.IsUpToDate && old.Constraint == ""
			existing[index.Name] = old
		}
	}
	missing := slices.DeleteFunc(slices.Clone(indexes), func(index *object) bool {
		_, exists := existing[index.Name]
		return exists || index.failure != "" && index.received == nil && index != keyIndex
	})
	if len(missing) > 0 {
		r.redisplayed = append(r.redisplayed, table.OID)
		if err := r.createMissingIndexes(ctx, table, name, missing, keyIndex, isPlanned); err != nil || isPlanned {
			return err
		}
		if existing, err = r.loadIndexes(ctx, table.storeOID); err != nil {
			return err
		}
	}
	for _, index := range indexes {
		actual, exists := existing[index.Name]
		if exists && actual.UserFunction != "" { // ALTER COLUMN TYPE parses index expressions again.
			index.setFailure(describeUserFunction(actual.UserFunction).Error())
			err = r.dropStoreIndex(ctx, actual.OID)
		} else if exists && (!actual.IsUpToDate || actual.IsUnique != (index == keyIndex) || actual.Constraint != index.Constraint) {
			r.redisplayed = append(r.redisplayed, table.OID)
			err = r.changeIndexRole(ctx, table, actual, index == keyIndex, index.Constraint)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// changeIndexRole leaves the index of a former key to RunMaintenance if it is still unfilled, because a catch-up fills only that of the present key.
func (r *reconciler) changeIndexRole(ctx context.Context, table *object, index storeIndex, isKey bool, constraint string) error {
	if index.IsUnique && !isKey && table.isLeaf() {
		if isUnfilled, err := pgclient.QueryValue[bool](ctx, r.conn, "SELECT slipstream.is_unfilled_index($1)", index.OID); err != nil {
			return err
		} else if isUnfilled {
			return cmp.Or(r.excludeReaders(ctx, table), r.discardIndex(ctx, change.TableID(table.OID), index.OID))
		}
	}
	if isKey && !index.IsUnique { // Apply compares keys with the operators and collations of this index.
		r.touchTable(table.OID).isAltered = true
	}
	return r.setIndexRole(ctx, index.OID, isKey, constraint)
}

func (r *reconciler) createMissingIndexes(ctx context.Context, table *object, name string, missing []*object, keyIndex *object, isPlanned bool) error {
	isEmpty, err := pgclient.QueryValue[bool](ctx, r.conn, "SELECT pg_relation_size($1::oid) = 0", table.storeOID)
	if err != nil {
		return err
	}
	excludePatterns := r.options.loadIndexOptions().ExcludeIndexes
	for _, index := range missing {
		index.setFailure("")
		if isExcluded, err := r.matchesExclusion(ctx, excludePatterns, table, index); err != nil {
			return err
		} else if isExcluded && index != keyIndex {
			continue
		}
		isInline := isEmpty || index == keyIndex
		if !isInline {
			costFactor := choose(index.Expressions == "" && index.isBtree(), 1, costlyIndexFactor)
			if isInline, err = pgclient.QueryValue[bool](ctx, r.conn, "SELECT slipstream.reserve_index_build($1, $2, $3)", table.storeOID, costFactor, inlineIndexBytes); err != nil {
				return err
			}
		}
		if isInline {
			if err := r.createIndex(ctx, table, name, index, index == keyIndex, isPlanned); err != nil {
				return fmt.Errorf("create index %q: %w", index.Name, err)
			}
		}
	}
	return nil
}

func (r *reconciler) createIndex(ctx context.Context, table *object, tableName string, index *object, isKey, isPlanned bool) error {
	statement := fmt.Sprintf("CREATE %sINDEX %s ON ONLY %s %s", choose(isKey, "UNIQUE ", ""), sqltext.QuoteIdentifier(index.Name), tableName, index.Body)
	if id := change.TableID(table.OID); isPlanned && index.isPlainBtree() {
		r.indexStatements[id] = append(r.indexStatements[id], statement)
		return nil
	}
	if isKey && r.payload.XID != 0 {
		statement, r.touchTable(table.OID).isAltered = FormatLookupIndexCreation(statement, table.storeOID), true
	}
	var hasBuildFailed bool
	failure, err := choose(isPlanned, r.attemptAndRollBack, r.attemptCreation)(ctx, func() error {
		return r.runWithResolution(ctx, listUnnamedOperators(index.Bindings, index.Expressions), func() error {
			if err := r.checkResolvedExpressions(ctx, r.resolution, index.Expressions, tableName, pureFunctions); err != nil {
				return err
			}
			statement = r.resolution.formatStatement(statement)
			if err := r.exec(ctx, "%s", statement); err != nil || index.Bindings == nil {
				hasBuildFailed = err != nil
				return err
			}
			existing, err := r.loadIndexes(ctx, table.storeOID)
			if err != nil {
				return err
			}
			return r.checkBindings(ctx, index, "pg_class", existing[index.Name].OID, 0)
		})
	})
	if hasBuildFailed && err == nil && !isKey && !isPlanned {
		// This build also evaluates the deleted rows that a snapshot retains. That of RunMaintenance does not.
		if hasRows, err := pgclient.QueryValue[bool](ctx, r.conn, "SELECT pg_relation_size($1::oid) > 0", table.storeOID); err != nil || hasRows {
			return err
		}
	}
	if index.setFailure(failure); isPlanned && failure == "" {
		id := change.TableID(table.OID)
		r.indexStatements[id] = append(r.indexStatements[id], statement)
	}
	return err
}

func (o *object) isBtree() bool { return strings.HasPrefix(o.Body, `USING "btree" `) }

// isPlainBtree reports whether the index has only columns, and built-in operator classes and collations, so that it needs no trial.
func (o *object) isPlainBtree() bool {
	return o.Expressions == "" && o.isBtree() && !strings.Contains(o.Body, `"."`) && !strings.Contains(o.Body, " COLLATE ")
}

func describeUserFunction(name string) error {
	return pgclient.UnsupportedError("it calls " + name + ", and apply runs no user-defined code")
}

func (s session) renameIndex(ctx context.Context, oid uint32, newName string) error {
	name, err := s.getRelationName(ctx, oid)
	if err != nil {
		return err
	}
	return s.exec(ctx, "ALTER INDEX %s RENAME TO %s", name, sqltext.QuoteIdentifier(newName))
}

func (s session) dropStoreIndex(ctx context.Context, oid uint32) error {
	name, err := s.getRelationName(ctx, oid)
	if err != nil {
		return err
	}
	return s.exec(ctx, "DROP INDEX %s", name)
}

// discardIndex drops an index that the primary still has, and leaves it to RunMaintenance.
func (s session) discardIndex(ctx context.Context, table change.TableID, oid uint32) error {
	if err := s.setIndexRole(ctx, oid, false, ""); err != nil {
		return err
	}
	if err := s.dropStoreIndex(ctx, oid); err != nil {
		return err
	}
	return s.followDroppedIndexes(ctx, uint32(table))
}

// dropIndex leaves the index to RunMaintenance if dropping it now would have to end readers.
func (r *reconciler) dropIndex(ctx context.Context, table, index *object) error {
	existing, err := r.loadIndexes(ctx, table.storeOID)
	actual, exists := existing[index.Name]
	if !exists {
		return err
	}
	var retiredCount int
	for name := range existing {
		retiredCount += choose(strings.HasPrefix(name, retiredIndexPrefix), 1, 0)
	}
	if table.Kind == description.KindPartitioned || index.creator == r.payload.XID && retiredCount >= maxRetiredIndexes {
		if err := r.excludeReaders(ctx, table); err != nil {
			return err
		}
	}
	if !r.areReadersExcluded(table) {
		return r.retireIndex(ctx, actual.OID)
	} else if err := r.setIndexRole(ctx, actual.OID, false, ""); err != nil {
		return err
	}
	return r.dropStoreIndex(ctx, actual.OID)
}

// listRebuiltIndexesSQL returns those of the indexes $4 for which ALTER COLUMN TYPE would read the rows of the table $1. Its column
// $2 gets the type $3, which is NULL for a new collation. An index of plain columns survives if its operator class stays.
const listRebuiltIndexesSQL = `
WITH RECURSIVE altered AS (SELECT attnum, atttypid FROM pg_attribute WHERE attrelid = $1 AND attname = $2),
base AS (
	SELECT oid, typbasetype, typcategory FROM pg_type WHERE oid = ANY (ARRAY[(SELECT atttypid FROM altered), to_regtype($3)::oid])
	UNION SELECT t.* FROM base, LATERAL (SELECT oid, typbasetype, typcategory FROM pg_type WHERE oid = base.typbasetype OFFSET 0) t)
SELECT indexrelid FROM pg_index, altered WHERE indexrelid = ANY ($4) AND pg_relation_size($1) > 0
	AND (indexprs IS NOT NULL OR indpred IS NOT NULL OR NOT indisvalid OR attnum = ANY ((indkey::int2[])[0:indnkeyatts - 1]) AND ($3 IS NULL OR to_regtype($3) <> atttypid AND (
		SELECT count(DISTINCT CASE oid WHEN 'varchar'::regtype THEN 'text'::regtype::oid WHEN 'cidr'::regtype THEN 'inet'::regtype::oid ELSE oid END) > 1
			OR bool_or(typcategory IN ('A', 'C', 'E', 'R')) FROM base WHERE typbasetype = 0)))`

// dropLocalIndexes drops the indexes that ALTER COLUMN TYPE must not rebuild, on the table and its
// descendants: those on the column that are partitioned, can need a search path or would read rows, and those that the primary lacks.
// They are created again later. newType is nil if the collation changes.
func (r *reconciler) dropLocalIndexes(ctx context.Context, table *object, columnName string, newType *string) error {
	existing, err := r.loadIndexes(ctx, table.storeOID)
	if err != nil {
		return err
	}
	indexes, err := r.listChildren(ctx, table.OID, description.ClassIndex)
	if err != nil {
		return err
	}
	affected, err := pgclient.QueryRows(ctx, r.conn, pgx.RowTo[uint32], `
		SELECT objid FROM pg_depend JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
		WHERE classid = 'pg_class'::regclass AND refclassid = 'pg_class'::regclass AND refobjid = $1 AND attname = $2`, table.storeOID, columnName)
	if err != nil {
		return err
	}
	for _, index := range indexes {
		if index.previous == nil {
			continue
		}
		canBeRebuilt := table.Kind != description.KindPartitioned && !slices.ContainsFunc(index.previous.Bindings, canNeedSearchPath)
		if canBeRebuilt || !slices.Contains(affected, existing[index.previous.Name].OID) {
			delete(existing, index.previous.Name)
		}
	}
	for _, index := range existing {
		if err := r.dropStoreIndex(ctx, index.OID); err != nil {
			return err
		}
	}
	rebuilt, err := pgclient.QueryRows(ctx, r.conn, pgx.RowTo[uint32], listRebuiltIndexesSQL, table.storeOID, columnName, newType, affected)
	for _, oid := range rebuilt {
		if err == nil {
			err = r.discardIndex(ctx, change.TableID(table.OID), oid)
		}
	}
	if err != nil {
		return err
	}
	if isInterrupted, err := r.interruptCopy(ctx, table, nil); err != nil {
		return err
	} else if !isInterrupted {
		r.touchTable(table.OID).isAltered = true
	}
	links, err := r.listChildren(ctx, table.OID, description.ClassInheritance)
	for _, link := range links {
		child, findError := r.findCreated(ctx, description.ClassRelation, link.OID)
		if err = cmp.Or(err, findError); child != nil && err == nil {
			err = r.dropLocalIndexes(ctx, child, columnName, newType)
		}
	}
	return err
}
