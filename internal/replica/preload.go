package replica

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"slipstream/internal/postgres"
)

// harmlessWorkers are the background workers that run no SQL.
var harmlessWorkers = []string{"autoprewarm leader", "autoprewarm master", "pg_wait_sampling collector"}

// checkPreloadedLibraries rejects libraries that start a background worker, such as pg_cron and pg_partman_bgw. A standby starts
// no such worker, but a store is not in recovery, so the worker would run the primary's jobs and write to it.
func (n *node) checkPreloadedLibraries(ctx context.Context) error {
	config := n.serverConfig
	libraries := config.Settings["shared_preload_libraries"]
	if libraries == "" {
		return nil
	}
	config.Directory = filepath.Join(n.directory, "probe")
	workers, err := postgres.ListPreloadedWorkers(ctx, config)
	if err != nil {
		return fmt.Errorf("%w: an empty store does not start with shared_preload_libraries=%s: %w", errConfiguration, libraries, err)
	}
	for _, worker := range workers {
		if !slices.Contains(harmlessWorkers, worker) {
			return fmt.Errorf("%w: the store setting shared_preload_libraries=%s starts the background worker %q, which could write to the store; "+
				"remove its library, because an extension's tables are replicated without it", errConfiguration, libraries, worker)
		}
	}
	return nil
}
