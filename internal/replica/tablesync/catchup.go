package tablesync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/apply"
	"slipstream/internal/apply/backlog"
	"slipstream/internal/apply/commit"
	"slipstream/internal/change"
	"slipstream/internal/crashpoint"
	"slipstream/internal/relay"
	"slipstream/internal/schema"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/seed"
	"slipstream/internal/store"
)

const (
	// catchUpMaxWorkers lets all workers of one transaction begin before its commit.
	catchUpMaxWorkers = 16
	catchUpQueueBytes = 8 << 20
	// A handover is tried after a round of catching up that took less than handoverRoundTime, or no
	// less than the round before it. handoverTimeout bounds the time for which it makes apply wait.
	handoverRoundTime = 50 * time.Millisecond
	handoverTimeout   = 750 * time.Millisecond
	cleanupTimeout    = 10 * time.Second
)

var errHandoverTimeout = errors.New("the copied tables did not reach the replica's position in time")

// catchUp follows a copy of the guarded tables at position. After a failure a new copy follows, unless the store or the replica restarts.
func (s *Synchronizer) catchUp(ctx context.Context, guard *definitionValidator, history change.History, position change.Position, slot int) error {
	if _, err := guard.acceptRevisions(ctx); err != nil {
		return err
	}
	var begun *store.CatchUp
	if err := pgx.BeginFunc(ctx, guard.conn, func(pgx.Tx) error {
		id, err := store.CreateCatchUp(ctx, guard.conn, backlog.Record{Progress: backlog.Progress{History: history, Position: position}, Tables: guard.listTableIDs()})
		if err == nil {
			begun, err = store.BeginCatchUp(ctx, guard.conn, id)
		}
		return cmp.Or(err, guard.check(ctx))
	}); err != nil {
		return err
	}
	err := s.runCatchUp(ctx, guard, begun, nil, slot)
	if err != nil && ctx.Err() == nil && !needsApplyRestart(err) {
		return errors.Join(err, store.DeleteCatchUp(ctx, guard.conn, begun.ID))
	}
	return err
}

// runCatchUp applies the backlog of the guarded tables and their later changes, and hands the tables over to the main engine.
// After a failure that can mean a wrong row, the next copy discards their rows.
func (s *Synchronizer) runCatchUp(ctx context.Context, guard *definitionValidator, begun *store.CatchUp, transaction *backlog.Transaction, slot int) error {
	err := s.applyUntilHandover(ctx, guard, begun, transaction, slot)
	if _, isRejected := schema.AsRejectedRow(err); ctx.Err() != nil || !isRejected && !store.IsPermanent(err) && !needsApplyRestart(err) {
		return err
	} else if !needsApplyRestart(err) && errors.Is(guard.check(ctx), errCopyOutdated) {
		return fmt.Errorf("%w: %w", errCopyOutdated, err)
	}
	return errors.Join(err, seed.DeleteRecords(ctx, guard.conn, guard.tables))
}

func (s *Synchronizer) applyUntilHandover(ctx context.Context, guard *definitionValidator, begun *store.CatchUp, transaction *backlog.Transaction, slot int) error {
	crashpoint.Pass(crashpoint.BeforeCatchUp)
	revisedTables, err := guard.acceptRevisions(ctx)
	if err != nil {
		return err
	}
	config := s.config.Store
	config.AuxiliarySlot, config.AuxiliaryTables, config.CatchUp = slot, guard.listTableIDs(), begun
	// Nothing commits after a schema change of the main engine has outdated its SQL. A statement that a rename has sent
	// to another table ran after that rename's commit, which has increased the Revision that the guard compares.
	// ctx outlasts the engine, whose end must not close the guard's connection.
	config.BeforeCommit = func() error { return guard.check(ctx) }
	auxiliary, err := store.Open(ctx, config)
	if err != nil {
		return err
	}
	defer auxiliary.Close()
	subscription := relay.Subscribe(s.node.NewRelayConfig(), begun.History, begun.Position)
	defer subscription.Close()
	checkedLog := copyRequestCheckingLog{subscription, config.AuxiliaryTables}
	source, start := &backlogLog{Log: checkedLog, position: begun.Position}, commit.Decision{History: begun.History, Position: begun.Position}
	if begun.HasBacklog() {
		blocks := begun.ListBlocks(transaction)
		nulls, err := findTransientNulls(ctx, guard.conn, guard.tables, blocks)
		if err != nil {
			return err
		}
		readBlock, stopReading := iter.Pull2(replaceTransientNulls(blocks, nulls))
		defer stopReading()
		source.readBlock, start.Position = readBlock, 0
	}
	log := newLimitedLog(revisedLog{source, revisedTables}, start.Position)
	source.waitUntilApplied, begun.GetOffset = log.waitUntilPublished, source.endOffset.Load

	engineCtx, stopEngine := context.WithCancelCause(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		stopEngine(apply.New(apply.Config{
			Store: auxiliary, Log: log, Publisher: log, Start: start, KeepForeignSessions: true, HasNoUndoRecords: true,
			MaxWorkers: catchUpMaxWorkers, QueueBytes: catchUpQueueBytes, BatchInterval: time.Millisecond,
			SpillDirectory: s.config.SpillDirectory, Logger: s.config.Logger.With("catching_up", tablestate.FormatNames(guard.tables)),
		}).Run(engineCtx))
	})
	// stop leaves no session or prepared transaction that holds a lock on the tables.
	stop := sync.OnceValue(func() error {
		stopEngine(nil)
		running.Wait()
		cleanupCtx, cancel := context.WithTimeout(ctx, cleanupTimeout)
		defer cancel()
		return store.RecoverAuxiliary(cleanupCtx, config)
	})
	defer func() { _ = stop() }() // The next copy, and the recovery of the store, repeat the cleanup.

	for previousTime := time.Duration(0); ; {
		startTime := time.Now()
		if err := log.advanceTo(engineCtx, s.leader.GetCommitted()); err != nil {
			return err
		}
		roundTime := time.Since(startTime)
		isConverging := roundTime > handoverRoundTime && (previousTime == 0 || roundTime < previousTime)
		if previousTime = roundTime; isConverging {
			continue
		}
		err := s.leader.runBetweenCommits(ctx, func(position change.Position) error {
			handoverCtx, cancel := context.WithTimeoutCause(engineCtx, handoverTimeout, errHandoverTimeout)
			defer cancel()
			if err := log.advanceTo(handoverCtx, position); err != nil {
				return err
			}
			if err := stop(); err != nil {
				return err
			}
			defer s.node.RequireImage()
			crashpoint.Pass(crashpoint.BeforeTableReady)
			return markReady(ctx, guard, begun.ID)
		})
		if !errors.Is(err, errHandoverTimeout) {
			return err
		}
		// The pause keeps failed handovers from taking more than a part of apply's time.
		time.Sleep(2 * handoverTimeout)
		previousTime = 0
	}
}

// RunBetweenCommits returns only when run has finished or can no longer be called.
func RunBetweenCommits(engine *apply.Engine, run func(change.Position) error) error {
	return engine.RunBetweenCommits(context.Background(), run)
}

// ChangeTableStates calls update in one transaction that does not keep apply waiting for long.
func ChangeTableStates(ctx context.Context, conn *pgx.Conn, update func() error) error {
	return pgx.BeginFunc(ctx, conn, func(pgx.Tx) error {
		// The deadlock check is what cancels an autovacuum that holds the table's lock.
		if _, err := conn.Exec(ctx, "SET LOCAL lock_timeout = '500ms'; SET LOCAL deadlock_timeout = '10ms'"); err != nil {
			return err
		}
		return update()
	})
}

func markReady(ctx context.Context, guard *definitionValidator, id backlog.ID) error {
	if err := guard.check(ctx); err != nil {
		return err
	}
	return ChangeTableStates(ctx, guard.conn, func() error {
		for _, table := range guard.tables {
			if err := tablestate.MarkReady(ctx, guard.conn, table.ID, table.Generation); err != nil {
				return err
			}
		}
		return cmp.Or(seed.DeleteRecords(ctx, guard.conn, guard.tables), store.DeleteCatchUp(ctx, guard.conn, id))
	})
}
