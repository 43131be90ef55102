// Package typecheck finds, in a server's catalogs, the tables with a type that only one of the sources can deliver. Preflight asks the
// primary, and a replica its store. The result only makes a refusal early: a store rejects each row that a source could not deliver.
package typecheck

import (
	"context"
	_ "embed"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/source/wal/datum"
	"slipstream/internal/storedvalue"
)

// Remedy is how to replicate a table of ListUndecodableColumns, and RoundedRemedy one of ListRoundedColumns.
const (
	Remedy        = "run the relays with --source pgoutput, or store the value as text"
	RoundedRemedy = "run the relays with --source wal, or store a box as geometry, an issn or upc as ean13, and another value as text"
)

var (
	//go:embed undecodable_columns.sql
	undecodableColumnsSQL string
	//go:embed rounded_columns.sql
	roundedColumnsSQL string
)

// Column is the first column of a table that holds a type which a source cannot deliver.
type Column struct {
	TableOID uint32
	// TableName, Name and TypeName are quoted as in SQL.
	TableName, Name, TypeName string
	// IsRounded is set if that source is pgoutput.
	IsRounded bool
}

// FormatReason returns why the column's table is refused.
func (c Column) FormatReason() string {
	if c.IsRounded {
		return fmt.Sprintf("column %s holds type %s, whose text is rounded by the source pgoutput", c.Name, c.TypeName)
	}
	return fmt.Sprintf("column %s holds type %s, which the source wal cannot decode", c.Name, c.TypeName)
}

// MayBeUndecodable is false for the OID of a type that needs no check.
// The tables with the other built-in types that the decoder lacks are never published.
func MayBeUndecodable(typeOID uint32) bool {
	return typeOID >= change.FirstUserOID || typeOID == pgtype.ACLItemOID
}

// ListUndecodableColumns returns a Column for each of the tables that the WAL decoder cannot deliver, in the order of their OIDs.
func ListUndecodableColumns(ctx context.Context, conn *pgx.Conn, tableOIDs []uint32) ([]Column, error) {
	typeNames, extensionNames := datum.ListExtensionTypes()
	columns, err := pgclient.QueryRows(ctx, conn, pgx.RowToStructByPos[Column], undecodableColumnsSQL,
		tableOIDs, datum.ListBuiltinTypes(), typeNames, extensionNames)
	if err != nil {
		return nil, fmt.Errorf("list the columns that the WAL decoder cannot convert: %w", err)
	}
	return columns, nil
}

// ListRoundedColumns is ListUndecodableColumns for pgoutput.
func ListRoundedColumns(ctx context.Context, conn *pgx.Conn, tableOIDs []uint32) ([]Column, error) {
	query := strings.Replace(roundedColumnsSQL, "/* is stored type */", storedvalue.TypeCondition, 1)
	columns, err := pgclient.QueryRows(ctx, conn, pgx.RowToStructByPos[Column], query, tableOIDs)
	if err != nil {
		return nil, fmt.Errorf("list the columns that pgoutput rounds: %w", err)
	}
	return columns, nil
}
