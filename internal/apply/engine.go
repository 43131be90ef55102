package apply

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/processors"
	"slipstream/internal/queue"
	"slipstream/internal/watchdog"
)

// DefaultMaxWorkers is the default size of the worker pool.
const DefaultMaxWorkers = 64

// DefaultSegmentChanges is the recommended Config.SegmentChanges. Four workers apply that many changes in about a second.
const DefaultSegmentChanges = 500_000

// MaxLanes is the largest number of sessions that apply one batch.
const MaxLanes = 8

const (
	defaultQueueBytes    = 32 << 20
	defaultBatchInterval = 5 * time.Millisecond
	maxWorkersPerReplay  = 16
	// replayStartTime is the time after its first record within which the log sends the first chunks of the open streams.
	replayStartTime = time.Second
)

// Config describes one run of an Engine. Zero limits mean the defaults.
type Config struct {
	Store     Store
	Log       Log
	Publisher Publisher
	// Start is the store's committed state.
	Start Decision
	// MaxWorkers limits the workers of all open streams together.
	MaxWorkers int
	// WorkersPerTransaction limits the workers of one stream. By default, one that was open at the start or outpaces them gets more.
	WorkersPerTransaction int
	// SegmentChanges, if positive, is the number of a stream's changes after which its workers prepare a segment.
	// Otherwise they do so only at its commit and before the watchdog ends Run.
	SegmentChanges uint64
	// QueueBytes limits the memory for chunks. The rest spills to files in SpillDirectory.
	QueueBytes     int64
	SpillDirectory string
	// BatchInterval is the least mean time between the starts of two batches. It bounds the CPU time
	// that their fixed costs take, and delays nothing while records arrive less often.
	BatchInterval time.Duration
	// GetCPUPressure, if set, returns a value from 0 (processors are idle) to 1 (none is). Under
	// pressure, batches are less frequent and use fewer sessions.
	GetCPUPressure func() float64
	// GetFlushDuration, if set, returns how long the store needs at present to make a commit durable.
	GetFlushDuration func() time.Duration
	// KeepForeignSessions stops the monitor from terminating other sessions that block committed
	// work, and postpones segments until a stream is complete. It is for an Engine that shares its store with one that has priority.
	KeepForeignSessions bool
	Counters            *Counters
	Logger              *slog.Logger
}

// Counters accumulate over the Engines that share them.
type Counters struct {
	Transactions, Changes, SpilledBytes, SpeculativeRollbacks atomic.Uint64
	Watchdog                                                  watchdog.Counters
}

// Engine is the leader, its workers, the monitor and the watchdog. It runs once.
type Engine struct {
	config         Config
	queues         *queue.Pool
	batchLimits    batchLimits
	deferralLimits deferralLimits
	// spareSession holds one session, or nil until its first use.
	spareSession chan Session
	// workersPerReplay is for a stream with needsMoreWorkers. Its commit, and so every later one,
	// may have to wait while it is applied from the beginning.
	workersPerReplay int
	paceCheckIndex   uint64
	leaderTask       watchdog.TaskID
	goroutines       sync.WaitGroup
	fail             context.CancelCauseFunc
	done             chan struct{}

	// Only the leader uses these.
	history change.History
	batch   batch
	// firstRecordTime is when the leader took its first record from the log.
	firstRecordTime time.Time
	// lanes are opened on first use. Each keeps its role, and so its backend's caches.
	lanes        [MaxLanes]Session
	builders     [MaxLanes]rowset.Builder
	dependencies rowset.Dependencies
	// twoPhaseDuration is a moving average of the commits on several sessions.
	twoPhaseDuration time.Duration

	mutex sync.Mutex
	// leaderWake signals the leader; readerWake signals that the inbox has room.
	leaderWake, readerWake sync.Cond
	stopped                bool
	inbox                  []change.Record
	inboxBytes             int
	requests               []*request
	// committed <= received: the positions of the latest commit in the store, and taken from the log.
	committed, received change.Position
	catalog             rowset.Catalog
	streams             map[change.StreamID]*stream
	unassigned          []*stream // waiting for workers, oldest first
	workerCount         int
	// segmentCount includes the segments that are being prepared or rolled back.
	segmentCount int
	idleSessions []Session
	leaderWait   leaderWait
	lockWaits    []LockWait // the monitor's latest observation
	// areWorkersHeld is set during the checkpoint before a restart, which would have to redo their steps and then discard them.
	areWorkersHeld bool
	// The watchdog sets needsWorkerLockWaits, and the monitor answers with workerLockWaits.
	needsWorkerLockWaits bool
	workerLockWaits      []LockWait

	// beforeWorkerWait, if a test sets it, runs between a worker's test of its predicate and its wait.
	beforeWorkerWait func()
}

// New returns an Engine that has not started.
func New(config Config) *Engine {
	processorCount := processors.GetCount()
	config.MaxWorkers = cmp.Or(config.MaxWorkers, DefaultMaxWorkers)
	workersPerReplay := cmp.Or(config.WorkersPerTransaction, min(max(processorCount, 2), maxWorkersPerReplay))
	config.WorkersPerTransaction = cmp.Or(config.WorkersPerTransaction, min(max(processorCount, 2), 4))
	config.QueueBytes = cmp.Or(config.QueueBytes, defaultQueueBytes)
	config.BatchInterval = cmp.Or(config.BatchInterval, defaultBatchInterval)
	config.Counters = cmp.Or(config.Counters, &Counters{})
	config.Logger = cmp.Or(config.Logger, slog.Default())
	engine := &Engine{
		config:           config,
		queues:           queue.NewPool(config.SpillDirectory, config.QueueBytes, &config.Counters.SpilledBytes),
		batchLimits:      newBatchLimits(processorCount),
		deferralLimits:   deferralLimits{1 + int(cmp.Or(config.SegmentChanges, DefaultSegmentChanges)/reopenDivisor), maxDeferredBytes, maxTransactionKeyEntries},
		spareSession:     make(chan Session, 1),
		workersPerReplay: workersPerReplay,
		paceCheckIndex:   defaultPaceCheckIndex,
		leaderTask:       watchdog.NewTaskID(),
		done:             make(chan struct{}),
		history:          config.Start.History,
		committed:        config.Start.Position,
		received:         config.Start.Position,
		streams:          map[change.StreamID]*stream{},
	}
	engine.leaderWake.L, engine.readerWake.L = &engine.mutex, &engine.mutex
	engine.spareSession <- nil
	return engine
}

// Run publishes the store's state and applies the log until ctx ends or an error occurs. It
// closes its sessions without waiting for the store, so the store needs recovery afterwards.
func (e *Engine) Run(ctx context.Context) error {
	next, err := e.RunWithHandover(ctx, nil)
	next.Close()
	return err
}

func (e *Engine) runUntilError(ctx context.Context, previous *Handover) error {
	defer close(e.done)
	ctx, e.fail = context.WithCancelCause(ctx)
	e.goroutines.Go(func() {
		<-ctx.Done()
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.stopped = true
		e.leaderWake.Broadcast()
		e.readerWake.Broadcast()
		e.wakeAllWorkers()
	})
	for _, run := range []func(context.Context) error{e.readLog, e.runMonitor, e.runWatchdog} {
		e.goroutines.Go(func() { e.fail(run(ctx)) })
	}
	e.fail(e.leaderTask.Run(ctx, func(ctx context.Context) error { return e.runLeader(ctx, previous) }))
	e.goroutines.Wait()
	return context.Cause(ctx)
}

// acquireSession returns an idle session for a worker, or opens one.
func (e *Engine) acquireSession(ctx context.Context) (Session, error) {
	e.mutex.Lock()
	if last := len(e.idleSessions) - 1; last >= 0 {
		session := e.idleSessions[last]
		e.idleSessions = e.idleSessions[:last]
		e.mutex.Unlock()
		return session, nil
	}
	e.mutex.Unlock()
	return e.config.Store.Connect(ctx)
}

// releaseSessions keeps sessions without a transaction for reuse. The first is reused first.
func (e *Engine) releaseSessions(sessions ...Session) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for index := range sessions {
		e.idleSessions = append(e.idleSessions, sessions[len(sessions)-1-index])
	}
}
