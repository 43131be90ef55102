package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/admin"
	"slipstream/internal/change"
	"slipstream/internal/changelog"
	"slipstream/internal/datadir"
	"slipstream/internal/errorlog"
	"slipstream/internal/notify"
	"slipstream/internal/pgclient"
	"slipstream/internal/primary"
	"slipstream/internal/primary/setup"
	"slipstream/internal/primary/slot"
	"slipstream/internal/relay"
	"slipstream/internal/schema/capture"
	"slipstream/internal/source"
	"slipstream/internal/source/pgoutput"
	"slipstream/internal/source/wal"
)

const (
	lineageTimeout   = 10 * time.Second
	heartbeatTimeout = 3 * time.Second
	pollInterval     = time.Second
	pollTimeout      = 10 * time.Second
	// maxDecodeAttempts lets the relay read WAL again that was damaged on its way.
	maxDecodeAttempts = 3
)

// primaryOrigin reads the primary through one slot.
type primaryOrigin struct {
	config    Config
	directory string
	// source is replaced only while no log is open, so Confirm needs no lock.
	source source.Source
	// undecodableReason is the last wal.ErrUndecodable, and undecodableCount the number of times that it has occurred.
	undecodableReason string
	undecodableCount  int
	// isChecked is set once preflight and set-up have run in this process.
	isChecked  atomic.Bool
	capture    *captureMonitor
	catalogs   *catalogPoller
	standbys   standbyMonitor
	walSender  walSenderMonitor
	timelines  *primary.TimelineGuard
	promotions *primary.PromotionMonitor
	latest     *latestHistory
	// checkedRun is that of the latest readLineage.
	checkedRun change.Run
	visibility visibilityGate

	// isSetupSettled is set once the set-up is no longer attempted, or a heartbeat has shown that the earlier one suffices.
	isSetupSettled atomic.Bool

	// sourceStart is the position after which the latest Run delivers commits. It is nil while the next one is prepared.
	sourceStart atomic.Pointer[change.Position]

	watermarkFileMutex sync.Mutex
	// replicaIdentities belongs to prepare, and then to pollPrimary.
	replicaIdentities *setup.IdentityUpdater

	mutex                             sync.Mutex
	identity                          identity
	watermark                         primary.Watermark
	slotRetainedBytes, slotLimitBytes int64
	inactiveSlots                     []admin.InactiveSlot
}

func newPrimaryOrigin(config Config, directory string, latest *latestHistory) (*primaryOrigin, error) {
	timelines, err := primary.OpenTimelineGuard(config.PrimaryDSN, directory)
	if err != nil {
		return nil, err
	}
	latest.guard = timelines
	// A data directory of an earlier release has the timeline only in its log.
	if checkpoint, err := changelog.ReadCheckpoint(getLogDirectory(directory)); err == nil {
		_ = timelines.AdmitHistory(checkpoint.History)
	}
	promotions, err := primary.NewPromotionMonitor(config.PrimaryDSN)
	if err != nil {
		return nil, err
	}
	stored, err := readIdentity(directory, config.Logger)
	identities := &setup.IdentityUpdater{Policy: cmp.Or(config.KeylessTables, capture.KeylessReplicate)}
	capture := &captureMonitor{primaryDSN: config.PrimaryDSN, logger: config.Logger}
	watermark := datadir.ReadHint[primary.Watermark](filepath.Join(directory, watermarkFileName))
	return &primaryOrigin{
		config: config, directory: directory, capture: capture, catalogs: newCatalogPoller(config), timelines: timelines, promotions: promotions,
		identity: stored, watermark: watermark, replicaIdentities: identities, latest: latest,
		visibility: visibilityGate{file: hiddenFile{path: filepath.Join(directory, hiddenFileName)}},
	}, err
}

func (o *primaryOrigin) getIdentity() identity {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.identity
}

func (o *primaryOrigin) describe(status *admin.RelayStatus) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	status.Source, status.SourceReason, status.Slot = o.identity.Source, o.identity.SourceReason, o.identity.getSlotName()
	status.SlotRetainedBytes, status.SlotLimitBytes = o.slotRetainedBytes, o.slotLimitBytes
	status.InactiveSlots = o.inactiveSlots
	status.UndescribedCommits = o.catalogs.countCommits()
	status.WALSender = o.walSender.getStatus(time.Now())
	status.Standbys = o.standbys.listStandbys(o.promotions)
}

// prepare needs the primary only to choose a source. A restart therefore works during an outage.
func (o *primaryOrigin) prepare(ctx context.Context) error {
	if stored := o.identity.Source; stored != "" && (o.config.Source == SourceAuto || o.config.Source == stored) {
		return o.openSource()
	}
	if err := o.timelines.CheckHosts(ctx, o.config.PrimaryDSN); err != nil {
		return err
	}
	if err := o.checkPrimary(ctx); err != nil {
		return err
	}
	if err := setup.Setup(ctx, o.config.PrimaryDSN); err != nil {
		return err
	}
	o.isChecked.Store(true)
	name, reason, err := chooseSource(ctx, o.config.Source, o.config.PrimaryDSN)
	if err != nil {
		return err
	}
	o.replicaIdentities.PreparesPgoutput = name == SourcePgoutput
	if err := o.replicaIdentities.UpdateAll(ctx, o.config.PrimaryDSN); err != nil { // The first seeds then have these tables.
		o.config.Logger.Warn("cannot prepare a table without a key for replication", "error", err)
	}
	return o.changeSource(name, reason)
}

func (o *primaryOrigin) checkPrimary(ctx context.Context) error {
	report, err := setup.Preflight(ctx, o.config.PrimaryDSN, o.replicaIdentities.Policy,
		o.config.Source != SourcePgoutput && (o.config.Source == SourceWAL || o.identity.Source != SourcePgoutput))
	if err != nil {
		return fmt.Errorf("check the primary: %w", err)
	}
	for _, problem := range report.Problems {
		if problem.Severity == setup.SeverityWarning {
			o.config.Logger.Warn("preflight", "problem", problem.Message, "fix", problem.Fix)
		}
	}
	for _, table := range report.AlteredTables {
		o.config.Logger.Info("a table of the primary will be altered", "table", table.Name, "clause", table.Clause, "reason", table.Reason)
	}
	return report.Err()
}

// changeSource removes the log, which belongs to the earlier slot, and then records the new source.
func (o *primaryOrigin) changeSource(name, reason string) error {
	if o.identity.Source != "" {
		o.config.Logger.Warn("changing the source: starting a new slot and a new log", "from", o.identity.Source, "to", name)
	}
	if err := changelog.Remove(getLogDirectory(o.directory)); err != nil {
		return err
	}
	return o.setIdentity(identity{ID: o.identity.ID, Source: name, SourceReason: reason})
}

// avoidUsedSlot changes the id if another relay streams from its slot, which Initialize would take over.
func (o *primaryOrigin) avoidUsedSlot(ctx context.Context) (err error) {
	chosen := o.identity
	if chosen.ID, err = findUnusedID(ctx, o.config.PrimaryDSN, chosen.ID); err != nil || chosen == o.identity {
		return err
	}
	o.config.Logger.Warn("another relay uses this relay's slot: continuing with a new one", "slot", o.identity.getSlotName(), "new_slot", chosen.getSlotName())
	return o.setIdentity(chosen)
}

func (o *primaryOrigin) setIdentity(chosen identity) error {
	if err := datadir.WriteJSON(filepath.Join(o.directory, identityFileName), chosen); err != nil {
		return err
	}
	o.mutex.Lock()
	o.identity = chosen
	o.mutex.Unlock()
	return o.openSource()
}

func (o *primaryOrigin) openSource() error {
	config := source.Config{
		PrimaryDSN: o.config.PrimaryDSN, SlotName: o.identity.getSlotName(), StateDirectory: filepath.Join(o.directory, "source"), Logger: o.config.Logger,
		CompletePayload: o.catalogs.addSecrets, ReportUncaptured: o.catalogs.addCommit, Summarize: wal.Summarize, LogsLoads: true,
	}
	config.Logger.Info("using a source", "source", o.identity.Source, "reason", o.identity.SourceReason, "slot", config.SlotName)
	if o.identity.Source == SourceWAL {
		config.CheckTakeover = o.catalogs.takeovers.checkCommit
		o.source = wal.New(config)
	} else {
		o.catalogs.commits = newCommitChecker(o.catalogs, filepath.Join(config.StateDirectory, roleHashFileName))
		config.CommitChecker = o.catalogs.commits
		o.source = pgoutput.New(config)
	}
	return os.MkdirAll(config.StateDirectory, 0o700)
}

// Initialize checks the set-up, as the primary may be a different one by now.
func (o *primaryOrigin) Initialize(ctx context.Context) (change.History, change.Position, error) {
	if err := errors.Join(o.capture.repair(ctx), o.forgetWatermark(), datadir.RestoreJSON(filepath.Join(o.directory, identityFileName), o.identity)); err != nil {
		return change.History{}, 0, err
	}
	if err := o.avoidUsedSlot(ctx); err != nil {
		return change.History{}, 0, err
	}
	o.catalogs.commits.startLog(ctx)
	return o.source.Initialize(ctx)
}

// Run implements source.Source. WAL that repeatedly cannot be decoded is a gap. The relay keeps its source all the same.
func (o *primaryOrigin) Run(ctx context.Context, history change.History, after change.Position, sink source.Sink) error {
	defer o.catalogs.secretsSession.Close()
	defer o.catalogs.commits.forgetSnapshot()
	o.catalogs.takeovers.reset(o.catalogs)
	o.sourceStart.Store(&after)
	if feeding, ok := sink.(feedSink); ok && o.getIdentity().Source == SourceWAL { // On pgoutput, commitChecker waits for each commit.
		session := primary.NewPeriodicSession(o.config.PrimaryDSN)
		defer session.Close()
		defer o.visibility.file.close()
		sink = o.visibility.attach(ctx, feeding, session)
	}
	err := o.capture.runSource(ctx, after, func(ctx context.Context) error { return o.source.Run(ctx, history, after, sink) })
	if !errors.Is(err, wal.ErrUndecodable) {
		return o.excludeFormerHost(err)
	}
	if err.Error() != o.undecodableReason {
		o.undecodableReason, o.undecodableCount = err.Error(), 0
	}
	if o.undecodableCount++; o.undecodableCount < maxDecodeAttempts {
		return err
	}
	return fmt.Errorf("%w: %w; if that recurs, restart the relay with --source %s", change.ErrGap, err, SourcePgoutput)
}

// Confirm implements source.Source.
func (o *primaryOrigin) Confirm(durable change.Position) {
	if start := o.sourceStart.Load(); start != nil && durable > *start {
		o.timelines.ConfirmFollowedHost()
	}
	o.source.Confirm(durable)
}

// excludeFormerHost keeps a host that the relay has left from causing a new log.
func (o *primaryOrigin) excludeFormerHost(err error) error {
	if !relay.NeedsSeed(err) {
		return err
	}
	return cmp.Or(o.timelines.RejectFormerHost(), err)
}

func (o *primaryOrigin) readLineage(ctx context.Context) (_ change.Lineage, err error) {
	o.sourceStart.Store(nil)
	defer func() { err = o.excludeFormerHost(err) }()
	session := primary.NewSession(o.config.PrimaryDSN)
	defer session.Close()
	if err = o.checkHostsOfNewRun(ctx, session); err == nil {
		err = session.Run(ctx, lineageTimeout, o.checkDatabase)
	}
	if session.Close(); err != nil {
		return change.Lineage{}, err
	}
	if err := o.capture.repair(ctx); err != nil {
		return change.Lineage{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, lineageTimeout)
	defer cancel()
	var run change.Run
	if err := session.Run(ctx, lineageTimeout, func(ctx context.Context, conn *pgx.Conn) (err error) {
		if run, err = primary.ReadRun(ctx, conn.PgConn()); err != nil {
			return err
		}
		if err := o.visibility.readWaiters(ctx, conn); err != nil {
			return err
		}
		return o.advanceWatermark(ctx, conn)
	}); err != nil {
		return change.Lineage{}, err
	}
	conn, err := primary.ConnectReplication(ctx, o.config.PrimaryDSN, true)
	if err != nil {
		return change.Lineage{}, err
	}
	defer primary.Close(conn)
	lineage, err := primary.ReadHistory(ctx, conn)
	o.checkedRun = run
	lineage.StartTime, lineage.ResetTime = run.StartTime, run.ResetTime // confirmRun compares them with the history.
	return lineage, err
}

func (o *primaryOrigin) runBackground(ctx context.Context, f *logGeneration) {
	var polling sync.WaitGroup
	defer polling.Wait()
	o.catalogs.startFeed(f.heartbeats)
	polling.Go(func() { o.standbys.run(ctx, o.config, o.getIdentity().getSlotName()) })
	polling.Go(func() { o.promotions.Run(ctx) })
	polling.Go(func() { o.pollPrimary(ctx, f) })
	polling.Go(func() { o.catalogs.runAudits(ctx, o.capture) })
	session := primary.NewPeriodicSession(o.config.PrimaryDSN)
	defer session.Close()
	f.heartbeats.run(ctx, o.config.Logger, primaryPacing, func(ctx context.Context, write heartbeat) error {
		if err := o.checkPromotions(ctx, f); err != nil {
			return err
		}
		f.counters.heartbeats.Add(1)
		if err := o.capture.runQuery(ctx, session, heartbeatTimeout, func(ctx context.Context, conn *pgx.Conn) error {
			return explainCaptureError(ctx, conn, o.catalogs.captureBeforeHeartbeat(ctx, conn, f.marksRoleChanges))
		}); err != nil {
			return err
		}
		auditErr := o.catalogs.waitForAudit(ctx, func(delay error) error {
			f.heartbeats.setWriteError(delay)
			return o.checkPromotions(ctx, f)
		})
		return o.capture.runQuery(ctx, session, heartbeatTimeout, func(ctx context.Context, conn *pgx.Conn) error {
			if auditErr != nil {
				return explainCaptureError(ctx, conn, auditErr)
			}
			err := primary.WriteHeartbeat(ctx, conn, o.getIdentity().ID, write.nonce)
			if err == nil {
				o.isSetupSettled.Store(true)
			}
			return err
		})
	})
}

// explainCaptureError replaces err by the interruption of capture, if both exist. An altered object must stop the source now.
func explainCaptureError(ctx context.Context, conn *pgx.Conn, err error) error {
	if err == nil {
		return nil
	}
	state, _ := primary.ReadCaptureState(ctx, conn)
	return cmp.Or(state.Interruption, err)
}

// checkPromotions stops the source if it streams from a former primary, whose heartbeat would prove nothing.
func (o *primaryOrigin) checkPromotions(ctx context.Context, f *logGeneration) error {
	o.promotions.ProbeStandbys(ctx)
	lineage, isStreaming := f.getLineage()
	if !isStreaming {
		return nil
	}
	err := o.timelines.AdmitHistory(lineage.History)
	if err != nil {
		o.capture.disconnectSource(err)
		return err
	}
	return o.latest.checkReport(o.promotions)
}

// checkStreamedDatabase stops the source if another database has taken the name of the one that it decodes. A rename ends no physical replication connection.
func (o *primaryOrigin) checkStreamedDatabase(ctx context.Context, conn *pgx.Conn, f *logGeneration) error {
	lineage, isStreaming := f.getLineage()
	databaseOID, err := primary.ReadDatabaseOID(ctx, conn.PgConn())
	if err != nil || databaseOID == lineage.DatabaseOID {
		return err
	}
	err = fmt.Errorf("--primary now names the database with OID %d, but the relay's log is of OID %d", databaseOID, lineage.DatabaseOID)
	if isStreaming {
		o.capture.disconnectSource(err)
	}
	return err
}

// pollPrimary captures the catalog changes that fire no event trigger, measures the slot and advances the watermark.
func (o *primaryOrigin) pollPrimary(ctx context.Context, f *logGeneration) {
	// After a restart, set-up only brings the objects up to date, so streaming does not wait for its locks.
	if !o.isChecked.Load() {
		checkErr := o.checkPrimary(ctx)
		setupErr := setup.Setup(ctx, o.config.PrimaryDSN)
		if err := errors.Join(checkErr, setupErr); err != nil && ctx.Err() == nil {
			o.config.Logger.Warn("cannot check or set up the primary: continuing with the earlier set-up", "error", err)
		}
		var retries sync.WaitGroup
		defer retries.Wait()
		retries.Go(func() {
			retrySetup(ctx, o.config, setupErr)
			completeSetup(ctx, o.config)
			if ctx.Err() == nil {
				o.isChecked.Store(true)
				o.isSetupSettled.Store(true)
			}
		})
	} else {
		o.isSetupSettled.Store(true)
	}
	session := primary.NewPeriodicSession(o.config.PrimaryDSN)
	defer session.Close()
	var failures errorlog.Limiter
	var settingsReader primary.LoadedSettingsReader
	var runs runPoller
	var senders primary.StalledSenderMonitor
	setupCtx := ctx
	defer o.capture.setups.Wait()
	for isClaimed := false; ctx.Err() == nil; {
		err := o.capture.runQuery(ctx, session, pollTimeout, func(ctx context.Context, conn *pgx.Conn) error {
			if err := primary.ReleaseSmartShutdown(ctx, conn); conn.IsClosed() {
				return err
			}
			var sampleErr error
			if current := o.getIdentity(); current.Source == SourcePgoutput { // The poll's own writes would make the walsender busy.
				sampleErr = o.walSender.takeSample(ctx, conn, current.getSlotName())
			}
			if err := o.checkStreamedDatabase(ctx, conn, f); err != nil {
				return err
			}
			if err := runs.checkRun(ctx, conn, f, o.capture.disconnectSource); err != nil {
				return err
			}
			if err := o.capture.checkObjects(ctx, setupCtx, conn, o.isChecked.Load()); err != nil {
				return err
			}
			if !isClaimed {
				if err := slot.Claim(ctx, conn, o.getIdentity().ID); err != nil {
					return err
				}
				isClaimed = true
			}
			if o.getIdentity().Source == SourceWAL { // The decoder reads every publication, and pgoutput those of its connection.
				if _, err := slot.EnablePublications(ctx, conn.PgConn(), o.getIdentity().getSlotName()); err != nil {
					return err
				}
			}
			return errors.Join(sampleErr, senders.TerminateStalled(ctx, conn, primary.SendTimeout),
				settingsReader.CorrectSettings(ctx, conn, o.config.PrimaryDSN), o.catalogs.pollAccessIfDue(ctx, conn),
				capture.UpdateDeferredTables(ctx, conn), o.measureSlot(ctx, conn), o.advanceWatermark(ctx, conn),
				o.visibility.readSetting(ctx, conn), o.replicaIdentities.Update(ctx, conn, pollInterval))
		})
		if notify.Sleep(ctx, pollInterval) && err != nil {
			failures.Warn(o.config.Logger, "cannot poll the primary for role changes, deferred tables and slot retention", err)
		}
	}
}

func (o *primaryOrigin) measureSlot(ctx context.Context, conn *pgx.Conn) error {
	var retainedBytes, limitBytes int64
	err := conn.QueryRow(ctx, `SELECT
		coalesce((SELECT pg_current_wal_lsn() - restart_lsn FROM pg_replication_slots WHERE slot_name = $1), 0)::bigint,
		greatest(pg_size_bytes(current_setting('max_slot_wal_keep_size')), 0)`, o.getIdentity().getSlotName()).Scan(&retainedBytes, &limitBytes)
	if err != nil {
		return err
	}
	inactiveSlots, err := pgclient.QueryRows(ctx, conn, pgx.RowToStructByPos[admin.InactiveSlot], `
		SELECT slot_name::text, (pg_current_wal_lsn() - restart_lsn)::bigint FROM pg_replication_slots
		WHERE starts_with(slot_name, $1) AND NOT starts_with(slot_name, $2) AND NOT active AND restart_lsn IS NOT NULL
		  AND coalesce(database = current_database(), true) ORDER BY 1`, slot.Prefix, o.getIdentity().getSlotName())
	if err != nil {
		return err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.slotRetainedBytes, o.slotLimitBytes, o.inactiveSlots = retainedBytes, limitBytes, inactiveSlots
	return nil
}
