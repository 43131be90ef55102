package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/admin"
	"slipstream/internal/apply"
	"slipstream/internal/apply/commit"
	"slipstream/internal/change"
	"slipstream/internal/datadir"
	"slipstream/internal/gateway"
	"slipstream/internal/notify"
	"slipstream/internal/relay"
	"slipstream/internal/replica/tablesync"
	"slipstream/internal/schema"
	"slipstream/internal/schema/description"
	"slipstream/internal/schema/migration"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/store"
	"slipstream/internal/store/catalogscan"
	"slipstream/internal/store/fillfactor"
	"slipstream/internal/store/integrity"
	"slipstream/internal/store/vacuum"
	"slipstream/internal/watchdog"
)

const (
	minRecoveryTimeout = 3 * time.Second
	// stalledRecoveryTimeout applies after the watchdog has waited for the store already. It leaves time
	// for the store's crash recovery within the 10 s in which a stall must be resolved.
	stalledRecoveryTimeout = time.Second
	flushPeriod            = 200 * time.Millisecond
	inspectionPeriod       = time.Second
	finalRecordTimeout     = 2 * time.Second
)

// runApply applies the log to the running store and copies tables, until something fails.
// A rejected row ends only the engine, so that it does not cost the copies and catch-ups of other tables.
func (s *supervisor) runApply(ctx context.Context, database string, descriptionEnd change.Position) error {
	if err := s.discardPartialSeed(); err != nil {
		return err
	}
	copier := s.newSynchronizer(database)
	defer copier.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return copier.Run(ctx) })
	group.Go(func() error {
		for isResumed := false; ; isResumed = true {
			err := s.runEngine(ctx, copier, database, descriptionEnd, isResumed)
			isStoreIntact := !store.IsEnvironmentFault(err) && !store.IsDamaged(err) && !errors.Is(err, description.ErrReseed) && !store.IsDiskFull(err) && !s.isDiskFull()
			if ctx.Err() != nil || !isStoreIntact || !s.recordRejectedRow(err) {
				return err
			}
		}
	})
	return group.Wait()
}

// runEngine recovers the running store and applies the log to it until something fails. With isResumed, copier may be using the store.
func (s *supervisor) runEngine(ctx context.Context, copier *tablesync.Synchronizer, database string, descriptionEnd change.Position, isResumed bool) error {
	// Its files are unlinked, so a clean-up of empty directories can have removed it.
	if err := os.MkdirAll(s.getSpillDirectory(), 0o700); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	applyStore, start, err := s.openStore(ctx, database, isResumed)
	if err != nil {
		return err
	}
	defer applyStore.Close()

	_ = s.timelines.AdmitHistory(start.History) // The store can still be on an ancestor of the latest timeline.
	relayConfig := s.newRelayConfig()
	relayConfig.OnFresh, relayConfig.LastHeartbeatPath = s.publisher.ConfirmFresh, s.getLastHeartbeatPath()
	relayConfig.CommitTime, relayConfig.OnSource = start.CommitTime, s.relaySource.record
	relayConfig.Lineage = s.historyTracker.noteStart(start.History, s.getSeedStatePath())
	relayConfig.OnLineage, relayConfig.OnLogChange = s.historyTracker.setLineage, s.recordLogChange
	relayConfig.IsLogUnknown = s.restoreLogChange()
	// No later record corrects a definition that the seed has read and a failover has lost.
	relayConfig.RequiredHistory, relayConfig.RequiredPosition = start.History, descriptionEnd
	log, err := s.medium.Subscribe(relayConfig, start.History, start.Position)
	if err != nil {
		return err
	}
	defer log.Close()
	s.history = start.History
	if err := s.confirmPosition(ctx, log.Subscription); err != nil {
		return err
	}
	replayEnd := s.medium.GetReplayEnd()
	subscription, publisher := log.Subscription, &replayPublisher{s.publisher, start.Position, max(replayEnd, descriptionEnd)}
	var joiner *tablesync.SeedJoiner
	engineLog, enginePublisher := apply.Log(log), apply.Publisher(publisher)
	if start.Position < descriptionEnd {
		s.publisher.Withdraw(fmt.Sprintf("the replica is applying the changes that were committed during its seed, through %s", descriptionEnd))
		joiner = tablesync.NewSeedJoiner(log, publisher, start.Position)
		engineLog, enginePublisher = joiner, joiner
	}
	var cpu cpuMonitor
	var flushes flushTimer
	defer s.subscription.Store(nil)
	defer s.engine.Store(nil)

	var engine *apply.Engine
	startServices := func() {
		s.subscription.Store(subscription)
		s.engine.Store(engine)
		s.logger.Info("applying", "position", start.Position)
		group.Go(func() error { return cpu.run(ctx) })
		for description, task := range map[string]func(*pgx.Conn) error{
			"flush commits": func(conn *pgx.Conn) error { return s.flushCommits(ctx, conn, engine, subscription, &flushes) },
			"write base images": func(conn *pgx.Conn) error {
				return s.medium.WriteImages(ctx, conn, &s.counters.Changes, s.fileGuard.VerifyFiles)
			},
			"join the seed's later tables":            func(conn *pgx.Conn) error { return joiner.Run(ctx, conn, engine, s.logger) },
			"find tables to copy":                     func(conn *pgx.Conn) error { return copier.WatchTableStates(ctx, conn) },
			"follow the relay's source":               func(conn *pgx.Conn) error { return s.followRelaySource(ctx, conn, engine) },
			"inspect the store":                       func(conn *pgx.Conn) error { return s.inspectStore(ctx, conn) },
			"check the store's files":                 func(conn *pgx.Conn) error { return s.checkFiles(ctx, conn, engine) },
			"schedule checkpoints":                    func(conn *pgx.Conn) error { return s.scheduleCheckpoints(ctx, conn) },
			"analyze partitioned tables":              func(conn *pgx.Conn) error { return vacuum.AnalyzeParents(ctx, conn) },
			"serve clones":                            func(conn *pgx.Conn) error { return s.serveClones(ctx, conn, database, engine) },
			"schedule vacuums":                        func(conn *pgx.Conn) error { return s.scheduleVacuums(ctx, conn, database) },
			"adjust the fillfactors of loaded tables": func(conn *pgx.Conn) error { return applyStore.GetInsertObserver().AdjustLoadFillfactor(ctx, conn) },
		} {
			group.Go(func() error { return s.runHousekeeping(ctx, database, description, task) })
		}
		group.Go(func() error { return s.runMaintenance(ctx) })
		copier.SetEngine(engine)
	}
	engine = apply.New(apply.Config{
		Store: applyStore, Log: engineLog, Publisher: enginePublisher, Start: start, GetCPUPressure: cpu.getPressure, GetFlushDuration: flushes.getDuration,
		MaxWorkers: s.config.MaxWorkers, WorkersPerTransaction: s.config.WorkersPerTransaction, OnBacklog: copier.AcceptBacklog, ReplayEnd: replayEnd,
		ParallelBatchChanges: s.config.ParallelBatchRows, Deferral: s.publisher, MaxSchemaWork: s.config.MaxSchemaWork,
		RepeatReader: func(id apply.SessionID) bool { return s.gateway.RepeatReader(uint32(id)) },
		GraceTime:    s.config.ReaderGraceTime, ListLongGraceTimes: s.listLongGraceTimes,
		InterruptReader: func(id apply.SessionID) bool { return s.gateway.InterruptReader(uint32(id)) },
		ParallelChanges: uint64(s.config.ParallelRows), SegmentChanges: uint64(s.config.SegmentRows), SegmentInterval: s.config.SegmentInterval, SaveManifest: s.saveManifest,
		QueueBytes: s.config.QueueBytes, SpillDirectory: s.getSpillDirectory(), Counters: &s.counters, Logger: s.logger,
		SetUpStore: func(ctx context.Context) error {
			if err := watchdog.GuardStep(ctx, s.newWatchdogConfig(), "set up the store", func(ctx context.Context) error { return s.setUpStore(ctx, database, start) }); err != nil {
				return setUpError{err}
			}
			s.setUpFailureCount = 0
			startServices()
			return nil
		},
	})
	group.Go(func() (err error) {
		s.handover, err = engine.RunWithHandover(ctx, s.handover)
		s.rejectedRow.recordPosition(engine.GetRetryPosition())
		if errors.As(err, &setUpError{}) && errors.Is(err, watchdog.ErrStalled) && !errors.Is(err, watchdog.ErrHung) {
			s.handover.Close() // Only its prepared work holds locks during the set-up.
		}
		return err
	})
	return group.Wait()
}

// openStore ends the earlier apply sessions. If the store does not answer, it is killed, to be started again.
func (s *supervisor) openStore(ctx context.Context, database string, keepsCopies bool) (*store.Store, commit.Decision, error) {
	recoveryCtx, cancel := context.WithTimeout(ctx, s.recoveryTimeout)
	defer cancel()
	var start commit.Decision
	options := s.config.Schema
	options.Snapshots, options.AlwaysCopiedTables = s.publisher, s.alwaysCopiedTables
	applyStore, err := store.Open(recoveryCtx, store.Config{Server: s.server, Database: database, Schema: options, KeepsCopies: keepsCopies,
		AmbiguousKeys: &s.ambiguousKeys, SlowRowsTime: s.rejectedRow.slowRowsTime})
	if err == nil {
		if start, err = applyStore.ReadPosition(recoveryCtx); err == nil {
			err = s.checkDurableMark(max(start.Position, s.medium.GetReplayEnd()))
		}
		if err == nil {
			s.recoveryTimeout = minRecoveryTimeout
			return applyStore, start, nil
		}
		applyStore.Close()
	}
	if errors.Is(recoveryCtx.Err(), context.DeadlineExceeded) {
		err = fmt.Errorf("the store did not recover within %s and was killed: %w", s.recoveryTimeout, err)
		s.recoveryTimeout = max(2*s.recoveryTimeout, minRecoveryTimeout)
		s.server.Kill()
	}
	return nil, start, err
}

// setUpError is a failure of setUpStore. Unlike one of apply, it is no evidence of wrong rows.
type setUpError struct{ error }

func (e setUpError) Unwrap() error { return e.error }

// setUpStore does what needs the locks of undecided work, and has to precede any further change of the store.
func (s *supervisor) setUpStore(ctx context.Context, database string, start commit.Decision) error {
	if err := s.useDatabase(ctx, database, func(conn *pgx.Conn) error { return s.fileGuard.CheckRelations(ctx, conn) }); err != nil {
		return err
	}
	if err := s.useDatabase(ctx, database, func(conn *pgx.Conn) error { return migration.MigrateStore(ctx, conn) }); errors.Is(err, migration.ErrNewerStore) {
		return fmt.Errorf("%w: %w", errConfiguration, err)
	} else if err != nil {
		return err
	}
	if err := s.useDatabase(ctx, database, func(conn *pgx.Conn) error { return s.planRenumbering(ctx, conn) }); err != nil {
		return err
	}
	if err := s.useDatabase(ctx, database, func(conn *pgx.Conn) error { return schema.RestoreSuspension(ctx, conn, s.publisher) }); err != nil {
		return err
	}
	if err := s.resolveRejectedRow(ctx, database, start); err != nil {
		return err
	}
	return s.openDatabase(ctx, database)
}

// openDatabase applies the node's configuration to a newly started store, and admits clients to it.
func (n *node) openDatabase(ctx context.Context, database string) error {
	if _, err := n.getStoreAddress(); err == nil {
		return nil
	}
	if err := n.useDatabase(ctx, database, func(conn *pgx.Conn) error {
		if _, err := conn.Exec(ctx, gateway.InstallSQL()); err != nil {
			return fmt.Errorf("install the gateway's functions: %w", err)
		}
		if err := n.readerPassword.configureRole(ctx, conn); err != nil {
			return err
		}
		return cmp.Or(schema.ApplyOptions(ctx, conn, n.config.Schema), n.refreshLocalTypes(ctx, conn), n.findRenumberedTables(ctx, conn))
	}); err != nil {
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.database = database
	return nil
}

// flushCommits keeps the durable position close behind the committed one.
func (s *supervisor) flushCommits(ctx context.Context, conn *pgx.Conn, engine *apply.Engine, subscription *relay.Subscription, flushes *flushTimer) error {
	flusher, err := store.NewFlusher(ctx, conn)
	if err != nil {
		return err
	}
	markFile, err := os.OpenFile(s.getDurableMarkPath(), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer markFile.Close()
	if err := datadir.SyncDirectory(s.directory); err != nil {
		return err
	}
	return notify.RepeatPeriodically(ctx, flushPeriod, func() error {
		committed := engine.GetCommitted()
		if committed == 0 { // The engine is recovering the store.
			return nil
		}
		var catchUpStart change.Position
		if err := s.guardFlush(ctx, conn, func(ctx context.Context) (err error) {
			if catchUpStart, err = tablesync.FindOldestPosition(ctx, conn, committed); err != nil {
				return err
			}
			return flushes.timeFlush(func() error { return flusher.Flush(ctx, committed) })
		}); err != nil {
			return err
		}
		durable, err := s.medium.RecordFlush(ctx, conn, committed)
		if durable = max(durable, s.getDurablePosition()); err != nil || durable == 0 {
			return err
		}
		if durable != s.getDurablePosition() {
			if err := writeDurableMark(markFile, durable); err != nil {
				return err
			}
		}
		s.removeLogChange(durable) // A restart publishes each position that has been reported as durable since.
		s.reportedPosition = durable
		s.durablePosition.Store(uint64(durable))
		subscription.ReportDurable(durable)
		s.retainer.SetPosition(min(durable, catchUpStart))
		if isFresh(s.publisher.GetStatus(), gateway.DefaultMaxStaleness) {
			s.releaseHold()
		}
		return nil
	})
}

// inspectStore looks for damaged pages, adapts the tables' storage to their updates, and lists the tables that cannot be read.
func (n *node) inspectStore(ctx context.Context, conn *pgx.Conn) error {
	var schedule catalogscan.Schedule
	return notify.RepeatPeriodically(ctx, inspectionPeriod, func() error {
		if err := store.CheckPages(ctx, conn); err != nil {
			return err
		}
		if err := schema.CheckDatabaseName(ctx, conn); err != nil {
			return err
		}
		if err := n.readerPassword.followFile(ctx, conn); err != nil {
			return err
		}
		if err := schedule.RunIfDue(ctx, conn, func() error {
			return errors.Join(n.ambiguousKeys.Refresh(ctx, conn), fillfactor.AdaptTables(ctx, conn), fillfactor.DisableTruncation(ctx, conn))
		}); err != nil {
			return err
		}
		return n.listUnavailableTables(ctx, conn)
	})
}

func (n *node) checkFiles(ctx context.Context, conn *pgx.Conn, engine *apply.Engine) error {
	n.fileGuard.IsLagging = func() bool { return n.isApplyLagging(engine) }
	var schedule catalogscan.Schedule
	return notify.RepeatPeriodically(ctx, integrity.ScrubPeriod, func() error {
		if err := schedule.RunIfDue(ctx, conn, func() error { return n.fileGuard.RecordSizes(ctx, conn) }); err != nil {
			return err
		}
		return n.fileGuard.ScrubPages(ctx, conn)
	})
}

// recordFinalSizes covers the last growth of the store's files, after ctx has ended and apply has stopped.
func (n *node) recordFinalSizes(ctx context.Context) {
	address, err := n.getStoreAddress()
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finalRecordTimeout)
	defer cancel()
	if err := n.useDatabase(ctx, address.Database, func(conn *pgx.Conn) error { return n.fileGuard.RecordSizes(ctx, conn) }); err != nil {
		n.logger.Warn("could not record the final sizes of the store's files", "error", err)
	}
}

// listUnavailableTables updates the status.
func (n *node) listUnavailableTables(ctx context.Context, conn *pgx.Conn) error {
	tables, err := tablestate.LoadUnavailableTables(ctx, conn)
	if err != nil {
		return err
	}
	unexpectedIDs, err := tablestate.ListUnexpectedRefusals(ctx, conn)
	if err != nil {
		return err
	}
	var unavailable []admin.TableStatus
	for _, table := range tables {
		_, isUnexpected := slices.BinarySearch(unexpectedIDs, table.ID)
		unavailable = append(unavailable,
			admin.TableStatus{Name: table.FormatName(), State: string(table.State), Reason: table.Reason, IsUnexpected: isUnexpected})
	}
	parents, err := tablestate.ListRefusedParents(ctx, conn)
	if err != nil {
		return err
	}
	for _, parent := range parents {
		unavailable = append(unavailable, admin.TableStatus{
			Name: parent.Name, State: string(tablestate.Unreplicated), Reason: parent.Reason, IsUnexpected: parent.IsUnexpected})
	}
	problems, err := tablestate.ListProblems(ctx, conn)
	if err = cmp.Or(err, n.refreshLocalTypes(ctx, conn)); err != nil {
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.unavailableTables, n.schemaProblems = unavailable, problems
	if !slices.ContainsFunc(tables, isRenumbered) {
		n.isCopyingRenumberedTables.Store(false)
	}
	return nil
}

func (n *node) getDurablePosition() change.Position { return change.Position(n.durablePosition.Load()) }
