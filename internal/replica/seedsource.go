package replica

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/datadir"
	"slipstream/internal/primary"
	"slipstream/internal/relay"
	"slipstream/internal/relay/wire"
	"slipstream/internal/schema/description"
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

func (n *node) getDivergencePath() string { return filepath.Join(n.directory, "diverged") }

// recordDivergence makes mustSeedFromPrimary hold in a later process too, if cause, the reason for a seed, proves a wrong row.
func (n *node) recordDivergence(cause error) {
	if !provesWrongRow(cause) && !errors.Is(cause, errSuspectClone) {
		return
	}
	if err := datadir.WriteFile(n.getDivergencePath(), nil); err != nil {
		n.logger.Warn("after a restart, the seed could copy wrong rows from a peer", "error", err)
	}
}

// mustSeedFromPrimary is true after wrong rows. A peer can have the same ones, because stores are copied from each other.
func (s *supervisor) mustSeedFromPrimary() bool {
	_, err := os.Stat(s.getDivergencePath())
	return s.config.SeedMethod == SeedPrimary || provesWrongRow(s.seedCause) || err == nil
}

// getMinimumSeedPosition returns the position that the source of a seed has to reach.
func (s *supervisor) getMinimumSeedPosition(hold *relay.RetentionHold) change.Position {
	switch {
	case hold.History != s.history && s.history == (change.History{}): // The store has not opened, so the reported durable mark can be of any history.
		return max(hold.CompleteFrom, min(hold.Position, s.reportedPosition))
	case hold.History != s.history:
		return hold.CompleteFrom
	case errors.Is(s.seedCause, description.ErrReseed): // A copy of a peer that precedes the failed commit would fail there too.
		return max(hold.Position, s.reportedPosition)
	}
	return max(hold.CompleteFrom, s.reportedPosition)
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
	// wait fails if the primary can have lost the snapshot. For a peer's snapshot it returns zero if no relay sends the heartbeat in time.
	wait func() (wire.Heartbeat, error)
}

// requestSeedHeartbeat calls fail if a snapshot of the primary is unusable.
func (n *node) requestSeedHeartbeat(ctx context.Context, snapshot *scan.Snapshot, fail context.CancelCauseFunc) *seedHeartbeat {
	ctx, cancel := context.WithCancel(ctx)
	isRequired, result := !snapshot.PrimaryStartTime.IsZero(), make(chan error, 1)
	var heartbeat wire.Heartbeat
	go func() {
		defer cancel()
		var err error
		if !isRequired {
			heartbeat, err = n.newAuxiliaryRelayConfig("seed").AwaitHeartbeat(ctx, snapshot.History, snapshot.Position, func(wire.Heartbeat) (bool, error) { return true, nil })
		} else if heartbeat, err = n.confirmPrimarySnapshot(ctx, snapshot.History, snapshot.Position, snapshot.PrimaryStartTime); err != nil {
			fail(err)
		}
		result <- err
	}()
	return &seedHeartbeat{sync.OnceValues(func() (wire.Heartbeat, error) {
		if !isRequired {
			defer time.AfterFunc(seedSourceTimeout, cancel).Stop()
		}
		if err := <-result; isRequired || errors.Is(err, change.ErrHistory) {
			return heartbeat, err
		}
		return heartbeat, nil
	})}
}

// saveTo saves nothing if wait returns no heartbeat.
func (h *seedHeartbeat) saveTo(path string) error {
	heartbeat, err := h.wait()
	if err != nil || heartbeat.Position == 0 {
		return err
	}
	return datadir.WriteJSON(path, heartbeat)
}
