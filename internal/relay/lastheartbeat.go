package relay

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/notify"
	"slipstream/internal/relay/wire"
)

// A primary that is restored from a disk copy keeps its timeline, and uses its positions again for other commits. If the relay
// was restored with it, or is new, only a subscriber knows of the lost commits. So a subscriber presents the last heartbeat
// that it has received. Every relay's log has the heartbeats of all relays, and their nonces are random.

// LastHeartbeatFileName is the name of ClientConfig.LastHeartbeatPath in a data directory.
const LastHeartbeatFileName = "heartbeat.json"

const heartbeatSaveInterval = time.Second

// runSavingHeartbeats is run, and keeps the file of the last heartbeat. A subscriber that has to seed again needs none.
func (s *Subscription) runSavingHeartbeats(ctx context.Context) error {
	path := s.config.LastHeartbeatPath
	if path == "" {
		return s.run(ctx)
	}
	saved := readHint[wire.Heartbeat](path)
	s.mutex.Lock()
	s.progress.LastHeartbeat = saved
	s.mutex.Unlock()

	runCtx, finish := context.WithCancelCause(context.Background())
	go func() { finish(s.run(ctx)) }()
	for isRunning := true; isRunning; {
		isRunning = notify.Sleep(runCtx, heartbeatSaveInterval)
		if last := s.getProgress().LastHeartbeat; last != saved {
			saved = last
			writeHint(path, last)
		}
	}
	err := context.Cause(runCtx)
	if needsSeed(err) {
		return errors.Join(err, os.RemoveAll(path))
	}
	return err
}

// checkHeartbeat returns an error that wraps change.ErrHistory if the log covers the position of heartbeat and has something else there.
func (f *feed) checkHeartbeat(ctx context.Context, heartbeat wire.Heartbeat) error {
	cursor, err := f.log.OpenCursor(heartbeat.Position - 1)
	if err != nil {
		return ignoreGap(err)
	}
	defer cursor.Close()
	frames, err := cursor.Next(ctx)
	if err != nil {
		return ignoreGap(err)
	}
	records, err := frames[0].DecodeRecords(nil)
	if err != nil || slices.ContainsFunc(records, func(record change.Record) bool {
		return record.Position == heartbeat.Position && record.Nonce == heartbeat.Nonce
	}) {
		return err
	}
	return fmt.Errorf("%w: the primary has lost the commit at %s, so it was restored to an earlier state on the same timeline", change.ErrHistory, heartbeat.Position)
}

func ignoreGap(err error) error {
	if errors.Is(err, change.ErrGap) {
		return nil
	}
	return err
}
