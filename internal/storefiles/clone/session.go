package clone

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/crashpoint"
	"slipstream/internal/notify"
	"slipstream/internal/source/wal/xlog"
	"slipstream/internal/storefiles/backup"
	"slipstream/internal/storefiles/image"
)

// laggingBlockInterval limits a clone to 20 MB/s while its source lags. It does not stop, because the lag can have another cause.
const laggingBlockInterval = 100 * time.Millisecond

var cloneIDPattern = regexp.MustCompile(`^[a-z0-9]{1,40}$`)

// session is the source's side of a clone. It lasts as long as its controlling connection.
type session struct {
	*sourceRun
	source *Source
	// ctx ends with the session.
	ctx    context.Context
	cancel context.CancelFunc

	// These are set before the session is the source's.
	cloneID, slotName, receiver string

	// These belong to the controlling connection.
	conn *pgx.Conn
	wal  walDirectory
	// round is the running backup. While isPinned, the slot keeps its WAL.
	round               *backup.Backup
	isPinned, isStopped bool

	// paceMutex is held by the stream that waits while the source lags.
	paceMutex sync.Mutex

	// zeroPages were sent and have not been checked.
	zeroPages zeroPageList
}

// serveControl answers next and the further requests on a controlling connection, until the first error.
func (s *session) serveControl(ctx context.Context, control *link, next request) error {
	s.ctx, s.cancel = context.WithCancel(ctx)
	defer s.source.release(s)
	defer s.cancel()
	s.receiver, _, _ = net.SplitHostPort(control.conn.RemoteAddr().String())
	for {
		var answer response
		var err error
		done := make(chan struct{})
		go func() {
			defer close(done)
			answer, err = s.handleRequest(next)
		}()
		for isPending := true; isPending; {
			select {
			case <-done:
				isPending = false
			case <-time.After(keepAlivePeriod):
				if control.send(response{IsPending: true}, sessionTimeout) != nil {
					s.cancel()
				}
			}
		}
		if err == nil {
			err = control.send(answer, sessionTimeout)
		}
		if err == nil {
			next, err = control.receiveRequest()
		}
		if err != nil {
			return err
		}
	}
}

func (s *session) handleRequest(received request) (answer response, err error) {
	switch operation := received.Operation; {
	case operation == describe:
		answer.Profile, err = s.describe()
	case operation == open && s.cloneID == "":
		answer.IsResumable, err = s.open(received.CloneID, received.Cursor)
	case operation == startRound && s.cloneID != "":
		answer.Listing = newListing()
		answer.Position, err = s.startRound(answer.Listing)
	case operation == listChanges && s.round != nil:
		answer.Changes, answer.Position, err = s.listChanges(received.Cursor, received.KeptFrom, received.Position)
	case operation == finishRound && s.round != nil:
		answer.Listing, err = s.finishRound(received.Position, received.MaxWALBytes)
	case operation == confirm && s.isStopped:
		if answer.Profile, err = s.describe(); err == nil {
			err = s.confirm()
		}
	default:
		err = newRefusal(refusedForGood, "the request %.20q is unexpected", operation)
	}
	return answer, err
}

func (s *session) describe() (Profile, error) {
	profile, err := s.Describe(s.ctx, s.conn)
	if err == nil {
		err = s.conn.QueryRow(s.ctx, "SELECT pg_size_bytes(current_setting('wal_segment_size'))").Scan(&profile.WALSegmentBytes)
	}
	s.wal = walDirectory{filepath.Join(s.Server.DataDirectory(), backup.WALDirectory),
		xlog.Format{MajorVersion: s.Server.Installation().MajorVersion, SegmentSize: uint64(profile.WALSegmentBytes)}}
	return profile, err
}

// open creates the clone's slot, which outlives the session and a crash.
func (s *session) open(cloneID string, resumed cursor) (isResumable bool, _ error) {
	if !cloneIDPattern.MatchString(cloneID) {
		return false, newRefusal(refusedForGood, "the clone's ID %.50q is invalid", cloneID)
	}
	s.cloneID, s.slotName = cloneID, slotPrefix+cloneID
	if err := s.source.reserve(s); err != nil {
		return false, err
	}
	s.source.Logger.Info("serving a clone", "receiver", s.receiver)
	if isKept, err := s.isWALKept(resumed.Start); err != nil {
		return false, err
	} else if isKept {
		flushed, err := s.readFlushPosition()
		if err != nil {
			return false, err
		}
		if _, err := s.wal.readChanges(s.ctx, resumed, min(resumed.End, flushed)); err == nil {
			return true, nil
		}
	}
	if err := dropSlot(s.ctx, s.conn, s.slotName); err != nil {
		return false, err
	}
	_, err := s.conn.Exec(s.ctx, "SELECT pg_create_physical_replication_slot($1::name, true, false)", s.slotName)
	return false, err
}

func (s *session) isWALKept(start change.Position) (isKept bool, _ error) {
	err := s.conn.QueryRow(s.ctx, "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = $1::name AND restart_lsn <= $2::text::pg_lsn)",
		s.slotName, start.String()).Scan(&isKept)
	return isKept, err
}

func (s *session) readFlushPosition() (position change.Position, _ error) {
	err := s.conn.QueryRow(s.ctx, "SELECT pg_current_wal_flush_lsn() - '0/0'::pg_lsn").Scan((*uint64)(&position))
	return position, err
}

func (s *session) startRound(files *listing) (_ change.Position, err error) {
	if s.round != nil && !s.isStopped {
		if _, err := s.round.Stop(s.ctx, newListing()); err != nil {
			return 0, err
		}
	}
	if s.round, err = backup.Start(s.ctx, s.conn, s.Server.DataDirectory(), s.wal.format.MajorVersion, !s.IsCheckpointCostly(), files); err != nil {
		return 0, err
	}
	s.isPinned, s.isStopped = true, false
	return s.round.StartLSN, s.Guard.RecordSizes(s.ctx, s.conn)
}

// listChanges also vouches for the blocks that have been sent.
func (s *session) listChanges(start cursor, keptFrom, end change.Position) (changes, change.Position, error) {
	flushed, err := s.readFlushPosition()
	if err = errors.Join(err, s.checkZeroPages()); err != nil {
		return changes{}, 0, err
	}
	if end == 0 || end > flushed {
		end = flushed
	}
	// The other half of the limit is for the receiver's absence.
	s.isPinned = s.isPinned && (s.isStopped || int64(flushed-s.round.StartLSN) <= s.GetMaxWALBytes()/2)
	if s.isPinned {
		keptFrom = min(keptFrom, s.round.StartLSN)
	}
	if _, err := s.conn.Exec(s.ctx, `SELECT pg_replication_slot_advance(slot_name, $2::text::pg_lsn) FROM pg_replication_slots
		WHERE slot_name = $1::name AND restart_lsn < $2::text::pg_lsn`, s.slotName, keptFrom.String()); err != nil {
		return changes{}, 0, err
	}
	result, err := s.wal.readChanges(s.ctx, start, end)
	if err == nil {
		err = s.checkSlot(start.Start)
	}
	return result, end, err
}

// checkSlot follows a read of the WAL, whose files the server could otherwise have recycled meanwhile.
func (s *session) checkSlot(start change.Position) error {
	isKept, err := s.isWALKept(start)
	if err == nil && !isKept {
		return fmt.Errorf("the clone needs more than the %d bytes of WAL that the store keeps for it", s.GetMaxWALBytes())
	}
	return err
}

// finishRound returns nil if another round has to follow.
func (s *session) finishRound(minimum change.Position, maxWALBytes int64) (*listing, error) {
	if err := s.WaitUntilCommitted(s.ctx, minimum); err != nil {
		return nil, err
	}
	flushed, err := s.readFlushPosition()
	if err != nil || !s.isPinned || int64(flushed-s.round.StartLSN) > maxWALBytes {
		return nil, err
	}
	files := newListing()
	stopLSN, err := s.round.Stop(s.ctx, files)
	if err != nil {
		return nil, err
	}
	s.isStopped, files.SegmentBytes = true, int64(s.wal.format.SegmentSize)
	// The rest of the last segment is mostly padding.
	for index := len(files.Files) - 1; index >= 0; index-- {
		if last := &files.Files[index]; filepath.Ext(last.Path) == "" {
			last.Size = int(int64(stopLSN-1)%files.SegmentBytes/xlog.PageSize+1) * xlog.PageSize
			break
		}
	}
	return files, nil
}

func (s *session) confirm() error {
	if err := errors.Join(s.checkZeroPages(), s.Guard.RecordSizes(s.ctx, s.conn), s.checkSlot(s.round.StartLSN)); err != nil {
		return err
	}
	s.source.Logger.Info("served a clone", "receiver", s.receiver)
	return dropSlot(s.ctx, s.conn, s.slotName)
}

func (s *session) checkZeroPages() error {
	for path, pages := range s.zeroPages.take() {
		if err := s.Guard.CheckZeroPages(s.ctx, s.conn, path, pages); err != nil {
			return err
		}
	}
	return nil
}

// serveBlocks answers next and the further requests of one stream, until the first error.
func (s *session) serveBlocks(stream *link, next request) error {
	root, err := os.OpenRoot(s.Server.DataDirectory())
	if err != nil {
		return err
	}
	defer root.Close()
	buffer := make([]byte, blockBytes)
	for err == nil {
		if err := validateExtents(next.Extents, blockBytes); err != nil {
			return err
		}
		requestTime := time.Now()
		s.waitWhileLagging()
		content := buffer[:image.SumSizes(next.Extents)]
		var removedPaths []string
		if removedPaths, err = s.readBlock(root, next.Extents, content); err != nil {
			return err
		}
		crashpoint.Pass(crashpoint.MidCloneSource)
		err = stream.sendBlock(next, requestTime, content, removedPaths)
		if next = (request{}); err == nil {
			_ = stream.conn.SetReadDeadline(time.Time{}) // The session's end interrupts the wait.
			err = stream.decoder.Decode(&next)
		}
	}
	return err
}

func (s *session) waitWhileLagging() {
	s.paceMutex.Lock()
	defer s.paceMutex.Unlock()
	if s.IsLagging() {
		notify.Sleep(s.ctx, laggingBlockInterval)
	}
}

func (s *session) readBlock(root *os.Root, extents []image.Extent, content []byte) (removedPaths []string, _ error) {
	for index, part := range extents {
		present, err := image.ReadExtents(root, extents[index:index+1], content)
		if err != nil {
			return nil, err
		} else if len(present) == 0 {
			removedPaths = append(removedPaths, part.Path)
		}
		presentBytes := image.SumSizes(present)
		clear(content[presentBytes:part.Size])
		s.zeroPages.addExtents(present, content)
		content = content[part.Size:]
	}
	return removedPaths, nil
}
