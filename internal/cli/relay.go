package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"slipstream/internal/changelog"
	"slipstream/internal/relay/server"
	"slipstream/internal/scheduling"
)

func newRelayCommand() *cobra.Command {
	config := server.Config{RetentionBytes: changelog.DefaultRetentionBytes, HoldBytes: server.DefaultHoldBytes}
	command := &cobra.Command{
		Use: "relay --primary DSN --data-dir DIR", GroupID: nodeGroup, Args: cobra.NoArgs,
		Short: "Run a relay: read the primary's changes once, and serve them to replicas",
		Long:  "Runs a relay. On its first start it checks and prepares the primary. With --upstream it follows other relays instead.",
	}
	flags := command.Flags()
	primary, log := addPrimaryFlags(flags), addLogFlags(flags)
	flags.StringSliceVar(&config.Upstreams, "upstream", nil, "`addresses` of relays to follow instead of the primary")
	flags.StringVar(&config.DataDirectory, "data-dir", "", "`directory` for the change log")
	flags.StringVar(&config.ListenAddress, "listen", server.DefaultListenAddress, "`address` for replicas; off loopback it needs TLS and a token")
	flags.StringVar(&config.AdminAddress, "admin-listen", server.DefaultAdminAddress, adminListenUsage)
	addChoiceFlag(flags, &config.Source, "source", sourceChoices, "how to read the primary's changes")
	addKeylessFlag(flags, &config.KeylessTables)
	flags.Var((*sizeValue)(&config.RetentionBytes), "retention-bytes", "size of the change log that is always kept")
	flags.Var((*sizeValue)(&config.HoldBytes), "hold-bytes", "size up to which the log grows for a replica that is behind, away or seeding, while the disk has room")
	flags.DurationVar(&config.HoldTime, "hold-time", server.DefaultHoldTime, "time for which the log is kept for a replica that is away")
	flags.StringVar(&config.Security.TLSCertFile, "tls-cert", "", "PEM `file` with the certificate for subscribers")
	flags.StringVar(&config.Security.TLSKeyFile, "tls-key", "", "PEM `file` with the private key of --tls-cert")
	flags.StringVar(&config.Security.TLSCAFile, "tls-ca", "", "PEM `file` with the authorities that sign the certificates of --upstream")
	flags.StringVar(&config.Security.TokenFile, "token-file", "", "`file` with the secret that relays and their subscribers share")

	command.RunE = func(*cobra.Command, []string) (err error) {
		if err := errors.Join(requireSettings(command, "data-dir"), checkAddresses("upstream", config.Upstreams),
			checkAddresses("listen", []string{config.ListenAddress}), checkAddresses("admin-listen", []string{config.AdminAddress})); err != nil {
			return err
		}
		if config.HoldBytes <= 0 || config.HoldTime <= 0 {
			return newUsageError("--hold-bytes and --hold-time must be positive; to keep no more than --retention-bytes, give --hold-bytes the same size")
		}
		config.Logger = log.newLogger(command)
		primary.logger = config.Logger
		if len(config.Upstreams) == 0 {
			config.PrimaryDSN, err = primary.readDSN()
		} else if command.Flags().Changed("primary") || command.Flags().Changed("primary-file") {
			err = newUsageError("--upstream and a primary are both set; a relay follows one or the other")
		}
		if err != nil {
			return err
		}
		configureRuntime()
		scheduling.UseShortSlicesInProcess()
		config.Logger.Info("starting a relay", "version", getVersion(), "data_dir", config.DataDirectory)
		return server.Run(command.Context(), config)
	}
	return command
}

const adminListenUsage = "`address` for /status, /metrics, /healthz, /readyz and /debug/pprof"
