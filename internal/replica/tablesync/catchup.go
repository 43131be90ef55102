package tablesync

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/apply"
	"slipstream/internal/apply/commit"
	"slipstream/internal/change"
	"slipstream/internal/crashpoint"
	"slipstream/internal/relay"
	"slipstream/internal/schema/tablestate"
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

// catchUp applies the backlog of the guarded tables and their later changes, and hands the tables over to the main engine.
func (s *Synchronizer) catchUp(ctx context.Context, guard *definitionValidator, backlog apply.Backlog, slot int) error {
	revisedTables, err := guard.acceptRevisions(ctx)
	if err != nil {
		return err
	}
	config := s.config.Store
	config.AuxiliarySlot = slot
	// Nothing commits after a schema change of the main engine has outdated its SQL. A statement that a rename has sent
	// to another table ran after that rename's commit, which has increased the Revision that the guard compares.
	// ctx outlasts the engine, whose end must not close the guard's connection.
	config.BeforeCommit = func() error { return guard.check(ctx) }
	for _, table := range guard.tables {
		config.AuxiliaryTables = append(config.AuxiliaryTables, table.ID)
	}
	auxiliary, err := store.Open(ctx, config)
	if err != nil {
		return err
	}
	defer auxiliary.Close()
	subscription := relay.Subscribe(s.node.NewRelayConfig(), backlog.History, backlog.Position)
	defer subscription.Close()
	source, startPosition, stopReading := prependBacklog(backlog, subscription)
	defer stopReading()
	log, start := newLimitedLog(revisedLog{source, revisedTables}, startPosition), commit.Decision{History: backlog.History, Position: startPosition}

	engineCtx, stopEngine := context.WithCancelCause(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		stopEngine(apply.New(apply.Config{
			Store: auxiliary, Log: refreshCheckingLog{log, config.AuxiliaryTables}, Publisher: log, Start: start, KeepForeignSessions: true,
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
		return store.DiscardAuxiliaryWork(cleanupCtx, config)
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
			return markReady(ctx, guard)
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

func markReady(ctx context.Context, guard *definitionValidator) error {
	if err := guard.check(ctx); err != nil {
		return err
	}
	return ChangeTableStates(ctx, guard.conn, func() error {
		for _, table := range guard.tables {
			if err := tablestate.MarkReady(ctx, guard.conn, table.ID, table.Generation); err != nil {
				return err
			}
		}
		return nil
	})
}
