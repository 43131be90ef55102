package replica

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"slipstream/internal/admin"
	"slipstream/internal/datadir"
	"slipstream/internal/relay"
)

// A store with commits that the primary has lost serves no read, also if no seed can replace it yet. It is kept, because
// the relay can be that of a promoted clone, and it serves again once a relay has found its position in the primary's history.

// getLostPositionPath returns the file with the reason, which exists for that time.
func (n *node) getLostPositionPath() string { return filepath.Join(n.directory, "lost-position") }

// withdrawLostStore follows a relay.ErrLostPosition.
func (n *node) withdrawLostStore(cause error) {
	n.withdraw(admin.ReplicaFailed, cause.Error())
	n.lostPositionReason = cause.Error()
	if err := datadir.WriteFile(n.getLostPositionPath(), []byte(n.lostPositionReason)); err != nil {
		n.logger.Warn("after a restart, the replica could serve lost commits until it reaches a relay", "error", err)
	}
}

// confirmPosition precedes the first snapshot of each run of apply. It returns at once unless the store has been withdrawn.
func (n *node) confirmPosition(ctx context.Context, subscription *relay.Subscription) error {
	if saved, err := os.ReadFile(n.getLostPositionPath()); err == nil {
		n.lostPositionReason = string(saved)
	} else if errors.Is(err, fs.ErrNotExist) && n.lostPositionReason == "" {
		return nil
	}
	n.withdraw(admin.ReplicaFailed, "no relay has confirmed the replica's position since this error: "+n.lostPositionReason)
	if err := subscription.WaitUntilAccepted(ctx); err != nil {
		return err
	}
	n.setPhase(admin.ReplicaStarting, "apply is starting")
	return n.forgetLostPosition()
}

func (n *node) forgetLostPosition() error {
	n.lostPositionReason = ""
	return n.removeStateFiles(n.getLostPositionPath())
}
