package server

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/primary"
	"slipstream/internal/schema/capture"
)

// A pause lasts for minRolePause and rolePauseCostFactor times the duration of a capture, at most maxRolePause.
const (
	minRolePause        = 200 * time.Millisecond
	maxRolePause        = 3 * time.Second
	rolePauseCostFactor = 4
)

// pauseRoleChanges interrupts a series of role changes when an open transaction keeps a capture from locking their catalogs.
// An ordinary capture during the pause includes the last change. Each catalog has its own session, which therefore completes no deadlock.
// The caller holds the mutex.
func (p *catalogPoller) pauseRoleChanges(ctx context.Context, queue *commitQueue, captureDuration time.Duration) {
	if time.Since(queue.seriesStartTime) < 2*lockingCaptureDelay {
		return
	}
	endTime := time.Now().Add(min(minRolePause+rolePauseCostFactor*captureDuration, maxRolePause))
	queue.lockTime = endTime
	for _, catalog := range capture.AccessCatalogs {
		go func() {
			session := primary.NewSession(p.config.PrimaryDSN)
			defer session.Close()
			if err := session.Run(context.WithoutCancel(ctx), 2*maxRolePause, func(ctx context.Context, conn *pgx.Conn) error {
				return capture.DelayWriters(ctx, conn, catalog, time.Until(endTime))
			}); err != nil {
				p.config.Logger.Debug("cannot pause role changes", "catalog", catalog, "error", err)
			}
		}()
	}
}
