package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/datadir"
	"slipstream/internal/primary"
	"slipstream/internal/relay"
	"slipstream/internal/relay/wire"
	"slipstream/internal/seed/scan"
)

// seedSourceTimeout bounds each wait of this file for a relay or the primary.
const seedSourceTimeout = 5 * time.Second

// checkSeedSource returns why a seed could not replace the intact store at present. A relay of another
// database is a mistake in the configuration, unless --primary names that database too. So is one of a promoted clone.
func (s *supervisor) checkSeedSource(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, seedSourceTimeout)
	defer cancel()
	hold, err := relay.Hold(ctx, s.newRelayConfig())
	if err != nil {
		return fmt.Errorf("no relay at %v is streaming from the present primary: %w", s.config.RelayAddresses, err)
	}
	hold.Close()
	if err := primary.CheckSinglePrimary(ctx, s.config.PrimaryDSN); err != nil {
		return err
	}
	isSameDatabase := checkSameDatabase(s.history, hold.History) == nil
	if s.history == (change.History{}) || isSameDatabase && s.history.Timeline == hold.History.Timeline {
		return nil
	}
	history, err := primary.FetchHistory(ctx, s.config.PrimaryDSN)
	peerCtx, cancelPeers := context.WithTimeout(context.WithoutCancel(ctx), seedSourceTimeout) // A silent primary has used up ctx.
	defer cancelPeers()
	switch {
	case errors.Is(err, change.ErrFormerPrimary): // Hold has reported the relay's timeline to the guard.
		return fmt.Errorf("the relay is on timeline %d, but no host of --primary is; correct --relay or --primary", hold.History.Timeline)
	case isSameDatabase && (err == nil || len(s.listPeers(peerCtx, hold.History)) > 0): // After a failover, a peer can supply the seed while the primary is unreachable.
		return nil
	case err != nil:
		return fmt.Errorf("compare the relay's database with that of --primary: %w", err)
	}
	return checkSameDatabase(history, hold.History)
}

func checkSameDatabase(source, relayed change.History) error {
	if source.SystemID == relayed.SystemID && source.DatabaseOID == relayed.DatabaseOID {
		return nil
	}
	return fmt.Errorf("--primary names system %d, database OID %d, but the relay follows system %d, database OID %d",
		source.SystemID, source.DatabaseOID, relayed.SystemID, relayed.DatabaseOID)
}

// seedHeartbeat obtains a heartbeat that follows a seed's snapshot. A snapshot of the primary has no commit time,
// so only that heartbeat reveals a restore of the primary before the store's first commit.
type seedHeartbeat struct {
	cancel     context.CancelFunc
	result     chan error
	heartbeat  wire.Heartbeat
	isRequired bool
}

// requestSeedHeartbeat calls fail if a snapshot of the primary is unusable.
func (n *node) requestSeedHeartbeat(ctx context.Context, snapshot *scan.Snapshot, fail context.CancelCauseFunc) *seedHeartbeat {
	ctx, cancel := context.WithCancel(ctx)
	h := &seedHeartbeat{cancel: cancel, result: make(chan error, 1), isRequired: !snapshot.PrimaryStartTime.IsZero()}
	go func() {
		var err error
		if !h.isRequired {
			h.heartbeat, err = n.newAuxiliaryRelayConfig("seed").AwaitHeartbeat(ctx, snapshot.History, snapshot.Position, func(wire.Heartbeat) (bool, error) { return true, nil })
		} else if h.heartbeat, err = n.confirmPrimarySnapshot(ctx, snapshot.History, snapshot.Position, snapshot.PrimaryStartTime); err != nil {
			fail(err)
		}
		h.result <- err
	}()
	return h
}

// saveTo fails if the primary can have lost the snapshot. It saves nothing for a peer's snapshot if no relay sends the heartbeat in time.
func (h *seedHeartbeat) saveTo(path string) error {
	if !h.isRequired {
		defer time.AfterFunc(seedSourceTimeout, h.cancel).Stop()
	}
	switch err := <-h.result; {
	case err == nil:
		return datadir.WriteJSON(path, h.heartbeat)
	case h.isRequired || errors.Is(err, change.ErrHistory):
		return err
	}
	return nil
}
