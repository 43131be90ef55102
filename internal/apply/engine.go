package apply

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"slipstream/internal/apply/batch"
	"slipstream/internal/apply/commit"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/apply/stream"
	"slipstream/internal/change"
	"slipstream/internal/queue"
	"slipstream/internal/scheduling"
	"slipstream/internal/watchdog"
)

// The defaults of Config.
const (
	DefaultMaxWorkers           = 256
	DefaultParallelChanges      = 65_536
	DefaultParallelBatchChanges = 2000
	// DefaultSegmentInterval is the default of the replica, not of Config.
	DefaultSegmentInterval = 30 * time.Second
	// hugeChanges exceeds two passes over 5M rows (journal/decisions/apply/resumable-work.md).
	hugeChanges = 12_000_000

	maxDefaultWorkersPerTransaction = 16
	maxPendingChanges               = 32_768
	defaultQueueBytes               = 32 << 20
	defaultBatchInterval            = 5 * time.Millisecond
	// With these, a stream is cut off only if it would delay later commits by over a second.
	maxRemainder, cutoffPeriod = 262_144, 200 * time.Millisecond
)

// Config describes one run of an Engine. Zero limits mean the defaults.
type Config struct {
	Store     Store
	Log       Log
	Publisher Publisher
	// Start has the history and the position of the store's latest decision.
	Start commit.Decision
	// SetUpStore is commit.Recovery.BeforePending. The Engine's watchdog does not observe it.
	SetUpStore func(context.Context) error
	// MaxWorkers limits the workers of all open streams together.
	MaxWorkers int
	// A stream has one worker at first, and WorkersPerTransaction at the latest when it has ParallelChanges.
	WorkersPerTransaction int
	ParallelChanges       uint64
	// The workers of a stream prepare a segment at its commit, before the watchdog ends Run, and at intervals, which bound the work that a
	// crash discards. SegmentInterval, if positive, is the time that one spends on an open stream before the first interval ends: see stream.Limits.
	SegmentInterval time.Duration
	// SegmentChanges, if positive, also ends an interval after that many changes. It is off because a transaction that writes prepared rows
	// again delays their table or starts again. Turn it on if no large transaction writes a row twice (journal/decisions/apply/stream-segments.md).
	SegmentChanges uint64
	// SaveManifest, if set, stores the argument for the next process's NewHandover.
	SaveManifest func(Manifest) error
	// QueueBytes limits the memory for chunks. The rest spills to files in SpillDirectory.
	QueueBytes     int64
	SpillDirectory string
	// BatchInterval is the least mean time between the starts of two batches. It bounds the CPU time
	// that their fixed costs take, and delays nothing while records arrive less often.
	BatchInterval time.Duration
	// ParallelBatchChanges is batch.Limits.MinDividedWeight. Lower it if processors are idle and each millisecond
	// counts: 1 saves about 0.5 ms of lag, for 15% more CPU time (journal/decisions/apply/cost-per-batch.md).
	ParallelBatchChanges int
	// GetCPUPressure, if set, returns a value from 0 (processors are idle) to 1 (none is). Under
	// pressure, batches are less frequent and use fewer sessions.
	GetCPUPressure func() float64
	// GetFlushDuration, if set, returns how long the store needs at present to make a commit durable.
	GetFlushDuration func() time.Duration
	// KeepForeignSessions stops the monitor from terminating other sessions that block committed work, and postpones segments until
	// a stream is complete. It is for an Engine that shares its store with one that has priority, and can end a session but not a segment.
	KeepForeignSessions bool
	// HasNoUndoRecords rules out early inserts. It is for a Store whose recovery cannot delete them.
	HasNoUndoRecords bool
	// OnBacklog, if set, lets a commit leave tables behind, instead of making all others wait for their rows. It must not block.
	// Apply skips such tables until their catch-up has made them ready, through RunBetweenCommits.
	OnBacklog func(Backlog)
	// Deferral, if set, lets the leader leave schema changes to the deferred queue, once they would keep it for more than MaxSchemaWork.
	Deferral      DeferralPublisher
	MaxSchemaWork time.Duration
	// ReplayEnd is the position through which no reader waits for the commits, and no other node may be there to catch up from.
	ReplayEnd change.Position
	// InterruptReader, if set, ends the transaction of a foreign session, and reports whether that is a reader's.
	InterruptReader func(SessionID) bool
	// RepeatReader, if set, does so only for a reader that needs no grace time, because its query will run again.
	RepeatReader func(SessionID) bool
	// GraceTime is how long readers may block committed work, up to change.DefaultGraceTime, which is also its default.
	// ListLongGraceTimes, if set, returns the readers that may do so for longer. Only the deferred queue waits for those.
	GraceTime          time.Duration
	ListLongGraceTimes func() map[SessionID]time.Duration
	Counters           *Counters
	Logger             *slog.Logger
}

// CountMaxSessions returns a bound of the sessions of an Engine with these fields of Config, on any machine.
// It also bounds its prepared transactions.
func CountMaxSessions(maxWorkers, workersPerTransaction int) int {
	finishingCount := stream.MaxResumeFactor * cmp.Or(workersPerTransaction, maxDefaultWorkersPerTransaction)
	return cmp.Or(maxWorkers, DefaultMaxWorkers) + finishingCount + batch.MaxSessions + 2
}

// Counters accumulate over the Engines that share them.
type Counters struct {
	Transactions, Changes, SpilledBytes, SpeculativeRollbacks atomic.Uint64
	Watchdog                                                  watchdog.Counters
}

// Engine is the dispatcher, the leader, the tasks of the streams, the monitor and the watchdog. It runs once.
type Engine struct {
	config     Config
	queues     *queue.Pool
	leaderTask watchdog.TaskID
	goroutines sync.WaitGroup
	// startGoroutine runs a function with the context of Run, which its error ends.
	startGoroutine func(func(context.Context) error)
	done           chan struct{}
	// spareSession holds one session, or nil until its first use.
	spareSession chan Session
	// deferralStore is nil unless config.Store is one.
	deferralStore DeferralStore

	// Only the leader uses these.
	history change.History
	batch   batchWriter
	// deferral is nil unless commits are deferred.
	deferral *deferral
	round    leaderRound
	// batchSessions are opened on first use, and stored with the mutex. Each keeps its role, and so its backend's caches.
	batchSessions [batch.MaxSessions]Session

	mutex sync.Mutex
	// dispatcherWake signals that the inbox has room, and interruptDone that a runningTask is no longer being interrupted.
	leaderWake, dispatcherWake, interruptDone sync.Cond
	stopped, isRecovered                      bool
	inbox                                     inbox
	requests                                  []*request
	// Only the leader changes shared.Catalog and shared.Committed, so it reads them without the mutex.
	shared         stream.Shared
	streams        []*stream.Stream // oldest first
	tasks          map[*runningTask]struct{}
	workerSessions map[*stream.Worker]Session
	idleSessions   []Session
	unit           unit
	leaderWait     leaderWait
	// deferredQueue is nil outside a deferral, and deferredSession before the first one.
	deferredQueue   *deferredQueue
	deferredSession Session
	lockObservations
}

// New returns an Engine that has not started.
func New(config Config) *Engine {
	processorCount := scheduling.GetCount()
	config.QueueBytes = cmp.Or(config.QueueBytes, defaultQueueBytes)
	config.BatchInterval = cmp.Or(config.BatchInterval, defaultBatchInterval)
	config.MaxSchemaWork = cmp.Or(config.MaxSchemaWork, DefaultMaxSchemaWork)
	config.Counters = cmp.Or(config.Counters, &Counters{})
	config.Logger = cmp.Or(config.Logger, slog.Default())
	limits := stream.Limits{
		MaxWorkers:       cmp.Or(config.MaxWorkers, DefaultMaxWorkers),
		MaxSteps:         max(config.WorkersPerTransaction, min(2*processorCount, 2*maxDefaultWorkersPerTransaction)),
		WorkersPerStream: cmp.Or(config.WorkersPerTransaction, min(max(processorCount, 2), maxDefaultWorkersPerTransaction)),
		ParallelChanges:  cmp.Or(config.ParallelChanges, DefaultParallelChanges),
		SegmentChanges:   config.SegmentChanges, SegmentTicks: int((config.SegmentInterval + monitorPeriod - 1) / monitorPeriod), HugeChanges: hugeChanges,
		PostponesSegments: config.KeepForeignSessions,
	}
	if config.OnBacklog != nil {
		limits.ReplayEnd = config.ReplayEnd
		limits.MaxPendingChanges, limits.MaxRemainder, limits.CutoffPeriodTicks = maxPendingChanges, maxRemainder, int(cutoffPeriod/monitorPeriod)
	}
	batchLimits := batch.NewLimits(processorCount, rowset.Weight(cmp.Or(config.ParallelBatchChanges, DefaultParallelBatchChanges)))
	if config.HasNoUndoRecords {
		batchLimits.MaxInsertSessions = 0
	}
	engine := &Engine{
		config:         config,
		queues:         queue.NewPool(config.SpillDirectory, config.QueueBytes, &config.Counters.SpilledBytes),
		leaderTask:     watchdog.NewTaskID(),
		done:           make(chan struct{}),
		spareSession:   make(chan Session, 1),
		history:        config.Start.History,
		batch:          batchWriter{limits: batchLimits},
		inbox:          inbox{received: config.Start.Position, history: config.Start.History},
		shared:         stream.Shared{Limits: limits, Committed: config.Start.Position, SpeculativeRollbacks: &config.Counters.SpeculativeRollbacks, Logger: config.Logger},
		tasks:          map[*runningTask]struct{}{},
		workerSessions: map[*stream.Worker]Session{},
	}
	engine.leaderWake.L, engine.dispatcherWake.L, engine.interruptDone.L = &engine.mutex, &engine.mutex, &engine.mutex
	engine.deferralStore, _ = config.Store.(DeferralStore)
	engine.spareSession <- nil
	return engine
}

// Run recovers the store, publishes its state and applies the log until ctx ends or an error occurs.
// It closes its sessions without waiting for the store. None of them may still run in the store when another Engine starts.
func (e *Engine) Run(ctx context.Context) error {
	next, err := e.RunWithHandover(ctx, nil)
	next.Close()
	return err
}

func (e *Engine) runUntilError(ctx context.Context, previous *Handover) error {
	defer close(e.done)
	ctx, fail := context.WithCancelCause(ctx)
	e.startGoroutine = func(run func(context.Context) error) {
		e.goroutines.Go(func() {
			if err := run(ctx); err != nil {
				fail(err)
			}
		})
	}
	e.goroutines.Go(func() {
		<-ctx.Done()
		e.runLocked(func() {
			e.stopped = true
			e.leaderWake.Broadcast()
			e.dispatcherWake.Broadcast()
		})
	})
	e.startGoroutine(e.runMonitor)
	e.startGoroutine(e.runWatchdog)
	e.startGoroutine(e.logDelays)
	if e.config.SaveManifest != nil {
		e.startGoroutine(e.saveManifests)
	}
	fail(e.leaderTask.Run(ctx, func(ctx context.Context) error {
		if err := e.recoverStore(ctx, previous); err != nil {
			return err
		}
		return e.runLeader(ctx)
	}))
	e.goroutines.Wait()
	e.closeDeferredStreams()
	return context.Cause(ctx)
}

func (e *Engine) runLocked(run func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	run()
}

// runUnlocked releases the mutex for the duration of run.
func (e *Engine) runUnlocked(run func()) {
	e.mutex.Unlock()
	defer e.mutex.Lock()
	run()
}
