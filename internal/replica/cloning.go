package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/admin"
	"slipstream/internal/change"
	"slipstream/internal/crashpoint"
	"slipstream/internal/pgclient"
	"slipstream/internal/relay"
	"slipstream/internal/schema"
	"slipstream/internal/schema/migration"
	"slipstream/internal/seed"
	"slipstream/internal/store"
	"slipstream/internal/storefiles/clone"
)

// The values of Config.SeedMethod. The zero value is SeedAuto.
const (
	// SeedAuto clones a peer's files if it can, and otherwise is SeedLogical.
	SeedAuto = "auto"
	// SeedLogical copies the rows of a peer or of the primary, and builds the indexes.
	SeedLogical = "logical"
	// SeedPrimary is SeedLogical without peers.
	SeedPrimary = "primary"
)

const (
	// minProbedCloneBytes is the size from which an empty store, which takes seconds to create, compares the libraries before the transfer.
	minProbedCloneBytes = 16 << 30
	// maxRejectedClones keeps a cause on this machine from costing a transfer from every peer.
	maxRejectedClones = 2
)

var (
	errCloneLost = errors.New("the clone's files are lost")
	// errFirstPeer lets the replicas of a new fleet that wait for the primary clone those that have finished.
	errFirstPeer = errors.New("a peer has appeared")
)

// unusableCloneError is a failure that the files of another peer, or a logical seed, need not have.
type unusableCloneError struct{ error }

// cloneStore reports whether it has seeded the store with the files of a peer. Otherwise the logical seed follows.
func (s *supervisor) cloneStore(ctx context.Context) (isCloned bool, _ error) {
	s.cloneRefusal.Store(nil)
	startTime := time.Now()
	config, err := s.newCloneConfig(ctx)
	if err != nil {
		return false, err
	}
	receiver := clone.NewReceiver(config)
	if s.config.SeedMethod == SeedLogical || s.mustSeedFromPrimary() {
		return false, receiver.Discard()
	}
	if peer := s.hold.FirstSeeder; peer != "" && len(s.config.Schema.IncludeTables)+len(s.config.Schema.ExcludeTables) == 0 {
		s.setPhase(admin.ReplicaSeeding, fmt.Sprintf("%v; waiting to clone %s, which seeds first behind the same relay", s.seedCause, peer))
		wasAwaitable := s.isSeedAwaitable.Swap(false)
		receiver.WaitForPeer(ctx, peer)
		s.isSeedAwaitable.Store(wasAwaitable)
		s.setPhase(admin.ReplicaSeeding, s.seedCause.Error())
	}
	s.cloneReceiver.Store(receiver)
	defer s.cloneReceiver.Store(nil)
	for rejectionCount := 0; ; {
		source, err := receiver.Fetch(ctx)
		if errors.Is(err, clone.ErrUnavailable) {
			return false, s.abandonClone(receiver, err)
		} else if err != nil {
			return false, err
		}
		transferTime := time.Since(startTime)
		receiver.SetPhase("replaying the clone's WAL")
		result, err := s.startClone(ctx, receiver, source)
		if _, isUnusable := errors.AsType[unusableCloneError](err); isUnusable {
			if rejectionCount++; rejectionCount == maxRejectedClones {
				return false, s.abandonClone(receiver, fmt.Errorf("%w: peer %s: %w", clone.ErrUnavailable, receiver.GetPeer(), err))
			} else if err := receiver.Reject(err); err != nil {
				return false, err
			}
			continue
		} else if errors.Is(err, errCloneLost) {
			if err := receiver.Discard(); err != nil {
				return false, err
			}
			continue
		} else if err != nil {
			return false, err
		}
		crashpoint.Pass(crashpoint.AfterCloneRecovery)
		peer := receiver.GetPeer()
		// A later seed must not take the store, which may be damaged by then, for a complete clone.
		if err := receiver.Discard(); err != nil {
			return false, err
		}
		if err := s.runWhileStoreRuns(ctx, func(ctx context.Context) error { return s.saveSeed(ctx, result) }); err != nil {
			return false, err
		}
		s.logger.Info("seeded", "source", "peer "+peer, "method", "clone", "bytes", receiver.GetStatus().TotalBytes,
			"received_bytes", receiver.GetReceivedBytes(), "transfer_duration", transferTime.Round(time.Millisecond),
			"duration", time.Since(startTime).Round(time.Millisecond))
		return true, nil
	}
}

func (s *supervisor) abandonClone(receiver *clone.Receiver, reason error) error {
	s.logger.Info("the seed copies rows instead of files", "reason", reason)
	s.cloneRefusal.Store(new(reason.Error()))
	s.hadNoPeer = errors.Is(reason, clone.ErrNoPeer)
	s.releaseHold()
	return receiver.Discard()
}

// newCloneConfig waits for a relay. A clone needs the log only from its end on.
func (s *supervisor) newCloneConfig(ctx context.Context) (clone.Config, error) {
	s.setPhase(admin.ReplicaSeeding, fmt.Sprintf("%v; waiting for a relay at %v", s.seedCause, s.config.RelayAddresses))
	waitCtx, cancel := context.WithTimeout(ctx, seedSourceTimeout)
	defer cancel()
	if _, err := s.holdLogForClone(waitCtx); err != nil {
		// The report of an invalid setting must not wait for a relay.
		if err := s.probeEmptyStore(ctx); errors.Is(err, errConfiguration) {
			return clone.Config{}, err
		}
		if _, err := s.holdLogForClone(ctx); err != nil {
			return clone.Config{}, err
		}
	}
	s.setPhase(admin.ReplicaSeeding, s.seedCause.Error())
	history, firstPeers := s.hold.History, s.hold.Peers
	profile, err := s.getCloneProfile()
	return clone.Config{
		Directory: filepath.Join(s.serverConfig.Directory, "clone"), Profile: profile, GetToken: s.relayToken.Load, Logger: s.logger,
		ListPeers: func(ctx context.Context) []string {
			if peers := firstPeers; peers != nil {
				firstPeers = nil
				return peers
			}
			return s.listPeers(ctx, s.hold.History) // A failover changes it.
		},
		AdmitSource: func(ctx context.Context, source clone.Profile, totalBytes int64) error {
			if err := checkSameDatabase(source.History, history); err != nil || totalBytes < minProbedCloneBytes {
				return err
			}
			return s.probeLibraries(ctx, source)
		},
		TakeOldFiles: func(destination string) error {
			s.server.Kill()
			return s.medium.DetachFiles(destination)
		},
		HoldLog: s.holdLogForClone,
	}, err
}

// holdLogForClone replaces the hold, and returns the position that a clone has to reach.
func (s *supervisor) holdLogForClone(ctx context.Context) (change.Position, error) {
	hold, err := relay.Hold(ctx, s.newRelayConfig())
	if err != nil {
		return 0, err
	}
	s.releaseHold()
	s.hold = hold
	s.retainer.SetPosition(hold.CompleteFrom)
	s.relaySource.record(hold.IsSourceWAL)
	return s.getMinimumSeedPosition(hold), nil
}

// probeLibraries compares source's libraries with those of an empty store.
func (n *node) probeLibraries(ctx context.Context, source clone.Profile) error {
	return n.useEmptyStore(ctx, func(conn *pgx.Conn) error {
		if err := migration.MigrateStore(ctx, conn); err != nil {
			return err
		}
		libraries, err := schema.ReadAvailableLibraries(ctx, conn)
		if err != nil {
			return err
		}
		return source.CheckLibraries(libraries)
	})
}

// startClone makes the receiver's complete clone the store, unless an earlier attempt has, and recovers it as after a crash.
func (s *supervisor) startClone(ctx context.Context, receiver *clone.Receiver, source clone.Profile) (result seed.Result, err error) {
	if err := s.placeClone(ctx, receiver.GetFilesPath()); err != nil {
		return result, s.classifyCloneError(ctx, err)
	}
	shortPaths := receiver.ListShortRelations(s.server.DataDirectory()) // Recovery can extend a short file.
	// checkZeroPages reads the files of indexes.
	if err := s.server.OverrideSettings(map[string]string{"autovacuum": "off"}); err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, s.server.OverrideSettings(nil)) }()
	if err = s.startServer(ctx, s.server); s.isStartRejected(ctx, err) {
		if err := s.probeEmptyStore(ctx); err != nil {
			return result, err
		}
		err = s.startServer(ctx, s.server) // The first failure may have been a crash during recovery.
	}
	if err != nil {
		return result, s.classifyCloneError(ctx, err)
	}
	err = s.useDatabase(ctx, schema.MaintenanceDatabase, func(conn *pgx.Conn) (err error) {
		result.Database, err = schema.FindDatabaseName(ctx, conn)
		return err
	})
	if err == nil {
		err = s.useDatabase(ctx, result.Database, func(conn *pgx.Conn) error {
			if err := s.checkShortRelations(ctx, conn, shortPaths); err != nil {
				return err
			}
			libraries, err := schema.ReadUsedLibraries(ctx, conn)
			if err != nil {
				return err
			}
			decision, err := store.ReadProgress(ctx, conn)
			result.History, result.Position, result.IsFromPeer = decision.History, decision.Position, true
			if err = errors.Join(err, source.CheckLibraries(libraries)); err != nil {
				return err
			}
			receiver.SetPhase("checking the clone's empty pages")
			return s.checkZeroPages(ctx, conn, receiver.GetZeroPages())
		})
	}
	if err != nil && s.isStoreRunning() {
		return result, s.classifyCloneError(ctx, err)
	}
	return result, err
}

func (s *supervisor) classifyCloneError(ctx context.Context, err error) error {
	if s.isStartRejected(ctx, err) && !errors.Is(err, errCloneLost) {
		return unusableCloneError{err}
	}
	return err
}

func (s *supervisor) placeClone(ctx context.Context, filesPath string) error {
	s.server.Kill()
	if _, err := os.Stat(filesPath); errors.Is(err, fs.ErrNotExist) {
		return s.medium.PlaceFiles(ctx, func() error { return errCloneLost })
	}
	crashpoint.Pass(crashpoint.BeforeCloneMove)
	if err := s.medium.AttachFiles(ctx, filesPath); err != nil {
		return err
	}
	crashpoint.Pass(crashpoint.AfterCloneMove)
	return nil
}

// checkShortRelations returns errCloneLost if the recovered clone has a relation at one of paths. The next transfer sends only its blocks.
func (s *supervisor) checkShortRelations(ctx context.Context, conn *pgx.Conn, paths []string) error {
	names, err := pgclient.QueryRows(ctx, conn, pgx.RowTo[string],
		"SELECT oid::regclass::text FROM pg_class WHERE relpersistence = 'p' AND pg_relation_filepath(oid) = ANY ($1)", paths)
	if len(names) == 0 {
		return err
	}
	s.logger.Warn("the clone is fetched again, because files have become shorter since their transfer", "relations", names)
	return errCloneLost
}
