package store

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/pgclient"
)

// indexListLifetime is the time after which the indexes are listed again. Background builds do not change a table's definition.
const indexListLifetime = 10 * time.Second

// listProbedIndexesSQL returns the OIDs and column names of the B-trees of table $1 that equalities select, with built-in operators
// and casts only, so that no user's function runs. It also returns the types to which the operands are cast.
const listProbedIndexesSQL = `
SELECT indexrelid, array_agg(attname::text ORDER BY n), array_agg(format_type(opcintype, -1) ORDER BY n)
FROM pg_index, generate_series(0, indnkeyatts - 1) n,
	LATERAL (SELECT * FROM pg_opclass WHERE oid = indclass[n] AND oid < 16384 AND opcdefault AND opcmethod = 403 OFFSET 0) class,
	LATERAL (SELECT attname FROM pg_attribute WHERE attrelid = indrelid AND attnum = indkey[n] AND attcollation = indcollation[n]
		AND (SELECT coalesce(nullif(typbasetype, 0), oid) FROM pg_type WHERE oid = atttypid) IN (opcintype, 'varchar'::regtype) OFFSET 0) attribute
WHERE indrelid = $1 AND indisvalid AND indpred IS NULL GROUP BY indexrelid, indnkeyatts HAVING count(*) = indnkeyatts ORDER BY indexrelid`

// probedIndex is a row of listProbedIndexesSQL.
type probedIndex struct {
	OID                    uint32
	ColumnNames, TypeNames []string
}

// indexProbes are the indexes other than the key's into which a write inserts.
type indexProbes struct {
	indexes  []probedIndex
	listTime time.Time
}

func (d *tableDefinition) findColumn(name string) int {
	return slices.IndexFunc(d.columns, func(candidate column) bool { return candidate.Name == name })
}

// claimIndexListing reports whether the caller has to call listProbedIndexes.
func (d *tableDefinition) claimIndexListing() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isDue := time.Since(d.probes.listTime) > indexListLifetime
	if isDue {
		d.probes.listTime = time.Now()
	}
	return isDue
}

func (d *tableDefinition) listProbedIndexes(conn *pgx.Conn) error {
	indexes, err := pgclient.QueryRows(context.Background(), conn, pgx.RowToStructByPos[probedIndex], listProbedIndexesSQL, d.storeOID)
	indexes = slices.DeleteFunc(indexes, func(index probedIndex) bool {
		isKey := len(index.ColumnNames) == len(d.key)
		for _, name := range index.ColumnNames {
			if isKey = isKey && slices.Contains(d.key, d.findColumn(name)); d.findColumn(name) < 0 {
				return true // The column is generated.
			}
		}
		return isKey
	})
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !slices.EqualFunc(indexes, d.probes.indexes, func(a, b probedIndex) bool { return a.OID == b.OID }) {
		d.probes.indexes = indexes
		maps.DeleteFunc(d.statements, func(key statementKey, _ *rowStatement) bool { return key.lookup == prefetchByKey })
	}
	return err
}

func (d *tableDefinition) hasProbedIndexes() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.probes.indexes) > 0
}

// buildPrefetch returns a statement that reads the rows of the keys. Unless they are deleted, it also searches the other indexes
// for their new values, which loads the pages that receive the entries. An update that changes no such value needs no entry.
func (d *tableDefinition) buildPrefetch(built *rowStatement, key statementKey) {
	built.description = "prefetch from " + d.name
	var searches, oldValues, newValues []string
	values := map[int]string{}
	for _, probed := range d.probes.indexes {
		if key.kind == rowset.Delete {
			break
		}
		// An index can be dropped before the next listing. Each search would then read the whole table.
		conditions := []string{fmt.Sprintf("(SELECT indisvalid FROM pg_index WHERE indexrelid = '%d')", probed.OID)}
		for position, name := range probed.ColumnNames {
			index := d.findColumn(name)
			indexed, typeName := d.columns[index], probed.TypeNames[position]
			if values[index] == "" {
				if values[index] = "target." + indexed.QuotedName; key.unchanged == "" || key.unchanged[index] == 0 {
					values[index] = built.addColumn(indexed, len(d.key)+index)
					oldValues, newValues = append(oldValues, "target."+indexed.QuotedName), append(newValues, values[index])
				}
			}
			conditions = append(conditions, fmt.Sprintf("entry.%s::%s = %s::%[2]s%[4]s", indexed.QuotedName, typeName, values[index], indexed.Collation))
		}
		searches = append(searches, fmt.Sprintf("(SELECT 1 FROM ONLY %s AS entry WHERE %s LIMIT 1)", d.name, strings.Join(conditions, " AND ")))
	}
	search := "ARRAY[" + strings.Join(append(searches, "1"), ", ") + "]"
	if key.kind == rowset.Insert {
		built.sql = fmt.Sprintf("SELECT count(%s) FROM %s", search, built.formatSource())
		return
	}
	condition := d.addKeyCondition(built, key)
	built.sql = fmt.Sprintf("SELECT count(target.ctid), count(CASE WHEN NOT record_image_eq(ROW(%s), ROW(%s)) THEN %s END) FROM ONLY %s AS target, %s WHERE %s",
		strings.Join(oldValues, ", "), strings.Join(newValues, ", "), search, d.name, built.formatSource(), condition)
}
