// Package typecheck finds, in a server's catalogs, the tables with a type that the WAL decoder cannot convert. Preflight
// asks the primary, and a replica its store. The result only makes a refusal early: the decoder marks each row that it cannot convert.
package typecheck

import (
	"context"
	_ "embed"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/source/wal/datum"
)

// Remedy is how to replicate such a table.
const Remedy = "run the relays with --source pgoutput, or store the value as text"

//go:embed undecodable_columns.sql
var undecodableColumnsSQL string

// Column is the first column of a table that holds a type which the decoder cannot convert.
type Column struct {
	TableOID uint32
	// TableName, Name and TypeName are quoted as in SQL.
	TableName, Name, TypeName string
}

// FormatReason returns why the column's table is refused.
func (c Column) FormatReason() string {
	return fmt.Sprintf("column %s holds type %s, which the source wal cannot decode", c.Name, c.TypeName)
}

// MayBeUndecodable is false for the OID of a type that needs no check. The tables with the other built-in types that the decoder lacks are never published.
func MayBeUndecodable(typeOID uint32) bool {
	return typeOID >= change.FirstUserOID || typeOID == pgtype.ACLItemOID
}

// ListUndecodableColumns returns a Column for each of the tables that has one, in the order of their OIDs.
func ListUndecodableColumns(ctx context.Context, conn *pgx.Conn, tableOIDs []uint32) ([]Column, error) {
	typeNames, extensionNames := datum.ListExtensionTypes()
	columns, err := pgclient.QueryRows(ctx, conn, pgx.RowToStructByPos[Column], undecodableColumnsSQL,
		tableOIDs, datum.ListBuiltinTypes(), typeNames, extensionNames)
	if err != nil {
		return nil, fmt.Errorf("list the columns that the WAL decoder cannot convert: %w", err)
	}
	return columns, nil
}
