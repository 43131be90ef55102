// Package pgoutput is the source that reads PostgreSQL's logical replication protocol. It needs
// only a logical slot, so it also works with managed services.
//
// The stream alone is not a faithful account of the primary, in four ways that this package
// corrects:
//
//   - The server starts at the slot's confirmed position without an error if that is later than
//     the requested one. Run compares the two first.
//   - The abort of a subtransaction that had spilled to disk can be missing. The subtransactions
//     of a streamed transaction are checked with pg_xact_status at its commit.
//   - A transaction that ended in a crash can be streamed again long before its abort. A stream
//     that is older than the connection is checked at its first chunk.
//   - A stream with a rolled-back subtransaction can miss another transaction's schema change, and
//     then has wrong values or fails. If the stream depends on that change, Run decodes it again.
package pgoutput

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/change"
	"slipstream/internal/changelog"
	"slipstream/internal/pgclient"
	"slipstream/internal/primary"
	"slipstream/internal/primary/slot"
	"slipstream/internal/source"
)

const (
	// configureSQL makes the server stream a transaction in chunks of about 1 MB, unless the DSN
	// sets another size. No commit is sent during a chunk, and the last one follows the commit.
	configureSQL = `SELECT set_config(name, '1MB', false) FROM pg_settings WHERE name = 'logical_decoding_work_mem' AND source <> 'client'`

	startTimeout = 15 * time.Second
	// slotCreationLogDelay is after how long Initialize says what it waits for.
	slotCreationLogDelay = 3 * time.Second
	// maxDecodingFailures is the number of equal internal errors or missing files of the walsender after which its slot is given up.
	maxDecodingFailures = 3

	internalErrorCode = "XX000"
)

var slotNamePattern = regexp.MustCompile(`^[a-z0-9_]{1,63}$`)

type logicalSource struct {
	config source.Config
	// durable is the argument of the latest Confirm.
	durable atomic.Uint64
	// failure is the latest internal error of a walsender that did not stream, and failureCount how often it occurred in a row.
	failure      decodingFailure
	failureCount int
	// catalog holds the schema changes through catalogEnd, so that a reconnection does not forget them.
	catalog    *catalogHistory
	catalogEnd progress
	// summarized is the commit that the previous connection has replaced by a source.Summary, if any.
	summarized progress
	// adoptedAt is the result of the latest Initialize that took over a slot.
	adoptedAt change.Position
}

type decodingFailure struct {
	after   progress
	message string
}

// New returns a source that reads the logical slot config.SlotName. It keeps no state on disk.
func New(config source.Config) source.Source {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	return &logicalSource{config: config}
}

// Confirm implements source.Source.
func (s *logicalSource) Confirm(durable change.Position) { s.durable.Store(uint64(durable)) }

// Initialize implements source.Source.
func (s *logicalSource) Initialize(ctx context.Context) (change.History, change.Position, error) {
	conn, lineage, err := s.connect(ctx)
	if err != nil {
		return change.History{}, 0, err
	}
	defer primary.Close(conn)
	session := primary.NewSession(s.config.PrimaryDSN)
	defer session.Close()
	var isAdopted bool
	err = session.Run(ctx, startTimeout, func(ctx context.Context, sqlConn *pgx.Conn) (err error) {
		isAdopted, err = s.adoptSlot(ctx, conn, sqlConn)
		return err
	})
	if err != nil {
		return change.History{}, 0, err
	}
	if s.durable.Store(0); !isAdopted {
		if err := s.createSlot(ctx, conn); err != nil {
			return change.History{}, 0, err
		}
	}
	if err := slot.WithdrawWALOnlyTables(ctx, session, s.config.Logger); err != nil {
		return change.History{}, 0, err
	}
	// The log starts at the end of the WAL, after that withdrawal. Also, a relay without a log cannot tell whether the primary was
	// restored from a disk copy, so it must not offer to continue a replica's earlier position.
	var position change.Position
	err = session.Run(ctx, startTimeout, func(ctx context.Context, sqlConn *pgx.Conn) (err error) {
		position, _, err = primary.MarkWAL(ctx, sqlConn)
		return err
	})
	if isAdopted {
		s.adoptedAt = position
	}
	return lineage.History, position, err
}

// progress is the last commit that has been delivered.
type progress struct {
	history  change.History
	position change.Position
}

// connectionResult describes a connection that has ended.
type connectionResult struct {
	// flushPosition is where the primary's WAL ended when the connection began.
	flushPosition change.Position
	// hasPassedRollbacks is set if it has delivered a commit after the last abort of a subtransaction.
	hasPassedRollbacks bool
}

// Run implements source.Source.
//
// The walsender does not stream the WAL before the position at which a connection starts. So a connection that
// starts after the rollback which made a stream's catalog stale can stream. If no commit has followed that
// rollback, or the backlog holds a second such stream, a connection without streaming passes the backlog first.
func (s *logicalSource) Run(ctx context.Context, history change.History, after change.Position, sink source.Sink) error {
	delivered := progress{history, after}
	for isRetry := false; ; isRetry = true {
		result, err := s.replicate(ctx, &delivered, true, sink)
		// A transaction with an oversized row may still abort, and a connection without streaming then skips it.
		if !isCausedByStaleCatalog(err) && !pgclient.IsOversizedRow(err) {
			return s.classifyFailure(delivered, err)
		}
		if result.hasPassedRollbacks && (!isRetry || delivered.position >= result.flushPosition) {
			s.config.Logger.Warn("pgoutput reconnects to decode the open transactions again", "reason", err)
			continue
		}
		s.config.Logger.Warn("pgoutput continues without streaming until it has reached the primary's present position", "reason", err)
		if _, err := s.replicate(ctx, &delivered, false, sink); !errors.Is(err, errEndReached) {
			return s.classifyFailure(delivered, err)
		}
	}
}

// classifyFailure wraps change.ErrGap if the walsender keeps failing at one transaction. Decoding is
// deterministic, so no later connection would pass it, while the slot would retain ever more WAL.
func (s *logicalSource) classifyFailure(delivered progress, err error) error {
	if pgclient.IsOversizedRow(err) {
		return fmt.Errorf("%w: pgoutput cannot send a row above 1 GiB in the transaction after %s, which the WAL decoder could pass: %w", change.ErrGap, delivered.position, err)
	}
	serverErr, isServerErr := errors.AsType[*pgconn.PgError](err)
	// A missing library is no property of the slot.
	isFileMissing := isServerErr && serverErr.Code == pgerrcode.UndefinedFile && serverErr.File != "dfmgr.c"
	if !isFileMissing && !primary.HasErrorCode(err, internalErrorCode) {
		return err
	}
	if failure := (decodingFailure{delivered, serverErr.Message}); failure != s.failure {
		s.failure, s.failureCount = failure, 0
	}
	if s.failureCount++; s.failureCount < maxDecodingFailures {
		return err
	} else if isFileMissing {
		return fmt.Errorf("%w: replication slot %s needs a file that the primary has lost: %w", change.ErrGap, s.config.SlotName, err)
	}
	return fmt.Errorf("%w: the primary failed %d times to decode the transaction after %s; install its newest minor release: %w",
		change.ErrGap, s.failureCount, delivered.position, err)
}

// isCausedByStaleCatalog also accepts the errors of a walsender that misses a file, an enum label or a type.
func isCausedByStaleCatalog(err error) bool {
	const internalErrorClass, dataExceptionClass, undefinedObjectClass = "XX", "22", "42"
	return errors.Is(err, errStaleCatalog) || primary.HasErrorCode(err, internalErrorClass, dataExceptionClass, undefinedObjectClass)
}

// replicate runs one connection, and advances delivered. Without streaming it returns errEndReached
// after the first commit that is not older than the connection, or that the primary fails to decode.
func (s *logicalSource) replicate(ctx context.Context, delivered *progress, isStreaming bool, sink source.Sink) (result connectionResult, err error) {
	after := delivered.position
	conn, lineage, err := s.connect(ctx)
	if err != nil {
		return result, err
	}
	defer primary.Close(conn)
	if err := lineage.CheckPosition(delivered.history, after); err != nil {
		return result, err
	}
	// The log can have lost its end since the last Confirm. The slot must never be ahead of it.
	if s.durable.Load() > uint64(after) {
		s.durable.Store(uint64(after))
	}
	publications, err := s.enablePublications(ctx, conn)
	if err != nil {
		return result, err
	}
	server, confirmed, err := s.prepare(ctx, conn, after)
	if err != nil {
		return result, err
	}

	group, groupCtx := errgroup.WithContext(ctx)
	inspector := &inspector{ctx: groupCtx, session: primary.NewSession(s.config.PrimaryDSN), server: server, walSenderPID: conn.PID()}
	defer inspector.session.Close()
	hijacked, err := conn.Hijack()
	if err != nil {
		return result, err
	}
	socket := findSocket(hijacked.Conn)
	defer socket.Close()
	context.AfterFunc(groupCtx, func() { _ = socket.Close() })

	// A check of a commit must not outlast the connection. The assembler outlasts groupCtx after an error of the walsender.
	checkCtx, cancelChecks := context.WithCancel(ctx)
	defer cancelChecks()
	assembler := s.config.NewAssembler(checkCtx, sink)
	// A slot that has passed the last commit proves that the primary has it. Otherwise the commit is decoded
	// again, and the slot stays until a later one is durable.
	start, isSummarized := after, s.summarized == progress{lineage.History, after}
	s.summarized = progress{}
	if last := source.GetLastCommit(sink); !isSummarized && last.Time != 0 && last.Position == after && confirmed <= last.Previous {
		var repeated changelog.Commit
		start, repeated = findRepeatedCommit(last, confirmed)
		confirmed = after
		assembler.ExpectRepeatedCommit(repeated, after)
	}
	if s.catalog == nil || s.catalogEnd != (progress{lineage.History, after}) {
		s.catalog = newCatalogHistory(start)
	}
	decoder := newDecoder(assembler, inspector, start, s.catalog)
	if !isStreaming {
		decoder.endPosition = max(server.flushPosition, after+1)
	}
	feedback := newFeedback(hijacked.Conn, &s.durable, confirmed)
	socket.beginStreaming(assembler.Flush, inspector.isWALSenderBusy)
	receiver := newReceiver(hijacked.Conn, feedback, &socket.pacer)
	group.Go(func() error {
		err := receiver.start(fmt.Sprintf(
			`START_REPLICATION SLOT "%s" LOGICAL %s (proto_version '2', publication_names '%s', binary 'true', streaming '%t')`,
			s.config.SlotName, start, strings.Join(publications, ","), isStreaming))
		if err != nil {
			return fmt.Errorf("start replication from slot %s: %w", s.config.SlotName, err)
		}
		defer context.AfterFunc(groupCtx, cancelChecks)()
		group.Go(func() error { return feedback.run(groupCtx) })
		group.Go(func() error { return feedback.sender.Watch(groupCtx, s.config.PrimaryDSN, feedback.getFlushed) })
		if err := assembler.Reset(lineage.History); err != nil {
			return err
		}
		return fmt.Errorf("read replication slot %s: %w", s.config.SlotName, receiver.run(decoder))
	})
	if err = group.Wait(); !isStreaming {
		err = s.replaceUndecodableTransaction(ctx, decoder, lineage.History, err)
	}
	*delivered = progress{lineage.History, max(decoder.position, after)}
	s.catalogEnd = *delivered
	result = connectionResult{server.flushPosition, decoder.rollbackLSN != 0 && decoder.position > decoder.rollbackLSN}
	return result, cmp.Or(ctx.Err(), err)
}

func (s *logicalSource) connect(ctx context.Context) (*pgconn.PgConn, change.Lineage, error) {
	if !slotNamePattern.MatchString(s.config.SlotName) {
		return nil, change.Lineage{}, fmt.Errorf("invalid slot name %q: expected %s", s.config.SlotName, slotNamePattern)
	}
	conn, err := primary.Transport{SegmentSize: pacedSegmentBytes, Wrap: newSocket}.ConnectReplication(ctx, s.config.PrimaryDSN, true)
	if err != nil {
		return nil, change.Lineage{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	lineage, err := primary.ReadHistory(ctx, conn)
	if err != nil {
		primary.Close(conn)
		return nil, change.Lineage{}, err
	}
	return conn, lineage, nil
}

func (s *logicalSource) enablePublications(ctx context.Context, conn *pgconn.PgConn) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return slot.EnablePublications(ctx, conn, s.config.SlotName)
}

// prepare checks that the server can deliver every commit after after, and leaves conn idle with
// nothing buffered. It returns the server's state and the slot's confirmed position.
func (s *logicalSource) prepare(ctx context.Context, conn *pgconn.PgConn, after change.Position) (serverState, change.Position, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	server, err := readServerState(ctx, conn)
	if err != nil {
		return server, 0, err
	}
	if after > server.flushPosition {
		return server, 0, fmt.Errorf("%w: the log ends at %s, but the primary's WAL ends at %s", change.ErrHistory, after, server.flushPosition)
	}
	if err := s.promoteStandbySlot(ctx, conn, after); err != nil {
		return server, 0, err
	}
	confirmed, err := checkSlot(ctx, conn, s.config.SlotName, after)
	if err != nil {
		return server, 0, err
	}
	if _, err := queryRows(ctx, conn, configureSQL); err != nil {
		return server, 0, fmt.Errorf("set logical_decoding_work_mem: %w", err)
	}
	return server, confirmed, conn.SyncConn(ctx)
}

// findRepeatedCommit returns the position from which the log's end is decoded again, and the commit that must arrive first, if any.
// The walsender can omit an optional commit, so the one before it is compared.
func findRepeatedCommit(last changelog.Commit, confirmed change.Position) (change.Position, changelog.Commit) {
	switch required := last.LastRequired; {
	case !last.Time.IsOptional():
		return last.Previous, last
	case required == nil:
		return last.Previous, changelog.Commit{}
	case required.Time != 0 && confirmed <= required.Previous:
		return required.Previous, *required
	default:
		return max(confirmed, required.Position), changelog.Commit{}
	}
}
