package replica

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
	"slipstream/internal/relay"
	"slipstream/internal/schema"
)

const (
	// backlogStreamID is no transaction ID of the primary.
	backlogStreamID = 1
	// maxIndexBuilds limits the tables whose key indexes are built at once.
	maxIndexBuilds = 4
)

// backlogQueue passes backlogs from the engine to the table copier. A table whose backlog is lost is copied instead.
type backlogQueue struct {
	mutex    sync.Mutex
	backlogs []apply.Backlog
}

func (q *backlogQueue) addBacklog(backlog apply.Backlog) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.backlogs = append(q.backlogs, backlog)
}

func (q *backlogQueue) takeBacklog() (oldest apply.Backlog, isFound bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if isFound = len(q.backlogs) > 0; isFound {
		oldest = q.backlogs[0]
		q.backlogs = slices.Delete(q.backlogs, 0, 1)
	}
	return oldest, isFound
}

func (q *backlogQueue) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.backlogs) == 0
}

func (q *backlogQueue) discardBacklogs() {
	for backlog, isFound := q.takeBacklog(); isFound; backlog, isFound = q.takeBacklog() {
		backlog.Close()
	}
}

// acceptBacklog is apply.Config.OnBacklog.
func (c *tableCopier) acceptBacklog(backlog apply.Backlog) {
	c.backlogs.addBacklog(backlog)
	c.requestTableCopy()
}

// applyBacklogs lets the tables catch up whose rows a commit has postponed. They need no copy, unless that fails.
func (c *tableCopier) applyBacklogs(ctx context.Context) error {
	for backlog, isFound := c.backlogs.takeBacklog(); isFound; backlog, isFound = c.backlogs.takeBacklog() {
		err := c.useDatabase(ctx, c.database, func(conn *pgx.Conn) error { return c.applyBacklog(ctx, conn, backlog) })
		if backlog.Close(); err != nil {
			c.requestTableCopy()
			return fmt.Errorf("apply the postponed rows of the commit at %s: %w", backlog.Position, err)
		}
	}
	return nil
}

func (c *tableCopier) applyBacklog(ctx context.Context, conn *pgx.Conn, backlog apply.Backlog) error {
	startTime := time.Now()
	tables, err := schema.LoadUnavailableTables(ctx, conn)
	if tables = slices.DeleteFunc(tables, func(table schema.Table) bool { return table.Reason != schema.FormatCatchUpReason(backlog.Position) }); len(tables) == 0 {
		return err
	}
	hold, err := relay.Hold(ctx, c.newAuxiliaryRelayConfig("table copy"))
	if err != nil {
		return err
	}
	defer hold.Close()
	guard, err := newDefinitionGuard(ctx, conn, tables)
	if err != nil || len(guard.tables) == 0 {
		return err
	}
	c.setTableCopyState(true, nil)
	var builds errgroup.Group
	builds.SetLimit(maxIndexBuilds)
	for _, table := range guard.tables {
		builds.Go(func() error {
			return c.useDatabase(ctx, c.database, func(conn *pgx.Conn) error { return schema.FillLookupIndex(ctx, conn, table) })
		})
	}
	if err := builds.Wait(); err != nil {
		return err
	}
	if err := c.catchUp(ctx, guard, backlog); err != nil {
		return err
	}
	c.logger.Info("tables have caught up with a large transaction", "tables", listTableNames(guard.tables), "duration", time.Since(startTime).Round(time.Millisecond))
	return c.listUnavailableTables(ctx, conn)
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
