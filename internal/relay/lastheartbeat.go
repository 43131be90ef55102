package relay

import (
	"context"
	"errors"
	"os"
	"time"

	"slipstream/internal/datadir"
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
	saved := datadir.ReadHint[wire.Heartbeat](path)
	s.mutex.Lock()
	s.progress.LastHeartbeat = saved
	s.mutex.Unlock()

	runCtx, finish := context.WithCancelCause(context.Background())
	go func() { finish(s.run(ctx)) }()
	for isRunning := true; isRunning; {
		isRunning = notify.Sleep(runCtx, heartbeatSaveInterval)
		if last := s.getProgress().LastHeartbeat; last != saved {
			saved = last
			datadir.WriteHint(path, last)
		}
	}
	err := context.Cause(runCtx)
	if NeedsSeed(err) {
		return errors.Join(err, os.RemoveAll(path))
	}
	return err
}
