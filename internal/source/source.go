// Package source defines how a relay receives the primary's changes, and the Assembler that
// turns the interleaved changes of open transactions into change log records.
package source

import (
	"context"
	"log/slog"

	"slipstream/internal/change"
	"slipstream/internal/changelog"
	"slipstream/internal/schema/capture"
)

// Sink receives the records of a Source.
type Sink interface {
	// Append copies what it keeps of record. It may block, which is the source's backpressure.
	Append(record *change.Record) error
	// Flush makes the appended records available now, because the source has no more input.
	Flush() error
}

// ResumableSink is a Sink whose records a later Run can continue from a mark, with the streams that
// are open there. That Run calls CheckMark, RewindTo and Resume instead of appending a Reset.
type ResumableSink interface {
	Sink
	// MarkEnd returns the mark after the appended records.
	MarkEnd() (changelog.Mark, error)
	// WaitUntilDurable waits until mark survives a crash. It may be called during any other method.
	WaitUntilDurable(ctx context.Context, mark changelog.Mark) error
	// CheckMark returns why the sink cannot continue from mark, or nil.
	CheckMark(mark changelog.Mark) error
	// RewindTo returns nil if the sink ends at mark. Run returns any error, and is called again once
	// the records after mark are discarded.
	RewindTo(mark changelog.Mark) error
	// Resume reports that the source is connected, and appends the records that follow the mark.
	Resume() error
}

// ProgressSink is a Sink that learns how far the source has read beyond the last commit.
type ProgressSink interface {
	Sink
	// NoteProgress follows the Append of every commit before position, through which the primary has flushed its WAL.
	NoteProgress(position change.Position)
}

// NoteProgress does nothing unless sink is a ProgressSink.
func NoteProgress(sink Sink, position change.Position) {
	if progress, hasProgress := sink.(ProgressSink); hasProgress {
		progress.NoteProgress(position)
	}
}

// LogSink is a Sink that holds the commits of earlier Runs. Run delivers and confirms no further commit
// until it has found the last one on the primary, and otherwise returns an error that wraps change.ErrRestored.
// The caller of Run must write heartbeats.
type LogSink interface {
	Sink
	// GetLastCommit returns the commit at the position after which Run starts.
	GetLastCommit() changelog.Commit
}

// GetLastCommit returns the commit that Run has to find. Its Time is zero if there is none.
func GetLastCommit(sink Sink) changelog.Commit {
	if log, isLog := sink.(LogSink); isLog {
		return log.GetLastCommit()
	}
	return changelog.Commit{}
}

// Source reads the primary's changes through one replication slot.
type Source interface {
	// Run connects once and delivers a Reset, or resumes a ResumableSink, then every commit with a
	// position greater than after, until an error occurs or ctx ends. Call it again to reconnect. The error wraps
	// change.ErrGap if the slot is missing, invalidated or past after, and change.ErrHistory if
	// after on history is not in the primary's history.
	Run(ctx context.Context, history change.History, after change.Position, sink Sink) error
	// Initialize drops any earlier state, creates the slot or takes over an earlier one, and
	// returns the position from which Run is complete.
	Initialize(ctx context.Context) (change.History, change.Position, error)
	// Confirm reports that the log is on disk through durable. It is safe for concurrent use.
	Confirm(durable change.Position)
}

// CommitChecker examines each transaction that has changed rows before its commit is appended.
type CommitChecker interface {
	// IsCheckedPayload reports whether a schema change counts as a change of rows.
	IsCheckedPayload(payload []byte) bool
	// NeedsCheck does not block.
	NeedsCheck(xid uint32) bool
	// CheckCommit returns the payload of a schema change to add to the transaction, or nil. It can block until ctx ends.
	CheckCommit(ctx context.Context, xid uint32) ([]byte, error)
	// IsRoleCapture reports whether CheckRoleCapture replaces those checks for a transaction that has only that schema change.
	IsRoleCapture(payload []byte) bool
	CheckRoleCapture(ctx context.Context, xid uint32) ([]byte, error)
}

// Config configures a Source.
type Config struct {
	PrimaryDSN string
	SlotName   string
	// StateDirectory holds the files that the source needs to resume.
	StateDirectory string
	Logger         *slog.Logger
	// CompletePayload, unless it is nil, returns the payload to log for that of a schema change in the WAL.
	CompletePayload func(ctx context.Context, payload []byte) ([]byte, error)
	// ReportUncaptured, unless it is nil, makes the WAL source mark each commit that has changed
	// a catalog without a description. It is called before that commit is appended, and must not block.
	ReportUncaptured func(scope capture.Scope, xid uint32)
	// CheckTakeover, unless it is nil, tells the WAL source whether to mark the commit of xid, which has written tables that can be
	// an extension's registries (capture.FilterRegistries). It fails only if ctx ends.
	CheckTakeover func(ctx context.Context, xid uint32, tableOIDs []uint32) (bool, error)
	// CommitChecker is optional.
	CommitChecker CommitChecker
	// Summarize, unless it is nil, lets pgoutput pass a transaction that the primary fails to decode.
	Summarize SummarizeFunc
	// LogsLoads makes the WAL source add the rows of rewrites and of new tables without a key, which pgoutput omits.
	LogsLoads bool
}

// NewAssembler returns an Assembler that appends its records to sink, and calls CompletePayload and CommitChecker with ctx.
func (c Config) NewAssembler(ctx context.Context, sink Sink) *Assembler {
	a := NewAssembler(sink)
	a.checker, a.checkCommit = c.CommitChecker, func(xid uint32, isRoleCapture bool) ([]byte, error) {
		if isRoleCapture {
			return c.CommitChecker.CheckRoleCapture(ctx, xid)
		}
		return c.CommitChecker.CheckCommit(ctx, xid)
	}
	if c.CompletePayload != nil {
		a.completePayload = func(payload []byte) ([]byte, error) { return c.CompletePayload(ctx, payload) }
	}
	return a
}
