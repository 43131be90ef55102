package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"slipstream/internal/operator"
	"slipstream/internal/verify"
)

// postTables returns an action that sends its arguments, as table names, to path.
func postTables[Response any](path string) func(context.Context, replicaClient, []string) (Response, error) {
	return func(ctx context.Context, replica replicaClient, tables []string) (response Response, err error) {
		err = replica.post(ctx, path, operator.TablesRequest{Tables: tables}, &response)
		return response, err
	}
}

func newVerifyCommand() *cobra.Command {
	return replicaAction[operator.VerifyResponse]{
		defaultTimeout: 24 * time.Hour, isSerial: true, print: printVerification,
		run: postTables[operator.VerifyResponse](operator.VerifyPath),
	}.newCommand(&cobra.Command{
		Use:   "verify [TABLE...] {--admin-url URL | --data-dir DIR}",
		Short: "Compare replicas with the primary, and name the keys and definitions that differ",
		Long: `Compares each replica's rows, definitions, access rules and settings with the primary's at one position, while both
keep running. It reads the tables on the primary once for each replica, and again to name the keys of one that differs.
The exit status is 1 if anything that readers can use differs or could not be compared, or if a named table is not replicated.`,
	})
}

func printVerification(output io.Writer, response operator.VerifyResponse) bool {
	var details strings.Builder
	var rowCount int64
	counts := map[verify.Outcome]int{}
	for _, table := range response.Tables {
		counts[table.Outcome]++
		rowCount += table.PrimaryRows
		switch {
		case table.Outcome == verify.OutcomeEqual:
		case table.Reason != "":
			fmt.Fprintf(&details, "  %s is %s: %s\n", table.Name, strings.ReplaceAll(string(table.Outcome), "_", " "), table.Reason)
		default:
			fmt.Fprintf(&details, "  %s differs at %s: the primary has %d rows, the replica %d\n", table.Name, table.Position, table.PrimaryRows, table.ReplicaRows)
			for _, difference := range table.Differences {
				fmt.Fprintf(&details, "    %-7s %s\n", difference.Kind, difference.Key)
			}
			if table.HasMoreDifferences {
				fmt.Fprintln(&details, "    and more")
			}
		}
	}
	comparedCount := len(response.Tables) - counts[verify.OutcomeNotReplicated]
	fmt.Fprintf(output, "%d of %d tables are equal, %d rows compared\n%s", counts[verify.OutcomeEqual], comparedCount, rowCount, details.String())
	if counts[verify.OutcomeDifferent] > 0 {
		fmt.Fprintln(output, "  next action: run 'slipstream resync TABLE' with this replica's --admin-url")
	}
	areTablesEqual := counts[verify.OutcomeEqual] == comparedCount && (!response.IsPartial || comparedCount == len(response.Tables))
	return printDefinitionDifferences(output, response) && areTablesEqual
}

func printDefinitionDifferences(output io.Writer, response operator.VerifyResponse) bool {
	if response.DefinitionError != "" {
		fmt.Fprintf(output, "  the definitions are unverified: %s\n", response.DefinitionError)
		return false
	}
	for _, difference := range response.DefinitionDifferences {
		fmt.Fprintf(output, "  %s differs in its %s: %q on the primary, %q on the replica\n", difference.Object, difference.Property, difference.Primary, difference.Replica)
	}
	if len(response.DefinitionDifferences) > 0 {
		fmt.Fprintln(output, "  next action: stop this replica, empty its data directory and start it again")
	}
	return len(response.DefinitionDifferences) == 0
}

func newResyncCommand() *cobra.Command {
	return replicaAction[operator.ResyncResponse]{
		defaultTimeout: 24 * time.Hour, isSerial: true, stopsAtError: true, run: postTables[operator.ResyncResponse](operator.ResyncPath),
		print: func(output io.Writer, response operator.ResyncResponse) bool {
			fmt.Fprintf(output, "copied %s\n", strings.Join(response.Tables, ", "))
			return true
		},
	}.newCommand(&cobra.Command{
		Use: "resync TABLE... {--admin-url URL | --data-dir DIR}", Args: cobra.MinimumNArgs(1),
		Short: "Copy tables from the primary again",
		Long: `Copies the tables again, on one replica after another, and waits until they can be read. Meanwhile that
replica refuses reads of them and serves its other tables. A copy continues if this command is interrupted.`,
	})
}

func newStalenessCommand() *cobra.Command {
	return replicaAction[operator.Staleness]{
		defaultTimeout: 10 * time.Second,
		run: func(ctx context.Context, replica replicaClient, arguments []string) (response operator.Staleness, err error) {
			request := operator.Staleness{MaxStaleness: arguments[0]}
			if request.MaxStaleness == "reset" {
				request.MaxStaleness = ""
			}
			err = replica.post(ctx, operator.StalenessPath, request, &response)
			return response, err
		},
		print: func(output io.Writer, response operator.Staleness) bool {
			if response.MaxStaleness == "" {
				fmt.Fprintln(output, "the default of slipstream.max_staleness is the built-in one")
			} else {
				fmt.Fprintf(output, "the default of slipstream.max_staleness is %s until it is reset or the replica restarts\n", response.MaxStaleness)
			}
			return true
		},
	}.newCommand(&cobra.Command{
		Use: "default-staleness {DURATION | off | reset} {--admin-url URL | --data-dir DIR}", Args: cobra.ExactArgs(1),
		Short: "Let reads that state no demand see stale data, as during an outage of the primary",
		Long: `Overrides the default of slipstream.max_staleness on running replicas, with a value such as 30min or off.
A read that sets slipstream.max_staleness or slipstream.min_lsn itself keeps its own demand.`,
	})
}
