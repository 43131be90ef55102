package replica

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"slipstream/internal/apply"
	"slipstream/internal/datadir"
	"slipstream/internal/gateway"
	"slipstream/internal/gateway/statement"
	"slipstream/internal/postgres"
	"slipstream/internal/postgres/serverlog"
	"slipstream/internal/replica/tablesync"
	"slipstream/internal/schema"
	"slipstream/internal/store"
	"slipstream/internal/store/checkpoint"
	"slipstream/internal/storefiles"
)

const (
	// serviceConnections covers exporters, seeding, table copies, maintenance, prefetching and the gateway's own session.
	serviceConnections = 64 + store.MaxPrefetchSessions + schema.MaxJobSessions
	// reservedConnections have to stay free at a client's login, however many sessions the replica has. The gateway limits the clients.
	reservedConnections = 16
	// storeWALSegmentMebibytes is small enough for the checkpoints, which start at the end of a segment.
	storeWALSegmentMebibytes = 64
)

// locationSettings select the store's socket and files. An included file could override any parameter.
var locationSettings = []string{
	"port", "unix_socket_directories", "data_directory", "config_file", "hba_file", "ident_file", "include", "include_if_exists", "include_dir",
}

// settingNamePattern excludes the syntax of postgresql.conf, in which a name has no quotes.
var settingNamePattern = regexp.MustCompile(`^[\w.$[:^ascii:]]+$`)

// buildStoreSettings returns the store's parameters. StoreSettings may override any but those that a promise depends on.
func buildStoreSettings(config Config, installation postgres.Installation) (map[string]string, error) {
	// Each table copy and each backlog runs a further Engine. That resumes no stream.
	catchUpConnections := tablesync.CountMaxSessions()
	applyConnections := apply.CountMaxSessions(config.MaxWorkers, config.WorkersPerTransaction) + catchUpConnections
	// Crash recovery fails if more transactions are prepared than the limit allows, so a lower MaxWorkers does not lower it.
	// Release d656498 could prepare three for each worker that the configuration names.
	preparedCount := max(applyConnections+2*config.MaxWorkers, apply.CountMaxSessions(0, 0)+catchUpConnections)
	clientConnections := cmp.Or(config.MaxConnections, gateway.DefaultMaxConnections) + gateway.ReservedConnections
	required := map[string]string{
		"fsync": "on", "full_page_writes": "on", "listen_addresses": "",
		// Only the replica's own sessions may write, and not one that an extension's function starts.
		"default_transaction_read_only": "on",
		// With minimal, the transaction that installs a shadow table would not log its later writes to it.
		"wal_level": "replica",
		// The counters reveal the tables that an extension's script writes.
		"track_counts": "on",
		// The supervisor has to withdraw the snapshots and recover after a crash.
		"restart_after_crash": "off",
		// A crashed store recovers as a standby, which must not accept connections before its promotion.
		"hot_standby":                    "off",
		"max_prepared_transactions":      strconv.Itoa(preparedCount),
		"superuser_reserved_connections": strconv.Itoa(reservedConnections),
		"max_connections":                strconv.Itoa(applyConnections + serviceConnections + clientConnections + reservedConnections),
	}
	maps.Copy(required, serverlog.FixedSettings) // The gateway reads the store's log.
	freeDiskBytes := datadir.MeasureFreeSpace(config.DataDirectory)
	if config.Medium.Kind == storefiles.Memory {
		freeDiskBytes = 0 // The WAL is in memory too, and gets the least room.
		// A base image is an online backup.
		maps.Copy(required, map[string]string{"max_replication_slots": "10", "max_slot_wal_keep_size": "-1"})
	}
	settings := postgres.DeriveMemorySettings(1)
	maps.Copy(settings, map[string]string{
		"max_wal_senders": "0", "wal_init_zero": "off",
		"wal_buffers": fmt.Sprintf("%dMB", chooseWALBufferBytes(postgres.GetMemoryBytes())>>20),
		// A vacuum freezes each page that it writes, so that no later one has to write it again.
		"vacuum_freeze_min_age": "0",
		// The file guard reads the WAL of the last seconds, also after a checkpoint, to recognize truncations by VACUUM.
		"wal_keep_size":             "512MB",
		"max_locks_per_transaction": "256",
		"random_page_cost":          "1.1",
		// A compilation ignores signals, so only a restart of the store could end a reader that blocks apply meanwhile.
		"jit": "off",
		// Clients' errors and statements do not belong in the store's log.
		"log_min_messages": "log", "log_min_error_statement": "panic", "log_checkpoints": "off",
	})
	if config.Medium.Kind == storefiles.Memory {
		settings["wal_buffers"] = "32MB" // No write waits for a disk, and each backend maps fewer pages.
	}
	maps.Copy(settings, checkpoint.DeriveSettings(freeDiskBytes))
	installation.EnableWALCompression(settings)
	if installation.MajorVersion >= 18 {
		settings["vacuum_truncate"] = "off" // See fillfactor.DisableTruncation.
	}
	for name, value := range config.StoreSettings {
		name = strings.ToLower(name)
		if _, isRequired := required[name]; isRequired || slices.Contains(locationSettings, name) {
			return nil, fmt.Errorf("the store setting %s cannot be changed: the replica depends on it", name)
		} else if !settingNamePattern.MatchString(name) {
			return nil, fmt.Errorf("the store setting %q is not the name of a parameter", name)
		} else if err := gateway.CheckStoreSetting(name, value); err != nil {
			return nil, fmt.Errorf("the store setting %s: %w", name, err)
		}
		settings[statement.GetStoredName(name)] = value
	}
	maps.Copy(settings, required)
	return settings, nil
}

// followServerSettings gives the store's readers the primary's server settings, except those in StoreSettings.
func (n *node) followServerSettings() {
	n.config.Schema.ConfigurationFile = n.server
	for name := range n.config.StoreSettings {
		n.config.Schema.OverriddenSettings = append(n.config.Schema.OverriddenSettings, strings.ToLower(name))
	}
}
