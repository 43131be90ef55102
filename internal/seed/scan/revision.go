package scan

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// revisionSQL selects the names of table $1, and then what determines its rows: its file and the type of each column.
const revisionSQL = `
SELECT ` + versionExpression + `, n.xmin::text, nspname::text, relname::text,
    ARRAY(SELECT quote_ident(attname) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum),
    relfilenode::text || ARRAY(SELECT ROW(atttypid, atttypmod, attcollation, attgenerated, atthasmissing)::text
        FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum)
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = $1`

// findRevision returns table with its present name and version, or nil if the snapshot's rows can no longer be read.
func (r *Reader) findRevision(ctx context.Context, table *Table) (*Table, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, responseTimeout)
	defer cancel()
	present := *table
	var names, storage, presentNames, presentStorage []string
	err := r.conn.QueryRow(ctx, revisionSQL, table.SourceOID).Scan(nil, nil, nil, nil, &names, &storage)
	if err == nil {
		err = r.snapshot.observer.queryRow(ctx, []any{&present.version, &present.schemaVersion, &present.Schema, &present.Name, &presentNames, &presentStorage},
			revisionSQL, table.SourceOID)
	}
	if err != nil && !errors.Is(err, pgx.ErrNoRows) {
		return nil, fmt.Errorf("read the present definition of table %s: %w", table.QualifiedName(), err)
	} else if err != nil || !slices.Equal(storage, presentStorage[:min(len(storage), len(presentStorage))]) {
		return nil, nil
	}
	for len(names) < len(presentNames) {
		names = append(names, fmt.Sprint("slipstream_unread_", len(names)))
	}
	if len(names) > 0 {
		present.alias = " AS revised (" + strings.Join(names, ", ") + ")"
	}
	return &present, nil
}
