package apply

import (
	"context"
	"slices"
	"time"

	"slipstream/internal/apply/commit"
	"slipstream/internal/apply/stream"
	"slipstream/internal/change"
	"slipstream/internal/crashpoint"
	"slipstream/internal/notify"
)

const manifestPeriod = 50 * time.Millisecond

// Manifest lists the prepared work of the open streams, for the Engine of a later process. Any earlier one is safe to use too.
type Manifest struct {
	History change.History
	Streams []stream.Manifest
}

// NewHandover returns the Handover with which a process starts.
func NewHandover(manifest Manifest) *Handover {
	return &Handover{history: manifest.History, manifests: manifest.Streams}
}

// saveManifests calls Config.SaveManifest after each new prefix of a stream.
func (e *Engine) saveManifests(ctx context.Context) error {
	var savedCount uint64
	return notify.RepeatPeriodically(ctx, manifestPeriod, func() error {
		var manifest Manifest
		e.runLocked(func() {
			if savedCount == e.shared.PrefixCount {
				return
			}
			savedCount, manifest.History = e.shared.PrefixCount, e.inbox.history
			for _, open := range e.streams {
				if added := open.GetManifest(); len(added.Prefixes) > 0 {
					manifest.Streams = append(manifest.Streams, added)
				}
			}
		})
		if len(manifest.Streams) == 0 {
			return nil
		}
		crashpoint.Pass(crashpoint.BeforeManifest)
		if err := e.config.SaveManifest(manifest); err != nil {
			e.config.Logger.Warn("a restart would repeat the prepared work of open transactions", "error", err)
		}
		crashpoint.Pass(crashpoint.AfterManifest)
		return nil
	})
}

// inheritStream requires the mutex. kept has the transactions that recovery has left prepared.
func (e *Engine) inheritStream(manifest stream.Manifest, kept []commit.PreparedID) {
	if !slices.ContainsFunc(manifest.ListSegmentIDs(), func(id commit.PreparedID) bool { return slices.Contains(kept, id) }) {
		return
	}
	inherited := e.newStream(manifest.ID)
	inherited.Inherit(manifest, kept)
	e.streams = append(e.streams, inherited)
	e.config.Logger.Info("kept prepared work of an open transaction", "stream", inherited.ID, "segments", len(inherited.ListSegmentIDs()))
}
