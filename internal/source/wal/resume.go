package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"slipstream/internal/change"
	"slipstream/internal/changelog"
	"slipstream/internal/source"
	"slipstream/internal/source/wal/datum"
)

const resumePointFileName = "wal-resume-point"

// resumePoint is the complete state of decoding at one record boundary, with the log's end at that
// time. A checkpoint must stay before the oldest open transaction, but a resume point need not, so a
// restart late in a large transaction does not decode it again.
//
// It only saves time. The slot follows the checkpoint, which serves whenever a resume point cannot.
type resumePoint struct {
	// Decoder has no SettledAt and no CompleteFrom.
	Decoder   *checkpoint
	Rows      []rowState
	Assembler []source.TransactionSnapshot
	Mark      changelog.Mark
}

// rowState is what a transaction holds between the records of its rows.
type rowState struct {
	XID         uint32
	SkipsRows   bool
	TOAST       datum.TOASTBuffer
	Speculative []speculativeInsert
	Loads       []load
}

// takeResumePoint returns nil while a transaction has a row that could not be decoded, or is logging a large value.
func (d *decoder) takeResumePoint(history change.History, sink source.ResumableSink) (point *resumePoint, err error) {
	point = &resumePoint{}
	for _, t := range d.transactions {
		if t.failure != nil || t.toast.IsLarge() {
			return nil, nil
		}
		point.Rows = append(point.Rows, rowState{t.xid, t.skipsRows, t.toast.Clone(), t.cloneSpeculativeInserts(), slices.Clone(t.loads)})
	}
	point.Decoder, point.Assembler = d.copyState(), d.assembler.TakeSnapshot()
	point.Decoder.History = history
	point.Mark, err = sink.MarkEnd()
	return point, err
}

// restoreDecoder returns a decoder that continues at p without a Reset.
func (p *resumePoint) restoreDecoder(assembler *source.Assembler) (*decoder, error) {
	d, err := newDecoder(p.Decoder, assembler, p.Mark.Position, nil)
	if err != nil {
		return nil, err
	}
	for _, state := range p.Rows {
		t := d.openTransaction(state.XID)
		t.skipsRows, t.toast, t.speculative, t.loads = state.SkipsRows, state.TOAST, state.Speculative, state.Loads
	}
	return d, assembler.RestoreSnapshot(p.Assembler)
}

// findResumePoint returns the saved resume point if it is later than from and can be used, and else nil.
// after is the end of the log, and flushed is that of the primary's WAL.
func (s *physicalSource) findResumePoint(from *checkpoint, lineage change.Lineage, after, flushed change.Position, sink source.ResumableSink) *resumePoint {
	point := &resumePoint{}
	err := loadState(s.resumePointPath, point)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
	case point.Decoder.Position <= from.Position:
		return nil
	case lineage.CheckPosition(point.Decoder.History, point.Decoder.Position) != nil || point.Decoder.Position > flushed:
		err = fmt.Errorf("position %s on timeline %d is not in the primary's history", point.Decoder.Position, point.Decoder.History.Timeline)
	case point.Decoder.History != lineage.History:
		if point.Mark.Position <= after {
			return point
		}
		err = fmt.Errorf("it follows the commit at %s, but the log ends at %s", point.Mark.Position, after)
	// The log must not be cut to before the position from which the checkpoint can take over.
	case point.Mark.Position < from.CompleteFrom:
		return nil
	default:
		if err = sink.CheckMark(point.Mark); err == nil {
			return point
		}
	}
	s.config.Logger.Warn("the WAL decoder cannot use its resume point, and decodes the open transactions again", "reason", err)
	return nil
}

func (p *resumePoint) validate() error {
	if p.Decoder == nil {
		return errors.New("it has no decoder state")
	}
	return p.Decoder.validate()
}
