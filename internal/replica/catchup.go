package replica

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/apply"
	"slipstream/internal/change"
	"slipstream/internal/notify"
	"slipstream/internal/relay"
	"slipstream/internal/schema"
	"slipstream/internal/store"
)

const (
	catchUpMaxWorkers = 8
	catchUpQueueBytes = 8 << 20
	// A handover is tried after a round of catching up that took less than handoverRoundTime, or no
	// less than the round before it. handoverTimeout bounds the time for which it makes apply wait.
	handoverRoundTime = 50 * time.Millisecond
	handoverTimeout   = 750 * time.Millisecond
	cleanupTimeout    = 10 * time.Second
)

var errHandoverTimeout = errors.New("the copied tables did not reach the replica's position in time")

// catchUp applies the changes of the guarded tables from start on, and hands the tables over to c.engine.
func (c *tableCopier) catchUp(ctx context.Context, guard *definitionGuard, start apply.Decision) error {
	config := store.Config{Server: c.server, Database: c.database, Schema: c.config.Schema}
	for _, table := range guard.tables {
		config.AuxiliaryTables = append(config.AuxiliaryTables, table.ID)
	}
	auxiliary, err := store.Open(ctx, config)
	if err != nil {
		return err
	}
	defer auxiliary.Close()
	subscription := relay.Subscribe(c.newAuxiliaryRelayConfig("table copy"), start.History, start.Position)
	defer subscription.Close()
	log := newLimitedLog(subscription, start.Position)

	engineCtx, stopEngine := context.WithCancelCause(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		stopEngine(apply.New(apply.Config{
			Store: guardedStore{auxiliary, guard, ctx}, Log: log, Publisher: log, Start: start, KeepForeignSessions: true,
			MaxWorkers: catchUpMaxWorkers, QueueBytes: catchUpQueueBytes, BatchInterval: time.Millisecond,
			SpillDirectory: c.getSpillDirectory(), Logger: c.logger,
		}).Run(engineCtx))
	})
	// stop leaves no session or prepared transaction that holds a lock on the tables.
	stop := sync.OnceValue(func() error {
		stopEngine(nil)
		running.Wait()
		cleanupCtx, cancel := context.WithTimeout(ctx, cleanupTimeout)
		defer cancel()
		recovered, err := store.Open(cleanupCtx, config)
		if err == nil {
			recovered.Close()
		}
		return err
	})
	defer func() { _ = stop() }() // The next copy, and the recovery of the store, repeat the cleanup.

	for previousTime := time.Duration(0); ; {
		startTime := time.Now()
		if err := log.advanceTo(engineCtx, c.engine.GetCommitted()); err != nil {
			return err
		}
		roundTime := time.Since(startTime)
		isConverging := roundTime > handoverRoundTime && (previousTime == 0 || roundTime < previousTime)
		if previousTime = roundTime; isConverging {
			continue
		}
		err := runBetweenCommits(c.engine, func(position change.Position) error {
			handoverCtx, cancel := context.WithTimeoutCause(engineCtx, handoverTimeout, errHandoverTimeout)
			defer cancel()
			if err := log.advanceTo(handoverCtx, position); err != nil {
				return err
			}
			if err := stop(); err != nil {
				return err
			}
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

// runBetweenCommits returns only when run has finished or can no longer be called.
func runBetweenCommits(engine *apply.Engine, run func(change.Position) error) error {
	return engine.RunBetweenCommits(context.Background(), run)
}

// changeTableStates calls update in one transaction that does not keep apply waiting for long.
func changeTableStates(ctx context.Context, conn *pgx.Conn, update func() error) error {
	return pgx.BeginFunc(ctx, conn, func(pgx.Tx) error {
		// The deadlock check is what cancels an autovacuum that holds the table's lock.
		if _, err := conn.Exec(ctx, "SET LOCAL lock_timeout = '500ms'; SET LOCAL deadlock_timeout = '10ms'"); err != nil {
			return err
		}
		return update()
	})
}

func markReady(ctx context.Context, guard *definitionGuard) error {
	if err := guard.check(ctx); err != nil {
		return err
	}
	return changeTableStates(ctx, guard.conn, func() error {
		for _, table := range guard.tables {
			if err := schema.MarkReady(ctx, guard.conn, table.ID, table.Generation); err != nil {
				return err
			}
		}
		return nil
	})
}

// guardedStore commits nothing after a schema change of the main engine has outdated its SQL. A
// statement that a rename has sent to another table holds that table's lock until it is rolled
// back, so the rename is still in effect when the guard looks.
type guardedStore struct {
	apply.Store
	guard *definitionGuard
	// guardCtx outlasts the engine, whose end must not close the guard's connection.
	guardCtx context.Context
}

func (s guardedStore) Connect(ctx context.Context) (apply.Session, error) {
	session, err := s.Store.Connect(ctx)
	if err != nil {
		return nil, err
	}
	return guardedSession{session, s}, nil
}

type guardedSession struct {
	apply.Session
	store guardedStore
}

func (s guardedSession) Commit(ctx context.Context, decision apply.Decision) error {
	if err := s.store.guard.check(s.store.guardCtx); err != nil {
		return err
	}
	return s.Session.Commit(ctx, decision)
}

// limitedLog is the log and the publisher of an engine that must not pass a position.
type limitedLog struct {
	source   apply.Log
	withheld []change.Record // used by Next only

	mutex sync.Mutex
	// published <= delivered <= limit. nextCommit is the first commit after delivered, once it is known.
	published, delivered, limit, nextCommit change.Position
	changed                                 notify.Signal
}

func newLimitedLog(source apply.Log, start change.Position) *limitedLog {
	return &limitedLog{source: source, delivered: start, limit: start}
}

func (l *limitedLog) update(modify func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	modify()
	l.changed.Broadcast()
}

func (l *limitedLog) waitUntil(ctx context.Context, condition func() bool) error {
	return l.changed.WaitUntil(ctx, &l.mutex, condition)
}

// Next returns the records that precede the first commit after the limit.
func (l *limitedLog) Next(ctx context.Context) (records []change.Record, err error) {
	for len(records) == 0 {
		if len(l.withheld) == 0 {
			l.withheld, err = l.source.Next(ctx)
		} else {
			err = l.waitUntil(ctx, func() bool { return l.nextCommit <= l.limit })
		}
		if err != nil {
			return nil, err
		}
		l.update(func() {
			count := slices.IndexFunc(l.withheld, func(record change.Record) bool { return record.IsCommit() && record.Position > l.limit })
			if count < 0 {
				count, l.nextCommit = len(l.withheld), 0
			} else {
				l.nextCommit = l.withheld[count].Position
			}
			records, l.withheld = l.withheld[:count:count], l.withheld[count:]
			for index := range records {
				if records[index].IsCommit() {
					l.delivered = records[index].Position
				}
			}
		})
	}
	return records, nil
}

// advanceTo raises the limit, and waits until the engine has committed everything through it. The
// log may lack a commit at the limit itself, if another relay has logged an empty transaction there.
func (l *limitedLog) advanceTo(ctx context.Context, limit change.Position) error {
	l.update(func() { l.limit = limit })
	return l.waitUntil(ctx, func() bool { return l.published == l.delivered && (l.delivered == limit || l.nextCommit > limit) })
}

func (l *limitedLog) Publish(_ context.Context, position change.Position) error {
	l.update(func() { l.published = position })
	return nil
}

// BeginBarrier does nothing: no reader can use the tables.
func (l *limitedLog) BeginBarrier(context.Context) error { return nil }
