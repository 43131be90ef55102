package seed

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/notify"
	"slipstream/internal/seed/scan"
)

const (
	primarySourceName = "primary"
	anyPeerSourceName = "any peer"
	// maxConcurrentPeers is the number of peers that one round asks for a snapshot.
	maxConcurrentPeers = 4
	peerRoundInterval  = 500 * time.Millisecond
	// peerDelay is the primary's head start once peers have failed in mid-copy.
	peerDelay = 5 * time.Second
)

// source is an open snapshot of the primary or of a peer.
type source struct {
	name     string
	snapshot *scan.Snapshot
	// tableOIDs has the source's OID of each table that it can supply. It reveals a name that means another table there.
	// It is nil for the first snapshot of a seed, which also supplies the names.
	tableOIDs map[change.TableID]uint32
}

func formatPeerName(address string) string { return "peer " + address }

func (s *source) close() { s.snapshot.Close() }

// sourceOpener has the two ways to take a snapshot. Each sets every field of the source but its name.
type sourceOpener struct {
	openPrimary func(ctx context.Context) (*source, error)
	openPeer    func(ctx context.Context, address string) (*source, error)
}

// openFirst returns the source that is ready first. The primary is asked once a round of peers has failed, or at once
// with prefersPrimary. Peers are asked for as long as the primary makes the call wait.
func (o sourceOpener) openFirst(ctx context.Context, config Config, prefersPrimary bool) (*source, error) {
	config.Progress.start(anyPeerSourceName)
	primaryIsDue := make(chan struct{})
	startPrimary := sync.OnceFunc(func() { close(primaryIsDue) })
	attempts := []scan.Attempt[*source]{scan.MakeFinal(func(ctx context.Context) (*source, error) {
		select {
		case <-primaryIsDue:
			return o.waitForPrimary(ctx, config)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	})}
	waitForPeer := func(ctx context.Context) (*source, error) { return o.waitForPeer(ctx, config, startPrimary) }
	switch {
	case config.ListPeers == nil:
		startPrimary()
	case prefersPrimary:
		startPrimary()
		attempts = append(attempts, scan.DelayAttempt(peerDelay, waitForPeer))
	default:
		attempts = append(attempts, waitForPeer)
	}
	opened, err := scan.OpenFirst(ctx, (*source).close, attempts...)
	if err == nil {
		config.Progress.start(opened.name)
	}
	return opened, err
}

func (o sourceOpener) waitForPrimary(ctx context.Context, config Config) (*source, error) {
	config.Progress.start(primarySourceName)
	defer time.AfterFunc(3*time.Second, func() {
		config.Logger.Info("waiting for a snapshot of the primary", "phase", config.Progress.Get().Phase)
	}).Stop()
	opened, err := o.openPrimary(ctx)
	if err != nil {
		return nil, fmt.Errorf("take a snapshot of the primary: %w", err)
	}
	opened.name = primarySourceName
	return opened, nil
}

// waitForPeer asks a few of the present peers in each round, until one supplies a snapshot or ctx ends.
func (o sourceOpener) waitForPeer(ctx context.Context, config Config, onFailedRound func()) (*source, error) {
	for roundCount := 0; ; roundCount++ {
		addresses := config.ListPeers(ctx)
		var attempts []scan.Attempt[*source]
		for _, index := range rand.Perm(len(addresses))[:min(len(addresses), maxConcurrentPeers)] {
			attempts = append(attempts, func(ctx context.Context) (*source, error) {
				name := formatPeerName(addresses[index])
				opened, err := o.openPeer(ctx, addresses[index])
				if err != nil {
					return nil, fmt.Errorf("%s: %w", name, err)
				}
				opened.name = name
				return opened, nil
			})
		}
		opened, err := scan.OpenFirst(ctx, (*source).close, attempts...)
		if opened != nil {
			return opened, nil
		}
		if roundCount == 0 && err != nil && ctx.Err() == nil {
			config.Logger.Info("no peer can supply a snapshot now; asking the primary too", "reason", err)
		}
		onFailedRound()
		if !notify.Sleep(ctx, peerRoundInterval) {
			return nil, ctx.Err()
		}
	}
}
