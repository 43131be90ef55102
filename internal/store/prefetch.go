package store

import (
	"context"
	"sync"
	"time"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/store/inspector"
	"slipstream/internal/watchdog"
)

// A session reads one page at a time, so uncached rows leave the disk's queue almost empty. While one waits for
// a read, other sessions look up its remaining keys, and its new values in the other indexes, which loads their pages (journal/decisions/store/cold-data.md).
const (
	// MaxPrefetchSessions is the number of a Store's connections for that.
	MaxPrefetchSessions = 16
	// prefetchCheckPeriod is the time between two checks of a busy session for a disk read.
	prefetchCheckPeriod = 5 * time.Millisecond
	// The first check is later by the time that cached rows take, so that most batches have none.
	cachedRowDuration, maxFirstCheckDelay = 5 * time.Microsecond, 15 * time.Millisecond
	// One statement looks up minPrefetchRows to maxPrefetchRows keys. Fewer rows in all are not prefetched.
	minPrefetchRows, maxPrefetchRows = 8, 64
)

// prefetcher is a pool of sessions whose work has no result. Nothing waits for it, and its errors only forgo the gain.
type prefetcher struct {
	connect          func() (*session, error)
	closeSessions    context.CancelFunc
	isWaitingForRead func(watchdog.ProcessID) bool
	// idle has one entry for each session that is not in use: nil until it is opened.
	idle chan *session
}

func newPrefetcher(ctx context.Context, store *Store) *prefetcher {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	// The writer itself can hold a table's exclusive lock.
	parameters := map[string]string{"application_name": store.name + "-prefetch", "lock_timeout": "1ms", "statement_timeout": "2s"}
	pool := &prefetcher{
		connect: func() (*session, error) { return store.openSession(ctx, parameters) }, closeSessions: cancel,
		isWaitingForRead: new(inspector.ReadDetector).IsWaitingForRead, idle: make(chan *session, MaxPrefetchSessions),
	}
	for range MaxPrefetchSessions {
		pool.idle <- nil
	}
	return pool
}

// prefetchJob hands out the rows of one call of Apply, from the last one towards the writer.
type prefetchJob struct {
	pool   *prefetcher
	writer watchdog.ProcessID

	mutex sync.Mutex
	timer *time.Timer
	// operations is empty once the job has ended. Its last element has takenCount rows at its end that were handed out.
	operations []rowset.Operation
	takenCount int
}

// startJob prefetches for a writer that is about to apply operations. It does not read them after stopJob has returned.
func (p *prefetcher) startJob(writer watchdog.ProcessID, operations []rowset.Operation) (stopJob func()) {
	var rowCount int
	for index := range operations {
		rowCount += len(operations[index].Rows)
	}
	if rowCount <= minPrefetchRows {
		return func() {}
	}
	job := &prefetchJob{pool: p, writer: writer, operations: operations}
	job.mutex.Lock()
	defer job.mutex.Unlock()
	job.timer = time.AfterFunc(prefetchCheckPeriod+min(time.Duration(rowCount)*cachedRowDuration, maxFirstCheckDelay), func() { job.checkWriter(rowCount) })
	return job.stop
}

func (j *prefetchJob) stop() {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.operations = nil
	j.timer.Stop()
}

// checkWriter gives the job the idle sessions if its writer waits for a read.
func (j *prefetchJob) checkWriter(rowCount int) {
	if len(j.pool.idle) > 0 && j.pool.isWaitingForRead(j.writer) {
		statementRows := min(max(rowCount/(2*MaxPrefetchSessions), minPrefetchRows), maxPrefetchRows)
		for range min(rowCount/statementRows, MaxPrefetchSessions) {
			select {
			case reader := <-j.pool.idle:
				go func() { j.pool.idle <- j.readRows(reader, statementRows) }()
			default:
			}
		}
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if len(j.operations) > 0 {
		j.timer.Reset(prefetchCheckPeriod)
	}
}

// readRows returns the entry for prefetcher.idle, as which it takes reader.
func (j *prefetchJob) readRows(reader *session, statementRows int) *session {
	var err error
	if reader == nil {
		reader, err = j.pool.connect()
	}
	for err == nil {
		definition := j.addLookup(reader, statementRows)
		if definition == nil {
			break
		} else if err = reader.pipeline.runStatements(); err == nil && definition.claimIndexListing() {
			err = definition.listProbedIndexes(reader.conn)
		}
	}
	if err != nil {
		j.stop()
	}
	if reader != nil && reader.IsBroken() {
		return nil
	}
	return reader
}

// addLookup queues the statements for the next rows. It returns their table, or nil if none remain.
func (j *prefetchJob) addLookup(reader *session, statementRows int) *tableDefinition {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for ; len(j.operations) > 0; j.operations, j.takenCount = j.operations[:len(j.operations)-1], 0 {
		operation := j.operations[len(j.operations)-1]
		definition, end := operation.Table.Definition.(*tableDefinition), len(operation.Rows)-j.takenCount
		if end <= 0 || len(definition.key) == 0 && operation.Kind != rowset.Insert {
			continue
		}
		j.takenCount, operation.Rows = j.takenCount+statementRows, operation.Rows[max(end-statementRows, 0):end]
		hasIndexes := definition.hasProbedIndexes()
		if hasIndexes {
			reader.addArrayStatement(&operation, prefetchByKey, nil)
		}
		if len(definition.key) > 0 && (!hasIndexes || operation.Kind == rowset.Insert) {
			// The rows of a delete have only keys.
			reader.addArrayStatement(&rowset.Operation{Table: operation.Table, Kind: rowset.Delete, Rows: operation.Rows}, prefetchByKey, nil)
		}
		return definition
	}
	return nil
}
