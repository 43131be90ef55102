package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/admin"
	"slipstream/internal/apply/backlog"
	"slipstream/internal/apply/commit"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/notify"
	"slipstream/internal/primary"
	"slipstream/internal/schema"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/store"
)

const (
	// maxApplyAttempts is the number of failures at one position from which an error that concerns no single table counts as permanent.
	maxApplyAttempts = 3
	// maxRejections exceeds the steps that one table can need at one position: a plain retry, three kinds of suspect index,
	// first without and then with those of the primary, and a copy.
	maxRejections = 10
	// reducedLimitSpan bounds the time for which store.Config.SlowRowsTime can cause a cancellation, even on a busy machine.
	reducedLimitSpan = 15 * time.Second
)

// rejectedRowState carries the failures of apply from one of its runs to the next.
type rejectedRowState struct {
	// unresolved is set until the store has been changed so that the failed write can succeed.
	unresolved *schema.RejectedRowError
	// failureTime is set until apply has passed that write. An index that was built earlier would fail it again.
	failureTime time.Time
	// slowRowsTime is the next store.Config.SlowRowsTime, and slowRowsPosition the position of the latest schema.ErrSlowRows.
	slowRowsTime     time.Time
	slowRowsPosition change.Position
	// failureCounts are those since apply has reached position, by table. The key 0 counts the failures without a table.
	failureCounts map[change.TableID]int
	position      change.Position
	// divergedTable is the one that was copied because a row was missing or duplicated.
	divergedTable change.TableID
}

// recordPosition takes the position at which a run of apply has ended.
func (r *rejectedRowState) recordPosition(position change.Position) {
	if position != r.position {
		r.position, r.failureCounts = position, nil
	}
}

// recordSlowRows reduces the limit of row work, unless the reduced limit may have cancelled a later commit. Steady load would otherwise keep renewing it.
func (r *rejectedRowState) recordSlowRows(failureTime time.Time) {
	if r.position != r.slowRowsPosition && failureTime.Sub(r.slowRowsTime) < reducedLimitSpan {
		failureTime = time.Time{}
	}
	r.slowRowsTime, r.slowRowsPosition = failureTime, r.position
}

// countFailure returns the number of the table's failures at the present position, including this one.
func (r *rejectedRowState) countFailure(table change.TableID) int {
	if r.failureCounts == nil {
		r.failureCounts = map[change.TableID]int{}
	}
	r.failureCounts[table]++
	return r.failureCounts[table]
}

// recordRepair reports the first of the failures at one position that can mean a defect or a wrong row. The later ones have the same cause.
func (n *node) recordRepair(err error) {
	n.logger.Warn("the store has rejected committed work; trying to repair that without a seed", "error", err)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.repairCount, n.repairReason = n.repairCount+1, err.Error()
}

// countApplyFailure reports whether err, which concerns no single table, has recurred too often.
func (s *supervisor) countApplyFailure(err error) bool {
	failureCount := s.rejectedRow.countFailure(0)
	if failureCount == 1 {
		s.recordRepair(err)
	}
	return failureCount >= maxApplyAttempts
}

// provesWrongRow reports whether err means that a table of the store lacks a row of the primary, or has a surplus one.
func provesWrongRow(err error) bool {
	rejected, isRejected := schema.AsRejectedRow(err)
	return errors.Is(err, rowset.ErrMismatch) || isRejected && rejected.IsDuplicateKey()
}

// recordRejectedRow reports whether err is a failure of one table that the next run of apply resolves, or may not have.
// Rows that differ from the primary's in a second table are evidence against the whole store. Readers continue meanwhile.
func (s *supervisor) recordRejectedRow(err error) bool {
	rejected, isRejected := schema.AsRejectedRow(err)
	if !isRejected {
		return false
	}
	state := &s.rejectedRow
	s.handover.Close() // The locks of its prepared work would block the resolution.
	s.setPhase(admin.ReplicaStarting, err.Error())
	failureCount := state.countFailure(rejected.Table)
	if failureCount == 1 && !rejected.IsConclusive() {
		s.recordRepair(err)
		return true
	}
	isDivergence := provesWrongRow(err)
	if isDivergence {
		state.divergedTable = cmp.Or(state.divergedTable, rejected.Table)
	}
	if failureCount > maxRejections || isDivergence && state.divergedTable != rejected.Table {
		return false
	}
	s.logger.Warn("an index or a table of the store has rejected a row; resuming without that index or table", "error", err)
	state.unresolved, state.failureTime = rejected, time.Now()
	if errors.Is(err, schema.ErrSlowRows) {
		state.recordSlowRows(state.failureTime)
	}
	return true
}

// resolveRejectedRow takes the store's latest decision.
func (s *supervisor) resolveRejectedRow(ctx context.Context, database string, start commit.Decision) error {
	rejected := s.rejectedRow.unresolved
	if rejected == nil {
		return nil
	}
	return s.runWithLockPriority(ctx, database, func(conn *pgx.Conn) error {
		tables, err := tablestate.LoadTablesByID(ctx, conn, []change.TableID{rejected.Table})
		if err != nil {
			return err
		}
		if alwaysCopied := &s.alwaysCopiedTables; (len(tables) == 0 || tables[0].State != tablestate.Ready) && !slices.Contains(*alwaysCopied, rejected.Table) {
			*alwaysCopied = append(*alwaysCopied, rejected.Table)
			return fmt.Errorf("apply starts again to copy table %d, which the failed transaction itself makes ready", rejected.Table)
		}
		err = schema.ResolveRejectedRow(ctx, conn, rejected, start.Position, s.config.Schema, func() error {
			_, err := store.CreateCatchUp(ctx, conn, backlog.Record{Progress: backlog.Progress{History: start.History, Position: start.Position}, Tables: []change.TableID{rejected.Table}})
			return err
		})
		if err == nil {
			s.rejectedRow.unresolved = nil
		}
		return err
	})
}

// isRejectedWritePending relies on the order of commits: a heartbeat that was requested after the failure follows the failed write.
func (s *supervisor) isRejectedWritePending() bool {
	return !s.rejectedRow.failureTime.IsZero() && !s.hasCommitsUntil(s.rejectedRow.failureTime)
}

// hasCommitsUntil reports whether the published snapshot is known to have all that the primary committed before end.
func (n *node) hasCommitsUntil(end time.Time) bool {
	elapsed := time.Since(end)
	status := n.publisher.GetStatus()
	return status.StalenessKnown && status.Staleness < elapsed
}

// runMaintenance runs the schema's background work.
func (s *supervisor) runMaintenance(ctx context.Context) error {
	for s.isRejectedWritePending() {
		if !notify.Sleep(ctx, flushPeriod) {
			return nil
		}
	}
	s.rejectedRow.failureTime = time.Time{}
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connectPrimary := func(ctx context.Context) (*pgx.Conn, error) { return primary.Connect(ctx, s.config.PrimaryDSN) }
	requests.Go(func() { schema.RequestUncheckedDefinitions(ctx, s.connectDatabase, connectPrimary, s.logger) })
	options := s.config.Schema
	options.Snapshots = s.publisher
	return schema.RunMaintenance(ctx, s.connectDatabase, options, s.logger)
}
