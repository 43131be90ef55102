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
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/change"
	"slipstream/internal/errorlog"
	"slipstream/internal/primary"
	"slipstream/internal/source"
	"slipstream/internal/source/wal/xlog"
)

// ErrUndecodable is wrapped by the error for WAL that the decoder cannot interpret, such as a
// record of an unknown format. Run fails in the same way until Initialize is called.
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
	retainedCheckpointCount           uint
	checkpointInterval, streamTimeout time.Duration
	// resumeDistance is the WAL for which a checkpoint may stay unsettled before resume points are taken.
	resumeDistance change.Position
	// confirmed is the argument of the latest Confirm.
	confirmed atomic.Uint64
	// lastCommitTime is that of the commit after which the present Run starts, or zero.
	lastCommitTime change.CommitTime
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
	s.lastCommitTime = source.GetLastCommit(sink).Time.GetTimestamp()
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
		point = s.findResumePoint(from, live.lineage, after, retained.end, resumable)
	}
	// A new timeline needs a Reset, so the log cannot be continued at the point's mark.
	isContinued := point != nil && point.Decoder.History == live.lineage.History
	observer := &commitObserver{Sink: sink, lastCommit: after}
	assembler := s.config.NewAssembler(ctx, observer)
	var d *decoder
	createDecoder := func() (err error) {
		if isContinued {
			d, err = s.continueDecoder(ctx, point, after, assembler, resumable)
		} else {
			d, err = s.restartDecoder(ctx, from, point, after, assembler)
		}
		return err
	}
	if err = createDecoder(); primary.IsConnectionLimit(err) {
		err = s.runDisconnected(ctx, live, createDecoder)
	}
	if err != nil {
		return err
	}
	d.monitor.report, d.logsLoads = s.config.ReportUncaptured, s.config.LogsLoads
	if check := s.config.CheckTakeover; check != nil {
		d.monitor.checkTakeover = func(xid uint32, tableOIDs []uint32) (bool, error) { return check(ctx, xid, tableOIDs) }
	}
	var inexactRows errorlog.Limiter
	d.reportInexactRow = func(err error) {
		inexactRows.Warn(s.config.Logger, "the WAL decoder cannot convert a value, so replicas refuse its table", err)
	}
	checkpoints := newCheckpointer(s, live.lineage.History, from, retained.start, resumable)
	_, checkpoints.awaitsLaterCommit = sink.(source.LogSink)
	live.slot = s.config.SlotName
	if err := live.start(ctx, from.Format, d.position); err != nil {
		return err
	}
	if !isContinued {
		err = assembler.Reset(live.lineage.History)
	} else {
		s.config.Logger.Info("the WAL decoder continues at its resume point", "position", d.position, "checkpoint", from.Position)
		err = resumable.Resume()
	}
	if err != nil {
		return err
	}

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return checkpoints.saveCheckpoints(ctx, from.CompleteFrom) })
	group.Go(func() error { return checkpoints.saveResumePoints(ctx) })
	group.Go(func() error {
		return live.feedback.Watch(ctx, s.config.PrimaryDSN, func() change.Position { return change.Position(checkpoints.retainedPosition.Load()) })
	})
	group.Go(func() error {
		// The commits before a failure are valid.
		defer func() { _ = sink.Flush() }()
		return live.run(ctx, func(records []xlog.Record, isDrained bool) error {
			if err := checkpoints.decodeRecords(d, records, observer); err != nil {
				return err
			}
			if source.NoteProgress(sink, d.position); !isDrained {
				return nil
			}
			return assembler.Flush()
		})
	})
	return group.Wait()
}

// restartDecoder returns a decoder that streams the open transactions from their start. It begins at point, which
// may be nil, if it needs none of the transactions that have rows before that. Otherwise it begins at from.
func (s *physicalSource) restartDecoder(ctx context.Context, from *checkpoint, point *resumePoint, after change.Position, assembler *source.Assembler) (*decoder, error) {
	if point != nil {
		resumed, err := s.findOpenTransactions(ctx, point.Decoder, after)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(point.Decoder.Transactions, func(t savedTransaction) bool { return t.HasRows && resumed[t.XID] }) {
			return newDecoder(point.Decoder, assembler, after, resumed)
		}
	}
	resumed, err := s.findOpenTransactions(ctx, from, after)
	if err != nil {
		return nil, err
	}
	return newDecoder(from, assembler, after, resumed)
}

// continueDecoder returns a decoder that appends to the log at the mark of point.
func (s *physicalSource) continueDecoder(ctx context.Context, point *resumePoint, after change.Position, assembler *source.Assembler, sink source.ResumableSink) (*decoder, error) {
	// This pass only checks that the log's end is in the primary's WAL.
	if _, err := s.findOpenTransactions(ctx, point.Decoder, after); err != nil {
		return nil, err
	}
	d, err := point.restoreDecoder(assembler)
	if err != nil {
		return nil, fmt.Errorf("%w: the WAL decoder's resume point %s is unusable: %w", change.ErrGap, s.resumePointPath, err)
	}
	return d, sink.RewindTo(point.Mark)
}

func (s *physicalSource) connect(ctx context.Context) (*stream, error) {
	conn, err := s.connectWALSender(ctx)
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
	session := primary.NewSession(s.config.PrimaryDSN)
	defer session.Close()
	slot, err := s.readSlot(ctx, session)
	if err != nil {
		return nil, retainedWAL{}, err
	}
	if after > slot.end {
		return nil, retainedWAL{}, fmt.Errorf("%w: the log ends at %s, but the primary's WAL ends at %s", change.ErrHistory, after, slot.end)
	}
	from, err := s.selectCheckpoint(lineage, after)
	switch {
	case err != nil:
	case from.CompleteFrom > after:
		err = fmt.Errorf("%w: the log ends at %s, but the WAL decoder's checkpoint is complete only from %s", change.ErrGap, after, from.CompleteFrom)
	case from.SettledAt > slot.end || lineage.CheckPosition(from.History, from.SettledAt) != nil:
		err = fmt.Errorf("%w: the WAL decoder's checkpoint at %s on timeline %d is not in the primary's history", change.ErrGap, from.SettledAt, from.History.Timeline)
	case from.getStart() < getLastFork(lineage) && !slot.isLost:
		// A promoted standby has the WAL since its last restartpoint, whatever its slots retain. If that
		// does not suffice, the stream fails with a gap. Otherwise its first status update moves the slot back.
		if slot.start == 0 {
			slot.start, err = from.getStart(), session.Run(ctx, queryTimeout, s.replaceSlot)
		}
		slot.start = min(slot.start, from.getStart())
	case slot.isLost:
		err = fmt.Errorf("%w: replication slot %s is unusable: its WAL was removed; see max_slot_wal_keep_size", change.ErrGap, s.config.SlotName)
	case slot.start == 0:
		err = fmt.Errorf("%w: replication slot %s is unusable: it does not exist", change.ErrGap, s.config.SlotName)
	case slot.start > from.getStart():
		err = fmt.Errorf("%w: replication slot %s retains the WAL from %s, but decoding resumes at %s; the relay's disk may be an old copy",
			change.ErrGap, s.config.SlotName, slot.start, from.getStart())
	}
	return from, slot.retainedWAL, err
}

// getLastFork returns the position at which the primary's timeline begins, or 0.
func getLastFork(lineage change.Lineage) change.Position {
	if len(lineage.Forks) == 0 {
		return 0
	}
	return lineage.Forks[len(lineage.Forks)-1].Position
}

// findOpenTransactions reads the WAL from the checkpoint to after, and returns the transactions that are open there,
// except those that a later promotion has aborted. Without this pass, a large transaction would be streamed
// again before its end shows that it is not needed.
func (s *physicalSource) findOpenTransactions(ctx context.Context, from *checkpoint, after change.Position) (map[uint32]bool, error) {
	d, err := newDecoder(from, source.NewAssembler(discardSink{}), endOfWAL, nil)
	if err != nil {
		return nil, fmt.Errorf("%w: the WAL decoder's checkpoint %s is unusable: %w", change.ErrGap, s.checkpointPath, err)
	}
	if open := d.findTransactionsWithRows(); after <= from.Position && len(open) == 0 {
		return open, nil
	}
	reread, err := s.connect(ctx)
	if err != nil {
		return nil, err
	}
	defer reread.close()
	fork, end := getLastFork(reread.lineage), max(after, from.Position)
	if end == from.Position && end > fork {
		return d.findTransactionsWithRows(), nil
	}
	if err := reread.start(ctx, from.Format, from.Position); err != nil {
		return nil, err
	}
	err = reread.run(ctx, func(records []xlog.Record, _ bool) (err error) {
		if d.resumed == nil {
			if err := s.checkLastCommit(records, from.Format, after); err != nil {
				return err
			}
			if records, err = d.decode(records, end); err != nil || d.position < end {
				return err
			} else if d.position > end {
				return ErrUndecodable
			}
			d.resumed = d.findTransactionsWithRows()
		}
		// The first record of a timeline aborts every transaction that is not prepared.
		if _, err := d.decode(records, fork+1); err != nil || d.position <= fork && d.hasResumedTransaction() {
			return err
		}
		return errStreamDone
	})
	if !errors.Is(err, ErrUndecodable) {
		return d.resumed, err
	} else if d.resumed != nil { // The commits before that record are delivered first.
		return d.resumed, nil
	}
	// This WAL has been decoded before, so a primary that was restored from a backup has replaced it.
	return nil, fmt.Errorf("%w: no record of the primary's WAL ends at %s, where the log ends", change.ErrHistory, after)
}

// discardSink is the sink of a decoder that skips every row.
type discardSink struct{}

func (discardSink) Append(*change.Record) error { return nil }

func (discardSink) Flush() error { return nil }

// checkLastCommit returns an error if one of records ends at after, and is not the commit that the log has there.
func (s *physicalSource) checkLastCommit(records []xlog.Record, format xlog.Format, after change.Position) error {
	index, found := slices.BinarySearchFunc(records, after, func(record xlog.Record, end change.Position) int { return cmp.Compare(record.End, end) })
	if !found || s.lastCommitTime == 0 {
		return nil
	}
	var completion xlog.Transaction
	if record := &records[index]; record.Manager != xlog.ManagerTransaction || completion.Parse(record, format) != nil || completion.Time != s.lastCommitTime {
		return change.NewLostCommitError(after)
	}
	return nil
}
