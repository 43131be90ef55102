// Package wal is the source that decodes the physical replication stream of PostgreSQL 15 to 18.
// It delivers the same changes, values and positions as package pgoutput, but the primary only
// copies bytes, and a row is streamed as soon as it is logged.
//
// Package xlog parses records, package catalog replays the system catalogs to know each table's
// layout, and package datum converts values. This package tracks transactions, receives the
// stream, and saves the checkpoints from which decoding resumes.
package wal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/change"
	"slipstream/internal/primary"
	"slipstream/internal/source"
	"slipstream/internal/source/wal/xlog"
)

// ErrUndecodable is wrapped by the error for WAL that the decoder cannot interpret, such as a
// committed value of an unsupported type. Run fails in the same way until Initialize is called.
var ErrUndecodable = errors.New("cannot decode the WAL")

const (
	queryTimeout              = 15 * time.Second
	defaultCheckpointInterval = 2 * time.Second
	defaultResumeDistance     = 8 << 20

	endOfWAL change.Position = math.MaxUint64
)

type physicalSource struct {
	config                            source.Config
	checkpointPath, resumePointPath   string
	checkpointInterval, streamTimeout time.Duration
	// resumeDistance is the WAL for which a checkpoint may stay unsettled before resume points are taken.
	resumeDistance change.Position
	// confirmed is the argument of the latest Confirm.
	confirmed atomic.Uint64
}

// New returns a source that reads the physical slot config.SlotName and keeps its files in
// config.StateDirectory.
func New(config source.Config) source.Source {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	return &physicalSource{
		config: config, checkpointPath: filepath.Join(config.StateDirectory, checkpointFileName),
		resumePointPath: filepath.Join(config.StateDirectory, resumePointFileName), resumeDistance: defaultResumeDistance,
		checkpointInterval: defaultCheckpointInterval, streamTimeout: primary.WALSenderTimeout,
	}
}

// Confirm implements source.Source.
func (s *physicalSource) Confirm(durable change.Position) { s.confirmed.Store(uint64(durable)) }

// Run implements source.Source.
func (s *physicalSource) Run(ctx context.Context, history change.History, after change.Position, sink source.Sink) error {
	err := s.decodeStream(ctx, history, after, sink)
	return cmp.Or(ctx.Err(), err)
}

func (s *physicalSource) decodeStream(ctx context.Context, history change.History, after change.Position, sink source.Sink) error {
	live, err := s.connect(ctx)
	if err != nil {
		return err
	}
	defer live.close()
	if err := live.lineage.CheckPosition(history, after); err != nil {
		return err
	}
	from, retained, err := s.findCheckpoint(ctx, live.lineage, after)
	if err != nil {
		return err
	}
	// The log can have lost its end since the last Confirm. The slot must never be ahead of it.
	if s.confirmed.Load() > uint64(after) {
		s.confirmed.Store(uint64(after))
	}
	resumable, _ := sink.(source.ResumableSink)
	var point *resumePoint
	if resumable != nil {
		point = s.findResumePoint(from, live.lineage.History, retained.end, resumable)
	}
	observer := &commitObserver{Sink: sink, lastCommit: after}
	assembler := s.config.NewAssembler(ctx, observer)
	d, err := s.prepareDecoder(ctx, from, point, after, assembler, resumable)
	if err != nil {
		return err
	}
	d.monitor.report = s.config.ReportUndescribed
	checkpoints := newCheckpointer(s, live.lineage.History, from, retained.start, resumable)
	live.slot, live.retained = s.config.SlotName, &checkpoints.retainedPosition
	if err := live.start(ctx, from.Format, d.position); err != nil {
		return err
	}
	if point == nil {
		err = assembler.Reset(live.lineage.History)
	} else {
		s.config.Logger.Info("the WAL decoder continues at its resume point", "position", d.position, "checkpoint", from.Position)
		resumable.Resume()
	}
	if err != nil {
		return err
	}

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return checkpoints.saveCheckpoints(ctx, from.CompleteFrom) })
	group.Go(func() error { return checkpoints.saveResumePoints(ctx) })
	group.Go(func() error { return primary.Watch(ctx, s.config.PrimaryDSN) })
	group.Go(func() error {
		// The commits before a failure are valid.
		defer func() { _ = sink.Flush() }()
		return live.run(ctx, func(records []xlog.Record, isDrained bool) error {
			if _, err := d.decode(records, endOfWAL); err != nil {
				return err
			}
			if err := checkpoints.advance(d, observer.lastCommit); err != nil || !isDrained {
				return err
			}
			return assembler.Flush()
		})
	})
	return group.Wait()
}

// prepareDecoder returns a decoder that continues at point, or at from if point is nil.
func (s *physicalSource) prepareDecoder(ctx context.Context, from *checkpoint, point *resumePoint, after change.Position,
	assembler *source.Assembler, sink source.ResumableSink,
) (*decoder, error) {
	if point != nil {
		from = point.Decoder
	}
	// With a resume point this pass only checks that the log's end is in the primary's WAL.
	resumed, err := s.findOpenTransactions(ctx, from, after)
	if err != nil {
		return nil, err
	}
	if point == nil {
		return newDecoder(from, assembler, after, resumed)
	}
	d, err := point.restoreDecoder(assembler)
	if err != nil {
		return nil, fmt.Errorf("%w: the WAL decoder's resume point %s is unusable: %w", change.ErrGap, s.resumePointPath, err)
	}
	return d, sink.RewindTo(point.Mark)
}

func (s *physicalSource) connect(ctx context.Context) (*stream, error) {
	conn, err := primary.ConnectReplication(ctx, s.config.PrimaryDSN, false)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	lineage, err := primary.ReadHistory(ctx, conn)
	if err != nil {
		primary.Close(conn)
		return nil, err
	}
	return &stream{conn: conn, lineage: lineage, timeout: s.streamTimeout}, nil
}

// retainedWAL is the WAL from the slot's position to the primary's flush position.
type retainedWAL struct{ start, end change.Position }

// findCheckpoint returns the saved checkpoint if it and the slot can deliver every commit after after.
func (s *physicalSource) findCheckpoint(ctx context.Context, lineage change.Lineage, after change.Position) (*checkpoint, retainedWAL, error) {
	var flushedText string
	var restartText *string
	session := primary.NewSession(s.config.PrimaryDSN)
	defer session.Close()
	err := session.Run(ctx, queryTimeout, func(ctx context.Context, conn *pgx.Conn) error {
		return conn.QueryRow(ctx, `SELECT pg_current_wal_flush_lsn()::text, (
			SELECT restart_lsn::text FROM pg_replication_slots WHERE slot_name = $1 AND slot_type = 'physical' AND wal_status <> 'lost')`,
			s.config.SlotName).Scan(&flushedText, &restartText)
	})
	if err != nil {
		return nil, retainedWAL{}, fmt.Errorf("read replication slot %s: %w", s.config.SlotName, err)
	}
	flushed, err := change.ParsePosition(flushedText)
	if err != nil {
		return nil, retainedWAL{}, err
	}
	if after > flushed {
		return nil, retainedWAL{}, fmt.Errorf("%w: the log ends at %s, but the primary's WAL ends at %s", change.ErrHistory, after, flushed)
	}
	if restartText == nil {
		return nil, retainedWAL{}, fmt.Errorf("%w: physical replication slot %s is missing or invalidated", change.ErrGap, s.config.SlotName)
	}
	restart, err := change.ParsePosition(*restartText)
	if err != nil {
		return nil, retainedWAL{}, err
	}
	from, err := loadCheckpoint(s.checkpointPath)
	switch {
	case err != nil:
		return nil, retainedWAL{}, err
	case from.CompleteFrom > after:
		return nil, retainedWAL{}, fmt.Errorf("%w: the log ends at %s, but the WAL decoder's checkpoint is complete only from %s", change.ErrGap, after, from.CompleteFrom)
	case restart > from.getStart():
		return nil, retainedWAL{}, fmt.Errorf("%w: replication slot %s retains the WAL from %s, but decoding resumes at %s; the relay's disk may be an old copy",
			change.ErrGap, s.config.SlotName, restart, from.getStart())
	case from.SettledAt > flushed || lineage.CheckPosition(from.History, from.SettledAt) != nil:
		return nil, retainedWAL{}, fmt.Errorf("%w: the WAL decoder's checkpoint at %s on timeline %d is not in the primary's history",
			change.ErrGap, from.SettledAt, from.History.Timeline)
	}
	return from, retainedWAL{restart, flushed}, nil
}

// findOpenTransactions reads the WAL from the checkpoint to after, and returns the transactions
// that are open there. Without this pass, a large transaction that has been delivered would be
// streamed again before its commit shows that it is not needed.
func (s *physicalSource) findOpenTransactions(ctx context.Context, from *checkpoint, after change.Position) (map[uint32]bool, error) {
	if after <= from.Position {
		return nil, nil
	}
	d, err := newDecoder(from, source.NewAssembler(discardSink{}), endOfWAL, nil)
	if err != nil {
		return nil, fmt.Errorf("%w: the WAL decoder's checkpoint %s is unusable: %w", change.ErrGap, s.checkpointPath, err)
	}
	reread, err := s.connect(ctx)
	if err != nil {
		return nil, err
	}
	defer reread.close()
	if err := reread.start(ctx, from.Format, from.Position); err != nil {
		return nil, err
	}
	err = reread.run(ctx, func(records []xlog.Record, _ bool) error {
		if _, err := d.decode(records, after); err != nil || d.position < after {
			return err
		}
		return errStreamDone
	})
	// This WAL has been decoded before, so a primary that was restored from a backup has replaced it.
	if errors.Is(err, ErrUndecodable) || err == nil && d.position != after {
		return nil, fmt.Errorf("%w: no record of the primary's WAL ends at %s, where the log ends", change.ErrHistory, after)
	}
	return d.findTransactionsWithRows(), err
}

// discardSink is the sink of a decoder that skips every row.
type discardSink struct{}

func (discardSink) Append(*change.Record) error { return nil }

func (discardSink) Flush() error { return nil }
