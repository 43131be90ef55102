package cli

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"slipstream/internal/admin"
	"slipstream/internal/notify"
)

const (
	clearScreen = "\x1b[H\x1b[2J"
	// maxListedItems limits the streams and the tables that the text output lists for one replica.
	maxListedItems = 8
)

func newStatusCommand() *cobra.Command {
	command := newOperatorCommand(&cobra.Command{
		Use: "status {--admin-url URL | --data-dir DIR}", Args: cobra.NoArgs,
		Short: "Show the state, lag and positions of every node",
		Long:  "Shows the fleet, with the reason and the next action for anything unhealthy. The exit status is 1 unless every node is healthy.",
	})
	flags := command.Flags()
	targets := addFleetFlags(flags)
	isWatching := flags.Bool("watch", false, "repeat until interrupted; with --json, print one line each time")
	interval := flags.Duration("interval", time.Second, "time between the updates of --watch")
	markCommandLineOnly(flags, "watch", "interval")

	command.RunE = func(*cobra.Command, []string) error {
		if *interval <= 0 {
			return newUsageError("--interval is %s, but must be positive", *interval)
		}
		urls, err := targets.listURLs()
		if err != nil {
			return err
		}
		ctx := command.Context()
		for {
			fleet := fetchKnownFleet(ctx, urls)
			if ctx.Err() != nil && *isWatching {
				return nil
			}
			if err := printResult(command, fleet, func(output io.Writer) {
				var frame bytes.Buffer
				if *isWatching {
					if isTerminal(output) {
						frame.WriteString(clearScreen)
					}
					fmt.Fprintf(&frame, "%s\n\n", time.Now().Format(time.DateTime))
				}
				printFleet(&frame, fleet)
				_, _ = frame.WriteTo(output)
			}); err != nil {
				return err
			}
			if !*isWatching {
				if fleet.IsHealthy {
					return nil
				}
				return errReported
			}
			// A relay stops listing a node that has died, but the display must not.
			urls = fleet.listURLs()
			if !notify.Sleep(ctx, *interval) {
				return nil
			}
		}
	}
	return command
}

func isTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	if !isFile {
		return false
	}
	_, err := unix.IoctlGetTermios(int(file.Fd()), unix.TCGETS)
	return err == nil
}

func printFleet(output io.Writer, fleet *fleet) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if len(fleet.Relays) > 0 {
		fmt.Fprintln(table, "RELAY\tSTATE\tSOURCE\tRECEIVED\tDURABLE\tCOMPLETE FROM\tLOG\tMAX ABSENCE\tSUBSCRIBERS")
		for _, relay := range fleet.Relays {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%d\n", formatNodeName(relay.AdminURL), relay.State, cmp.Or(relay.Source, "-"),
				relay.ReceivedLSN, relay.DurableLSN, relay.CompleteFromLSN, formatBytes(relay.LogBytes),
				formatSeconds(&relay.MaxAbsenceSeconds, time.Second), len(relay.Subscribers))
		}
		fmt.Fprintln(table)
	}
	if len(fleet.Replicas) > 0 {
		fmt.Fprintln(table, "REPLICA\tSTATE\tGATEWAY\tLAG\tVISIBLE\tDURABLE\tSTREAMS\tSPILLED\tWATCHDOG\tMEDIUM")
		for _, replica := range fleet.Replicas {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%d\t%s\t%d\t%s\n", formatNodeName(replica.AdminURL), replica.State, replica.GatewayAddress,
				formatSeconds(replica.StalenessSeconds, time.Millisecond), replica.VisibleLSN, replica.DurableLSN, len(replica.Streams),
				formatBytes(int64(replica.SpilledBytes)), replica.WatchdogResolutions, formatMedium(replica.StoreMedium))
		}
		fmt.Fprintln(table)
	}
	if len(fleet.Routers) > 0 {
		fmt.Fprintln(table, "ROUTER\tSTATE\tADDRESS\tCLIENTS\tPINNED\tREPLICAS\tCONNECTIONS")
		for _, router := range fleet.Routers {
			servingCount, connectionCount := 0, 0
			for _, route := range router.Replicas {
				if connectionCount += route.Connections; route.State == admin.RouteServing {
					servingCount++
				}
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%d of %d\t%d\n", formatNodeName(router.AdminURL), router.State, router.ListenAddress,
				router.Clients, router.PinnedClients, servingCount, len(router.Replicas), connectionCount)
		}
		fmt.Fprintln(table)
	}
	_ = table.Flush()

	for _, relay := range fleet.Relays {
		printNotes(output, "relay "+formatNodeName(relay.AdminURL), listRelayNotes(relay.RelayStatus))
	}
	for _, replica := range fleet.Replicas {
		printNotes(output, "replica "+formatNodeName(replica.AdminURL), listReplicaNotes(replica.ReplicaStatus))
	}
	for _, router := range fleet.Routers {
		printNotes(output, "router "+formatNodeName(router.AdminURL), listRouterNotes(router.RouterStatus))
	}
	for _, node := range fleet.Unreachable {
		printNotes(output, "unreachable "+formatNodeName(node.AdminURL), listReasonNotes(node.Reason, node.NextAction))
	}
}

func listReasonNotes(reason, nextAction string) (notes []string) {
	if reason != "" {
		notes = append(notes, "reason: "+reason)
	}
	if nextAction != "" {
		notes = append(notes, "next action: "+nextAction)
	}
	return notes
}

const highWALSenderUtilization = 0.8

func listRelayNotes(status admin.RelayStatus) []string {
	notes := listReasonNotes(status.Reason, status.NextAction)
	if status.LogRestartReason != "" {
		notes = append(notes, "reason for its last new log: "+status.LogRestartReason)
	}
	if utilization := status.WALSender.Utilization; utilization >= highWALSenderUtilization {
		notes = append(notes, fmt.Sprintf("pgoutput's walsender was busy for %.0f%% of the last 30 s; at 100%% the replicas fall behind", 100*utilization))
	}
	for _, slot := range status.InactiveSlots {
		notes = append(notes, fmt.Sprintf("the inactive slot %s retains %s of WAL; if its relay is retired, drop it with pg_drop_replication_slot",
			slot.Name, formatBytes(slot.RetainedBytes)))
	}
	for _, standby := range status.Standbys {
		if standby.Ready {
			notes = append(notes, fmt.Sprintf("standby %s has its slot", standby.Address))
		} else {
			notes = append(notes, fmt.Sprintf("standby %s is not ready for a switchover: %s", standby.Address, standby.Reason))
		}
	}
	return notes
}

func listReplicaNotes(status admin.ReplicaStatus) []string {
	notes := listReasonNotes(status.Reason, status.NextAction)
	if status.DefaultStalenessOverride != "" {
		notes = append(notes, fmt.Sprintf("the default of slipstream.max_staleness is %s; 'slipstream default-staleness reset' ends this", status.DefaultStalenessOverride))
	}
	notes = append(notes, listMediumNotes(status.StoreMedium)...)
	if status.Seed != nil {
		notes = append(notes, "seeding "+formatProgress(status.Seed))
		if status.CloneRefusal != "" {
			notes = append(notes, "the seed copies rows, because "+status.CloneRefusal)
		}
	}
	if status.CloneReceiver != "" {
		notes = append(notes, "a replica on "+status.CloneReceiver+" is cloning its files")
	}
	if status.TableCopy != nil {
		notes = append(notes, "copying tables "+formatProgress(status.TableCopy))
	}
	if status.PendingIndexes > 0 {
		notes = append(notes, fmt.Sprintf("%d indexes are pending, %d of them being built; queries run without them meanwhile", status.PendingIndexes, status.BuildingIndexes))
	}
	if status.RepairCount > 0 {
		notes = append(notes, fmt.Sprintf("apply has failed %d times and resumed without a seed, last for: %s", status.RepairCount, status.RepairReason))
	}
	if status.LocalTypesReason != "" {
		notes = append(notes, "not every type has the primary's OID, because "+status.LocalTypesReason+"; seed the replica again to correct that")
	}
	if status.TableCopyError != "" {
		notes = append(notes, "the latest table copy failed and is repeated: "+status.TableCopyError)
	}
	notes = appendItemNotes(notes, status.Streams, func(stream admin.StreamStatus) string {
		return fmt.Sprintf("open transaction %d: %d of %d changes applied by %d workers, %s retained",
			stream.TransactionID, stream.AppliedChanges, stream.ReceivedChanges, stream.WorkerCount, formatBytes(stream.RetainedBytes))
	})
	notes = appendItemNotes(notes, status.SchemaProblems, func(problem string) string { return problem })
	formatTable := func(table admin.TableStatus) string {
		return fmt.Sprintf("table %s is %s: %s", table.Name, table.State, table.Reason)
	}
	var unexpected, others []admin.TableStatus
	for _, table := range status.UnavailableTables {
		if table.IsUnexpected {
			unexpected = append(unexpected, table)
		} else {
			others = append(others, table)
		}
	}
	if len(unexpected) > 0 {
		notes = appendItemNotes(notes, unexpected, func(table admin.TableStatus) string { return "warning: " + formatTable(table) })
		notes = append(notes, "next action: remove the cause, or accept it with the replica's --exclude-table")
	}
	return appendItemNotes(notes, others, formatTable)
}

func listRouterNotes(status admin.RouterStatus) []string {
	unused := slices.DeleteFunc(slices.Clone(status.Replicas), func(route admin.RouteStatus) bool { return route.State == admin.RouteServing })
	notes := listReasonNotes(status.Reason, status.NextAction)
	if status.Primary != nil && status.Primary.Reason != "" {
		notes = append(notes, "its last login on the primary failed: "+status.Primary.Reason)
	}
	return appendItemNotes(notes, unused, func(route admin.RouteStatus) string {
		return fmt.Sprintf("replica %s is %s: %s", route.Address, route.State, route.Reason)
	})
}

func formatProgress(progress *admin.SeedProgress) string {
	var rows string
	if progress.CopiedRows > 0 { // A clone counts none.
		rows = fmt.Sprintf(", %d rows", progress.CopiedRows)
	}
	return fmt.Sprintf("from %s: %s, %s of %s%s, time remaining %s", cmp.Or(progress.Source, "a source not yet chosen"), cmp.Or(progress.Phase, "waiting"),
		formatBytes(progress.CopiedBytes), formatBytes(progress.TotalBytes), rows, formatSeconds(progress.RemainingSeconds, time.Second))
}

func appendItemNotes[T any](notes []string, items []T, format func(T) string) []string {
	for index, item := range items {
		if index == maxListedItems {
			return append(notes, fmt.Sprintf("and %d more, which --json lists", len(items)-index))
		}
		notes = append(notes, format(item))
	}
	return notes
}

func printNotes(output io.Writer, heading string, notes []string) {
	if len(notes) > 0 {
		fmt.Fprintf(output, "%s\n  %s\n", heading, strings.Join(notes, "\n  "))
	}
}

func formatNodeName(adminURL string) string { return strings.TrimPrefix(adminURL, "http://") }

func formatSeconds(seconds *float64, precision time.Duration) string {
	if seconds == nil {
		return "unknown"
	}
	return time.Duration(*seconds * float64(time.Second)).Round(precision).String()
}
