package changelog

import (
	"errors"
	"fmt"

	"slipstream/internal/change"
)

// Commit describes a commit in a log.
type Commit struct {
	// Position is zero if there is no such commit.
	Position change.Position
	// Previous is the position of the commit before it, or else the one from which the log is complete.
	Previous change.Position
	Time     change.CommitTime
	// Stream is zero unless it commits a stream, and Nonce unless it is a heartbeat.
	Stream change.StreamID
	Nonce  change.Nonce
	// LastRequired is the last commit before an optional one that is not optional, if the log retains it.
	LastRequired *Commit
}

// GetSubscriberTime returns the time that a subscriber presents after c.
func (c Commit) GetSubscriberTime() change.CommitTime {
	if c.LastRequired != nil {
		return -c.LastRequired.Time
	}
	return max(c.Time, 0)
}

// FindCommit returns the published commit at position. The error wraps change.ErrGap unless the log starts before position.
func (l *Log) FindCommit(position change.Position) (Commit, error) {
	commit, err := l.readCommit(position)
	if err != nil || commit.Position == 0 {
		return Commit{}, err
	}
	if commit.Time.IsOptional() {
		if required, err := l.FindRequiredCommit(commit.Previous); err == nil {
			commit.LastRequired = &required
		} else if !errors.Is(err, change.ErrGap) {
			return Commit{}, err
		}
	}
	return commit, nil
}

// FindRequiredCommit returns the last commit through position that is not optional. The error wraps change.ErrGap if the log retains none.
func (l *Log) FindRequiredCommit(position change.Position) (Commit, error) {
	for {
		commit, err := l.readCommit(position)
		if err != nil || commit.Position != 0 && !commit.Time.IsOptional() {
			return commit, err
		}
		position = commit.Previous
	}
}

// readCommit sets only Previous if the log has no commit at position.
func (l *Log) readCommit(position change.Position) (Commit, error) {
	l.mutex.Lock()
	start, end := l.index.getStart(), l.index.end
	if position <= start.Position {
		l.mutex.Unlock()
		return Commit{}, fmt.Errorf("%w: position %s is not after %s, from which the log is complete", change.ErrGap, position, start.Position)
	}
	point := findLastPoint(l.index.seekPoints, func(point Point) bool { return point.Position >= position })
	l.mutex.Unlock()

	var records []change.Record
	var decodeErr error
	previous := point.Position
	if _, err := l.seekFrame(point.Offset, end.Offset, func(frame Frame) bool {
		if frame.Position() < position {
			previous = frame.Position()
			return false
		}
		records, decodeErr = frame.DecodeRecords(nil)
		return true
	}); err != nil {
		return Commit{}, err
	}
	for _, record := range records {
		if record.Position == position {
			return Commit{Position: position, Previous: previous, Time: record.CommitTime, Stream: record.Stream, Nonce: record.Nonce}, nil
		}
		if record.Position < position {
			previous = max(previous, record.Position)
		}
	}
	return Commit{Previous: previous}, decodeErr
}

// FindLastCommit publishes the appended records, and returns the last commit if the log retains one.
func (l *Log) FindLastCommit() (Commit, error) {
	if err := l.appender.drain(l.ctx); err != nil {
		return Commit{}, err
	}
	last, err := l.FindCommit(l.GetStatus().Published.Position)
	if errors.Is(err, change.ErrGap) {
		return Commit{}, nil
	}
	return last, err
}
