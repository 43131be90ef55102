package cli

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"slipstream/internal/gateway"
	"slipstream/internal/router"
	"slipstream/internal/snapshot"
)

func newRouterCommand() *cobra.Command {
	config := router.Config{MaxClients: router.DefaultMaxClients, PoolSize: router.DefaultPoolSize}
	readYourWrites := "session"
	command := &cobra.Command{
		Use: "router {--relay URL | --replica ADDR} --token-file FILE", GroupID: nodeGroup, Args: cobra.NoArgs,
		Short: "Run a router: one PostgreSQL address that balances over replicas and hides their faults",
		Long: "Runs a router. It holds no data, and several can run side by side.\n" +
			"Each replica needs the router's token as --router-token-file.",
	}
	flags := command.Flags()
	log := addLogFlags(flags)
	flags.StringSliceVar(&config.RelayURLs, "relay", nil, "admin `URLs` of relays, whose replicas the router discovers")
	flags.StringSliceVar(&config.ReplicaAddresses, "replica", nil, "`addresses` on which further replicas listen for clients")
	flags.StringVar(&config.TokenFile, "token-file", "", "`file` with the secret that the replicas have as --router-token-file")
	flags.StringVar(&config.ReplicaCAFile, "replica-tls-ca", "",
		"PEM `file` with the authorities that sign the replicas' certificates; required off loopback")
	flags.StringVar(&config.ReplicaServerName, "replica-tls-name", "",
		"host `name` in the replicas' certificates (default: the host of each address)")
	flags.StringVar(&config.ListenAddress, "listen", router.DefaultListenAddress, "`address` for PostgreSQL clients")
	flags.StringVar(&config.AdminAddress, "admin-listen", router.DefaultAdminAddress, adminListenUsage)
	flags.StringVar(&config.TLSCertFile, "tls-cert", "", "PEM `file` with the certificate for PostgreSQL clients")
	flags.StringVar(&config.TLSKeyFile, "tls-key", "", "PEM `file` with the private key of --tls-cert")
	flags.Var((*countValue)(&config.MaxClients), "max-clients", "maximum number of clients")
	flags.Var((*countValue)(&config.PoolSize), "pool-size", "maximum number of connections to each replica")
	flags.DurationVar(&config.ConnectTimeout, "connect-timeout", router.DefaultConnectTimeout,
		"how long a client waits for a replica with a free connection")
	primary := addPrimaryFlags(flags)
	flags.Lookup("primary").Usage = "`DSN` or addresses of the primary and its standbys; with it the router accepts writes, as each client's own role"
	flags.Var((*countValue)(&config.PrimaryPoolSize), "primary-pool-size",
		"maximum number of connections to the primary (default: a quarter of its max_connections)")
	flags.Var((*countValue)(&config.FallbackLimit), "primary-fallback",
		"maximum number of reads that run on the primary at once because no replica is fresh enough")
	addChoiceFlag(flags, &readYourWrites, "read-your-writes", []string{string(router.ScopePool), string(router.ScopeSession), string(router.ScopeRole)},
		"whose writes through this router a read includes: its role's unless it accepts staleness, its connection's, or always its role's")
	flags.Func("outage-staleness", "`duration`, such as 10min, by which reads that state no bound may be stale while no replica can be fresh (default off)",
		func(text string) (err error) {
			config.OutageStaleness, err = parseOutageStaleness(text)
			return err
		})
	flags.DurationVar(&config.DrainDelay, "drain-delay", time.Second,
		"time at shutdown for which /readyz fails while clients are still admitted")

	command.RunE = func(*cobra.Command, []string) error {
		if len(config.RelayURLs)+len(config.ReplicaAddresses) == 0 {
			return newUsageError("--relay or --replica is required")
		}
		if err := errors.Join(requireSettings(command, "token-file"), checkAddresses("replica", config.ReplicaAddresses),
			checkAddresses("listen", []string{config.ListenAddress}), checkAddresses("admin-listen", []string{config.AdminAddress})); err != nil {
			return err
		}
		if config.MaxClients < 1 || config.PoolSize < 1 || config.ConnectTimeout <= 0 || config.DrainDelay < 0 {
			return newUsageError("--max-clients (%d), --pool-size (%d) and --connect-timeout (%s) must be positive, "+
				"and --drain-delay (%s) not negative",
				config.MaxClients, config.PoolSize, config.ConnectTimeout, config.DrainDelay)
		}
		for index, url := range config.RelayURLs {
			config.RelayURLs[index] = normalizeURL(url)
		}
		config.Logger, config.WriteScope = log.newLogger(command), router.WriteScope(readYourWrites)
		var err error
		primary.logger = config.Logger
		if config.PrimaryDSN, err = primary.readOptionalDSN(); err != nil {
			return err
		}
		if config.PrimaryDSN == "" && (config.FallbackLimit > 0 || config.WriteScope == router.ScopeRole) {
			return newUsageError("--primary-fallback and --read-your-writes role need --primary")
		}
		if config.PrimaryPoolSize > 0 && config.PrimaryPoolSize <= config.FallbackLimit {
			return newUsageError("--primary-pool-size (%d) must exceed --primary-fallback (%d)", config.PrimaryPoolSize, config.FallbackLimit)
		}
		ignoreHangups()
		config.Logger.Info("starting a router", "version", getVersion())
		return router.Run(command.Context(), config)
	}
	return command
}

// parseOutageStaleness accepts the units of slipstream.max_staleness and of other flags. "off" disables the policy.
func parseOutageStaleness(text string) (time.Duration, error) {
	if bound, err := time.ParseDuration(text); err == nil && bound >= 0 {
		return bound, nil
	}
	bound, err := gateway.ParseMaxStaleness(text)
	if bound == snapshot.AnyStaleness {
		return 0, nil
	}
	return bound, err
}
