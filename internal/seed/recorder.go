package seed

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/crashpoint"
	"slipstream/internal/notify"
	"slipstream/internal/seed/scan"
)

// recorder makes a seed's work durable in the background, so that no copy waits for the disk.
// A seed that ends within one interval records nothing. It is safe for concurrent use.
type recorder struct {
	interval time.Duration
	useStore func(context.Context, func(*pgx.Conn) error) error
	// saveState returns once the log is known to continue the snapshot, and the seed can be resumed.
	saveState func(context.Context, *scan.Snapshot) error
	// isEnabled is set once the seed may be resumed from its present state.
	isEnabled atomic.Bool

	// flushMutex serializes flush. isSaved is set after saveState for the present snapshot, and isUsed after that for any snapshot.
	flushMutex      sync.Mutex
	isSaved, isUsed bool

	// typesMutex guards hasCheckedTypes. A change of snapshot requires flushMutex too.
	typesMutex      sync.Mutex
	snapshot        *scan.Snapshot
	hasCheckedTypes bool

	mutex   sync.Mutex
	pending map[change.TableID]copyRecord
	// resized are the tables whose files have changed since the last flush.
	resized []change.TableID
	// pieceEnds has a buffer of one. It wakes run, so that a piece does not wait for a further interval.
	pieceEnds chan struct{}
}

// setSnapshot precedes the first read of a later snapshot.
func (r *recorder) setSnapshot(snapshot *scan.Snapshot) {
	r.flushMutex.Lock()
	defer r.flushMutex.Unlock()
	r.typesMutex.Lock()
	defer r.typesMutex.Unlock()
	r.snapshot, r.isSaved, r.hasCheckedTypes = snapshot, false, false
}

// add does nothing for a nil recorder.
func (r *recorder) add(record copyRecord) {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record.isSynchronous = record.isSynchronous || r.pending[record.Table].isSynchronous
	if r.pending[record.Table] = record; record.isSynchronous {
		notify.Wake(r.pieceEnds)
	}
}

// addResized follows an index build. It does nothing for a nil recorder.
func (r *recorder) addResized(table change.TableID) {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.resized = append(r.resized, table)
}

// run returns when isFinished is closed.
func (r *recorder) run(ctx context.Context, isFinished <-chan struct{}) error {
	for {
		select {
		case <-isFinished:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-r.pieceEnds:
		case <-time.After(r.interval):
		}
		if r.isEnabled.Load() {
			if err := r.flush(ctx); err != nil {
				return err
			}
		}
	}
}

// checkTypes is scan.Snapshot.CheckTypes. isFinal is set after the last read, when the snapshot is about to be closed.
func (r *recorder) checkTypes(ctx context.Context, isFinal bool) error {
	r.typesMutex.Lock()
	defer r.typesMutex.Unlock()
	if r.hasCheckedTypes {
		return nil
	}
	err := r.snapshot.CheckTypes(ctx)
	r.hasCheckedTypes = err == nil && isFinal
	return err
}

// flushIfUsed is flush, unless the seed has not been resumable so far. It does nothing for a nil recorder.
func (r *recorder) flushIfUsed(ctx context.Context) error {
	if r == nil {
		return nil
	}
	r.flushMutex.Lock()
	isUsed := r.isUsed
	r.flushMutex.Unlock()
	if !isUsed {
		return nil
	}
	return r.flush(ctx)
}

// flush commits the records that were added before the call. One that is not synchronous becomes durable like its rows, in the order of the WAL.
func (r *recorder) flush(ctx context.Context) error {
	r.flushMutex.Lock()
	defer r.flushMutex.Unlock()
	r.mutex.Lock()
	records, resized := r.pending, r.resized
	r.pending, r.resized = map[change.TableID]copyRecord{}, nil
	r.mutex.Unlock()
	if len(records)+len(resized) == 0 && r.isSaved {
		return nil
	}
	if err := r.checkTypes(ctx, false); err != nil {
		return err
	}
	return r.useStore(ctx, func(store *pgx.Conn) error {
		var batch pgx.Batch
		isSynchronous := !r.isSaved
		for _, record := range records {
			record.queueSave(&batch)
			isSynchronous = isSynchronous || record.isSynchronous
			resized = append(resized, record.Table)
		}
		batch.Queue(saveFileSizesSQL, resized)
		if isSynchronous {
			batch.Queue("SET LOCAL synchronous_commit = on")
		}
		if !r.isSaved {
			if _, err := store.Exec(ctx, flushWALSQL); err != nil {
				return fmt.Errorf("write the copied rows to disk: %w", err)
			}
			if err := r.saveState(ctx, r.snapshot); err != nil {
				return err
			}
			r.isSaved, r.isUsed = true, true
		}
		crashpoint.Pass(crashpoint.BeforeCopyRecord)
		if err := pgx.BeginFunc(ctx, store, func(tx pgx.Tx) error { return tx.SendBatch(ctx, &batch).Close() }); err != nil {
			return fmt.Errorf("record the seed's progress: %w", err)
		}
		crashpoint.Pass(crashpoint.AfterCopyRecord)
		return nil
	})
}
