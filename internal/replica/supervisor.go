package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/admin"
	"slipstream/internal/apply"
	"slipstream/internal/change"
	"slipstream/internal/configerror"
	"slipstream/internal/datadir"
	"slipstream/internal/notify"
	"slipstream/internal/postgres"
	"slipstream/internal/relay"
	"slipstream/internal/schema"
	"slipstream/internal/schema/description"
	"slipstream/internal/store"
	"slipstream/internal/watchdog"
)

const (
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = 2 * time.Second
	// maxHandoversWithoutProgress is the number of attempts in a row without a durable commit after which prepared work is given up.
	maxHandoversWithoutProgress = 4
	// maxSetUpAttempts is the number of consecutive failures of setUpStore from which an error counts as permanent.
	maxSetUpAttempts = 3
	// minFreeBytes is the free space below which a failure of the store counts as a full disk.
	minFreeBytes = 64 << 20
)

var (
	errUnseeded    = errors.New("the store is empty")
	errOlderStore  = errors.New("the store has an older major version than its programs")
	errStoreExited = errors.New("the store's server exited")
	// errConfiguration marks a failure that no retry can resolve.
	errConfiguration = configerror.ErrInvalid
)

// supervisor is the state of the loop that keeps the store running, seeded and applying.
type supervisor struct {
	*node
	// seedCause is set while the store has to be seeded.
	seedCause error
	// awaitsSeedTurn is set while the store's last snapshot is still served although seedCause is set.
	awaitsSeedTurn bool
	// hasSeedFailed is set once an attempt to seed for seedCause has failed.
	hasSeedFailed bool
	// hadNoPeer is set while a logical seed runs only because there was no replica to clone.
	hadNoPeer bool
	// hold pins the relay's log from the start of a seed until the replica has caught up.
	hold *relay.RetentionHold
	// handover has the open transactions whose prepared work the next run of apply continues.
	handover    *apply.Handover
	rejectedRow rejectedRowState
	// alwaysCopiedTables is schema.Options.AlwaysCopiedTables.
	alwaysCopiedTables []change.TableID
	// setUpFailureCount counts the consecutive failures of setUpStore.
	setUpFailureCount int
	// renumberingFailureCount counts the failures of renumberTypes.
	renumberingFailureCount int
	// recoveryTimeout doubles whenever it expires, so that a slow disk cannot prevent recovery for good.
	recoveryTimeout time.Duration
	// history and reportedPosition are the latest that this process has reported as durable.
	history          change.History
	reportedPosition change.Position
}

// supervise returns when ctx ends or the configuration turns out to be invalid.
func (n *node) supervise(ctx context.Context) error {
	s := &supervisor{node: n, recoveryTimeout: minRecoveryTimeout, handover: n.loadHandover(), reportedPosition: n.getDurablePosition()}
	defer s.releaseHold()
	defer func() { s.handover.Close() }()
	defer n.writeFinalImage(ctx)
	defer n.recordFinalSizes(ctx)
	var backoff retryBackoff
	for attemptsWithoutProgress := 0; ; {
		startTime, startPosition := time.Now(), s.reportedPosition
		err := s.runGuarded(ctx, s.runOnce)
		if ctx.Err() != nil {
			return nil
		} else if errors.Is(err, errConfiguration) {
			return err
		}
		delay := backoff.computeNextDelay(err, time.Since(startTime))
		s.handleFailure(ctx, err)
		if attemptsWithoutProgress++; s.reportedPosition != startPosition {
			attemptsWithoutProgress = 0
		}
		// The handover could be the cause of repeated failures, and its chunk files use disk space.
		if attemptsWithoutProgress >= maxHandoversWithoutProgress || s.seedCause != nil || s.isDiskFull() {
			s.handover.Close()
		}
		notify.Sleep(ctx, delay)
	}
}

// retryBackoff computes the delays between the supervisor's attempts, which double while attempts keep failing.
type retryBackoff struct{ delay time.Duration }

// computeNextDelay returns the delay after an attempt that failed with err after attemptDuration. A stall resets the
// backoff: resolving it can take two more attempts, and their delays count against the 10 s bound.
// So does a rejected row, because the next attempt removes its cause.
func (b *retryBackoff) computeNextDelay(err error, attemptDuration time.Duration) time.Duration {
	if _, isRejected := schema.AsRejectedRow(err); isRejected || attemptDuration > 5*maxRetryDelay || errors.Is(err, watchdog.ErrStalled) {
		b.delay = 0
	}
	delay := b.delay
	b.delay = min(max(2*delay, minRetryDelay), maxRetryDelay)
	return delay
}

func (s *supervisor) runOnce(ctx context.Context) error {
	if err := s.server.RestoreDirectory(); err != nil {
		return err
	}
	if s.seedCause != nil {
		if err := s.seedInTurn(ctx); err != nil {
			return fmt.Errorf("seed: %w", err)
		}
		s.seedCause = nil
		_ = s.forgetLostPosition()                             // Otherwise the first snapshot waits for a relay.
		s.setPhase(admin.ReplicaStarting, "apply is starting") // The status shows the phase whenever apply is not running.
	}
	state, err := s.readSeedState()
	if errors.Is(err, fs.ErrNotExist) {
		return errUnseeded
	} else if err != nil {
		return fmt.Errorf("%w: read %s: %w", store.ErrDamaged, s.getSeedStatePath(), err)
	}
	if !s.isStoreRunning() || s.medium.IsMisplaced() {
		if err := s.startStore(ctx, s.prepareRestore); err != nil {
			return err
		}
	}
	err = s.runWhileStoreRuns(ctx, func(ctx context.Context) error { return s.runApply(ctx, string(state.Database), state.DescriptionEnd) })
	if planned, isPlanned := errors.AsType[renumberingError](err); isPlanned {
		if err := s.renumberTypes(ctx, string(state.Database), planned.renumbering); err != nil {
			return err
		}
		return s.runOnce(ctx)
	} else if errors.Is(err, errPreparedWork) {
		s.handover.Close()
	}
	return s.followDatabaseRename(ctx, state, err)
}

func (s *supervisor) handleFailure(ctx context.Context, err error) {
	if s.seedCause == nil && errors.Is(err, relay.ErrLostPosition) {
		s.withdrawLostStore(err)
	}
	if store.IsDamaged(err) {
		s.durablePosition.Store(0) // reportedPosition remains the least that a seed has to reach.
	}
	switch {
	case s.seedCause == nil && !relay.NeedsSeed(err) && !errors.Is(err, description.ErrReseed) && store.IsEnvironmentFault(err):
		s.keepStore(err)
	case s.handleMediumFailure(err):
		s.logger.Warn("the store starts again with other files", "reason", err)
		if s.seedCause == nil {
			s.withdraw(admin.ReplicaStarting, err.Error())
		}
	// A full disk causes neither of the next two cases, so they precede it.
	case s.seedCause == nil && (relay.NeedsSeed(err) || errors.Is(err, errOlderStore) || errors.Is(err, schema.ErrCannotRenumber) || errors.Is(err, errStartRejected)):
		if obstacle := s.checkSeedSource(ctx); obstacle != nil {
			s.keepStore(fmt.Errorf("%w; %w", err, obstacle))
		} else {
			s.requireSeed(err)
		}
	case s.seedCause == nil && (store.IsDamaged(err) || errors.Is(err, description.ErrReseed)) && !store.IsDiskFull(err):
		s.requireSeed(err)
	case store.IsDiskFull(err) || s.isDiskFull():
		s.logger.Error("the disk is full; retrying", "error", err)
		s.setPhase(admin.ReplicaDiskFull, err.Error())
	case s.seedCause != nil:
		s.logger.Error("seeding failed; retrying", "error", err)
		s.withdraw(admin.ReplicaFailed, err.Error())
	case s.recordRejectedRow(err):
	case errors.Is(err, errUnseeded):
		s.requireSeed(err)
	case s.countPermanentFailure(err):
		if obstacle := s.probeLoginFailure(ctx, err); obstacle != nil {
			s.keepStore(obstacle)
		} else {
			s.requireSeed(err)
		}
	default:
		if errors.Is(err, watchdog.ErrStalled) && s.isStoreRunning() {
			s.recoveryTimeout = stalledRecoveryTimeout
		}
		s.logger.Error("apply stopped; resuming from the stored position", "error", err)
		s.setPhase(admin.ReplicaStarting, err.Error())
	}
}

func (s *supervisor) keepStore(err error) {
	s.logger.Error("the replica cannot continue, and keeps its store; retrying", "error", err)
	s.setPhase(admin.ReplicaFailed, err.Error())
}

// requireSeed withdraws the store from a later process, and from this one unless its last snapshot is still right.
func (s *supervisor) requireSeed(cause error) {
	s.logger.Warn("the replica has to seed", "reason", cause)
	s.seedCause, s.awaitsSeedTurn, s.hasSeedFailed = cause, s.isSnapshotIntact(cause), false
	if !s.awaitsSeedTurn {
		s.withdraw(admin.ReplicaSeeding, cause.Error())
	}
	s.recordDivergence(cause)
	_ = s.discardSeed() // seedStore repeats it.
}

// countPermanentFailure reports whether only a seed resolves err. Unless it proves damage, it has to recur first.
func (s *supervisor) countPermanentFailure(err error) bool {
	if !store.IsPermanent(err) || store.IsDamaged(err) {
		return store.IsPermanent(err)
	} else if !errors.As(err, &setUpError{}) {
		return s.countApplyFailure(err)
	}
	s.setUpFailureCount++
	return s.setUpFailureCount >= maxSetUpAttempts
}

// probeLoginFailure returns an error if err is that of a login, and an empty store accepts none either. A seed cannot resolve it then.
func (n *node) probeLoginFailure(ctx context.Context, err error) error {
	if _, isLogin := errors.AsType[*pgconn.ConnectError](err); !isLogin {
		return nil
	}
	return n.probeEmptyStore(ctx)
}

func (n *node) isDiskFull() bool {
	return datadir.MeasureFreeSpace(n.serverConfig.Directory) < minFreeBytes
}

func (n *node) isStoreRunning() bool {
	select {
	case <-n.server.Exited():
		return false
	default:
		return true
	}
}

// runWhileStoreRuns cancels run and withdraws the snapshots if the store's server exits. It also cancels run
// if the store has to move, and kills a store that accepts no connections.
func (n *node) runWhileStoreRuns(ctx context.Context, run func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	exited := n.server.Exited()
	go func() {
		select {
		case <-exited:
			cancel(errStoreExited)
		case <-ctx.Done():
		}
	}()
	probeResult := make(chan error, 1)
	go func() {
		err := n.probeConnections(ctx)
		if err != nil {
			cancel(err)
			n.killStore(err)
		}
		probeResult <- err
	}()
	err := n.medium.Monitor(ctx, n.isRestartCostly, run)
	cancel(nil)
	if probeErr := <-probeResult; probeErr != nil {
		n.withdraw(admin.ReplicaStarting, probeErr.Error())
		return probeErr
	} else if !n.isStoreRunning() {
		n.withdraw(admin.ReplicaStarting, errStoreExited.Error())
		if errors.Is(err, context.Canceled) {
			err = errStoreExited
		}
	} else if _, socketErr := os.Stat(n.server.SocketPath()); errors.Is(err, fs.ErrNotExist) && errors.Is(socketErr, fs.ErrNotExist) {
		n.killStore(err) // Each attempt would fail before the first probe.
	}
	return err
}

// errStartRejected is damage by inference: a fault of the environment can spare an empty store. So the store stays until a seed is possible.
var errStartRejected = fmt.Errorf("%w", store.ErrDamaged)

// startStore starts a seeded store. It attributes a failure to the data only if an empty store starts.
func (n *node) startStore(ctx context.Context, beforeRestore func() error) error {
	n.withdraw(admin.ReplicaStarting, "the store is starting")
	n.server.Shutdown(ctx) // The server of a killed replica may still be shutting down.
	if err := n.medium.PlaceFiles(ctx, beforeRestore); err != nil {
		return err
	}
	version, err := n.server.ReadDataVersion()
	switch expected := n.server.Installation().MajorVersion; {
	case err != nil || version == 0:
		return errors.Join(fmt.Errorf("%w: its data directory has no version", errUnseeded), err)
	case version > expected:
		return fmt.Errorf("%w: the store is of PostgreSQL %d, but %s has version %d: correct --pg-bin, or empty the data directory",
			errConfiguration, version, n.server.Installation().BinDirectory, expected)
	case version < expected:
		return fmt.Errorf("%w: its data directory is not of PostgreSQL %d", errOlderStore, expected)
	}
	if err := n.fileGuard.InspectFiles(ctx); err != nil {
		return err
	}
	if err = n.startServer(ctx, n.server); !n.isStartRejected(ctx, err) {
		return err
	}
	if probeErr := n.probeEmptyStore(ctx); probeErr != nil {
		return probeErr
	}
	// The first failure may have been a crash during recovery.
	if err = n.startServer(ctx, n.server); n.isStartRejected(ctx, err) {
		return fmt.Errorf("%w: %w", errStartRejected, err)
	}
	return err
}

// isStartRejected reports whether err, the result of a start, is evidence against the data or the settings.
func (n *node) isStartRejected(ctx context.Context, err error) bool {
	return err != nil && ctx.Err() == nil && !errors.Is(err, postgres.ErrInterrupted) && !store.IsDiskFull(err) && !n.isDiskFull()
}

func (n *node) probeEmptyStore(ctx context.Context) error {
	return n.useEmptyStore(ctx, func(*pgx.Conn) error { return nil })
}

// useEmptyStore calls use with a connection to a temporary store that has the replica's settings.
func (n *node) useEmptyStore(ctx context.Context, use func(*pgx.Conn) error) error {
	config := n.serverConfig
	config.Directory = filepath.Join(n.directory, "probe")
	defer os.RemoveAll(config.Directory)
	// The valid values of min_wal_size and max_wal_size depend on the size of the store's WAL segments.
	data, err := n.server.ReadControlData(ctx)
	if err != nil {
		return err
	}
	config.InitdbArguments = slices.Concat(config.InitdbArguments, data.GetWALSegmentArguments())
	probe, err := postgres.Open(config)
	if err != nil {
		return err
	}
	defer probe.Close()
	if err := n.startEmptyStore(ctx, probe); err != nil {
		return err
	}
	conn, err := store.ConnectSuperuser(ctx, probe, "postgres", nil)
	if err != nil {
		// The text hides the SQLSTATE, which is no evidence against the replica's own store.
		return fmt.Errorf("an empty store refuses logins too, so check --store-setting: %s", err.Error())
	}
	defer conn.Close(ctx)
	return use(conn)
}

// startEmptyStore initializes and starts a server. If that fails twice, the settings or the installation are at fault.
func (n *node) startEmptyStore(ctx context.Context, server *postgres.Server) (err error) {
	for range 2 {
		if err = server.Initialize(ctx); err == nil && server == n.server {
			err = n.medium.PlaceEmptyStore(ctx)
		}
		if err == nil {
			err = n.startServer(ctx, server)
		}
		if !n.isStartRejected(ctx, err) {
			return err
		}
	}
	return fmt.Errorf("%w: an empty store does not start: %w", errConfiguration, err)
}
