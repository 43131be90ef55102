package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/admin"
	"slipstream/internal/datadir"
	"slipstream/internal/relay"
	"slipstream/internal/relay/wire"
	"slipstream/internal/seed"
	"slipstream/internal/store"
)

// maxPermanentSeedFailures is the number of errors that a repetition cannot resolve after which a seed starts again with an empty store.
const maxPermanentSeedFailures = 3

var errPartialSeedLost = errors.New("the files of the interrupted seed are lost")

// partialSeed is the content of seeding.json, which exists while the store holds a seed that can be resumed.
type partialSeed struct {
	seed.State
	// Heartbeat follows a snapshot of the seed, and reveals a restore of the primary.
	Heartbeat             wire.Heartbeat `json:"heartbeat"`
	PermanentFailureCount int            `json:"permanent_failure_count"`
	// IncludeTables and ExcludeTables have selected the tables that the seed copies.
	IncludeTables []string `json:"include_tables"`
	ExcludeTables []string `json:"exclude_tables"`
}

func (n *node) getPartialSeedPath() string { return filepath.Join(n.directory, "seeding.json") }

// readPartialSeed returns nil if the file is missing or unreadable.
func (n *node) readPartialSeed() (partial *partialSeed) {
	if content, err := os.ReadFile(n.getPartialSeedPath()); err != nil || json.Unmarshal(content, &partial) != nil {
		return nil
	}
	return partial
}

// discardPartialSeed precedes every other use of the store than a seed's.
func (n *node) discardPartialSeed() error {
	if _, err := os.Stat(n.getPartialSeedPath()); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return n.removeStateFiles(n.getPartialSeedPath())
}

// startPartialStore starts the store of an interrupted seed. It returns nil if the seed has to start with an empty one.
func (s *supervisor) startPartialStore(ctx context.Context) (*partialSeed, error) {
	partial := s.readPartialSeed()
	if partial == nil {
		return nil, s.discardPartialSeed()
	}
	// An operator excludes a table if the seed has filled the disk, or takes too long.
	if !slices.Equal(partial.IncludeTables, s.config.Schema.IncludeTables) || !slices.Equal(partial.ExcludeTables, s.config.Schema.ExcludeTables) {
		s.logger.Warn("the interrupted seed cannot be resumed", "reason", "--include-table or --exclude-table has changed")
		return nil, s.discardPartialSeed()
	}
	if partial.IsFromPeer() && s.mustSeedFromPrimary() {
		s.logger.Warn("the interrupted seed cannot be resumed", "reason", "it has rows or definitions of a peer, and this seed must read the primary")
		return nil, s.discardPartialSeed()
	}
	if err := s.server.OverrideSettings(seed.ListServerSettings()); err != nil {
		return nil, err
	}
	err := s.startStore(ctx, func() error { return errPartialSeedLost })
	s.setPhase(admin.ReplicaSeeding, s.seedCause.Error())
	if errors.Is(err, errPartialSeedLost) || errors.Is(err, errUnseeded) || errors.Is(err, errOlderStore) || store.IsDamaged(err) {
		s.logger.Warn("the interrupted seed cannot be resumed", "reason", err)
		return nil, s.discardPartialSeed()
	}
	return partial, err
}

// confirmPartialSeed fails with an error for relay.NeedsSeed unless a relay has the log since the seed's first snapshot, and that log has the latest one.
func (s *supervisor) confirmPartialSeed(ctx context.Context, partial *partialSeed) error {
	config := s.newAuxiliaryRelayConfig("seed")
	config.RequiredHistory, config.RequiredPosition = partial.History, max(partial.LatestPosition, partial.DescriptionEnd)
	config.CommitTime, config.LastHeartbeatPath = partial.CommitTime, s.getLastHeartbeatPath()
	if err := datadir.WriteJSON(config.LastHeartbeatPath, partial.Heartbeat); err != nil {
		return err
	}
	if _, err := config.AwaitHeartbeat(ctx, partial.History, partial.Position, func(wire.Heartbeat) (bool, error) { return true, nil }); err != nil {
		return fmt.Errorf("continue the log of the seed's snapshot at %s: %w", partial.Position, err)
	}
	return nil
}

// savePartialSeed is seed.Config.SaveState.
func (s *supervisor) savePartialSeed(ctx context.Context, state seed.State, heartbeat *seedHeartbeat) error {
	saved := partialSeed{State: state, IncludeTables: s.config.Schema.IncludeTables, ExcludeTables: s.config.Schema.ExcludeTables}
	var err error
	if saved.Heartbeat, err = heartbeat.wait(); err != nil {
		return err
	}
	// The relay is now on the history of the new snapshot, to which a failover may have led.
	if previous := s.readPartialSeed(); previous != nil {
		if err := s.confirmPartialSeed(ctx, previous); err != nil {
			return err
		}
		if saved.PermanentFailureCount = previous.PermanentFailureCount; saved.Heartbeat.Position == 0 {
			saved.Heartbeat = previous.Heartbeat
		}
	}
	s.retainer.SetPosition(state.Position)
	return datadir.WriteJSON(s.getPartialSeedPath(), saved)
}

// recordSeedFailure decides whether the next attempt resumes the seed that has ended with failure.
func (s *supervisor) recordSeedFailure(failure error) error {
	partial := s.readPartialSeed()
	if partial == nil {
		return nil
	}
	_, isLoginFailure := errors.AsType[*pgconn.ConnectError](failure)
	if errors.As(failure, &seed.PeerError{}) && !relay.NeedsSeed(failure) {
		partial.PeerFailureCount++
		return datadir.WriteJSON(s.getPartialSeedPath(), partial)
	} else if !relay.NeedsSeed(failure) && (isLoginFailure || !store.IsPermanent(failure)) {
		return nil
	}
	if partial.PermanentFailureCount++; !relay.NeedsSeed(failure) && !store.IsDamaged(failure) && partial.PermanentFailureCount < maxPermanentSeedFailures {
		return datadir.WriteJSON(s.getPartialSeedPath(), partial)
	}
	s.logger.Warn("the interrupted seed cannot be resumed", "reason", failure)
	return s.discardPartialSeed()
}
