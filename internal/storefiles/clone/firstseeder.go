package clone

import (
	"context"
	"errors"
	"slices"
	"time"

	"slipstream/internal/notify"
)

// WaitForPeer returns when peer is a source that Config.ListPeers has. After the end of peer's own seed, it waits for that as for a lost source.
// It returns at once if the receiver has a partial clone. The caller must not report Source.IsAwaitable meanwhile, so no two receivers wait for each other.
func (r *Receiver) WaitForPeer(ctx context.Context, peer string) {
	startTime := time.Now()
	for seedingTime := startTime; r.progress.Peer == "" && isAwaited(seedingTime, seedingTime.Sub(startTime)) && notify.Sleep(ctx, peerRetryDelay); {
		switch failure, isRefusal := errors.AsType[*refusal](r.probePeer(ctx, peer)); {
		case isRefusal && failure.IsAwaitable:
			seedingTime = time.Now()
		case (!isRefusal || failure.Code == refusedAsBusy) && slices.Contains(r.config.ListPeers(ctx), peer):
			return
		}
	}
}

func (r *Receiver) probePeer(ctx context.Context, peer string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	control, err := dialLink(ctx, peer, r.config.GetToken())
	if err == nil {
		_, err = control.call(request{Operation: describe, CloneID: r.progress.CloneID})
	}
	return err
}
