package cluster

import (
	"maps"

	"slipstream/internal/postgres"
)

const primaryWALSegmentMebibytes = 256

// derivePrimarySettings sizes a primary for tens of thousands of transactions a second. Durability stays at its defaults.
func derivePrimarySettings(installation postgres.Installation) map[string]string {
	// The primary gets the share of one of two servers, whatever the number of replicas.
	settings := postgres.DeriveMemorySettings(2)
	maps.Copy(settings, map[string]string{
		"wal_level":                 "logical",
		"max_slot_wal_keep_size":    "16GB",
		"max_replication_slots":     "64",
		"max_wal_senders":           "64",
		"max_connections":           "500",
		"max_prepared_transactions": "100",
		"wal_buffers":               "64MB",
		"max_wal_size":              "8GB",
		"min_wal_size":              "1GB",
		"checkpoint_timeout":        "15min",
		// Commits wait while a new WAL segment is filled with zeros.
		"wal_init_zero": "off",
	})
	installation.EnableWALCompression(settings)
	return settings
}
