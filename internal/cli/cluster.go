package cli

import (
	"github.com/spf13/cobra"

	"slipstream/internal/cluster"
	"slipstream/internal/relay/server"
	"slipstream/internal/storefiles"
)

var sourceChoices = []string{server.SourceAuto, server.SourceWAL, server.SourcePgoutput}

const postgresBinUsage = "`directory` with PostgreSQL's server programs (default: the major version of --primary, or the newest installed one)"

func newClusterCommand() *cobra.Command {
	options := cluster.Options{RelayCount: cluster.DefaultRelayCount, ReplicaCount: cluster.DefaultReplicaCount}
	command := &cobra.Command{
		Use: "cluster --data-dir DIR", GroupID: nodeGroup, Args: cobra.NoArgs,
		Short: "Run relays, replicas and routers, and a primary unless one is given, on this machine",
		Long: `Runs all nodes as processes on this machine until interrupted. When every replica serves reads,
DIR/cluster.json lists the DSNs, process IDs and admin URLs. A killed node is not restarted.`,
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "data-dir", "", "`directory` for every node's data and log")
	flags.Var((*countValue)(&options.ReplicaCount), "replicas", "number of replicas")
	flags.Var((*countValue)(&options.RelayCount), "relays", "number of relays")
	flags.Var((*countValue)(&options.RouterCount), "routers", "number of routers, each of which is one address for all replicas")
	flags.BoolVar(&options.RoutesWrites, "router-writes", false, "start the routers with --primary, so that they accept writes too")
	flags.Var((*countValue)(&options.BasePort), "base-port", "first of the consecutive loopback ports to use (default: free ports)")
	flags.StringVar(&options.PostgresBinDirectory, "pg-bin", "", postgresBinUsage)
	addChoiceFlag(flags, &options.Source, "source", sourceChoices, "how the relays read changes")
	flags.Var((*mapValue)(&options.PrimarySettings), "primary-setting", "PostgreSQL parameter of the cluster's own primary (repeatable)")
	flags.Var((*mapValue)(&options.StoreSettings), "store-setting", "PostgreSQL parameter of each replica's store (repeatable)")
	addChoiceFlag(flags, (*string)(&options.StoreMedium), "store-medium", storefiles.KindNames, "where the stores keep their files (auto is memory if there are at least three and they fit)")
	primary, log := addPrimaryFlags(flags), addLogFlags(flags)

	command.RunE = func(*cobra.Command, []string) (err error) {
		if err := requireSettings(command, "data-dir"); err != nil {
			return err
		}
		if options.PrimaryDSN, err = primary.readOptionalDSN(); err != nil {
			return err
		}
		options.Logger = log.newLogger(command)
		return cluster.Run(command.Context(), options, command.OutOrStdout())
	}
	return command
}
