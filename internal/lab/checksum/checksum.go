// Package checksum compares table contents between servers. It uses plain SQL and none of the replication code.
package checksum

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// outputSettings make the text form of a value independent of the server's and the role's defaults.
const outputSettings = `SET TimeZone = 'UTC'; SET DateStyle = 'ISO, MDY'; SET IntervalStyle = 'postgres'; SET extra_float_digits = 3;
SET bytea_output = 'hex'; SET search_path = pg_catalog; SET row_security = off; SET client_encoding = 'UTF8'`

// Checksum summarizes the multiset of a table's rows.
type Checksum struct {
	RowCount int64 `json:"row_count"`
	// Sum is the decimal sum of a 64-bit hash of each row's text form.
	Sum string `json:"sum"`
}

// Connect opens a connection for the other functions of this package.
func Connect(ctx context.Context, dsn string) (*pgx.Conn, error) {
	conn, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return nil, err
	}
	if _, err := conn.Exec(ctx, outputSettings); err != nil {
		_ = conn.Close(ctx)
		return nil, err
	}
	return conn, nil
}

// ListTables returns the quoted, qualified names of the user's logged tables and leaf partitions.
func ListTables(ctx context.Context, conn *pgx.Conn) ([]string, error) {
	rows, _ := conn.Query(ctx, `
		SELECT format('%I.%I', nspname, relname) FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
		WHERE relkind = 'r' AND relpersistence = 'p' AND nspname NOT IN ('pg_catalog', 'information_schema', 'slipstream')
		ORDER BY 1`)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

// Compute returns the checksum of a table, whose name is quoted as by ListTables.
func Compute(ctx context.Context, conn *pgx.Conn, table string) (Checksum, error) {
	var checksum Checksum
	query := `SELECT count(*), coalesce(sum(hashtextextended(ROW(t.*)::text COLLATE "C", 0)), 0)::text FROM ONLY ` + table + " t"
	if err := conn.QueryRow(ctx, query, pgx.QueryExecModeSimpleProtocol).Scan(&checksum.RowCount, &checksum.Sum); err != nil {
		return Checksum{}, fmt.Errorf("checksum of %s: %w", table, err)
	}
	return checksum, nil
}

// FindDifferences describes up to limit rows whose number of copies differs between two servers.
// It holds the table in memory, so it is meant for explaining a mismatch in a test.
func FindDifferences(ctx context.Context, expected, actual *pgx.Conn, table string, limit int) ([]string, error) {
	copyCounts := map[string][2]int{}
	for side, conn := range []*pgx.Conn{expected, actual} {
		rows, _ := conn.Query(ctx, "SELECT ROW(t.*)::text FROM ONLY "+table+" t", pgx.QueryExecModeSimpleProtocol)
		var row string
		if _, err := pgx.ForEachRow(rows, []any{&row}, func() error {
			counts := copyCounts[row]
			counts[side]++
			copyCounts[row] = counts
			return nil
		}); err != nil {
			return nil, fmt.Errorf("read %s: %w", table, err)
		}
	}
	var differences []string
	for row, counts := range copyCounts {
		if counts[0] != counts[1] && len(differences) < limit {
			differences = append(differences, fmt.Sprintf("%.300s: expected %d, found %d", row, counts[0], counts[1]))
		}
	}
	return differences, nil
}
