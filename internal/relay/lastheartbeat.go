package relay

import (
	"context"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/datadir"
	"slipstream/internal/notify"
	"slipstream/internal/relay/wire"
)

// A primary that is restored from a disk copy keeps its timeline, and uses its positions again for other commits. If the relay
// was restored with it, or is new, only a subscriber knows of the lost commits. So a subscriber presents the time of its last commit,
// and, as that can be unknown, the last heartbeat that it has received. Every relay's log has the heartbeats of all relays, and their nonces are random.

// LastHeartbeatFileName is the name of ClientConfig.LastHeartbeatPath in a data directory.
const LastHeartbeatFileName = "heartbeat.json"

const heartbeatSaveInterval = time.Second

// runSavingHeartbeats is run, and keeps the file of the last heartbeat. The file can be the only evidence of a
// lost history, so the subscriber removes it, and only after the data that it describes.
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
	return context.Cause(runCtx)
}

// AwaitHeartbeat returns the first heartbeat after position that accept does not reject. Position is that of a snapshot, and so need not be a commit's.
func (c ClientConfig) AwaitHeartbeat(ctx context.Context, history change.History, position change.Position, accept func(wire.Heartbeat) (bool, error)) (wire.Heartbeat, error) {
	subscription := Subscribe(c, history, position)
	defer subscription.Close()
	subscription.RequestHeartbeat(0, true)
	for {
		records, err := subscription.Next(ctx)
		if err != nil {
			return wire.Heartbeat{}, err
		}
		for _, record := range records {
			switch record.Kind {
			case change.KindReset:
				history = record.History
			case change.KindHeartbeat:
				heartbeat := wire.Heartbeat{History: history, Position: record.Position, Nonce: record.Nonce}
				if isAccepted, err := accept(heartbeat); isAccepted || err != nil {
					return heartbeat, err
				}
			}
		}
	}
}
