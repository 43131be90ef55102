package apply

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"slipstream/internal/apply/commit"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/apply/stream"
	"slipstream/internal/change"
	"slipstream/internal/queue"
)

// Handover holds the streams that had segments when Run ended. The next Engine on the same
// store continues them. A nil Handover has no streams.
type Handover struct {
	history change.History
	catalog rowset.Catalog
	queues  *queue.Pool
	streams []*stream.Stream
	// manifests are the streams of an earlier process.
	manifests []stream.Manifest
}

func (h *Handover) isEmpty() bool { return len(h.streams)+len(h.manifests) == 0 }

// Close discards the streams that no Engine has taken.
func (h *Handover) Close() {
	if h != nil {
		for _, discarded := range h.streams {
			discarded.Close()
		}
		h.streams, h.manifests = nil, nil
	}
}

// RunWithHandover is Run for an Engine that continues the streams of previous, which it closes. The caller closes next.
func (e *Engine) RunWithHandover(ctx context.Context, previous *Handover) (next *Handover, err error) {
	defer previous.Close()
	// Only streams need the previous catalog. A closed Handover has none, and its catalog can be that of a replaced store.
	if previous == nil || previous.isEmpty() || previous.history != e.history {
		previous = &Handover{}
	}
	err = e.runUntilError(ctx, previous)
	if next = new(*previous); !next.isEmpty() { // Recovery has failed, and the next Engine repeats it.
		previous.streams = nil
		return next, err
	}
	next = &Handover{history: e.history, catalog: e.shared.Catalog, queues: e.queues}
	var streams []*stream.Stream
	e.runLocked(func() { streams, e.streams, e.unit = e.streams, nil, unit{} }) // GetStatus can still be called.
	for _, ended := range streams {
		if len(ended.ListSegmentIDs()) > 0 {
			next.streams = append(next.streams, ended)
		} else {
			ended.Close()
		}
	}
	return next, err
}

// recoverStore brings the store to its latest decision and publishes that state. The streams of previous whose segments
// are still prepared become candidates. The others have committed, or recovery had to roll them back.
func (e *Engine) recoverStore(ctx context.Context, previous *Handover) error {
	sessions, err := e.acquireBatchSessions(ctx, 0, 2)
	if err != nil {
		return err
	}
	const description = "recover the store"
	recovery := commit.Recovery{Writer: sessions[0], Reader: sessions[1]}
	writer := e.newSerialWriter(sessions[0], e.shared.Committed)
	writer.isCatalogStale = true
	recovery.ApplyPending = func(ctx context.Context, pending commit.Blocks) error {
		e.config.Logger.Info("applying the pending changes of a committed transaction", "position", e.shared.Committed)
		return writer.applyInLeader(ctx, pending)
	}
	if e.config.SetUpStore != nil {
		recovery.BeforePending = func(ctx context.Context) error {
			e.setLeaderWait("", nil)
			defer e.setLeaderWait(description, sessions)
			return e.config.SetUpStore(ctx)
		}
	}
	for _, ended := range previous.streams {
		recovery.KeepableGroups = append(recovery.KeepableGroups, ended.ListSegmentIDs())
	}
	for _, manifest := range previous.manifests {
		for _, prefix := range manifest.Prefixes {
			recovery.KeepableGroups = append(recovery.KeepableGroups, prefix.Segments)
		}
	}
	var kept []commit.PreparedID
	var catalog rowset.Catalog
	var shadows []string
	if err := e.callStore(description, sessions, func() (err error) {
		var deferred []change.DeferredCommit
		if e.deferralStore != nil && e.config.Deferral != nil {
			if deferred, err = e.deferralStore.RecoverDeferred(ctx, sessions[0], e.shared.Committed); err != nil {
				return err
			} else if len(deferred) > 0 {
				recovery.KeepableGroups = nil // The deferred changes may need their locks.
			}
			defer e.config.Deferral.EndDeferral()
		}
		if kept, err = commit.Recover(ctx, recovery); err == nil {
			err = e.recoverDeferredQueue(ctx, sessions[0], deferred)
		}
		if err == nil && e.deferralStore != nil && e.config.Deferral != nil {
			err = e.deferralStore.ReleaseDeferredTables(ctx, sessions[0])
		}
		if err == nil {
			catalog, err = sessions[0].LoadCatalog(ctx, previous.catalog)
		}
		if err == nil {
			shadows, err = sessions[0].ListShadows(ctx)
		}
		return err
	}); err != nil {
		return fmt.Errorf("%s: %w", description, err)
	}
	e.runLocked(func() {
		e.isRecovered = true
		e.shared.Catalog, e.queues = catalog, cmp.Or(previous.queues, e.queues)
		previous.streams = slices.DeleteFunc(previous.streams, func(ended *stream.Stream) bool {
			isKept := slices.Contains(kept, ended.ListSegmentIDs()[0])
			if isKept {
				e.adoptStream(ended, previous.catalog)
				names := ended.ListShadowNames()
				shadows = slices.DeleteFunc(shadows, func(name string) bool { return slices.Contains(names, name) })
			}
			return isKept
		})
		for _, manifest := range previous.manifests {
			e.inheritStream(manifest, kept)
		}
		e.scheduleAllStreams()
	})
	previous.Close()
	writer.announceBacklog(nil)
	e.dropShadows(shadows)
	return e.publishSnapshot(ctx)
}

// adoptStream requires the mutex. catalog is the one that the stream has used.
func (e *Engine) adoptStream(adopted *stream.Stream, catalog rowset.Catalog) {
	adopted.Resume(&e.shared)
	adopted.CheckCatalog(catalog)
	e.streams = append(e.streams, adopted)
	e.config.Logger.Info("kept prepared work of an open transaction", "stream", adopted.ID,
		"segments", len(adopted.ListSegmentIDs()), "workers", len(adopted.ListWorkers()))
}
