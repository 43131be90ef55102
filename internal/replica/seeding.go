package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/admin"
	"slipstream/internal/apply/commit"
	"slipstream/internal/change"
	"slipstream/internal/crashpoint"
	"slipstream/internal/datadir"
	"slipstream/internal/pgclient"
	"slipstream/internal/relay"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/seed"
	"slipstream/internal/seed/scan"
	"slipstream/internal/store"
	"slipstream/internal/store/fillfactor"
	"slipstream/internal/store/integrity"
	"slipstream/internal/storefiles"
)

// seedStore replaces the store with a copy of a peer or of the primary.
func (s *supervisor) seedStore(ctx context.Context) error {
	s.withdraw(admin.ReplicaSeeding, s.seedCause.Error())
	s.durablePosition.Store(0)
	s.rejectedRow = rejectedRowState{}
	s.mutex.Lock()
	s.seedCount, s.seedReason = s.seedCount+1, s.seedCause.Error()
	s.mutex.Unlock()
	if err := s.runSeed(ctx, true); !errors.Is(err, errFirstPeer) {
		return err
	}
	return s.runSeed(ctx, false)
}

// runSeed returns errFirstPeer, if mayRestart, when the replica had no peer to clone and gets one before a snapshot of the primary.
func (s *supervisor) runSeed(ctx context.Context, mayRestart bool) error {
	s.hadNoPeer = false
	s.releaseHold()
	if err := s.discardSeed(); err != nil {
		return err
	}
	s.fileGuard = integrity.New(s.server, s.getSizeRecordPath())
	partial, err := s.startPartialStore(ctx)
	if err != nil {
		return err
	} else if partial == nil {
		if isCloned, err := s.cloneStore(ctx); isCloned || err != nil {
			return err
		}
		if err := s.initializeStore(ctx); err != nil {
			return err
		}
	}
	s.hadNoPeer = s.hadNoPeer && mayRestart
	var result seed.Result
	if err := s.runWhileStoreRuns(ctx, func(ctx context.Context) error { return s.fillStore(ctx, partial, &result) }); ctx.Err() != nil {
		return ctx.Err()
	} else if err != nil {
		return errors.Join(err, s.recordSeedFailure(err))
	}
	crashpoint.Pass(crashpoint.AfterSeedInstall)
	if err := s.server.OverrideSettings(nil); err != nil {
		return err
	}
	if err := s.startServer(ctx, s.server); err != nil {
		return err
	}
	return s.runWhileStoreRuns(ctx, func(ctx context.Context) error { return s.saveSeed(ctx, result) })
}

func (s *supervisor) initializeStore(ctx context.Context) error {
	if err := s.server.OverrideSettings(seed.ListServerSettings()); err != nil {
		return err
	}
	if err := s.startEmptyStore(ctx, s.server); err != nil {
		return err
	}
	// The server's checkpoints cover every later file.
	return s.server.Sync(ctx)
}

// fillStore resumes partial, unless that is nil.
func (s *supervisor) fillStore(ctx context.Context, partial *partialSeed, result *seed.Result) error {
	s.setPhase(admin.ReplicaSeeding, fmt.Sprintf("%v; waiting for a relay at %v", s.seedCause, s.config.RelayAddresses))
	hold, err := relay.Hold(ctx, s.newRelayConfig())
	if err != nil {
		return err
	}
	s.hold = hold
	s.relaySource.record(hold.IsSourceWAL)
	config := s.newSeedConfig()
	if partial == nil {
		s.retainer.SetPosition(hold.CompleteFrom)
	} else {
		s.retainer.SetPosition(partial.Position)
		if err := s.confirmPartialSeed(ctx, partial); err != nil {
			return err
		}
		config.Resume = &partial.State
	}
	s.setPhase(admin.ReplicaSeeding, s.seedCause.Error())

	if config.MinimumPosition = s.getMinimumSeedPosition(hold); !s.mustSeedFromPrimary() {
		config.ListPeers = func(ctx context.Context) []string { return s.listPeers(ctx, hold.History) }
	}
	headroom := fillfactor.NewHeadroom()
	config.PrepareTable = func(ctx context.Context, conn *pgx.Conn, table tablestate.Table, statistics seed.TableStatistics) error {
		return headroom.PrepareTable(ctx, conn, table, getUpdateStatistics(statistics))
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var heartbeat *seedHeartbeat
	config.AdmitSnapshot = func(snapshot *scan.Snapshot) error {
		if isPeer := snapshot.PrimaryStartTime.IsZero(); isPeer && s.hadNoPeer && heartbeat == nil {
			cancel(errFirstPeer)
			return errFirstPeer
		}
		heartbeat = s.requestSeedHeartbeat(ctx, snapshot, cancel)
		return checkSameDatabase(snapshot.History, hold.History)
	}
	// A store in memory moves to disk when it has to.
	if config.DataDirectory = s.server.DataDirectory(); s.medium.GetStatus().Kind != string(storefiles.Memory) && !datadir.CanCompress(s.serverConfig.Directory) {
		config.MeasureFreeSpace = func() int64 { return datadir.MeasureFreeSpace(s.serverConfig.Directory) }
	}
	config.SaveState = func(ctx context.Context, state seed.State) error { return s.savePartialSeed(ctx, state, heartbeat) }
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
		crashpoint.Pass(crashpoint.BeforeSeedInstall)
		if err := pgx.BeginFunc(ctx, conn, func(pgx.Tx) error {
			// An interrupted attempt can have come this far.
			if isInstalled, err := pgclient.QueryValue[bool](ctx, conn, "SELECT to_regclass('slipstream.progress') IS NOT NULL"); isInstalled || err != nil {
				return err
			}
			return store.Install(ctx, conn, commit.Decision{History: result.History, Position: result.Position, CommitTime: result.CommitTime})
		}); err != nil {
			return err
		}
		// Unlike the checkpoint of the shutdown that follows, this one has no timeout.
		_, err := conn.Exec(ctx, "CHECKPOINT")
		return err
	})
}

func (s *supervisor) saveSeed(ctx context.Context, result seed.Result) error {
	// This records the sizes of the files, so a complete store never lacks them.
	if err := s.useDatabase(ctx, result.Database, func(conn *pgx.Conn) error { return s.fileGuard.CheckRelations(ctx, conn) }); err != nil {
		return err
	}
	if err := s.medium.SaveSeed(ctx, result.Database, result.History, result.Position); err != nil {
		return err
	}
	if err := s.removeStateFiles(s.getDivergencePath()); err != nil {
		return err
	}
	// A peer can have followed another relay, and a clone can have commits that its peer has not published.
	if result.IsFromPeer {
		if err := datadir.WriteJSON(s.getLogChangePath(), change.Position(0)); err != nil {
			return err
		}
	}
	err := datadir.WriteJSON(s.getSeedStatePath(), seedState{
		Database: datadir.RawString(result.Database), BinDirectory: s.server.Installation().BinDirectory, DescriptionEnd: result.DescriptionEnd,
	})
	crashpoint.Pass(crashpoint.AfterSeedSave)
	return err
}

func (n *node) newSeedConfig() seed.Config {
	return seed.Config{
		PrimaryDSN: n.config.PrimaryDSN, Schema: n.config.Schema, ConnectStore: n.connectForCopy, Progress: &n.seedProgress, Logger: n.logger,
		LocateSnapshot: n.newAuxiliaryRelayConfig("seed").LocateSnapshot,
		VisitChanges:   n.newAuxiliaryRelayConfig("seed").VisitChanges, MaxSnapshotAge: n.config.CopySnapshotAge, RangeBytes: n.config.CopyRangeBytes,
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
