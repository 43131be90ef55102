package cluster

import (
	"maps"

	"slipstream/internal/postgres"
)

// derivePrimarySettings sizes a primary for tens of thousands of transactions a second. Durability stays at its defaults.
func derivePrimarySettings() map[string]string {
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
		"checkpoint_timeout":        "15min",
	})
	return settings
}
