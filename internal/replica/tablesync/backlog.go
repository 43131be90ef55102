package tablesync

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/apply"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/notify"
	"slipstream/internal/relay"
	"slipstream/internal/schema"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/store"
)

const (
	// backlogStreamID is no transaction ID of the primary.
	backlogStreamID = 1
	// maxIndexBuilds limits the tables whose key indexes are built at once.
	maxIndexBuilds = 4
	// maxRunningBacklogs lets a catch-up run beside a long one.
	maxRunningBacklogs = 2
)

// backlogKey identifies a backlog. That of a slow table is its own, because another catch-up from that position can be running or have failed.
type backlogKey struct {
	position  change.Position
	slowTable change.TableID
}

// getBacklogKey returns the key of the backlog that the table waits for. That of a table which is not catching up matches no backlog.
func getBacklogKey(table tablestate.Table) backlogKey {
	if table.Cause == tablestate.CauseSlowCatchUp {
		return backlogKey{table.CatchUpFrom, table.ID}
	}
	return backlogKey{position: table.CatchUpFrom}
}

type queuedBacklog struct {
	apply.Backlog
	// slowTable is 0 for the backlog of a large transaction.
	slowTable change.TableID
}

func (b queuedBacklog) getKey() backlogKey { return backlogKey{b.Position, b.slowTable} }

// backlogQueue passes backlogs from the engine to the Synchronizer. A table whose backlog is lost is copied instead.
type backlogQueue struct {
	mutex    sync.Mutex
	backlogs []queuedBacklog
	// unfinished has the keys of the queued and of the running backlogs.
	unfinished []backlogKey
	added      notify.Signal
}

func (q *backlogQueue) addBacklog(backlog queuedBacklog) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.backlogs, q.unfinished = append(q.backlogs, backlog), append(q.unfinished, backlog.getKey())
	q.added.Broadcast()
}

// takeBacklog waits for the oldest backlog. The caller calls finishBacklog.
func (q *backlogQueue) takeBacklog(ctx context.Context) (oldest queuedBacklog, err error) {
	err = q.added.WaitUntil(ctx, &q.mutex, func() bool {
		if len(q.backlogs) == 0 {
			return false
		}
		oldest = q.backlogs[0]
		q.backlogs = slices.Delete(q.backlogs, 0, 1)
		return true
	})
	return oldest, err
}

func (q *backlogQueue) finishBacklog(backlog queuedBacklog) {
	backlog.Close()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.Index(q.unfinished, backlog.getKey())
	q.unfinished = slices.Delete(q.unfinished, index, index+1)
}

// hasBacklog reports whether an unfinished backlog will make the table ready.
func (q *backlogQueue) hasBacklog(table tablestate.Table) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Contains(q.unfinished, getBacklogKey(table))
}

// discardBacklogs follows the end of the engine and of Run.
func (q *backlogQueue) discardBacklogs() {
	for _, backlog := range q.backlogs {
		backlog.Close()
	}
}

// AcceptBacklog is apply.Config.OnBacklog.
func (s *Synchronizer) AcceptBacklog(backlog apply.Backlog) {
	s.backlogs.addBacklog(queuedBacklog{Backlog: backlog})
}

// AcceptSlowTable follows a tablestate.CatchUpRequest with IsSlow, from the store's position.
func (s *Synchronizer) AcceptSlowTable(table change.TableID, history change.History, position change.Position) {
	s.backlogs.addBacklog(queuedBacklog{apply.Backlog{History: history, Position: position, Close: func() {}}, table})
}

// applyBacklogs lets the tables catch up whose rows a commit has postponed. They need no copy, unless that fails. It returns like Run.
func (s *Synchronizer) applyBacklogs(ctx context.Context, slot int) error {
	for {
		backlog, err := s.backlogs.takeBacklog(ctx)
		if err != nil {
			return err
		}
		err = s.node.RunWithLockPriority(ctx, s.config.Store.Database, func(conn *pgx.Conn) error { return s.applyBacklog(ctx, conn, backlog, slot) })
		s.backlogs.finishBacklog(backlog)
		if s.setSlotBusy(slot, false); err == nil || ctx.Err() != nil {
			continue
		}
		if err = fmt.Errorf("apply the postponed rows of the commit at %s: %w", backlog.Position, err); needsApplyRestart(err) {
			return err
		}
		s.config.Logger.Warn("a table copy will be repeated", "reason", err)
	}
}

func (s *Synchronizer) applyBacklog(ctx context.Context, conn *pgx.Conn, backlog queuedBacklog, slot int) error {
	startTime := time.Now()
	tables, err := tablestate.LoadUnavailableTables(ctx, conn)
	if tables = slices.DeleteFunc(tables, func(table tablestate.Table) bool { return getBacklogKey(table) != backlog.getKey() }); len(tables) == 0 {
		return err
	}
	hold, err := relay.Hold(ctx, s.node.NewRelayConfig())
	if err != nil {
		return err
	}
	defer hold.Close()
	guard, err := newDefinitionGuard(ctx, conn, tables)
	if err != nil || len(guard.tables) == 0 {
		return err
	}
	s.setSlotBusy(slot, true)
	var builds errgroup.Group
	builds.SetLimit(maxIndexBuilds)
	for _, table := range guard.tables {
		builds.Go(func() error {
			conn, err := store.ConnectForCopy(ctx, s.config.Store.Server, s.config.Store.Database)
			if err != nil {
				return err
			}
			defer conn.Close(ctx)
			return schema.FillLookupIndex(ctx, conn, table)
		})
	}
	if err := builds.Wait(); err != nil {
		return err
	}
	// A slow table that rejoined the engine before its slow commit would stall it again.
	for backlog.slowTable != 0 && !s.node.HasCommitsUntil(startTime) && time.Since(startTime) < freshnessTimeout {
		if !notify.Sleep(ctx, tableStatePollPeriod) {
			return ctx.Err()
		}
	}
	nulls, err := findTransientNulls(ctx, conn, guard.tables, backlog.Changes)
	if err != nil {
		return err
	}
	backlog.Changes = replaceTransientNulls(backlog.Changes, nulls)
	if err := s.catchUp(ctx, guard, backlog.Backlog, slot); err != nil {
		return err
	}
	s.config.Logger.Info("tables have caught up with a large transaction", "tables", tablestate.FormatNames(guard.tables), "duration", time.Since(startTime).Round(time.Millisecond))
	return s.node.RefreshTableStatus(ctx, conn)
}

// backlogLog has the changes of a backlog as one streamed transaction, and then the log after it.
type backlogLog struct {
	apply.Log
	position change.Position
	// readBlock is nil once the transaction has been committed.
	readBlock func() ([]byte, error, bool)
	endIndex  uint64
}

// prependBacklog returns the log and its start. The caller calls stop after the last read.
func prependBacklog(backlog apply.Backlog, later apply.Log) (_ apply.Log, start change.Position, stop func()) {
	if backlog.Changes == nil {
		return later, backlog.Position, func() {}
	}
	readBlock, stop := iter.Pull2(backlog.Changes)
	return &backlogLog{Log: later, position: backlog.Position, readBlock: readBlock}, backlog.Position - 1, stop
}

func (l *backlogLog) Next(ctx context.Context) ([]change.Record, error) {
	if l.readBlock == nil {
		return l.Log.Next(ctx)
	}
	block, err, isFound := l.readBlock()
	if !isFound {
		l.readBlock = nil
		return []change.Record{{Kind: change.KindStreamCommit, Stream: backlogStreamID, Position: l.position}}, nil
	}
	var summary rowset.Summary
	if err == nil {
		err = summary.Add(block, nil)
	}
	firstIndex := l.endIndex
	l.endIndex += uint64(summary.ChangeCount)
	return []change.Record{{Kind: change.KindChunk, Stream: backlogStreamID, FirstIndex: firstIndex, EndIndex: l.endIndex, Changes: block}}, err
}
