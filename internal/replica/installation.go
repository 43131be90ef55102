package replica

import (
	"context"
	"errors"
	"os"

	"slipstream/internal/errorlog"
	"slipstream/internal/notify"
	"slipstream/internal/postgres"
	"slipstream/internal/primary"
)

// findInstallation keeps the installation that created the store unless another is configured: a newly installed major version
// must not make the replica seed again by itself. If only the primary's version can decide, it waits for the primary.
func (n *node) findInstallation(ctx context.Context) (postgres.Installation, error) {
	if state, err := n.readSeedState(); err == nil && n.config.PostgresBinDirectory == "" && os.Getenv(postgres.BinDirectoryVariable) == "" {
		if installation, err := postgres.Find(state.BinDirectory); err == nil {
			return installation, nil
		}
	}
	var failures errorlog.Limiter
	for {
		installation, err := primary.FindStoreInstallation(ctx, n.config.PrimaryDSN, n.config.PostgresBinDirectory)
		if err == nil || errors.Is(err, errConfiguration) {
			return installation, err
		}
		failures.Warn(n.logger, "the replica waits for the primary's version", err)
		if !notify.Sleep(ctx, maxRetryDelay) {
			return installation, ctx.Err()
		}
	}
}
