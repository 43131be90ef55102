package server

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"slipstream/internal/admin"
	"slipstream/internal/change"
	"slipstream/internal/primary"
	"slipstream/internal/relay"
	"slipstream/internal/source"
)

const sourceUpstream = "upstream"

// upstreamOrigin follows other relays. It has no slot and never connects to the primary.
type upstreamOrigin struct {
	config relay.ClientConfig
	latest *latestHistory
	// isSourceWAL is that of the latest wire.Reply.
	isSourceWAL atomic.Bool
	// captureGapEnd is the change.Position of the latest hold.
	captureGapEnd atomic.Uint64

	mutex        sync.Mutex
	subscription *relay.Subscription // nil between two Runs
	heartbeats   *heartbeatTracker
	// proofs wait until the log has reached them, so that a relay that is catching up shows its delay.
	proofs   []upstreamProof
	appended change.Position
	// hold keeps the upstream log from Initialize until this relay has caught up with it.
	hold *relay.RetentionHold
}

type upstreamProof struct {
	number   uint64
	position change.Position
}

func newUpstreamOrigin(config Config, adminURL string, latest *latestHistory) *upstreamOrigin {
	host, _ := os.Hostname() // The name is only a label.
	o := &upstreamOrigin{latest: latest}
	latest.guard = primary.OpenUpstreamGuard(config.DataDirectory, config.Upstreams)
	o.config = relay.ClientConfig{
		Addresses: config.Upstreams, Security: config.Security, Logger: config.Logger, IsRelay: true,
		Name: "relay " + host + " " + config.ListenAddress, AdminURL: adminURL, OnFresh: o.forwardProof, OnSource: o.isSourceWAL.Store,
		LastHeartbeatPath: filepath.Join(config.DataDirectory, relay.LastHeartbeatFileName),
		AdmitHistory:      latest.guard.AdmitRelay, GetLatest: latest.getKnownHistory, GetReport: latest.getForwardedHistory,
	}
	o.config.Retainer = relay.NewRetainer()
	return o
}

func (o *upstreamOrigin) prepare(ctx context.Context) error {
	context.AfterFunc(ctx, func() { o.replaceHold(nil) })
	return nil
}

func (o *upstreamOrigin) describe(status *admin.RelayStatus) {
	status.Source, status.SourceReason = sourceUpstream, "follows "+strings.Join(o.config.Addresses, ", ")
}

func (o *upstreamOrigin) acquireHold(ctx context.Context) (*relay.RetentionHold, error) {
	timeoutCtx, cancel := context.WithTimeout(ctx, relay.HandshakeTimeout+time.Second)
	defer cancel()
	config := o.config
	config.Database = o.latest.getLineage().History
	hold, err := relay.Hold(timeoutCtx, config)
	if err != nil {
		return nil, fmt.Errorf("no upstream relay among %s is streaming: %w", strings.Join(o.config.Addresses, ", "), err)
	}
	o.captureGapEnd.Store(uint64(hold.CaptureGapEnd))
	return hold, nil
}

func (o *upstreamOrigin) getCaptureGapEnd() change.Position {
	return change.Position(o.captureGapEnd.Load())
}

func (o *upstreamOrigin) replaceHold(hold *relay.RetentionHold) {
	o.mutex.Lock()
	previous := o.hold
	o.hold = hold
	o.mutex.Unlock()
	if previous != nil {
		previous.Close()
	}
}

func (o *upstreamOrigin) readLineage(ctx context.Context) (change.Lineage, error) {
	hold, err := o.acquireHold(ctx)
	if err != nil {
		return change.Lineage{}, err
	}
	hold.Close()
	o.isSourceWAL.Store(hold.IsSourceWAL)
	return hold.Lineage, nil
}

// confirmRun has nothing to do, because each reply of an upstream relay has its run.
func (o *upstreamOrigin) confirmRun(context.Context, change.Run) error { return nil }

// Initialize starts at the beginning of the upstream log, so that this relay can serve whoever that one can.
func (o *upstreamOrigin) Initialize(ctx context.Context) (change.History, change.Position, error) {
	// The log that this heartbeat belongs to has been removed.
	if err := os.RemoveAll(o.config.LastHeartbeatPath); err != nil {
		return change.History{}, 0, err
	}
	hold, err := o.acquireHold(ctx)
	if err != nil {
		return change.History{}, 0, err
	}
	o.replaceHold(hold)
	if ctx.Err() != nil {
		o.replaceHold(nil)
	}
	return hold.History, hold.CompleteFrom, nil
}

// Run implements source.Source.
func (o *upstreamOrigin) Run(ctx context.Context, history change.History, after change.Position, sink source.Sink) error {
	config := o.config
	config.CommitTime = source.GetLastCommit(sink).GetSubscriberTime()
	if feeding, ok := sink.(feedSink); ok {
		config.OnLineage = feeding.feed.noteUpstreamLineage
	}
	subscription := relay.Subscribe(config, history, after)
	o.setSubscription(subscription, after)
	defer o.setSubscription(nil, 0)
	defer subscription.Close()
	for {
		records, err := readUpstream(ctx, subscription)
		if err != nil {
			return err
		}
		for index := range records {
			if err := sink.Append(&records[index]); err != nil {
				return err
			}
			after = max(after, records[index].Position)
		}
		if err := sink.Flush(); err != nil {
			return err
		}
		o.mutex.Lock()
		o.appended = after
		o.releaseProofs()
		o.mutex.Unlock()
	}
}

// readUpstream is Next, but fails during a long outage, so that this relay stops serving too.
func readUpstream(ctx context.Context, subscription *relay.Subscription) ([]change.Record, error) {
	for {
		timeoutCtx, cancel := context.WithTimeout(ctx, relay.OutageTimeout)
		records, err := subscription.Next(timeoutCtx)
		cancel()
		if ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded) {
			return records, err
		}
		// The subscription decides by itself when a gap or history error is final.
		if status := subscription.GetStatus(); !status.Connected && status.LastError != nil && !relay.NeedsSeed(status.LastError) {
			return nil, fmt.Errorf("no upstream relay can serve: %w", status.LastError)
		}
	}
}

func (o *upstreamOrigin) setSubscription(subscription *relay.Subscription, after change.Position) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.subscription, o.appended, o.proofs = subscription, after, nil
}

// Confirm implements source.Source.
func (o *upstreamOrigin) Confirm(durable change.Position) {
	o.config.Retainer.SetPosition(durable)
	o.mutex.Lock()
	if o.subscription != nil {
		o.subscription.ReportDurable(durable)
	}
	isCaughtUp := o.hold != nil && durable > o.hold.Position
	o.mutex.Unlock()
	if isCaughtUp {
		o.replaceHold(nil)
	}
}

// runBackground turns each heartbeat into a request upstream, with its number as the token.
// The tracker and the subscriptions of one feed end before those of the next begin.
func (o *upstreamOrigin) runBackground(ctx context.Context, f *logGeneration) {
	o.mutex.Lock()
	o.heartbeats = f.heartbeats
	o.mutex.Unlock()
	var reports sync.WaitGroup
	defer reports.Wait()
	reports.Go(func() { o.config.Retainer.Run(ctx, o.config) })
	f.heartbeats.run(ctx, o.config.Logger, upstreamPacing, func(_ context.Context, write heartbeat) error {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		if o.subscription != nil { // Otherwise the next Reset asks again.
			o.subscription.RequestHeartbeat(write.number, write.isUrgent)
			f.counters.heartbeats.Add(1)
		}
		return nil
	})
}

func (o *upstreamOrigin) forwardProof(token uint64, position change.Position) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.proofs = append(o.proofs[:min(len(o.proofs), maxPendingHeartbeats-1)], upstreamProof{token, position})
	o.releaseProofs()
}

// releaseProofs passes on the proofs that the log has reached. The caller holds the mutex.
func (o *upstreamOrigin) releaseProofs() {
	for len(o.proofs) > 0 && o.proofs[0].position <= o.appended {
		o.heartbeats.prove(o.proofs[0].number, o.proofs[0].position)
		o.proofs = o.proofs[1:]
	}
}
