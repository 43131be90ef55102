package server

import (
	"context"
	"errors"
	"fmt"

	"slipstream/internal/change"
	"slipstream/internal/changelog"
)

// errLineageChanged makes the relay read the primary's lineage again before it continues.
var errLineageChanged = errors.New("the primary's history changed")

// rewindError ends a feed, so that the log can be reopened at mark.
type rewindError struct {
	error
	mark changelog.Mark
}

// feedSink is the source.ResumableSink of one connection of the source.
type feedSink struct {
	feed       *logGeneration
	lineage    change.Lineage // the log was checked against it before the source connected
	lastCommit changelog.Commit
	// confirmRun fails unless the source's connection belongs to the run of lineage.
	confirmRun func() error
	// beforeCommit, if set, precedes the Append of each commit.
	beforeCommit func(*change.Record)
}

// GetLastCommit implements source.LogSink.
func (s feedSink) GetLastCommit() changelog.Commit { return s.lastCommit }

// Append implements source.Sink.
func (s feedSink) Append(record *change.Record) error {
	f := s.feed
	if record.Kind == change.KindReset {
		_, position := f.log.GetAppended()
		if s.lineage.CheckPosition(record.History, position) != nil {
			return fmt.Errorf("%w to system %d, timeline %d", errLineageChanged, record.History.SystemID, record.History.Timeline)
		}
		if err := s.confirmRun(); err != nil {
			return err
		}
	}
	if s.beforeCommit != nil && record.IsCommit() {
		s.beforeCommit(record)
	}
	if err := f.log.Append(record); err != nil {
		return err
	}
	if record.IsCommit() {
		s.NoteProgress(record.Position)
	}
	f.commits.addRecord(record)
	f.cycles.observeRecord(record)
	f.counters.changeBytes.Add(uint64(len(record.Changes) + len(record.Suffix)))
	switch record.Kind {
	case change.KindCommit, change.KindStreamCommit:
		f.counters.commits.Add(1)
	case change.KindChunk:
		f.counters.chunks.Add(1)
	case change.KindHeartbeat:
		f.heartbeats.observeNonce(record.Nonce, record.Position)
	case change.KindReset:
		f.startStreaming(s.lineage)
	}
	return nil
}

// Flush implements source.Sink.
func (s feedSink) Flush() error { return s.feed.log.Flush() }

// MarkEnd implements source.ResumableSink.
func (s feedSink) MarkEnd() (changelog.Mark, error) { return s.feed.log.MarkEnd() }

// WaitUntilDurable implements source.ResumableSink.
func (s feedSink) WaitUntilDurable(ctx context.Context, mark changelog.Mark) error {
	return s.feed.log.WaitUntilDurable(ctx, mark.Offset)
}

// CheckMark implements source.ResumableSink.
func (s feedSink) CheckMark(mark changelog.Mark) error {
	if mark.History != s.lineage.History {
		return errLineageChanged
	}
	if s.feed.log.GetStatus().PinCount > 0 {
		return errors.New("a rewind of the log would end the hold of a seed")
	}
	return s.feed.log.CheckMark(mark)
}

// RewindTo implements source.ResumableSink.
func (s feedSink) RewindTo(mark changelog.Mark) error {
	err := s.feed.log.ContinueAt(mark)
	if errors.Is(err, changelog.ErrPastMark) {
		return rewindError{err, mark}
	}
	return err
}

// Resume implements source.ResumableSink.
func (s feedSink) Resume() error {
	err := s.confirmRun()
	if err == nil {
		s.feed.startStreaming(s.lineage)
	}
	return err
}

// NoteProgress implements source.ProgressSink.
func (s feedSink) NoteProgress(position change.Position) { s.feed.runs.advanceEnd(position) }
