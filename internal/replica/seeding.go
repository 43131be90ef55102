package replica

import (
	"cmp"
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/admin"
	"slipstream/internal/apply/commit"
	"slipstream/internal/datadir"
	"slipstream/internal/relay"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/seed"
	"slipstream/internal/seed/scan"
	"slipstream/internal/store"
	"slipstream/internal/store/fillfactor"
	"slipstream/internal/store/integrity"
)

// seedStore replaces the store with a copy of a peer or of the primary.
func (s *supervisor) seedStore(ctx context.Context) error {
	s.withdraw(admin.ReplicaSeeding, s.seedCause.Error())
	s.durablePosition.Store(0)
	s.rejectedRow = rejectedRowState{}
	s.mutex.Lock()
	s.seedCount, s.seedReason = s.seedCount+1, s.seedCause.Error()
	s.mutex.Unlock()
	s.releaseHold()
	if err := s.discardSeed(); err != nil {
		return err
	}
	s.fileGuard = integrity.New(s.server, s.getSizeRecordPath())
	if isCloned, err := s.cloneStore(ctx); isCloned || err != nil {
		return err
	}
	if err := s.server.OverrideSettings(seed.ListServerSettings()); err != nil {
		return err
	}
	if err := s.startEmptyStore(ctx, s.server); err != nil {
		return err
	}
	// The server's checkpoints cover every later file.
	if err := s.server.Sync(ctx); err != nil {
		return err
	}
	var result seed.Result
	if err := s.runWhileStoreRuns(ctx, func(ctx context.Context) error { return s.fillStore(ctx, &result) }); err != nil {
		return err
	}
	if err := s.server.OverrideSettings(nil); err != nil {
		return err
	}
	if err := s.startServer(ctx, s.server); err != nil {
		return err
	}
	return s.runWhileStoreRuns(ctx, func(ctx context.Context) error { return s.saveSeed(ctx, result) })
}

func (s *supervisor) fillStore(ctx context.Context, result *seed.Result) error {
	s.setPhase(admin.ReplicaSeeding, fmt.Sprintf("%v; waiting for a relay at %v", s.seedCause, s.config.RelayAddresses))
	hold, err := relay.Hold(ctx, s.newRelayConfig())
	if err != nil {
		return err
	}
	s.hold = hold
	s.retainer.SetPosition(hold.CompleteFrom)
	s.relaySource.record(hold.IsSourceWAL)
	s.setPhase(admin.ReplicaSeeding, s.seedCause.Error())

	config := s.newSeedConfig()
	config.ListPeers = func(ctx context.Context) []string { return s.listPeers(ctx, hold.History) }
	config.MinimumPosition = hold.CompleteFrom
	if hold.History == s.history {
		config.MinimumPosition = max(config.MinimumPosition, s.reportedPosition)
	}
	headroom := fillfactor.NewHeadroom()
	config.PrepareTable = func(ctx context.Context, conn *pgx.Conn, table tablestate.Table, statistics seed.TableStatistics) error {
		return headroom.PrepareTable(ctx, conn, table, getUpdateStatistics(statistics))
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var heartbeat *seedHeartbeat
	config.AdmitSnapshot = func(snapshot *scan.Snapshot) error {
		heartbeat = s.requestSeedHeartbeat(ctx, snapshot, cancel)
		return checkSameDatabase(snapshot.History, hold.History)
	}
	if *result, err = seed.Run(ctx, config); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	s.setPhase(admin.ReplicaSeeding, fmt.Sprintf("%v; waiting for a heartbeat after the snapshot from a relay at %v", s.seedCause, s.config.RelayAddresses))
	if err := heartbeat.saveTo(s.getLastHeartbeatPath()); err != nil {
		return err
	}
	s.setPhase(admin.ReplicaSeeding, s.seedCause.Error())
	return s.useDatabase(ctx, result.Database, func(conn *pgx.Conn) error {
		if err := headroom.FinishLoad(ctx, conn); err != nil {
			return err
		}
		if err := store.Install(ctx, conn, commit.Decision{History: result.History, Position: result.Position, CommitTime: result.CommitTime}); err != nil {
			return err
		}
		// Unlike the checkpoint of the shutdown that follows, this one has no timeout.
		_, err := conn.Exec(ctx, "CHECKPOINT")
		return err
	})
}

func (s *supervisor) saveSeed(ctx context.Context, result seed.Result) error {
	if err := s.medium.SaveSeed(ctx, result.Database, result.History, result.Position); err != nil {
		return err
	}
	return datadir.WriteJSON(s.getSeedStatePath(), seedState{
		Database: datadir.RawString(result.Database), BinDirectory: s.server.Installation().BinDirectory, DescriptionEnd: result.DescriptionEnd,
	})
}

func (n *node) newSeedConfig() seed.Config {
	return seed.Config{
		PrimaryDSN: n.config.PrimaryDSN, Schema: n.config.Schema, ConnectStore: n.connectForCopy, Progress: &n.seedProgress, Logger: n.logger,
		LocateSnapshot: n.newAuxiliaryRelayConfig("seed").LocateSnapshot,
		PrepareTable: func(ctx context.Context, conn *pgx.Conn, table tablestate.Table, statistics seed.TableStatistics) error {
			return fillfactor.PrepareTable(ctx, conn, table, getUpdateStatistics(statistics))
		},
	}
}

func getUpdateStatistics(statistics seed.TableStatistics) fillfactor.UpdateStatistics {
	return fillfactor.UpdateStatistics{UpdatedRows: statistics.UpdatedRows, LiveRows: statistics.LiveRows, HeapBytes: statistics.HeapBytes}
}

// releaseHold lets the relay drop the log that the latest seed depended on.
func (s *supervisor) releaseHold() {
	if s.hold != nil {
		s.hold.Close()
		s.hold = nil
	}
}
