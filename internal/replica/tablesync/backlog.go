package tablesync

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/apply"
	"slipstream/internal/apply/backlog"
	"slipstream/internal/change"
	"slipstream/internal/notify"
	"slipstream/internal/queue"
	"slipstream/internal/relay"
	"slipstream/internal/schema"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/seed"
	"slipstream/internal/store"
)

const (
	// maxIndexBuilds limits the tables whose key indexes are built at once.
	maxIndexBuilds = 4
	// maxRunningBacklogs lets a catch-up run beside a long one.
	maxRunningBacklogs = 2
	// maxCatchUpAttempts is the number of failures without progress after which the tables of a catch-up are copied.
	maxCatchUpAttempts = 3
)

// backlogQueue has the records of slipstream.catch_up that wait for a slot, or are running.
type backlogQueue struct {
	mutex   sync.Mutex
	waiting []apply.Backlog
	running []backlog.ID
	added   notify.Signal
}

// addBacklog accepts a record that is already known.
func (q *backlogQueue) addBacklog(added apply.Backlog) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch index := slices.IndexFunc(q.waiting, func(other apply.Backlog) bool { return other.ID == added.ID }); {
	case slices.Contains(q.running, added.ID):
		added.Transaction.Close()
	case index < 0:
		q.waiting = append(q.waiting, added)
		q.added.Broadcast()
	case added.Transaction != nil:
		q.waiting[index] = added
	}
}

// takeBacklog waits for the oldest backlog. The caller calls finishBacklog.
func (q *backlogQueue) takeBacklog(ctx context.Context) (oldest apply.Backlog, err error) {
	err = q.added.WaitUntil(ctx, &q.mutex, func() bool {
		if len(q.waiting) == 0 {
			return false
		}
		oldest = q.waiting[0]
		q.waiting, q.running = slices.Delete(q.waiting, 0, 1), append(q.running, oldest.ID)
		return true
	})
	return oldest, err
}

func (q *backlogQueue) finishBacklog(finished apply.Backlog) {
	finished.Transaction.Close()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.running = slices.DeleteFunc(q.running, func(id backlog.ID) bool { return id == finished.ID })
}

// discardBacklogs follows the end of the engine and of Run.
func (q *backlogQueue) discardBacklogs() {
	for _, discarded := range q.waiting {
		discarded.Transaction.Close()
	}
}

// AcceptBacklog is apply.Config.OnBacklog.
func (s *Synchronizer) AcceptBacklog(accepted apply.Backlog) { s.backlogs.addBacklog(accepted) }

// queueRecordedCatchUps queues the records that the engine has not announced, such as those from before a restart. It skips that of a running copy.
func (s *Synchronizer) queueRecordedCatchUps(ctx context.Context, conn *pgx.Conn) error {
	records, err := store.ListCatchUps(ctx, conn)
	for _, record := range records {
		if !slices.ContainsFunc(s.listClaimedTables(), func(claimed tablestate.Table) bool { return slices.Contains(record.Tables, claimed.ID) }) {
			s.backlogs.addBacklog(apply.Backlog{ID: record.ID})
		}
	}
	return err
}

// applyBacklogs runs the recorded catch-ups. Their tables need no copy, unless that fails. It returns like Run.
func (s *Synchronizer) applyBacklogs(ctx context.Context, slot int) error {
	for {
		taken, err := s.backlogs.takeBacklog(ctx)
		if err != nil {
			return err
		}
		run := catchUpRun{Backlog: taken, slot: slot}
		err = s.repeatCatchUp(ctx, &run)
		s.backlogs.finishBacklog(run.Backlog)
		if s.setSlotBusy(slot, false); err != nil {
			return err
		}
	}
}

// catchUpRun is the state that the attempts of one catch-up share.
type catchUpRun struct {
	apply.Backlog
	slot int
	// attemptCount is the number of those that have begun at progress.
	attemptCount int
	progress     backlog.Progress
}

// repeatCatchUp returns when the record is deleted, or like Run.
func (s *Synchronizer) repeatCatchUp(ctx context.Context, run *catchUpRun) error {
	for isAbandoned := false; ; {
		run.attemptCount++
		err := s.node.RunWithLockPriority(ctx, s.config.Store.Database, func(conn *pgx.Conn) error {
			if !isAbandoned {
				if err := s.resumeCatchUp(ctx, conn, run); err != nil {
					return err
				}
			}
			return store.DeleteCatchUp(ctx, conn, run.ID)
		})
		if err == nil || ctx.Err() != nil {
			return ctx.Err()
		}
		if err = fmt.Errorf("catch up from %s: %w", run.progress.Position, err); needsApplyRestart(err) {
			return err
		}
		isLost := errors.Is(err, store.ErrLostCatchUp) || errors.Is(err, backlog.ErrDifferentTransaction) || relay.NeedsSeed(err)
		if isAbandoned = isAbandoned || isLost || run.attemptCount >= maxCatchUpAttempts; isAbandoned {
			s.config.Logger.Warn("a table copy will be repeated", "reason", err)
		} else {
			s.config.Logger.Warn("a catch-up will be resumed", "reason", err)
		}
		notify.Sleep(ctx, min(minCopyRetryDelay<<min(run.attemptCount-1, 10), maxCopyRetryDelay))
	}
}

func (s *Synchronizer) resumeCatchUp(ctx context.Context, conn *pgx.Conn, run *catchUpRun) error {
	startTime := time.Now()
	begun, guard, err := beginCatchUp(ctx, conn, run.ID)
	if err != nil || guard == nil {
		return err
	}
	if begun.Progress != run.progress {
		run.progress, run.attemptCount = begun.Progress, 1
	}
	s.setSlotBusy(run.slot, true)
	hold, err := relay.Hold(ctx, s.node.NewRelayConfig())
	if err != nil {
		return err
	}
	defer hold.Close()
	hold.Advance(begun.Position - 1)
	if begun.Selection != nil && run.Transaction == nil {
		s.config.Logger.Info("resuming a catch-up from the relay's log", "tables", tablestate.FormatNames(guard.tables),
			"position", begun.Position, "offset", begun.Offset, "changes", begun.Selection.Digest.ChangeCount)
		if run.Transaction, err = s.fetchTransaction(ctx, &begun.Record); err != nil {
			return err
		}
	}
	if err := s.fillLookupIndexes(ctx, guard.tables); err != nil {
		return err
	}
	// A slow table that rejoined the engine before its slow commit would stall it again.
	for guard.tables[0].Cause == tablestate.CauseSlowCatchUp && !s.node.HasCommitsUntil(startTime) && time.Since(startTime) < freshnessTimeout {
		if !notify.Sleep(ctx, tableStatePollPeriod) {
			return ctx.Err()
		}
	}
	if err := s.runCatchUp(ctx, guard, begun, run.Transaction, run.slot); err != nil {
		return err
	}
	s.config.Logger.Info("tables have caught up with a large transaction", "tables", tablestate.FormatNames(guard.tables), "duration", time.Since(startTime).Round(time.Millisecond))
	return s.node.RefreshTableStatus(ctx, conn)
}

// beginCatchUp returns no guard if the record is valid for no table.
func beginCatchUp(ctx context.Context, conn *pgx.Conn, id backlog.ID) (*store.CatchUp, *definitionValidator, error) {
	// The guard precedes the check of the record, so it notices each change that the check does not.
	tables, err := tablestate.LoadUnavailableTables(ctx, conn)
	if err != nil {
		return nil, nil, err
	}
	labels, err := readEnumLabels(ctx, conn)
	if err != nil {
		return nil, nil, err
	}
	begun, err := store.BeginCatchUp(ctx, conn, id)
	if err != nil || len(begun.Tables) == 0 {
		return nil, nil, err
	}
	if tables = slices.DeleteFunc(tables, func(table tablestate.Table) bool { return !slices.Contains(begun.Tables, table.ID) }); len(tables) < len(begun.Tables) {
		return nil, nil, errCopyOutdated
	}
	return begun, &definitionValidator{conn: conn, tables: tables, enumLabels: labels}, nil
}

func (s *Synchronizer) fetchTransaction(ctx context.Context, record *backlog.Record) (*backlog.Transaction, error) {
	subscription := relay.Subscribe(s.node.NewRelayConfig(), record.History, record.Position-1)
	defer subscription.Close()
	queues := queue.NewPool(s.config.SpillDirectory, catchUpQueueBytes, &atomic.Uint64{})
	return record.FetchTransaction(ctx, subscription.Next, func() backlog.Queue { return queues.NewQueue() })
}

func (s *Synchronizer) fillLookupIndexes(ctx context.Context, tables []tablestate.Table) error {
	var builds errgroup.Group
	builds.SetLimit(maxIndexBuilds)
	for _, table := range tables {
		builds.Go(func() error {
			conn, err := store.ConnectForCopy(ctx, s.config.Store.Server, s.config.Store.Database)
			if err != nil {
				return err
			}
			defer conn.Close(ctx)
			return schema.FillLookupIndex(ctx, conn, table)
		})
	}
	return builds.Wait()
}

// FindOldestPosition returns the position after which the main engine, which is at committed, and the recorded copies and catch-ups need the log.
func FindOldestPosition(ctx context.Context, conn *pgx.Conn, committed change.Position) (change.Position, error) {
	if copyPosition, err := seed.ReadOldestPosition(ctx, conn); err != nil {
		return 0, err
	} else if copyPosition != 0 {
		committed = min(committed, copyPosition)
	}
	records, err := store.ListCatchUps(ctx, conn)
	for _, record := range records {
		if len(record.Tables) > 0 {
			committed = min(committed, record.Position-1)
		}
	}
	return committed, err
}
