package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"slipstream/internal/primary/setup"
	"slipstream/internal/relay/server"
	"slipstream/internal/schema/capture"
)

func newPreflightCommand() *cobra.Command {
	command := newOperatorCommand(&cobra.Command{
		Use: "preflight --primary DSN", Args: cobra.NoArgs,
		Short: "Check a primary, and name each problem with its fix",
		Long: "Checks a primary without changing it. Names the source that relays will use, and each table that they will alter or that " +
			"replicas will refuse. The exit status is 1 if a problem would keep a relay from starting.",
	})
	dsnFlags := addPrimaryFlags(command.Flags())
	printsSQL := command.Flags().Bool("sql", false, "print the SQL that a relay runs on its first start, without connecting")
	markCommandLineOnly(command.Flags(), "sql")
	var config server.Config
	addChoiceFlag(command.Flags(), &config.Source, "source", sourceChoices, "the relays' --source")
	addKeylessFlag(command.Flags(), &config.KeylessTables)

	command.RunE = func(*cobra.Command, []string) error {
		if *printsSQL {
			return printResult(command, map[string]string{"sql": setup.SetupSQL()}, func(output io.Writer) { fmt.Fprintln(output, setup.SetupSQL()) })
		}
		var err error
		if config.PrimaryDSN, err = dsnFlags.readDSN(); err != nil {
			return err
		}
		report, err := server.Preflight(command.Context(), config)
		if err != nil {
			return err
		}
		if err := printResult(command, report, func(output io.Writer) { printPreflightReport(output, report) }); err != nil || report.Err() == nil {
			return err
		}
		return errReported
	}
	return command
}

func printPreflightReport(output io.Writer, report setup.Report) {
	for _, problem := range report.Problems {
		fmt.Fprintf(output, "%s: %s\n  fix: %s\n", problem.Severity, problem.Message, problem.Fix)
	}
	for _, table := range report.AlteredTables {
		fmt.Fprintf(output, "change: %s will get %s: %s\n", table.Name, table.Clause, table.Reason)
	}
	if len(report.ComputedTables) > 0 {
		fmt.Fprintf(output, "note: a replica computes stored generated columns itself, and refuses a table if its values can differ: %s\n",
			strings.Join(report.ComputedTables, ", "))
	}
	if source := report.Source; source != nil {
		fmt.Fprintf(output, "source: %s (%s)\n  measured load: %s\n", source.Name, source.Reason, source.Capacity)
	}
	verdict := "is ready for Slipstream"
	if alteredCount, refusedCount := len(report.AlteredTables), len(report.RefusedTables); alteredCount+refusedCount > 0 {
		verdict += fmt.Sprintf(" (tables to be altered: %d, refused: %d)", alteredCount, refusedCount)
	}
	if report.Err() != nil {
		verdict = "is not ready: fix the errors above"
	}
	fmt.Fprintf(output, "Database %q on PostgreSQL %s %s.\n", report.Database, report.ServerVersion, verdict)
}

func newTeardownCommand() *cobra.Command {
	command := newOperatorCommand(&cobra.Command{
		Use: "teardown --primary DSN", Args: cobra.NoArgs,
		Short: "Remove Slipstream's slots, triggers, publication and schema from a primary",
		Long:  "Removes everything that Slipstream created on the primary. Stop the relays first: a running one prepares the primary again.",
	})
	dsnFlags := addPrimaryFlags(command.Flags())
	command.RunE = func(*cobra.Command, []string) error {
		dsn, err := dsnFlags.readDSN()
		if err != nil {
			return err
		}
		report, err := setup.Teardown(command.Context(), dsn)
		if err != nil {
			return err
		}
		return printResult(command, report, func(output io.Writer) { printTeardownReport(output, report) })
	}
	return command
}

func printTeardownReport(output io.Writer, report setup.TeardownReport) {
	for _, slot := range report.DroppedSlots {
		fmt.Fprintf(output, "Dropped replication slot %s.\n", slot)
	}
	for _, standby := range report.Standbys {
		for _, slot := range standby.DroppedSlots {
			fmt.Fprintf(output, "Dropped replication slot %s on standby %s.\n", slot, standby.Address)
		}
		if standby.Error != "" {
			fmt.Fprintf(output, "warning: slots may remain on host %s; run teardown again when it is available: %s\n", standby.Address, standby.Error)
		}
	}
	if report.DroppedSchema {
		fmt.Fprintln(output, "Dropped the event triggers, the publication and the schema slipstream.")
	} else if len(report.KeptObjects) > 0 {
		fmt.Fprintf(output, "Dropped Slipstream's objects. The schema slipstream remains, because it holds %s.\n", strings.Join(report.KeptObjects, ", "))
	} else if report.DroppedPublications {
		fmt.Fprintln(output, "Dropped Slipstream's publications.")
	} else if len(report.DroppedSlots)+len(report.ResetIdentities)+len(report.KeptIdentities) == 0 {
		fmt.Fprintln(output, "The database holds nothing of Slipstream's.")
	}
	for _, table := range report.ResetIdentities {
		fmt.Fprintf(output, "Reset the replica identity of table %s.\n", table)
	}
	for _, table := range report.KeptIdentities {
		fmt.Fprintf(output, "warning: table %s keeps REPLICA IDENTITY FULL, because one of your publications would reject its updates.\n", table)
	}
	for _, name := range report.KeptSlots {
		fmt.Fprintf(output, "warning: slot %s remains, because it can belong to a database that this role cannot read. If no relay uses it, run SELECT pg_drop_replication_slot('%[1]s').\n", name)
	}
	if len(report.ActiveSlots) > 0 {
		fmt.Fprintf(output, "warning: %s in use. Stop those nodes and run teardown again, or they prepare the primary anew.\n",
			strings.Join(report.ActiveSlots, ", "))
	}
}

func addKeylessFlag(flags *pflag.FlagSet, policy *capture.KeylessPolicy) {
	addChoiceFlag(flags, (*string)(policy), "keyless-tables", []string{string(capture.KeylessReplicate), string(capture.KeylessRefuse)},
		"whether tables without a usable key get REPLICA IDENTITY FULL on the primary, or cannot be read on replicas")
}
