package server

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/notify"
	"slipstream/internal/schema/capture"
	"slipstream/internal/schema/description"
)

// ordinaryTableTTL is the time for which a table is known to be no registry. A reload of the primary's settings can make it one.
const ordinaryTableTTL = 10 * time.Second

// takeoverChecker finds the commits of the WAL source in which an extension can have taken over a table by a row of its registry
// (capture.FilterRegistries). Those get the probe that each commit of pgoutput gets, and need a mark if it differs from the previous one.
type takeoverChecker struct {
	probes commitChecker
	// expiryTimes has the tables that could be registries, but are none.
	expiryTimes map[uint32]time.Time
}

// reset precedes each connection of the source. The primary can be another server by then, or preload other libraries.
func (c *takeoverChecker) reset(poller *catalogPoller) {
	*c = takeoverChecker{probes: commitChecker{poller: poller}, expiryTimes: map[uint32]time.Time{}}
}

func (c *takeoverChecker) observePayload(payload []byte) {
	if len(c.expiryTimes) > 0 && description.DescribesExtension(payload) {
		clear(c.expiryTimes)
	}
}

// checkCommit is source.Config.CheckTakeover.
func (c *takeoverChecker) checkCommit(ctx context.Context, xid uint32, tableOIDs []uint32) (needsMark bool, _ error) {
	if !c.includesRegistry(ctx, tableOIDs) {
		return false, ctx.Err()
	}
	if !c.probes.isCovered(xid) {
		notify.Sleep(ctx, time.Until(c.probes.nextCheckTime))
		if err := c.probes.probePrimary(ctx, xid); err != nil {
			return false, err
		}
	}
	return c.probes.hasCatalogChange, nil
}

// includesRegistry keeps a table's previous result if the query fails, and takes a table without one for a registry.
func (c *takeoverChecker) includesRegistry(ctx context.Context, tableOIDs []uint32) bool {
	now := time.Now()
	tableOIDs = slices.DeleteFunc(tableOIDs, func(oid uint32) bool { return now.Before(c.expiryTimes[oid]) })
	if len(tableOIDs) == 0 {
		return false
	}
	// After a failure, probePrimary does not retry at once either.
	if now.Before(c.probes.retryTime) {
		return true
	}
	var registryOIDs []uint32
	if err := c.probes.poller.secretsSession.Run(ctx, heartbeatTimeout, func(ctx context.Context, conn *pgx.Conn) (err error) {
		registryOIDs, err = capture.FilterRegistries(ctx, conn, tableOIDs)
		return err
	}); err != nil {
		registryOIDs = slices.DeleteFunc(slices.Clone(tableOIDs), func(oid uint32) bool { return !c.expiryTimes[oid].IsZero() })
	} else {
		maps.DeleteFunc(c.expiryTimes, func(_ uint32, expiryTime time.Time) bool { return now.Sub(expiryTime) > time.Hour })
	}
	for _, oid := range tableOIDs {
		if c.expiryTimes[oid] = time.Now().Add(ordinaryTableTTL); slices.Contains(registryOIDs, oid) {
			delete(c.expiryTimes, oid)
		}
	}
	return len(registryOIDs) > 0
}
