package scan

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"
)

// storageDetailsSQL selects the version of each enum label and of each attribute of a composite type that the columns of table $1
// can hold, and the server's start time unless $2 is set. With $3 it omits the types that have neither.
const storageDetailsSQL = `
WITH RECURSIVE contained(oid) AS (
    SELECT atttypid FROM pg_attribute WHERE attrelid = $1 AND attnum > 0
    UNION SELECT unnest(ARRAY[typelem, typbasetype] || ARRAY(SELECT rngsubtype FROM pg_range WHERE y.oid IN (rngtypid, rngmultitypid))
        || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0))
    FROM contained c, LATERAL (SELECT * FROM pg_type WHERE oid = c.oid OFFSET 0) y)
SELECT concat(CASE WHEN NOT $2::boolean THEN pg_postmaster_start_time() END, ARRAY(
    SELECT concat_ws(' ', c.oid, ARRAY(SELECT xmin FROM pg_enum WHERE enumtypid = c.oid ORDER BY oid),
        ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = (SELECT typrelid FROM pg_type WHERE oid = c.oid) AND attnum > 0 ORDER BY attnum))
    FROM contained c WHERE NOT $3::boolean OR (SELECT typtype IN ('e', 'c') FROM pg_type WHERE oid = c.oid) ORDER BY c.oid))`

// ReadStorageVersion returns a value that two snapshots of one server share only if each row that no commit between them
// has written is in the same block and is sent as the same bytes. A peer that has restarted can have applied earlier commits again,
// and one that copies or catches up a table can put all its rows into other blocks of the same file.
// With FollowsRevisions it ignores the table's names and columns, whose changes the store applies to the copied rows.
func (r *Reader) ReadStorageVersion(ctx context.Context, table *Table) (string, error) {
	var details string
	if err := r.queryRow(ctx, []any{&details}, storageDetailsSQL, table.SourceOID, r.snapshot.isPrimary, table.FollowsRevisions); err != nil {
		return "", fmt.Errorf("read the versions of the types of table %s: %w", table.QualifiedName(), err)
	}
	if !r.snapshot.isPrimary {
		var generation string
		if err := r.queryRow(ctx, []any{&generation}, "SELECT generation::text FROM slipstream.table_state WHERE store_oid = $1", table.SourceOID); err != nil {
			return "", fmt.Errorf("read the peer's generation of table %s: %w", table.QualifiedName(), err)
		}
		details += " generation " + generation
	}
	version := table.version
	if table.FollowsRevisions {
		version, _, _ = strings.Cut(version, "/") // That leaves the relfilenode.
	}
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, table.SourceOID, " ", version, details))), nil
}
