package storefiles

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/changelog"
	"slipstream/internal/datadir"
	"slipstream/internal/relay"
	"slipstream/internal/store"
	"slipstream/internal/storefiles/image"
)

const logPrefix = "log-"

// loadImage reads the manifest, if there is one, and opens its log. If either is damaged, it
// deletes both and returns an error that wraps store.ErrDamaged.
func (m *Medium) loadImage() error {
	m.closeLog()
	manifest, err := image.ReadManifest(m.getImagePath())
	if errors.Is(err, fs.ErrNotExist) {
		return m.discardImage()
	}
	var log *changelog.Log
	if err == nil {
		log, err = changelog.OpenCopy(filepath.Join(m.directory, manifest.LogName))
	}
	if errors.Is(err, image.ErrCorrupt) || errors.Is(err, changelog.ErrCorrupt) || errors.Is(err, changelog.ErrMissing) {
		if err := m.discardImage(); err != nil {
			return err
		}
		return fmt.Errorf("%w: %w", store.ErrDamaged, err)
	} else if err != nil {
		return err
	}
	m.runLocked(func() {
		m.manifest, m.log, m.logName, m.replayEnd = manifest, log, manifest.LogName, log.GetStatus().Durable.Position
	})
	return m.removeOtherLogs()
}

// removeOtherLogs deletes the logs that are neither open nor named by the image.
func (m *Medium) removeOtherLogs() error {
	return datadir.RemoveEntries(m.directory, func(name string) bool {
		return strings.HasPrefix(name, logPrefix) && name != m.logName && (m.manifest == nil || name != m.manifest.LogName)
	})
}

func (m *Medium) closeLog() {
	if m.log != nil {
		m.log.Close()
	}
	m.runLocked(func() { m.log, m.logName = nil, "" })
}

// discardImage deletes the image and then every log.
func (m *Medium) discardImage() error {
	if err := image.Remove(m.getImagePath()); err != nil {
		return err
	}
	m.closeLog()
	m.runLocked(func() { m.manifest, m.savedPosition, m.imageErr = nil, 0, nil })
	return m.removeOtherLogs()
}

// prepareLog returns the end of the log if a store at position has to replay it. Otherwise it returns the
// store's own point, at which the log of a store in memory then ends.
func (m *Medium) prepareLog(history change.History, position change.Position) (changelog.Point, error) {
	own := changelog.Point{History: history, Position: position}
	m.runLocked(func() { m.flushed = position })
	cause := errors.New("the change log does not continue from there")
	if m.log != nil {
		if status := m.log.GetStatus(); m.log.Context().Err() != nil {
			cause = context.Cause(m.log.Context())
			if err := m.discardImage(); err != nil {
				return own, err
			}
		} else if position == status.Published.Position {
			return own, nil
		} else if status.Start.Position <= position && position < status.Published.Position {
			return status.Published, nil
		}
	}
	if position < m.replayEnd {
		return own, fmt.Errorf("%w: it is at %s, but %s was on disk: %w", store.ErrDamaged, position, m.replayEnd, cause)
	}
	if m.files == nil {
		return own, nil
	}
	m.closeLog()
	m.RequireImage()
	name := logPrefix + rand.Text()
	path := filepath.Join(m.directory, name)
	if err := errors.Join(m.removeOtherLogs(), changelog.Create(path, history, position), datadir.SyncDirectory(filepath.Dir(m.directory))); err != nil {
		return own, err
	}
	log, err := changelog.OpenCopy(path)
	m.runLocked(func() { m.log, m.logName = log, name })
	return own, err
}

// Subscription is the change log from a store's position on: first the replica's own, and then a relay's.
type Subscription struct {
	*relay.Subscription
	// destination receives the relay's frames. It is nil for a store on disk.
	destination *changelog.Log
	// replay is nil once the commits through replayEnd have been returned.
	replay              *changelog.Cursor
	position, replayEnd change.Position
	// records precede those of the next frames.
	records []change.Record
	// commitTime is that of the last returned commit.
	commitTime change.CommitTime
}

// Subscribe is relay.Subscribe for a store at position. The error wraps store.ErrDamaged if the store cannot regain its durable position.
func (m *Medium) Subscribe(config relay.ClientConfig, history change.History, position change.Position) (*Subscription, error) {
	end, err := m.prepareLog(history, position)
	if err != nil {
		return nil, err
	}
	s := &Subscription{position: position, replayEnd: end.Position, commitTime: config.CommitTime}
	if position < end.Position {
		last, err := m.log.FindCommit(end.Position)
		if err != nil {
			return nil, err
		}
		config.CommitTime = last.GetSubscriberTime()
		if s.replay, err = m.log.OpenCursor(position); err != nil {
			return nil, err
		}
		s.records = []change.Record{{Kind: change.KindReset, History: end.History}}
	}
	if m.files == nil {
		s.Subscription = relay.Subscribe(config, end.History, end.Position)
	} else {
		s.Subscription, s.destination = relay.SubscribeWithFrames(config, end.History, end.Position), m.log
	}
	return s, nil
}

// Next is relay.Subscription.Next. The relay begins with a reset, and sends the streams that are open at the end of the replay again.
// The commit times are a subscriber's, which the store saves.
func (s *Subscription) Next(ctx context.Context) ([]change.Record, error) {
	records, err := s.readRecords(ctx)
	for index := range records {
		if record := &records[index]; record.IsCommit() {
			s.commitTime = s.commitTime.Advance(record.CommitTime)
			record.CommitTime = s.commitTime
		}
	}
	return records, err
}

func (s *Subscription) readRecords(ctx context.Context) ([]change.Record, error) {
	if s.replay != nil {
		return s.readReplay(ctx)
	}
	if s.destination == nil {
		return s.Subscription.Next(ctx)
	}
	// A corrupt log has to be replaced even if no relay sends frames.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.destination.Context(), cancel)()
	records, frames, err := s.NextWithFrames(ctx)
	if err == nil {
		err = s.destination.AppendFrames(ctx, frames)
	}
	if err != nil {
		return nil, cmp.Or(context.Cause(s.destination.Context()), err)
	}
	return records, nil
}

func (s *Subscription) readReplay(ctx context.Context) (records []change.Record, _ error) {
	frames, err := s.replay.Next(ctx)
	records, s.records = s.records, nil
	after := s.position
	for index := 0; index < len(frames) && err == nil; index++ {
		records, err = slices.Clone(frames[index]).DecodeRecords(records) // The cursor reuses its memory.
		s.position = max(s.position, frames[index].Position())
	}
	if err != nil {
		return nil, fmt.Errorf("replay the replica's change log: %w", err)
	}
	if s.position >= s.replayEnd {
		s.closeReplay()
	}
	// The first frame after a reset can repeat commits.
	return slices.DeleteFunc(records, func(record change.Record) bool {
		isRepeated := record.IsCommit() && record.Position <= after
		after = max(after, record.Position)
		return isRepeated
	}), nil
}

func (s *Subscription) closeReplay() {
	if s.replay != nil {
		s.replay.Close()
		s.replay = nil
	}
}

// Close ends the subscription. Next must have returned.
func (s *Subscription) Close() {
	s.closeReplay()
	s.Subscription.Close()
}

// GetReplayEnd returns the position below which the store must not be published.
func (m *Medium) GetReplayEnd() change.Position {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.replayEnd
}

// IsReplaying reports whether the store has yet to flush the position of GetReplayEnd.
func (m *Medium) IsReplaying() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.flushed < m.replayEnd
}

// RecordFlush returns the position that survives a power loss now that the store has flushed its commits through flushed.
// It returns zero while that would be less than an earlier process may have reported.
func (m *Medium) RecordFlush(ctx context.Context, conn *pgx.Conn, flushed change.Position) (durable change.Position, err error) {
	if m.files == nil && m.log != nil && flushed >= m.replayEnd {
		// The WAL from memory has no page images, so the files on disk must not depend on it.
		if _, err := conn.Exec(ctx, "CHECKPOINT"); err != nil {
			return 0, err
		}
		if err := m.discardImage(); err != nil {
			return 0, err
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch m.flushed = flushed; {
	case m.files == nil:
		durable = flushed
	case m.savedRequests < m.imageRequests:
		if durable = m.savedPosition; m.manifest != nil { // The image of an earlier process and its log stay until the next one.
			durable = max(durable, min(flushed, m.replayEnd))
		}
	default:
		durable = min(flushed, m.log.GetStatus().Durable.Position)
	}
	if durable < m.replayEnd {
		return 0, nil
	}
	return durable, nil
}
