package server

import (
	"cmp"
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/primary"
	"slipstream/internal/primary/setup"
	"slipstream/internal/schema"
	"slipstream/internal/schema/capture"
	"slipstream/internal/source/wal/typecheck"
)

// sourceCapacities are measured figures: see docs/performance.md and docs/guarantees.md.
var sourceCapacities = map[string]string{
	SourceWAL: "40,000 small transactions a second beside an update of 5 million rows, with a p99 lag of about 0.1 s on 32 cores",
	SourcePgoutput: "about 2,500 small transactions a second beside bulk jobs of up to 100,000 rows. One walsender decodes all changes, " +
		"so jobs of 1 to 5 million rows have delayed replicas by 6 to 38 s",
}

// Preflight is setup.Preflight with the tables that a store refuses, and with what depends on the source that a new relay with config would choose.
func Preflight(ctx context.Context, config Config) (setup.Report, error) {
	name, reason, sourceErr := chooseSource(ctx, config.Source, config.PrimaryDSN)
	report, err := setup.Preflight(ctx, config.PrimaryDSN, cmp.Or(config.KeylessTables, capture.KeylessReplicate), name == SourceWAL)
	if err != nil || report.Err() != nil { // The fixes can change the choice.
		return report, err
	} else if sourceErr != nil && ctx.Err() == nil && !primary.IsUnavailable(sourceErr) {
		report.AddProblem(setup.SeverityError, "Use --source auto or pgoutput.", "%v", sourceErr)
		return report, nil
	} else if sourceErr != nil {
		return report, sourceErr
	}
	report.Source = &setup.SourceChoice{Name: name, Reason: reason, Capacity: sourceCapacities[name]}
	if name == SourcePgoutput && config.Source != SourcePgoutput {
		report.AddProblem(setup.SeverityWarning, "Meet the requirements of the source wal if the primary's load can exceed that of pgoutput.",
			"relays will use the slower source pgoutput: %s", reason)
	}
	conn, err := primary.Connect(ctx, config.PrimaryDSN)
	if err != nil {
		return report, err
	}
	defer primary.Close(conn)
	if err = addSourceRefusals(ctx, conn, &report); err != nil {
		return report, fmt.Errorf("list the tables that source %s cannot deliver: %w", name, err)
	}
	refusals, err := schema.PredictRefusals(ctx, conn)
	if err != nil && !conn.IsClosed() {
		report.AddProblem(setup.SeverityWarning, "Run preflight as a role that may create temporary objects.",
			"the tables' generated columns and partition keys were not checked: %v", err)
	}
	for _, table := range refusals {
		report.AddRefusedTable(table.Name, table.Reason, setup.GenericTableFix)
	}
	if err = report.CompleteRefusals(ctx, conn); err != nil {
		return report, fmt.Errorf("list the parents of refused tables: %w", err)
	}
	return report, nil
}

func addSourceRefusals(ctx context.Context, conn *pgx.Conn, report *setup.Report) error {
	oids, err := pgclient.QueryRows(ctx, conn, pgx.RowTo[uint32],
		"SELECT oid FROM pg_class WHERE oid >= 16384 AND relkind = 'r' AND relpersistence = 'p'")
	if err != nil {
		return err
	}
	listColumns, remedy := typecheck.ListUndecodableColumns, typecheck.Remedy
	if report.Source.Name == SourcePgoutput {
		listColumns, remedy = typecheck.ListRoundedColumns, typecheck.RoundedRemedy
	}
	columns, err := listColumns(ctx, conn, oids)
	for _, column := range columns {
		report.AddRefusedTable(column.TableName, column.FormatReason(), "To replicate it, "+remedy+".")
	}
	if err != nil || report.Source.Name == SourceWAL {
		return err
	}
	tables, err := pgclient.QueryRows(ctx, conn, pgx.RowToStructByPos[setup.RefusedTable], `
		WITH RECURSIVE xml_type(oid) AS (
			VALUES ('xml'::regtype::oid), ('xml[]'::regtype) UNION SELECT t.oid FROM pg_type t JOIN xml_type x ON typbasetype = x.oid)
		SELECT c.oid::regclass::text,
			format('pgoutput changes the xml values of column %I, so the first write of one refuses the table', min(attname))
		FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
		WHERE c.oid >= 16384 AND relkind = 'r' AND relpersistence = 'p' AND attgenerated = '' AND atttypid IN (TABLE xml_type)
		GROUP BY c.oid ORDER BY 1`)
	for _, table := range tables {
		report.AddRefusedTable(table.Name, table.Reason, "Use the source wal, or store the value as text.")
	}
	return err
}
