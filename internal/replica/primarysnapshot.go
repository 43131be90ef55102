package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/notify"
	"slipstream/internal/primary"
	"slipstream/internal/relay/wire"
)

// maxNonceReads allows for a heartbeat that is in the log before its row is visible.
const maxNonceReads = 3

var errOtherServer = errors.New("the server of --primary has none of the relay's heartbeats, so it is only a copy of the relay's primary: correct --primary or --relay")

// confirmPrimarySnapshot returns a heartbeat that follows a snapshot of the postmaster that started at startTime. It fails if that server has started again,
// and so can have lost commits, or if it stores no such heartbeat. A disk copy of the primary has the same history, and differs only in that.
func (n *node) confirmPrimarySnapshot(ctx context.Context, history change.History, position change.Position, startTime time.Time) (wire.Heartbeat, error) {
	session := primary.NewSession(n.config.PrimaryDSN)
	defer session.Close()
	var stored primary.StoredHeartbeats
	var readCount int
	isLogged := map[change.Nonce]bool{}
	hasCommonNonce := func() bool {
		return slices.ContainsFunc(stored.Nonces, func(nonce [16]byte) bool { return isLogged[nonce] })
	}
	return n.newAuxiliaryRelayConfig("seed").AwaitHeartbeat(ctx, history, position, func(heartbeat wire.Heartbeat) (bool, error) {
		if isLogged[heartbeat.Nonce] = true; hasCommonNonce() || heartbeat.Position < stored.Position {
			return hasCommonNonce(), nil
		}
		if readCount++; readCount > maxNonceReads {
			return false, errOtherServer
		}
		for err := session.Run(ctx, seedSourceTimeout, stored.Read); err != nil; err = session.Run(ctx, seedSourceTimeout, stored.Read) {
			if primary.HasErrorCode(err, "42501") || !notify.Sleep(ctx, time.Second) { // insufficient_privilege
				return false, fmt.Errorf("read the heartbeats on the primary: %w", err)
			}
		}
		if !stored.StartTime.Equal(startTime) {
			return false, fmt.Errorf("the primary started again at %s, before a relay had passed the snapshot, and can have lost commits of it", stored.StartTime.Format(time.RFC3339))
		}
		return hasCommonNonce(), nil
	})
}
