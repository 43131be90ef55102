package setup

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/capture"
)

// storeRefusalsSQL lists the tables that the primary publishes and a store refuses, as far as the catalogs show that.
const storeRefusalsSQL = `
WITH expression(table_oid, description, catalog, oid) AS (
    SELECT adrelid, format('its generated column %I', attname), x.catalog, x.oid
    FROM pg_attribute JOIN pg_attrdef d ON adrelid = attrelid AND adnum = attnum,
        -- Before version 15 the dependencies are the column's.
        LATERAL (VALUES (d.tableoid, d.oid), ('pg_class'::regclass, attrelid)) x(catalog, oid)
    WHERE attgenerated <> ''
    UNION ALL SELECT partrelid, 'its partition key', 'pg_class'::regclass, partrelid FROM pg_partitioned_table)
SELECT DISTINCT ON (1) * FROM (
    SELECT table_oid::regclass::text, format('%s calls the user-defined function %s', description, p.oid::regprocedure)
    FROM expression e JOIN pg_depend d ON d.classid = e.catalog AND d.objid = e.oid
    JOIN pg_proc p ON p.oid = CASE d.refclassid WHEN 'pg_proc'::regclass THEN d.refobjid
        WHEN 'pg_operator'::regclass THEN (SELECT oprcode::oid FROM pg_operator WHERE oid = d.refobjid) END
    WHERE p.oid >= 16384 AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = p.tableoid AND objid = p.oid AND deptype IN ('e', 'i'))
    UNION ALL
    SELECT partrelid::regclass::text, 'it is partitioned by the hash of an enum' FROM pg_partitioned_table
    WHERE partstrat = 'h' AND EXISTS (SELECT FROM pg_opclass WHERE oid = ANY (partclass::oid[]) AND opcname = 'enum_ops')) refusal
ORDER BY 1, 2`

// checkTables lists the tables that replicas will refuse, and those that Slipstream will alter.
func checkTables(ctx context.Context, conn *pgx.Conn, report *Report, policy capture.KeylessPolicy) error {
	choices, err := capture.ListIdentityChoices(ctx, conn, policy)
	if err != nil {
		return err
	}
	getsFull := map[string]bool{}
	for _, table := range choices {
		if table.NeedsFull && !table.IsFull {
			getsFull[table.Name] = true
			report.AlteredTables = append(report.AlteredTables, TableChange{table.Name, "REPLICA IDENTITY FULL", table.Reason})
		} else if !table.NeedsFull {
			report.AlteredTables = append(report.AlteredTables, TableChange{table.Name, "REPLICA IDENTITY DEFAULT", "Slipstream had set FULL"})
			if table.Reason != "" && policy == capture.KeylessRefuse {
				report.AddRefusedTable(table.Name, table.Reason, "Start the relays with --keyless-tables replicate.")
			}
		}
	}
	views, err := pgclient.QueryRows(ctx, conn, pgx.RowToStructByPos[TableChange], `
		SELECT oid::regclass::text, 'REPLICA IDENTITY FULL', 'it is a materialized view' FROM pg_class
		WHERE relkind = 'm' AND relreplident = 'd' AND pg_has_role(relowner, 'USAGE') ORDER BY 1`)
	if err != nil {
		return err
	}
	report.AlteredTables = append(report.AlteredTables, views...)

	ineligible, err := capture.ListIneligibleTables(ctx, conn)
	if err != nil {
		return err
	}
	for _, table := range slices.DeleteFunc(ineligible, func(table capture.IneligibleTable) bool { return getsFull[table.Name] }) {
		report.AddRefusedTable(table.Name, table.Reason, suggestFix(table))
	}
	refusals, err := pgclient.QueryRows(ctx, conn, pgx.RowToStructByPos[RefusedTable], storeRefusalsSQL)
	for _, table := range refusals {
		report.AddRefusedTable(table.Name, table.Reason, genericTableFix)
	}
	if err != nil {
		return err
	}
	report.ComputedTables, err = pgclient.QueryRows(ctx, conn, pgx.RowTo[string], "SELECT c.oid::regclass::text "+userTablesSQL+`
		AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = 's' AND NOT attisdropped) ORDER BY 1`)
	report.ComputedTables = slices.DeleteFunc(report.ComputedTables, report.isRefused)
	return err
}

const genericTableFix = "Change the table, or read it from the primary."

// suggestFix returns "" for a table that catalogChecks reports with the others of its owner.
func suggestFix(table capture.IneligibleTable) string {
	switch table.Cause {
	case capture.CauseOwner:
		return ""
	case capture.CauseManaged:
		return "Read it from the primary. If the extension changes no query's result, name it in slipstream_capture.passive_extensions."
	case capture.CauseConvertible:
		return "Insert a row, unless the table is to become a hypertable."
	case capture.CauseUnlogged:
		return fmt.Sprintf("ALTER TABLE %s SET LOGGED;", table.Name)
	case capture.CauseUnpopulated:
		return fmt.Sprintf("REFRESH MATERIALIZED VIEW %s;", table.Name)
	case capture.CauseGeneratedIdentity:
		return "Give the table a primary key without generated columns, and REPLICA IDENTITY DEFAULT."
	case capture.CauseNoKey, capture.CauseUnusableKey, capture.CauseImplicitCast:
		return fmt.Sprintf("Use an ordinary primary key as the replica identity, or: ALTER TABLE %s REPLICA IDENTITY FULL;", table.Name)
	}
	return genericTableFix
}
