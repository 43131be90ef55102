package schema

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/scheduling"
)

// The scheduler runs RunMaintenance's jobs on several sessions of low CPU priority:
//
//  1. A table has at most one running job. Each takes SHARE UPDATE EXCLUSIVE, so a second one would only wait.
//  2. A job is started only while fewer than slotCount are active. One that waits for a lock is not active.
//  3. The jobs on large tables leave one slot free. A cleanupJob can wait for readers, so those leave
//     most sessions free, and are cancelled for a more urgent job on their table.
//  4. One job on a large table has the store's maintenance_work_mem and parallel workers. All others together have that much memory again.
//  5. A job checks again that its work is needed, because it can have been queued long ago. A failed one is found by the next search.

// MaxJobSessions bounds the sessions of RunMaintenance's running jobs.
const MaxJobSessions = 12

const (
	// maxCleanupSessions bounds those of them that run a cleanupJob.
	maxCleanupSessions       = 4
	minJobSlots, maxJobSlots = 2, 6
	largeTableBytes          = 64 << 20
	// The running jobs are observed after a tenth of the time since one was last started, within these limits.
	minObservationPeriod, maxObservationPeriod = 5 * time.Millisecond, 100 * time.Millisecond
)

// jobKind orders the jobs.
type jobKind int

const (
	analyzeJob jobKind = iota
	retireJob
	buildJob
	cleanupJob
	vacuumJob
)

// jobKey identifies a job in the results of different searches.
type jobKey struct {
	kind jobKind
	// tableOID is the store's.
	tableOID uint32
	// name is that of the index, if the job has one.
	name string
}

type job struct {
	jobKey
	// tableBytes is set for a job that reads the table.
	tableBytes int64
	run        func(context.Context, *concurrentBuild) error
}

func (j job) isLarge() bool { return j.tableBytes > largeTableBytes }

// jobSession is used by the goroutine of its running job, and otherwise by the scheduler.
type jobSession struct {
	conn           *pgx.Conn
	hasLowPriority bool
}

type runningJob struct {
	job
	worker *jobSession
	build  concurrentBuild
	// processID is that of the backend.
	processID uint32
	// hasAllResources marks the first job of invariant 4.
	hasAllResources, isWaiting bool
	// err is set before the job is sent to jobScheduler.finished.
	err error
}

// jobScheduler is used by one goroutine. Its jobs outlast the session through which that observes them.
type jobScheduler struct {
	connect   func(context.Context) (*pgx.Conn, error)
	logger    *slog.Logger
	slotCount int
	queue     []job
	// running has the jobs by jobKey.tableOID.
	running       map[uint32]*runningJob
	finished      chan *runningJob
	idleWorkers   []*jobSession
	lastStartTime time.Time
}

func newJobScheduler(connect func(context.Context) (*pgx.Conn, error), logger *slog.Logger) *jobScheduler {
	return &jobScheduler{connect: connect, logger: logger, slotCount: min(max(scheduling.GetCount()/2, minJobSlots), maxJobSlots),
		running: map[uint32]*runningJob{}, finished: make(chan *runningJob, MaxJobSessions)}
}

// replaceJobs replaces the queued jobs of some kinds.
func (c *jobScheduler) replaceJobs(jobs []job, kinds ...jobKind) {
	c.queue = append(slices.DeleteFunc(c.queue, func(queued job) bool { return slices.Contains(kinds, queued.kind) }), jobs...)
	c.queue = slices.DeleteFunc(c.queue, func(queued job) bool {
		return c.running[queued.tableOID] != nil && c.running[queued.tableOID].jobKey == queued.jobKey
	})
	slices.SortStableFunc(c.queue, func(a, b job) int {
		return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.tableBytes, b.tableBytes))
	})
}

// countJobs returns the numbers of the queued and of the running jobs of a kind.
func (c *jobScheduler) countJobs(kind jobKind) (queuedCount, runningCount int) {
	for _, queued := range c.queue {
		queuedCount += choose(queued.kind == kind, 1, 0)
	}
	return queuedCount, c.countRunningJobs(func(running *runningJob) bool { return running.kind == kind })
}

func (c *jobScheduler) countRunningJobs(isCounted func(*runningJob) bool) (count int) {
	for _, running := range c.running {
		count += choose(isCounted(running), 1, 0)
	}
	return count
}

// selectJob returns the index of the queued job that may start now, or -1. Small tables come first, but do not starve the large ones.
func (c *jobScheduler) selectJob() int {
	if len(c.running) >= MaxJobSessions || c.countRunningJobs(func(j *runningJob) bool { return !j.isWaiting }) >= c.slotCount {
		return -1
	}
	largeCount := c.countRunningJobs(func(j *runningJob) bool { return j.isLarge() && !j.isWaiting })
	cleanupCount := c.countRunningJobs(func(j *runningJob) bool { return j.kind == cleanupJob })
	canStart := func(j job) bool {
		return c.running[j.tableOID] == nil && (!j.isLarge() || largeCount < c.slotCount-1) && (j.kind != cleanupJob || cleanupCount < maxCleanupSessions)
	}
	if largeIndex := slices.IndexFunc(c.queue, func(j job) bool { return j.isLarge() && canStart(j) }); largeIndex >= 0 && largeCount == 0 {
		tableOID := c.queue[largeIndex].tableOID // A job of an earlier kind on that table comes first.
		return slices.IndexFunc(c.queue, func(j job) bool { return j.tableOID == tableOID && canStart(j) })
	}
	return slices.IndexFunc(c.queue, canStart)
}

// startJobs starts all jobs that the invariants admit.
func (c *jobScheduler) startJobs(ctx context.Context) error {
	for index := c.selectJob(); index >= 0; index = c.selectJob() {
		worker, err := c.takeWorker(ctx)
		if err != nil {
			return err
		}
		started := &runningJob{job: c.queue[index], worker: worker, processID: worker.conn.PgConn().PID()}
		started.build.conn = worker.conn
		started.hasAllResources = started.isLarge() && c.countRunningJobs(func(j *runningJob) bool { return j.hasAllResources }) == 0
		c.running[started.tableOID], c.queue, c.lastStartTime = started, slices.Delete(c.queue, index, index+1), time.Now()
		go func() {
			started.err = started.execute(ctx)
			c.finished <- started
		}()
	}
	return nil
}

func (c *jobScheduler) takeWorker(ctx context.Context) (worker *jobSession, err error) {
	if last := len(c.idleWorkers) - 1; last >= 0 {
		worker, c.idleWorkers = c.idleWorkers[last], c.idleWorkers[:last]
		return worker, nil
	}
	conn, err := c.connect(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := conn.Exec(ctx, maintenanceSettings); err != nil {
		return nil, errors.Join(err, conn.Close(ctx))
	}
	return &jobSession{conn: conn}, nil
}

func (j *runningJob) execute(ctx context.Context) error {
	if !j.worker.hasLowPriority { // Any other error only leaves the priority as it is.
		j.worker.hasLowPriority = !errors.Is(scheduling.LowerPriority(int(j.processID)), syscall.EAGAIN)
	}
	const minMemoryKibibytes = 1024
	if err := j.build.exec(ctx, `RESET maintenance_work_mem; RESET max_parallel_maintenance_workers;
		SELECT set_config('maintenance_work_mem', greatest(pg_size_bytes(current_setting('maintenance_work_mem')) / 1024 / %d, %d)::text, false),
			set_config('max_parallel_maintenance_workers', '0', false) WHERE NOT %t`, MaxJobSessions, minMemoryKibibytes, j.hasAllResources); err != nil {
		return err
	}
	if systems, err := j.build.loadReferenceSystems(ctx); err != nil || systems.isChanging() {
		return err
	}
	return j.run(ctx, &j.build)
}

// observeJobs finds the jobs that wait for a lock, and ends the needless waits for readers.
func (c *jobScheduler) observeJobs(ctx context.Context, s session) error {
	jobsByProcess := map[uint32]*runningJob{}
	processIDs := []int32{}
	for _, running := range c.running {
		jobsByProcess[running.processID], processIDs = running, append(processIDs, int32(running.processID))
	}
	type activity struct {
		ProcessID, CompleteOID uint32
		IsWaiting              bool
	}
	activities, err := pgclient.QueryRows(ctx, s.conn, pgx.RowToStructByPos[activity], `
		SELECT pid, coalesce(index_relid, 0), wait_event_type IS NOT DISTINCT FROM 'Lock' FROM pg_stat_get_activity(NULL)
		LEFT JOIN (SELECT pid, index_relid FROM pg_stat_progress_create_index WHERE phase = $2) p USING (pid) WHERE pid = ANY ($1)`, processIDs, snapshotWaitPhase)
	for _, observed := range activities {
		running := jobsByProcess[observed.ProcessID]
		if running.isWaiting = observed.IsWaiting && observed.CompleteOID == 0; observed.CompleteOID != 0 && err == nil {
			err = running.build.skipSnapshotWait(ctx, s, observed.CompleteOID, observed.ProcessID)
		} else if running.isWaiting && running.kind == cleanupJob && err == nil &&
			slices.ContainsFunc(c.queue, func(queued job) bool { return queued.tableOID == running.tableOID && queued.kind < cleanupJob }) {
			err = s.exec(ctx, "SELECT pg_cancel_backend(%d)", observed.ProcessID)
		}
	}
	return err
}

// waitForJob returns when a job has ended, or when it is time for observeJobs.
func (c *jobScheduler) waitForJob(ctx context.Context) {
	select {
	case ended := <-c.finished:
		c.endJob(ctx, ended)
	case <-time.After(min(max(time.Since(c.lastStartTime)/10, minObservationPeriod), maxObservationPeriod)):
	}
}

func (c *jobScheduler) endJob(ctx context.Context, ended *runningJob) {
	delete(c.running, ended.tableOID)
	if ended.err == nil {
		c.idleWorkers = append(c.idleWorkers, ended.worker)
		return
	}
	if ctx.Err() == nil {
		c.logger.Info("schema maintenance was interrupted and starts again", "error", ended.err)
	}
	_ = ended.worker.conn.Close(ctx)
}

// close waits for the running jobs, and ends all sessions. Further jobs can follow.
func (c *jobScheduler) close(ctx context.Context) {
	for len(c.running) > 0 {
		c.endJob(ctx, <-c.finished)
	}
	for _, worker := range c.idleWorkers {
		_ = worker.conn.Close(ctx)
	}
	c.idleWorkers = nil
}
