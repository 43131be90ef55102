package setup

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/capture"
)

// checkTables lists the tables that cannot be published, and those that Slipstream will alter.
func checkTables(ctx context.Context, conn *pgx.Conn, report *Report, policy capture.KeylessPolicy, isSourceWAL bool) error {
	choices, err := capture.ListIdentityChoices(ctx, conn, policy, isSourceWAL)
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
	if err := checkLargeRows(ctx, conn, report, getsFull); err != nil {
		return err
	}
	views, err := pgclient.QueryRows(ctx, conn, pgx.RowToStructByPos[TableChange], `
		SELECT oid::regclass::text, 'REPLICA IDENTITY FULL', 'it is a materialized view' FROM pg_class
		WHERE relkind = 'm' AND relreplident = 'd' AND pg_has_role(relowner, 'USAGE') ORDER BY 1`)
	if err != nil {
		return err
	}
	report.AlteredTables = append(report.AlteredTables, views...)

	ineligible, err := capture.ListIneligibleTables(ctx, conn, isSourceWAL)
	if err != nil {
		return err
	}
	for _, table := range slices.DeleteFunc(ineligible, func(table capture.IneligibleTable) bool { return getsFull[table.Name] }) {
		report.AddRefusedTable(table.Name, table.Reason, suggestFix(table))
	}
	return nil
}

// checkLargeRows warns of those of the tables that can have a row which PostgreSQL cannot log whole. It reads no row, and takes no lock.
func checkLargeRows(ctx context.Context, conn *pgx.Conn, report *Report, tables map[string]bool) error {
	names, err := pgclient.QueryRows(ctx, conn, pgx.RowTo[string], `
		SELECT c.oid::regclass::text FROM pg_class c JOIN pg_class toast ON toast.oid = c.reltoastrelid
		WHERE toast.relpages * current_setting('block_size')::bigint >= 1 << 30
		  AND (SELECT count(*) > 1 FROM pg_attribute WHERE attrelid = c.oid AND attstorage <> 'p' AND NOT attisdropped) ORDER BY 1`)
	for _, name := range names {
		if tables[name] {
			report.AddProblem(SeverityWarning,
				fmt.Sprintf("If it can have one, add a primary key, or: ALTER TABLE %s REPLICA IDENTITY NOTHING;", name),
				"%s has over 1 GB of out-of-line values, and REPLICA IDENTITY FULL fails the update or delete of a row above 1 GB", name)
		}
	}
	return err
}

// CompleteRefusals follows the last call of AddRefusedTable. It adds the parents of those tables, and sets ComputedTables.
func (r *Report) CompleteRefusals(ctx context.Context, conn *pgx.Conn) error {
	links, err := pgclient.QueryRows(ctx, conn, pgx.RowToStructByPos[struct{ Ancestor, Name string }], `
		WITH RECURSIVE link(ancestor, descendant) AS (
			SELECT inhparent, inhrelid FROM pg_inherits WHERE inhrelid::regclass::text = ANY ($1) AND NOT inhdetachpending
			UNION SELECT inhparent, descendant FROM link JOIN pg_inherits ON inhrelid = ancestor WHERE NOT inhdetachpending)
		SELECT ancestor::regclass::text, descendant::regclass::text FROM link ORDER BY 1, 2`, slices.Collect(maps.Keys(r.refusedNames)))
	if err != nil {
		return err
	}
	for _, link := range links {
		r.AddRefusedTable(link.Ancestor, "a query of it can scan the refused table "+link.Name, "Remove the cause of that table's refusal.")
	}
	r.ComputedTables, err = pgclient.QueryRows(ctx, conn, pgx.RowTo[string], "SELECT c.oid::regclass::text "+userTablesSQL+`
		AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = 's' AND NOT attisdropped) ORDER BY 1`)
	r.ComputedTables = slices.DeleteFunc(r.ComputedTables, r.isRefused)
	return err
}

// GenericTableFix is the fix of a refusal that has no better one.
const GenericTableFix = "Change the table, or read it from the primary."

// suggestFix returns "" for a table that catalogChecks reports with the others of its owner or schema.
func suggestFix(table capture.IneligibleTable) string {
	switch table.Cause {
	case capture.CauseOwner, capture.CauseSchema:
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
	return GenericTableFix
}
