package tablesync

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/notify"
	"slipstream/internal/relay"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/seed"
)

const (
	positionPollPeriod = 2 * time.Millisecond
	// freshnessTimeout bounds the wait of a stale replica before it tries a copy anyway.
	freshnessTimeout = 30 * time.Second
	// primarySnapshotTimeout bounds the time for which a copy's snapshot holds back the primary's vacuum while
	// the engine is still behind it. PositionTimeout is that bound for a peer's snapshot and for a verification.
	primarySnapshotTimeout = 5 * time.Second
	PositionTimeout        = 2 * time.Minute
)

// errCopyOutdated ends a copy whose tables were changed by DDL. It is no failure: a new copy follows.
var errCopyOutdated = errors.New("a schema change has made the copy invalid")

// openSourceUntilRequest is openSource, which can wait long for the tables' writers. If no slot is left for another table, its
// request ends that wait without a source or an error, and the next attempt takes whichever tables have no writer.
func (s *Synchronizer) openSourceUntilRequest(ctx context.Context, hold *relay.RetentionHold, attempt copyAttempt) (*seed.TableCopy, error) {
	if !attempt.isConcurrent {
		return s.openSource(ctx, hold, attempt)
	}
	openCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		if !notify.Sleep(openCtx, attempt.minOpenTime) {
			return
		}
		select {
		case <-s.copyRequests: // WatchTableStates repeats the request.
			cancel()
		case <-openCtx.Done():
		}
	}()
	source, err := s.openSource(openCtx, hold, attempt)
	if err != nil && openCtx.Err() != nil {
		return nil, ctx.Err()
	}
	return source, err
}

func (s *Synchronizer) copyTables(ctx context.Context, conn *pgx.Conn, attempt copyAttempt) error {
	startTime := time.Now()
	hold, err := relay.Hold(ctx, s.node.NewRelayConfig())
	if err != nil {
		return err
	}
	defer hold.Close()
	source, err := s.openSourceUntilRequest(ctx, hold, attempt)
	if source == nil {
		return err
	}
	defer source.Close()
	lineage := s.node.GetLineage()
	if err := checkSourceHistory(source, lineage); err != nil {
		return err
	}
	hold.Advance(source.Position)
	timeout := PositionTimeout
	if source.IsFromPrimary() {
		timeout = primarySnapshotTimeout
	}
	if err := WaitUntilCommitted(ctx, &s.leader, source.Position, timeout); err != nil {
		return err
	}
	if source.IsFromPrimary() && s.confirmedStartTime.Load() != source.PrimaryStartTime.UnixMicro() {
		confirmCtx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if err := s.node.ConfirmPrimarySnapshot(confirmCtx, source.History, source.Position, source.PrimaryStartTime); err != nil {
			return fmt.Errorf("confirm the source of the copy: %w", err)
		}
		s.confirmedStartTime.Store(source.PrimaryStartTime.UnixMicro())
	}
	guard, err := newDefinitionGuard(ctx, conn, source.Tables)
	if err != nil {
		return err
	}
	guard.checkHistory = func() error {
		if s.node.GetLineage().GetRun() != lineage.GetRun() { // The catch-up can have read commits that the main engine will never get.
			return fmt.Errorf("%w, or the primary has restarted", errCopyOutdated)
		}
		return nil
	}
	var isPaused bool
	if len(guard.tables) > 0 {
		s.config.Logger.Info("copying tables", "tables", tablestate.FormatNames(guard.tables), "source", source.Source, "position", source.Position)
		if guard.tables, isPaused, err = source.Run(ctx, guard.tables); err != nil {
			return err
		}
	}
	if len(guard.tables) == 0 && isPaused {
		return nil // The next attempt continues on a new snapshot.
	} else if len(guard.tables) == 0 {
		return errCopyOutdated
	}
	if err := s.catchUp(ctx, guard, source.History, source.Position, attempt.slot); err != nil {
		return fmt.Errorf("apply the changes since the copy: %w", err)
	}
	s.config.Logger.Info("copied tables", "tables", tablestate.FormatNames(guard.tables), "duration", time.Since(startTime).Round(time.Millisecond))
	return s.node.RefreshTableStatus(ctx, conn)
}

func (s *Synchronizer) openSource(ctx context.Context, hold *relay.RetentionHold, attempt copyAttempt) (*seed.TableCopy, error) {
	config, tables := s.node.NewSeedConfig(), attempt.tables
	if attempt.isConcurrent {
		config.Progress = nil
	}
	config.OmitsFinishing = attempt.omitsFinishing
	config.FilterByLog, config.VisitChanges = s.node.NewRelayConfig().ListUnchangedTables, s.node.NewRelayConfig().VisitChanges
	// An operator requests a copy when rows are in doubt, and a peer can have the same ones.
	if !slices.ContainsFunc(tables, func(table tablestate.Table) bool { return table.Cause.NeedsPrimary() }) {
		config.ListPeers = func(ctx context.Context) []string { return s.node.ListPeers(ctx, hold.History) }
		// GetCommitted can still precede the schema change that made the copy necessary.
		if err := s.leader.runBetweenCommits(ctx, func(position change.Position) error {
			config.MinimumPosition = max(hold.CompleteFrom, position)
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return seed.BeginTableCopy(ctx, config, s.config.Store.Database, tables, attempt.prefersPrimary)
}

// checkSourceHistory fails unless the position of source is comparable with those of an engine that follows lineage.
func checkSourceHistory(source *seed.TableCopy, lineage change.Lineage) error {
	run := change.Run{History: source.History}
	if source.IsFromPrimary() {
		run.StartTime = source.PrimaryStartTime.UnixMicro()
	}
	if !run.IsSame(lineage.GetRun()) {
		return fmt.Errorf("the %s has %s, but the replica follows %s; if this lasts, correct --primary or --relay", source.Source, run, lineage.GetRun())
	}
	return nil
}

// waitUntilFresh delays a copy while the engine has a backlog, which it would have to apply before the snapshot can be read.
func (s *Synchronizer) waitUntilFresh(ctx context.Context) {
	deadline := time.Now().Add(freshnessTimeout)
	for ctx.Err() == nil && time.Now().Before(deadline) && !s.node.IsFresh() {
		time.Sleep(10 * positionPollPeriod)
	}
}

// WaitUntilCommitted fails if engine has not committed position within timeout.
func WaitUntilCommitted(ctx context.Context, engine interface{ GetCommitted() change.Position }, position change.Position, timeout time.Duration) error {
	for deadline := time.Now().Add(timeout); engine.GetCommitted() < position; time.Sleep(positionPollPeriod) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("the replica is at %s and did not reach the snapshot's position %s within %s", engine.GetCommitted(), position, timeout)
		}
	}
	return nil
}
